"""Random queries with window functions, set operations, LATERAL, range joins and ordered sets."""

import random

from harness.differential.functions import DATETIME_OVERFLOW
from harness.differential.queries import Expression, Query, QueryGenerator
from harness.differential.schema import TYPES_BY_NAME, ColumnType, Table
from harness.differential.shapes import ShapeGenerator

SORT_OPTIONS = ("", "", "DESC", "NULLS FIRST", "DESC NULLS LAST")
SET_OPERATORS = ("UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL")
FRAME_BOUNDS = (
    "UNBOUNDED PRECEDING",
    "{} PRECEDING",
    "CURRENT ROW",
    "{} FOLLOWING",
    "UNBOUNDED FOLLOWING",
)
INTERVAL_OFFSETS = ("interval '1 day'", "interval '1 month'", "interval '1 hour'", "interval '0'")
RANGE_OFFSETS = {
    "integer": ("0", "2", "30"),
    "numeric": ("0", "0.75", "10"),
    **dict.fromkeys(["date", "timestamp", "timestamptz"], INTERVAL_OFFSETS),
}


class OperatorGenerator(ShapeGenerator):
    """Generates one query, whose result does not depend on the order of tied rows."""

    def choose_table(self, has_unique_id: bool) -> Table:
        return self.get_keyed_table() if has_unique_id else self.rng.choice(self.tables)

    def choose_columns(self, *counts: int) -> list[str]:
        names = self.rng.choices(self.list_canonical_columns(), k=self.rng.choice(counts))
        return list(dict.fromkeys(names))

    def choose_column_with_extremes(self) -> str:
        names = self.list_canonical_columns()
        return self.rng.choice([n for n in names if self.columns[n].family not in ("uuid", "bool")])

    def format_order(self, keys: list[str]) -> str:
        options = ", ".join(f"{key} {self.rng.choice(SORT_OPTIONS)}" for key in keys)
        return options and f"ORDER BY {options}"

    def generate_frame(self, order_keys: list[str], is_total_order: bool) -> str:
        units = ["RANGE", *["GROUPS"] * bool(order_keys), *["ROWS"] * 2 * is_total_order]
        unit = self.rng.choice(units)
        offsets: tuple[str, ...] = ("0", "1", "3", "1000")
        if unit == "RANGE":
            family = self.columns[order_keys[0]].family if len(order_keys) == 1 else ""
            offsets = RANGE_OFFSETS.get(family, ())
            if offsets == INTERVAL_OFFSETS:
                self.query.possible_sqlstates.add(DATETIME_OVERFLOW)
        indexes = range(5) if offsets else (0, 2, 4)
        start = self.rng.choice(indexes[:-1])
        end = self.rng.choice([index for index in indexes[1:] if index >= start])
        bounds = [FRAME_BOUNDS[i].format(self.rng.choice(offsets or "0")) for i in (start, end)]
        return self.rng.choice(["", f"{unit} BETWEEN {' AND '.join(bounds)}"])

    def generate_window(self, alias: str, is_total_order: bool) -> str:
        partition_keys = self.rng.choice([self.choose_columns(0, 1, 1, 2), [f"{alias}.id % 5"]])
        order_keys = self.choose_columns(0, 1, 1, 1, 2) + [f"{alias}.id"] * is_total_order
        partitioning = f"PARTITION BY {', '.join(partition_keys)}" if partition_keys else ""
        frame = self.generate_frame(order_keys, is_total_order)
        return f"({partitioning} {self.format_order(order_keys)} {frame})"

    def generate_window_function(self, is_total_order: bool) -> Expression:
        value, other_value = self.rng.choice(list(self.columns)), self.choose_column_with_extremes()
        number = self.rng.choice(self.list_columns("integer") + self.list_columns("numeric"))
        count = self.rng.choice([1, 2, 7])
        calls = ["rank()", "dense_rank()", "percent_rank()", "cume_dist()"]
        aggregates = ["count(*)", f"count({value})", f"sum({number})", f"avg({number})"]
        aggregates += [f"min({other_value})", f"max({other_value})", f"var_pop({number})"]
        if self.rng.random() < 0.3:
            condition = f"{other_value} IS NOT NULL AND {number} > 1"
            aggregates = [f"{call} FILTER (WHERE {condition})" for call in aggregates]
        if is_total_order:
            calls += ["row_number()", f"lag({value})", f"lead({value}, {count - 2}, {value})"]
            calls += [f"first_value({value})", f"last_value({value})", f"ntile({count})"]
            calls += [f"nth_value({value}, {count})", f"lag({value} IS NULL, {count})"]
        return Expression(self.rng.choice(calls + aggregates))

    def generate_window_query(self) -> None:
        self.allows_errors = False
        is_total_order = self.rng.random() < 0.5
        source = self.add_named_table(self.choose_table(is_total_order), "t0")
        source += self.generate_optional_filter("t0")
        windows = [self.generate_window("t0", is_total_order) for _ in range(2)]
        outputs = [Expression("t0.id")]
        for _ in range(self.rng.randint(1, 3)):
            call = self.generate_window_function(is_total_order)
            outputs.append(Expression(f"{call.sql} OVER {self.rng.choice(windows)}"))
        self.set_query(
            outputs, source + self.rng.choice(["", " ORDER BY 1 LIMIT 20" * is_total_order])
        )

    def generate_ranked_table(self) -> tuple[str, dict[str, ColumnType]]:
        is_total_order = self.rng.random() < 0.5
        with self.open_subquery(self.choose_table(is_total_order)) as (source, alias):
            source += self.generate_optional_filter(alias)
            [name] = self.choose_columns(1)
            columns = {"id": TYPES_BY_NAME["int4"], "a": self.columns[name]}
            select_list = f"{alias}.id, {name} AS a"
            function = self.rng.choice(["rank()", "dense_rank()", "count(*)"])
            function = "row_number()" if is_total_order else function
            call = f"{function} OVER {self.generate_window(alias, is_total_order)}"
            match self.rng.randrange(5):
                case 0 | 2 if is_total_order:
                    keys = list(dict.fromkeys([*self.choose_columns(1, 2), f"{alias}.id"]))
                    source += f" {self.format_order(keys)}"
                    return f"SELECT DISTINCT ON ({keys[0]}) {select_list} FROM {source}", columns
                case 1:
                    select_list = f"{alias}.id % 7 AS id, {name} AS a"
                    call = f"sum(count(*)::int) OVER (PARTITION BY {name} ORDER BY {alias}.id % 7)"
                    source += " GROUP BY 1, 2"
        condition = self.rng.choice(["b = 1", "b <= 3", "2 > b", "b = 2", "b > 2", "true"])
        sql = f"SELECT * FROM (SELECT {select_list}, {call} AS b FROM {source}) r WHERE {condition}"
        return sql, columns | {"b": TYPES_BY_NAME["int8"]}

    def generate_set_operation(self) -> tuple[str, dict[str, ColumnType]]:
        table, sql, name = self.rng.choice(self.tables), "", ""
        for _ in range(self.rng.choice([2, 2, 3])):
            with self.open_subquery(table) as (source, alias):
                name = name or self.choose_columns(1)[0].partition(".")[2]
                columns = {"id": TYPES_BY_NAME["int4"], "a": self.columns[f"{alias}.{name}"]}
                key = self.rng.choice(["id % 4", "id % 4", "id", "1", "(id % 3)::int2"])
                operand = f"SELECT {key} AS id, {name} AS a FROM {source}"
                operand += self.generate_optional_filter(alias)
            operands = self.rng.sample([f"({sql})", operand], 2) if sql else [operand]
            sql = f" {self.rng.choice(SET_OPERATORS)} ".join(operands)
        return sql, columns

    def generate_derived_table(self) -> tuple[str, dict[str, ColumnType]]:
        return self.rng.choice([self.generate_ranked_table, self.generate_set_operation])()

    def generate_lateral_query(self) -> None:
        self.has_small_tables = True
        outer_source = self.add_named_table(self.rng.choice(self.tables), "t0")
        outer_columns = self.columns
        with self.open_subquery() as (table, alias):
            source = self.generate_subquery_source(table, alias, outer_columns)
            keys, value = self.choose_columns(1, 2), self.choose_column_with_extremes()
        ordered = f"SELECT {keys[-1]} {source} {self.format_order(keys)}"
        subquery = self.rng.choice(
            [
                f"{ordered} LIMIT {self.rng.choice([0, 1, 1, 3])}",
                f"{ordered} LIMIT 2 OFFSET 1",
                f"{ordered} FETCH FIRST 2 ROWS WITH TIES",
                f"SELECT count(*), max({value}), coalesce(sum({alias}.id), 0) {source}",
                f"SELECT {keys[0]}, count(*) {source} GROUP BY 1",
            ]
        )
        self.query.sql = self.rng.choice(
            [
                f"SELECT t0.id, t1.* FROM {outer_source}, LATERAL ({subquery}) t1",
                f"SELECT t0.id, t1.* FROM {outer_source} LEFT JOIN LATERAL ({subquery}) t1 ON true",
                f"SELECT t1.* FROM {outer_source} LEFT JOIN LATERAL ({subquery}) t1 ON t0.id > 9",
                f"SELECT t0.id, ({ordered} LIMIT 1) FROM {outer_source}",
            ]
        )

    def generate_range_join(self) -> None:
        table = self.rng.choice(self.tables)
        source = self.add_named_table(table, "t0")
        [value] = self.choose_columns(1)
        names = self.list_columns(self.columns[value].family)
        conditions = [
            f" {self.rng.choice(['<', '<=', '>', '>='])} ".join(
                self.rng.sample([operand, self.rng.choice(names).replace("t0.", "t1.")], 2)
            )
            for operand in [value, *self.rng.choices([value, *names], k=self.rng.randint(0, 2))]
        ]
        # With a key, scan nodes sort the build rows of each key by their limits.
        has_key = self.rng.random() < 0.5
        conditions += ["t0.id % 2 = t1.id % 2"] * has_key
        kind = self.rng.choice(["", "LEFT", "RIGHT"])
        self.query.sql = (
            f"SELECT t1.id, count(*), sum(t0.id) FROM {source} {kind} JOIN"
            f" (SELECT * FROM {table.name} WHERE id < {150 if has_key else 9}) t1"
            f" ON {' AND '.join(conditions)} GROUP BY 1"
        )

    def generate_shared_cte(self) -> None:
        """Reads different columns of one join at several query levels."""
        source = self.add_named_table(self.get_keyed_table(), "t0")
        source += f" JOIN {self.add_named_table(self.rng.choice(self.tables), 't1')} USING (id)"
        first, second = self.choose_column_with_extremes(), self.choose_column_with_extremes()
        selection = self.rng.choice(
            [
                "x.a, y.b FROM pairs x LEFT JOIN pairs y ON x.id = y.id + 1",
                "id, b FROM pairs WHERE a = (SELECT max(a) FROM pairs)",
                "a, sum(id - (SELECT count(b) FROM pairs)) FROM pairs GROUP BY 1",
                "x.a FROM pairs x JOIN pairs y USING (id)"
                " WHERE x.id + y.id > (SELECT avg(id) FROM pairs)",
                "id, a FROM pairs x WHERE NOT EXISTS"
                " (SELECT FROM pairs y WHERE y.b = x.b AND y.id > x.id)",
            ]
        )
        self.query.sql = (
            f"SELECT * FROM (WITH pairs AS (SELECT id, {first} AS a, {second} AS b FROM {source})"
            f" SELECT {selection}) result"
        )

    def generate_parent_totals(self) -> None:
        """Groups a join by a primary key and by columns that it determines."""
        source = self.add_named_table(self.rng.choice(self.tables), "t0")
        column = self.rng.choice(self.list_columns("integer"))
        outputs = [self.generate_aggregate(), Expression(f"sum({column})")][self.rng.randrange(2) :]
        self.columns = {}
        kind = self.rng.choice(["JOIN", "RIGHT JOIN"])
        source += f" {kind} {self.add_named_table(self.get_keyed_table(), 't1')}"
        keys = ["t1.id", *self.choose_columns(1, 2)]
        source += f" ON {column} = t1.id AND t0.id < 60 GROUP BY {', '.join(keys)}"
        self.set_query(outputs + [Expression(key) for key in keys], source)

    def generate_clustered_totals(self) -> None:
        """Groups adjacent rows by a key whose range is too wide for a dense table."""
        source = self.add_named_table(self.rng.choice(self.tables), "t0")
        names = self.rng.choices(self.list_columns("integer") + self.list_columns("numeric"), k=2)
        self.query.sql = (
            f"SELECT t0.id / 4 * 10000000000, sum({names[0]}), count({names[1]}), count(*)"
            f" FROM {source} GROUP BY 1"
        )

    def generate_unnest(self) -> None:
        source = self.add_named_table(self.rng.choice(self.tables), "t0")
        arrays = [name for name, kind in self.columns.items() if kind.name == "int4[]"]
        [value] = self.choose_columns(1)
        literals = [self.columns[value].generate_literal(self.rng, 0.2) for _ in range(3)]
        cases = f"WHEN 0 THEN ARRAY[{', '.join(literals)}] WHEN 1 THEN ARRAY[NULL, {literals[0]}]"
        arrays += [f"CASE t0.id % 4 {cases} WHEN 2 THEN '{{}}' END", f"ARRAY[{value}, NULL]"]
        kind, condition = self.rng.choice(["", "LEFT"]), self.rng.choice(["true", "n <> t0.id % 3"])
        source += f" {kind} JOIN unnest({self.rng.choice(arrays)}) WITH ORDINALITY u (value, n)"
        source += f" ON true WHERE {condition}"
        self.query.sql = self.rng.choice(
            [
                f"SELECT t0.id, value, n FROM {source}",
                f"SELECT value, count(*), sum(n + t0.id) FROM {source} GROUP BY 1",
            ]
        )

    def generate_ordered_sets(self) -> None:
        self.allows_errors = False
        source = self.generate_source()
        [value], keys = self.choose_columns(1), self.choose_columns(0, 1, 2)
        number, direction = self.rng.choice(self.list_columns("integer")), SORT_OPTIONS
        fractions = self.rng.choice(["0.5", "0", "1", "ARRAY[0.9, NULL, 0.25]", "'{}'::float8[]"])
        calls = [
            f"{function} WITHIN GROUP (ORDER BY {argument} {self.rng.choice(direction)})"
            for function, argument in [
                ("mode()", value),
                (f"percentile_disc({fractions})", value),
                (f"percentile_cont({fractions})", number),
            ]
        ]
        calls += [f"count(DISTINCT {number})", "count(DISTINCT t0.id)", f"sum({number})"]
        filters = ["", "", f" FILTER (WHERE {number} > 2)"]
        calls = [call + self.rng.choice(filters) for call in self.rng.sample(calls, 2)]
        outputs = [Expression(sql) for sql in keys + calls]
        self.set_query(outputs, f"{source} GROUP BY {', '.join(keys) or '()'}")

    def generate_main_query(self) -> None:
        match self.rng.randrange(13):
            case 0 | 1 | 2:
                self.generate_window_query()
            case 3 | 4:
                sql, _ = self.generate_derived_table()
                self.query.sql = self.rng.choice(
                    [
                        sql,
                        sql + " ORDER BY 2" * ("DISTINCT ON" not in sql),
                        f"SELECT a, sum(id) FROM ({sql}) t0 GROUP BY 1",
                    ]
                )
            case 5 | 6:
                self.generate_lateral_query()
            case 7:
                self.generate_range_join()
            case 8:
                self.generate_ordered_sets()
            case 9:
                self.generate_unnest()
            case 10:
                self.generate_shared_cte()
            case 11:
                self.rng.choice([self.generate_parent_totals, self.generate_clustered_totals])()
            case _:
                super().generate_main_query()


def generate_query(rng: random.Random, tables: list[Table]) -> Query:
    """A query concentrates on expressions, on the shape of the plan, or on one operator."""
    generator = rng.choice([QueryGenerator, ShapeGenerator, OperatorGenerator])
    return generator(rng, tables).generate_query()
