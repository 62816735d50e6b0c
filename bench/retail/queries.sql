-- Dashboard and ad hoc queries. Each ORDER BY is total, so that results compare row by row.

-- monthly_revenue
SELECT date_trunc('month', ordered_at)::date, channel, count(*), sum(revenue - discount),
    sum(revenue - cost), avg(quantity)
FROM sales WHERE status <> 'cancelled' GROUP BY 1, 2 ORDER BY 1, 2;

-- regional_subtotals
SELECT region, country, category, sum(revenue), sum(coalesce(refund, 0)), count(*)
FROM sales JOIN stores USING (store_id) JOIN products USING (product_id)
WHERE ordered_at >= '2024-01-01' AND ordered_at < '2025-01-01'
GROUP BY ROLLUP (region, country, category) ORDER BY 1, 2, 3;

-- top_customers
SELECT c.customer_id, c.email, c.segment, count(DISTINCT order_id), sum(revenue)
FROM sales s JOIN customers c ON c.customer_id = s.customer_id
WHERE ordered_at >= '2024-07-01' AND status = 'delivered'
GROUP BY 1, 2, 3 ORDER BY 5 DESC, 1 LIMIT 50;

-- weekly_active_customers
SELECT date_trunc('week', ordered_at)::date, count(DISTINCT customer_id),
    count(DISTINCT customer_id) FILTER (WHERE channel = 'mobile')
FROM sales WHERE ordered_at >= '2024-01-01' GROUP BY 1 ORDER BY 1;

-- cohort_retention
WITH cohorts AS (
    SELECT customer_id, date_trunc('quarter', min(ordered_at)) AS cohort FROM sales GROUP BY 1)
SELECT cohort::date, date_trunc('quarter', ordered_at)::date, count(DISTINCT customer_id)
FROM sales JOIN cohorts USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- campaign_performance
SELECT traffic_source, coalesce(campaign, 'none'), count(*), sum(revenue),
    count(*) FILTER (WHERE status = 'returned'), avg(rating),
    sum(CASE WHEN coupon_code IS NOT NULL THEN discount ELSE 0 END)
FROM sales WHERE ordered_at >= '2023-01-01' AND device IN ('ios', 'android')
GROUP BY 1, 2 HAVING count(*) >= 100 ORDER BY 4 DESC, 1, 2 LIMIT 100;

-- delivery_times
SELECT carrier, shipping_method, count(*) FILTER (WHERE delivered_at::date > promised_date),
    percentile_cont(0.9) WITHIN GROUP (ORDER BY extract(epoch FROM delivered_at - ordered_at) / 3600)
FROM sales WHERE ordered_at >= '2024-10-01' AND delivered_at IS NOT NULL
GROUP BY 1, 2 ORDER BY 1, 2;

-- best_products
SELECT category, product_name, total, position FROM (
    SELECT category, product_name, sum(revenue) AS total,
        row_number() OVER (PARTITION BY category ORDER BY sum(revenue) DESC, product_name) AS position
    FROM sales JOIN products USING (product_id) GROUP BY 1, 2) ranked
WHERE position <= 3 ORDER BY 1, 4;

-- lapsed_customers
SELECT segment, count(*) FROM customers c
WHERE EXISTS (
        SELECT * FROM sales s WHERE s.customer_id = c.customer_id AND ordered_at < '2024-01-01')
    AND customer_id NOT IN (SELECT customer_id FROM sales WHERE ordered_at >= '2024-01-01')
GROUP BY 1 ORDER BY 1;

-- damaged_orders
SELECT sale_id, ordered_at::date, customer_id, product_id, channel, status, carrier, city,
    postal_code, tracking_number, session_id, note, quantity, revenue, refund, fraud_score
FROM sales WHERE note ILIKE '%damaged%' AND revenue > 500
ORDER BY revenue DESC, sale_id LIMIT 200;
