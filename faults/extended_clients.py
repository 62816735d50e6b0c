"""The clients and objects that `--extended` adds to the workload."""

import time
from contextlib import closing

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from faults import feature_schema, schema
from faults.clients import ClientOptions, Progress, ReadClient, WriteClient
from faults.feature_clients import FeatureClient
from faults.feature_rules import EMPTY_TOTALS
from faults.final_state import TABLE_COLUMNS, connect_to_writer, read_table
from faults.history import FinalState, Incident, Read, Recorder, Rows, UnloggedRead, Write
from faults.rules import RECOVERY_TIMEOUT
from faults.session import Endpoint, Session
from harness.cluster import wait_until

EXTENDED_OPTIONS = [
    "--proxies=1",
    # Each address of the proxy has more clients than this, so their sessions move.
    "--config=proxy.max_server_connections=2",
    # The lowest values: each WAL segment starts a checkpoint.
    "--set=max_wal_size=32MB",
    "--set=min_wal_size=32MB",
    "--set=checkpoint_timeout=30s",
    "--set=log_checkpoints=on",
    "--set=wal_retrieve_retry_interval=500ms",
]
SUBSCRIBER_DATABASE = "subscriber"
CURSOR_BATCH_ROW_COUNT = 1000
# It returns 10 MB, which exceeds the buffers between a scan node and the client.
DECLARE_CURSOR = f"""DECLARE account_rows CURSOR FOR
                     SELECT {schema.ACCOUNT_COLUMNS}, {" || ".join(["holder"] * 8)} FROM accounts"""
CREATE_UNLOGGED_TABLE = """
    CREATE UNLOGGED TABLE scores (id int PRIMARY KEY, score bigint, title text);
    CREATE TABLE score_revisions AS SELECT 0 AS revision"""
READ_SCORES = "SELECT count(*), coalesce(sum(score), 0) FROM scores WHERE id > 0"


def connect_to_subscriber(writers: list[Endpoint]) -> Session:
    return connect_to_writer(
        [Endpoint(item.server, f"{item.dsn} dbname={SUBSCRIBER_DATABASE}") for item in writers]
    )


def create_extended_objects(writers: list[Endpoint]) -> None:
    """A second database subscribes to the first, so the cluster is both ends of a migration."""
    with closing(connect_to_writer(writers)) as session:
        session.execute(CREATE_UNLOGGED_TABLE)
        session.execute(f"CREATE DATABASE {SUBSCRIBER_DATABASE}")
        session.execute("CREATE PUBLICATION ledger FOR TABLE entries, accounts")
        session.execute("SELECT pg_create_logical_replication_slot('ledger', 'pgoutput')")
    parameters = [conninfo_to_dict(endpoint.dsn) for endpoint in writers]
    hosts, ports = (",".join(str(item[key]) for item in parameters) for key in ("host", "port"))
    dsn = make_conninfo(writers[0].dsn, host=hosts, port=ports, connect_timeout=2)
    dsn += " sslcertmode=disable sslrootcert=absent"  # The server cannot read the home of root.
    with closing(connect_to_subscriber(writers)) as session:
        session.execute(schema.CREATE_TABLES)
        session.execute(
            f"""CREATE SUBSCRIPTION ledger CONNECTION $${dsn}$$ PUBLICATION ledger
                WITH (create_slot = false, copy_data = false)"""
        )


def read_subscriber_state(writers: list[Endpoint]) -> FinalState:
    count_query = "SET lakeshared.columnar = off; SELECT count(*) FROM entries"
    with closing(connect_to_writer(writers)) as session:
        expected_count = session.execute(count_query)
    with closing(connect_to_subscriber(writers)) as session:
        wait_until(
            lambda: session.execute(count_query) == expected_count,
            f"the subscriber has {expected_count} entries",
            RECOVERY_TIMEOUT,
        )
        tables = [read_table(session, "columnar", table) for table in TABLE_COLUMNS]
    return FinalState("subscriber", *tables)


