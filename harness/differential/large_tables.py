"""Random queries on a table of many batches and distinct values, some with little memory.

They reach the thresholds, partitions, passes and spills that small tables do not. `id` breaks all
ties, so every digit and display scale is compared.
"""

import random

from harness.cluster import Connection
from harness.differential.operators import SET_OPERATORS, OperatorGenerator
from harness.differential.schema import TYPES_BY_NAME, Table

TABLE_NAME = "large_table"
ROW_COUNTS = (20_000, 80_000, 260_000)
# Types and values. `n` is pseudorandom.
COLUMN_KINDS = (
    ("int4", "n % 7"),
    ("int4", "id / 5"),
    ("int4", "abs(n) % 300000"),
    ("int4", "CASE WHEN n % 2 = 0 THEN 1 ELSE n % 5000 END"),
    ("int8", "n"),
    ("numeric(14,2)", "n % 6000000 * 0.01"),
    ("numeric(38,10)", "n * 1000.001"),
    ("numeric", "round(n % 300 * 0.5, (abs(n) % 7)::int4)"),
    ("numeric", "trim_scale(n % 100000 * 0.001)"),
    ("numeric", "n % 1000 / 7.0"),
    ("float8", "n % 100000 / 7.0"),
    ("text", "'s' || n % 11"),
    ("text", "left(md5(n::text), 1 + (abs(n) % 30)::int4)"),
    ("date", "date '2020-01-01' + id / 900"),
    ("timestamptz", "timestamptz '2024-01-01 UTC' + n % 90000000 * interval '1 s'"),
    ("uuid", "md5((n % 50000)::text)"),
    ("bool", "n % 3 = 0"),
)


def create_large_table(connection: Connection, rng: random.Random) -> Table:
    table, values = Table(TABLE_NAME, rng, edge_rate=0, null_rate=0), []
    for index, (type_name, value) in enumerate(rng.sample(COLUMN_KINDS, 9)):
        table.columns[f"c{index}"] = TYPES_BY_NAME[type_name]
        values.append(
            f"(SELECT ({value})::{type_name} FROM (SELECT hashint8extended(id, {index})) seed (n)"
            f" WHERE {rng.choice(['true', 'n % 13 <> 0'])}) AS c{index}"
        )
    connection.execute(
        f"""CREATE TABLE {TABLE_NAME} AS SELECT id, {", ".join(values)}
            FROM generate_series(0, {rng.choice(ROW_COUNTS)}) id;
        ALTER TABLE {TABLE_NAME} ADD PRIMARY KEY (id); ANALYZE {TABLE_NAME}""".encode()
    )
    return table


class LargeTableGenerator(OperatorGenerator):
    """Generates one query, which returns a checksum of its rows."""

    def limit_table(self, name: str) -> str:
        condition = self.rng.choice(["", "", "id % 5 > 0", "id % 3 = 0", "id % 40 = 0"])
        return f"(SELECT * FROM {name} WHERE {condition})" if condition else name

    def generate_value(self) -> str:
        return self.generate(self.choose_family(), self.rng.choice([0, 0, 1])).sql

    def generate_sums(self) -> str:
        numbers = [self.generate(self.rng.choice(["integer", "numeric"]), 1).sql for _ in range(2)]
        function = self.rng.choice(["sum", "avg", "stddev"])
        return f"count(*), sum({numbers[0]}), {function}({numbers[1]})"

    def generate_join(self, source: str) -> str:
        outer_columns, kind = dict(self.columns), self.rng.choice(["", "LEFT", "RIGHT", "FULL"])
        foreign_key = self.rng.choice(self.list_columns("integer"))
        key = self.rng.choice(list(self.columns))
        other_source = self.add_named_table(self.tables[0], "t1")
        if self.rng.random() < 0.3:
            return (
                f"SELECT {', '.join(outer_columns)} FROM {source}"
                f" WHERE {self.rng.choice(['', 'NOT'])} EXISTS"
                f" (SELECT FROM {other_source} WHERE {key} = {key.replace('t0', 't1')})"
            )
        source += f" {kind} JOIN {other_source} ON {foreign_key} = t1.id"
        if self.rng.random() < 0.5:
            return f"SELECT {', '.join(self.rng.sample(list(self.columns), 8))} FROM {source}"
        [key] = self.choose_columns(1)
        return f"SELECT {key}, {self.generate_sums()} FROM {source} GROUP BY 1"

    def generate_rows(self) -> str:
        source = self.add_named_table(self.tables[0], "t0")
        keys = ", ".join(self.choose_columns(1, 1, 2))
        payload = ", ".join(self.rng.sample(list(self.columns), 3))
        match self.rng.randrange(10):
            case 0 | 1:
                return (
                    f"SELECT {self.generate_value()}, t0.id, {payload} FROM {source}"
                    f" {self.format_order(['1', '2'])} LIMIT {self.rng.choice([5, 50, 900, 'ALL'])}"
                )
            case 2:
                return f"SELECT {keys}, {self.generate_sums()} FROM {source} GROUP BY {keys}"
            case 3:
                # For other frames, the page path can need quadratic time.
                frame = self.rng.choice(
                    ["", "ROWS 3 PRECEDING", "ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING"]
                )
                order = self.format_order([*self.choose_columns(0, 1), "t0.id"])
                window = f"{self.rng.choice(['', f'PARTITION BY {keys}'])} {order} {frame}"
                call = self.generate_window_function(is_total_order=True).sql
                return f"SELECT t0.id, {payload}, {call} OVER ({window}) FROM {source}"
            case 4:
                return f"SELECT DISTINCT ON ({keys}) {payload} FROM {source} ORDER BY {keys}, t0.id"
            case 5:
                [value] = self.choose_columns(1)
                aggregate = self.rng.choice(["percentile_disc(0.3)", "mode()"])
                return (
                    f"SELECT {keys}, count(DISTINCT {self.generate_value()}),"
                    f" {aggregate} WITHIN GROUP (ORDER BY {value}) FROM {source} GROUP BY {keys}"
                )
            case 6:
                return (
                    f"SELECT {keys} FROM {source} {self.rng.choice(SET_OPERATORS)}"
                    f" SELECT {keys} FROM {self.limit_table(TABLE_NAME)} t0"
                )
        return self.generate_join(source)

    def generate_main_query(self) -> None:
        self.allows_errors = False
        self.query.memory_limit = self.rng.choice(["0", "16MB", "4MB"])
        self.query.sql = (
            f"SELECT count(*), sum(hashtext(q::text)) FROM ({self.generate_rows()} OFFSET 0) q"
        )
