-- A few products are far more popular than the rest, so their row locks are shared.
\set customer_id random(1, :customers)
\set product_id random_zipfian(1, 99998, 1.01)
\set coupon random(1, 1000)
BEGIN;
INSERT INTO orders (customer_id, status, attributes, placed_at)
VALUES (:customer_id, 'placed',
        jsonb_build_object('coupon', :coupon::int, 'warehouse', :coupon::int % 50), now())
RETURNING order_id \gset
INSERT INTO order_lines
SELECT :order_id, 1 + product_id - :product_id, product_id, price FROM products
WHERE product_id BETWEEN :product_id AND :product_id + 2;
UPDATE customers
SET lifetime_spend = lifetime_spend + (SELECT sum(amount) FROM order_lines WHERE order_id = :order_id)
WHERE customer_id = :customer_id;
COMMIT;
