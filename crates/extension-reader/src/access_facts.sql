-- Lists the objects that control access, each with the facts that allow access to it. Every object
-- has at least one row. Access has narrowed if an object that still exists has lost a fact.
WITH access_lists (object, attributes, acl) AS (
    SELECT 'relation ' || c.oid,
           ROW(relowner, relnamespace, relrowsecurity, relforcerowsecurity,
               ARRAY(SELECT option FROM unnest(reloptions) option
                     WHERE option LIKE 'security%' ORDER BY 1),
               ARRAY(SELECT ROW(oid, xmin)::text FROM pg_policy WHERE polrelid = c.oid ORDER BY 1),
               ARRAY(SELECT md5(ev_action::text) FROM pg_rewrite
                     WHERE ev_class = c.oid AND c.oid >= 16384 ORDER BY 1))::text,
           coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
    FROM pg_class c WHERE relkind NOT IN ('i', 'I', 't', 'c')
    UNION ALL
    SELECT 'schema ' || oid, nspowner::text, coalesce(nspacl, acldefault('n', nspowner))
    FROM pg_namespace
    UNION ALL
    SELECT 'function ' || oid,
           ROW(proowner, prosecdef, CASE WHEN prosecdef THEN xmin END)::text,
           coalesce(proacl, acldefault('f', proowner))
    FROM pg_proc
    UNION ALL
    SELECT 'large object ' || oid, lomowner::text, coalesce(lomacl, acldefault('L', lomowner))
    FROM pg_largeobject_metadata
    UNION ALL
    SELECT 'database ' || oid, datdba::text, coalesce(datacl, acldefault('d', datdba))
    FROM pg_database WHERE oid = $1
)
SELECT object, attributes FROM access_lists
UNION ALL
SELECT object, ROW(grantee, privilege_type)::text FROM access_lists, aclexplode(acl)
UNION ALL
SELECT 'relation ' || attrelid, ROW(grantee, privilege_type, attnum)::text
FROM pg_attribute, aclexplode(attacl) WHERE attacl IS NOT NULL
UNION ALL
SELECT 'role ' || oid, fact
FROM pg_authid, unnest(ARRAY['exists', CASE WHEN rolsuper THEN 'superuser' END,
                             CASE WHEN rolbypassrls THEN 'bypassrls' END]) fact
WHERE fact IS NOT NULL
UNION ALL
SELECT 'role ' || member, ROW(roleid, fact)::text
FROM pg_auth_members, unnest(ARRAY['member', CASE WHEN inherit_option THEN 'inherit' END,
                                   CASE WHEN set_option THEN 'set' END]) fact
WHERE fact IS NOT NULL
