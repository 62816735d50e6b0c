-- Records PostgreSQL's results for edge cases. To regenerate them:
--   psql -qAtX -f postgres_results.sql > postgres_results.txt
-- Each line is `function|type|arguments...|result`. Floats are their bits, and dates and timestamps
-- are their integer representation. `!` and a SQLSTATE and message stand for an error.

CREATE FUNCTION pg_temp.format_value(value anyelement) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  type_name name := (SELECT typname FROM pg_type WHERE oid = pg_typeof(value));
  bytes bytea;
BEGIN
  IF type_name = 'interval' AND value IS NOT NULL THEN
    EXECUTE 'SELECT interval_send($1)' INTO bytes USING value;
    RETURN encode(bytes, 'hex');
  END IF;
  IF type_name NOT IN ('float4', 'float8', 'date', 'timestamp', 'timestamptz') OR value IS NULL THEN
    RETURN coalesce(value::text, 'NULL');
  END IF;
  EXECUTE format('SELECT %s($1)', (SELECT typsend FROM pg_type WHERE typname = type_name)) INTO bytes USING value;
  RETURN CASE WHEN value::text = 'NaN' THEN 'NaN'
              WHEN length(bytes) = 4 THEN ('x' || encode(bytes, 'hex'))::bit(32)::int::text
              ELSE ('x' || encode(bytes, 'hex'))::bit(64)::bigint::text END;
END $$;

