"""The six ledger queries from one client under write load, alternated with in-memory DuckDB."""

import statistics

from bench.scans.oracle import Answer, get_answer
from bench.scans.setup import Setup
from harness.ledger import QUERIES


def time_query(setup: Setup, name: str, answers: list[Answer]) -> tuple[float, float]:
    """Prints a line of medians, and returns the speedups over DuckDB and from the cache."""
    sql, run_count = QUERIES[name], setup.arguments.runs
    uncached, peer_timings = [], []
    cpu_milliseconds = 0.0
    with setup.connect() as connection, setup.connect(aggregate_cache="on") as cache_connection:
        connection.execute(sql)
        setup.peer.time_query(sql)
        for _ in range(run_count):
            cpu_milliseconds -= setup.read_scan_cpu_milliseconds()
            uncached.append(get_answer(connection, sql))
            cpu_milliseconds += setup.read_scan_cpu_milliseconds()
            peer_timings.append(setup.peer.time_query(sql))
        # The first runs fill the cache.
        cached = [get_answer(cache_connection, sql) for _ in range(2 + run_count)][2:]
    answers += uncached + cached
    own_time = statistics.median(answer.milliseconds for answer in uncached)
    cached_time = statistics.median(answer.milliseconds for answer in cached)
    peer_time, peer_cpu_time = map(statistics.median, zip(*peer_timings, strict=True))
    print(
        f"  {name:22}{own_time:7.1f}{max(answer.milliseconds for answer in uncached):7.1f}"
        f"{peer_time:8.1f}{peer_time / own_time:6.1f}x{cpu_milliseconds / run_count:7.0f}"
        f"{peer_cpu_time:7.0f}{cached_time:7.1f}"
    )
    return peer_time / own_time, own_time / cached_time


def compare_queries(setup: Setup) -> None:
    answers: list[Answer] = []
    oracle = setup.get_oracle()
    print(f"  {'ms':22} median    max  DuckDB          CPU DuckDB cached")
    with setup.run_writes():
        speedups = [time_query(setup, name, answers) for name in QUERIES]
    over_peer, from_cache = map(statistics.geometric_mean, zip(*speedups, strict=True))
    print(f"  geometric mean: {over_peer:.2f}x DuckDB, and {from_cache:.1f}x more with the cache")
    setup.report_checks(len(answers), oracle.count_wrong_answers(answers))
