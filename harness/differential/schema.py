"""Column types with their edge values, and random tables and statements over them."""

import random
from dataclasses import dataclass, field


@dataclass(frozen=True)
class ColumnType:
    name: str
    # Expressions of one family can be compared with each other.
    family: str
    common_values: tuple[str, ...]
    edge_values: tuple[str, ...] = ()
    # Whether equal values always print identically. 1.0 and 1.00, or 0 and -0, do not.
    is_canonical: bool = True
    # Types to which ALTER COLUMN can convert every value.
    wider_type_names: tuple[str, ...] = ()

    def generate_text(self, rng: random.Random, edge_rate: float) -> str:
        is_edge = self.edge_values and rng.random() < edge_rate
        return rng.choice(self.edge_values if is_edge else self.common_values)

    def generate_literal(self, rng: random.Random, edge_rate: float) -> str:
        text = self.generate_text(rng, edge_rate).replace("'", "''")
        return f"'{text}'::{self.name}"


def split_words(text: str) -> tuple[str, ...]:
    return tuple(text.split())


INTEGERS = split_words("-7 -1 0 1 2 3 5 10 30 100")
DECIMALS = split_words("0 1 -1 1.5 2.25 -0.05 10.10 99.99 0.01 3 1234.56")
FLOATS = split_words("0 1 -1 0.5 8 8.1 1e-3 2.5 100")
FLOAT_EDGES = split_words("NaN Infinity -Infinity -0 3e38 1e-37")
TEXTS = ("", "a", "A", "ab", "abc", "b", "a%", "a_c", "é", "a ", "TX", "B", "1-a")
TEXT_EDGES = ("a\\b", "日本語", "it's", "\U0001f600a", "z" * 20, "İßǅΣẞÉ", " a,b,,c ")
PADDED_TEXTS = ("", "a", "a ", " a", "abc", "é", "日本", "B", "a\t")
DATES = split_words("2024-02-29 2024-03-10 2023-12-31 2000-01-01 1999-12-31 2026-11-01")
DATE_EDGES = ("infinity", "-infinity", "0001-01-01", "0044-03-15 BC", "4713-01-01 BC", "9999-12-31")
# These include daylight saving transitions in New York, Berlin and Sao Paulo.
TIMES = (
    "2024-03-10 06:59:59.999999+00",
    "2024-03-10 07:00:00+00",
    "2024-11-03 05:30:00+00",
    "2024-11-03 06:30:00+00",
    "2024-10-27 00:30:00+00",
    "2018-11-04 03:00:00+00",
    "2023-12-31 23:59:59.5+00",
    "1999-12-31 23:59:59.999999+00",
    "2024-02-29 00:00:00+00",
)
TIME_EDGES = (
    *DATE_EDGES[:4],
    "1883-11-18 16:59:00+00",
    "2299-07-01 12:00+00",
    "2600-03-09 12:00+00",
    "9999-07-01 03:30+00",
    "2011-12-30 10:00+00",
)
INTERVALS = ("1 day", "24 hours", "-1 mon 3 hours", "1 mon", "30 days", "1 year 0.5 s", "0")
INTERVAL_EDGES = ("infinity", "-infinity", "178000000 years", "-2147483648 days")
DOCUMENTS = (
    "{}",
    '[1, 2.0, "a"]',
    '{"a": null}',
    '{"a": 1, "b": "12"}',
    '{"a": 1.0}',
    '{"b": {"a": [1, {"b": true}], "é": -0.50}, "a": "a"}',
    '{"b": {"a": [{}]}}',
    '"a"',
    "1",
    "[[1], false]",
)
DOCUMENT_EDGES = (
    r'{"a": ["\"\\\n\u0001/", 1e30]}',
    "[]",
    "null",
    # A container stores every 32nd offset, and this one is compressed.
    str([*range(70), "b" * 3000, 2.5]).replace("'", '"'),
)

