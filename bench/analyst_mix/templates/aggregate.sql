-- name: delinquency_by_dealer
-- class: aggregate
SELECT dealer_id, count(*) AS loan_count, sum(balance) AS balance,
       sum(balance) FILTER (WHERE days_past_due >= {days_past_due}) AS delinquent_balance
FROM loans GROUP BY 1 ORDER BY 1;

-- name: aging_by_region
-- class: aggregate
SELECT d.region,
       CASE WHEN l.days_past_due = 0 THEN 'current' WHEN l.days_past_due < 30 THEN '1-29'
            WHEN l.days_past_due < 60 THEN '30-59' WHEN l.days_past_due < 90 THEN '60-89' ELSE '90+' END AS bucket,
       count(*) AS loan_count, sum(l.balance) AS balance
FROM loans l JOIN dealers d USING (dealer_id) WHERE l.apr >= {apr} GROUP BY 1, 2 ORDER BY 1, 2;

-- name: monthly_collections
-- class: aggregate
SELECT date_trunc('month', paid_at) AS paid_month, channel, count(*) AS payment_count, sum(amount) AS collected
FROM payments WHERE amount >= {amount} GROUP BY 1, 2 ORDER BY 1, 2;

-- name: daily_collections
-- class: aggregate
SELECT CAST("payments"."paid_at" AS date) AS "paid_at", count(*) AS "count", avg("payments"."amount") AS "avg"
FROM "payments" WHERE "payments"."paid_at" >= '{period_start}' AND "payments"."paid_at" < '{period_end}'
GROUP BY CAST("payments"."paid_at" AS date) ORDER BY CAST("payments"."paid_at" AS date) ASC;

-- name: portfolio_rollup
-- class: aggregate
SELECT state, status, count(*) AS loan_count, sum(balance) AS balance
FROM loans WHERE credit_score >= {credit_score} GROUP BY ROLLUP (state, status) ORDER BY 1, 2;

-- name: score_range_by_state
-- class: aggregate
SELECT state, min(credit_score) AS lowest, max(credit_score) AS highest, count(*) - count(credit_score) AS unscored
FROM loans WHERE originated_on >= '{origination_day}' GROUP BY 1 ORDER BY 1;

-- name: worst_dealers
-- class: aggregate
SELECT d.name, count(*) AS loan_count, sum(l.balance) AS balance
FROM loans l JOIN dealers d ON d.dealer_id = l.dealer_id
WHERE d.region = '{region}' AND l.status = 'charged_off'
GROUP BY d.name HAVING count(*) >= 5 ORDER BY 3 DESC, 1 LIMIT 20;

-- name: daily_interest
-- class: aggregate
SELECT state, sum(round(balance * apr / 36500, 2)) AS interest
FROM loans WHERE days_past_due < {days_past_due} GROUP BY 1 ORDER BY 1;

-- name: weighted_apr_by_vintage
-- class: aggregate
SELECT extract(year FROM originated_on) AS vintage, sum(balance * apr) / nullif(sum(balance), 0) AS apr,
       100.0 * sum(CASE WHEN status = 'charged_off' THEN balance ELSE 0 END) / sum(principal) AS loss_percent
FROM loans WHERE state = '{state}' GROUP BY 1 ORDER BY 1;

-- name: expected_loss
-- class: aggregate
SELECT status, sum(least(balance, {balance}) * CASE WHEN days_past_due >= 90 THEN 0.65
                                                   WHEN days_past_due >= 30 THEN 0.2 ELSE 0.015 END) AS reserve
FROM loans GROUP BY 1 ORDER BY 1;

-- name: balance_histogram
-- class: aggregate
SELECT floor(balance / 5000) * 5000 AS lower_bound, count(*) AS loan_count
FROM loans WHERE state IN ('{state}', '{other_state}') GROUP BY 1 ORDER BY 1;

-- name: pool_factor
-- class: aggregate
SELECT state, avg(balance / nullif(principal, 0)) AS pool_factor, stddev(apr) AS apr_deviation
FROM loans WHERE originated_on >= DATE '{origination_day}' AND originated_on < DATE '{origination_day}' + 365
GROUP BY 1 ORDER BY 1;

-- name: servicing_fees
-- class: aggregate
SELECT to_char(paid_at, 'YYYY-MM') AS paid_month, sum(round(greatest(amount * 0.0125, 1.50), 2)) AS fees
FROM payments WHERE paid_at >= '{period_start}' AND paid_at < '{period_end}' GROUP BY 1 ORDER BY 1;

-- name: score_tiers
-- class: aggregate
SELECT tier, count(*) AS loan_count, sum(balance) AS balance
FROM loans JOIN (VALUES (300, 579, 'deep subprime'), (580, 659, 'subprime'), (660, 719, 'near prime'),
                        (720, 850, 'prime')) tiers (low, high, tier) ON credit_score BETWEEN low AND high
WHERE state = '{state}' GROUP BY 1 ORDER BY 1;

-- name: vintage_yield
-- class: aggregate
SELECT CAST(date_trunc('quarter', originated_on) AS date) AS vintage, count(*) AS accounts,
       round(sum(balance * apr) / nullif(sum(balance), 0), 3) AS weighted_average_coupon,
       round(sum(balance * (apr - {apr}) / 100 / 12) / 1000) AS monthly_excess_spread_thousands,
       round(avg(credit_score), 1) AS average_score,
       round(100.0 * sum(CASE WHEN days_past_due >= {days_past_due} THEN balance ELSE 0 END)
             / nullif(sum(principal), 0), 2) AS delinquent_percent
FROM loans
WHERE state NOT IN ('{state}', '{other_state}')
GROUP BY 1
ORDER BY 1;
