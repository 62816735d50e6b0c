-- The statements that create each role, with the role's name, in the order of their dependencies.
WITH RECURSIVE memberships AS (
    -- The last two options exist since PostgreSQL 16. Earlier versions do not maintain the grantor.
    SELECT roleid, member, grantor, admin_option, (to_jsonb(pg_auth_members)->>'inherit_option')::bool AS inherit_option,
        (to_jsonb(pg_auth_members)->>'set_option')::bool AS set_option
    FROM pg_auth_members
), grants AS (
    -- A grantor other than the bootstrap superuser needs the ADMIN option from an earlier grant.
    SELECT *, 0 AS depth FROM memberships WHERE grantor = 10 OR set_option IS NULL
    UNION
    SELECT memberships.*, depth + 1 FROM grants JOIN memberships
        ON (memberships.roleid, memberships.grantor) = (grants.roleid, grants.member)
    WHERE grants.admin_option AND depth < 100
)
SELECT 1 AS step, rolname AS role_name, concat_ws(' ', format('CREATE ROLE %I', rolname),
    CASE WHEN rolsuper THEN 'SUPERUSER' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
    CASE WHEN rolcreaterole THEN 'CREATEROLE' END, CASE WHEN rolcreatedb THEN 'CREATEDB' END,
    CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN rolreplication THEN 'REPLICATION' END,
    CASE WHEN rolbypassrls THEN 'BYPASSRLS' END, 'CONNECTION LIMIT ' || rolconnlimit,
    'PASSWORD ' || quote_literal(rolpassword), 'VALID UNTIL ' || quote_literal(rolvaliduntil)) AS sql
FROM pg_authid
UNION ALL
-- A role that the cluster already has can lack the right to be the grantor. The superuser then grants
-- the options of all grantors.
SELECT 2 + depth, pg_get_userbyid(new_role), format('DO %L', format(
    'BEGIN %s WITH %s %s; EXCEPTION WHEN insufficient_privilege THEN %1$s WITH %4$s; END',
    format('GRANT %s TO %s', roleid::regrole, member::regrole),
    concat_ws(', ', 'ADMIN ' || admin_option, 'INHERIT ' || inherit_option, 'SET ' || set_option),
    CASE WHEN depth > 0 THEN format('GRANTED BY %s', grantor::regrole) END,
    concat_ws(', ', 'ADMIN ' || bool_or(admin_option) OVER membership,
        'INHERIT ' || bool_or(inherit_option) OVER membership, 'SET ' || bool_or(set_option) OVER membership)))
FROM (SELECT roleid, member, grantor, admin_option, inherit_option, set_option, min(depth) AS depth
    FROM grants GROUP BY 1, 2, 3, 4, 5, 6) grants, unnest(ARRAY[roleid, member]) new_role
WINDOW membership AS (PARTITION BY roleid, member)
UNION ALL
-- These settings are lists, whose elements the statement must give separately.
SELECT 1000, pg_get_userbyid(setrole), format('ALTER ROLE %s SET %I TO %s', setrole::regrole, option_name, coalesce(
    (SELECT string_agg(quote_literal(coalesce(replace(parts[1], '""', '"'),
        CASE WHEN option_name ~ 'libraries' THEN parts[2] ELSE lower(parts[2] COLLATE "C") END)), ', ' ORDER BY position)
    FROM regexp_matches(option_value, '"((?:[^"]|"")*)"|([^,"\s][^,\s]*)', 'g') WITH ORDINALITY elements (parts, position)
    WHERE option_name ~ '^(search_path|temp_tablespaces|(local|session)_preload_libraries)$'),
    quote_literal(option_value)))
FROM pg_db_role_setting, pg_options_to_table(setconfig) WHERE setdatabase = 0 AND setrole <> 0
ORDER BY step