CREATE FUNCTION pg_temp.evaluate(template text, VARIADIC arguments text[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  result text;
BEGIN
  EXECUTE 'SELECT pg_temp.format_value(' || format(template, VARIADIC arguments) || ')' INTO result;
  RETURN result;
EXCEPTION WHEN OTHERS THEN
  RETURN '!' || SQLSTATE || ' ' || SQLERRM;
END $$;

CREATE TEMP TABLE operands AS
SELECT type_name, format('%L::%s', literal, type_name) AS operand, pg_temp.evaluate('%L::%s', literal, type_name) AS encoded
FROM (VALUES
  ('numeric', '{0.00,3,-2.5,0.0007,10000,-99999.995,9223372036854775807,0.12345678901234567890123,NaN,Infinity,-Infinity}'::text[]),
  ('int2', '{0,-1,7,-32768,32767}'),
  ('int4', '{0,-1,-7,-2147483648,2147483647}'),
  ('int8', '{0,-1,7,-9223372036854775808,9223372036854775807}'),
  ('float4', '{-0,0.1,3e38,1e-44,NaN,-Infinity}'),
  ('float8', '{0,-0,1.7e308,1e-320,NaN,Infinity}'),
  ('date', '{infinity,-infinity,4714-11-24 BC,0001-12-31 BC,1900-03-01,2024-02-29,294276-12-31,294277-01-01,5874897-12-31}'),
  ('timestamp', '{infinity,-infinity,4714-11-24 00:00 BC,0001-02-29 13:14:15.5 BC,1999-12-31 23:59:59.999999,2021-01-03 01:02:03,2100-03-01 00:00,2400-02-29 12:00,294276-12-31 23:59:59}')
) AS lists(type_name, literals), unnest(literals) AS literal;

SELECT concat_ws('|', operator, type_name, l.encoded, r.encoded, pg_temp.evaluate('%s %s %s', l.operand, operator, r.operand))
FROM operands l JOIN operands r USING (type_name), unnest('{+,-,*,/,%,<}'::text[]) AS operator
WHERE type_name NOT IN ('date', 'timestamp') AND NOT (operator = '%' AND type_name LIKE 'float%');

SELECT concat_ws('|', 'negate', type_name, encoded, pg_temp.evaluate('-(%s)', operand))
FROM operands WHERE type_name NOT IN ('date', 'timestamp');

SELECT concat_ws('|', 'round', type_name, encoded, scale, pg_temp.evaluate('round(%s, %s)', operand, scale::text))
FROM operands, unnest('{-200000,-4,-1,0,2,3,20}'::int[]) AS scale WHERE type_name = 'numeric';

SELECT concat_ws('|', 'cast', type_name, encoded, target, pg_temp.evaluate('%s::%s', operand, target))
FROM operands JOIN (VALUES ('numeric', 'int2'), ('numeric', 'int8'), ('int8', 'int4'), ('int4', 'int2'), ('int8', 'numeric'),
  ('int8', 'float8'), ('float4', 'float8'), ('date', 'timestamp'), ('timestamp', 'date')) AS casts(type_name, target) USING (type_name);

SELECT concat_ws('|', 'like', 'text', string, pattern, string LIKE pattern)
FROM unnest(ARRAY['', 'é', 'abab', 'a%é_b']) AS string,
     unnest(ARRAY['', '%', '_', '__', '%_', 'ab%ab', 'aba%bab', '%b_b', '%\%_\_%', 'a%%_b', '\a%']) AS pattern;

-- Transitions at 02:00, at midnight, by half an hour, and by a whole day.
CREATE TEMP TABLE transitions AS
SELECT * FROM (
  SELECT zone, time, utc_offset, lag(utc_offset) OVER (PARTITION BY zone ORDER BY time) AS previous_offset
  FROM unnest('{America/New_York,America/Sao_Paulo,America/Havana,Australia/Lord_Howe,Pacific/Apia}'::text[]) AS zone,
       generate_series(timestamptz '2010-01-01 00:00+00', '2013-01-01 00:00+00', '30 minutes') AS time,
       LATERAL (SELECT extract(epoch FROM (time AT TIME ZONE zone) - (time AT TIME ZONE 'UTC'))::int AS utc_offset) offsets
) samples WHERE utc_offset <> previous_offset;

SELECT concat_ws('|', 'zone', zone, (array_agg(previous_offset ORDER BY time))[1],
                 string_agg(extract(epoch FROM time)::bigint - 946684800 || ':' || utc_offset, '|' ORDER BY time))
FROM transitions GROUP BY zone;

CREATE TEMP TABLE times AS
SELECT zone, time + shift AS time FROM transitions, unnest('{-1 second,0,10 hours}'::interval[]) AS shift
WHERE time BETWEEN '2011-02-01' AND '2012-01-31';

SELECT concat_ws('|', 'date_trunc', 'timestamptz', pg_temp.format_value(time), unit, zone, pg_temp.format_value(date_trunc(unit, time, zone)))
FROM times, unnest('{hour,day,week,month}'::text[]) AS unit;

SELECT concat_ws('|', 'extract', 'timestamptz', pg_temp.format_value(time), unit, zone, pg_temp.evaluate('extract(%s FROM %L::timestamp)', unit, (time AT TIME ZONE zone)::text))
FROM times, unnest('{minute,hour,day}'::text[]) AS unit;

SELECT concat_ws('|', 'date_trunc', type_name, encoded, unit, pg_temp.evaluate('date_trunc(%L, %s)', unit, operand))
FROM operands, unnest('{second,minute,hour,day,week,month,quarter,year}'::text[]) AS unit WHERE type_name = 'timestamp';

SELECT concat_ws('|', 'extract', type_name, encoded, unit, pg_temp.evaluate('extract(%s FROM %s)', unit, operand))
FROM operands, unnest('{minute,hour,day,month,quarter,year}'::text[]) AS unit
WHERE type_name = 'timestamp' OR type_name = 'date' AND unit NOT IN ('minute', 'hour');

SELECT concat_ws('|', 'timezone', 'timestamptz', pg_temp.format_value(time), zone, pg_temp.format_value(time AT TIME ZONE zone))
FROM times;

-- Local times around each transition, including skipped and repeated ones.
SELECT concat_ws('|', 'timezone', 'timestamp', pg_temp.format_value(local_time), zone, pg_temp.format_value(local_time AT TIME ZONE zone))
FROM transitions, unnest(ARRAY[previous_offset, utc_offset]) AS local_offset, unnest('{-0.5,0,900}'::float8[]) AS shift,
     LATERAL (SELECT (time AT TIME ZONE 'UTC') + make_interval(secs => local_offset + shift) AS local_time) shifted
WHERE time BETWEEN '2011-02-01' AND '2012-01-31';

-- The functions of `Expression::Call`. Each argument after the first is `type:value`.
SELECT concat_ws('|', name, type_name, encoded, pg_temp.evaluate(template, operand))
FROM operands JOIN (VALUES
  ('abs', 'abs(%s)', '^(num|int|float)'), ('floor', 'floor(%s)', 'numeric|float8'), ('ceil', 'ceil(%s)', 'numeric|float8'),
  ('trunc -2', 'trunc(%s, -2)', 'numeric'), ('trunc 2', 'trunc(%s, 2)', 'numeric'),
  ('constrain 2', '%s::numeric(7, 2)', 'numeric'), ('constrain -1', '%s::numeric(7, -1)', 'numeric'),
  ('convert text', '%s::text', '^(num|int)'), ('convert numeric', '%s::numeric', 'float'),
  ('convert float4', '%s::float4', 'numeric|int8|float8'), ('convert float8', '%s::float8', 'numeric'), ('convert int2', '%s::int2', 'float'),
  ('epoch', 'extract(epoch FROM %s)', 'date|time'), ('dow', 'extract(dow FROM %s)', 'date|time'),
  ('doy', 'extract(doy FROM %s)', 'date|time'), ('week', 'extract(week FROM %s)', 'date|time')
) AS functions(name, template, type_pattern) ON type_name ~ type_pattern;

INSERT INTO operands
SELECT 'interval', format('%L::interval', literal), pg_temp.format_value(literal::interval)
FROM unnest('{1 mon,-13 mons 1 day -0.5 s,1 day,-2147483648 days,178000000 years,infinity,-infinity}'::text[]) AS literal;

SELECT concat_ws('|', name, l.type_name, l.encoded, r.type_name || ':' || r.encoded, pg_temp.evaluate('%s %s %s', l.operand, operator, r.operand))
FROM (VALUES ('add_days', 'date', '+', 'int4'), ('subtract', 'date', '-', 'date'), ('subtract', 'timestamp', '-', 'timestamp'),
  ('add_interval', 'timestamp', '+', 'interval'), ('subtract_interval', 'timestamp', '-', 'interval')
) AS functions(name, left_type, operator, right_type)
JOIN operands l ON l.type_name = left_type JOIN operands r ON r.type_name = right_type;

SELECT concat_ws('|', 'epoch', type_name, encoded, pg_temp.evaluate('extract(epoch FROM %s)', operand))
FROM operands WHERE type_name = 'interval';

SELECT concat_ws('|', 'add_interval ' || zone, 'timestamptz', pg_temp.format_value(time - span), 'interval:' || pg_temp.format_value(span),
                 pg_temp.format_value(date_add(time - span, span, zone)))
FROM times, unnest('{1 day,-1 mon}'::interval[]) AS span;

SELECT concat_ws('|', name, 'text', 'aaaé語', encoded, pg_temp.evaluate('%I(%L, %s)', name, 'aaaé語', arguments))
FROM unnest('{-2147483648,-2,-1,0,1,4,2147483647}'::int[]) AS n, LATERAL (VALUES
  ('left', 'int4:' || n, n::text), ('right', 'int4:' || n, n::text), ('substr', 'int4:' || n, n::text),
  ('substr', 'int4:2|int4:' || n, '2, ' || n), ('substr', 'int4:' || n || '|int4:3', n || ', 3'),
  ('split_part', 'text:aa|int4:' || n, $$'aa', $$ || n), ('split_part', 'text:|int4:' || n, $$'', $$ || n)
) AS calls(name, encoded, arguments);

SELECT concat_ws('|', 'to_char', type_name, encoded, 'text:' || pattern, pg_temp.evaluate('to_char(%s, %L)', operand, pattern))
FROM operands, unnest('{YYYYMMDD,YYYY-Q HH24:MI:SS}'::text[]) AS pattern WHERE type_name = 'timestamp';
