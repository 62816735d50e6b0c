-- Each materialized view of the source, and the statements that give a session the settings with which
-- the application refreshes it. The defaults of this session's role and client are the operator's own.
WITH RECURSIVE view_inputs AS (
    SELECT ev_class AS oid, refclassid, refobjid FROM pg_rewrite
    JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid WHERE ev_type = '1'
    UNION ALL
    SELECT polrelid, refclassid, refobjid FROM pg_policy
    JOIN pg_depend ON classid = 'pg_policy'::regclass AND objid = pg_policy.oid
), function_callers AS (
    SELECT oid FROM view_inputs WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass) AND refobjid >= 16384
    UNION
    -- These built-in functions run a query, and no dependency on them is recorded.
    SELECT ev_class FROM pg_rewrite JOIN pg_proc ON strpos(ev_action::text, format(':funcid %s ', pg_proc.oid)) > 0
    WHERE pg_rewrite.oid >= 16384 AND pg_proc.oid < 16384 AND proname ~ '_to_xml(_and_xmlschema)?$|^ts_(stat|rewrite)$'
    UNION
    SELECT view_inputs.oid FROM view_inputs
    JOIN function_callers ON refclassid = 'pg_class'::regclass AND refobjid = function_callers.oid
), role_settings AS (
    SELECT setrole, setdatabase, lower(option_name) AS name, option_value AS value
    FROM pg_db_role_setting, pg_options_to_table(setconfig)
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        AND setrole NOT IN (SELECT oid FROM pg_roles WHERE rolname = session_user OR NOT rolcanlogin)
), server_settings AS (
    SELECT lower(name) AS name, CASE WHEN source NOT IN ('user', 'database user', 'client') THEN setting
        ELSE coalesce((SELECT setting FROM pg_file_settings files WHERE lower(files.name) = lower(pg_settings.name)
            ORDER BY seqno DESC LIMIT 1), boot_val) END AS value
    FROM pg_settings WHERE name IN ('TimeZone', 'timezone_abbreviations', 'DateStyle', 'IntervalStyle',
        'extra_float_digits', 'bytea_output', 'lc_monetary', 'lc_numeric', 'lc_time', 'array_nulls',
        'default_text_search_config', 'xmlbinary', 'xmloption', 'transform_null_equals')
)
SELECT oid::regclass AS name, relispopulated AS is_populated, (
    -- The name of a text search configuration depends on the search path, which is local to each block.
    -- As at a login, one that no longer exists is ignored. So is a locale that the writer's host lacks.
    SELECT string_agg(format('DO %L;', format(
        'BEGIN PERFORM set_config(''search_path'', %L, true); PERFORM pg_catalog.set_config(%L, %L, false); %s END',
        replace(coalesce((SELECT value FROM role_settings WHERE name = 'search_path' AND setrole IN (0, login_role)
            ORDER BY setrole DESC, setdatabase DESC LIMIT 1), '"$user", public'), '"$user"', relowner::regrole::text),
        name,
        coalesce((SELECT value FROM role_settings WHERE name = server_settings.name AND setrole IN (0, login_role)
            ORDER BY setrole DESC, setdatabase DESC LIMIT 1), value),
        CASE WHEN starts_with(name, 'lc_') OR name = 'default_text_search_config'
            THEN 'EXCEPTION WHEN invalid_parameter_value THEN NULL;' END)), '')
    FROM server_settings
) AS setting_statements, (
    SELECT coalesce(string_agg(format('DO %L;', format(
        'BEGIN PERFORM set_config(%L, %L, false); EXCEPTION WHEN invalid_parameter_value OR invalid_name
            OR cant_change_runtime_param THEN NULL; END',
        name, value)), '' ORDER BY seqno NULLS LAST, setrole, setdatabase, name), '')
    FROM (
        SELECT NULL::int, * FROM role_settings WHERE setrole IN (0, login_role)
        UNION ALL
        SELECT seqno, 0, 0, lower(name), setting FROM pg_file_settings
        WHERE lower(name) NOT IN (SELECT lower(name) FROM pg_settings)
    ) settings (seqno) WHERE name LIKE '%.%' AND name NOT LIKE 'lakeshared%'
) AS custom_setting_statements, oid IN (SELECT oid FROM function_callers) AS calls_user_function
-- An owner that cannot log in has the settings of the oldest role that switches to it at its login.
FROM pg_class, LATERAL (
    SELECT coalesce(min(setrole), relowner) FROM role_settings JOIN pg_roles ON rolname = value
    WHERE name = 'role' AND setrole <> 0 AND pg_roles.oid = relowner AND NOT rolcanlogin
) logins (login_role)
WHERE relkind = 'm' ORDER BY oid
