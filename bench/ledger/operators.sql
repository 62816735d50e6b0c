-- latest_payment
-- Balance by the month of each loan's latest payment.
WITH ranked AS (
  SELECT loan_id, amount, paid_at,
         row_number() OVER (PARTITION BY loan_id ORDER BY paid_at DESC, payment_id DESC) AS recency_rank
  FROM payments)
SELECT date_trunc('month', r.paid_at)::date AS latest_month, l.status,
       count(*) AS loan_count, sum(r.amount) AS latest_amount, sum(l.balance) AS balance
FROM ranked r JOIN loans l USING (loan_id)
WHERE recency_rank = 1 GROUP BY 1, 2 ORDER BY 1, 2;

-- running_total
-- Daily and year-to-date collections by region.
SELECT d.region, p.paid_at::date AS paid_on, sum(p.amount) AS collected,
       sum(sum(p.amount)) OVER (PARTITION BY d.region ORDER BY p.paid_at::date) AS year_to_date
FROM payments p JOIN loans l USING (loan_id) JOIN dealers d USING (dealer_id)
WHERE p.paid_at >= '2026-01-01' AND p.paid_at < '2027-01-01'
GROUP BY d.region, p.paid_at::date ORDER BY 1, 2;

-- rank_within_dealer
-- Each dealer's three largest open loans.
SELECT dealer_id, loan_id, balance, balance_rank
FROM (SELECT dealer_id, loan_id, balance, rank() OVER (PARTITION BY dealer_id ORDER BY balance DESC) AS balance_rank
      FROM loans WHERE status <> 'charged_off') ranked
WHERE balance_rank <= 3 ORDER BY dealer_id, balance_rank, loan_id;

-- roll_rates
-- Transitions between payment-gap buckets for Texas loans.
WITH gaps AS (
  SELECT p.loan_id, p.paid_at,
         p.paid_at::date - lag(p.paid_at::date) OVER (PARTITION BY p.loan_id ORDER BY p.paid_at) AS gap_days
  FROM payments p JOIN loans l USING (loan_id) WHERE l.state = 'TX'),
buckets AS (
  SELECT loan_id, paid_at,
         CASE WHEN gap_days < 30 THEN 0 WHEN gap_days < 60 THEN 30 WHEN gap_days < 90 THEN 60 ELSE 90 END AS bucket
  FROM gaps WHERE gap_days IS NOT NULL),
transitions AS (
  SELECT lag(bucket) OVER (PARTITION BY loan_id ORDER BY paid_at) AS from_bucket, bucket AS to_bucket FROM buckets)
SELECT from_bucket, to_bucket, count(*) AS transition_count,
       round(100.0 * count(*) / sum(count(*)) OVER (PARTITION BY from_bucket), 2) AS roll_percent
FROM transitions WHERE from_bucket IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- percentiles
-- Median and 90th percentile of the balance, and median APR.
SELECT state, status,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY balance) AS median_balance,
       percentile_cont(0.9) WITHIN GROUP (ORDER BY balance) AS p90_balance,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY apr) AS median_apr
FROM loans GROUP BY 1, 2 ORDER BY 1, 2;

-- percentiles_in_duckdb
SELECT state, status, quantile_cont(balance::float8, 0.5), quantile_cont(balance::float8, 0.9), quantile_cont(apr::float8, 0.5)
FROM loans GROUP BY 1, 2 ORDER BY 1, 2;

-- union_of_periods
-- Collections by state in one quarter, the previous quarter and the same quarter of the previous year.
SELECT p.period, l.state, count(*) AS payment_count, sum(p.amount) AS collected
FROM (SELECT 'current' AS period, loan_id, amount FROM payments WHERE paid_at >= '2026-07-01' AND paid_at < '2026-10-01'
      UNION ALL
      SELECT 'previous_quarter', loan_id, amount FROM payments WHERE paid_at >= '2026-04-01' AND paid_at < '2026-07-01'
      UNION ALL
      SELECT 'previous_year', loan_id, amount FROM payments WHERE paid_at >= '2025-07-01' AND paid_at < '2025-10-01') p
