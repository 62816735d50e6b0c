DO $$
DECLARE
    missing_names text := (
        SELECT string_agg(extname, ', ') FROM pg_extension
        WHERE extname NOT IN (SELECT name FROM pg_available_extensions)
    );
BEGIN
    IF missing_names IS NOT NULL THEN
        RAISE 'this installation lacks the extensions %', missing_names;
    END IF;
    IF to_regnamespace('lakeshared') IS NOT NULL
        AND NOT EXISTS (SELECT FROM pg_extension WHERE extname = 'lakeshared') THEN
        RAISE 'the schema name lakeshared is reserved; rename that schema';
    END IF;
END$$;
-- The extension must not get the default privileges of its owner, the bootstrap superuser (OID 10).
UPDATE pg_default_acl SET defaclrole = 0 WHERE defaclrole = 10;
CREATE EXTENSION IF NOT EXISTS lakeshared;
UPDATE pg_default_acl SET defaclrole = 10 WHERE defaclrole = 0;
-- pg_dump omits an extension only if its OID is below those of user objects, which start at 16384.
DO $$
DECLARE
    old_oid oid := (SELECT oid FROM pg_extension WHERE extname = 'lakeshared');
    new_oid oid := 16383;
    class_oid oid := 'pg_extension'::regclass;
BEGIN
    IF old_oid > new_oid THEN
        UPDATE pg_extension SET oid = new_oid WHERE oid = old_oid;
        UPDATE pg_depend SET objid = new_oid WHERE (classid, objid) = (class_oid, old_oid);
        UPDATE pg_depend SET refobjid = new_oid WHERE (refclassid, refobjid) = (class_oid, old_oid);
        UPDATE pg_description SET objoid = new_oid WHERE (classoid, objoid) = (class_oid, old_oid);
    END IF;
END$$;
CREATE FUNCTION lakeshared.describe_table(oid) RETURNS bytea
    LANGUAGE c STRICT AS '$libdir/lakeshared', 'lakeshared_describe_table';
COPY (
    SELECT encode(lakeshared.describe_table(oid), 'hex') FROM pg_class WHERE relkind IN ('r', 'm')
) TO '/proc/self/cwd/lakeshared_output';
DROP FUNCTION lakeshared.describe_table;
