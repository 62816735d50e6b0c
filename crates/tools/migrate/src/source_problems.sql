SELECT format('the source runs PostgreSQL %s, but must have version 14 to 17', current_setting('server_version'))
WHERE current_setting('server_version_num')::int / 10000 NOT BETWEEN 14 AND 17
UNION ALL
SELECT 'the source is a standby; connect to its primary' WHERE pg_is_in_recovery()
UNION ALL
SELECT format('the role %I is not a superuser on the source', current_user)
WHERE NOT current_setting('is_superuser')::bool
UNION ALL
SELECT format('the source has wal_level = %s; set it to logical and restart it', current_setting('wal_level'))
WHERE current_setting('wal_level') <> 'logical'
UNION ALL
SELECT format('the source needs 3 unused of its %s', name)
FROM (VALUES ('max_replication_slots', (SELECT count(*) FROM pg_replication_slots)),
    ('max_wal_senders', (SELECT count(*) FROM pg_stat_replication))) limits (name, used_count)
WHERE current_setting(name)::int - used_count < 3
UNION ALL
SELECT format('table %s has no replica identity, so its updates and deletes would fail on the source;'
    ' add a primary key, or run ALTER TABLE %1$s REPLICA IDENTITY FULL', oid::regclass)
FROM pg_class
WHERE relkind = 'r' AND pg_relation_is_publishable(oid) AND relreplident <> 'f' AND NOT EXISTS (
    SELECT FROM pg_index WHERE indrelid = pg_class.oid AND indisvalid AND indimmediate
        AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident))
UNION ALL
SELECT 'the source has a schema named lakeshared; rename it' FROM pg_namespace WHERE nspname = 'lakeshared'
UNION ALL
SELECT DISTINCT format('the key of table %s has a generated column, which is not replicated;'
    ' use a replica identity without one', indrelid::regclass)
FROM pg_index JOIN pg_class ON oid = indrelid
    JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY ((indkey::int2[])[0:indnkeyatts - 1])
WHERE relkind = 'r' AND pg_relation_is_publishable(oid) AND attgenerated <> '' AND indimmediate
    AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
UNION ALL
SELECT DISTINCT format('table %s is partitioned by the hash of an enum, which differs on each server;'
    ' partition it by a list, or by another column', partrelid::regclass)
FROM pg_partitioned_table JOIN pg_opclass ON pg_opclass.oid = ANY (partclass)
WHERE partstrat = 'h' AND (opcintype = 'anyenum'::regtype OR EXISTS (
    SELECT FROM pg_attribute JOIN pg_type ON typarray = atttypid
    WHERE attrelid = partrelid AND attnum = ANY (partattrs) AND typtype = 'e'))
UNION ALL
SELECT format('the event trigger %I would fire for the migration''s own commands; run ALTER EVENT TRIGGER %1$I ENABLE', evtname)
FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') AND current_setting('event_triggers', true) IS NULL
UNION ALL
-- Parsing an array of the domain in the schema's dump evaluates its constraints, as the superuser.
SELECT DISTINCT format('a constraint of the domain %s calls %I, which would run as a superuser;'
    ' call it from a function of the domain''s owner', contypid::regtype, proname)
FROM pg_constraint JOIN pg_type ON pg_type.oid = contypid,
    regexp_matches(conbin::text, ':(?:op)?funcid (\d+)', 'g') function_oids, pg_proc
WHERE pg_proc.oid = function_oids[1]::oid AND (provolatile = 'v' AND proname <> 'clock_timestamp' OR proname LIKE '%\_to\_xml%')
    AND NOT (SELECT rolsuper FROM pg_roles WHERE oid = typowner) AND (SELECT rolsuper FROM pg_roles WHERE oid = proowner)
