-- A pgbench script that writes new versions of one customer's sales, without changing any answer.
\set customer random(1, int(200000 * :scale_factor))
UPDATE sales SET quantity = quantity WHERE customer_id = :customer;
