"""Templates of function calls. A field such as `{text}` stands for an operand of that family."""

NEGATIVE_ROOT = "2201F"
NEGATIVE_LENGTH = "22011"
INVALID_PARAMETER = "22023"
INVALID_LOGARITHM = "2201E"
INVALID_BUCKET = "2201G"
INVALID_TEXT = "22P02"
VALUE_OUT_OF_RANGE = "22003"
DATETIME_OVERFLOW = "22008"
DIVISION_BY_ZERO = "22012"

# Unlike a column, this has many distinct values. It is between 0 and 10.
RATE = "(0.001 * (1 + abs(hashint8({integer}) % 9999)))"
# PostgreSQL needs seconds for the powers of extreme values.
BOUNDED = "least(greatest({numeric}, -40), 40)"

# For each result family, the templates with the errors that they can raise.
CALL_TEMPLATES: dict[str, list[tuple[str, ...]]] = {
    "integer": [
        ("abs({integer})", VALUE_OUT_OF_RANGE),
        ("({float})::int4", VALUE_OUT_OF_RANGE),
        ("({float})::int8", VALUE_OUT_OF_RANGE),
        ("({bool})::int4",),
        ("length({text})",),
        *((f"({{integer}} {operator} {{integer}})",) for operator in "&|"),
        ("width_bucket({numeric} / 3, 20, -0.5, 41)", INVALID_BUCKET),
        (f"width_bucket({RATE} / 7, 0, 1, 10)",),
        ("width_bucket({numeric}, -10, 1000.5, 7)", INVALID_BUCKET),
        ("width_bucket({float}, 0, 100, 30)", INVALID_BUCKET),
        ("array_position(ARRAY[{text}, {text}], {text})",),
        ("num_nulls({date}, {jsonb})",),
        ("strpos({text}, {text})",),
        ("({date} - {date})", DATETIME_OVERFLOW),
        ("({integer})::text::int2", VALUE_OUT_OF_RANGE),
        ("({jsonb} ->> 'b')::int4", INVALID_TEXT),
    ],
    "numeric": [
        ("abs({numeric})",),
        ("floor({numeric})",),
        ("ceil({numeric})",),
        ("trim_scale({numeric})",),
        ("round({numeric} * {numeric} / 36500, 2)",),
        ("floor({numeric} / 8 - {integer})",),
        *((f"extract({field} FROM {{interval}})",) for field in ("day", "month", "year")),
        (f"({{numeric}} * ({RATE} / 100) / 365)",),
        (f"({{numeric}} / {RATE} * ({{numeric}} / 7))",),
        (f"({{numeric}} / (1 + {RATE} / 1200))",),
        (f"({{numeric}} / 3 % ({RATE} / 7))",),
        ("({numeric} / 12)",),
        ("({numeric} / 100 / 365)",),
        (f"log({RATE} * 7)",),
        ("log({numeric}, {numeric})", INVALID_LOGARITHM, DIVISION_BY_ZERO),
        ("sign({numeric})",),
        ("extract(epoch FROM {timestamp} - {timestamp})", DATETIME_OVERFLOW),
        ("extract(epoch FROM {timestamptz} - {timestamptz})", DATETIME_OVERFLOW),
        ("div({numeric}, {numeric})", DIVISION_BY_ZERO),
        ("sqrt({numeric})", NEGATIVE_ROOT),
        (f"sqrt(abs({{numeric}}) * {RATE})",),
        ("ln({numeric})", INVALID_LOGARITHM),
        (f"ln(abs({{numeric}}) + {RATE})",),
        (f"exp({BOUNDED} - {RATE})",),
        ("power({numeric}, {small})", NEGATIVE_ROOT),
        (f"power({BOUNDED}, {RATE})", NEGATIVE_ROOT),
        (f"((1 + {RATE} / 1200) ^ {BOUNDED})",),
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
        ("power({float}, {small})", NEGATIVE_ROOT, VALUE_OUT_OF_RANGE),
        *((f"{name}({{float}})", INVALID_LOGARITHM) for name in ("ln", "log")),
        ("exp({float})", VALUE_OUT_OF_RANGE),
        (f"({RATE} / 7)::float8",),
        ("date_part('month', {interval})",),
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
        ("({enum})::text",),
        ("initcap({text})",),
        ("concat({text}, '-', {timestamptz}, {bool})",),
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
        ("({jsonb} = {jsonb})",),
        ("({timestamp} < {timestamptz})",),
        ("({jsonb} @> {jsonb})",),
        ("({interval} < {interval})",),
        ("({interval} = {interval})",),
    ],
    "date": [("({date} + {small})", DATETIME_OVERFLOW), ("({date} - {small})", DATETIME_OVERFLOW)],
    "timestamp": [
        *(
            (f"({{{family}}} {operator} {{interval}})", DATETIME_OVERFLOW)
            for family in ("date", "timestamp")
            for operator in "+-"
        ),
        ("date_bin({stride}, {timestamp}, timestamp '2024-01-01 00:00:07')", DATETIME_OVERFLOW),
    ],
    "timestamptz": [
        *((f"({{timestamptz}} {operator} {{interval}})", DATETIME_OVERFLOW) for operator in "+-"),
        ("date_bin({stride}, {timestamptz}, timestamptz '1990-06-01 UTC')", DATETIME_OVERFLOW),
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
    "stride": ("'15 days'", "'1 hour'", "'0.25 s'"),
    "key": ("'a'", "'b'", "'é'", "0", "1", "(-1)", "40"),
    "path": ("'{a}'", "'{b,a}'", "'{b,a,-1,b}'", "'{0}'", "'{0,0}'", "'{b,é}'", "'{a,NULL}'"),
    "regex": ("'^a'", "'b|X$'", "'^[a-c]{2,3}$'", r"'[^\d,]+c'", "'^(?:ab?)*.$'", "'é'", "''"),
    "format": ("'FMDay, DD Mon YY'", "'IYYY-\"W\"IW-ID'", "'hh12:mi:ss.ms AM'", "'MONTH DDD'"),
    "pattern": ("'A%'", "'%É%'", "'_'", "'i%'", "'%σß_'", "'tx'"),
}
