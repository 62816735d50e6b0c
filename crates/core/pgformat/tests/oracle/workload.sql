-- Produces every kind of block change that an unmodified server can log.
\set ON_ERROR_STOP on
SELECT setseed(0.5);

-- Heap changes, the visibility map, sequences and TOAST.
CREATE TABLE accounts (id serial PRIMARY KEY, balance bigint, note text) WITH (fillfactor = 80);
INSERT INTO accounts (balance, note) SELECT n, repeat('n', n % 200) FROM generate_series(1, 600) n;
VACUUM (FREEZE) accounts;
SELECT count(*) FROM (SELECT FROM accounts WHERE id % 100 = 0 FOR SHARE) locked;
UPDATE accounts SET balance = balance + 1 WHERE id % 3 = 0;
VACUUM accounts;
UPDATE accounts SET note = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 300) n)
  WHERE id = 7;
UPDATE accounts SET note = repeat('m', 900) WHERE id % 10 = 0;
INSERT INTO accounts VALUES (1, 0), (1000, 0) ON CONFLICT (id) DO UPDATE SET balance = 0;
VACUUM accounts;
DELETE FROM accounts WHERE id > 300 OR id % 10 = 0;
VACUUM (ANALYZE) accounts;
CLUSTER accounts USING accounts_pkey;

BEGIN;
CREATE TABLE frozen_rows (id int, note text);
COPY frozen_rows FROM STDIN WITH (FREEZE, FORMAT csv);
1,a
2,
3,odd
\.
COMMIT;
COPY frozen_rows FROM STDIN WITH (FORMAT csv);
4,bc
5,d
\.

CREATE TABLE partitioned (id int) PARTITION BY LIST (id);
CREATE TABLE partition_1 PARTITION OF partitioned FOR VALUES IN (1);
CREATE TABLE partition_2 PARTITION OF partitioned FOR VALUES IN (2);
INSERT INTO partitioned VALUES (1);
UPDATE partitioned SET id = 2;

-- Subtransactions, prepared transactions and multixacts.
BEGIN;
UPDATE accounts SET balance = -1 WHERE id = 1;
SAVEPOINT aborted;
CREATE TABLE never_committed AS SELECT 1 AS id;
ROLLBACK TO aborted;
DELETE FROM accounts WHERE id = 2;
PREPARE TRANSACTION 'committed later';
SELECT FROM accounts WHERE id = 1 FOR KEY SHARE;
COMMIT PREPARED 'committed later';
BEGIN;
CREATE TABLE never_committed AS SELECT 1 AS id;
PREPARE TRANSACTION 'aborted later';
ROLLBACK PREPARED 'aborted later';

-- Wide keys give a deep B-tree, and emptying it deletes whole subtrees.
CREATE TABLE wide_keys (id int, key text);
CREATE INDEX ON wide_keys (id, key);
CREATE INDEX ON wide_keys (key);
INSERT INTO wide_keys
  SELECT n, (SELECT string_agg(md5(part::text), '') FROM generate_series(1, 55) part) || n
  FROM generate_series(1, 300) n ORDER BY random();
DELETE FROM wide_keys WHERE id > 1;
VACUUM wide_keys;
INSERT INTO wide_keys SELECT n, key || n FROM wide_keys, generate_series(2, 40) n;

-- Duplicates give posting lists, and reused tuple IDs split them.
CREATE TABLE duplicates (id int, category int, version int);
CREATE INDEX ON duplicates (category);
INSERT INTO duplicates SELECT n, n % 3 FROM generate_series(1, 5000) n;
DELETE FROM duplicates WHERE id % 2 = 0;
VACUUM duplicates;
INSERT INTO duplicates SELECT n, n % 3 FROM generate_series(1, 4000) n;
CREATE INDEX ON duplicates (version);
SELECT 'UPDATE duplicates SET version = ' || n || ' WHERE id < 200' FROM generate_series(1, 10) n
\gexec

