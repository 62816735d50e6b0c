-- A coordinator reports its own use and the CPU time of finished fragments. Each node reports the
-- fragments that it is running.
CREATE OR REPLACE VIEW lakeshared.scans AS
WITH nodes AS MATERIALIZED (
    SELECT report ->> 'name' AS node, report -> 'scan' AS status
    FROM json_array_elements(lakeshared.fetch_status()) AS report
), fragments AS MATERIALIZED (
    SELECT fragment.*
    FROM nodes, json_to_recordset(status -> 'fragments') AS fragment (
        query jsonb, is_in_query_totals boolean, is_waiting_for_memory boolean, cpu_time json,
        memory_bytes bigint)
)
SELECT node, CASE WHEN is_waiting THEN 'waiting for memory' ELSE lower(state) END AS state,
       make_interval(secs => (age ->> 'secs')::float8 + (age ->> 'nanos')::float8 / 1e9) AS age,
       '0/0'::pg_lsn + lsn AS lsn,
       ARRAY(SELECT lakeshared.find_table(relation)
             FROM json_array_elements(relations) AS relation) AS tables,
       memory_bytes + coalesce(remote_bytes, 0) AS memory_bytes,
       make_interval(secs => (cpu_time ->> 'secs')::float8 + (cpu_time ->> 'nanos')::float8 / 1e9
                             + coalesce(remote_seconds, 0)) AS cpu_time,
       pg_get_userbyid((origin ->> 'role')::oid) AS usename,
       origin -> 'id' ->> 'server' AS server,
       (origin -> 'id' ->> 'backend_pid')::integer AS pid,
       text AS query
FROM nodes,
     json_to_recordset(status -> 'queries') AS scan (
         state text, age json, lsn numeric, relations json, memory_bytes bigint, cpu_time json,
         origin jsonb, text text),
     LATERAL (
         SELECT bool_or(is_waiting_for_memory) AS is_waiting,
                (sum(fragments.memory_bytes) FILTER (WHERE NOT is_in_query_totals))::bigint
                    AS remote_bytes,
                sum((fragments.cpu_time ->> 'secs')::float8
                    + (fragments.cpu_time ->> 'nanos')::float8 / 1e9)
                    FILTER (WHERE NOT is_in_query_totals) AS remote_seconds
         FROM fragments WHERE fragments.query = origin -> 'id') AS remote;
