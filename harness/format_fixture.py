"""Creates an archive of a stopped cluster that holds every stored format.

The archive has the configuration, the bucket, the log nodes' directories and `expected.json`. That
file lists the rows of `samples`, which this module computes without reading them from the cluster.
"""

import argparse
import hashlib
import json
import tarfile
import tempfile
import uuid
from datetime import date, timedelta
from pathlib import Path

from harness.cluster import Cluster, Connection, parse_lsn, wait_until

CLUSTER_OPTIONS = [
    "--store-latency-ms=0",
    "--store-failure-rate=0",
    "--retention=1h",
    "--config=cluster_id=format-fixture",
    "--config=cluster_secret=test-only-cluster-secret-000",
    "--config=object_store.secret_access_key=test-only-access-key",
    "--config=writer.superuser_password=test-only-password",
    "--config=shard_map.shard_count=2",
    "--config=shard_map.blocks_per_stripe=16",
    "--config=log.segment_bytes=262144",
    # Only explicit flushes publish, so the last commits stay on the log nodes.
    "--config=storage.flush_interval=1h",
    "--set=shared_buffers=64MB",
    "--set=max_prepared_transactions=4",
    "--set=autovacuum=off",
]
SCHEMA = """
    CREATE EXTENSION amcheck;
    CREATE TYPE grade AS ENUM ('low', 'high');
    CREATE TABLE samples (
        id int PRIMARY KEY, flag bool, small int2, large int8, single real, wide float8,
        amount numeric(12, 2), big_amount numeric(38, 4), free_number numeric, day date, clock time,
        moment timestamp, instant timestamptz, period interval, token uuid, code char(4),
        label varchar(20), document jsonb, raw_document json, payload bytea, numbers int[],
        host inet, span int4range, level grade, note text, lz4_note text COMPRESSION lz4,
        dropped int);
    CREATE INDEX ON samples (label);
    CREATE INDEX ON samples USING hash (token);
    CREATE INDEX ON samples USING gin (numbers);
    CREATE INDEX ON samples USING gist (span);
    CREATE INDEX ON samples USING spgist (host);
    CREATE INDEX ON samples USING brin (day);
    CREATE SEQUENCE counter;
    SELECT setval('counter', 41);
    SELECT pg_replication_origin_create('upstream');
    SELECT pg_replication_origin_advance('upstream', '1/23');
"""
ADDED_COLUMN_DEFAULT = "7"
PREPARED_TRANSACTION_ID = "fixture"
LOCKED_ROW_ID = 2

# Values by column name, in PostgreSQL's output format with TimeZone = UTC.
TextRow = dict[str, str | None]


def build_note(row_id: int) -> str:
    """Some notes are stored in the TOAST table, and some are compressed in the tuple."""
    if row_id % 100 == 1:
        return "".join(hashlib.sha256(b"%d %d" % (row_id, part)).hexdigest() for part in range(50))
    return f"note {row_id} ü " * (400 if row_id % 100 == 2 else 1)


