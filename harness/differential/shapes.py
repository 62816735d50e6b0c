"""Random queries with subqueries, CTEs, non-equality joins, grouping sets and DISTINCT ON."""

import random
from collections.abc import Iterator
from contextlib import contextmanager

from harness.differential.queries import FAMILIES, Expression, Query, QueryGenerator
from harness.differential.schema import TYPES_BY_NAME, ColumnType, Table

# The page path runs a correlated subquery, or a join without an equality, for each pair of rows.
SMALL_TABLE_CONDITION = "id < 45"
# The table whose column `id` is a primary key.
KEYED_TABLE_NAME = "keyed_table"
COMPARISON_OPERATORS = ("=", "<>", "<", ">=")


class ShapeGenerator(QueryGenerator):
    """Generates one query."""

    def __init__(self, rng: random.Random, tables: list[Table]) -> None:
        super().__init__(rng, tables)
        self.has_small_tables = rng.random() < 0.6
        self.subquery_count = 0
        # The definition and the columns of each CTE.
        self.ctes: dict[str, tuple[str, dict[str, ColumnType]]] = {}

    @contextmanager
    def open_subquery(self, table: Table | None = None) -> Iterator[tuple[str, str]]:
        """Yields a FROM item and its alias. Meanwhile, expressions use only its columns."""
        outer_state = self.columns, self.allows_errors
        self.subquery_count += 1
        alias, table = f"s{self.subquery_count}", table or self.rng.choice(self.tables)
        # Which rows of a subquery are evaluated depends on the plan.
        self.columns, self.allows_errors = {}, False
        yield self.add_named_table(table, alias), alias
        self.columns, self.allows_errors = outer_state

    def limit_table(self, name: str) -> str:
        if self.rng.random() < 0.08:
            # Only PostgreSQL can evaluate this, so in a join it is a local input.
            condition = SMALL_TABLE_CONDITION if self.has_small_tables else "true"
            return f"(SELECT * FROM {name} WHERE {condition} AND is_listed(id))"
        return (
            f"(SELECT * FROM {name} WHERE {SMALL_TABLE_CONDITION})"
            if self.has_small_tables
            else name
        )

    def list_canonical_columns(self) -> list[str]:
        """Their equal values have the same text, so any of them can represent a group."""
        return [
            name
            for name, kind in self.columns.items()
            if kind.is_canonical and kind.family in FAMILIES
        ]

    def generate_optional_filter(self, alias: str) -> str:
        choice = self.rng.random()
        if choice < 0.15:
            with self.open_subquery() as (table, inner_alias):
                return f" WHERE {alias}.id > (SELECT avg({inner_alias}.id) / 2 FROM {table})"
        return f" WHERE {self.generate_condition(1)}" if choice < 0.5 else ""

    def generate_derived_table(self) -> tuple[str, dict[str, ColumnType]]:
        """Returns a query with a column `id`, and its columns."""
        table = self.rng.choice(self.tables)
        with self.open_subquery(table) as (source, alias):
            source += self.generate_optional_filter(alias)
            name = self.rng.choice(self.list_canonical_columns())
            columns = {"id": TYPES_BY_NAME["int4"], "a": self.columns[name]}
            key = self.rng.choice([f"{alias}.id", f"{alias}.id % 16"])
            select_list = f"{key} AS id, {name} AS a"
            match self.rng.randrange(8):
                case 6:
                    # Below an outer join, `b` and `c` are placeholders.
                    columns |= dict.fromkeys("bc", TYPES_BY_NAME["int4"])
                    outputs = f"{select_list}, 1 AS b, ({name} IS NULL)::int4 AS c"
                    return f"SELECT {outputs} FROM {source}", columns
                case 0:
                    return f"SELECT DISTINCT {select_list} FROM {source}", columns
                case 1:
                    limit = self.rng.choice([1, 7, 100])
                    return (
                        f"SELECT {select_list} FROM {source} ORDER BY 2, 1 LIMIT {limit}",
                        columns,
                    )
                case 2:
                    with self.open_subquery(table) as (other_source, other_alias):
                        other_source += self.generate_optional_filter(other_alias)
                    other_list = f"{other_alias}.id, {name.replace(alias, other_alias)}"
                    grouping = self.rng.choice(["", "GROUP BY 1, 2"])
                    other_branch = f"SELECT {other_list} FROM {other_source} {grouping}"
                    return f"SELECT {select_list} FROM {source} UNION ALL {other_branch}", columns
            keys = self.rng.choice(["1, 2", "1, 2", "1, ROLLUP (2)"])
            bound = self.rng.choice(["3", f"(SELECT min(id) + 3 FROM {table.name})"])
            having = self.rng.choice(["", "", f"HAVING min({alias}.id) > {bound}"])
            columns |= {"b": TYPES_BY_NAME["int8"], "c": TYPES_BY_NAME["int8"]}
            select_list += (
                f", count({self.rng.choice(list(self.columns))}) AS b, sum({alias}.id) AS c"
            )
            return f"SELECT {select_list} FROM {source} GROUP BY {keys} {having}", columns

    def get_keyed_table(self) -> Table:
        return next(table for table in self.tables if table.name == KEYED_TABLE_NAME)

    def add_named_table(self, table: Table, alias: str) -> str:
        self.columns[f"{alias}.id"] = TYPES_BY_NAME["int4"]
        self.columns |= {f"{alias}.{name}": kind for name, kind in table.columns.items()}
        return f"{self.limit_table(table.name)} {alias}"

    def add_table(self, alias: str) -> str:
        choice = self.rng.random()
        if choice < 0.7:
            return self.add_named_table(self.rng.choice(self.tables), alias)
        if choice < 0.87:
            sql, columns = self.generate_derived_table()
            source = f"({sql})"
        else:
            source = f"cte{self.rng.randrange(2)}"
            if source not in self.ctes:
                self.ctes[source] = self.generate_derived_table()
            columns = self.ctes[source][1]
        self.columns |= {f"{alias}.{name}": kind for name, kind in columns.items()}
        return f"{source} {alias}"

    def generate_join_condition(self, alias: str, is_filter: bool) -> str:
        if not self.has_small_tables or alias != "t1" or self.rng.random() < 0.6:
            return super().generate_join_condition(alias, is_filter)
        # A full join needs an equality, or a constant condition.
        return self.rng.choice(
            ["true", "t0.id < t1.id AND t1.id < 9", "t0.id BETWEEN t1.id AND 20"]
        )

    def compare_with_outer_row(self, outer_columns: dict[str, ColumnType], operator: str) -> str:
        pairs = [
            (inner, outer)
            for inner, inner_type in self.columns.items()
            for outer, outer_type in outer_columns.items()
            if inner_type.family == outer_type.family and inner_type.family in FAMILIES
        ]
        return f" {operator} ".join(self.rng.sample(self.rng.choice(pairs), 2))

    def generate_subquery_source(
        self, table: str, alias: str, outer_columns: dict[str, ColumnType]
    ) -> str:
        """Returns the FROM and WHERE clauses. Only those of small tables are correlated."""
        conditions = []
        if self.rng.random() < 0.25:
            with self.open_subquery() as (other_table, other_alias):
                other_columns = self.columns
            kind = self.rng.choice(["JOIN", "JOIN", "LEFT JOIN"])
            table += f" {kind} {other_table} ON {other_alias}.id = {alias}.id"
            self.columns |= other_columns
        if self.has_small_tables:
            operators = self.rng.choices(
                [[], ["="], ["=", "="], ["=", "<>"], ["<"]], [2, 6, 2, 3, 1]
            )[0]
            conditions += [self.compare_with_outer_row(outer_columns, name) for name in operators]
        if self.rng.random() < 0.5:
            conditions.append(self.generate_condition(1))
        return f"FROM {table} WHERE {' AND '.join(conditions) or 'true'}"

    def generate_scalar_subquery(self) -> str:
        """Its value is an integer or a numeric."""
        outer_columns = self.columns
        with self.open_subquery() as (table, alias):
            source = self.generate_subquery_source(table, alias, outer_columns)
            values = [
                "count(*)",
                f"count({self.rng.choice(list(self.columns))}) + 1",
                f"count(DISTINCT {self.rng.choice(self.list_canonical_columns())})",
                f"coalesce(sum({alias}.id), -1)",
                f"avg({alias}.id) * 0.5",
                f"max({alias}.id) FILTER (WHERE {alias}.id % 2 = 0)",
            ]
            return f"(SELECT {self.rng.choice(values)} {source})"

    def generate_subquery_condition(self) -> str:
        outer_columns, choice = self.columns, self.rng.random()
        operator = self.rng.choice(COMPARISON_OPERATORS)
        if choice < 0.3:
            operand = self.rng.choice(self.list_columns("integer"))
            return f"{operand} {operator} {self.generate_scalar_subquery()}"
        operands = self.rng.choices(self.list_canonical_columns(), k=self.rng.choice([1, 1, 1, 2]))
        with self.open_subquery() as (table, alias):
            source = self.generate_subquery_source(table, alias, outer_columns)
            if choice < 0.5:
                return f"EXISTS (SELECT {source})"
            values = [self.generate_column(outer_columns[name].family).sql for name in operands]
        tests = ["IN", "NOT IN", "NOT IN"]
        if len(operands) == 1 and self.has_small_tables:
            tests += [f"{operator} ALL", f"{operator} ANY"]
        subquery = f"SELECT {', '.join(values)} {source}"
        return f"({', '.join(operands)}) {self.rng.choice(tests)} ({subquery})"

    def generate_filters(self) -> list[str]:
        self.allows_errors = False
        filters = [self.generate_condition(1) for _ in range(self.rng.choice([0, 0, 1]))]
        if self.uses_parameters and self.rng.random() < 0.5:
            # Partitions are ranges of `id`.
            self.query.parameters.append(self.rng.choice(["5", "19", "20", "30", "NULL"]))
            operator = self.rng.choice(COMPARISON_OPERATORS)
            filters.append(f"t0.id {operator} ${len(self.query.parameters)}::int4")
        for _ in range(self.rng.choice([0, 1, 1, 2])):
            condition = self.generate_subquery_condition()
            if self.rng.random() < 0.3:
                condition = f"{condition} OR {self.generate_condition(0)}"
            test = self.rng.choice(["", "", "", "IS NULL", "IS NOT TRUE", "IS FALSE"])
            filters.append(f"({condition}) {test}")
        return filters

    def generate_subquery_value(self) -> Expression:
        if self.rng.random() < 0.2:
            key = self.rng.choice(self.list_columns("integer"))
            table = self.get_keyed_table()
            with self.open_subquery(table) as (source, alias):
                value = self.rng.choice(self.list_canonical_columns())
                conditions = f"{alias}.id = {key} AND {self.generate_condition(0)}"
            return Expression(f"(SELECT {value} FROM {source} WHERE {conditions})")
        if self.rng.random() < 0.6:
            return Expression(self.generate_scalar_subquery())
        return Expression(f"({self.generate_subquery_condition()})")

    def generate_aggregate(self) -> Expression:
        if self.rng.random() < 0.9:
            return super().generate_aggregate()
        return Expression(f"sum({self.generate_scalar_subquery()})")

    def generate_grouping_sets(self, source: str) -> None:
        names = self.list_canonical_columns()
        keys = self.rng.sample(names, min(len(names), self.rng.randint(1, 3)))
        key_list = ", ".join(keys)
        sets = self.rng.choice(
            [
                f"ROLLUP ({key_list})",
                f"CUBE ({key_list})",
                f"GROUPING SETS ({key_list}, (), {keys[0]})",
            ]
        )
        outputs = [Expression(key) for key in keys]
        outputs.append(Expression(f"GROUPING({', '.join(self.rng.sample(keys, len(keys)))})"))
        outputs += [self.generate_aggregate() for _ in range(self.rng.randint(1, 3))]
        having = self.rng.choice(["", "", "HAVING count(*) > 1", f"HAVING {keys[0]} IS NULL"])
        # PostgreSQL 17 does not sort by a key that the WHERE clause makes redundant, so no LIMIT.
        self.set_query(outputs, f"{source} GROUP BY {sets} {having}")

    def generate_distinct_on(self, source: str) -> None:
        """Sorts by all outputs, so that rows which tie are equal."""
        names = self.rng.choices(self.list_canonical_columns(), k=self.rng.randint(2, 4))
        keys = list(dict.fromkeys(names))
        orders = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]
        order = ", ".join(f"{key} {self.rng.choice(orders)}" for key in keys)
        distinct_keys = ", ".join(keys[: self.rng.randint(1, 2)])
        self.query.sql = (
            f"SELECT DISTINCT ON ({distinct_keys}) {', '.join(keys)} FROM {source} ORDER BY {order}"
        )

    def generate_star_aggregation(self) -> None:
        """Aggregates one table by columns of the table that it refers to."""
        self.has_small_tables = False
        # Its statistics tell the planner that a column other than `id` has few values.
        source = self.add_named_table(self.get_keyed_table(), "t0")
        column = self.rng.choice(self.list_columns("integer")[1:] or ["t0.id"])
        if self.rng.random() < 0.5:
            outputs = [self.generate_aggregate() for _ in range(self.rng.randint(1, 2))]
        else:
            functions = self.rng.sample(["count", "sum", "avg", "max", "stddev"], 2)
            outputs = [Expression(f"{function}({column})") for function in functions]
        self.columns = {}
        kind = self.rng.choice(["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN"])
        source += f" {kind} {self.add_table('t1')} ON {column} = t1.id"
        keys = self.rng.choices(["t1.id", *self.list_canonical_columns()], k=self.rng.randint(1, 3))
        outputs += [Expression(key) for key in keys]
        self.set_query(outputs, f"{source} GROUP BY {', '.join(keys)}")
        self.add_limit(outputs)

    def set_query(self, outputs: list[Expression], source: str) -> None:
        self.query.sql = f"SELECT {', '.join(output.sql for output in outputs)} FROM {source}"
        self.mark_ambiguous_columns(outputs)

    def generate_main_query(self) -> None:
        choice = self.rng.random()
        if choice < 0.15:
            self.generate_grouping_sets(self.generate_source())
        elif choice < 0.27:
            self.generate_distinct_on(self.generate_source())
        elif choice < 0.42:
            source = self.generate_source()
            outputs = [Expression(self.rng.choice(self.list_canonical_columns()))]
            outputs += [self.generate_subquery_value() for _ in range(self.rng.randint(1, 2))]
            self.set_query(outputs, source)
            self.add_limit(outputs)
        elif choice < 0.55:
            self.generate_star_aggregation()
        else:
            super().generate_query()

    def generate_query(self) -> Query:
        self.generate_main_query()
        definitions = [
            f"{name} AS {self.rng.choice(['', 'MATERIALIZED'])} ({sql})"
            for name, (sql, _) in self.ctes.items()
        ]
        if definitions:
            self.query.sql = f"WITH {', '.join(definitions)} {self.query.sql}"
        return self.query
