-- Each column whose type contains a type with an inexact text form, and the condition that is
-- true for a row in which the copy would change such a value.
WITH RECURSIVE domains (type_oid, ancestor_oid) AS (
    SELECT oid, typbasetype FROM pg_type WHERE typtype = 'd'
    UNION ALL
    SELECT type_oid, typbasetype FROM domains JOIN pg_type ON oid = ancestor_oid WHERE typtype = 'd'
), components (type_oid, component_oid, expression) AS (
    -- A cast to another domain would run its constraints as the superuser.
    SELECT type_oid, oid, format('value::%s', format_type(oid, -1))
    FROM domains JOIN pg_type ON oid = ancestor_oid WHERE typtype <> 'd'
    UNION ALL
    SELECT typarray, oid, 'unnest(value)' FROM pg_type WHERE typarray <> 0
    UNION ALL
    SELECT reltype, atttypid, format('(value).%I', attname)
    FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid WHERE reltype <> 0 AND attnum > 0 AND NOT attisdropped
    UNION ALL
    SELECT rngtypid, rngsubtype, unnest(ARRAY['lower(value)', 'upper(value)']) FROM pg_range
    UNION ALL
    SELECT rngmultitypid, rngtypid, 'unnest(value)' FROM pg_range
), base_types (type_oid, condition) AS (
    SELECT oid, format(CASE
        WHEN oid = 'xml'::regtype THEN 'value::text <> format(''%%s'', value)'
        -- Arrays are compared by the default operator class, whatever its schema is.
        WHEN oid IN (SELECT opcintype FROM pg_opclass JOIN pg_am ON pg_am.oid = opcmethod
                WHERE opcdefault AND amname IN ('btree', 'hash')) AND typarray <> 0
            THEN 'ARRAY[value] <> ARRAY[format(''%%s'', value)::%s]'
        ELSE 'record_image_ne(ROW(value), ROW(format(''%%s'', value)::%s))' END, format_type(oid, -1))
    FROM pg_type WHERE oid IN ('xml'::regtype, 'tsquery'::regtype, 'jsonpath'::regtype)
        OR oid >= 16384 AND typtype = 'b'
        -- The text of an extension's type counts as inexact unless its output function is listed.
        AND typoutput::oid NOT IN (SELECT oid FROM pg_proc WHERE prosrc IN ('array_out', 'textout', 'hstore_out',
            'cube_out', 'ltree_out', 'lquery_out', 'ltxtq_out', 'bqarr_out', 'vector_out', 'halfvec_out', 'sparsevec_out'))
), number_accessors (condition) AS (
    SELECT $$regexp_replace(value::text, '"([^"\\]|\\.)*"', '""', 'g') ~ '[0-9](\.[^0-9]|[?[])'$$
), paths (type_oid, base_oid, expressions) AS (
    SELECT type_oid, type_oid, '{}'::text[] COLLATE "C" FROM base_types
    UNION ALL
    SELECT components.type_oid, base_oid, expression || expressions
    FROM paths JOIN components ON component_oid = paths.type_oid
)
SELECT attrelid::int8 AS table_oid, quote_ident(attname) AS name, format_type(atttypid, atttypmod) AS type_name,
    format_type(base_oid, -1) AS base_type_name, expressions, tests_old_syntax,
    -- A generated value is not copied, so its text need not parse. It then counts as inexact.
    CASE WHEN attgenerated <> '' AND base_oid = 'jsonpath'::regtype THEN format('CASE WHEN %s %s THEN true ELSE %s END',
        (TABLE number_accessors), CASE WHEN current_setting('server_version_num')::int >= 160000
            THEN 'OR NOT pg_input_is_valid(value::text, ''jsonpath'')' END, condition)
        ELSE condition END AS condition,
    attgenerated <> '' AS is_generated
FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid JOIN paths ON type_oid = atttypid
JOIN (
    SELECT *, false AS tests_old_syntax FROM base_types
    UNION ALL
    SELECT 'jsonpath'::regtype, condition, true FROM number_accessors
    WHERE current_setting('server_version_num')::int < 150000
) conditions ON conditions.type_oid = base_oid
WHERE relkind = 'r' AND attnum > 0 AND NOT attisdropped ORDER BY attrelid, attnum, expressions, tests_old_syntax