def build_row(row_id: int) -> TextRow:
    day = date(1999, 12, 1) + timedelta(days=row_id)
    clock = f"{row_id % 24:02}:{row_id % 60:02}:07.25"
    # Parquet's types cannot represent these rows' values.
    has_special_values = row_id % 50 == 3
    values = {
        "flag": "tf"[row_id % 2],
        "small": str(row_id - 500),
        "large": str(-(row_id << 40)),
        "single": f"{row_id}.5",
        "wide": "-Infinity" if has_special_values else f"-{row_id}.125",
        "amount": "NaN" if has_special_values else f"{row_id * 37}.{row_id % 100:02}",
        "big_amount": f"-{row_id * 10**25}.0001",
        "free_number": f"{row_id}.{'3' * (row_id % 30)}0",
        "day": "infinity" if has_special_values else str(day),
        "clock": "24:00:00" if has_special_values else clock,
        "moment": f"{day} {clock}",
        "instant": "-infinity" if has_special_values else f"{day} {clock}+00",
        "period": f"{row_id + 1} days {clock}",
        "token": str(uuid.UUID(int=row_id * (2**100 + 1))),
        "code": f"c{row_id % 9}  ",
        "label": f"label {row_id % 13}",
        "document": json.dumps({"id": row_id, "tags": [True, None]}),
        "raw_document": f'{{"id":  {row_id}}}',
        "payload": f"\\x00ff{row_id:04x}",
        "numbers": f"{{{row_id},NULL,{row_id % 7}}}",
        "host": f"192.0.2.{row_id % 256}",
        "span": f"[{row_id},{row_id + 5})",
        "level": ["low", "high"][row_id % 2],
        "note": build_note(row_id),
        "lz4_note": build_note(row_id + 1),
    }
    row: TextRow = {"id": str(row_id)}
    for index, (name, value) in enumerate(values.items()):
        row[name] = None if (row_id + index) % 29 == 0 else value
    return row


class Samples:
    """Applies each change to the table `samples` and to `rows`."""

    def __init__(self, connection: Connection, rows: dict[int, TextRow]) -> None:
        self.connection = connection
        self.rows = rows

    def insert_rows(self, row_ids: range) -> None:
        rows = {row_id: build_row(row_id) for row_id in row_ids}
        columns = ", ".join(rows[row_ids[0]])
        with self.connection.cursor().copy(f"COPY samples ({columns}) FROM STDIN") as copy:
            for row in rows.values():
                copy.write_row(list(row.values()))
        self.rows.update(rows)

    def update_labels(self, row_ids: range, label: str) -> None:
        statement = "UPDATE samples SET label = %s WHERE id = ANY (%s)"
        self.connection.execute(statement, [label, list(row_ids)])
        for row_id in self.rows.keys() & row_ids:
            self.rows[row_id] = self.rows[row_id] | {"label": label}

    def delete_rows(self, row_ids: range) -> None:
        self.connection.execute("DELETE FROM samples WHERE id = ANY (%s)", [list(row_ids)])
        for row_id in row_ids:
            self.rows.pop(row_id, None)

    def change_rows(self, first_id: int, remainder: int) -> None:
        """Changes old rows whose ID has `remainder` modulo 10, and adds rows from `first_id`."""
        self.insert_rows(range(first_id, first_id + 110))
        self.update_labels(range(remainder, 600, 10), f"updated {remainder}")
        self.delete_rows(range(remainder, 600, 30))

    def list_rows(self) -> list[TextRow]:
        return [row | {"added": ADDED_COLUMN_DEFAULT} for row in self.rows.values()]


def create_multixact(cluster: Cluster, samples: Samples) -> None:
    """The old version of the row is dead only according to the multixact's members."""
    with cluster.connect() as locker, locker.transaction():
        locker.execute("SELECT FROM samples WHERE id = %s FOR KEY SHARE", [LOCKED_ROW_ID])
        samples.update_labels(range(LOCKED_ROW_ID, LOCKED_ROW_ID + 1), "multixact")


def prepare_transaction(samples: Samples) -> None:
    samples.connection.execute("BEGIN")
    samples.change_rows(2000, remainder=5)
    samples.connection.execute(f"PREPARE TRANSACTION '{PREPARED_TRANSACTION_ID}'")


