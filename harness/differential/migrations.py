"""Random migrations that add constraints, and queries whose plans can rely on those constraints."""

import random
from dataclasses import dataclass

from harness.differential.queries import Query

COLUMNS = "id int, code int, region int, label text"
ATTACH_SQL = "ALTER TABLE migrated ATTACH PARTITION migrated_part DEFAULT"
# PostgreSQL's own joins, primary keys and null tests also rely on the newest constraints, with
# results that depend on the plan. These queries have none of them.
QUERY_TEMPLATES = (
    "SELECT code, {other}, count(*) FROM migrated GROUP BY 1, 2",
    "SELECT DISTINCT code, {other} FROM migrated WHERE id > {bound}",
    "SELECT {other}, count(DISTINCT code) FROM migrated GROUP BY 1",
    "SELECT count(*), max(n) FROM (SELECT sum(id) AS n FROM migrated GROUP BY code, {other}) t",
    "SELECT code, {other}, count(*) FROM migrated WHERE id <= {bound} GROUP BY ROLLUP (1, 2)",
)


@dataclass(frozen=True)
class Migration:
    setup_sql: str
    # Each runs in its own transaction, after the snapshot of `queries`.
    statements: list[str]
    queries: list[Query]


def generate_migration(rng: random.Random) -> Migration:
    """`code` ends up unique and not null. A random part of that is not yet true at the snapshot."""
    is_partitioned = rng.random() < 0.5
    leaf = "migrated_part" if is_partitioned else "migrated"
    setup = [f"CREATE TABLE {leaf} ({COLUMNS})"]
    steps = ["CREATE UNIQUE INDEX ON migrated (code)"]
    if is_partitioned:
        setup.append(f"CREATE TABLE migrated ({COLUMNS}) PARTITION BY RANGE (code)")
        separate_indexes = [
            ATTACH_SQL,
            "CREATE UNIQUE INDEX codes ON ONLY migrated (code)",
            "CREATE UNIQUE INDEX part_codes ON migrated_part (code);"
            " ALTER INDEX codes ATTACH PARTITION part_codes",
        ]
        steps = rng.choice([[*steps, ATTACH_SQL], [ATTACH_SQL, *steps], separate_indexes])
    unique_step, not_null_step = steps[-1], "ALTER TABLE migrated ALTER code SET NOT NULL"
    if is_partitioned:
        not_null_step = f"ALTER TABLE {leaf} ALTER code SET NOT NULL; {not_null_step}"
    steps.insert(rng.randint(0, len(steps)), not_null_step)
    split_index = rng.randrange(max(len(steps) - 2, 0), len(steps))
    later_steps = steps[split_index:]
    code = f"n % {rng.choice([1, 7])}" if unique_step in later_steps else "n"
    if not_null_step in later_steps:
        code = f"CASE WHEN n % 2 = 0 THEN {code} END"
    setup += [
        f"INSERT INTO {leaf} SELECT n, {code}, n % 3, n % 5 FROM generate_series(1, 200) n",
        *steps[:split_index],
    ]
    queries = [
        Query(template.format(other=rng.choice(["region", "label"]), bound=rng.randrange(200)))
        for template in QUERY_TEMPLATES
    ]
    return Migration("; ".join(setup), [f"UPDATE {leaf} SET code = id", *later_steps], queries)
