-- Bulk statements and page scans, which the profile of optimize.sh covers beside short transactions.
CREATE TABLE items (
  id bigserial PRIMARY KEY, account int NOT NULL, price numeric(12,2) NOT NULL CHECK (price >= 0),
  label text, changed_at timestamptz NOT NULL DEFAULT now()
);
INSERT INTO items (account, price, label)
SELECT step * 7919 % 300000, step / 7.0, md5(step::text) FROM generate_series(1, 50000) step;
CREATE INDEX ON items (account);
UPDATE items SET price = price * 1.02 WHERE id % 3 = 0;
DELETE FROM items WHERE label LIKE 'a%';
VACUUM ANALYZE items;
SELECT left(label, 2), count(DISTINCT account), sum(price), max(changed_at)
FROM items JOIN pgbench_accounts ON aid = account GROUP BY 1 ORDER BY 3 LIMIT 1;
