"""SQL constructs that can leave the columnar path, each beside a near equivalent and DuckDB.

Each statement runs on the writer in `auto`, in a transaction that is rolled back. The CPU time is
that of the writer and the scan nodes. Cold cases count a reader's sequential round trips instead.
"""

import statistics
import tempfile
import time
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

import duckdb
from psycopg import errors

from bench.analyst_mix.round_trips import count_round_trips, evict_user_pages
from bench.measurement import read_cpu_seconds
from bench.options import create_parser
from bench.query_suite import start_cluster
from harness.cluster import Cluster, list_process_tree, run_program

LOAD_SQL = """
    SELECT setseed(0.5);
    CREATE TABLE loans AS
        SELECT id, md5((id / 2)::text)::uuid AS customer, id % 500 AS dealer_id,
            1 + id % 20 AS term,
            random(1000.00, 50000.00)::numeric(12, 2) AS balance, 'open' AS status
        FROM generate_series(1, {loans}) id;
    CREATE TABLE payments AS
        SELECT id, loan_id, md5((loan_id / 2)::text)::uuid AS customer,
            random(10.00, 900.00)::numeric(10, 2) AS amount,
            timestamptz '2022-01-01' + id * (interval '100 days' / {loans}) AS paid_at,
            jsonb_build_array(id % 7, 'fee' || id % 5) AS fees
        FROM (SELECT id, random(1000, {loans}) AS loan_id
            FROM generate_series(1, {loans} * 10) id) p;
    ALTER TABLE loans ADD PRIMARY KEY (id);
    CREATE INDEX ON payments (loan_id, paid_at);
    CREATE TABLE totals (key int, total numeric);
    CREATE FUNCTION get_payoff(loan int) RETURNS numeric STABLE LANGUAGE plpgsql AS $$BEGIN
        RETURN (SELECT balance FROM loans WHERE id = loan)
            - (SELECT sum(amount) FROM payments WHERE loan_id = loan); END$$;
    CREATE TABLE grants AS SELECT id AS loan_id FROM loans WHERE id % 4 = 0;
    CREATE ROLE simple_policy IN ROLE pg_read_all_data;
    CREATE ROLE subquery_policy IN ROLE pg_read_all_data;
    ALTER TABLE payments ENABLE ROW LEVEL SECURITY;
    CREATE POLICY simple ON payments TO simple_policy USING (loan_id % 4 = 0);
    CREATE POLICY subquery ON payments TO subquery_policy USING (loan_id IN (TABLE grants));
    CREATE EXTENSION IF NOT EXISTS pg_buffercache;
    ANALYZE
"""
VIEW_SQL = """CREATE VIEW payment_classes AS
    SELECT extract(year FROM paid_at) AS year, amount > 500 AS is_large, amount FROM payments"""
UNPAID = "NOT EXISTS (SELECT 1 FROM payments p WHERE p.loan_id = l.id)"
HAS_LARGE = "EXISTS (SELECT 1 FROM payments p WHERE p.loan_id = l.id AND amount > 899.8)"
PAID = "SELECT loan_id, sum(amount) AS paid FROM payments GROUP BY 1 HAVING count(*) > 20"
CLOSE = "UPDATE loans l SET status = 'closed'"
TOTALS = "INSERT INTO totals SELECT loan_id % 100, sum(amount) FROM payments GROUP BY 1"

LOOKUPS = """SELECT sum(a.amount), sum(b.amount) FROM loans l
    LEFT JOIN LATERAL (SELECT amount FROM payments WHERE loan_id = l.id
        ORDER BY paid_at DESC, id LIMIT 1) a ON true
    LEFT JOIN LATERAL (SELECT amount FROM payments WHERE loan_id = l.id AND amount > 200
        ORDER BY paid_at, id LIMIT 1) b ON true WHERE dealer_id < 6"""


@dataclass(frozen=True)
class Case:
    sql: str
    # Without it, `sql` is compared with DuckDB.
    equivalent_sql: str | None = None
    duckdb_sql: str | None = None
    setup_sql: str = ""


def build_policy_case(role: str, sql: str) -> Case:
    """The equivalent has the condition of the policy in a subquery."""
    condition = "loan_id % 4 = 0" if role == "simple_policy" else "loan_id IN (TABLE grants)"
    equivalent_sql = sql.format(f"(SELECT * FROM payments WHERE {condition}) payments")
    return Case(sql.format("payments"), equivalent_sql, setup_sql=f"SET LOCAL ROLE {role}")


