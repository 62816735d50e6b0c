-- The statements that create each role, with the role's name, in the order of their dependencies.
SELECT 1 AS step, rolname AS role_name, concat_ws(' ', format('CREATE ROLE %I', rolname),
    CASE WHEN rolsuper THEN 'SUPERUSER' END, CASE WHEN NOT rolinherit THEN 'NOINHERIT' END,
    CASE WHEN rolcreaterole THEN 'CREATEROLE' END, CASE WHEN rolcreatedb THEN 'CREATEDB' END,
    CASE WHEN rolcanlogin THEN 'LOGIN' END, CASE WHEN rolreplication THEN 'REPLICATION' END,
    CASE WHEN rolbypassrls THEN 'BYPASSRLS' END, 'CONNECTION LIMIT ' || rolconnlimit,
    'PASSWORD ' || quote_literal(rolpassword), 'VALID UNTIL ' || quote_literal(rolvaliduntil)) AS sql
FROM pg_authid
UNION ALL
-- The last two options exist since PostgreSQL 16.
SELECT 2, pg_get_userbyid(new_role), concat_ws(', ',
    format('GRANT %s TO %s WITH ADMIN %s', roleid::regrole, member::regrole, admin_option::text),
    'INHERIT ' || (to_jsonb(pg_auth_members)->>'inherit_option'),
    'SET ' || (to_jsonb(pg_auth_members)->>'set_option'))
FROM pg_auth_members, unnest(ARRAY[roleid, member]) new_role
UNION ALL
-- The elements of these lists are stored with their quotes.
SELECT 3, pg_get_userbyid(setrole), format('ALTER ROLE %s SET %I TO %s', setrole::regrole, option_name,
    CASE WHEN option_name ~ '^(search_path|temp_tablespaces|.*_preload_libraries)$' AND option_value NOT IN ('', '""')
        THEN option_value ELSE quote_literal(option_value) END)
FROM pg_db_role_setting, pg_options_to_table(setconfig) WHERE setdatabase = 0 AND setrole <> 0
ORDER BY step
