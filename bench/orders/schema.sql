-- An order book with foreign keys and secondary indexes. Usage: psql -v customers=1000000 -f schema.sql
CREATE TABLE customers (
  customer_id int PRIMARY KEY, email text NOT NULL UNIQUE, country text NOT NULL,
  lifetime_spend numeric(14,2) NOT NULL DEFAULT 0
);
INSERT INTO customers
SELECT id, md5(id::text) || '@example.com', (ARRAY['US','DE','JP','BR','IN'])[1 + id % 5]
FROM generate_series(1, :customers) id;

CREATE TABLE products (
  product_id int PRIMARY KEY, name text NOT NULL, price numeric(8,2) NOT NULL
);
INSERT INTO products SELECT id, 'Product ' || id, 1 + id % 500 FROM generate_series(1, 100000) id;

CREATE TABLE orders (
  order_id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  customer_id int NOT NULL REFERENCES customers, status text NOT NULL,
  attributes jsonb NOT NULL, placed_at timestamptz NOT NULL
);
CREATE INDEX ON orders (customer_id, placed_at);
CREATE INDEX ON orders (placed_at) WHERE status = 'placed';
CREATE INDEX ON orders USING gin (attributes jsonb_path_ops);

CREATE TABLE order_lines (
  order_id bigint REFERENCES orders, line_number smallint,
  product_id int NOT NULL REFERENCES products, amount numeric(10,2) NOT NULL,
  PRIMARY KEY (order_id, line_number)
);
CREATE INDEX ON order_lines (product_id);

-- One earlier order for each customer, so that prepared statements get index plans.
INSERT INTO orders (customer_id, status, attributes, placed_at)
SELECT id, 'placed', jsonb_build_object('coupon', id % 1000, 'warehouse', id % 50), now()
FROM generate_series(1, :customers) id;
INSERT INTO order_lines SELECT order_id, 1, 1 + order_id % 100000, 10 FROM orders;
VACUUM ANALYZE;
