\set customer_id random(1, :customers)
BEGIN;
SELECT order_id FROM orders WHERE customer_id = :customer_id
ORDER BY placed_at DESC LIMIT 1 FOR UPDATE \gset
UPDATE orders SET status = 'shipped', attributes = attributes || '{"carrier": "post"}'
WHERE order_id = :order_id;
COMMIT;