class OwnWritesClient(ReadClient):
    def fetch_results(self, session: Session, read: Read) -> tuple[int, dict[str, Rows]]:
        account_id = max(read.account_ids)
        settings = schema.build_path_settings(read.path)
        session.execute(settings + schema.OWN_WRITES.format(account_id=account_id))
        lsn, results = super().fetch_results(session, read)
        session.execute("ROLLBACK")
        schema.subtract_own_writes(results, account_id)
        return lsn, results


class CursorClient(ReadClient):
    """Fetches slowly, so that faults interrupt the stream. It needs `max_snapshot_age`."""

    def fetch_results(self, session: Session, read: Read) -> tuple[int, dict[str, Rows]]:
        lsn, results = super().fetch_results(session, read)
        session.execute(DECLARE_CURSOR)
        totals = [0] * 4
        while rows := session.execute(f"FETCH {CURSOR_BATCH_ROW_COUNT} FROM account_rows"):
            for account_id, balance, version in (map(int, row[:3]) for row in rows):
                for index, value in enumerate([1, balance, balance * account_id, version]):
                    totals[index] += value
            time.sleep(self.random.uniform(0, self.options.max_think_time))
        session.execute("CLOSE account_rows")
        return lsn, {**results, "account_totals": [totals]}


class ProxyReadClient(ReadClient):
    """Also checks that its session keeps its own setting, and gets no other client's."""

    expected_value = ""

    def run_read(self, recorder: Recorder, session: Session, read: Read) -> None:
        [[value]] = session.execute("SELECT current_setting('client.snapshot_id', true)")
        if value != self.expected_value:
            description = f"client.snapshot_id is {value!r}, expected {self.expected_value!r}"
            recorder.append(Incident(time.monotonic(), description))
        super().run_read(recorder, session, read)

    def prepare_snapshot(self, session: Session, read: Read) -> None:
        session.execute(f"SET client.snapshot_id = '{read.snapshot_id}'")
        self.expected_value = read.snapshot_id


class ProxyWriteClient(WriteClient):
    def __init__(
        self,
        options: ClientOptions,
        seed: int,
        progress: Progress,
        lane: int,
        writer_names: dict[str, str],
    ) -> None:
        """`writer_names` is keyed by IP address."""
        super().__init__(options, seed, progress, lane)
        self.writer_names = writer_names

    def end_transaction(self, session: Session, write: Write) -> None:
        """The session can have moved to another server since its previous transaction."""
        [[address, write.writer_start_time]] = session.execute(
            "SELECT host(inet_server_addr()), pg_postmaster_start_time()"
        )
        write.writer = self.writer_names[address]
        super().end_transaction(session, write)


class UnloggedClient(FeatureClient):
    """`scores` has the same totals as `documents` has at the same revision, or no rows."""

    def run_statements(self, session: Session, recorder: Recorder) -> None:
        invoked_at = time.monotonic()
        [[text]] = session.execute(
            "BEGIN; UPDATE score_revisions SET revision = revision + 1 RETURNING revision"
        )
        revision = int(text)
        totals = [
            list(map(int, session.execute(schema.build_path_settings(path) + READ_SCORES)[0]))
            for path in ("pages", "index")
        ]
        score = f"{revision} + (id % {feature_schema.MODULUS} = 0)::int"
        change = f"UPDATE scores SET score = {score}"
        if totals == EMPTY_TOTALS:
            change = f"""INSERT INTO scores SELECT id, {score}, repeat(md5(id::text), 4)
                         FROM generate_series(1, {feature_schema.DOCUMENT_COUNT}) id"""
        read = UnloggedRead(revision - 1, totals, session.server_start_time, invoked_at, 0, False)
        try:
            session.execute(f"{change}; COMMIT")
            read.is_committed = True
        finally:
            read.completed_at = time.monotonic()
            recorder.append(read)
        self.progress.report_event("unlogged", invoked_at)
