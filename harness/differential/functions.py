"""Templates of function calls. A field such as `{text}` stands for an operand of that family."""

NEGATIVE_ROOT = "2201F"
NEGATIVE_LENGTH = "22011"
INVALID_PARAMETER = "22023"
INVALID_TEXT = "22P02"
VALUE_OUT_OF_RANGE = "22003"
DATETIME_OVERFLOW = "22008"

# For each result family, the templates with the errors that they can raise.
CALL_TEMPLATES: dict[str, list[tuple[str, ...]]] = {
    "integer": [
        ("abs({integer})", VALUE_OUT_OF_RANGE),
        ("({float})::int4", VALUE_OUT_OF_RANGE),
        ("({float})::int8", VALUE_OUT_OF_RANGE),
        ("({bool})::int4",),
        ("length({text})",),
        ("strpos({text}, {text})",),
        ("({date} - {date})", DATETIME_OVERFLOW),
        ("({integer})::text::int2", VALUE_OUT_OF_RANGE),
        ("({jsonb} ->> 'b')::int4", INVALID_TEXT),
    ],
    "numeric": [
        ("abs({numeric})",),
        ("floor({numeric})",),
        ("ceil({numeric})",),
        ("trunc({numeric})",),
        ("trunc({numeric}, {small})",),
        ("({numeric})::numeric(6, 1)", VALUE_OUT_OF_RANGE),
        ("({numeric})::numeric(20, -1)", VALUE_OUT_OF_RANGE),
        ("({float})::numeric",),
        ("({numeric})::text::numeric",),
        *((f"extract(epoch FROM {{{family}}})",) for family in ("date", "interval")),
        *((f"extract({field} FROM {{date}})",) for field in ("week", "isodow")),
        *((f"extract({field} FROM {{timestamp}})",) for field in ("epoch", "dow")),
        *((f"extract({field} FROM {{timestamptz}})",) for field in ("epoch", "doy", "week")),
    ],
    "float": [
        *((f"{name}({{float}})",) for name in ("abs", "floor", "ceil", "trunc", "round")),
        ("sqrt({float})", NEGATIVE_ROOT),
        ("({numeric})::float8", VALUE_OUT_OF_RANGE),
        ("({numeric})::float4", VALUE_OUT_OF_RANGE),
        ("({float})::float4", VALUE_OUT_OF_RANGE),
        ("({integer})::float4",),
        ("date_part('year', {timestamptz})",),
        ("date_part('dow', {timestamp})",),
    ],
    "text": [
        *((f"{name}({{text}})",) for name in ("lower", "upper", "btrim")),
        ("({text} || {text})",),
        ("({char})::text",),
        ("to_char({timestamp}, 'YYYYMM/Q')",),
        ("to_char({timestamptz}, 'DD.MM.YYYY HH24:MI:SS')",),
        ("to_char({timestamptz}, {format})",),
        ("({jsonb} #>> {path})",),
        ("substr({text}, {small})",),
        ("substring({text} FROM {small} FOR {small})", NEGATIVE_LENGTH),
        ("left({text}, {small})",),
        ("right({text}, {small})",),
        ("ltrim({text}, {text})",),
        ("rtrim({text}, {text})",),
        ("replace({text}, {text}, 'é')",),
        ("split_part({text}, {text}, {small})", INVALID_PARAMETER),
        ("({integer})::text",),
        ("({numeric})::text",),
        ("({jsonb} ->> {key})",),
    ],
    "bool": [
        ("starts_with({text}, {text})",),
        ("({text} ILIKE {pattern})",),
        ("({text} NOT ILIKE {pattern})",),
        ("({char} LIKE {pattern})",),
        *((f"({{text}} {operator} {{regex}})",) for operator in ("~", "!~", "~*")),
        ("({text} SIMILAR TO {pattern})",),
        ("({jsonb} ? 'a')",),
        ("({jsonb} @> {jsonb})",),
        ("({interval} < {interval})",),
        ("({interval} = {interval})",),
    ],
    "date": [("({date} + {small})", DATETIME_OVERFLOW), ("({date} - {small})", DATETIME_OVERFLOW)],
    "timestamp": [
        (f"({{{family}}} {operator} {{interval}})", DATETIME_OVERFLOW)
        for family in ("date", "timestamp")
        for operator in "+-"
    ],
    "timestamptz": [
        (f"({{timestamptz}} {operator} {{interval}})", DATETIME_OVERFLOW) for operator in "+-"
    ],
    "interval": [
        (f"({{{family}}} - {{{family}}})", DATETIME_OVERFLOW)
        for family in ("timestamp", "timestamptz")
    ],
    "jsonb": [("({jsonb} -> {key})",), ("({jsonb} #> {path})",)],
}
# The fields that stand for a literal.
LITERALS = {
    "small": ("(-2)", "(-1)", "0", "1", "1", "2", "3"),
    "key": ("'a'", "'b'", "'é'", "0", "1", "(-1)", "40"),
    "path": ("'{a}'", "'{b,a}'", "'{b,a,-1,b}'", "'{0}'", "'{0,0}'", "'{b,é}'", "'{a,NULL}'"),
    "regex": ("'^a'", "'b|X$'", "'^[a-c]{2,3}$'", r"'[^\d,]+c'", "'^(?:ab?)*.$'", "'é'", "''"),
    "format": ("'FMDay, DD Mon YY'", "'IYYY-\"W\"IW-ID'", "'hh12:mi:ss.ms AM'", "'MONTH DDD'"),
    "pattern": ("'A%'", "'%É%'", "'_'", "'i%'", "'%σß_'", "'tx'"),
}
