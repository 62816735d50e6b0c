"""PostgreSQL's frontend protocol, for message sequences that psycopg cannot send."""

import socket
import struct


def exchange_messages(stream: socket.socket, *messages: tuple[bytes, bytes]) -> dict[bytes, bytes]:
    """Sends `messages` and Sync. Returns the last body of each message type in the reply."""
    for message_type, body in [*messages, (b"S", b"")]:
        stream.sendall(message_type + struct.pack("!i", len(body) + 4) + body)
    reply: dict[bytes, bytes] = {}
    with stream.makefile("rb") as input_file:
        while b"Z" not in reply:
            message_type, length = struct.unpack("!ci", input_file.read(5))
            reply[message_type] = input_file.read(length - 4)
    return reply
