"""Times the planning of the ledger's short statements: `python -m bench.planning_time`."""

import statistics

from harness.cluster import Connection, run_temporary_cluster
from harness.ledger import load_ledger

STATEMENTS = {
    "payment": """
        WITH updated AS (
          UPDATE loans SET balance = balance - 12.5, last_payment_at = now()
          WHERE loan_id = 7 RETURNING loan_id)
        INSERT INTO payments (loan_id, amount, channel, paid_at)
        SELECT loan_id, 12.5, 'ach', now() FROM updated""",
    "point read": "SELECT balance FROM loans WHERE loan_id = 7",
    "point join": "SELECT region FROM loans JOIN dealers USING (dealer_id) WHERE loan_id = 7",
    "point subquery": """
        SELECT (SELECT sum(amount) FROM payments p WHERE p.loan_id = l.loan_id)
        FROM loans l WHERE loan_id = 7""",
}
MODES = ["off", "auto"]
ROUND_COUNT = 9
PLANS_PER_ROUND = 300


def time_planning(connection: Connection, mode: str, sql: str) -> float:
    """Returns the median, in microseconds."""
    connection.execute(f"SET lakeshared.columnar = {mode}".encode())
    explain = f"EXPLAIN (SUMMARY, FORMAT JSON) {sql}".encode()
    results = (connection.execute(explain).fetchall() for _ in range(PLANS_PER_ROUND))
    return statistics.median(float(rows[0][0][0]["Planning Time"]) for rows in results) * 1000


def main() -> None:
    with run_temporary_cluster("--readers=0") as cluster, cluster.connect() as connection:
        load_ledger(cluster.dsn, 200_000, 400_000)
        for name, sql in STATEMENTS.items():
            rounds = [
                [time_planning(connection, mode, sql) for mode in MODES] for _ in range(ROUND_COUNT)
            ]
            medians = map(statistics.median, zip(*rounds, strict=True))
            print(name, *(f"{mode} {us:.0f} us" for mode, us in zip(MODES, medians, strict=True)))


if __name__ == "__main__":
    main()