COLUMN_TYPES = (
    ColumnType("int2", "integer", INTEGERS, ("32767", "-32768"), True, ("int8", "numeric")),
    ColumnType(
        "int4", "integer", INTEGERS, ("2147483647", "-2147483648", "65536"), True, ("int8",)
    ),
    ColumnType("int8", "integer", INTEGERS, (str(2**63 - 1), str(-(2**63)), str(2**32))),
    ColumnType("small_count", "integer", INTEGERS, (), True, ("int4",)),
    ColumnType(
        "numeric(14,2)",
        "numeric",
        DECIMALS,
        ("999999999999.99", "-999999999999.99", "NaN"),
        True,
        ("numeric(20,2)", "numeric"),
    ),
    ColumnType("numeric(20,2)", "numeric", DECIMALS, ("9" * 18 + ".99", "-92233720368547758.09")),
    ColumnType(
        "numeric(38,10)", "numeric", DECIMALS, ("9" * 28 + "." + "9" * 10, "1e-10", "-1e20")
    ),
    ColumnType("numeric(5,-1)", "numeric", DECIMALS, ("999990",)),
    ColumnType(
        "numeric",
        "numeric",
        (*DECIMALS, "1.0", "1.000", "0.00"),
        split_words("NaN Infinity -Infinity 1e50 1e-40 0.333333333333333333333 1e19"),
        False,
    ),
    ColumnType("float4", "float", FLOATS, FLOAT_EDGES, False, ("float8",)),
    ColumnType("float8", "float", FLOATS, (*FLOAT_EDGES, "1.7e308", "5e-324"), False),
    ColumnType("bool", "bool", ("true", "false")),
    ColumnType("text", "text", TEXTS, (*TEXT_EDGES, "m" * 126, "m" * 127, "long" * 2000)),
    ColumnType("varchar(20)", "text", TEXTS, TEXT_EDGES, True, ("text",)),
    ColumnType("date", "date", DATES, (*DATE_EDGES, "5874897-12-31")),
    ColumnType("timestamp", "timestamp", TIMES, (*TIME_EDGES, "294276-12-31 23:59:59.999999")),
    ColumnType("timestamptz", "timestamptz", TIMES, TIME_EDGES),
    ColumnType("char(3)", "char", PADDED_TEXTS),
    ColumnType("char(5)", "char", PADDED_TEXTS, ("abcde",)),
    ColumnType("bpchar", "char", PADDED_TEXTS, ("abc     ", "abcdef"), False),
    ColumnType("uuid", "uuid", ("0" * 32, "f" * 32, "0123456789abcdef" * 2)),
    ColumnType("jsonb", "jsonb", DOCUMENTS, DOCUMENT_EDGES),
    ColumnType("int4[]", "opaque", ("{}", "{1,NULL}", "{{1},{2}}")),
    ColumnType("interval", "interval", INTERVALS, INTERVAL_EDGES, False),
    ColumnType("time", "time", ("00:00", "12:30", "23:59:59.999999", "24:00")),
    ColumnType("bytea", "opaque", ("", "\\x00ff")),
    ColumnType("mood", "enum", ("sad", "calm", "happy")),
    ColumnType("name", "opaque", ("a", "n" * 63)),
    ColumnType('"char"', "opaque", ("a", "\\377")),
    ColumnType("oid", "opaque", ("0", "4294967295")),
)
TYPES_BY_NAME = {column_type.name: column_type for column_type in COLUMN_TYPES}
TYPE_WEIGHTS = [
    1 if column_type.family in ("opaque", "char") else 3 for column_type in COLUMN_TYPES
]
# The options of CREATE DATABASE for each database of the tests.
DATABASE_LOCALES = {
    "builtin_locale": "LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8'",
    "libc_locale": "LOCALE_PROVIDER libc LOCALE 'en_US.UTF-8'",
    "icu_locale": "LOCALE_PROVIDER icu ICU_LOCALE 'en-US'",
    "turkish_locale": "LOCALE_PROVIDER libc LOCALE 'tr_TR.UTF-8'",
}
CREATE_TYPES_SQL = """
    CREATE TYPE mood AS ENUM ('happy');
    ALTER TYPE mood ADD VALUE 'sad' BEFORE 'happy';
    ALTER TYPE mood ADD VALUE 'calm' AFTER 'sad';
    CREATE DOMAIN small_count AS int4 CHECK (VALUE < 1000);
    CREATE FUNCTION is_listed(int4) RETURNS bool LANGUAGE plpgsql STABLE
    AS 'BEGIN RETURN $1 % 11 <> 3; END'
"""


def choose_type(rng: random.Random) -> ColumnType:
    return rng.choices(COLUMN_TYPES, TYPE_WEIGHTS)[0]


