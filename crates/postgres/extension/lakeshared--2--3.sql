CREATE FUNCTION lakeshared.fetch_history() RETURNS json
    LANGUAGE c
    AS 'MODULE_PATHNAME', 'lakeshared_fetch_history';
COMMENT ON FUNCTION lakeshared.fetch_history() IS 'start of retention, and the named snapshots';

-- The function returns times as microseconds since 2000-01-01.
CREATE VIEW lakeshared.history AS
SELECT CASE WHEN name IS NULL THEN 'retention'
            WHEN name LIKE 'branches/%' THEN 'branch' ELSE 'snapshot' END AS kind,
       split_part(name, '/', -1) AS name, oldest_lsn, oldest_time,
       CASE WHEN name IS NULL THEN lakeshared.snapshot_lsn() ELSE oldest_lsn END AS newest_lsn,
       CASE WHEN name IS NULL THEN now() ELSE oldest_time END AS newest_time,
       epoch + (point.expiry_time || ' microseconds')::interval AS expiry_time
FROM json_to_recordset(lakeshared.fetch_history()) AS point (
         name text, lsn numeric, last_commit_time text, expiry_time text),
     CAST('2000-01-01 00:00:00+00' AS timestamptz) AS epoch,
     LATERAL (SELECT '0/0'::pg_lsn + lsn, epoch + (last_commit_time || ' microseconds')::interval)
         AS oldest (oldest_lsn, oldest_time);

GRANT SELECT ON lakeshared.history TO PUBLIC;
