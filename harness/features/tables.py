"""Tables that each have one writing session, whose every commit the model predicts."""

import time
from collections import Counter
from dataclasses import dataclass, field, replace
from itertools import count
from random import Random

from harness.cluster import Connection, Row
from harness.features.steps import (
    BASE_COLUMNS,
    COLUMN_STEPS,
    PAGE_COPYING_STEPS,
    PARTITION_COUNT,
    RELOADING_STEPS,
    ROW_STEPS,
    Editor,
    Step,
    TableState,
)

COLUMNS = "id int NOT NULL, bucket int, amount bigint, body text"


@dataclass
class ModelTable:
    """Each transaction stores a new number in the table NAME_version, and its state in `states`.

    So any snapshot names the state that it must see, also after a commit with an unknown outcome.
    """

    name: str
    definition: str
    row_steps: list[Step]
    schema_steps: list[Step]
    # Whether `VACUUM FULL` and `CLUSTER` run on it.
    is_rewritten: bool = False
    has_view: bool = False
    schema_step_probability: float = 0.1
    states: dict[int, TableState] = field(default_factory=lambda: {0: TableState()})
    version_numbers: "count[int]" = field(default_factory=lambda: count(1))

    def create(self, connection: Connection) -> None:
        connection.execute(self.definition.format(name=self.name, columns=COLUMNS))
        connection.execute(f"CREATE TABLE {self.name}_version AS SELECT 0 AS number")

    def can_change_relfilenode(self) -> bool:
        return self.is_rewritten or self.has_view or bool(self.schema_steps)

    def copy(self) -> "ModelTable":
        return replace(self, states=dict(self.states))

    def read_state(self, connection: Connection) -> TableState:
        [(number,)] = connection.execute(f"SELECT number FROM {self.name}_version")
        return self.states[number]

    def run_transaction(self, connection: Connection, random: Random, counts: Counter[str]) -> None:
        self.finish_prepared_transaction(connection, random)
        editor = Editor(connection, random, self.name, self.read_state(connection).copy())
        connection.execute("BEGIN")
        self.run_steps(editor, counts, depth=0)
        number = next(self.version_numbers)
        self.states[number] = editor.state
        connection.execute(f"UPDATE {self.name}_version SET number = {number}")
        endings = ["COMMIT", "COMMIT", "COMMIT", "ROLLBACK"]
        if not editor.has_used_temporary_table:
            endings += [f"PREPARE TRANSACTION '{self.name}'"] * 2
        ending = random.choice(endings)
        time.sleep(random.choice([0, 0, 0, 0.02, 0.2]))
        connection.execute(ending)
        counts[ending.split()[0]] += 1
        if ending.startswith("PREPARE"):
            time.sleep(random.choice([0, 0, 0.2]))
            self.finish_prepared_transaction(connection, random)

    def run_steps(self, editor: Editor, counts: Counter[str], depth: int) -> None:
        random = editor.random
        for _ in range(random.randint(1, 3)):
            if depth < 2 and random.random() < 0.3:
                saved_state = editor.state.copy()
                editor.execute("SAVEPOINT step")
                self.run_steps(editor, counts, depth + 1)
                if random.random() < 0.5:
                    editor.execute("ROLLBACK TO step")
                    editor.state = saved_state
                editor.execute("RELEASE step")
            else:
                is_schema_step = (
                    self.schema_steps and random.random() < self.schema_step_probability
                )
                step = random.choice(self.schema_steps if is_schema_step else self.row_steps)
                step(editor)
                counts[step.__name__] += 1

    def finish_prepared_transaction(self, connection: Connection, random: Random) -> None:
        query = "SELECT FROM pg_prepared_xacts WHERE gid = %s"
        if connection.execute(query, [self.name]).rowcount:
            action = random.choice(["COMMIT", "COMMIT", "ROLLBACK"])
            connection.execute(f"{action} PREPARED '{self.name}'")

    def list_expected_results(self, state: TableState) -> dict[str, list[Row]]:
        """Returns the rows of each query, ordered by their first column."""
        columns = [*BASE_COLUMNS, *state.added_columns]
        rows = [row for _, row in sorted(state.rows.items())]
        totals = []
        for bucket in sorted({row["bucket"] for row in rows}):
            amounts = [row["amount"] for row in rows if row["bucket"] == bucket]
            totals.append((bucket, len(amounts), sum(filter(None, amounts))))
        totals_query = f"SELECT bucket, count(*), sum(coalesce(amount, 0)) FROM {self.name}"
        results: dict[str, list[Row]] = {
            f"SELECT * FROM {self.name}": [tuple(row[name] for name in columns) for row in rows],
            f"{totals_query} GROUP BY 1": totals,
        }
        if self.has_view:
            results[f"SELECT * FROM {self.name}_counts"] = sorted(state.bucket_counts.items())
        return results


KEYED = "CREATE TABLE {name} ({columns}, PRIMARY KEY (id))"
KEYED_STEPS = [*ROW_STEPS, Editor.upsert_rows]
KEYLESS = "CREATE TABLE {name} ({columns})"
PARTITIONED = "CREATE TABLE {name} ({columns}) PARTITION BY LIST (bucket);" + "".join(
    f"CREATE TABLE {{name}}_{bucket} PARTITION OF {{name}} FOR VALUES IN ({bucket});"
    for bucket in range(PARTITION_COUNT)
)
WITH_VIEW = f"""{KEYLESS};
    CREATE MATERIALIZED VIEW {{name}}_counts AS SELECT bucket, count(*) FROM {{name}} GROUP BY 1;
    CREATE UNIQUE INDEX ON {{name}}_counts (bucket)"""


def build_tables() -> list[ModelTable]:
    partition_steps: list[Step] = [*[Editor.toggle_partition] * 3, Editor.truncate_table]
    return [
        ModelTable("keyed", KEYED, KEYED_STEPS, []),
        ModelTable("keyless", WITH_VIEW, [*ROW_STEPS, Editor.refresh_view], [], has_view=True),
        ModelTable("altered", KEYED, KEYED_STEPS, COLUMN_STEPS * 2),
        ModelTable("reloaded", KEYLESS, ROW_STEPS, COLUMN_STEPS + RELOADING_STEPS * 2),
        ModelTable("partitioned", PARTITIONED, ROW_STEPS, partition_steps),
        ModelTable(
            "rewritten", KEYED, KEYED_STEPS, COLUMN_STEPS + PAGE_COPYING_STEPS, is_rewritten=True
        ),
    ]


def build_template_table() -> ModelTable:
    return ModelTable("copied", KEYED, KEYED_STEPS, COLUMN_STEPS, is_rewritten=True)