@dataclass
class Table:
    """A table with a column `id` that no statement drops, and random other columns."""

    name: str
    rng: random.Random
    # Many tables have no edge values or NULLs, since scan nodes encode such columns differently.
    edge_rate: float
    null_rate: float
    columns: dict[str, ColumnType] = field(default_factory=dict)
    added_column_count: int = 0
    next_id: int = 0

    def add_column(self) -> str:
        self.added_column_count += 1
        name = f"c{self.added_column_count}"
        self.columns[name] = choose_type(self.rng)
        return name

    def generate_value(self, column_type: ColumnType) -> str:
        if self.rng.random() < self.null_rate:
            return f"NULL::{column_type.name}"
        return column_type.generate_literal(self.rng, self.edge_rate)

    def generate_create(self) -> str:
        for _ in range(self.rng.randint(4, 12)):
            self.add_column()
        columns = ", ".join(f"{name} {kind.name}" for name, kind in self.columns.items())
        create = f"CREATE TABLE {self.name} (id int4, {columns})"
        if self.rng.random() < 0.75:
            return f"{create} WITH (fillfactor = {self.rng.choice([10, 70, 100])})"
        # The second partition has other attribute numbers than its parent.
        return f"""
            {create} PARTITION BY RANGE (id);
            CREATE TABLE {self.name}_low PARTITION OF {self.name} FOR VALUES FROM (0) TO (20);
            CREATE TABLE {self.name}_high (unused text, {columns}, id int4);
            ALTER TABLE {self.name}_high DROP unused;
            ALTER TABLE {self.name} ATTACH PARTITION {self.name}_high DEFAULT
        """

    def generate_insert(self, row_count: int) -> str:
        """Each column cycles through a few random values, with its own period."""
        values = []
        for column_type in self.columns.values():
            period = self.rng.choice([1, 2, 3, 5, 7, 11, 13])
            branches = (f"WHEN {n} THEN {self.generate_value(column_type)}" for n in range(period))
            values.append(f"CASE n % {period} {' '.join(branches)} END")
        first_id, self.next_id = self.next_id, self.next_id + row_count
        return (
            f"INSERT INTO {self.name} (id, {', '.join(self.columns)}) SELECT n, {', '.join(values)}"
            f" FROM generate_series({first_id}, {self.next_id - 1}) n"
        )

    def generate_write(self) -> str:
        divisor = self.rng.choice([2, 3, 7, 50])
        condition = f"id % {divisor} = {self.rng.randrange(divisor)}"
        name, column_type = self.rng.choice(list(self.columns.items()))
        update = f"UPDATE {self.name} SET {name} = {self.generate_value(column_type)}"
        return self.rng.choice(
            [
                self.generate_insert(self.rng.choice([1, 10, 100])),
                f"{update} WHERE {condition}",
                f"UPDATE {self.name} SET id = id + 7 WHERE {condition}",
                f"DELETE FROM {self.name} WHERE {condition}",
                f"SELECT FROM {self.name} WHERE {condition} FOR SHARE",
            ]
        )

    def generate_schema_change(self) -> str:
        alter = f"ALTER TABLE {self.name}"
        name, column_type = self.rng.choice(list(self.columns.items()))
        choice = self.rng.random()
        if choice < 0.25 and column_type.wider_type_names:
            self.columns[name] = TYPES_BY_NAME[self.rng.choice(column_type.wider_type_names)]
            return f"{alter} ALTER {name} DROP DEFAULT, ALTER {name} TYPE {self.columns[name].name}"
        if choice < 0.4 and len(self.columns) > 2:
            del self.columns[name]
            return f"{alter} DROP {name}"
        if choice < 0.5:
            discarded_type = choose_type(self.rng)
            return f"""
                BEGIN; {alter} ADD discarded {discarded_type.name};
                UPDATE {self.name} SET discarded = {self.generate_value(discarded_type)}; ROLLBACK
            """
        if choice < 0.55:
            return f"TRUNCATE {self.name}; {self.generate_insert(50)}"
        if choice < 0.6:
            return f"VACUUM FULL {self.name}"
        name = self.add_column()
        column_type = self.columns[name]
        return f"{alter} ADD {name} {column_type.name} DEFAULT {self.generate_value(column_type)}"
