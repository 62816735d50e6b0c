CREATE TYPE mood AS ENUM ('sad', 'calm', 'glad');
CREATE TABLE samples AS
SELECT id, (id % 4)::int2 AS bucket, id * 1000000007::int8 AS large, id % 3 = 0 AS flag,
    (id / 7.0)::float4 AS single, nullif(id, 7) / 3::float8 AS ratio,
    (id * 1.01)::numeric(12, 2) AS amount, 1.0 / id AS fraction,
    'naïve ' || id AS label, (id % 100)::char(4) AS code, sha256(id::text::bytea) AS digest,
    date '2020-01-01' + id % 1000 AS day, time '00:00' + id * interval '1.5 s' AS clock,
    timestamp '1999-12-31' + id * interval '61.25 s' AS local_time,
    timestamptz '2024-03-10 00:00+00' + id * interval '7 min' AS instant,
    id * interval '1 day 1 s' AS duration, md5(id::text)::uuid AS token,
    jsonb_build_object('id', id) AS document, ARRAY[id, NULL, -id] AS items,
    (enum_range(NULL::mood))[id % 3 + 1] AS mood,
    -- One value is compressed, and another is in the TOAST table.
    CASE id WHEN 1 THEN repeat('x', 10000)
        WHEN 2 THEN (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i) END AS note
FROM generate_series(1, 10000) id;
INSERT INTO samples (id) VALUES (0);
CREATE TABLE uploads (LIKE samples);

-- A query that keeps the scan nodes busy until it is cancelled.
CREATE VIEW endless_count AS
SELECT count(*) FROM samples a JOIN samples b USING (bucket) JOIN samples c USING (bucket)
    JOIN samples d USING (bucket)
WHERE a.id + b.id <> c.id + d.id;
ANALYZE;
