"""Compares the pages in the writer's buffers with those that storage rebuilds from the WAL."""

import json
import struct

from harness.cluster import Cluster, Connection, parse_lsn, wait_until

PAGE_SIZE = 8192
HEADER_SIZE = 24
SPECIAL_FLAGS_POSITION = PAGE_SIZE - 4
ALL_VISIBLE_PAGE_FLAG = 0x04
NORMAL_ITEM_STATE = 1
FROZEN_XMIN_BITS = 0x03
SEQUENCE_LOG_COUNT_OFFSET = 32
BRIN_RANGE_MAP_TYPE = b"\x92\xf0"
# The dead item hints, BTP_SPLIT_END and BRIN_EVACUATE_PAGE, in the low byte of the special flags.
INDEX_HINT_FLAGS = {"btree": 0x60, "hash": 0x80, "gist": 0x10, "brin": 0x01}

BUFFERS_SQL = """
    FROM pg_buffercache buffer
    JOIN pg_class class ON buffer.relfilenode = pg_relation_filenode(class.oid)
    LEFT JOIN pg_am ON pg_am.oid = relam
    WHERE reldatabase = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND relforknumber = 0 AND relpersistence = 'p'"""


def mask_page(content: bytes, access_method: str) -> bytearray:
    """Erases hints and unused bytes, which PostgreSQL changes without logging them."""
    page = bytearray(content)
    lower, upper = struct.unpack_from("<HH", page, 12)

    def erase_range(start: int, end: int) -> None:
        page[start:end] = bytes(end - start)

    page[10] &= ALL_VISIBLE_PAGE_FLAG
    erase_range(20, HEADER_SIZE)
    # The heap and SP-GiST initialize spare pages without logging them, and accept zeros instead.
    if access_method in ("heap", "spgist") and lower <= HEADER_SIZE and not any(page[:12]):
        return bytearray(PAGE_SIZE)
    if not (access_method == "brin" and page.endswith(BRIN_RANGE_MAP_TYPE)):
        erase_range(lower, upper)
    page[SPECIAL_FLAGS_POSITION] &= ~INDEX_HINT_FLAGS.get(access_method, 0)
    flags = page[SPECIAL_FLAGS_POSITION]
    if access_method == "btree":
        # The vacuum cycle ID.
        erase_range(PAGE_SIZE - 2, PAGE_SIZE)
    elif access_method == "spgist" and page[PAGE_SIZE - 8] & 0x01:
        # The metapage caches recently used pages after its magic number.
        erase_range(HEADER_SIZE + 4, PAGE_SIZE - 8)
    has_dead_item_hints = {"btree": 0x01, "gist": 0x01, "hash": 0x03}.get(access_method, 0) & flags
    for pointer_position in range(HEADER_SIZE, lower, 4):
        [pointer] = struct.unpack_from("<I", page, pointer_position)
        start, state, length = pointer & 0x7FFF, pointer >> 15 & 3, pointer >> 17
        if has_dead_item_hints:
            page[pointer_position + 2] &= ~0x01
        elif access_method == "sequence":
            erase_range(start + SEQUENCE_LOG_COUNT_OFFSET, start + SEQUENCE_LOG_COUNT_OFFSET + 8)
        elif access_method == "heap" and state == NORMAL_ITEM_STATE:
            is_frozen = page[start + 21] & FROZEN_XMIN_BITS == FROZEN_XMIN_BITS
            page[start + 21] &= 0xF3 if is_frozen else 0xF0
            erase_range(start + length, start + length + -length % 8)
    return page


def stop_autovacuum(cluster: Cluster) -> None:
    cluster.query("ALTER SYSTEM SET autovacuum = off")
    cluster.query("SELECT pg_reload_conf()")
    sql = "SELECT FROM pg_stat_activity WHERE backend_type LIKE 'autovacuum%'"
    wait_until(lambda: cluster.query(f"SELECT EXISTS ({sql})") == [(False,)], "autovacuum stops")


def evict_buffers(connection: Connection) -> None:
    """Skips the buffers that are pinned."""
    rows = connection.execute(f"SELECT bufferid {BUFFERS_SQL}").fetchall()
    sql = "SELECT pg_buffercache_evict(unnest(%s::int[]))"
    connection.execute(sql, [[buffer_id for (buffer_id,) in rows]])


def list_pages_changed_by_eviction(cluster: Cluster, dbname: str) -> list[str]:
    """Evicts the database's main forks, and describes each page that comes back different.

    No other session may use the database, and autovacuum must be off.
    """
    with cluster.connect(dbname, columnar="off") as connection:
        for extension in ["pageinspect", "pg_buffercache"]:
            connection.execute(f"CREATE EXTENSION IF NOT EXISTS {extension}")
        [(start_lsn,)] = connection.execute("SELECT pg_current_wal_insert_lsn()::text")
        rows = connection.execute(
            f"""SELECT class.oid::regclass::text, relblocknumber, coalesce(amname, 'sequence')
                {BUFFERS_SQL}"""
        ).fetchall()
        assert rows, f"database {dbname} has no buffers"

        def read_pages() -> list[bytes]:
            sql = """SELECT get_raw_page(name, block)
                     FROM unnest(%s::text[], %s::bigint[]) AS page (name, block)"""
            parameters = [[row[0] for row in rows], [row[1] for row in rows]]
            return [page for (page,) in connection.execute(sql, parameters, binary=True)]

        old_pages = read_pages()
        evict_buffers(connection)
        new_pages = read_pages()
    differences = []
    for (name, block, access_method), old, new in zip(rows, old_pages, new_pages, strict=True):
        lsn_high, lsn_low = struct.unpack_from("<II", new)
        # The statements above can prune catalog pages.
        if old == new or lsn_high << 32 | lsn_low > parse_lsn(start_lsn):
            continue
        # The regression suite creates access methods such as heap2 and gist2.
        access_method = access_method.removesuffix("2")
        expected, actual = mask_page(old, access_method), mask_page(new, access_method)
        if actual != expected:
            positions = [index for index in range(PAGE_SIZE) if actual[index] != expected[index]]
            differences.append(f"{name} ({access_method}), block {block}, bytes {positions[:8]}")
    return differences


def get_disk_cache_statistic(cluster: Cluster, name: str) -> int:
    [(text,)] = cluster.query("SHOW lakeshared.disk_cache_statistics")
    return int(json.loads(text)[name])
