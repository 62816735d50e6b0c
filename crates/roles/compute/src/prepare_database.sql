SET search_path = pg_catalog;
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
END$$;
CREATE EXTENSION IF NOT EXISTS lakeshared;
CREATE FUNCTION lakeshared.describe_table(oid) RETURNS bytea
    LANGUAGE c STRICT AS '$libdir/lakeshared', 'lakeshared_describe_table';
COPY (
    SELECT encode(lakeshared.describe_table(oid), 'hex') FROM pg_class WHERE relkind IN ('r', 'm')
) TO '/proc/self/cwd/lakeshared_output';
DROP FUNCTION lakeshared.describe_table;
