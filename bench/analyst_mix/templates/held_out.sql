-- Written from the ledger schema and draw_parameters alone. Do not tune the engine on these.

-- name: held_out_collections_queue
-- class: selective
SELECT loan_id, upper(borrower_name) AS borrower, state, balance, days_past_due,
       coalesce(credit_score, 0) AS credit_score,
       CASE WHEN days_past_due >= 90 THEN 'repossession review'
            WHEN days_past_due >= 30 THEN 'call' ELSE 'reminder' END AS next_action
FROM loans
WHERE dealer_id = {dealer_id} AND status = 'delinquent' AND state IN ('{state}', '{other_state}')
ORDER BY days_past_due DESC, balance DESC, loan_id
LIMIT 200;

-- name: held_out_daily_funding_report
-- class: selective
SELECT d.name AS dealer, count(*) AS contracts, sum(l.principal) AS funded,
       min(l.credit_score) AS lowest_score, max(l.apr) AS highest_apr
FROM loans l
LEFT JOIN dealers d ON d.dealer_id = l.dealer_id
WHERE l.originated_on BETWEEN DATE '{origination_day}' AND DATE '{origination_day}' + INTERVAL '6 days'
  AND d.region = '{region}'
GROUP BY d.name
ORDER BY funded DESC, dealer
LIMIT 50;

-- name: held_out_hourly_cash_reconciliation
-- class: selective
SELECT CAST(extract(hour FROM "payments"."paid_at") AS integer) AS "hour_of_day",
       "payments"."channel" AS "channel", COUNT(*) AS "count", SUM("payments"."amount") AS "sum"
FROM "payments"
WHERE CAST("payments"."paid_at" AS date) = DATE '{payment_day}'
GROUP BY CAST(extract(hour FROM "payments"."paid_at") AS integer), "payments"."channel"
ORDER BY 1 ASC, 2 ASC;

-- name: held_out_comparable_loans
-- class: selective
WITH subject AS (SELECT dealer_id, state, apr FROM loans WHERE loan_id = {loan_id})
SELECT l.status, count(*) AS comparable_loans,
       count(*) FILTER (WHERE l.apr < s.apr) AS priced_lower,
       min(l.apr) AS lowest_apr, max(l.apr) AS highest_apr
FROM loans l
JOIN subject s ON l.dealer_id = s.dealer_id AND l.state = s.state
GROUP BY l.status
ORDER BY l.status;

-- name: held_out_loss_reserve
-- class: aggregate
WITH scored AS (
  SELECT state, balance,
         CASE WHEN days_past_due = 0 THEN 0.012 WHEN days_past_due < 30 THEN 0.08
              WHEN days_past_due < 60 THEN 0.25 WHEN days_past_due < 90 THEN 0.5
              ELSE 0.85 END AS default_probability,
         CASE WHEN coalesce(credit_score, 0) < {credit_score} THEN 0.62 ELSE 0.45 END AS loss_severity
  FROM loans
  WHERE status <> 'charged_off'
)
SELECT state, count(*) AS accounts, sum(balance) AS exposure,
       round(sum(balance * default_probability * loss_severity), 2) AS reserve,
       round(100.0 * sum(balance * default_probability * loss_severity) / nullif(sum(balance), 0), 3)
         AS coverage_percent
FROM scored
GROUP BY state
ORDER BY reserve DESC, state;

-- name: held_out_processing_fees
-- class: aggregate
SELECT CAST(date_trunc('week', paid_at) AS date) AS week_start, count(*) AS payment_count,
       sum(amount) AS gross,
       sum(least(round(amount * 0.0195 + 0.30, 2), 9.95)) AS processor_fees,
       sum(amount - least(round(amount * 0.0195 + 0.30, 2), 9.95)) AS net,
       count(*) FILTER (WHERE amount < {amount}) AS partial_payments
FROM payments
WHERE paid_at >= '{period_start}' AND paid_at < '{period_end}'
GROUP BY 1
ORDER BY 1;

