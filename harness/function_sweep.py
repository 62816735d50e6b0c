"""A call of each built-in immutable or stable function and aggregate of common types."""

import itertools
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

import psycopg

from harness.cluster import Connection
from harness.differential.compare import list_columnar_scans

# The value of each type for a pseudorandom nonnegative integer `n`. Most rarely repeat.
VALUE_EXPRESSIONS = {
    "bool": "n % 2 = 0",
    "int2": "1 + n % 12",
    "int4": "1 + n % 40000",
    "int8": "1 + n",
    "float4": "(1 + n % 999999) / 1e6",
    "float8": "(1 + n % 999999) / 1e6",
    "numeric": "(100 + n % 6000000) * 0.01",
    "text": "'Borrower ' || left(md5(n::text), 12)",
    "varchar": "'a' || n",
    "bpchar": "(n % 1000)::char(4)",
    "bytea": "int8send(n)",
    "date": "date '2015-01-01' + n % 4000",
    "time": "time '00:00' + n % 86400 * interval '1 s'",
    "timestamp": "timestamp '2015-01-01' + n * interval '0.125 s'",
    "timestamptz": "timestamptz '2015-01-01 UTC' + n * interval '0.125 s'",
    "interval": "n % 400 * interval '1 day' + n % 86399 * interval '1 s'",
    "uuid": "md5(n::text)",
    "json": "json_build_object('a', n, 'b', ARRAY[n % 7])",
    "jsonb": "jsonb_build_object('a', n, 'b', ARRAY[n % 7])",
    "_int4": "ARRAY[n % 5, 5 + n % 1000, 2000 + n % 99]",
    "_text": "ARRAY['a', 'v' || n]",
}
POLYMORPHIC_TYPES = {
    **dict.fromkeys(["anyarray", "anycompatiblearray"], "_int4"),
    **dict.fromkeys(["any", "anyelement", "anynonarray", "anycompatible"], "int4"),
}
# For arguments that accept few values, such as units, formats and flags.
LITERALS = {
    "text": ["day", "a", "UTC", "hex", "i", "NFC", "99", "YYYY"],
    "int4": ["1", "2"],
    "int8": ["2"],
    "numeric": ["2"],
    "float8": ["0.5", "2"],
    "interval": ["15 days"],
    "_text": ["{a}"],
    "_int4": ["{2}"],
    "_float8": ["{0.5,0.9}"],
    "jsonpath": ["$.a > 5"],
}
# The `_to_xml` functions read whole schemas.
SELECT_FUNCTIONS = """
    SELECT p.oid::regprocedure::text, proname, coalesce(aggkind::text, ''), aggnumdirectargs,
        provariadic NOT IN (0, '"any"'::regtype),
        ARRAY(SELECT typname::text FROM unnest(proargtypes) WITH ORDINALITY a (oid, n)
              JOIN pg_type USING (oid) ORDER BY n)
    FROM pg_proc p LEFT JOIN pg_aggregate ON aggfnoid = p.oid
    WHERE pronamespace = 'pg_catalog'::regnamespace AND prokind IN ('f', 'a') AND NOT proretset
        AND provolatile <> 'v' AND pronargs > 0 AND proname !~ '_to_xml'
        AND prorettype <> ALL ('{cstring,internal,void}'::regtype[])
    ORDER BY 1"""
SAMPLE_ROW_COUNT = 200
MAX_ATTEMPT_COUNT = 300


@dataclass(frozen=True)
class Call:
    signature: str
    sql: str
    is_aggregate: bool


def create_table(connection: Connection, name: str, row_count: int) -> None:
    """Creates the columns TYPE_0 and TYPE_1 for each type. One value in 50 is NULL."""
    columns = [
        f"(SELECT ({expression})::{type_name} FROM (SELECT hashint8(id * 2 + {index}) & 1073741823)"
        f" seed (n) WHERE (id + {index}) % 50 > 0) AS {type_name}_{index}"
        for type_name, expression in VALUE_EXPRESSIONS.items()
        for index in range(2)
    ]
    connection.execute(
        f"""CREATE TABLE {name} AS SELECT id, {", ".join(columns)}
        FROM generate_series(1::int8, {row_count}) id; ANALYZE {name}""".encode()
    )