JOIN loans l USING (loan_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- count_distinct
-- Paying loans and their dealers by month.
SELECT date_trunc('month', p.paid_at)::date AS paid_month,
       count(DISTINCT p.loan_id) AS loan_count, count(DISTINCT l.dealer_id) AS dealer_count
FROM payments p JOIN loans l USING (loan_id)
WHERE p.paid_at >= '2026-01-01' GROUP BY 1 ORDER BY 1;

-- anti_join
-- Open loans without a payment since October.
SELECT d.region, l.status, count(*) AS loan_count, sum(l.balance) AS balance
FROM loans l JOIN dealers d USING (dealer_id)
WHERE l.status <> 'charged_off'
  AND NOT EXISTS (SELECT 1 FROM payments p WHERE p.loan_id = l.loan_id AND p.paid_at >= '2026-10-01')
GROUP BY 1, 2 ORDER BY 1, 2;

-- date_spine
-- Trailing 90-day collections at the start of each month.
SELECT spine.report_at::date AS report_date, count(p.payment_id) AS payment_count, coalesce(sum(p.amount), 0) AS collected
FROM generate_series(timestamptz '2026-01-01', timestamptz '2026-12-01', interval '1 month') AS spine(report_at)
LEFT JOIN payments p ON p.paid_at >= spine.report_at - interval '90 days' AND p.paid_at < spine.report_at
GROUP BY 1 ORDER BY 1;

-- cte_used_twice
-- The largest month-over-month declines in a dealer's collections.
WITH monthly AS (
  SELECT l.dealer_id, date_trunc('month', p.paid_at) AS paid_month, sum(p.amount) AS collected
  FROM payments p JOIN loans l USING (loan_id) WHERE p.paid_at >= '2026-01-01' GROUP BY 1, 2)
SELECT later.dealer_id, later.paid_month::date AS paid_month, later.collected, earlier.collected AS previous_collected
FROM monthly later JOIN monthly earlier
  ON earlier.dealer_id = later.dealer_id AND earlier.paid_month = later.paid_month - interval '1 month'
ORDER BY later.collected - earlier.collected, 1, 2 LIMIT 50;

-- moving_average
-- Payments that exceed twice the average of the loan's last four.
SELECT date_trunc('year', paid_at)::date AS paid_year, count(*) AS payment_count, max(paid_to_date) AS largest_total
FROM (SELECT paid_at, amount, sum(amount) OVER history AS paid_to_date,
             sum(amount) OVER (history ROWS 3 PRECEDING) AS recent_total
      FROM payments WINDOW history AS (PARTITION BY loan_id ORDER BY payment_id)) totals
WHERE amount * 2 > recent_total GROUP BY 1 ORDER BY 1;

-- deciles
-- The balance range of each tenth of the loans, which needs one global order.
SELECT decile, min(balance), max(balance), sum(balance)
FROM (SELECT balance, ntile(10) OVER (ORDER BY balance) AS decile FROM loans) ranked GROUP BY 1 ORDER BY 1;

-- distinct_on
-- Totals of each loan's first payment.
SELECT channel, count(*), sum(amount)
FROM (SELECT DISTINCT ON (loan_id) channel, amount FROM payments ORDER BY loan_id, paid_at, payment_id) earliest
GROUP BY 1 ORDER BY 1;

-- lapsed_loans
SELECT count(*) FROM (
  SELECT loan_id FROM payments WHERE paid_at >= '2026-01-01' AND paid_at < '2026-07-01'
  EXCEPT SELECT loan_id FROM payments WHERE paid_at >= '2026-07-01') lapsed;

-- paying_delinquents
SELECT count(*) FROM (
  SELECT loan_id FROM loans WHERE status = 'delinquent'
  INTERSECT SELECT loan_id FROM payments WHERE paid_at >= '2026-07-01') paying;

-- watch_list
SELECT count(*) FROM (
  SELECT loan_id FROM loans WHERE days_past_due > 60 UNION SELECT loan_id FROM payments WHERE amount < 200) watched;

-- lateral_top_n
SELECT l.state, count(*), sum(recent.amount)
FROM loans l CROSS JOIN LATERAL (
  SELECT amount FROM payments p WHERE p.loan_id = l.loan_id ORDER BY paid_at DESC, payment_id DESC LIMIT 2) recent
WHERE l.status = 'delinquent' GROUP BY 1 ORDER BY 1;

-- lateral_aggregate
SELECT l.state, sum(history.payment_count), sum(history.total)
FROM loans l CROSS JOIN LATERAL (
  SELECT count(*) AS payment_count, sum(amount) AS total FROM payments p WHERE p.loan_id = l.loan_id) history
WHERE l.status = 'delinquent' GROUP BY 1 ORDER BY 1;