CASES = {
    "own_writes": Case(
        TOTALS, TOTALS, setup_sql="UPDATE payments SET amount = 1 WHERE loan_id < 1100"
    ),
    "update_anti_join": Case(
        f"{CLOSE} WHERE {UNPAID}",
        f"{CLOSE} WHERE id = ANY (ARRAY(SELECT id FROM loans l WHERE {UNPAID}))",
    ),
    "delete_semi_join": Case(
        f"DELETE FROM loans l WHERE {HAS_LARGE}",
        f"DELETE FROM loans WHERE id = ANY (ARRAY(SELECT id FROM loans l WHERE {HAS_LARGE}))",
    ),
    "merge": Case(
        f"MERGE INTO loans USING ({PAID}) p ON id = loan_id"
        " WHEN MATCHED THEN UPDATE SET balance = paid",
        f"INSERT INTO totals {PAID}",
    ),
    "distinct_rows": Case(
        "SELECT count(DISTINCT (loan_id, paid_at::date)) FROM payments",
        "SELECT count(*) FROM (SELECT DISTINCT loan_id, paid_at::date FROM payments) days",
    ),
    "whole_row_count": Case(
        "SELECT term, count(p.*) FROM loans l LEFT JOIN payments p ON loan_id = l.id GROUP BY 1",
        duckdb_sql="SELECT term, count(p.id) FROM loans l"
        " LEFT JOIN payments p ON loan_id = l.id GROUP BY 1",
    ),
    "lateral_series": Case(
        "SELECT n, sum(balance) FROM loans, LATERAL generate_series(1, term) s (n) GROUP BY 1"
    ),
    "lateral_time_series": Case(
        "SELECT max(due) FROM payments, LATERAL generate_series(paid_at,"
        " paid_at + interval '9 months', interval '1 month') s (due) WHERE id % 10 = 0"
    ),
    "lateral_jsonb": Case(
        "SELECT fee, sum(amount) FROM payments, jsonb_array_elements_text(fees) fee GROUP BY 1",
        duckdb_sql="SELECT fee, sum(amount) FROM payments,"
        " unnest(fees->>'$[*]') f (fee) GROUP BY 1",
    ),
    "jsonb_each": Case(
        "SELECT key, max(value) FROM payments,"
        " jsonb_each_text(jsonb_build_object(fees ->> 1, fees -> 0, 'count', 2)) GROUP BY 1",
        "SELECT fee, max(fee) FROM payments, jsonb_array_elements_text(fees) fee GROUP BY 1",
    ),
    "full_export": Case(
        "COPY (SELECT * FROM payments) TO PROGRAM 'wc -l' CSV",
        "COPY payments TO PROGRAM 'wc -l' CSV",
    ),
    "policy_shared_cte": build_policy_case(
        "simple_policy",
        "WITH paid AS (SELECT loan_id, sum(amount) AS total FROM {} GROUP BY 1)"
        " SELECT count(*) FROM paid WHERE total > (SELECT avg(total) FROM paid)",
    ),
    "policy_row_number": build_policy_case(
        "subquery_policy",
        "SELECT sum(amount) FROM (SELECT amount, row_number()"
        " OVER (PARTITION BY loan_id ORDER BY paid_at) AS number FROM {}) p WHERE number = 1",
    ),
    "policy_distinct_on": build_policy_case(
        "subquery_policy",
        "SELECT sum(amount) FROM"
        " (SELECT DISTINCT ON (loan_id) amount FROM {} ORDER BY loan_id, paid_at) p",
    ),
    "policy_series_join": build_policy_case(
        "subquery_policy",
        "SELECT n, sum(amount) FROM generate_series(1, 12) n"
        " LEFT JOIN {} ON extract(month FROM paid_at) = n GROUP BY 1",
    ),
    "age": Case(
        "SELECT extract(month FROM age(timestamptz '2026-01-01', paid_at)), sum(amount)"
        " FROM payments GROUP BY 1"
    ),
    "view_rollup": Case(
        "SELECT year, is_large, sum(amount) FROM payment_classes"
        " GROUP BY ROLLUP (year, is_large) ORDER BY 1, 2"
    ),
    "uuid_text_key": Case(
        "SELECT customer::text, sum(amount) FROM payments GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10"
    ),
    "uuid_text_join": Case(
        "SELECT sum(amount) FROM payments p JOIN loans l ON p.customer::text = l.customer::text"
    ),
    "lateral_lookups": Case(LOOKUPS),
    "jsonb_constant": Case(
        "SELECT count(*) FROM payments WHERE id <= 400000"
        " AND (SELECT jsonb_object_agg(key, 1) FROM generate_series(1, 20000) key) ? id::text",
        "SELECT count(*) FROM payments WHERE id <= 400000 AND jsonb_build_object(1, 1) ? id::text",
    ),
    "interval_window": Case(
        *(
            "SELECT max(total) FROM (SELECT sum(paid_at - '2022-01-01')"
            f" OVER (ORDER BY id {frame}) AS total FROM payments WHERE id <= 400000) sums"
            for frame in ["ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", "DESC"]
        )
    ),
}
COLD_CASES = {
    "cold_lookups": LOOKUPS,
    "cold_function": "SELECT sum(get_payoff(id)) FROM loans WHERE dealer_id < 6",
}


