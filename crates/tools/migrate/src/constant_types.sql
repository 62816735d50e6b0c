-- Each type with an inexact text form, each type that contains one, and how its values are stored.
WITH RECURSIVE components (type_oid, kind, position, component_oid, length, alignment) AS (
    SELECT type_oid, kind, 0, oid, typlen, typalign FROM (
        SELECT oid, 'domain', typbasetype FROM pg_type WHERE typtype = 'd'
        UNION ALL SELECT typarray, 'array', oid FROM pg_type WHERE typarray <> 0
        UNION ALL SELECT rngtypid, 'range', rngsubtype FROM pg_range
        UNION ALL SELECT rngmultitypid, 'multirange', rngsubtype FROM pg_range
    ) containers (type_oid, kind, component_oid) JOIN pg_type ON oid = component_oid
    UNION ALL
    -- A dropped attribute has no type, but keeps its length and alignment.
    SELECT reltype, 'composite', attnum, atttypid, attlen, attalign
    FROM pg_class JOIN pg_attribute ON attrelid = pg_class.oid WHERE reltype <> 0 AND attnum > 0
), types (type_oid) AS (
    SELECT oid FROM pg_type WHERE oid IN ('xml'::regtype, 'tsquery'::regtype, 'jsonpath'::regtype)
        OR typoutput::oid IN (SELECT oid FROM pg_proc WHERE prosrc = 'seg_out')
    UNION
    SELECT components.type_oid FROM types JOIN components ON component_oid = types.type_oid
)
SELECT type_oid::int8 AS oid, typlen AS length, coalesce(kind, 'base') AS kind,
    coalesce(json_agg(json_build_object('type_oid', component_oid::int8, 'length', length,
        'alignment', CASE alignment WHEN 'd' THEN 8 WHEN 'i' THEN 4 WHEN 's' THEN 2 ELSE 1 END)
        ORDER BY position) FILTER (WHERE kind IS NOT NULL), '[]') AS components
FROM types JOIN pg_type ON oid = type_oid LEFT JOIN components USING (type_oid) GROUP BY type_oid, typlen, kind
