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

CREATE FUNCTION lakeshared.fetch_status() RETURNS json
    LANGUAGE c
    AS 'MODULE_PATHNAME', 'lakeshared_fetch_status';
COMMENT ON FUNCTION lakeshared.fetch_status() IS 'output of lakeshared status --json';

CREATE VIEW lakeshared.nodes AS
SELECT name, role, health, term,
       '0/0'::pg_lsn + committed_lsn AS committed_lsn,
       '0/0'::pg_lsn + applied_lsn AS applied_lsn, applied_lag_bytes,
       '0/0'::pg_lsn + published_lsn AS published_lsn, published_lag_bytes, problem
FROM json_to_recordset(lakeshared.fetch_status()) AS node (
    name text, role text, health text, term bigint, committed_lsn numeric, applied_lsn numeric,
    applied_lag_bytes bigint, published_lsn numeric, published_lag_bytes bigint, problem text);

CREATE VIEW lakeshared.shards AS
SELECT shard, shard.node, owner,
       '0/0'::pg_lsn + applied_lsn AS applied_lsn,
       '0/0'::pg_lsn + covered_lsn AS published_lsn,
       '0/0'::pg_lsn + gc_horizon AS horizon_lsn,
       unpublished_bytes, log_file_count, parquet_image_count, page_image_count
FROM json_array_elements(lakeshared.fetch_status()) AS report,
     json_to_recordset(report -> 'shards') AS shard (
    shard integer, node text, owner text, applied_lsn numeric, covered_lsn numeric,
    gc_horizon numeric, unpublished_bytes bigint, log_file_count bigint,
    parquet_image_count bigint, page_image_count bigint);

-- A relation of another database has no name here.
CREATE FUNCTION lakeshared.find_table(relation json) RETURNS regclass
    LANGUAGE sql STABLE
    RETURN (SELECT pg_filenode_relation((relation ->> 'tablespace')::oid,
                                        (relation ->> 'relfilenumber')::oid)
            FROM pg_database
            WHERE datname = current_database() AND oid = (relation ->> 'database')::oid);

CREATE VIEW lakeshared.scans AS
SELECT report ->> 'name' AS node, lower(state) AS state,
       make_interval(secs => (age ->> 'secs')::float8 + (age ->> 'nanos')::float8 / 1e9) AS age,
       '0/0'::pg_lsn + lsn AS lsn,
       ARRAY(SELECT lakeshared.find_table(relation)
             FROM json_array_elements(relations) AS relation) AS tables,
       memory_bytes
FROM json_array_elements(lakeshared.fetch_status()) AS report,
     json_to_recordset(report -> 'scan' -> 'queries') AS query (
    state text, age json, lsn numeric, relations json, memory_bytes bigint);

-- Each shard's part of a table counts once, from a follower that has loaded it if there is one.
CREATE VIEW lakeshared.tables AS
SELECT table_name, bool_and(state = 'Loaded') AS is_loaded,
       sum(image_row_count)::bigint AS image_row_count,
       sum(tail_row_count)::bigint AS tail_row_count,
       sum(dead_row_count)::bigint AS dead_row_count,
       sum(memory_bytes)::bigint AS memory_bytes
FROM (
    SELECT DISTINCT ON (table_name, shard) table_name, part.*
    FROM json_array_elements(lakeshared.fetch_status()) AS report,
         json_to_recordset(report -> 'scan' -> 'shards') AS shard (
        shard integer, applied_lsn numeric, tables json),
         json_to_recordset(tables) AS part (
        relation json, state text, image_row_count bigint, tail_row_count bigint,
        dead_row_count bigint, memory_bytes bigint),
         lakeshared.find_table(relation) AS table_name
    WHERE table_name IS NOT NULL
    ORDER BY table_name, shard, state <> 'Loaded', applied_lsn DESC
) AS parts
GROUP BY table_name;

REVOKE EXECUTE ON FUNCTION lakeshared.fetch_status() FROM PUBLIC;
GRANT EXECUTE ON FUNCTION lakeshared.fetch_status() TO pg_monitor;
GRANT SELECT ON lakeshared.nodes, lakeshared.shards, lakeshared.scans, lakeshared.tables
    TO pg_monitor;