def write_data(cluster: Cluster, connection: Connection) -> dict[str, object]:
    """Returns the content of `expected.json`."""
    connection.execute(SCHEMA)
    samples = Samples(connection, {})
    samples.insert_rows(range(1, 600))
    samples.change_rows(1000, remainder=4)
    connection.execute("VACUUM samples")
    connection.execute(
        f"ALTER TABLE samples DROP dropped, ADD added int DEFAULT {ADDED_COLUMN_DEFAULT}"
    )
    create_multixact(cluster, samples)
    prepared = Samples(connection, {row_id: build_row(row_id) for row_id in range(5, 600, 10)})
    replaced_ids = list(prepared.rows)
    prepare_transaction(prepared)
    cluster.flush(image_all_stripes=True)

    connection.execute(
        "CREATE TABLE published (id, name) AS SELECT n, 'row ' || n FROM generate_series(1, 99) n"
    )
    cluster.flush(image_all_stripes=True)
    connection.execute("UPDATE published SET name = 'tail' WHERE id = 1")
    cluster.run_admin_command("iceberg", "publish", "published")
    published_rows = [[1, "tail"], *([row_id, f"row {row_id}"] for row_id in range(2, 100))]

    samples.change_rows(3000, remainder=6)
    with connection.transaction(force_rollback=True):
        Samples(connection, {}).change_rows(4000, remainder=7)
    cluster.flush()

    [(unpublished_lsn,)] = connection.execute("SELECT pg_current_wal_insert_lsn()::text")
    samples.change_rows(5000, remainder=8)
    reports = cluster.get_node_reports()
    for shard in reports["storage1"]["shards"] + reports["storage2"]["shards"]:
        if shard["covered_lsn"] > parse_lsn(unpublished_lsn):
            raise RuntimeError(f"a manifest covers the WAL after {unpublished_lsn}")

    rows = samples.list_rows()
    for row_id in replaced_ids:
        del samples.rows[row_id]
    return {
        "rows": rows,
        "rows_after_commit_prepared": samples.list_rows() + prepared.list_rows(),
        "iceberg_rows": published_rows,
    }


def write_added_column(cluster: Cluster, connection: Connection) -> dict[str, object]:
    """Alters two tables after their images; one aborts. Returns the content of `expected.json`."""
    connection.execute("CREATE TABLE loans AS SELECT 1 AS id")
    connection.execute("CREATE TABLE dealers AS SELECT 1 AS id")
    cluster.flush(image_all_stripes=True)
    connection.execute("ALTER TABLE loans ADD fee int DEFAULT 7")
    with connection.transaction(force_rollback=True):
        connection.execute("ALTER TABLE dealers RENAME id TO code; INSERT INTO dealers VALUES (2)")
    cluster.flush()
    return {}


def remove_machine_details(member: tarfile.TarInfo) -> tarfile.TarInfo:
    return member.replace(uid=0, gid=0, uname="", gname="", mtime=0, deep=False)


def create_archive(output_path: Path, base_port: int, is_added_column: bool) -> None:
    with tempfile.TemporaryDirectory(prefix="lakeshared-") as directory:
        cluster = Cluster(Path(directory))
        try:
            cluster.start("--base-port", base_port, *CLUSTER_OPTIONS)
            with cluster.connect(columnar="off") as connection:
                write_tables = write_added_column if is_added_column else write_data
                expected = write_tables(cluster, connection)
            wait_until(lambda: any(cluster.bucket_directory.glob("pins/*")), "a pin is stored")
            nodes = cluster.list_nodes()
            cluster.kill_nodes(*(node.name for node in nodes))
        finally:
            cluster.stop()
        expected_path = cluster.directory / "expected.json"
        expected_path.write_text(json.dumps(expected))
        paths = [node.data_directory for node in nodes if node.role in ("store", "log")]
        with tarfile.open(output_path, "x:xz", preset=9) as archive:
            for path in [cluster.config_path, expected_path, *paths]:
                name = path.relative_to(cluster.directory)
                archive.add(path, name, filter=remove_machine_details)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path, help="a .tar.xz file that does not exist yet")
    parser.add_argument("--base-port", type=int, default=15432)
    parser.add_argument("--added-column", action="store_true", help="write only altered tables")
    arguments = parser.parse_args()
    if arguments.output_path.exists():
        parser.error(f"{arguments.output_path} exists; a new format needs a new fixture")
    create_archive(arguments.output_path, arguments.base_port, arguments.added_column)


if __name__ == "__main__":
    main()
