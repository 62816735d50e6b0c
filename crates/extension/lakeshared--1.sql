-- Installed in every database when the cluster is created. Being an extension keeps these objects
-- out of pg_dump's output.

CREATE SCHEMA lakeshared;
GRANT USAGE ON SCHEMA lakeshared TO PUBLIC;

CREATE FUNCTION lakeshared.snapshot_lsn() RETURNS pg_lsn
    LANGUAGE c STABLE PARALLEL SAFE
    AS 'MODULE_PATHNAME', 'lakeshared_snapshot_lsn';
COMMENT ON FUNCTION lakeshared.snapshot_lsn() IS 'log position of the current snapshot';

CREATE FUNCTION lakeshared.lsn_at(timestamptz) RETURNS pg_lsn
    LANGUAGE c STRICT
    AS 'MODULE_PATHNAME', 'lakeshared_lsn_at';
COMMENT ON FUNCTION lakeshared.lsn_at(timestamptz) IS 'log position at a time, for lakeshared.as_of';
