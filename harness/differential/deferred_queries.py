"""Random statements with subqueries, stable functions and failing rows in every operand.

All relations have the same integer columns, so any of them can be the input of any operator.
"""

import random
import re
from dataclasses import dataclass

ACCOUNT_COUNT = 300
PAYMENT_COUNT = 30_000
# `parent` is the ID of an account. `rare` is NULL, and `divisor` is 0, in only a few rows.
COLUMNS = ("id", "parent", "amount", "rare", "divisor")
# PostgreSQL computes the last three only when a row reaches them.
ZERO_CONSTANTS = (
    "(length(current_setting('TimeZone')) * 0)",
    "(SELECT min(amount) FROM payments)",
    "(SELECT value FROM settings WHERE name = 'zero')",
    "(SELECT value * 1 FROM settings WHERE name = 'zero')",
    "get_zero()",
)
FAILING_CONSTANT = "(SELECT value / settings.divisor FROM settings WHERE name = 'zero')"
JOIN_KINDS = ("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN")


def generate_setup_sql(rng: random.Random) -> str:
    def select_rows(row_count: int, parent_count: int) -> str:
        rare_ids, failing_ids = (
            ", ".join(str(rng.randint(1, row_count // 5)) for _ in range(2)) for _ in range(2)
        )
        # The rare rows are in the last pages, so a scan returns other rows before it reads them.
        return f"""SELECT id, 1 + id * 7 % {parent_count} AS parent, id * 13 % 101 AS amount,
            CASE WHEN id NOT IN ({rare_ids}) THEN 0 END AS rare,
            (id NOT IN ({failing_ids}))::int AS divisor
            FROM generate_series({row_count}, 1, -1) id"""

    return f"""
        CREATE TABLE accounts AS {select_rows(ACCOUNT_COUNT, ACCOUNT_COUNT // 2)};
        CREATE TABLE payments AS {select_rows(PAYMENT_COUNT, ACCOUNT_COUNT - 20)};
        CREATE TABLE targets AS TABLE accounts;
        CREATE TABLE settings AS SELECT 'zero' AS name, 0 AS value, 0 AS divisor;
        ALTER TABLE accounts ADD PRIMARY KEY (id); ALTER TABLE payments ADD PRIMARY KEY (id);
        ALTER TABLE settings ADD PRIMARY KEY (name); CREATE INDEX ON payments (parent);
        CREATE FUNCTION get_zero() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 0; END';
        ANALYZE accounts, payments, targets, settings
    """


def list_safe_variants(sql: str) -> list[str]:
    """Returns `sql` with each division by zero giving NULL, and giving its dividend."""
    replacements = [r"/ nullif(\1, 0)", r"/ greatest(\1, 1)"]
    return list(dict.fromkeys(re.sub(r"/ (\w+\.divisor)", text, sql) for text in replacements))


@dataclass(frozen=True)
class Relation:
    sql: str
    alias: str
    # Whether its IDs are those of payments.
    is_large: bool

    def format_item(self) -> str:
        return f"{self.sql} {self.alias}"


class DeferredQueryGenerator:
    """Generates one statement."""

    def __init__(self, rng: random.Random, allows_errors: bool) -> None:
        self.rng = rng
        self.allows_errors = allows_errors
        # With few special operands, no earlier row needs the constant of a late one.
        self.special_fraction = rng.choice([0.2, 0.4, 0.8])
        self.alias_count = 0
        self.cte_definitions: list[str] = []
        self.ctes: list[Relation] = []

    def name_relation(self, sql: str, is_large: bool) -> Relation:
        self.alias_count += 1
        return Relation(sql, f"t{self.alias_count}", is_large)

    def generate_zero(self) -> str:
        is_failing = self.allows_errors and self.rng.random() < 0.15
        return FAILING_CONSTANT if is_failing else self.rng.choice(ZERO_CONSTANTS)

    def generate_operand(self, relation: Relation, column: str) -> str:
        """Returns an expression that equals `column` unless it fails."""
        alias, zero = relation.alias, self.generate_zero()
        value = f"{alias}.{column}"
        if self.rng.random() > self.special_fraction:
            return value
        late_value = f"({value} + coalesce({alias}.rare, {zero}))"
        operands = [f"({value} + {zero})", late_value, late_value]
        return self.rng.choice(operands + [f"({value} / {alias}.divisor)"] * 2 * self.allows_errors)

    def generate_key(self, left: Relation, right: Relation) -> str:
        """The equality gives at most one match for a row of the larger relation."""
        columns = ["id", "id"]
        if not (left.is_large and right.is_large):
            columns[right.is_large] = "parent"
        return " = ".join(map(self.generate_operand, [left, right], columns))

    def generate_comparison(self, *relations: Relation) -> str:
        operands = [self.generate_operand(relation, "amount") for relation in relations]
        operands.append(str(self.rng.choice([5, 50, 95])))
        return f"{operands[0]} {self.rng.choice(['<', '>', '<>'])} {operands[1]}"

    def generate_condition(self, outer: Relation, depth: int, is_conjunct: bool = True) -> str:
        """On pages, only an `EXISTS` that is a conjunct is certain to avoid a nested loop."""
        choice = self.rng.random()
        if depth == 0 or choice < 0.4:
            return self.generate_comparison(outer)
        if choice < 0.55:
            operands = (self.generate_condition(outer, depth, False) for _ in range(2))
            return f"({' OR '.join(operands)})"
        inner, negation = self.generate_relation(depth - 1), self.rng.choice(["", "NOT "])
        source = f"FROM {inner.format_item()} WHERE {self.generate_comparison(inner)}"
        key = self.generate_key(outer, inner)
        if choice < 0.65 or (not is_conjunct and (outer.is_large or inner.is_large)):
            outer_key, inner_key = re.split(r" = (?!')", key)
            return f"{outer_key} {negation}IN (SELECT {inner_key} {source})"
        if self.rng.random() < 0.3:
            key += f" AND {self.generate_comparison(outer, inner)}"
        return f"{negation}EXISTS (SELECT {source} AND {key})"

    def generate_relation(self, depth: int) -> Relation:
        if self.ctes and self.rng.random() < 0.3:
            cte = self.rng.choice(self.ctes)
            return self.name_relation(cte.sql, cte.is_large)
        if depth == 0 or self.rng.random() < 0.4:
            is_large = self.rng.random() < 0.5
            return self.name_relation("payments" if is_large else "accounts", is_large)
        sql, is_large = self.generate_select(depth - 1)
        if self.rng.random() < 0.7:
            return self.name_relation(f"({sql})", is_large)
        name, option = f"cte{len(self.ctes)}", self.rng.choice(["", "MATERIALIZED"])
        self.cte_definitions.append(f"{name} AS {option} ({sql})")
        self.ctes.append(self.name_relation(name, is_large))
        return self.ctes[-1]

    def generate_select(self, depth: int) -> tuple[str, bool]:
        """Returns a query with COLUMNS, and whether it is large."""
        left = self.generate_relation(depth)
        outputs = {column: f"{left.alias}.{column}" for column in COLUMNS}
        source, is_large, suffix = left.format_item(), left.is_large, ""
        condition = self.generate_condition(left, depth + 1 if depth < 2 else depth)
        kind = self.rng.choice(["filter", "join", "join", "join", "groups", "top-N", "window"])
        if kind == "join":
            right = self.generate_relation(depth)
            key = self.generate_key(left, right)
            if self.rng.random() < 0.3:
                key += f" AND {self.generate_comparison(left, right)}"
            source += f" {self.rng.choice(JOIN_KINDS)} {right.format_item()} ON {key}"
            if right.is_large:
                outputs, is_large = {column: f"{right.alias}.{column}" for column in COLUMNS}, True
            outputs["amount"] = self.generate_operand(self.rng.choice([left, right]), "amount")
            if self.rng.random() < 0.5:
                condition = f"{right.alias}.id IS NULL OR {self.generate_comparison(right)}"
        elif kind == "groups":
            column = self.rng.choice(["id", "parent"])
            key = self.generate_operand(left, column) if column == "parent" else outputs["id"]
            outputs = {name: f"min({value})" for name, value in outputs.items()} | {"id": key}
            zero, limit = self.generate_zero(), self.rng.choice([5, 50])
            is_large &= column == "id"
            suffix = f"GROUP BY 1 HAVING {outputs['amount']} + coalesce({outputs['rare']}, {zero})"
            suffix += f" < {limit}"
        elif kind == "top-N":
            keys = ", ".join([self.generate_operand(left, "amount"), *outputs.values()])
            suffix = f"ORDER BY {keys} LIMIT {self.rng.choice([3, 200])}"
        elif kind == "window":
            value, key = (self.generate_operand(left, column) for column in ("amount", "parent"))
            outputs["amount"] = f"max({value}) OVER (PARTITION BY {key})"
        select_list = ", ".join(f"{value} AS {name}" for name, value in outputs.items())
        return f"SELECT {select_list} FROM {source} WHERE {condition} {suffix}", is_large

    def add_ctes(self, sql: str) -> str:
        return f"WITH {', '.join(self.cte_definitions)} {sql}" if self.cte_definitions else sql

    def generate_query(self) -> str:
        sql, _ = self.generate_select(self.rng.choice([0, 0, 1]))
        outputs = self.rng.choice(["id, amount", "id, amount", "count(*), sum(id), sum(amount)"])
        return self.add_ctes(f"SELECT {outputs} FROM ({sql}) result")

    def generate_policy(self) -> str:
        """Returns a condition on `targets`."""
        while True:
            self.cte_definitions, self.ctes = [], []
            condition = self.generate_condition(Relation("targets", "targets", False), 1, False)
            if not self.ctes:
                return condition

    def generate_lookup(self, target: Relation, depth: int) -> str:
        """Returns a condition with a correlated subquery, which a recheck evaluates again."""
        inner = self.generate_relation(depth)
        if inner.is_large and inner.sql != "payments":
            inner = self.name_relation("payments", True)
        total = f"(SELECT {self.rng.choice(['min', 'max', 'avg'])}(amount) FROM accounts)"
        limit = self.rng.choice([total, total, self.generate_zero()])
        source = f"""FROM {inner.format_item()} WHERE {inner.alias}.parent = {target.alias}.id
            AND {inner.alias}.amount {self.rng.choice(["=", "<", ">"])} {limit}"""
        count = f"(SELECT count(*) {source})"
        is_found = f"EXISTS (SELECT {source} AND {inner.alias}.amount >= {target.alias}.amount)"
        return self.rng.choice(
            [
                f"{count} {self.rng.choice(['= 0', '> 0', f'> {target.alias}.amount'])}",
                f"({target.alias}.amount < 5 OR {self.rng.choice(['', 'NOT '])}{is_found})",
            ]
        )

    def generate_modification(self) -> str:
        """Changes `targets`. Its result does not depend on which row a semi join has matched."""
        if self.rng.random() < 0.5:
            sql = "SELECT parent AS id, parent, max(amount) AS amount, 0 AS rare, 1 AS divisor"
            self.cte_definitions.append(f"cte0 AS ({sql} FROM payments GROUP BY 1, 2)")
            self.ctes.append(self.name_relation("cte0", False))
        target = self.name_relation("targets", False)
        conditions = [self.generate_lookup(target, self.rng.choice([0, 0, 1]))]
        if self.rng.random() < 0.4:
            conditions.append(self.generate_comparison(target))
        item, amount = target.format_item(), self.generate_operand(target, "amount")
        command = self.rng.choice(
            [f"DELETE FROM {item}", f"UPDATE {item} SET amount = {amount} + 1"]
        )
        sql = f"{command} WHERE {' AND '.join(conditions)} RETURNING id, amount"
        if not self.ctes or self.rng.random() < 0.3:
            return self.add_ctes(sql)
        self.cte_definitions.append(f"changed AS ({sql})")
        cte = self.rng.choice(self.ctes).sql
        return self.add_ctes(f"SELECT id, amount, id IN (SELECT id FROM changed) FROM {cte}")
