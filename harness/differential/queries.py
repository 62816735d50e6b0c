"""Random, well-typed queries."""

import random
import re
from dataclasses import dataclass, field

from harness.differential.functions import (
    CALL_TEMPLATES,
    DATETIME_OVERFLOW,
    DIVISION_BY_ZERO,
    LITERALS,
    VALUE_OUT_OF_RANGE,
)
from harness.differential.schema import COLUMN_TYPES, TYPES_BY_NAME, ColumnType, Table

NUMBER_FAMILIES = ("integer", "numeric", "float")
TIME_FAMILIES = ("date", "timestamp", "timestamptz")
OTHER_FAMILIES = ("text", "char", "enum", "time", "uuid", "bool", "interval")
FAMILIES = (*NUMBER_FAMILIES, *TIME_FAMILIES, *OTHER_FAMILIES)
DATE_UNITS = ("second", "minute", "hour", "day", "week", "month", "quarter", "year")
TIME_ZONES = (
    "UTC",
    "America/New_York",
    "Europe/Berlin",
    "America/Sao_Paulo",
    "Asia/Kathmandu",
    "Australia/Lord_Howe",
    "Pacific/Apia",
    "CET-1CEST,M3.5.0,M10.5.0/3",
)
VARIANCES = ("variance", "var_pop", "stddev", "stddev_pop")
BIT_AGGREGATES = ("bit_and", "bit_or", "bit_xor")
FLOAT_AGGREGATES = (
    *(f"{function}(t0.id::float8)" for function in VARIANCES),
    *(f"{function}(t0.id % 7, t0.id)" for function in ("covar_pop", "regr_avgx", "regr_syy")),
)
LIKE_PATTERNS = ("a%", "%b%", "_", "a\\%", "a\\_c", "%", "", "_b_", "%語", "a\\\\b", "%a%c")


@dataclass(frozen=True)
class Expression:
    sql: str
    is_canonical: bool = True


@dataclass
class Query:
    sql: str = ""
    # Typed literals for $1, $2 and so on.
    parameters: list[str] = field(default_factory=list)
    # The result columns that may print any one of several equal values.
    ambiguous_column_indexes: set[int] = field(default_factory=set)
    possible_sqlstates: set[str] = field(default_factory=set)
    # The value of lakeshared.scan_memory_limit.
    memory_limit: str = "0"