-- name: held_out_rate_relief_cost
-- class: aggregate
SELECT state, status, count(*) AS eligible_accounts,
       sum(round(balance * apr / 100 / 365 * days_past_due, 2)) AS past_due_interest,
       round(sum(balance * greatest(apr - {apr}, 0) / 1200), 2) AS monthly_interest_forgone,
       round(100 * avg((principal - balance) / principal), 2) AS average_percent_repaid
FROM loans
WHERE status <> 'charged_off' AND credit_score >= {credit_score}
GROUP BY state, status
ORDER BY state, status;

-- name: held_out_pool_stratification
-- class: aggregate
SELECT "source"."score_band", "source"."status", COUNT(*) AS "count",
       SUM("source"."balance") AS "sum", MAX("source"."balance") AS "max"
FROM (SELECT CAST(FLOOR("loans"."credit_score" / 25.0) * 25 AS integer) AS "score_band",
             "loans"."status" AS "status", "loans"."balance" AS "balance"
      FROM "loans"
      WHERE "loans"."balance" >= {balance} AND "loans"."apr" > {apr}) AS "source"
GROUP BY "source"."score_band", "source"."status"
ORDER BY "source"."score_band" ASC NULLS LAST, "source"."status" ASC;

-- name: held_out_dealer_watch_list
-- class: aggregate
SELECT d.dealer_id, d.name, count(*) AS accounts,
       sum(CASE WHEN l.status = 'charged_off' THEN 1 ELSE 0 END) AS charge_offs,
       coalesce(sum(l.balance) FILTER (WHERE l.days_past_due >= {days_past_due}), 0) AS past_due_balance,
       max(l.originated_on) AS last_contract_on
FROM dealers d
JOIN loans l USING (dealer_id)
WHERE d.region = '{region}' AND (l.credit_score < {credit_score} OR l.credit_score IS NULL)
GROUP BY d.dealer_id, d.name
HAVING count(*) >= 2
ORDER BY past_due_balance DESC, d.dealer_id
LIMIT 100;

-- name: held_out_collections_by_region
-- class: join
SELECT d.region, l.status, count(DISTINCT p.loan_id) AS paying_accounts,
       count(*) AS payment_count, sum(p.amount) AS collected
FROM payments p
JOIN loans l ON l.loan_id = p.loan_id
JOIN dealers d ON d.dealer_id = l.dealer_id
WHERE p.paid_at >= '{month_start}' AND p.paid_at < CAST('{month_start}' AS date) + INTERVAL '1 month'
GROUP BY d.region, l.status
ORDER BY d.region, l.status;

-- name: held_out_non_paying_accounts
-- class: join
SELECT CAST(extract(year FROM l.originated_on) AS integer) AS vintage_year,
       count(*) AS accounts, sum(l.balance) AS balance_at_risk
FROM loans l
LEFT JOIN payments p
  ON p.loan_id = l.loan_id AND p.paid_at >= '{period_start}' AND p.paid_at < '{period_end}'
WHERE l.state = '{state}' AND l.days_past_due >= {days_past_due}
  AND l.originated_on < CAST('{period_start}' AS date) AND p.payment_id IS NULL
GROUP BY 1
ORDER BY 1;

-- name: held_out_largest_exposures_by_state
-- class: window
WITH ranked AS (
  SELECT state, loan_id, balance, days_past_due,
         row_number() OVER (PARTITION BY state ORDER BY balance DESC, loan_id) AS exposure_rank,
         sum(balance) OVER (PARTITION BY state) AS state_balance
  FROM loans
  WHERE days_past_due >= {days_past_due} AND credit_score < {credit_score}
    AND originated_on >= DATE '{origination_day}' - INTERVAL '1 year'
    AND originated_on <= DATE '{origination_day}'
)
SELECT state, exposure_rank, loan_id, balance, days_past_due, state_balance
FROM ranked
WHERE exposure_rank <= 10
ORDER BY state, exposure_rank;
