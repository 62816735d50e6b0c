"""Fresh, exact scans of the ledger while pgbench commits payments."""

from contextlib import closing

import pytest

from harness.ledger import (
    QUERIES,
    FreshnessChecker,
    compare_scan_paths,
    load_ledger,
    run_write_mix,
)

LOAN_COUNT = 200_000
WRITE_OPTIONS = ["--client=8", "--jobs=2", "--time=600"]


@pytest.fixture(scope="module")
def ledger(cluster):
    load_ledger(cluster.dsn, LOAN_COUNT, 400_000)
    # Restarted scan nodes read the loaded rows from Parquet, and only later changes from the log.
    cluster.flush(image_all_stripes=True)
    cluster.kill_nodes("scan1", "scan2", empty_disks=True)
    cluster.start()
    return cluster


def count_payments(cluster):
    return cluster.query("SELECT count(*) FROM payments WHERE channel = 'ach'")[0][0]


def list_plan_nodes(plan):
    return [plan, *(node for child in plan.get("Plans", []) for node in list_plan_nodes(child))]


def test_scans_are_fresh_and_reconcile_under_load(ledger):
    initial_count = count_payments(ledger)
    with (
        run_write_mix(ledger.dsn, LOAN_COUNT, *WRITE_OPTIONS) as write_mix,
        closing(FreshnessChecker(ledger)) as checker,
    ):
        while checker.payment_count < 1000 or count_payments(ledger) < initial_count + 50_000:
            for _ in range(100):
                checker.commit_payment()
                assert checker.find_violations() == []
            assert write_mix.is_running()


def test_queries_equal_the_page_path_under_load(ledger):
    assert len(QUERIES) == 6
    with (
        run_write_mix(ledger.dsn, LOAN_COUNT, *WRITE_OPTIONS) as write_mix,
        ledger.connect() as connection,
    ):
        initial_count = count_payments(ledger)
        for _ in range(10):
            assert compare_scan_paths(connection, QUERIES) == []
        assert write_mix.is_running()
        assert count_payments(ledger) > initial_count


@pytest.mark.parametrize("columnar", ["require", "auto"])
@pytest.mark.parametrize("name", QUERIES)
def test_query_is_aggregated_on_scan_nodes(ledger, name, columnar):
    with ledger.connect(columnar=columnar) as connection:
        # Cheap parallel plans make the row path as attractive as it is on a large table.
        connection.execute("SET parallel_setup_cost = 0; SET parallel_tuple_cost = 0.01")
        # Earlier tests have run the query, and a cached aggregate reads no image rows.
        connection.execute("SET lakeshared.aggregate_cache = off")
        [([result],)] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {QUERIES[name]}")
    executed_nodes = [node for node in list_plan_nodes(result["Plan"]) if node["Actual Loops"]]
    scans = [node for node in executed_nodes if node.get("Custom Plan Provider") == "ColumnarScan"]
    assert scans
    assert all(scan["Image Rows"] > 0 for scan in scans)
    node_types = {node["Node Type"] for node in executed_nodes}
    assert node_types <= {"Custom Scan", "Sort", "Limit", "Result"}


def test_checkers_detect_wrong_answers(ledger):
    with closing(FreshnessChecker(ledger)) as checker:
        checker.payment_count += 1
        ledger.query("UPDATE loans SET balance = balance - 0.01 WHERE loan_id = 2")
        violations = checker.find_violations()
        ledger.query("UPDATE loans SET balance = balance + 0.01 WHERE loan_id = 2")
    assert violations == ["a scan saw 0 of 1 payments", "reconciliation returned [[b'0.01']]"]

    scale = "CASE current_setting('lakeshared.columnar') WHEN 'off' THEN 2 ELSE 3 END"
    queries = {"scale": f"SELECT round(sum(balance), {scale}) FROM loans"}
    with ledger.connect() as connection:
        assert compare_scan_paths(connection, queries) == ["scale"]