def list_candidates(type_name: str, index: int) -> list[str]:
    """Returns expressions for the argument at `index`, the most typical first."""
    columns = [f"{type_name}_{index % 2}"] if type_name in VALUE_EXPRESSIONS else []
    literals = [f"'{text}'::{type_name}" for text in LITERALS.get(type_name, [])]
    is_parameter = index > 0 and type_name in ("text", "_text", "int4", "_int4")
    small_value = f"int2_{index % 2}"
    small_values = {
        **{name: [f"{small_value}::{name}"] for name in ("int4", "int8", "float8", "text")},
        **{
            name: [f"to_{name}({small_value})", f"to_{name}(_int4_0)"] for name in ("json", "jsonb")
        },
    }
    return (literals + columns if is_parameter else columns + literals) + small_values.get(
        type_name, []
    )


def list_spellings(
    name: str, kind: str, direct_count: int, is_variadic: bool, types: list[str]
) -> Iterator[str]:
    candidates = [list_candidates(type_name, index) for index, type_name in enumerate(types)]
    for *arguments, last in itertools.islice(itertools.product(*candidates), MAX_ATTEMPT_COUNT):
        if all(argument.startswith("'") for argument in [*arguments, last]):
            continue
        arguments.append("VARIADIC " * is_variadic + last)
        if kind in ("o", "h"):
            direct, ordered = arguments[:direct_count], arguments[direct_count:]
            direct, ordered = (["7"], arguments) if kind == "h" else (direct, ordered)
            yield f"{name}({', '.join(direct)}) WITHIN GROUP (ORDER BY {', '.join(ordered)})"
        else:
            ordering = " ORDER BY id" * (kind == "n" and "_agg" in name)
            yield f'pg_catalog."{name}"({", ".join(arguments)}{ordering})'


def list_calls(connection: Connection) -> tuple[list[Call], list[str]]:
    """Creates the table `sweep_sample`. Also returns the functions for which no call is valid."""
    connection.execute("DROP TABLE IF EXISTS sweep_sample")
    create_table(connection, "sweep_sample", SAMPLE_ROW_COUNT)

    def is_valid(sql: str) -> bool:
        """Very long results, as of `factorial`, are not typical."""
        query = f"SELECT max(length(v::text)) FROM (SELECT {sql} FROM sweep_sample) results (v)"
        with suppress(psycopg.DatabaseError), connection.transaction():
            connection.execute(
                "SET LOCAL lakeshared.columnar = off; SET LOCAL statement_timeout = '2s'"
            )
            [(length,)] = connection.execute(query.encode(), prepare=False)
            return length is None or length < 20_000
        return False

    calls, skipped_signatures = [], []
    for signature, name, kind, direct_count, is_variadic, types in connection.execute(
        SELECT_FUNCTIONS
    ).fetchall():
        types = [POLYMORPHIC_TYPES.get(type_name, type_name) for type_name in types]
        if set(types) <= {*VALUE_EXPRESSIONS, *LITERALS}:
            spellings = list_spellings(name, kind, direct_count, is_variadic, types)
            if sql := next(filter(is_valid, spellings), None):
                calls.append(Call(signature, sql, is_aggregate=bool(kind)))
            else:
                skipped_signatures.append(signature)
    return calls, skipped_signatures


def find_fallback_reason(connection: Connection, sql: str) -> str | None:
    """Runs the aggregate query `sql`, and returns why scan nodes did not compute all of it."""
    [scan, *_] = list_columnar_scans(connection, sql)
    reason = scan.get("Not Pushed Down") or scan.get("Row Path Reason")
    return str(reason) if reason else None if "Pushed Aggregates" in scan else "no reason is given"
