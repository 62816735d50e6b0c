-- name: rank_within_dealer
-- class: window
SELECT dealer_id, loan_id, balance, balance_rank
FROM (SELECT dealer_id, loan_id, balance, rank() OVER (PARTITION BY dealer_id ORDER BY balance DESC) AS balance_rank
      FROM loans WHERE days_past_due < {days_past_due}) ranked
WHERE balance_rank <= 3 ORDER BY dealer_id, balance_rank, loan_id;

-- name: balance_percentiles
-- class: window
SELECT state, percentile_cont(0.5) WITHIN GROUP (ORDER BY balance::float8) AS median_balance,
       percentile_cont(0.9) WITHIN GROUP (ORDER BY balance::float8) AS p90_balance
FROM loans WHERE originated_on >= '{origination_day}' GROUP BY 1 ORDER BY 1;

-- name: running_collections
-- class: window
SELECT d.region, p.paid_at::date AS paid_on, sum(p.amount) AS collected,
       sum(sum(p.amount)) OVER (PARTITION BY d.region ORDER BY p.paid_at::date) AS period_to_date
FROM payments p JOIN loans l USING (loan_id) JOIN dealers d USING (dealer_id)
WHERE p.paid_at >= '{period_start}' AND p.paid_at < '{period_end}'
GROUP BY d.region, p.paid_at::date ORDER BY 1, 2;

-- name: latest_payment
-- class: window
WITH ranked AS (
  SELECT loan_id, amount, row_number() OVER (PARTITION BY loan_id ORDER BY paid_at DESC, payment_id DESC) AS recency
  FROM payments WHERE paid_at >= '{month_start}' AND paid_at < TIMESTAMPTZ '{month_start}' + INTERVAL '1 month')
SELECT l.status, count(*) AS loan_count, sum(r.amount) AS latest_amount
FROM ranked r JOIN loans l USING (loan_id) WHERE recency = 1 GROUP BY 1 ORDER BY 1;

-- name: payment_gaps
-- class: window
WITH gaps AS (
  SELECT p.paid_at::date - lag(p.paid_at::date) OVER (PARTITION BY p.loan_id ORDER BY p.paid_at) AS gap_days
  FROM payments p JOIN loans l USING (loan_id)
  WHERE l.state = '{state}' AND p.paid_at >= '{period_start}' AND p.paid_at < '{period_end}')
SELECT CASE WHEN gap_days < 30 THEN 0 WHEN gap_days < 60 THEN 30 ELSE 60 END AS bucket, count(*) AS gap_count,
       round(100.0 * count(*) / sum(count(*)) OVER (), 2) AS gap_percent
FROM gaps WHERE gap_days IS NOT NULL GROUP BY 1 ORDER BY 1;

-- name: lapsed_payers
-- class: window
SELECT count(*) AS loan_count
FROM (SELECT loan_id FROM payments
      WHERE paid_at >= TIMESTAMPTZ '{month_start}' - INTERVAL '1 month' AND paid_at < '{month_start}'
      EXCEPT
      SELECT loan_id FROM payments
      WHERE paid_at >= '{month_start}' AND paid_at < TIMESTAMPTZ '{month_start}' + INTERVAL '1 month') lapsed;
