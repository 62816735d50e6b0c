-- PostgreSQL's types and functions that DuckDB has under other names.
CREATE SCHEMA public;
USE public;
CREATE TYPE jsonb AS json;
CREATE MACRO to_char(value, pattern) AS strftime(value, replace(replace(replace(replace(replace(
    replace(replace(replace(pattern, 'IYYY', '%G'), 'IW', '%V'), 'YYYY', '%Y'), 'MM', '%m'),
    'DD', '%d'), 'HH24', '%H'), 'Dy', '%a'), 'Mon', '%b'));
CREATE MACRO jsonb_array_length(value) AS json_array_length(value);
CREATE MACRO jsonb_array_elements(list) AS TABLE
    SELECT unnest(json_extract(list, '$[*]')) AS value;
CREATE MACRO jsonb_array_elements_text(list) AS TABLE SELECT unnest(list->>'$[*]') AS value;
CREATE MACRO jsonb_object_keys(object) AS TABLE SELECT unnest(json_keys(object)) AS key;
CREATE MACRO jsonb_each_text(object) AS TABLE
    SELECT unnest(json_keys(object)) AS key, unnest(object->>'$.*') AS value;
CREATE MACRO width_bucket(value, low, high, bucket_count) AS
    greatest(0, least(bucket_count + 1, 1 + floor((value - low) * bucket_count / (high - low))));
CREATE MACRO initcap(value) AS upper(value[1]) || lower(value[2:]);
CREATE MACRO btrim(value) AS trim(value);
