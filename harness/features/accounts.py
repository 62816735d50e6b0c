"""Tables that several sessions write at once, so that row locks and unique keys conflict.

Each posting is also added to its account and to its day. The foreign key's lock on an account and a
concurrent update of that account form a multixact.
"""

import time
from random import Random

from harness.cluster import Connection

ACCOUNT_COUNT = 20
SCHEMA = f"""
    CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT}), 0;
    CREATE TABLE postings (account_id int REFERENCES accounts, day int, amount bigint);
    CREATE TABLE days (day int PRIMARY KEY, total bigint NOT NULL)"""
TABLE_NAMES = ["accounts", "postings", "days"]

# Each pair of queries returns equal rows in any snapshot.
INVARIANTS = [
    (
        "SELECT id, balance FROM accounts WHERE balance > 0",
        "SELECT id, sum(amount) FROM postings JOIN accounts ON id = account_id GROUP BY 1",
    ),
    ("SELECT day, total FROM days", "SELECT day, sum(amount) FROM postings GROUP BY 1"),
    (f"SELECT {ACCOUNT_COUNT}", "SELECT count(*) FROM accounts"),
]


def post_amount(connection: Connection, random: Random) -> None:
    values = {
        "account": random.randint(1, ACCOUNT_COUNT),
        # Sessions race to insert the current day.
        "day": int(time.time() * 10) % 10**8,
        "amount": random.randint(1, 1000),
    }
    connection.execute("BEGIN")
    connection.execute("SELECT FROM accounts WHERE id % 4 = 0 FOR KEY SHARE")
    connection.execute("SAVEPOINT posting")
    for ending in ["ROLLBACK TO posting"] * random.randrange(2) + ["RELEASE posting"]:
        for statement in [
            "INSERT INTO postings VALUES (%(account)s, %(day)s, %(amount)s)",
            "UPDATE accounts SET balance = balance + %(amount)s WHERE id = %(account)s",
            """INSERT INTO days VALUES (%(day)s, %(amount)s)
            ON CONFLICT (day) DO UPDATE SET total = days.total + excluded.total""",
        ]:
            connection.execute(statement, values)
        connection.execute(ending)
    connection.execute(random.choice(["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"]))
