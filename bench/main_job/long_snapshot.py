"""A transaction on a reader that repeats one scan while the loans keep changing."""

import time
from dataclasses import dataclass, field

from harness.cluster import Cluster

SQL = "SELECT count(*), sum(balance), sum(apr), sum(days_past_due) FROM loans"
SCAN_COUNT = 20


@dataclass
class LongSnapshot:
    milliseconds: list[float] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)

    def repeat_scan(self, cluster: Cluster, seconds: float) -> None:
        """Holds the snapshot for at least `seconds`. Each answer must equal the first."""
        with cluster.connect_to_reader(columnar="require") as connection:
            connection.execute("SET lakeshared.aggregate_cache = off")
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            expected = connection.execute(SQL).fetchall()
            for _ in range(SCAN_COUNT):
                time.sleep(seconds / SCAN_COUNT)
                start_time = time.perf_counter()
                actual = connection.execute(SQL).fetchall()
                self.milliseconds.append((time.perf_counter() - start_time) * 1000)
                if actual != expected:
                    self.problems.append(f"the long snapshot returned {actual}, not {expected}")
