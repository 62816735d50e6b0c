"""Random scripts whose results depend on how PostgreSQL's planner rewrites and orders a query.

They have views, volatile functions and parallel writes, so one comparison takes several statements.
"""

import random
from dataclasses import dataclass

from harness.differential.operators import OperatorGenerator
from harness.differential.schema import Table

CREATE_FUNCTIONS_SQL = """
    CREATE SEQUENCE calls MINVALUE 0;
    CREATE FUNCTION count_call() RETURNS bool LANGUAGE plpgsql
    AS $$BEGIN RETURN nextval('calls') > 0; END$$;
    CREATE FUNCTION format_value(anyelement) RETURNS text LANGUAGE plpgsql STABLE
    AS 'BEGIN RETURN $1; END'
"""
PARALLEL_SETTINGS_SQL = """
    SET LOCAL parallel_setup_cost = 0; SET LOCAL parallel_tuple_cost = 0;
    SET LOCAL min_parallel_table_scan_size = 0; SET LOCAL max_parallel_workers_per_gather = 1
"""
VOLATILE_CONDITIONS = (
    "count_call()",
    "nextval('calls') > 0",
    "(SELECT count_call())",
    "(SELECT nextval('calls')) + {0} IS NOT NULL",
    "(SELECT count_call() OR {0} = 0)",
)
STABLE_NUMBERS = (
    "current_date - (current_date - 30)",
    "extract(day FROM (now() + interval '240 hours') - now())",
    "length(format_value(1234))",
    "length(current_setting('TimeZone'))",
)


@dataclass(frozen=True)
class Script:
    kind: str
    statements: list[str]


def number_rows(sql: str) -> str:
    """Makes the order of the rows of `sql` part of the result."""
    return f"SELECT row_number() OVER (), * FROM ({sql}) numbered"


