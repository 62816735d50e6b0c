-- name: collections_by_dealer
-- class: join
SELECT l.dealer_id, count(*) AS payment_count, sum(p.amount) AS collected
FROM payments p JOIN loans l USING (loan_id)
WHERE p.paid_at >= '{period_start}' AND p.paid_at < '{period_end}' GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 100;

-- name: recoveries_by_region
-- class: join
SELECT d.region, date_trunc('month', p.paid_at) AS paid_month, sum(p.amount) AS recovered
FROM payments p JOIN loans l USING (loan_id) JOIN dealers d USING (dealer_id)
WHERE l.days_past_due >= {days_past_due} AND p.paid_at >= '{period_start}' AND p.paid_at < '{period_end}'
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: loans_without_payment
-- class: join
SELECT d.region, l.status, count(*) AS loan_count, sum(l.balance) AS balance
FROM loans l JOIN dealers d USING (dealer_id)
WHERE l.status <> 'charged_off'
  AND NOT EXISTS (SELECT 1 FROM payments p WHERE p.loan_id = l.loan_id
                  AND p.paid_at >= '{period_start}' AND p.paid_at < '{period_end}')
GROUP BY 1, 2 ORDER BY 1, 2;

-- name: paying_loans
-- class: join
SELECT date_trunc('month', paid_at)::date AS paid_month, count(DISTINCT loan_id) AS loan_count
FROM payments WHERE paid_at >= '{period_start}' AND paid_at < '{period_end}' GROUP BY 1 ORDER BY 1;

-- name: paying_dealers
-- class: join
SELECT l.status, count(DISTINCT p.loan_id) AS loan_count, count(DISTINCT l.dealer_id) AS dealer_count
FROM payments p JOIN loans l USING (loan_id)
WHERE l.state = '{state}' AND p.paid_at >= '{period_start}' AND p.paid_at < '{period_end}' GROUP BY 1 ORDER BY 1;

-- name: unreconciled_loans
-- class: join
SELECT l.loan_id, l.principal - l.balance AS repaid, p.paid
FROM loans l LEFT JOIN (SELECT loan_id, sum(amount) AS paid FROM payments WHERE channel <> 'import' GROUP BY 1) p
  USING (loan_id)
WHERE l.state <> '{state}' AND l.principal - l.balance <> coalesce(p.paid, 0) ORDER BY 1 LIMIT 5;

-- name: year_over_year
-- class: join
SELECT p.period, l.state, count(*) AS payment_count, sum(p.amount) AS collected
FROM (SELECT 'current' AS period, loan_id, amount FROM payments
      WHERE paid_at >= '{month_start}' AND paid_at < TIMESTAMPTZ '{month_start}' + INTERVAL '1 month'
      UNION ALL
      SELECT 'previous_year', loan_id, amount FROM payments
      WHERE paid_at >= TIMESTAMPTZ '{month_start}' - INTERVAL '12 months'
        AND paid_at < TIMESTAMPTZ '{month_start}' - INTERVAL '11 months') p
JOIN loans l USING (loan_id) GROUP BY 1, 2 ORDER BY 1, 2;
