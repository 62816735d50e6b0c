-- Each object whose expressions have constants with an inexact text form, and the hashes of their bytes.
-- Other arrays and composite values contain OIDs, which differ between servers.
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
    SELECT classid, objid, regexp_matches(tree, (
        SELECT format(':consttype (?:%s) [^][{}]* \[ ([-0-9 ]+) \]', string_agg(oid::text, '|')) FROM pg_type
        WHERE oid IN ('xml'::regtype, 'xml[]'::regtype, 'tsquery'::regtype, 'tsquery[]'::regtype,
                'jsonpath'::regtype, 'jsonpath[]'::regtype)
            OR typoutput::oid IN (SELECT oid FROM pg_proc WHERE prosrc = 'seg_out')
    ), 'g') AS captures FROM trees
)
SELECT pg_identify_object_as_address(classid, objid, 0)::text AS address, pg_describe_object(classid, objid, 0) AS description,
    -- Whether the bytes are signed depends on the processor.
    array_agg(encode(sha256(ARRAY(SELECT unnest(string_to_array(captures[1], ' '))::int & 255)::text::bytea), 'hex')) AS hashes
FROM constants GROUP BY classid, objid