def measure_statement(cluster: Cluster, setup_sql: str, sql: str, run_count: int) -> str:
    """Returns the median and the worst time after one untimed run, and the mean CPU time."""
    times, cpu_times = [], []
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '60s'; SET lakeshared.aggregate_cache = off")
        # The CPU time of a parallel worker is lost when it exits.
        connection.execute("SET max_parallel_workers_per_gather = 0")
        roots = [node.pid for node in cluster.list_nodes("writer", "scan") if node.pid]
        for _ in range(1 + run_count):
            pids = [pid for root in roots for pid in list_process_tree(root)]
            try:
                with connection.transaction(force_rollback=True):
                    connection.execute(setup_sql.encode())
                    start_cpu_times, start_time = read_live_cpu_seconds(pids), time.perf_counter()
                    connection.execute(sql.encode(), prepare=False)
                    times.append(1000 * (time.perf_counter() - start_time))
                    totals = read_live_cpu_seconds(list(start_cpu_times)).items()
                    cpu_times.append(sum(total - start_cpu_times[pid] for pid, total in totals))
            except errors.QueryCanceled:
                return "over 60 s"
    median, cpu_time = statistics.median(times[1:]), 1000 * statistics.mean(cpu_times[1:])
    return f"{median:.0f} ms (worst {max(times[1:]):.0f}), CPU {cpu_time:.0f} ms"


def read_live_cpu_seconds(pids: list[int]) -> dict[int, float]:
    seconds = {}
    for pid in pids:
        with suppress(OSError):
            seconds[pid] = read_cpu_seconds([pid])
    return seconds


def load_duckdb(cluster: Cluster) -> duckdb.DuckDBPyConnection:
    peer = duckdb.connect(config={"threads": 4, "autoinstall_known_extensions": False})
    peer.execute("""SET TimeZone = 'UTC';
        CREATE TABLE loans (id int, customer uuid, dealer_id int, term int,
            balance numeric(12, 2), status text);
        CREATE TABLE payments (id int, loan_id int, customer uuid, amount numeric(10, 2),
            paid_at timestamptz, fees json)""")
    for table in ["loans", "payments"]:
        with tempfile.NamedTemporaryFile(suffix=".csv") as file:
            run_program("psql", cluster.dsn, "-c", f"\\copy {table} TO '{file.name}' CSV HEADER")
            peer.execute(f"COPY {table} FROM '{file.name}' (HEADER)")
    return peer.execute(VIEW_SQL)


def measure_duckdb(peer: duckdb.DuckDBPyConnection, sql: str, run_count: int) -> str:
    peer.execute(sql).fetchall()
    start_time = time.process_time()
    for _ in range(run_count):
        peer.execute(sql).fetchall()
    return f"CPU {1000 * (time.process_time() - start_time) / run_count:.0f} ms"


def main() -> None:
    parser = create_parser("python -m bench.constructs", __doc__)
    add_option, names = parser.add_argument, [*CASES, *COLD_CASES]
    add_option("--loans", type=int, default=500_000, help="rows; payments are ten times as many")
    add_option("--runs", type=int, default=3, help="timed runs of each statement")
    add_option("--cases", nargs="+", choices=names, default=names, metavar="NAME")
    add_option("--duckdb", action="store_true", help="also measure DuckDB")
    add_option("--data-dir", type=Path, help="keep a local cluster running here, and reuse it")
    arguments, cluster_options = parser.parse_known_args()
    if arguments.loans < 1000 or arguments.runs < 1:
        parser.error("--loans must be at least 1000, and --runs at least 1")
    with ExitStack() as stack:
        cluster = start_cluster(stack, arguments.data_dir, ["--readers=1", *cluster_options])
        if cluster.query("SELECT to_regclass('totals')") == [(None,)]:
            cluster.query(LOAD_SQL.format(loans=arguments.loans))
            cluster.query(VIEW_SQL)
            cluster.query("VACUUM")
            cluster.flush(image_all_stripes=True)
        peer = stack.enter_context(load_duckdb(cluster)) if arguments.duckdb else None
        for name in arguments.cases:
            if name in COLD_CASES:
                with cluster.connect_to_reader() as reader:
                    evict_user_pages(reader)
                    print(f"{name}: {count_round_trips(reader, COLD_CASES[name])} round trips")
                continue
            case, run_count = CASES[name], arguments.runs
            line = f"{name}: {measure_statement(cluster, case.setup_sql, case.sql, run_count)}"
            if case.equivalent_sql:
                result = measure_statement(cluster, "", case.equivalent_sql, run_count)
                line += f"; equivalent {result}"
            elif peer:
                line += f"; DuckDB {measure_duckdb(peer, case.duckdb_sql or case.sql, run_count)}"
            print(line, flush=True)


if __name__ == "__main__":
    main()