class QueryGenerator:
    """Generates one query."""

    def __init__(self, rng: random.Random, tables: list[Table]) -> None:
        self.rng = rng
        self.tables = tables
        self.query = Query()
        self.columns: dict[str, ColumnType] = {}
        self.allows_errors = True
        self.uses_parameters = rng.random() < 0.25

    def list_columns(self, family: str, alias: str = "") -> list[str]:
        return [
            name
            for name, column_type in self.columns.items()
            if column_type.family == family and name.startswith(alias)
        ]

    def choose_family(self) -> str:
        families = [kind.family for kind in self.columns.values() if kind.family in FAMILIES]
        return self.rng.choice(families if self.rng.random() < 0.9 else FAMILIES)

    def generate_constant(self, family: str) -> Expression:
        column_type = self.rng.choice([kind for kind in COLUMN_TYPES if kind.family == family])
        sql = column_type.generate_literal(self.rng, 0.1)
        if self.rng.random() < 0.03:
            sql = f"NULL::{column_type.name}"
        if self.uses_parameters:
            self.query.parameters.append(sql)
            sql = f"${len(self.query.parameters)}::{column_type.name}"
        return Expression(f"({sql})", column_type.is_canonical)

    def generate_column(self, family: str) -> Expression:
        if not (names := self.list_columns(family)):
            return self.generate_constant(family)
        name = self.rng.choice(names)
        return Expression(name, self.columns[name].is_canonical)

    def generate_operand(self, family: str, depth: int) -> str:
        is_constant = self.rng.random() < 0.5
        return (self.generate_constant(family) if is_constant else self.generate(family, depth)).sql

    def generate(self, family: str, depth: int) -> Expression:
        choice = self.rng.random()
        if depth <= 0 or choice < 0.3:
            return self.generate_column(family)
        is_canonical = family not in ("numeric", "float", "char", "interval")
        if self.rng.random() < 0.4 and (call := self.generate_call(family, depth - 1)):
            return Expression(call, is_canonical)
        if family == "bool":
            return Expression(self.generate_condition(depth))
        has_functions = family in (*NUMBER_FAMILIES, *TIME_FAMILIES)
        if choice < 0.5 or not self.allows_errors or not has_functions:
            return Expression(self.generate_conditional(family, depth - 1), is_canonical)
        if family in TIME_FAMILIES:
            return Expression(self.generate_time(family, depth - 1))
        return Expression(self.generate_number(family, depth - 1), is_canonical)

    def generate_call(self, family: str, depth: int) -> str | None:
        templates = CALL_TEMPLATES.get(family, [])
        templates = [entry for entry in templates if self.allows_errors or len(entry) == 1]
        if not templates:
            return None
        # A call on constants only is evaluated by PostgreSQL, so those with a column are preferred.
        weights = [
            1 + 5 * any(self.list_columns(name) for name in re.findall(r"{(\w+)}", entry[0]))
            for entry in templates
        ]
        [(template, *sqlstates)] = self.rng.choices(templates, weights)
        self.query.possible_sqlstates.update(sqlstates)
        operand_count = 0

        def generate_field(field_match: re.Match[str]) -> str:
            nonlocal operand_count
            name = field_match[1]
            if name in LITERALS:
                return self.rng.choice(LITERALS[name])
            operand_count += 1
            if operand_count > 1:
                return self.generate_operand(name, depth)
            return self.generate(name, depth).sql

        return re.sub(r"{(\w+)}", generate_field, template)

    def generate_conditional(self, family: str, depth: int) -> str:
        first, second = self.generate(family, depth).sql, self.generate_operand(family, depth)
        match self.rng.randrange(5):
            case 0:
                return f"coalesce({first}, {second})"
            case 1:
                return f"nullif({first}, {second})"
            case 3 if family != "jsonb":
                return f"{self.rng.choice(['greatest', 'least'])}({first}, {second})"
            case 2:
                return f"CASE {first} WHEN {second} THEN {self.generate_operand(family, 0)} END"
            case _:
                return f"CASE WHEN {self.generate_condition(depth)} THEN {first} ELSE {second} END"

    def generate_number(self, family: str, depth: int) -> str:
        self.query.possible_sqlstates.add(VALUE_OUT_OF_RANGE)
        choice = self.rng.random()
        if choice < 0.6:
            operator = self.rng.choice("++--**/" if family == "float" else "++--**/%")
            if operator in "/%":
                self.query.possible_sqlstates.add(DIVISION_BY_ZERO)
            right = self.generate_operand(self.rng.choice([family, "integer"]), depth)
            return f"({self.generate(family, depth).sql} {operator} {right})"
        if choice < 0.7:
            return f"(- {self.generate(family, depth).sql})"
        if family == "integer":
            # NaN and infinity raise feature_not_supported.
            self.query.possible_sqlstates.add("0A000")
            operand = self.generate(self.rng.choice(["integer", "numeric"]), depth).sql
            return f"({operand})::{self.rng.choice(['int2', 'int4', 'int8'])}"
        if family == "float" or choice < 0.8:
            target = "float8" if family == "float" else "numeric"
            return f"({self.generate('integer', depth).sql})::{target}"
        if choice < 0.9:
            return f"round({self.generate(family, depth).sql}, {self.rng.randint(-2, 4)})"
        source = self.rng.choice(TIME_FAMILIES)
        units = ["year", "quarter", "month", "day"] + ["hour", "minute"] * (source != "date")
        return f"extract({self.rng.choice(units)} FROM {self.generate(source, depth).sql})"

    def generate_time(self, family: str, depth: int) -> str:
        self.query.possible_sqlstates.add(DATETIME_OVERFLOW)
        if self.rng.random() < (1 if family == "date" else 0.3):
            return f"({self.generate(self.rng.choice(TIME_FAMILIES), depth).sql})::{family}"
        if self.rng.random() < 0.2:
            operand = self.generate("timestamptz" if family == "timestamp" else "timestamp", depth)
            return f"({operand.sql} AT TIME ZONE '{self.rng.choice(TIME_ZONES)}')"
        unit = self.rng.choice(DATE_UNITS)
        return f"date_trunc('{unit}', {self.generate(family, depth).sql})"

    def generate_condition(self, depth: int) -> str:
        choice = self.rng.random()
        if depth > 0 and choice < 0.2:
            operands = (self.generate_condition(depth - 1) for _ in range(self.rng.randint(2, 3)))
            return "(" + self.rng.choice([" AND ", " OR "]).join(operands) + ")"
        if depth > 0 and choice < 0.3:
            test = self.rng.choice(["TRUE", "FALSE", "UNKNOWN"])
            return (
                f"({self.generate_condition(depth - 1)} IS {self.rng.choice(['', 'NOT'])} {test})"
            )
        if (
            depth > 0
            and self.rng.random() < 0.15
            and (call := self.generate_call("bool", depth - 1))
        ):
            return call
        negation = self.rng.choice(["", "", "NOT"])
        if choice < 0.38:
            return f"({self.rng.choice(list(self.columns))} IS {negation} NULL)"
        family = self.choose_family()
        left = self.generate(family, depth - 1).sql
        if choice < 0.5:
            values = (self.generate_constant(family).sql for _ in range(self.rng.randint(2, 5)))
            return f"({left} {negation} IN ({', '.join(values)}))"
        if family == "text" and choice < 0.7:
            return f"({left} {negation} LIKE '{self.rng.choice(LIKE_PATTERNS)}')"
        if family == "text" and choice < 0.85:
            left += self.rng.choice([' COLLATE "C"', ' COLLATE "C"', ' COLLATE "und-x-icu"'])
            left = f"({left})"
        elif self.rng.random() < 0.25:
            family = self.choose_comparable_family(family)
        operator = self.rng.choice(["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM"])
        return f"({left} {operator} {self.generate_operand(family, depth - 1)})"

    def choose_comparable_family(self, family: str) -> str:
        if family in TIME_FAMILIES:
            return self.rng.choice(TIME_FAMILIES)
        # Converting numeric to float can overflow.
        return "integer" if family in NUMBER_FAMILIES else family

    def generate_aggregate(self) -> Expression:
        if self.rng.random() < 0.03:
            # The last digits depend on the order of the rows. The factor moves results off ties.
            return Expression(f"({self.rng.choice(FLOAT_AGGREGATES)} * pi())::int8")
        family = self.choose_family()
        argument = self.generate(family, 2)
        functions = {
            "integer": [
                "sum",
                "avg",
                "min",
                "max",
                *map(self.rng.choice, [VARIANCES, BIT_AGGREGATES]),
            ],
            "numeric": ["sum", "sum", "avg", "min", "max", self.rng.choice(VARIANCES)],
            "bool": ["bool_and", "bool_or"],
            "interval": ["sum", "avg", "min", "max"],
            "uuid": [],
        }.get(family, ["min", "max"])
        function = self.rng.choice([*functions, "count"])
        is_distinct = self.rng.random() < 0.2 and (argument.is_canonical or function == "count")
        choice = self.rng.random()
        if choice < 0.1:
            sql = "count(*)"
        elif choice < 0.15:
            sql = f"count({self.rng.choice(list(self.columns))})"
        elif choice < 0.2:
            # Other float sums depend on the order of the rows.
            sql = f"{self.rng.choice(['sum', 'avg'])}(t0.id::float8)"
        elif choice < 0.3:
            is_continuous = family == "integer" and self.rng.random() < 0.7
            function = "percentile_cont" if is_continuous else "percentile_disc"
            order = f"{argument.sql} {self.rng.choice(['', 'DESC'])}"
            fraction = self.rng.choice([0, 0.1, 0.5, 0.5, 0.99, 1])
            sql = f"{function}({fraction}) WITHIN GROUP (ORDER BY {order})"
        elif choice < 0.34 and argument.is_canonical and family != "enum":
            function = "array_agg"
            sql = f"array_agg({'DISTINCT ' * is_distinct}{argument.sql} ORDER BY {argument.sql})"
        else:
            sql = f"{function}({'DISTINCT ' * is_distinct}{argument.sql})"
        if self.rng.random() < 0.25:
            sql += f" FILTER (WHERE {self.generate_condition(1)})"
        if choice < 0.2:
            # PREPARE needs every parameter to appear, and the argument can hold some.
            sql = f"CASE WHEN false THEN count({argument.sql}) ELSE {sql} END"
        returns_input = function in ("min", "max", "percentile_disc")
        return Expression(sql, argument.is_canonical or not returns_input)

    def add_table(self, alias: str) -> str:
        table = self.rng.choice(self.tables)
        self.columns[f"{alias}.id"] = TYPES_BY_NAME["int4"]
        self.columns |= {f"{alias}.{name}": kind for name, kind in table.columns.items()}
        match self.rng.randrange(10):
            case 0:
                return f"(SELECT * FROM {table.name} WHERE id % 3 <> 0) {alias}"
            case 1:
                return f"(WITH source AS (TABLE {table.name}) TABLE source) {alias}"
            case _:
                return f"{table.name} {alias}"

    def generate_join_condition(self, alias: str, is_filter: bool) -> str:
        """An inner or outer join always compares `id`, which bounds the size of its result."""
        outer_aliases = sorted({name.split(".")[0] for name in self.columns} - {alias})
        outer_alias = self.rng.choice(outer_aliases)
        family = self.choose_family()
        left, right = self.list_columns(family, outer_alias), self.list_columns(family, alias)
        conditions = []
        if left and right and self.rng.random() < 0.6:
            conditions.append(f"{self.rng.choice(left)} = {self.rng.choice(right)}")
        if not (conditions and is_filter):
            key = self.rng.choice(self.list_columns("integer", outer_alias))
            conditions.append(f"{key} = {alias}.id")
        if self.rng.random() < 0.3:
            conditions.append(self.generate_condition(1))
        return " AND ".join(conditions)

    def generate_filters(self) -> list[str]:
        return [self.generate_condition(2) for _ in range(self.rng.choice([0, 0, 1, 1, 2]))]

    def generate_source(self) -> str:
        source, conditions = self.add_table("t0"), []
        join_count = self.rng.choice([0, 0, 0, 1, 1, 2, 3])
        # Which rows reach a condition depends on the join order.
        self.allows_errors = join_count == 0
        for alias in (f"t{number}" for number in range(1, join_count + 1)):
            outer_columns = dict(self.columns)
            table = self.add_table(alias)
            kind = self.rng.choice(
                ["JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "EXISTS", "NOT EXISTS"]
            )
            condition = self.generate_join_condition(alias, "EXISTS" in kind)
            if "EXISTS" in kind:
                conditions.append(f"{kind} (SELECT FROM {table} WHERE {condition})")
                self.columns = outer_columns
            else:
                source += f" {kind} {table} ON {condition}"
        conditions += self.generate_filters()
        self.allows_errors = True
        return f"{source} WHERE {' AND '.join(conditions)}" if conditions else source

    def generate_query(self) -> Query:
        source = self.generate_source()
        choice = self.rng.random()
        if choice < 0.25:
            names = self.rng.choices(list(self.columns), k=self.rng.randint(1, 6))
            self.query.sql = f"SELECT {', '.join(names)} FROM {source}"
            if all(self.columns[name].family in FAMILIES for name in names):
                self.add_limit(
                    [Expression(name, self.columns[name].is_canonical) for name in names]
                )
            return self.query
        key_count = self.rng.choice([1, 2] if choice < 0.35 else [0, 0, 1, 1, 2, 3])
        outputs = [self.generate(self.choose_family(), 2) for _ in range(key_count)]
        if choice < 0.35:
            prefix, suffix = "SELECT DISTINCT", ""
        else:
            outputs += [self.generate_aggregate() for _ in range(self.rng.randint(1, 4))]
            positions = ", ".join(str(number + 1) for number in range(key_count))
            prefix, suffix = "SELECT", f"GROUP BY {positions or '()'}"
            if self.rng.random() < 0.15:
                aggregate = self.rng.choice(["count(*)", "avg(t0.id) / 20"])
                suffix += f" HAVING {aggregate} > {self.rng.randint(0, 5)}"
        select_list = ", ".join(output.sql for output in outputs)
        self.query.sql = f"{prefix} {select_list} FROM {source} {suffix}"
        self.mark_ambiguous_columns(outputs)
        self.add_limit(outputs)
        return self.query

    def mark_ambiguous_columns(self, outputs: list[Expression]) -> None:
        self.query.ambiguous_column_indexes = {
            index for index, output in enumerate(outputs) if not output.is_canonical
        }

    def add_limit(self, outputs: list[Expression]) -> None:
        """Sometimes sorts by all outputs, so that rows which tie are equal, and limits the rows."""
        if self.rng.random() < 0.65:
            return
        positions = self.rng.sample(range(1, len(outputs) + 1), len(outputs))
        orders = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]
        keys = ", ".join(f"{position} {self.rng.choice(orders)}" for position in positions)
        limit = str(self.rng.choice([1, 2, 5, 40]))
        if self.uses_parameters:
            self.query.parameters.append(self.rng.choice([limit, limit, "NULL"]))
            limit = f"${len(self.query.parameters)}::int4"
        self.query.sql += f" ORDER BY {keys} LIMIT {limit} OFFSET {self.rng.choice([0, 0, 3])}"
        self.mark_ambiguous_columns(outputs)