-- Index types whose records carry images, and generic records.
CREATE EXTENSION bloom;
CREATE TABLE shapes (id int, location point, tags int[]);
CREATE INDEX ON shapes USING gist (location);
CREATE INDEX ON shapes USING spgist (location);
CREATE INDEX ON shapes USING gin (tags);
CREATE INDEX ON shapes USING brin (id);
CREATE INDEX ON shapes USING hash ((id % 2));
CREATE INDEX ON shapes USING bloom (id);
INSERT INTO shapes SELECT n, point(random(), random()), ARRAY[n % 7, -n % 3] FROM generate_series(1, 1000) n;
DELETE FROM shapes WHERE id % 5 <> 0;
VACUUM shapes;

-- Posting trees and inner pages of GIN, bucket splits, growing and shrinking summaries and GiST keys,
-- and the reuse of what vacuum leaves.
CREATE TABLE labels (id int, label text, tags text[], span numrange);
CREATE INDEX ON labels USING gin (tags) WITH (fastupdate = off);
CREATE INDEX ON labels USING hash (id) WITH (fillfactor = 10) WHERE id % 4 = 0;
CREATE INDEX ON labels USING spgist (label) WHERE id % 4 = 1;
CREATE INDEX ON labels USING gist (span) WHERE id % 4 = 2;
CREATE INDEX ON labels USING brin (label);
CREATE VIEW new_labels AS
SELECT n, repeat(md5(n::text), 1 + n % 3) label,
       ARRAY[CASE WHEN n % 16 = 0 THEN md5(n::text) || repeat('x', 400) ELSE 'common' END] tags,
       numrange(-n, n::numeric ^ (n % 9)) span
FROM generate_series(1, 4000) n;
INSERT INTO labels TABLE new_labels;
DELETE FROM labels WHERE id % 3 = 0 OR label < '4';
VACUUM labels;
INSERT INTO labels TABLE new_labels LIMIT 1500;

-- With ascending keys, the end of a split is the last change of each left page.
CREATE TABLE ascending_points (location point);
CREATE INDEX ON ascending_points USING gist (location);
INSERT INTO ascending_points SELECT point(n, n) FROM generate_series(1, 500) n;

CREATE DATABASE copied;
CREATE DATABASE dropped;
DROP DATABASE dropped;

-- The test reads these rows from the pages. Each value is followed by its text form.
CREATE TABLE typed_values (
  marker text, flag bool, value numeric, small smallint, value_text text, big bigint,
  pglz_text text COMPRESSION pglz, lz4_text text COMPRESSION lz4, external_text text, label name);
ALTER TABLE typed_values ALTER external_text SET STORAGE EXTERNAL;
INSERT INTO typed_values
  SELECT 'typed value', nullif(n % 3 = 0, true), value, -n, value::text, n * 4294967296,
    CASE WHEN n % 50 = 0 THEN repeat(value::text || ',', 3000) END,
    CASE WHEN n % 50 = 0 THEN repeat(value::text || ',', 3000) END,
    CASE WHEN n % 50 = 1 THEN repeat('x', 9000) ELSE repeat('y', n % 300) END, 'label'
  FROM generate_series(1, 1000) n,
    LATERAL (SELECT CASE n WHEN 1 THEN 'NaN' WHEN 2 THEN 'Infinity' WHEN 3 THEN '-Infinity'
      WHEN 4 THEN 0.000 WHEN 5 THEN round(1e-60, 70) WHEN 6 THEN -1e37
      ELSE round(trunc(random(-1e18, 1e18), -(n % 13)) * ('1e' || n % 29 - 20)::numeric, n % 11)
      END AS value OFFSET 0) generated;

-- The last truncation, after which the relation does not grow.
CREATE TABLE truncated AS SELECT n FROM generate_series(1, 2000) n;
VACUUM truncated;
DELETE FROM truncated WHERE n > 500;
VACUUM truncated;
