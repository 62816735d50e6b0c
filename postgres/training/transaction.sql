-- A pgbench script with the types and plan nodes that the built-in one lacks.
\set id random(1, 50000)
\set account random(1, 300000)
SELECT label, price FROM items WHERE account >= :account ORDER BY account LIMIT 3;
WITH changed AS (
  UPDATE items SET price = price + :account / 100.0, changed_at = now() WHERE id = :id RETURNING price, label)
INSERT INTO items (account, price, label) SELECT :account, price, label FROM changed;
