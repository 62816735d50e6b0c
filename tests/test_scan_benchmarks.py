"""The scan benchmarks' loader and answer checker."""

import os
from contextlib import closing
from dataclasses import replace

from bench.duckdb_peer import DuckdbPeer
from bench.ledger_suite import run_benchmark
from bench.scans.loading import load_ledger_concurrently
from bench.scans.oracle import Oracle, get_answer
from harness.ledger import QUERIES, run_write_mix

LOAN_COUNT = 25_000


def test_oracle_accepts_answers_under_writes_and_rejects_a_stale_one(cluster):
    load_ledger_concurrently(cluster.dsn, LOAN_COUNT, 1000, seed=1)
    assert cluster.query("SELECT count(*), max(loan_id) FROM loans") == [(LOAN_COUNT, LOAN_COUNT)]
    with (
        closing(DuckdbPeer(sorted(os.sched_getaffinity(0))[:2])) as peer,
        closing(Oracle(cluster.dsn, peer)) as oracle,
        cluster.connect(columnar="require") as connection,
    ):
        connection.execute("SET TimeZone = UTC")
        with run_write_mix(cluster.dsn, LOAN_COUNT, "--client=4", "--transactions=300") as writes:
            answers = [get_answer(connection, sql) for sql in [*QUERIES.values()] * 3]
            writes.wait_for_result()
        assert oracle.count_wrong_answers(answers) == 0

        sql = "SELECT sum(balance) FROM loans"
        stale_rows = get_answer(connection, sql).rows
        cluster.query("UPDATE loans SET balance = balance - 0.01 WHERE loan_id = 1")
        answer = get_answer(connection, sql)
        assert oracle.count_wrong_answers([answer, replace(answer, rows=stale_rows)]) == 1


def test_ledger_suite_gives_the_answers_of_duckdb():
    sizes = ["--loans=3000", "--payments=10000", "--runs=1", "--write-rate=100"]
    options = ["--mode=prefer", "--store-latency-ms=0..2", "--set=shared_buffers=128MB"]
    assert run_benchmark([*sizes, *options]) == 0
