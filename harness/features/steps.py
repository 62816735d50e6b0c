"""Statements that change a table, each with its effect on a model of that table."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from decimal import Decimal
from random import Random
from typing import Any

from harness.cluster import Connection

ModelRow = dict[str, Any]

TABLESPACE_NAME = "workload_tablespace"
PARTITION_COUNT = 3
TARGET_ROW_COUNT = 1200
MAX_ADDED_COLUMN_COUNT = 4
# Dropped columns count toward PostgreSQL's limit of 1,600.
MAX_COLUMN_NUMBER = 1500
BASE_COLUMNS = ["id", "bucket", "amount", "body"]
VALUE_GENERATORS: dict[str, Callable[[Random], Any]] = {
    "smallint": lambda random: random.randrange(-99, 99),
    "bigint": lambda random: random.getrandbits(62),
    "boolean": lambda random: random.random() < 0.5,
    "float8": lambda random: random.randrange(-999, 999) / 8,
    "numeric(12,2)": lambda random: Decimal(random.randrange(10**6)) / 100,
    "varchar(300)": lambda random: "v" * random.randrange(200),
}
BINARY_CONVERSIONS = {"varchar(300)": "text", "numeric(12,2)": "numeric(16,2)"}
REWRITING_CONVERSIONS = {"smallint": "bigint", "numeric(12,2)": "numeric(16,4)"}


@dataclass(frozen=True)
class AddedColumn:
    type_name: str
    default: Any


@dataclass
class TableState:
    """Row dictionaries are shared between copies, and are replaced instead of modified."""

    rows: dict[int, ModelRow] = field(default_factory=dict)
    added_columns: dict[str, AddedColumn] = field(default_factory=dict)
    column_number: int = 0
    # The rows of the last partition, while it is detached.
    detached_rows: dict[int, ModelRow] | None = None
    # The contents of the materialized view: the row count by bucket.
    bucket_counts: dict[int, int] = field(default_factory=dict)

    def copy(self) -> "TableState":
        return replace(self, rows=dict(self.rows), added_columns=dict(self.added_columns))


def format_literal(value: object) -> str:
    return "NULL" if value is None else f"'{value}'"


@dataclass
class Editor:
    """Applies steps to the table `name` and to `state`, within the caller's transaction."""

    connection: Connection
    random: Random
    name: str
    state: TableState
    # Such a transaction cannot be prepared.
    has_used_temporary_table: bool = False

    def execute(self, sql: str, *parameters: object) -> None:
        self.connection.execute(sql, parameters or None, prepare=False)

    def choose_bucket(self) -> int:
        return self.random.randrange(PARTITION_COUNT - (self.state.detached_rows is not None))

    def generate_body(self) -> str:
        """About one value in 200 is compressed inline, and one in 200 goes to the TOAST table."""
        match self.random.randrange(200):
            case 0:
                return "compressible" * 1000
            case 1:
                return self.random.randbytes(6000).hex()
        return "b" * self.random.randrange(400)

    def generate_rows(self) -> list[list[Any]]:
        first_id = max([0, *self.state.rows, *(self.state.detached_rows or [])]) + 1
        is_small = len(self.state.rows) < TARGET_ROW_COUNT
        return [
            [first_id + index, self.choose_bucket(), index, self.generate_body()]
            for index in range(self.random.randint(1, 400 if is_small else 10))
        ]

    def add_model_rows(self, rows: list[list[Any]]) -> None:
        defaults = {name: column.default for name, column in self.state.added_columns.items()}
        for row in rows:
            self.state.rows[row[0]] = dict(zip(BASE_COLUMNS, row, strict=True)) | defaults

    def update_model_rows(self, ids: list[int], **values: object) -> None:
        for row_id in ids:
            self.state.rows[row_id] = self.state.rows[row_id] | values

    def choose_ids(self) -> list[int]:
        count = min(self.random.choice([1, 5, 50]), len(self.state.rows))
        return self.random.sample(list(self.state.rows), count)

    def choose_added_column(self) -> str | None:
        return self.random.choice(list(self.state.added_columns) or [""]) or None

    def send_rows(self, table: str, rows: list[list[Any]], options: str = "") -> None:
        statement = f"COPY {table} ({', '.join(BASE_COLUMNS)}) FROM STDIN {options}"
        with self.connection.cursor().copy(statement) as copy:
            for row in rows:
                copy.write_row(row)

    def copy_rows(self, options: str = "") -> None:
        rows = self.generate_rows()
        self.send_rows(self.name, rows, options)
        self.add_model_rows(rows)

    def run_with_source(self, rows: list[list[Any]], statement: str) -> None:
        """Runs `statement` while `rows` are in the temporary or unlogged table `{source}`."""
        persistence = self.random.choice(["TEMPORARY", "UNLOGGED"])
        self.has_used_temporary_table |= persistence == "TEMPORARY"
        source = f"{self.name}_{persistence}"
        columns = "id int, bucket int, amount bigint, body text"
        self.execute(f"CREATE {persistence} TABLE IF NOT EXISTS {source} ({columns})")
        self.send_rows(source, rows)
        self.execute(statement.format(source=source))
        self.execute(f"DELETE FROM {source}")

    def insert_rows(self) -> None:
        rows = self.generate_rows()
        self.run_with_source(rows, f"INSERT INTO {self.name} SELECT * FROM {{source}}")
        self.add_model_rows(rows)

    def upsert_rows(self) -> None:
        ids, new_rows = self.choose_ids(), self.generate_rows()
        amount = self.random.getrandbits(40)
        self.run_with_source(
            [[row_id, 0, amount, ""] for row_id in ids] + new_rows,
            f"INSERT INTO {self.name} SELECT * FROM {{source}}"
            " ON CONFLICT (id) DO UPDATE SET amount = excluded.amount",
        )
        self.update_model_rows(ids, amount=amount)
        self.add_model_rows(new_rows)

    def merge_rows(self) -> None:
        ids, new_rows, bucket = self.choose_ids(), self.generate_rows(), self.choose_bucket()
        self.run_with_source(
            [[row_id, bucket, 0, ""] for row_id in ids] + new_rows,
            f"""MERGE INTO {self.name} USING {{source}} s ON {self.name}.id = s.id
            WHEN MATCHED AND s.id % 3 = 0 THEN DELETE
            WHEN MATCHED THEN UPDATE SET bucket = s.bucket
            WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.bucket, s.amount, s.body)""",
        )
        self.update_model_rows(ids, bucket=bucket)
        self.delete_model_rows([row_id for row_id in ids if row_id % 3 == 0])
        self.add_model_rows(new_rows)

    def update_rows(self) -> None:
        """A new bucket moves a row to another partition."""
        values = {"bucket": self.choose_bucket(), "body": self.generate_body(), "amount": None}
        for name, column in self.state.added_columns.items():
            if column.type_name in VALUE_GENERATORS:
                values[name] = VALUE_GENERATORS[column.type_name](self.random)
        name, ids = self.random.choice(list(values)), self.choose_ids()
        value = format_literal(values[name])
        self.execute(f"UPDATE {self.name} SET {name} = {value} WHERE id = ANY (%s)", ids)
        self.update_model_rows(ids, **{name: values[name]})

    def lock_rows(self) -> None:
        """A later update in another subtransaction makes each row's xmax a multixact."""
        strength = self.random.choice(["KEY SHARE", "SHARE", "NO KEY UPDATE"])
        self.execute(f"SELECT FROM {self.name} WHERE id % 3 = 0 FOR {strength}")

    def delete_model_rows(self, ids: list[int]) -> None:
        for row_id in ids:
            del self.state.rows[row_id]

    def delete_rows(self) -> None:
        """Deleting the newest rows lets vacuum truncate the table."""
        ids = self.choose_ids()
        if self.random.random() < 0.2:
            ids = sorted(self.state.rows)[self.random.randrange(TARGET_ROW_COUNT) :]
        self.execute(f"DELETE FROM {self.name} WHERE id = ANY (%s)", ids)
        self.delete_model_rows(ids)

    def add_column(self) -> None:
        state = self.state
        if len(state.added_columns) >= MAX_ADDED_COLUMN_COUNT:
            self.drop_column()
        elif state.column_number < MAX_COLUMN_NUMBER:
            state.column_number += 1
            name, type_name = f"c{state.column_number}", self.random.choice(list(VALUE_GENERATORS))
            default = self.random.choice([None, *[VALUE_GENERATORS[type_name](self.random)] * 2])
            definition = f"{name} {type_name} DEFAULT {format_literal(default)}"
            self.execute(f"ALTER TABLE {self.name} ADD COLUMN {definition}")
            state.added_columns[name] = AddedColumn(type_name, default)
            self.update_model_rows(list(state.rows), **{name: default})

    def drop_column(self) -> None:
        if name := self.choose_added_column():
            self.execute(f"ALTER TABLE {self.name} DROP COLUMN {name}")
            del self.state.added_columns[name]

    def drop_default(self) -> None:
        """Rows that predate the column keep the default that it was added with."""
        if name := self.choose_added_column():
            self.execute(f"ALTER TABLE {self.name} ALTER COLUMN {name} DROP DEFAULT")
            self.state.added_columns[name] = replace(self.state.added_columns[name], default=None)

    def convert_column(self) -> None:
        if name := self.choose_added_column():
            column = self.state.added_columns[name]
            conversions = self.random.choice([BINARY_CONVERSIONS, REWRITING_CONVERSIONS])
            type_name = conversions.get(column.type_name, column.type_name)
            self.execute(f"ALTER TABLE {self.name} ALTER COLUMN {name} TYPE {type_name}")
            self.state.added_columns[name] = replace(column, type_name=type_name)

    def truncate_table(self) -> None:
        """A second truncation in the same subtransaction keeps the relfilenode."""
        self.execute(f"TRUNCATE {self.name}")
        self.state.rows.clear()

    def reload_frozen(self) -> None:
        for _ in range(self.random.randint(1, 2)):
            self.truncate_table()
            self.copy_rows("(FREEZE)")

    def toggle_persistence(self) -> None:
        self.execute(f"ALTER TABLE {self.name} SET UNLOGGED")
        self.update_rows()
        self.execute(f"ALTER TABLE {self.name} SET LOGGED")

    def cluster_table(self) -> None:
        """The new pages hold this transaction's uncommitted inserts and deletes."""
        self.execute(f"CLUSTER {self.name} USING {self.name}_pkey")

    def move_table(self) -> None:
        tablespace = self.random.choice(["pg_default", TABLESPACE_NAME])
        self.execute(f"ALTER TABLE {self.name} SET TABLESPACE {tablespace}")
        self.execute(f"ALTER INDEX {self.name}_pkey SET TABLESPACE {tablespace}")

    def toggle_partition(self) -> None:
        """`ATTACH` alone would not wait for readers, whose snapshots would see the new rows."""
        state, bucket = self.state, PARTITION_COUNT - 1
        partition = f"PARTITION {self.name}_{bucket}"
        self.execute(f"LOCK TABLE {self.name}")
        if state.detached_rows is None:
            self.execute(f"ALTER TABLE {self.name} DETACH {partition}")
            state.detached_rows = {
                row_id: row for row_id, row in state.rows.items() if row["bucket"] == bucket
            }
            self.delete_model_rows(list(state.detached_rows))
        else:
            self.execute(f"ALTER TABLE {self.name} ATTACH {partition} FOR VALUES IN ({bucket})")
            state.rows.update(state.detached_rows)
            state.detached_rows = None

    def refresh_view(self) -> None:
        """Only `CONCURRENTLY` preserves older snapshots, so the other form waits for readers."""
        option = self.random.choice(["CONCURRENTLY", "CONCURRENTLY", ""])
        if option:
            self.has_used_temporary_table = True
        else:
            self.execute(f"LOCK TABLE {self.name}")
        self.execute(f"REFRESH MATERIALIZED VIEW {option} {self.name}_counts")
        buckets = [row["bucket"] for row in self.state.rows.values()]
        self.state.bucket_counts = {bucket: buckets.count(bucket) for bucket in set(buckets)}


def create_tablespace(connection: Connection) -> None:
    connection.execute("SET allow_in_place_tablespaces = on")
    connection.execute(f"CREATE TABLESPACE {TABLESPACE_NAME} LOCATION ''")


Step = Callable[[Editor], None]

ROW_STEPS: list[Step] = [
    Editor.copy_rows,
    Editor.insert_rows,
    Editor.merge_rows,
    Editor.update_rows,
    Editor.update_rows,
    Editor.lock_rows,
    Editor.delete_rows,
]
COLUMN_STEPS: list[Step] = [
    Editor.add_column,
    Editor.add_column,
    Editor.drop_column,
    Editor.drop_default,
    Editor.convert_column,
]
RELOADING_STEPS: list[Step] = [
    Editor.truncate_table,
    Editor.reload_frozen,
    Editor.toggle_persistence,
]
PAGE_COPYING_STEPS: list[Step] = [Editor.cluster_table, Editor.move_table]
