CREATE EXTENSION hstore;
CREATE SCHEMA sales;
CREATE DOMAIN sales.price AS numeric(10, 2) CHECK (VALUE >= 0);
CREATE TABLE sales.products (
    id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, name text COLLATE "en-x-icu" UNIQUE,
    price sales.price, taxed_price numeric GENERATED ALWAYS AS (price * 1.2) STORED,
    tags hstore, obsolete int);
INSERT INTO sales.products (name, price, tags)
SELECT 'product ' || i, i, hstore('size', i::text) FROM generate_series(1, 1000) i;
ALTER TABLE sales.products DROP obsolete, ADD stock int DEFAULT 5;
CREATE INDEX ON sales.products USING gin (tags);

CREATE TABLE sales.orders (id bigserial, product_id int REFERENCES sales.products, day date)
    PARTITION BY RANGE (day);
CREATE TABLE sales.old_orders PARTITION OF sales.orders FOR VALUES FROM (MINVALUE) TO ('2024-01-01');
CREATE TABLE sales.new_orders PARTITION OF sales.orders DEFAULT;
INSERT INTO sales.orders (product_id, day)
SELECT i % 1000 + 1, date '2023-07-01' + i % 365 FROM generate_series(1, 20000) i;
CREATE INDEX ON sales.orders USING brin (day);
ALTER TABLE sales.orders ENABLE ROW LEVEL SECURITY;
CREATE POLICY recent ON sales.orders USING (day >= '2024-01-01');
GRANT SELECT (id, day) ON sales.orders TO PUBLIC;

CREATE MATERIALIZED VIEW sales.revenue AS
SELECT day, sum(price) FROM sales.orders JOIN sales.products p ON p.id = product_id GROUP BY day;
CREATE UNLOGGED TABLE sales.carts AS SELECT generate_series(1, 100) AS id;
SELECT lo_from_bytea(0, convert_to(repeat('contract ', 10000), 'UTF8'));

-- A reader, like any standby, sees the value that a sequence has logged in advance. This logs the
-- exact ones.
SELECT setval('sales.products_id_seq', 1000), setval('sales.orders_id_seq', 20000);
