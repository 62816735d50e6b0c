-- DuckDB generates the rows. `draw(n, salt)` is uniform from 0 to 1, and depends on nothing else.
CREATE MACRO draw(n, salt) AS hash(n * 1009 + salt) % 1000003 / 1000003.0;
CREATE MACRO draw_integer(n, salt, size) AS floor(draw(n, salt) * size)::int;
-- A few values are far more frequent than the rest.
CREATE MACRO draw_skewed(n, salt, size) AS floor(pow(draw(n, salt), 3) * size)::int;
CREATE MACRO draw_label(n, salt, labels) AS labels[1 + draw_skewed(n, salt, len(labels))];
CREATE MACRO draw_amount(n, salt, size) AS (draw_skewed(n, salt, size * 100) / 100)::numeric(12, 2);

INSERT INTO stores SELECT n, 'Store ' || n, 'Country ' || n % 24, 'Region ' || n % 24 // 6,
    draw_label(n, 1, ['mall', 'street', 'outlet', 'airport'])
FROM range(400) AS series (n);

INSERT INTO products SELECT n, 'Product ' || md5(n::text)[:10], 'Category ' || draw_skewed(n, 1, 30),
    'Brand ' || draw_skewed(n, 2, 500), 1 + draw_amount(n, 3, 400)
FROM range(20000) AS series (n);

INSERT INTO customers SELECT n, 'user' || n || '@example.com',
    draw_label(n, 1, ['consumer', 'small business', 'enterprise', 'education']),
    date '2019-01-01' + draw_integer(n, 2, 2100), draw(n, 3) < 0.3
FROM range(getvariable('row_count') // 10) AS series (n);

INSERT INTO sales SELECT
    n, n // 3, ordered_at, ordered_at + to_minutes(60 + draw_skewed(n, 1, 4000)),
    CASE WHEN draw(n, 2) < 0.97 THEN ordered_at + to_minutes(4200 + draw_skewed(n, 3, 15000)) END,
    (ordered_at + interval '5 days')::date,
    draw_skewed(n // 3, 4, getvariable('row_count') // 10), draw_skewed(n, 5, 20000),
    draw_integer(n // 3, 6, 400), draw_integer(n, 7, 35), draw_integer(n, 8, 3000),
    draw_label(n // 3, 9, ['web', 'mobile', 'store', 'marketplace', 'phone']),
    draw_label(n, 10, ['delivered', 'shipped', 'returned', 'cancelled', 'lost']),
    draw_label(n // 3, 11, ['card', 'wallet', 'transfer', 'cash', 'voucher', 'invoice']),
    draw_label(n // 3, 12, ['USD', 'EUR', 'GBP', 'JPY']), 'Carrier ' || draw_skewed(n, 13, 12),
    draw_label(n, 14, ['standard', 'express', 'pickup', 'same day']),
    draw_label(n // 3, 15, ['android', 'ios', 'windows', 'macos', 'linux']),
    draw_label(n // 3, 16, ['chrome', 'safari', 'edge', 'firefox', 'app']),
    draw_label(n // 3, 17, ['direct', 'search', 'email', 'social', 'affiliate', 'display']),
    CASE WHEN draw(n // 3, 18) < 0.4 THEN 'campaign-' || draw_skewed(n // 3, 19, 800) END,
    CASE WHEN draw(n, 20) < 0.15 THEN 'SAVE' || draw_skewed(n, 21, 5000) END,
    'City ' || draw_skewed(n // 3, 22, 6000), lpad(draw_integer(n // 3, 23, 99999)::text, 5, '0'),
    '/catalog/' || draw_skewed(n, 24, 30) || '/item/' || draw_skewed(n, 5, 20000),
    upper(md5(n::text)[:18]), md5((n // 3)::text)::uuid,
    CASE WHEN draw(n, 25) < 0.05 THEN draw_label(n, 26, [
        'leave at the door', 'box arrived damaged', 'call before delivery', 'refund, damaged item'])
    END,
    quantity, price, draw_amount(n, 27, 10), quantity * price,
    (quantity * price * (0.5 + draw(n, 28) * 0.3))::numeric(12, 2),
    (quantity * price * 0.08)::numeric(12, 2), draw_amount(n, 29, 25), draw_amount(n, 30, 4),
    CASE WHEN draw(n, 31) < 0.06 THEN price END, draw(n, 32) * 30, draw(n, 33),
    draw_skewed(n, 34, 900), 1 + draw_skewed(n, 35, 60),
    CASE WHEN draw(n, 36) < 0.2 THEN 5 - draw_skewed(n, 37, 5) END,
    draw(n, 38) < 0.07, draw(n // 3, 39) < 0.12, ordered_at + to_days(draw_integer(n, 40, 20))
FROM (
    SELECT n, 1 + draw_skewed(n, 41, 8) AS quantity, 1 + draw_amount(n, 42, 400) AS price,
        timestamptz '2022-01-01' + to_seconds(n // 3 * 3 * 94694000 // getvariable('row_count'))
            AS ordered_at
    FROM range(getvariable('row_count')) AS series (n));
