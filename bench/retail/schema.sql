CREATE TABLE stores (
    store_id int PRIMARY KEY, store_name text, country text, region text, store_format text);
CREATE TABLE products (
    product_id int PRIMARY KEY, product_name text, category text, brand text,
    list_price numeric(12, 2));
CREATE TABLE customers (
    customer_id int PRIMARY KEY, email text, segment text, signup_date date, is_member boolean);
-- PostgreSQL has a partition for each month.
CREATE TABLE sales (
    sale_id bigint NOT NULL, order_id bigint NOT NULL, ordered_at timestamptz NOT NULL,
    shipped_at timestamptz, delivered_at timestamptz, promised_date date,
    customer_id int, product_id int, store_id int, warehouse_id int, employee_id int,
    channel text, status text, payment_method text, currency char(3), carrier text,
    shipping_method text, device text, browser text, traffic_source text, campaign text,
    coupon_code text, city text, postal_code text, landing_page text, tracking_number text,
    session_id uuid, note text,
    quantity int, unit_price numeric(12, 2), discount numeric(12, 2), revenue numeric(12, 2),
    cost numeric(12, 2), tax numeric(12, 2), shipping_fee numeric(12, 2), payment_fee numeric(12, 2),
    refund numeric(12, 2), weight_kg float8, fraud_score float8, loyalty_points int,
    page_view_count int, rating smallint, is_gift boolean, is_first_order boolean,
    updated_at timestamptz);
