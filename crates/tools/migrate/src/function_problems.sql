-- The cluster evaluates constraints, indexes, generated columns and materialized views with a
-- search_path of only pg_catalog. A function's text has no recorded dependencies, so it is searched.
WITH RECURSIVE view_rules (oid) AS (
    SELECT pg_rewrite.oid FROM pg_rewrite JOIN pg_class ON pg_class.oid = ev_class WHERE relkind = 'm' AND relispopulated
    UNION
    SELECT pg_rewrite.oid FROM view_rules JOIN pg_depend ON (classid, objid) = ('pg_rewrite'::regclass, view_rules.oid)
    JOIN pg_rewrite ON (refclassid, refobjid) = ('pg_class'::regclass, ev_class) AND ev_type = '1'
), callers (classid, objid) AS (
    SELECT 'pg_rewrite'::regclass, oid FROM view_rules
    UNION ALL SELECT 'pg_constraint'::regclass, oid FROM pg_constraint WHERE contype = 'c' AND convalidated
    UNION ALL SELECT 'pg_class'::regclass, indexrelid FROM pg_index
    UNION ALL SELECT 'pg_class'::regclass, oid FROM pg_class WHERE relkind IN ('r', 'p')
    UNION ALL SELECT 'pg_attrdef'::regclass, pg_attrdef.oid FROM pg_attrdef
        JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) WHERE attgenerated <> ''
), functions AS (
    -- Without comments and string constants.
    SELECT pg_proc.oid, proname, regexp_replace(prosrc, '--[^\n]*|/\*(?:[^*]|\*(?!/))*\*/|''[^'']*''', ' ', 'g') AS body
    FROM pg_proc JOIN pg_language ON pg_language.oid = prolang
    WHERE pg_proc.oid >= 16384 AND lanname IN ('sql', 'plpgsql')
        AND NOT EXISTS (SELECT FROM pg_options_to_table(proconfig) WHERE option_name = 'search_path')
), used_names AS (
    SELECT oid, lower(trim(parts[1])) AS prefix, parts[3] = '(' AS is_call,
        CASE WHEN starts_with(parts[2], '"') THEN trim(parts[2], '"') ELSE lower(parts[2]) END AS name
    FROM functions, regexp_matches(regexp_replace(body, '\s+', ' ', 'g'),
        '(\. ?|:: ?|\m(?:from|join) )?("[^"]+"|\w+\M)(?! ?\.)(?: ?(\())?', 'gi') parts
), calls (caller_oid, oid) AS (
    SELECT used_names.oid, functions.oid FROM used_names JOIN functions ON proname = name AND is_call
    UNION
    SELECT objid, refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND refclassid = classid
), called_functions (oid) AS (
    SELECT refobjid FROM callers JOIN pg_depend USING (classid, objid) WHERE refclassid = 'pg_proc'::regclass
    UNION
    SELECT calls.oid FROM called_functions JOIN functions USING (oid) JOIN calls ON caller_oid = functions.oid
), user_objects (kind, name) AS (
    SELECT kind, name FROM (
        SELECT 'function', proname, pronamespace FROM pg_proc
        UNION ALL SELECT 'table', relname, relnamespace FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f')
        UNION ALL SELECT 'type', typname, typnamespace FROM pg_type
    ) objects (kind, name, schema_oid) WHERE schema_oid <> 'information_schema'::regnamespace
    GROUP BY 1, 2 HAVING bool_and(schema_oid <> 'pg_catalog'::regnamespace)
)
SELECT format('the function %s uses %I without its schema, but the cluster calls it without a search path;'
    ' run ALTER FUNCTION %1$s SET search_path FROM CURRENT', oid::regprocedure, min(name))
FROM called_functions JOIN used_names USING (oid) JOIN user_objects USING (name)
WHERE prefix IS DISTINCT FROM '.'
    AND kind = CASE WHEN prefix = '::' THEN 'type' WHEN is_call THEN 'function' WHEN prefix IS NOT NULL THEN 'table' END
GROUP BY oid
UNION ALL
SELECT DISTINCT format('the materialized view %s is not populated, but a populated one reads it; refresh it', pg_class.oid::regclass)
FROM view_rules JOIN pg_rewrite USING (oid) JOIN pg_class ON pg_class.oid = ev_class WHERE NOT relispopulated
UNION ALL
SELECT DISTINCT format('the owner of table %s cannot execute %s, which the table calls for each row; grant it EXECUTE',
    pg_class.oid::regclass, refobjid::regprocedure)
FROM (SELECT 'pg_constraint'::regclass, oid, conrelid FROM pg_constraint WHERE contype = 'c'
    UNION ALL SELECT 'pg_class'::regclass, indexrelid, indrelid FROM pg_index
) objects (classid, objid, table_oid) JOIN pg_depend USING (classid, objid) JOIN pg_class ON pg_class.oid = table_oid
WHERE CASE WHEN refclassid = 'pg_proc'::regclass THEN NOT has_function_privilege(relowner, refobjid, 'EXECUTE') END
