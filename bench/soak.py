"""Runs hot-row writes and scans, and checks that files, memory and disk use level off."""

import argparse
import sys
import time
from contextlib import closing
from statistics import mean

from bench.measurement import MIB, measure_directory, measure_memory
from harness.cluster import Cluster, run_temporary_cluster
from harness.ledger import FreshnessChecker, load_ledger, run_write_mix

SAMPLE_COUNT = 60
# The mean of the last quarter may exceed that of the second quarter by this factor, plus the slack.
GROWTH_LIMIT = 1.25
# In files or MiB.
SLACK = 20

# Payments add rows, so the rest of the system can level off only if old ones are removed.
PURGE_STATEMENT = """
    WITH purged AS (
        DELETE FROM payments WHERE channel = 'ach' AND paid_at < now() - interval '30 seconds'
        RETURNING amount)
    UPDATE payments SET amount = amount + (SELECT coalesce(sum(amount), 0) FROM purged)
    WHERE payment_id = 0"""


def take_sample(cluster: Cluster) -> dict[str, float]:
    sample: dict[str, float] = {}
    sample["objects"], sample["store MiB"] = measure_directory(cluster.bucket_directory)
    shards = cluster.get_node_reports()["storage1"]["shards"]
    sample["log files"] = sum(shard["log_file_count"] for shard in shards)
    sample["unpublished MiB"] = sum(shard["unpublished_bytes"] for shard in shards) / MIB
    for role in ["log", "storage", "scan", "writer"]:
        nodes = cluster.list_nodes(role)
        sample[f"{role} memory MiB"] = max(measure_memory(node.pid) for node in nodes if node.pid)
        sample[f"{role} disk MiB"] = max(
            measure_directory(node.data_directory)[1] for node in nodes
        )
    return sample


def find_growing_measures(samples: list[dict[str, float]]) -> list[str]:
    """Prints each measure's mean in each quarter of the run."""
    quarter_length = len(samples) // 4
    growing_names = []
    for name in samples[0]:
        values = [sample[name] for sample in samples]
        means = [mean(values[index * quarter_length :][:quarter_length]) for index in range(4)]
        print(f"{name:<20}" + "".join(f"{value:>12,.0f}" for value in means))
        if means[3] > means[1] * GROWTH_LIMIT + SLACK:
            growing_names.append(name)
    return growing_names


def run_soak(cluster: Cluster, loan_count: int, rate: int, seconds: int) -> list[dict[str, float]]:
    load_ledger(cluster.dsn, loan_count, loan_count)
    cluster.query("ALTER TABLE payments ALTER amount TYPE numeric(18, 2)")
    cluster.query("INSERT INTO payments VALUES (0, 1, 0, 'carried forward', now())")
    samples = []
    options = ["--client=16", "--jobs=2", f"--rate={rate}", f"--time={seconds}"]
    start_time = time.monotonic()
    with (
        run_write_mix(cluster.dsn, loan_count, *options) as write_mix,
        closing(FreshnessChecker(cluster)) as checker,
    ):
        for index in range(1, SAMPLE_COUNT + 1):
            while time.monotonic() < start_time + seconds * index / SAMPLE_COUNT:
                checker.commit_payment()
                checker.writer.execute(PURGE_STATEMENT)
                if violations := checker.find_violations():
                    raise RuntimeError(f"wrong answer: {violations}")
                time.sleep(1)
            samples.append(take_sample(cluster))
            print(*(f"{name} {value:.0f}" for name, value in samples[-1].items()), sep=", ")
        print(f"{write_mix.wait_for_result().commits_per_second:,.0f} commits/s")
    return samples


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--seconds", type=int, default=3600)
    parser.add_argument("--loans", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=5000, help="offered commits per second")
    arguments, cluster_options = parser.parse_known_args()
    with run_temporary_cluster("--retention=30s", *cluster_options) as cluster:
        samples = run_soak(cluster, arguments.loans, arguments.rate, arguments.seconds)
    growing_names = find_growing_measures(samples)
    print(f"Still growing: {growing_names}" if growing_names else "Every measure levels off")
    return 1 if growing_names else 0


if __name__ == "__main__":
    sys.exit(main())
