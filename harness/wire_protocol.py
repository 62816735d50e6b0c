"""PostgreSQL's frontend protocol, for message sequences that psycopg cannot send."""

import socket
import struct
from collections.abc import Iterable
from typing import BinaryIO

# A type and a body.
Message = tuple[bytes, bytes]

SYNC: Message = (b"S", b"")
TERMINATE: Message = (b"X", b"")


def build_query(query: str) -> Message:
    return b"Q", query.encode() + b"\0"


def build_parse(name: str, query: str) -> Message:
    return b"P", f"{name}\0{query}\0\0\0".encode()


def build_execution(name: str) -> list[Message]:
    """Returns Bind and Execute for the statement `name`, which has no parameter."""
    return [(b"B", f"\0{name}\0".encode() + bytes(6)), (b"E", bytes(5))]


def send_messages(stream: socket.socket, messages: Iterable[Message]) -> None:
    stream.sendall(
        b"".join(kind + struct.pack("!i", len(body) + 4) + body for kind, body in messages)
    )


def read_message(input_file: BinaryIO) -> Message | None:
    """Returns `None` at the end of the stream."""
    if not (header := input_file.read(5)):
        return None
    message_type, length = struct.unpack("!ci", header)
    return message_type, input_file.read(length - 4)


def exchange_messages(stream: socket.socket, *messages: Message) -> dict[bytes, bytes]:
    """Sends `messages` and Sync. Returns the last body of each message type in the reply."""
    send_messages(stream, [*messages, SYNC])
    reply: dict[bytes, bytes] = {}
    with stream.makefile("rb") as input_file:
        while b"Z" not in reply:
            if not (message := read_message(input_file)):
                raise ConnectionError(f"the server closed the connection after {reply}")
            reply[message[0]] = message[1]
    return reply
