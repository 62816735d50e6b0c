-- Each object whose expressions have constants of the listed types, and their bytes.
WITH trees (classid, objid, tree) AS (
    SELECT tableoid, oid, adbin::text FROM pg_attrdef
    UNION ALL SELECT tableoid, oid, conbin::text FROM pg_constraint
    UNION ALL SELECT tableoid, oid, unnest(ARRAY[ev_qual::text, ev_action::text]) FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, unnest(ARRAY[polqual::text, polwithcheck::text]) FROM pg_policy
    UNION ALL SELECT tableoid, oid, unnest(ARRAY[proargdefaults::text, prosqlbody::text]) FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, tgqual::text FROM pg_trigger
    UNION ALL SELECT tableoid, oid, typdefaultbin::text FROM pg_type
    UNION ALL SELECT tableoid, oid, relpartbound::text FROM pg_class
    UNION ALL SELECT 'pg_class'::regclass, partrelid, partexprs::text FROM pg_partitioned_table
    UNION ALL SELECT 'pg_class'::regclass, indexrelid, unnest(ARRAY[indexprs::text, indpred::text]) FROM pg_index
), constants AS (
    -- A pattern with each of the users' types could exceed the size limit.
    SELECT classid, objid, regexp_matches(tree, (
        SELECT format(':consttype (%s|\d{5,}) [^][{}]* \[ ([-0-9 ]+) \]', string_agg(oid::text, '|'))
        FROM pg_type WHERE oid < 10000 AND oid IN ($1)
    ), 'g') AS captures FROM trees
)
-- Versions differ in the keywords that they quote in a type's name, and only 17 omits the schema of json.
SELECT (SELECT json_build_array(type, ARRAY(SELECT regexp_replace(unnest(object_names || object_args), '"|^pg_catalog\.', '', 'g')))::text
        FROM pg_identify_object_as_address(classid, objid, 0)) AS address,
    pg_describe_object(classid, objid, 0) AS description,
    -- Whether the bytes are signed depends on the processor.
    json_agg(json_build_array(captures[1]::int8, ARRAY(SELECT unnest(string_to_array(captures[2], ' '))::int & 255))) AS constants
FROM constants WHERE captures[1]::oid IN ($1) GROUP BY classid, objid
