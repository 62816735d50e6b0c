"""Both scan paths against a model, while PostgreSQL's features run concurrently and nodes restart.

FEATURES_SEED and FEATURES_ROUND_COUNT select a different or a longer run.
"""

import os
from collections import Counter
from dataclasses import replace
from random import Random

import pytest

from harness.features import accounts
from harness.features.checks import MismatchError, check_accounts, check_node_logs, check_table
from harness.features.steps import Editor, create_tablespace
from harness.features.tables import build_tables
from harness.features.workload import CLUSTER_OPTIONS, Workload, wait_for_columnar_check

SEED = int(os.environ.get("FEATURES_SEED", 1))
ROUND_COUNT = int(os.environ.get("FEATURES_ROUND_COUNT", 1))
RESTARTED_NODES = [
    ["scan1"],
    ["storage1"],
    ["scan1", "scan2"],
    ["writer1"],
    ["storage1", "storage2"],
    ["writer1", "storage1", "storage2", "scan1", "scan2"],
]


@pytest.mark.timeout(1200 * ROUND_COUNT)
def test_both_paths_equal_the_model_through_restarts(start_cluster):
    workload = Workload(start_cluster(*CLUSTER_OPTIONS), SEED)
    steps = {step for table in workload.tables for step in table.row_steps + table.schema_steps}
    required_names = {step.__name__ for step in steps} | {
        "PREPARE",
        "VACUUM FULL",
        "CLUSTER",
        "CREATE INDEX CONCURRENTLY",
        "compared copied database",
    }
    with workload.run_sessions():
        for names in RESTARTED_NODES * ROUND_COUNT:
            workload.wait_for_comparisons(8)
            workload.restart_nodes(*names)
        workload.wait_for_comparisons(8)
        workload.wait_for_progress(dict.fromkeys(required_names - set(workload.get_counts()), 1))
    workload.check_final_state()

    counts = workload.get_counts()
    print(dict(sorted(counts.items())))
    compared_count, refused_count = (
        sum(count for name, count in counts.items() if name.startswith(prefix))
        for prefix in ["compared", "refused"]
    )
    assert compared_count > refused_count


@pytest.mark.timeout(1200 * ROUND_COUNT)
def test_idle_tables_are_loaded_after_committed_and_aborted_ddl(start_cluster):
    """Without a later write, the newest logged descriptor can be that of an aborted transaction."""
    cluster = start_cluster(*CLUSTER_OPTIONS)
    random, counts = Random(SEED), Counter()
    tables = [
        replace(table, name=f"{table.name}{index}", schema_step_probability=0.5).copy()
        for table in build_tables()
        for index in range(3)
        if Editor.add_column in table.schema_steps
    ]
    with cluster.connect(columnar="off") as connection:
        create_tablespace(connection)
        for table in tables:
            table.create(connection)
        for _ in range(6 * ROUND_COUNT):
            for table in tables * 2:
                table.run_transaction(connection, random, counts)
            cluster.flush(image_all_stripes=random.random() < 0.5)
            cluster.kill_nodes("scan1", "scan2", empty_disks=True)
            cluster.start()
            for table in tables:
                wait_for_columnar_check(connection, random, table)
    check_node_logs(cluster)


def test_checkers_report_wrong_rows(cluster):
    random, table = Random(SEED), build_tables()[0]
    with cluster.connect(columnar="off") as connection:
        table.create(connection)
        connection.execute(accounts.SCHEMA)
        assert check_table(connection, random, table)
        check_accounts(connection, random)

        # The row exists only on the columnar path.
        connection.execute(
            f"""ALTER TABLE {table.name} RENAME TO actual_rows;
            INSERT INTO actual_rows VALUES (1, 0, 0, '');
            CREATE VIEW {table.name} AS SELECT * FROM actual_rows
            WHERE current_setting('lakeshared.columnar') = 'require'"""
        )
        with pytest.raises(MismatchError, match=r"columnar = require .*: 1 unexpected rows"):
            check_table(connection, random, table)
        connection.execute("ROLLBACK")

        connection.execute("UPDATE accounts SET balance = 1 WHERE id = 1")
        with pytest.raises(MismatchError, match="1 missing rows"):
            check_accounts(connection, random)
