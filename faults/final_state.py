"""Creates the workload's tables, and reads all their rows after a run."""

from collections.abc import Iterator
from pathlib import Path

import duckdb

from faults import feature_schema, schema
from faults.feature_clients import consume_changes
from faults.history import FinalState, Recorder, Rows
from faults.rules import RECOVERY_TIMEOUT
from faults.session import Endpoint, Session, SessionError, StatementError
from harness.cluster import Cluster, wait_until

TABLE_COLUMNS = {"entries": schema.ENTRY_COLUMNS, "accounts": schema.ACCOUNT_COLUMNS}


def connect_to_writer(endpoints: list[Endpoint]) -> Session:
    def try_endpoints() -> Session | None:
        for endpoint in endpoints:
            try:
                return Session(endpoint, RECOVERY_TIMEOUT)
            except SessionError:
                continue
        return None

    return wait_until(try_endpoints, "a writer accepts connections", RECOVERY_TIMEOUT)


def create_tables(endpoints: list[Endpoint]) -> None:
    session = connect_to_writer(endpoints)
    session.execute(schema.CREATE_TABLES)
    session.execute(feature_schema.CREATE_OBJECTS)
    session.execute(feature_schema.CREATE_SLOT)
    session.close()


def finish_workload(endpoints: list[Endpoint], recorder: Recorder) -> None:
    """Ends the transactions that are still prepared, and reads the rest of the slot."""
    session = connect_to_writer(endpoints)
    feature_schema.resolve_prepared_transactions(session)
    while consume_changes(session, recorder):
        pass
    session.close()


def read_table(session: Session, path: str, table: str) -> Rows:
    sql = f"{schema.build_path_settings(path)} SELECT {TABLE_COLUMNS[table]} FROM {table}"
    return [list(map(int, row)) for row in session.execute(sql)]


def read_parquet_table(session: Session, bucket_directory: Path, table: str) -> Rows:
    """Reads the newest image of each stripe. A file's name starts with its stripe and its LSN."""
    [[relation_path]] = session.execute(f"SELECT pg_relation_filepath('{table}')")
    pattern = f"shards/*/tables/*/{relation_path.removeprefix('base/')}/*.parquet"
    paths = sorted(bucket_directory.glob(pattern), key=lambda path: path.name)
    newest_paths = {path.name.partition("-")[0]: str(path) for path in paths}
    sql = f"SELECT {TABLE_COLUMNS[table]} FROM read_parquet(?) WHERE _ls_visible"
    return list(map(list, duckdb.execute(sql, [list(newest_paths.values())]).fetchall()))


def read_final_states(endpoints: list[Endpoint], cluster: Cluster) -> Iterator[FinalState]:
    """Yields the state from each source. `cluster` is on the object store's machine."""
    session = connect_to_writer(endpoints)
    for path in ("pages", "columnar"):
        yield FinalState(path, *(read_table(session, path, table) for table in TABLE_COLUMNS))
    cluster.flush(image_all_stripes=True)
    tables = [read_parquet_table(session, cluster.bucket_directory, name) for name in TABLE_COLUMNS]
    yield FinalState("parquet", *tables)
    session.close()


# What reading the final states raises if the cluster does not work.
READ_ERRORS = (TimeoutError, RuntimeError, SessionError, StatementError, duckdb.Error)
