-- Lists the objects that control access, each with the facts that allow access to it. Every object
-- has at least one row. Access may have narrowed if a row is lost.
WITH access_lists (object, attributes, acl) AS (
    SELECT 'relation ' || c.oid,
           ROW(relowner, relnamespace, relrowsecurity, relforcerowsecurity,
               ARRAY(SELECT option FROM unnest(reloptions) option
                     WHERE option LIKE 'security%' ORDER BY 1),
               ARRAY(SELECT ROW(oid, xmin)::text FROM pg_policy WHERE polrelid = c.oid ORDER BY 1),
               ARRAY(SELECT md5(ev_action::text) FROM pg_rewrite
                     WHERE ev_class = c.oid AND c.oid >= 16384 ORDER BY 1))::text,
           coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
    FROM pg_class c WHERE relkind NOT IN ('i', 'I', 't', 'c') AND relpersistence <> 't'
    UNION ALL
    SELECT 'schema ' || oid, nspowner::text, coalesce(nspacl, acldefault('n', nspowner))
    FROM pg_namespace
    UNION ALL
    SELECT 'function ' || oid,
           ROW(proowner, prosecdef, CASE WHEN oid >= 16384 THEN xmin END)::text,
           coalesce(proacl, acldefault('f', proowner))
    FROM pg_proc
    UNION ALL
    SELECT 'large object ' || oid, lomowner::text, coalesce(lomacl, acldefault('L', lomowner))
    FROM pg_largeobject_metadata
    UNION ALL
    SELECT 'server ' || oid, ROW(srvowner, srvoptions)::text,
           coalesce(srvacl, acldefault('S', srvowner))
    FROM pg_foreign_server
    UNION ALL
    SELECT 'language ' || oid, lanowner::text, coalesce(lanacl, acldefault('l', lanowner))
    FROM pg_language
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
SELECT 'relation ' || attrelid, 'column ' || attnum
FROM pg_attribute JOIN pg_class ON oid = attrelid
WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped
      AND relkind NOT IN ('i', 'I', 't') AND relpersistence <> 't'
UNION ALL
SELECT 'relation ' || inhparent, 'child ' || inhrelid
FROM pg_inherits JOIN pg_class ON oid = inhrelid
WHERE NOT inhdetachpending AND relkind NOT IN ('i', 'I') AND relpersistence <> 't'
UNION ALL
SELECT 'relation ' || ftrelid, ROW(ftserver, ftoptions)::text FROM pg_foreign_table
UNION ALL
-- A new mapping replaces that of PUBLIC.
SELECT 'server ' || umserver, array_agg(ROW(umuser, xmin)::text ORDER BY umuser)::text
FROM pg_user_mapping GROUP BY umserver
UNION ALL
SELECT 'roles', ROW(parname, grantee, privilege_type)::text
FROM pg_parameter_acl, aclexplode(paracl)
UNION ALL
SELECT 'roles', ROW(oid, fact)::text
FROM pg_authid, unnest(ARRAY['named ' || rolname, CASE WHEN rolsuper THEN 'superuser' END,
                             CASE WHEN rolbypassrls THEN 'bypassrls' END]) fact
WHERE fact IS NOT NULL
UNION ALL
-- A new membership can bring a restrictive policy.
SELECT 'role ' || role.oid,
       ARRAY(SELECT ROW(roleid, inherit_option, set_option)::text FROM pg_auth_members
             WHERE member = role.oid ORDER BY 1)::text
FROM pg_authid role
