"""`migrate` keeps values and privileges, whatever the source's settings and schema are."""

import re

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from harness.cluster import wait_until
from harness.migration import COUNT_REPLICATION_OBJECTS, Migration, run_sql
from harness.stock import run_stock_server

# A table of this size is copied by ranges.
LARGE_ROWS = "SELECT id, repeat('x', 1000) FROM generate_series(1, 20000) id"
OWNER_SCHEMA = f"""
    CREATE ROLE tenant; CREATE SCHEMA tenant AUTHORIZATION tenant; SET ROLE tenant;
    SET search_path = tenant;
    CREATE FUNCTION check_user() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
        ASSERT current_user = 'tenant', 'the function runs as ' || current_user;
        RETURN 1;
    END $$;
    CREATE TABLE checked (id int PRIMARY KEY CHECK (check_user() = 1), body text,
        CHECK (current_user = 'tenant'));
    CREATE TABLE indexed (id int PRIMARY KEY, body text);
    CREATE INDEX ON indexed ((id + check_user()));
    CREATE UNLOGGED TABLE staging (LIKE checked INCLUDING ALL);
    CREATE STATISTICS sums ON (id + check_user()) FROM staging;
    INSERT INTO checked {LARGE_ROWS}; INSERT INTO indexed {LARGE_ROWS};
    INSERT INTO staging VALUES (1)"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--readers=0", "--set=wal_retrieve_retry_interval=200ms")


@pytest.fixture(scope="module")
def stock_dsn():
    with run_stock_server("lc_monetary=es_AR.utf8", "timezone=America/New_York") as dsn:
        yield dsn


def test_expressions_of_a_table_run_as_its_owner(cluster, stock_dsn):
    migration = Migration(cluster, stock_dsn, "owner_code", OWNER_SCHEMA)
    migration.run_command("start")
    migration.run_command("cut-over")
    migration.check_equal_rows("SELECT count(*) FROM tenant.checked")
    assert cluster.query("SELECT rolname FROM pg_roles WHERE rolname ~ '^lakeshared_'") == []


def test_values_do_not_depend_on_settings(cluster, stock_dsn):
    schema = """
        CREATE TABLE fees (id int PRIMARY KEY, amount money DEFAULT 0.5::numeric, tags text[],
            note xml, created_at timestamptz);
        INSERT INTO fees VALUES (1, 1234.56::numeric, '{a,NULL}', 'text', '2026-12-31 21:00');
        CREATE UNLOGGED TABLE staging AS TABLE fees;
        CREATE MATERIALIZED VIEW days AS SELECT created_at::date, amount::text FROM fees;
        ALTER DATABASE settings SET array_nulls = off;
        ALTER DATABASE settings SET xmloption = document;
        ALTER DATABASE settings SET default_transaction_read_only = on"""
    migration = Migration(cluster, stock_dsn, "settings", schema)
    migration.run_command("start")
    run_sql(migration.source, "BEGIN READ WRITE; UPDATE fees SET amount = 12.34::numeric; COMMIT")
    migration.run_command("cut-over", "--comparison-jobs=0")
    migration.target = make_conninfo(migration.target, target_session_attrs="any")
    query = "SELECT amount::numeric, tags[2], note::text, created_at FROM"
    migration.check_equal_rows(f"{query} fees", f"{query} staging")
    assert run_sql(migration.target, "SELECT days::text FROM days") == [('(2026-12-31,"$ 12,34")',)]


def test_expression_indexes_are_filled_with_the_settings_of_the_database(cluster, stock_dsn):
    schema = """
        ALTER DATABASE expressions SET bytea_output = escape;
        ALTER DATABASE expressions SET lc_monetary = 'de_DE.utf8';
        CREATE FUNCTION format_fee(money) RETURNS text IMMUTABLE RETURN $1::text;
        CREATE TABLE tokens (id int PRIMARY KEY, token bytea, fee money);
        CREATE INDEX ON tokens ((token::text || format_fee(fee)));
        INSERT INTO tokens VALUES (1, 'abc', 1234.5::numeric);
        CREATE UNLOGGED TABLE staging (LIKE tokens INCLUDING ALL);
        INSERT INTO staging TABLE tokens"""
    migration = Migration(cluster, stock_dsn, "expressions", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    options = "-c enable_seqscan=off -c lakeshared.columnar=off"
    for table in ["tokens", "staging"]:
        query = f"SELECT id FROM {table} WHERE token::text || format_fee(fee) = 'abc1.234,50 €'"
        assert run_sql(make_conninfo(migration.target, options=options), query) == [(1,)]


def test_generated_column_of_a_table_with_an_expression_index_is_compared(cluster, stock_dsn):
    schema = """CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE RETURN $1::date;
        CREATE TABLE payments (paid_at timestamptz PRIMARY KEY,
            day date GENERATED ALWAYS AS (get_day(paid_at)) STORED);
        CREATE INDEX ON payments (get_day(paid_at));
        INSERT INTO payments VALUES ('2026-12-31 21:00')"""
    migration = Migration(cluster, stock_dsn, "generated", schema)
    migration.run_command("start")
    with pytest.raises(RuntimeError, match=r"table public\.payments differ"):
        migration.run_command("cut-over")
    migration.run_command("cancel")
    assert run_sql(
        migration.source, "SELECT hasindexes FROM pg_tables WHERE tablename = 'payments'"
    ) == [(True,)]


def test_views_are_refreshed_in_order_and_in_the_zone_of_the_application(
    cluster, stock_dsn, monkeypatch
):
    schema = """
        CREATE ROLE reporter LOGIN; ALTER ROLE reporter SET timezone = 'Asia/Tokyo';
        CREATE MATERIALIZED VIEW zones AS SELECT current_setting('timezone') AS zone;
        CREATE FUNCTION get_zone() RETURNS text LANGUAGE plpgsql
            AS 'BEGIN RETURN (TABLE public.later_zones); END';
        CREATE MATERIALIZED VIEW report AS SELECT get_zone() AS zone WITH NO DATA;
        CREATE MATERIALIZED VIEW later_zones AS SELECT current_setting('timezone') AS zone;
        ALTER MATERIALIZED VIEW later_zones OWNER TO reporter; REFRESH MATERIALIZED VIEW report;
        ALTER ROLE postgres IN DATABASE views SET timezone = 'Europe/Paris'"""
    migration = Migration(cluster, stock_dsn, "views", schema)
    monkeypatch.setenv("PGTZ", "Europe/Paris")
    migration.run_command("start")
    migration.run_command("cut-over")
    query = "SELECT zones.zone, report.zone FROM zones, report"
    assert run_sql(migration.target, query) == [("America/New_York", "Asia/Tokyo")]


def test_chain_of_views_that_catch_errors_has_no_result_of_a_handler(cluster, stock_dsn):
    """Each view reads the next one. `volatile` changes at every refresh."""
    schema = """
        CREATE FUNCTION read_total(name text) RETURNS int LANGUAGE plpgsql AS $$
            DECLARE total int;
            BEGIN EXECUTE 'SELECT total FROM public.' || name INTO total;
                IF total < 0 THEN RAISE 'the total is negative'; END IF;
                RETURN total;
            EXCEPTION WHEN OTHERS THEN RETURN -1; END$$;
        CREATE MATERIALIZED VIEW document AS
            SELECT query_to_xml('TABLE public.level1', false, true, '')::text WITH NO DATA;
        CREATE MATERIALIZED VIEW volatile AS SELECT read_total('level1') AS total, random();
        CREATE MATERIALIZED VIEW level1 AS SELECT read_total('level2') AS total, now() AS item;
        CREATE MATERIALIZED VIEW level2 AS SELECT read_total('level3') AS total;
        CREATE MATERIALIZED VIEW level3 AS SELECT read_total('level4') AS total;
        CREATE MATERIALIZED VIEW level4 AS SELECT 7 AS total;
        REFRESH MATERIALIZED VIEW level3; REFRESH MATERIALIZED VIEW level2;
        REFRESH MATERIALIZED VIEW level1; REFRESH MATERIALIZED VIEW volatile;
        REFRESH MATERIALIZED VIEW document"""
    migration = Migration(cluster, stock_dsn, "view_chain", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    query = """SELECT volatile.total, level1.total, level2.total, level3.total,
        query_to_xml LIKE '%<total>7<%' FROM volatile, level1, level2, level3, document"""
    assert run_sql(migration.source, query) == [(7, 7, 7, 7, True)]
    assert run_sql(migration.target, query) == [(7, 7, 7, 7, True)]


def test_view_is_refreshed_after_its_input_if_their_function_names_both(cluster, stock_dsn):
    schema = """
        CREATE FUNCTION get_key(name text) RETURNS uuid LANGUAGE plpgsql AS $$BEGIN
            RETURN CASE name WHEN 'batch' THEN (SELECT key FROM public.batch)
                WHEN 'report' THEN (SELECT key FROM public.report) ELSE gen_random_uuid() END;
            EXCEPTION WHEN OTHERS THEN RETURN NULL; END$$;
        CREATE MATERIALIZED VIEW report AS SELECT get_key('batch') AS key;
        CREATE MATERIALIZED VIEW batch AS SELECT get_key('new') AS key;
        REFRESH MATERIALIZED VIEW batch; REFRESH MATERIALIZED VIEW report"""
    migration = Migration(cluster, stock_dsn, "false_cycle", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    assert run_sql(migration.target, "SELECT count(*) FROM report JOIN batch USING (key)") == [(1,)]


def test_view_is_refreshed_after_its_input_whatever_the_scan_is(cluster, stock_dsn):
    """An input has the handler's result at its first refresh, and `late` is then empty."""
    schema = """
        CREATE FUNCTION run_query(query text, mode text = 'off') RETURNS int LANGUAGE plpgsql AS $$
            DECLARE total int;
            BEGIN PERFORM set_config('lakeshared.columnar', mode, true);
                EXECUTE query INTO total; RETURN total;
            EXCEPTION WHEN OTHERS THEN RETURN -1; END$$;
        CREATE MATERIALIZED VIEW columnar
            AS SELECT run_query('SELECT sum(total) FROM public.input', 'prefer');
        CREATE MATERIALIZED VIEW tid
            AS SELECT run_query($$SELECT total FROM public.input WHERE ctid = '(0,1)'$$);
        CREATE MATERIALIZED VIEW sample
            AS SELECT run_query('SELECT total FROM public.late TABLESAMPLE SYSTEM (100)');
        CREATE MATERIALIZED VIEW input AS SELECT run_query('TABLE public.base') AS total;
        CREATE MATERIALIZED VIEW late AS SELECT 7 AS total WHERE run_query('TABLE public.base') = 7;
        CREATE MATERIALIZED VIEW base AS SELECT 7"""
    migration = Migration(cluster, stock_dsn, "scan_kinds", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    assert run_sql(migration.target, "SELECT * FROM columnar, tid, sample") == [(7, 7, 7)]


@pytest.mark.parametrize("setting", ["jit = off", "max_parallel_workers = 2"])
def test_view_is_refreshed_after_an_input_that_a_worker_can_read(cluster, stock_dsn, setting):
    schema = f"""
        CREATE FUNCTION read_total(name text) RETURNS int LANGUAGE plpgsql SET {setting}
            SET max_parallel_workers_per_gather = 2 SET debug_parallel_query = on AS $$
            DECLARE total int;
            BEGIN EXECUTE 'TABLE public.' || name INTO total; RETURN total;
            EXCEPTION WHEN OTHERS THEN RETURN 0; END$$;
        CREATE MATERIALIZED VIEW report AS SELECT read_total('subtotal');
        CREATE MATERIALIZED VIEW subtotal AS SELECT read_total('base');
        CREATE MATERIALIZED VIEW base AS SELECT 7"""
    migration = Migration(cluster, stock_dsn, f"workers_{setting.split()[0]}", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    assert run_sql(migration.target, "TABLE report") == [(7,)]


def test_function_that_sets_max_parallel_workers_causes_no_false_cycle(cluster, stock_dsn):
    schema = """
        CREATE FUNCTION unused() RETURNS int SET max_parallel_workers = 2 RETURN 1;
        CREATE FUNCTION get_key(name text) RETURNS uuid LANGUAGE plpgsql AS $$BEGIN
            RETURN CASE name WHEN 'batch' THEN (SELECT key FROM public.batch)
                WHEN 'report' THEN (SELECT key FROM public.report) ELSE gen_random_uuid() END;
            EXCEPTION WHEN OTHERS THEN RETURN NULL; END$$;
        CREATE MATERIALIZED VIEW report AS SELECT get_key('batch') AS key;
        CREATE MATERIALIZED VIEW batch AS SELECT get_key('new') AS key;
        REFRESH MATERIALIZED VIEW batch; REFRESH MATERIALIZED VIEW report"""
    migration = Migration(cluster, stock_dsn, "false_cycle_with_workers", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    migration.check_equal_rows("SELECT count(*) FROM report JOIN batch USING (key)")


def test_view_that_fails_for_the_result_of_a_handler_is_refreshed_again(cluster, stock_dsn):
    """`share` fails before `total` has its final row, and `rate` before `offset_total` has."""
    schema = """
        CREATE FUNCTION read_total(name text) RETURNS int LANGUAGE plpgsql AS $$
            DECLARE total int;
            BEGIN EXECUTE 'TABLE public.' || name INTO total; RETURN total;
            EXCEPTION WHEN OTHERS THEN RETURN 0; END$$;
        CREATE MATERIALIZED VIEW report AS SELECT read_total('share');
        CREATE MATERIALIZED VIEW rate AS SELECT 80 / (read_total('offset_total') - 1) WITH NO DATA;
        CREATE MATERIALIZED VIEW offset_total AS SELECT read_total('total') + 1;
        CREATE MATERIALIZED VIEW total AS SELECT read_total('base') AS total;
        CREATE MATERIALIZED VIEW base AS SELECT 4;
        REFRESH MATERIALIZED VIEW total; REFRESH MATERIALIZED VIEW offset_total;
        CREATE MATERIALIZED VIEW share AS SELECT 100 / total FROM total;
        REFRESH MATERIALIZED VIEW rate; REFRESH MATERIALIZED VIEW report;
        CREATE TABLE divisors (divisor int PRIMARY KEY); INSERT INTO divisors VALUES (1);
        CREATE MATERIALIZED VIEW quotients AS SELECT read_total('base') / divisor FROM divisors;
        UPDATE divisors SET divisor = 0"""
    migration = Migration(cluster, stock_dsn, "fallback_errors", schema)
    migration.run_command("start")
    with pytest.raises(RuntimeError, match="division by zero"):
        migration.run_command("cut-over")
    run_sql(migration.source, "UPDATE divisors SET divisor = 1")
    migration.run_command("cut-over")
    assert run_sql(migration.target, "SELECT * FROM report, rate, quotients") == [(25, 20, 4)]


def test_volatile_views_that_read_no_other_are_refreshed_twice(cluster, stock_dsn):
    schema = """CREATE FUNCTION create_key() RETURNS uuid LANGUAGE plpgsql
        AS $$BEGIN RAISE LOG 'created key %', 1; RETURN gen_random_uuid(); END$$;"""
    view_count = 5
    for index in range(view_count):
        schema += f"CREATE MATERIALIZED VIEW keys{index} AS SELECT create_key();"
    migration = Migration(cluster, stock_dsn, "volatile_views", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    wait_until(
        lambda: cluster.read_log("writer1").count("created key 1") >= 2 * view_count,
        "the log has the refreshes",
    )
    assert cluster.read_log("writer1").count("created key 1") == 2 * view_count


def test_views_get_the_custom_settings_and_the_login_of_their_owners(cluster, stock_dsn):
    schema = """
        CREATE ROLE regional LOGIN; ALTER ROLE regional SET app.region = 'eu';
        CREATE ROLE owners; CREATE ROLE service LOGIN IN ROLE owners;
        ALTER ROLE service SET role = owners; ALTER ROLE service SET timezone = 'Asia/Tokyo';
        CREATE FUNCTION get_region() RETURNS text RETURN current_setting('app.region', true);
        CREATE MATERIALIZED VIEW first AS SELECT current_setting('app.region', true) AS region;
        CREATE MATERIALIZED VIEW second AS SELECT get_region() AS region;
        CREATE MATERIALIZED VIEW third AS SELECT get_region() AS region;
        CREATE MATERIALIZED VIEW fourth
            AS SELECT current_setting('app.region', true) AS region, current_setting('timezone');
        ALTER TABLE first OWNER TO regional; ALTER TABLE second OWNER TO regional;
        ALTER TABLE fourth OWNER TO owners"""
    migration = Migration(cluster, stock_dsn, "view_settings", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    assert run_sql(migration.target, "SELECT * FROM first, second, third, fourth") == [
        ("eu", "eu", None, None, "Asia/Tokyo")
    ]


def test_view_gets_a_custom_setting_of_the_server(cluster):
    schema = """CREATE MATERIALIZED VIEW regions
        AS SELECT current_setting('app.region', true) AS region, current_setting('app.unit', true);
        ALTER DATABASE server_setting SET app.unit = 'cents'"""
    with run_stock_server() as dsn:
        with psycopg.connect(dsn, autocommit=True) as connection:
            for name in ["app.region", "app.unit"]:
                connection.execute(f"ALTER SYSTEM SET {name} = 'eu'")
            connection.execute("SELECT pg_reload_conf()")
        migration = Migration(cluster, dsn, "server_setting", schema)
        migration.run_command("start")
        migration.run_command("cut-over")
        assert run_sql(migration.target, "TABLE regions") == [("eu", "cents")]


def test_keyless_table_loses_the_row_that_the_source_deletes(cluster, stock_dsn):
    schema = """CREATE TABLE terms (period interval, rate numeric);
        ALTER TABLE terms REPLICA IDENTITY FULL;
        CREATE TABLE indexed_terms (LIKE terms); CREATE INDEX ON indexed_terms (period);
        ALTER TABLE indexed_terms REPLICA IDENTITY FULL;
        INSERT INTO terms VALUES ('30 days', 1.0), ('1 mon', 1.0), ('30 days', 1.00);
        INSERT INTO indexed_terms TABLE terms"""
    migration = Migration(cluster, stock_dsn, "keyless", schema)
    migration.run_command("start")
    for table in ["terms", "indexed_terms"]:
        run_sql(migration.source, f"DELETE FROM {table} item WHERE item::text ~ 'mon|1.00'")
    migration.run_command("cut-over", "--comparison-jobs=0")
    migration.check_equal_rows(
        "SELECT terms::text FROM terms", "SELECT indexed_terms::text FROM indexed_terms"
    )


def test_constraints_that_old_rows_violate_do_not_affect_the_copy(cluster, stock_dsn):
    schema = """CREATE TABLE limits (amount int PRIMARY KEY); INSERT INTO limits VALUES (9);
        CREATE FUNCTION get_limit() RETURNS int STABLE RETURN (TABLE limits);
        CREATE DOMAIN fee int CHECK (VALUE <= get_limit());
        CREATE TABLE fees (amount fee PRIMARY KEY CHECK (amount <= get_limit()));
        INSERT INTO fees VALUES (9); UPDATE limits SET amount = 1"""
    migration = Migration(cluster, stock_dsn, "mutable_checks", schema)
    migration.run_command("start")
    run_sql(
        migration.source,
        "UPDATE limits SET amount = 8; INSERT INTO fees VALUES (8); UPDATE limits SET amount = 1",
    )
    run_sql(migration.source, "DELETE FROM fees WHERE amount = 9")
    migration.run_command("cut-over")
    migration.check_equal_rows("TABLE fees")
    with pytest.raises(psycopg.errors.CheckViolation):
        run_sql(migration.target, "INSERT INTO fees VALUES (5)")


@pytest.mark.parametrize("job_count", [0, 2])
def test_xml_values_that_the_copy_would_change_are_refused(cluster, stock_dsn, job_count):
    schema = """CREATE DOMAIN documents xml[];
        CREATE TABLE contracts (id int PRIMARY KEY, body xml, drafts documents,
            note text DEFAULT '<?xml version="1.0"?><note/>',
            parsed xml GENERATED ALWAYS AS (XMLPARSE(DOCUMENT note)) STORED)"""
    migration = Migration(cluster, stock_dsn, f"xml{job_count}", schema)
    document = """'<?xml version="1.0" encoding="UTF-8"?>\n<loan/>'::xml"""
    run_sql(migration.source, f"INSERT INTO contracts VALUES (1, NULL, ARRAY[{document}])")
    with pytest.raises(RuntimeError, match=r"in table public\.contracts, an xml value loses"):
        migration.run_command("check")
    run_sql(migration.source, "UPDATE contracts SET drafts = ARRAY['<loan/>'::xml]")
    migration.run_command("start")
    run_sql(migration.source, f"UPDATE contracts SET body = {document}")
    with pytest.raises(RuntimeError, match=r"public\.contracts differ.* an xml value loses"):
        migration.run_command("cut-over", f"--comparison-jobs={job_count}")
    run_sql(migration.source, "UPDATE contracts SET body = ltrim(format('%s', body), chr(10))::xml")
    migration.run_command("cut-over", f"--comparison-jobs={job_count}")
    migration.check_equal_rows("SELECT body::text, drafts::text[], parsed::text FROM contracts")


INEXACT_TYPES = """CREATE EXTENSION seg; CREATE EXTENSION isn; CREATE EXTENSION btree_gist;
    CREATE TYPE letter AS (dropped int, "Body" xml, value tsquery);
    ALTER TYPE letter DROP ATTRIBUTE dropped;
    CREATE DOMAIN document xml; CREATE DOMAIN documents xml[]; CREATE DOMAIN drafts documents;
    CREATE DOMAIN mailbox letter[]; CREATE TYPE span AS RANGE (subtype = seg);"""
DECLARED_XML = """'<?xml version="1.0"?><loan/>'::xml"""
# A type, a value with an exact text form, and one with an inexact text form.
INEXACT_VALUES = [
    ("tsquery", "'a & b & c'", "'a & (b & c)'"),
    ("jsonpath", "'$ ? (@.a - @.b > 1e2)'", "'$ ? ((@.a - @.b).abs() > 5)'"),
    ("seg", "'1.5 .. 2.5'", "'1.2345678'"),
    ("letter", "ROW(NULL, '')", f"ROW({DECLARED_XML}, NULL)"),
    ("document[]", "ARRAY['<loan/>', NULL]::xml[]", f"ARRAY[[NULL::xml], [{DECLARED_XML}]]"),
    ("drafts", "'{}'", f"ARRAY[{DECLARED_XML}]"),
    ("mailbox", "ARRAY[NULL::letter]", "ARRAY[ROW('<loan/>', 'a | (b | c)')::letter]"),
    ("span_multirange", "'{(,1),[2,)}'", "span_multirange(span('1', '1.2345678'))"),
]


def test_check_names_each_column_with_an_inexact_text_form(cluster, stock_dsn):
    schema = INEXACT_TYPES + "CREATE TABLE books (id isbn PRIMARY KEY, key gbtreekey8);"
    schema += "INSERT INTO books VALUES ('0-393-04002-X'), ('0-11-000322-1!');"
    for index, (type_name, exact_value, _) in enumerate(INEXACT_VALUES):
        schema += f"""CREATE TABLE items{index} (id int PRIMARY KEY, value {type_name});
            INSERT INTO items{index} VALUES (1, NULL), (2, {exact_value});"""
    migration = Migration(cluster, stock_dsn, "inexact_check", schema)
    migration.run_command("check")
    for index, (_, _, inexact_value) in enumerate(INEXACT_VALUES):
        run_sql(migration.source, f"INSERT INTO items{index} VALUES (3, {inexact_value})")
    with pytest.raises(RuntimeError) as error:
        migration.run_command("check")
    pattern = r"in table public\.items(\d), .* column value, .*: (UPDATE .* NULL)"
    remedies = dict(re.findall(pattern, str(error.value)))
    assert sorted(map(int, remedies)) == list(range(len(INEXACT_VALUES)))
    run_sql(migration.source, ";".join(remedies.values()))
    migration.run_command("start")
    migration.run_command("cut-over")
    migration.check_equal_rows(
        "SELECT id, tsquerysend(value) FROM items0 ORDER BY id",
        "SELECT id, seg_lower(value)::float8 FROM items2 ORDER BY id",
        'SELECT id, (value)."Body"::text FROM items3 ORDER BY id',
    )


@pytest.mark.parametrize(("persistence", "job_count"), [("", 0), ("", 2), ("UNLOGGED", 0)])
def test_cut_over_refuses_a_value_with_an_inexact_text_form(
    cluster, stock_dsn, persistence, job_count
):
    """`check` skips a table with such an index."""
    schema = f"""CREATE FUNCTION negate(int) RETURNS int IMMUTABLE RETURN -$1;
        CREATE {persistence} TABLE searches (id int PRIMARY KEY, "Query" tsquery);
        CREATE INDEX ON searches (negate(id)); INSERT INTO searches VALUES (1, 'a & (b & c)')"""
    migration = Migration(cluster, stock_dsn, f"inexact_text{persistence}{job_count}", schema)
    migration.run_command("start")
    with pytest.raises(RuntimeError, match=r'public\.searches differ: a tsquery .* column "Query"'):
        migration.run_command("cut-over", f"--comparison-jobs={job_count}")
    run_sql(migration.source, """UPDATE searches SET "Query" = 'a & b & c'""")
    migration.run_command("cut-over", f"--comparison-jobs={job_count}")
    migration.check_equal_rows('SELECT tsquerysend("Query") FROM searches')


def test_check_of_text_forms_runs_no_constraint_of_a_domain(cluster, stock_dsn):
    schema = """CREATE DOMAIN document xml NOT NULL; CREATE DOMAIN contract document;
        CREATE DOMAIN contracts contract[]; CREATE TYPE attachment AS (body contract);
        CREATE TABLE loans (id int PRIMARY KEY, drafts contracts, attachment attachment);
        INSERT INTO loans VALUES (1, '{<loan/>}', NULL);
        ALTER DOMAIN document ADD CHECK (VALUE IS NULL) NOT VALID"""
    migration = Migration(cluster, stock_dsn, "nested_domains", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    migration.check_equal_rows("SELECT loans::text FROM loans")


def test_cut_over_refuses_a_constant_that_the_dump_has_changed(cluster, stock_dsn):
    definitions = f"""CREATE OR REPLACE VIEW searches AS SELECT 'a & (b & c)'::tsquery AS query;
        ALTER TABLE contracts ALTER body SET DEFAULT {DECLARED_XML};
        CREATE OR REPLACE VIEW rules AS SELECT '$ ? ((1 - @).abs() > 5)'::jsonpath;
        CREATE OR REPLACE FUNCTION get_width() RETURNS seg RETURN '1.2345678'::seg"""
    schema = f"""CREATE EXTENSION seg; CREATE TABLE contracts (id int PRIMARY KEY, body xml);
        CREATE VIEW exact AS SELECT '!é:*A & b <2> c | d'::tsquery, '{{<a/>,NULL}}'::xml[] AS body,
            '<1 ..'::seg, NULL::xml, ''::tsquery AS empty, '{{a|b,c}}'::tsquery[] AS queries;
        {definitions}"""
    migration = Migration(cluster, stock_dsn, "inexact_constants", schema)
    migration.run_command("start")
    with pytest.raises(RuntimeError, match="jsonpath, xml, tsquery or seg constant") as error:
        migration.run_command("cut-over")
    for name in ["public.searches", "column body of table", "public.rules", "public.get_width"]:
        assert name in str(error.value)
    run_sql(migration.target, definitions)
    migration.run_command("cut-over")
    migration.check_equal_rows("SELECT tsquerysend(query), seg_lower(get_width()) FROM searches")


# A type, a literal with `@` for its last base value, and an exact and an inexact base value.
NESTED_CONSTANTS = [
    ("search", '("@")', "a & b & c", "a & (b & c)"),
    ("seg[]", "{{1,NULL},{2,@}}", "1.5", "1.2345678"),
    ("document[]", "{<a/>,NULL,<ab/>,@}", "<b/>", "\"<?xml version=''1.0''?><b/>\""),
    ("mailbox", '{"(<a/>,)",NULL,"(,@)"}', "a|b|c", r"\"a|(b|c)\""),
    ("span", "(,@]", "1.5", "1.2345678"),
    ("span", "[1,@]", "1.5", "1.2345678"),
    ("span_multirange", "{(,0),[0.5,0.75],[1,@)}", "1.5", "1.2345678"),
    ("query_range", "[a,@]", "a&b&c", '"a&(b&c)"'),
    ("query_multirange", "{[a,b],[a&b,@]}", "a&b&c", '"a&(b&c)"'),
    ("profile", "(t,red,x,1,,n,pg_class,{red},empty,{},@)", "$.a", '"$?((1-@).abs()>5)"'),
    ("profile", f"(,red,{'x' * 201},1,2,,,,,,@)", f"$.{'a' * 200}", '"$?((1-@).abs()>5)"'),
]


def test_cut_over_refuses_a_changed_constant_inside_another_type(cluster, stock_dsn):
    schema = (
        INEXACT_TYPES
        + """CREATE TYPE search AS (query tsquery); CREATE TYPE color AS ENUM ('red');
        CREATE TYPE query_range AS RANGE (subtype = tsquery);
        CREATE TYPE profile AS (is_active bool, color color, note text, count int8, rank int2,
            label name, source regclass, colors color[], span span, spans span_multirange,
            rule jsonpath);
        CREATE TYPE altered AS (removed tsquery, query tsquery);
        CREATE VIEW old_layout AS SELECT '("a & (b & c)",a)'::altered;
        ALTER TYPE altered DROP ATTRIBUTE removed, ADD ATTRIBUTE added xml;"""
    )
    definitions = ""
    for index, (type_name, literal, exact_value, inexact_value) in enumerate(NESTED_CONSTANTS):
        schema += f"""CREATE VIEW exact{index}
            AS SELECT '{literal.replace("@", exact_value)}'::{type_name} AS value;"""
        definitions += f"""CREATE OR REPLACE VIEW inexact{index}
            AS SELECT '{literal.replace("@", inexact_value)}'::{type_name} AS value;"""
    migration = Migration(cluster, stock_dsn, "nested_constants", schema + definitions)
    migration.run_command("start")
    with pytest.raises(RuntimeError, match="jsonpath, xml, tsquery or seg constant") as error:
        migration.run_command("cut-over")
    names = re.findall(r"view public\.(\w+)", str(error.value))
    assert sorted(names) == sorted(f"inexact{index}" for index in range(len(NESTED_CONSTANTS)))
    run_sql(migration.target, definitions)
    migration.run_command("cut-over")
    migration.check_equal_rows("SELECT tsquerysend((value).query) FROM inexact0")


UNBALANCED_FUNCTION = """CREATE OR REPLACE FUNCTION is_unbalanced(body jsonb) RETURNS bool IMMUTABLE
    RETURN jsonb_path_exists(body, '$ ? ((@.paid - @.due).abs() > 5)');"""


def test_index_is_rebuilt_after_the_repair_of_a_constant_of_its_function(cluster, stock_dsn):
    schema = f"""{UNBALANCED_FUNCTION} CREATE ROLE lender;
        CREATE FUNCTION is_flagged(body jsonb) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS $$BEGIN
            ASSERT current_user = 'lender'; RETURN public.is_unbalanced(body); END$$;
        CREATE TABLE loans (id int PRIMARY KEY, body jsonb); ALTER TABLE loans OWNER TO lender;
        INSERT INTO loans VALUES (1, '{{"paid": 0, "due": 9}}');
        CREATE INDEX ON loans (is_unbalanced(body));
        CREATE INDEX flagged_loans ON loans (id) WHERE is_flagged(body)"""
    migration = Migration(cluster, stock_dsn, "repaired_index", schema)
    migration.run_command("start")
    run_sql(migration.target, UNBALANCED_FUNCTION)
    migration.run_command("cut-over")
    options = "-c enable_seqscan=off -c lakeshared.columnar=off -c role=lender"
    for function in ["is_unbalanced", "is_flagged"]:
        query = f"SELECT id FROM loans WHERE {function}(body)"
        assert run_sql(make_conninfo(migration.target, options=options), query) == [(1,)]


def test_index_is_rebuilt_after_a_repair_that_removes_the_constant(cluster, stock_dsn):
    """The function of the second index reads a table with row security."""
    schema = f"""CREATE ROLE auditor; GRANT ALL ON SCHEMA public TO auditor; SET ROLE auditor;
        {UNBALANCED_FUNCTION} CREATE TABLE loans (id int PRIMARY KEY, body jsonb);
        INSERT INTO loans VALUES (1, '{{"paid": 0, "due": 9}}');
        CREATE TABLE rates (id int PRIMARY KEY); CREATE POLICY all_rows ON rates USING (true);
        ALTER TABLE rates ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE FUNCTION get_rate(int) RETURNS int IMMUTABLE LANGUAGE sql
            AS 'SELECT id FROM public.rates WHERE id = $1';
        CREATE INDEX ON loans (is_unbalanced(body)); CREATE INDEX ON loans (get_rate(id))"""
    migration = Migration(cluster, stock_dsn, "removed_constant", schema)
    migration.run_command("start")
    function = UNBALANCED_FUNCTION.replace("RETURN ", "LANGUAGE sql AS $$SELECT ")
    for dsn in [migration.source, migration.target]:
        run_sql(dsn, function.replace(";", "$$"))
    migration.run_command("cut-over", "--ignore-schema-changes")
    options = "-c enable_seqscan=off -c lakeshared.columnar=off"
    query = "SELECT id FROM loans WHERE is_unbalanced(body)"
    assert run_sql(make_conninfo(migration.target, options=options), query) == [(1,)]


def test_generated_value_with_the_same_text_is_compared_after_a_repair(cluster, stock_dsn):
    function = """CREATE OR REPLACE FUNCTION get_rule(kind int) RETURNS jsonpath IMMUTABLE
        RETURN CASE kind WHEN 1 THEN '$ ? ((@.paid - @.due).abs() > 5)'::jsonpath END;"""
    schema = f"""{function} CREATE TABLE rules (id int PRIMARY KEY,
            rule jsonpath GENERATED ALWAYS AS (get_rule(id)) STORED);
        CREATE INDEX ON rules ((get_rule(id) IS NULL)); INSERT INTO rules VALUES (1), (2)"""
    migration = Migration(cluster, stock_dsn, "generated_path", schema)
    migration.run_command("start")
    run_sql(migration.target, function)
    with pytest.raises(RuntimeError, match=r"public\.rules differ: .* generated column"):
        migration.run_command("cut-over")
    run_sql(migration.target, "UPDATE rules SET id = id")
    migration.run_command("cut-over")
    query = """SELECT '{"paid": 0, "due": 9}'::jsonb @? rule FROM rules ORDER BY id"""
    migration.check_equal_rows(query)


def test_generated_value_whose_text_does_not_parse_is_accepted_after_a_repair(cluster, stock_dsn):
    schema = f"""{UNBALANCED_FUNCTION} CREATE TABLE rules (body text PRIMARY KEY,
            rule jsonpath GENERATED ALWAYS AS (body::jsonpath) STORED);
        INSERT INTO rules VALUES ('$ ? ((@.paid - 100).abs() > 5)'), ('$.paid'),
            ('($ like_regex "a").type()')"""
    migration = Migration(cluster, stock_dsn, "unparsable_path", schema)
    migration.run_command("start")
    run_sql(migration.target, UNBALANCED_FUNCTION)
    migration.run_command("cut-over")
    migration.check_equal_rows("""SELECT '{"paid": 0}'::jsonb @? rule FROM rules ORDER BY body""")


def test_index_is_kept_if_the_dump_has_changed_no_constant(cluster, stock_dsn):
    schema = """CREATE FUNCTION is_due(body jsonb) RETURNS bool IMMUTABLE RETURN body @? '$.due';
        CREATE TABLE loans (id int PRIMARY KEY, body jsonb);
        CREATE INDEX due_loans ON loans (is_due(body))"""
    migration = Migration(cluster, stock_dsn, "kept_index", schema)
    migration.run_command("start")
    query = "SELECT pg_relation_filenode('due_loans')"
    file_node = run_sql(migration.target, query)
    migration.run_command("cut-over")
    assert run_sql(migration.target, query) == file_node


def test_generated_column_is_compared_after_the_repair_of_a_constant(cluster, stock_dsn):
    schema = f"""{UNBALANCED_FUNCTION} CREATE TABLE loans (id int PRIMARY KEY, body jsonb,
            is_flagged bool GENERATED ALWAYS AS (is_unbalanced(body)) STORED);
        INSERT INTO loans VALUES (1, '{{"paid": 0, "due": 9}}')"""
    migration = Migration(cluster, stock_dsn, "repaired_column", schema)
    migration.run_command("start")
    run_sql(migration.target, UNBALANCED_FUNCTION)
    with pytest.raises(RuntimeError, match=r"table public\.loans differ"):
        migration.run_command("cut-over", "--comparison-jobs=0")
    run_sql(migration.target, "UPDATE loans SET body = body")
    migration.run_command("cut-over", "--comparison-jobs=0")
    migration.check_equal_rows("TABLE loans")


def test_triggers_policies_and_unvalidated_constraints_do_not_affect_the_copy(cluster, stock_dsn):
    schema = """
        CREATE ROLE app; CREATE DOMAIN quantity int;
        CREATE TABLE items (id int, amount quantity, payload json);
        CREATE TABLE log (id serial PRIMARY KEY);
        INSERT INTO items VALUES (-1, -1, '{}'), (-1, -1, '{ }');
        ALTER DOMAIN quantity ADD CHECK (VALUE > 0) NOT VALID;
        ALTER TABLE items OWNER TO app, REPLICA IDENTITY FULL, ADD CHECK (id > 0) NOT VALID,
            ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        REVOKE ALL ON items FROM app; CREATE UNLOGGED TABLE staging (id int REFERENCES log);
        CREATE FUNCTION log_row() RETURNS trigger SECURITY DEFINER LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO public.log DEFAULT VALUES; RETURN NULL; END';
        CREATE TRIGGER audit AFTER INSERT OR DELETE ON items
            FOR EACH ROW EXECUTE FUNCTION log_row();
        ALTER TABLE items ENABLE ALWAYS TRIGGER audit;
        CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO public.log DEFAULT VALUES; END';
        CREATE EVENT TRIGGER audit ON ddl_command_end EXECUTE FUNCTION log_ddl()"""
    migration = Migration(cluster, stock_dsn, "verbatim", schema)
    migration.run_command("start")
    run_sql(migration.source, "TRUNCATE log CASCADE; DELETE FROM items WHERE payload::text = '{ }'")
    migration.run_command("cut-over")
    migration.check_equal_rows("SELECT items::text FROM items", "TABLE log")
    with pytest.raises(psycopg.errors.CheckViolation):
        run_sql(migration.target, "INSERT INTO items VALUES (-1, 1)")


def test_roles_keep_the_grants_of_each_grantor(cluster, stock_dsn):
    schema = """CREATE ROLE dba CREATEROLE; SET ROLE dba;
        CREATE ROLE "system_user"; CREATE ROLE deputy;
        GRANT "system_user" TO dba; GRANT "system_user" TO deputy WITH ADMIN OPTION"""
    migration = Migration(cluster, stock_dsn, "grants", schema)
    migration.run_command("start")
    migration.check_equal_rows(
        """SELECT member::regrole::text, grantor::regrole::text,
            admin_option, inherit_option, set_option
        FROM pg_auth_members WHERE roleid = '"system_user"'::regrole ORDER BY 1, 2"""
    )
    migration.run_command("cancel")


def test_role_setting_is_not_run_as_sql(cluster, stock_dsn):
    path = 'a;alter/**/role/**/intruder/**/superuser,"B ""c"", d",Public'
    schema = f"""CREATE ROLE intruder LOGIN PASSWORD 'secret'; SET ROLE intruder;
        SELECT set_config('search_path', '{path.split(",")[0]}', false);
        ALTER ROLE intruder SET search_path FROM CURRENT; RESET ROLE; CREATE ROLE analyst;
        SELECT set_config('search_path', '{path}', false);
        ALTER ROLE analyst SET search_path FROM CURRENT"""
    migration = Migration(cluster, stock_dsn, "role_settings", schema)
    migration.run_command("start")
    migration.run_command("cancel")
    assert cluster.query("SELECT rolsuper FROM pg_roles WHERE rolname = 'intruder'") == [(False,)]
    expected_path = '"a;alter/**/role/**/intruder/**/superuser", "B ""c"", d", public'
    query = "SELECT rolconfig FROM pg_roles WHERE rolname = 'analyst'"
    assert cluster.query(query) == [([f"search_path={expected_path}"],)]


def test_statement_timeout_does_not_apply_to_the_workers(cluster, stock_dsn):
    schema = """CREATE TABLE events (id int PRIMARY KEY); INSERT INTO events VALUES (1);
        ALTER DATABASE timeouts SET statement_timeout = '1ms'"""
    migration = Migration(cluster, stock_dsn, "timeouts", schema)
    migration.source = make_conninfo(migration.source, options="-c work_mem=5MB")
    migration.run_command("start")
    [(dsn,)] = cluster.query("SELECT subconninfo FROM pg_subscription")
    query = "SELECT current_setting('statement_timeout'), current_setting('work_mem')"
    assert run_sql(dsn, query) == [("0", "5MB")]
    migration.run_command("cancel")


def test_check_lists_what_cannot_be_replicated(cluster, stock_dsn):
    schema = """
        CREATE ROLE designer; CREATE TABLE codes (id int PRIMARY KEY);
        CREATE FUNCTION clean(name text) RETURNS text LANGUAGE sql AS 'SELECT lower(name)';
        CREATE FUNCTION is_clean(name text) RETURNS bool LANGUAGE sql
            AS 'SELECT clean(name) = name';
        CREATE FUNCTION is_name(name text) RETURNS bool LANGUAGE sql
            AS 'SELECT public.is_clean(name) /* clean(name) */ FROM public.codes';
        CREATE FUNCTION count_codes() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM Codes';
        CREATE FUNCTION unused() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM codes';
        CREATE VIEW totals AS SELECT count_codes(); CREATE MATERIALIZED VIEW report AS TABLE totals
            WITH NO DATA;
        ALTER FUNCTION count_codes SET search_path = public; REFRESH MATERIALIZED VIEW report;
        ALTER FUNCTION count_codes RESET search_path;
        CREATE TABLE items (name text CHECK (is_name(name)), amount int,
            cents int GENERATED ALWAYS AS (amount * 100) STORED PRIMARY KEY);
        ALTER TABLE items OWNER TO designer; REVOKE ALL ON FUNCTION is_name FROM PUBLIC;
        CREATE MATERIALIZED VIEW base AS SELECT 1; CREATE MATERIALIZED VIEW derived AS TABLE base;
        REFRESH MATERIALIZED VIEW base WITH NO DATA;
        CREATE DOMAIN file text CHECK (pg_read_file(VALUE) <> '');
        ALTER DOMAIN file OWNER TO designer; CREATE TYPE color AS ENUM ();
        CREATE TABLE paints (shade color) PARTITION BY HASH (shade);
        CREATE TABLE mixes (shades color[]) PARTITION BY HASH (shades)"""
    with pytest.raises(RuntimeError) as error:
        Migration(cluster, stock_dsn, "obstacles", schema).run_command("check")
    message = str(error.value)
    for expected_text in [
        "public.is_clean(text) uses clean without",
        "public.count_codes() uses codes without",
        "table public.items has a generated column",
        "domain public.file calls pg_read_file",
        "table public.items cannot execute public.is_name",
        "view public.base is not populated",
        "table public.paints is partitioned by the hash of an enum",
        "table public.mixes is partitioned by the hash of an enum",
    ]:
        assert expected_text in message
    assert "is_name(text) uses" not in message
    assert "unused" not in message


def test_check_lists_other_units_of_money(cluster):
    with run_stock_server("lc_monetary=ja_JP.utf8") as dsn:
        migration = Migration(cluster, dsn, "yen", "CREATE TABLE fees (amount money PRIMARY KEY)")
        with pytest.raises(RuntimeError, match="money has 0 decimal places"):
            migration.run_command("check")


def test_other_server_with_the_same_database_name_is_refused(cluster, stock_dsn):
    schema = "CREATE TABLE loans (id int PRIMARY KEY)"
    migration = Migration(cluster, stock_dsn, "namesake", schema)
    migration.run_command("start")
    with run_stock_server() as other_dsn:
        other_migration = Migration(cluster, other_dsn, "namesake", schema)
        for command in ["check", "start", "cut-over", "cancel"]:
            with pytest.raises(RuntimeError, match="from another server"):
                other_migration.run_command(command)
    migration.run_command("cancel")
    assert run_sql(migration.source, COUNT_REPLICATION_OBJECTS) == [(0,)]


def test_commands_use_the_tool_login_and_count_the_workers(start_cluster, stock_dsn):
    cluster = start_cluster("--readers=0", "--set=max_logical_replication_workers=2")
    schema = "CREATE TABLE loans (id int PRIMARY KEY)"
    first, second = (Migration(cluster, stock_dsn, name, schema) for name in ["first", "second"])
    with cluster.connect("template1") as connection:
        connection.execute("DROP DATABASE postgres WITH (FORCE)")
        connection.execute("ALTER ROLE postgres PASSWORD 'rotated'")
    first.run_command("start")
    with pytest.raises(RuntimeError, match="max_logical_replication_workers"):
        second.run_command("check")
    first.run_command("cut-over")
    second.run_command("check")


def test_view_whose_function_catches_errors_reads_a_later_view(cluster, stock_dsn):
    schema = """
        CREATE TEXT SEARCH CONFIGURATION plain_words (COPY = simple);
        ALTER DATABASE handlers SET default_text_search_config = 'plain_words';
        CREATE FUNCTION get_words() RETURNS text LANGUAGE plpgsql
            AS 'BEGIN RETURN (TABLE public.words); EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
        CREATE VIEW current_words AS SELECT get_words();
        CREATE MATERIALIZED VIEW report AS TABLE current_words;
        CREATE MATERIALIZED VIEW words AS SELECT to_tsvector('dogs')::text;
        CREATE MATERIALIZED VIEW summary AS TABLE report"""
    migration = Migration(cluster, stock_dsn, "handlers", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    assert run_sql(migration.target, "TABLE summary") == [("'dogs':1",)]


def test_view_is_refreshed_with_the_text_search_configuration_of_its_owner(cluster, stock_dsn):
    schema = """
        CREATE ROLE indexer LOGIN; CREATE SCHEMA AUTHORIZATION indexer;
        CREATE TEXT SEARCH CONFIGURATION indexer.plain_words (COPY = simple);
        ALTER ROLE indexer SET default_text_search_config = 'plain_words';
        ALTER DATABASE owners SET default_text_search_config = 'english';
        CREATE MATERIALIZED VIEW words AS SELECT to_tsvector('dogs')::text;
        ALTER MATERIALIZED VIEW words OWNER TO indexer"""
    migration = Migration(cluster, stock_dsn, "owners", schema)
    migration.run_command("start")
    migration.run_command("cut-over")
    assert run_sql(migration.target, "TABLE words") == [("'dogs':1",)]