class ScriptGenerator(OperatorGenerator):
    """Generates one script, which raises no error."""

    def generate_filtered_table(self, table: Table) -> str:
        source = self.add_named_table(table, "t0")
        return f"{source} WHERE {self.rng.choice(['true', self.generate_condition(1)])}"

    def limit_table(self, name: str) -> str:
        return name

    def generate_key(self) -> tuple[str, list[str]]:
        """Returns an expression with fewer values than its columns, and expressions over `key`."""
        keyed_name, [column] = self.get_keyed_table().name, self.choose_columns(1)
        outputs = ["key", "key IS NULL", "format_value(key)", "key::text || '.'"]
        if self.rng.random() < 0.5:
            conditions = [
                self.generate_condition(1),
                f"t0.id > 9 OR {column} IS NULL",
                f"t0.id > (SELECT avg(id) FROM {keyed_name})",
            ]
            return self.rng.choice(conditions), [*outputs, "NOT key", "key OR count(*) > 9"]
        lookup = f"(SELECT k.id % 3 FROM {keyed_name} k WHERE k.id = t0.id)"
        return self.rng.choice(["t0.id % 5", "t0.id / 16", lookup]), [*outputs, "key + 1"]

    def generate_key_expressions(self, source: str) -> list[str]:
        key, outputs = self.generate_key()
        total = self.rng.choice(
            [
                "sum(id)",
                "sum(sum(id)) OVER (ORDER BY key)",
                "sum(count(*)) OVER (ORDER BY key ROWS 2 PRECEDING EXCLUDE CURRENT ROW)",
            ]
        )
        having = self.rng.choice(
            ["", f"HAVING ({self.rng.choice(outputs)})::text <> min(id)::text"]
        )
        order = self.rng.choice(["", "ORDER BY 2, key", "ORDER BY 2, key LIMIT 2"])
        sql = f"SELECT {self.rng.choice(outputs)} AS label, {total} FROM keyed_view GROUP BY key"
        sql += f" {having} {order}"
        return [
            f"CREATE VIEW keyed_view AS SELECT t0.id, {key} AS key FROM {source}",
            number_rows(sql) if order else sql,
        ]

    def generate_sorted_rollup(self, source: str) -> list[str]:
        key, other_key = (self.rng.choice(self.list_columns("integer")) for _ in range(2))
        operand = self.rng.choice([0, 1, 2, 5, other_key])
        condition = f"{key} {self.rng.choice(['=', '=', '<'])} {operand}"
        keys = f"{key}, {other_key}"
        total = self.rng.choice(["count(*)", f"sum(count(*)) OVER (ORDER BY {keys})"])
        grouping = f"GROUP BY ROLLUP ({keys}) {self.format_order(['1', '2', '3'])}"
        return [number_rows(f"SELECT {keys}, {total} FROM {source} AND {condition} {grouping}")]

    def generate_sorted_view(self, source: str) -> list[str]:
        order = f"{self.format_order(['2', '1'])} LIMIT {self.rng.choice([5, 'ALL'])}"
        output = self.rng.choice(
            [
                f"(SELECT k.id FROM {self.get_keyed_table().name} k WHERE k.id = key)",
                "sum(total) OVER ()",
                "total + 1",
            ]
        )
        return [
            "CREATE VIEW sorted_view AS"
            f" SELECT t0.id % 23 AS key, sum(t0.id % 7) AS total FROM {source} GROUP BY 1 {order}",
            f"SELECT ARRAY(SELECT concat(key, ':', {output}) FROM sorted_view)",
        ]

    def generate_cte_with_ties(self, source: str) -> list[str]:
        """Any choice among the ties gives the same result, if all references see that choice."""
        [column] = self.choose_columns(1)
        definition = self.rng.choice(
            [
                f"SELECT t0.id FROM {source} ORDER BY {column} IS NULL LIMIT 20",
                f"SELECT DISTINCT ON ({column}) t0.id FROM {source}",
                f"SELECT any_value(t0.id) FROM {source} GROUP BY {column}",
                f"SELECT t0.id FROM {self.get_keyed_table().name} k TABLESAMPLE BERNOULLI (50),"
                f" {source} AND k.id = t0.id",
            ]
        )
        name = self.rng.choice(["sample", "inlined_sample"])
        query = self.rng.choice(
            [
                f"SELECT count(*) - count(b.id) FROM {name} a LEFT JOIN {name} b USING (id)",
                f"SELECT (SELECT sum(id) FROM {name}) IS DISTINCT FROM sum(id + 0) FROM {name}",
            ]
        )
        return [
            f"WITH sample (id) AS MATERIALIZED ({definition}),"
            f" inlined_sample AS NOT MATERIALIZED (TABLE sample) {query}"
        ]

    def generate_volatile_calls(self, source: str) -> list[str]:
        def generate_conditions(operand: str) -> str:
            conditions = [self.rng.choice(VOLATILE_CONDITIONS), "{0} % 3 > 0"]
            return " AND ".join(self.rng.sample(conditions, 2)).format(operand)

        call = self.rng.choice(VOLATILE_CONDITIONS).format("t0.id")
        queries = [
            f"SELECT count(*) FROM {source} AND {generate_conditions('t0.id')}",
            f"SELECT 1 FROM {source} GROUP BY t0.id % 9 HAVING {generate_conditions('count(*)')}",
            f"SELECT count({call}) FILTER (WHERE {self.generate_condition(1)}) FROM {source}",
            f"SELECT {call} FROM {source} ORDER BY t0.id LIMIT 3",
        ]
        return ["SELECT setval('calls', 0)", self.rng.choice(queries), "SELECT currval('calls')"]

    def generate_parallel_write(self, source: str) -> list[str]:
        """Scan nodes cannot read a system column, so the first branch gets a Gather node."""
        branches = [
            f"SELECT count(ctid) FROM {self.get_keyed_table().name}",
            f"SELECT count(*) FROM {source} AND t0.id > {self.rng.choice(STABLE_NUMBERS)}",
        ]
        sql = " UNION ALL ".join(self.rng.sample(branches, 2))
        return [PARALLEL_SETTINGS_SQL, f"CREATE TABLE report AS {sql}", "TABLE report"]

    def generate_script(self, kind: str, table: Table) -> Script:
        self.allows_errors = self.uses_parameters = False
        generate_statements = {
            "expressions over a group key": self.generate_key_expressions,
            "sorted rollup": self.generate_sorted_rollup,
            "sorted view": self.generate_sorted_view,
            "CTE with ties": self.generate_cte_with_ties,
            "volatile function": self.generate_volatile_calls,
            "parallel write": self.generate_parallel_write,
        }[kind]
        return Script(kind, generate_statements(self.generate_filtered_table(table)))


def generate_scripts(
    rng: random.Random, tables: list[Table], keyed_table: Table, large_table: Table | None
) -> list[Script]:
    """Returns scripts of every kind. `tables` have no index, which could save volatile calls."""
    targets = [
        *[("expressions over a group key", keyed_table)] * 3,
        ("expressions over a group key", rng.choice(tables)),
        ("sorted rollup", rng.choice(tables)),
        ("sorted view", rng.choice(tables)),
        # Only a table that several threads read has ties that differ between evaluations.
        *[("CTE with ties", large_table or rng.choice(tables))] * 2,
        *[("volatile function", table) for table in tables],
        ("parallel write", rng.choice(tables)),
    ]
    return [ScriptGenerator(rng, [keyed_table]).generate_script(*target) for target in targets]
