-- Finishes a move by logical replication. Run it on the old server, after its writes have stopped:
--
--     psql -X -d OLD -v slot=SUBSCRIPTION -f cut-over.sql | psql -X -d NEW -v ON_ERROR_STOP=1
--
-- It waits until the subscriber has applied every commit, and then prints the statements that copy
-- the sequences, which replication leaves out, and that drop the subscription.

\set ON_ERROR_STOP on
\set QUIET on
\pset tuples_only on
\pset format unaligned

SET search_path = pg_catalog;
SELECT set_config('cut_over.slot', :'slot', false) \gset

DO $$
DECLARE
    -- The message flushes the WAL, including asynchronous commits.
    end_lsn pg_lsn := pg_logical_emit_message(false, 'cut-over', '', true);
    slot pg_replication_slots;
BEGIN
    LOOP
        SELECT * INTO slot FROM pg_replication_slots
        WHERE slot_name = current_setting('cut_over.slot') AND database = current_database();
        IF NOT FOUND THEN
            RAISE 'this database has no replication slot %', current_setting('cut_over.slot');
        END IF;
        EXIT WHEN slot.confirmed_flush_lsn >= end_lsn;
        PERFORM pg_sleep(0.05);
    END LOOP;
END$$;

SELECT $$DO 'BEGIN
    IF EXISTS (SELECT FROM pg_catalog.pg_subscription_rel WHERE srsubstate <> ''r'') THEN
        RAISE ''the initial copy of a table has not finished'';
    END IF;
END';$$;

-- pg_sequences hides the position of a sequence that was restarted and not used since.
SELECT format(
    'SELECT format(''SELECT pg_catalog.setval(%%L, %%s, %%L);'', %L, last_value, is_called) FROM %s',
    oid::regclass, oid::regclass
) FROM pg_class WHERE relkind = 'S' AND relpersistence <> 't' \gexec

SELECT format('DROP SUBSCRIPTION %I;', :'slot');
