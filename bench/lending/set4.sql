-- See README.md for the markers. Agents' queries come first, then BI tools', dbt's and batch jobs'.

-- approval_funnel_by_channel
WITH funnel AS (
    SELECT a.channel, date_trunc('quarter', a.submitted_at)::date AS quarter,
        COUNT(*) AS submitted, COUNT(*) FILTER (WHERE a.decision = 'approved') AS approved,
        COUNT(l.loan_id) AS funded, SUM(l.principal) AS funded_amount
    FROM applications a LEFT JOIN loans l ON l.application_id = a.application_id
    GROUP BY 1, 2)
SELECT channel, quarter, submitted, ROUND(100.0 * approved / submitted, 1) AS approval_pct,
    ROUND(100.0 * funded / NULLIF(approved, 0), 1) AS funding_pct,
    funded_amount - LAG(funded_amount) OVER (PARTITION BY channel ORDER BY quarter) AS change
FROM funnel ORDER BY channel, quarter;

-- decision_time_percentiles
SELECT d.region, a.channel, COUNT(*) AS decided,
    percentile_cont(0.5) WITHIN GROUP (
        ORDER BY EXTRACT(EPOCH FROM a.decided_at - a.submitted_at) / 3600) AS median_hours,
    percentile_cont(0.95) WITHIN GROUP (
        ORDER BY EXTRACT(EPOCH FROM a.decided_at - a.submitted_at) / 3600) AS p95_hours
FROM applications a JOIN dealers d USING (dealer_code)
WHERE a.decided_at IS NOT NULL AND a.submitted_at >= '2023-01-01'
GROUP BY d.region, a.channel ORDER BY 1, 2;

-- return_codes_by_processor
-- role: tenant_analyst
SELECT metadata->>'processor' AS processor, COALESCE(metadata->>'return_code', 'none') AS code,
    COUNT(*) AS payments, SUM(amount) AS amount,
    ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (PARTITION BY metadata->>'processor'), 2) AS pct
FROM payments WHERE paid_at >= '2024-01-01' AND status <> 'pending'
GROUP BY metadata->>'processor', COALESCE(metadata->>'return_code', 'none') ORDER BY 1, 3 DESC, 2;

-- email_domain_quality
SELECT lower(split_part(trim(email), '@', 2)) AS domain, COUNT(*) AS borrowers,
    COUNT(DISTINCT lower(trim(email))) AS addresses,
    SUM(CASE WHEN email <> lower(trim(email)) THEN 1 ELSE 0 END) AS not_normalized,
    COUNT(*) FILTER (WHERE phone IS NULL OR length(regexp_replace(phone, '[^0-9]', '', 'g')) <> 10)
        AS invalid_phones
FROM borrowers GROUP BY 1 ORDER BY 2 DESC, 1;

-- larger_than_dealer_average
SELECT l.loan_number, l.dealer_code, l.principal, l.apr
FROM loans l
WHERE l.status = 'defaulted' AND l.originated_on >= DATE '2024-01-01'
    AND l.principal > 2.5 * (
        SELECT AVG(x.principal) FROM loans x
        WHERE x.dealer_code = l.dealer_code AND x.product = l.product)
ORDER BY l.principal DESC, l.loan_number LIMIT 50;

-- delinquent_worklist
-- role: dealer_agent
SELECT o.loan_number, o.borrower_name, o.balance, o.days_past_due,
    (SELECT MAX(p.paid_at) FROM payments p WHERE p.loan_id = o.loan_id AND p.status = 'settled')
        AS last_paid_at,
    (SELECT COUNT(*) FROM collection_calls c WHERE c.loan_number = o.loan_number) AS calls
FROM loan_overview o
WHERE o.status = 'delinquent' AND o.days_past_due BETWEEN 30 AND 89
ORDER BY o.balance DESC, o.loan_number LIMIT 100;

-- promises_kept
SELECT c.agent_name, COUNT(*) AS promises,
    SUM(CASE WHEN EXISTS (
        SELECT 1 FROM payments p
        WHERE p.loan_id = l.loan_id AND p.status = 'settled'
            AND p.paid_at BETWEEN c.started_at AND c.started_at + INTERVAL '14 days')
        THEN 1 ELSE 0 END) AS kept,
    SUM(c.promised_amount) AS promised
FROM collection_calls c JOIN loans l ON l.loan_number = c.loan_number
WHERE c.outcome = 'promise'
GROUP BY c.agent_name ORDER BY kept DESC, c.agent_name LIMIT 20;

-- loan_to_value_bands
SELECT collateral->>'make' AS make, (collateral->>'electric')::boolean AS is_electric,
    CASE WHEN principal / (collateral->>'value')::numeric > 1.1 THEN 'over 110'
        WHEN principal / (collateral->>'value')::numeric > 0.9 THEN '90-110'
        ELSE 'under 90' END AS band,
    COUNT(*) AS loans, ROUND(AVG(2025 - (collateral->>'year')::int), 1) AS vehicle_age,
    ROUND(AVG((status IN ('defaulted', 'charged_off'))::int) * 100, 2) AS loss_pct
FROM loans GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- call_note_topics
-- role: tenant_analyst
SELECT CASE WHEN notes ILIKE '%bankrupt%' OR notes ILIKE '%attorney%' THEN 'legal'
        WHEN notes ILIKE '%hardship%' THEN 'hardship' WHEN notes ILIKE '%dispute%' THEN 'dispute'
        ELSE 'other' END AS topic,
    to_char(started_at, 'YYYY-MM') AS month, COUNT(*) AS calls,
    COUNT(DISTINCT loan_number) AS loans, ROUND(AVG(EXTRACT(EPOCH FROM duration)) / 60, 1) AS minutes
FROM collection_calls WHERE notes IS NOT NULL GROUP BY 1, 2 ORDER BY 2, 1;

-- declined_then_funded
WITH first_decline AS (
    SELECT borrower_id, MIN(submitted_at) AS declined_at
    FROM applications WHERE decision = 'declined' GROUP BY borrower_id),
later_loans AS (
    SELECT f.borrower_id, MIN(l.originated_on) - f.declined_at::date AS wait_days
    FROM first_decline f JOIN loans l
        ON l.borrower_id = f.borrower_id AND l.originated_on > f.declined_at::date
    GROUP BY f.borrower_id, f.declined_at)
SELECT b.profile->'employment'->>'type' AS employment, COUNT(*) AS declined,
    COUNT(n.borrower_id) AS funded_later, ROUND(AVG(n.wait_days)) AS mean_wait_days
FROM first_decline f JOIN borrowers b USING (borrower_id) LEFT JOIN later_loans n USING (borrower_id)
GROUP BY 1 ORDER BY 1;

-- late_tradelines
SELECT a.decision, t.value->>'kind' AS kind, COUNT(*) AS tradelines,
    COUNT(*) FILTER (WHERE (t.value->>'late')::boolean) AS late,
    MAX((t.value->>'balance')::int) AS largest_balance
FROM applications a CROSS JOIN LATERAL jsonb_array_elements(a.bureau_report->'tradelines') t
WHERE a.submitted_at >= '2024-07-01' GROUP BY 1, 2 ORDER BY 1, 2;

-- silent_borrowers
-- role: dealer_agent
SELECT l.product, COUNT(*) AS loans, SUM(l.balance) AS balance
FROM loans l
WHERE l.status IN ('delinquent', 'defaulted')
    AND NOT EXISTS (
        SELECT 1 FROM loan_events e
        WHERE e.loan_id = l.loan_id AND e.event_type = 'login' AND e.occurred_at >= '2024-07-01')
    AND l.loan_id NOT IN (SELECT loan_id FROM settled_payments WHERE paid_on >= DATE '2024-10-01')
GROUP BY l.product ORDER BY balance DESC;

-- daily_collections_spine
-- role: tenant_analyst
WITH days AS (
    SELECT d::date AS day
    FROM generate_series(DATE '2024-07-01', DATE '2024-12-31', INTERVAL '1 day') AS g (d))
SELECT days.day, COUNT(p.payment_id) AS payments, COALESCE(SUM(p.amount), 0) AS collected,
    ROUND(AVG(COALESCE(SUM(p.amount), 0)) OVER (
        ORDER BY days.day ROWS BETWEEN 6 PRECEDING AND CURRENT ROW), 2) AS weekly_average
FROM days LEFT JOIN settled_payments p ON p.paid_on = days.day AND p.method IN ('ach', 'card')
GROUP BY days.day ORDER BY days.day;

-- portfolio_pivot
SELECT "o"."region" AS "region", "o"."risk_band" AS "risk_band",
    SUM(CASE WHEN "o"."delinquency_bucket" = 'current' THEN "o"."balance" ELSE 0 END) AS "current",
    SUM(CASE WHEN "o"."delinquency_bucket" = '1-30' THEN "o"."balance" ELSE 0 END) AS "early",
    SUM(CASE WHEN "o"."delinquency_bucket" NOT IN ('current', '1-30') THEN "o"."balance" ELSE 0 END)
        AS "late",
    COUNT(DISTINCT "o"."borrower_id") AS "borrowers", GROUPING("o"."region", "o"."risk_band") AS "level"
FROM loan_overview "o" WHERE "o"."status" <> 'paid_off'
GROUP BY ROLLUP ("o"."region", "o"."risk_band") ORDER BY 7, 1, 2;

-- weekly_usd_volume
SELECT CAST(date_trunc('week', p.paid_at) AS date) AS week, p.method,
    ROUND(SUM(p.amount * f.usd_rate), 2) AS usd_amount, COUNT(DISTINCT p.loan_id) AS loans
FROM payments p
LEFT JOIN fx_rates f ON f.currency = p.currency AND f.rate_date = CAST(p.paid_at AS date)
WHERE p.status = 'settled' AND p.paid_at >= TIMESTAMPTZ '2024-01-01' AND p.paid_at < TIMESTAMPTZ '2025-01-01'
GROUP BY 1, 2 ORDER BY 1, 2;

-- top_dealers_with_other
-- role: tenant_analyst
WITH volume AS (
    SELECT dealer_name, SUM(principal) AS principal, COUNT(*) AS loans
    FROM loan_overview WHERE vintage >= DATE '2023-01-01' GROUP BY dealer_name),
ranked AS (SELECT *, ROW_NUMBER() OVER (ORDER BY principal DESC, dealer_name) AS position FROM volume)
SELECT CASE WHEN position <= 10 THEN dealer_name ELSE 'Other' END AS dealer, SUM(loans) AS loans,
    ROUND(100 * SUM(principal) / (SELECT SUM(principal) FROM volume), 2) AS share
FROM ranked GROUP BY 1 ORDER BY MIN(position);

-- login_heatmap
SELECT EXTRACT(ISODOW FROM occurred_at)::int AS weekday, EXTRACT(HOUR FROM occurred_at)::int AS hour,
    COUNT(*) AS logins, COUNT(*) FILTER (WHERE payload->'device'->>'os' = 'ios') AS from_ios,
    COUNT(DISTINCT loan_id) AS loans
FROM loan_events WHERE event_type = 'login' GROUP BY 1, 2 ORDER BY 1, 2;

-- income_deciles
WITH scored AS (
    SELECT loan_id, status, apr, annual_income,
        NTILE(10) OVER (ORDER BY annual_income, loan_id) AS decile
    FROM loan_overview WHERE annual_income IS NOT NULL)
SELECT decile, MIN(annual_income) AS low, MAX(annual_income) AS high, ROUND(AVG(apr), 4) AS apr,
    ROUND(STDDEV_SAMP(apr), 4) AS apr_deviation, COUNT(*) FILTER (WHERE status >= 'defaulted') AS losses
FROM scored GROUP BY decile ORDER BY decile;

-- payment_search_page
-- role: dealer_agent
SELECT p.reference, p.paid_at, p.amount, p.method, l.loan_number, COUNT(*) OVER () AS total_rows
FROM payments p JOIN loans l ON l.loan_id = p.loan_id
WHERE p.status IN ('returned', 'reversed') AND p.amount >= 500 AND p.reference LIKE 'PAY-2024-%'
ORDER BY p.paid_at DESC, p.payment_id DESC LIMIT 25 OFFSET 50;

-- dealer_tag_performance
SELECT t.tag, d.tier, COUNT(DISTINCT d.dealer_code) AS dealers, COUNT(*) AS loans,
    ROUND(SUM(t2.total_paid) / SUM(l.principal), 4) AS repaid_ratio,
    MAX(t2.max_days_late) AS max_days_late
FROM dealers d CROSS JOIN LATERAL unnest(d.tags) AS t (tag)
JOIN loans l ON l.dealer_code = d.dealer_code
LEFT JOIN loan_payment_totals t2 ON t2.loan_id = l.loan_id
GROUP BY t.tag, d.tier ORDER BY t.tag, d.tier;

-- month_end_open_loans
SELECT m.month_start::date AS month, COUNT(l.loan_id) AS open_loans, SUM(l.principal) AS principal
FROM generate_series(TIMESTAMP '2024-01-01', TIMESTAMP '2024-12-01', INTERVAL '1 month') m (month_start)
LEFT JOIN loans l ON l.originated_on < m.month_start + INTERVAL '1 month'
    AND (l.closed_on IS NULL OR l.closed_on >= m.month_start + INTERVAL '1 month')
GROUP BY 1 ORDER BY 1;

-- dim_borrower_summary
WITH stg_borrowers AS (
    SELECT borrower_id, md5(COALESCE(CAST(borrower_id AS text), '') || '-' || COALESCE(tenant_id, ''))
            AS borrower_key,
        concat_ws(' ', first_name, upper(last_name)) AS full_name, state
    FROM borrowers),
stg_loans AS (SELECT * FROM loans),
loan_rollup AS (
    SELECT borrower_id, COUNT(*) AS loan_count, SUM(balance) AS exposure,
        bool_or(days_past_due > 30) AS is_late, string_agg(DISTINCT product, ', ' ORDER BY product) AS products
    FROM stg_loans GROUP BY 1),
final AS (
    SELECT b.borrower_key, b.full_name, b.state, COALESCE(r.loan_count, 0) AS loan_count,
        COALESCE(r.exposure, 0) AS exposure, COALESCE(r.is_late, false) AS is_late, r.products
    FROM stg_borrowers b LEFT JOIN loan_rollup r ON r.borrower_id = b.borrower_id)
SELECT * FROM final ORDER BY exposure DESC, borrower_key LIMIT 500;

-- cohort_repayment_curve
WITH cohorts AS (
    SELECT loan_id, date_trunc('quarter', originated_on)::date AS cohort, originated_on, principal FROM loans),
sizes AS (SELECT cohort, SUM(principal) AS principal FROM cohorts GROUP BY 1),
flows AS (
    SELECT c.cohort,
        (EXTRACT(YEAR FROM p.paid_month) - EXTRACT(YEAR FROM c.originated_on)) * 12
            + EXTRACT(MONTH FROM p.paid_month) - EXTRACT(MONTH FROM c.originated_on) AS months_on_book,
        SUM(p.principal_part) AS repaid
    FROM settled_payments p JOIN cohorts c USING (loan_id) GROUP BY 1, 2)
SELECT f.cohort, f.months_on_book,
    ROUND(SUM(f.repaid) OVER (PARTITION BY f.cohort ORDER BY f.months_on_book) / s.principal, 4) AS repaid
FROM flows f JOIN sizes s USING (cohort) ORDER BY 1, 2;

-- time_in_status
WITH changes AS (
    SELECT loan_id, occurred_at, payload->>'to' AS status,
        LEAD(occurred_at) OVER (PARTITION BY loan_id ORDER BY occurred_at, event_id) AS next_at
    FROM loan_events WHERE event_type = 'status_changed')
SELECT status, COUNT(*) AS periods, COUNT(*) FILTER (WHERE next_at IS NULL) AS still_open,
    ROUND(AVG(COALESCE(next_at::date, DATE '2025-01-01') - occurred_at::date), 1) AS mean_days,
    percentile_disc(0.9) WITHIN GROUP (ORDER BY next_at::date - occurred_at::date) AS p90_days
FROM changes GROUP BY status ORDER BY status;

-- test_relationships_and_values
SELECT 'payments without a loan' AS test, COUNT(*) AS failures
FROM (SELECT loan_id AS from_field FROM payments WHERE loan_id IS NOT NULL) child
LEFT JOIN (SELECT loan_id AS to_field FROM loans) parent ON child.from_field = parent.to_field
WHERE parent.to_field IS NULL
UNION ALL
SELECT 'unknown outcomes', COUNT(*) FROM (
    SELECT outcome AS value_field, COUNT(*) AS n_records FROM collection_calls GROUP BY outcome) all_values
WHERE value_field NOT IN ('no_answer', 'voicemail', 'promise', 'refused')
UNION ALL
SELECT 'parts differ from amount', COUNT(*) FROM payments
WHERE NOT (abs(amount - principal_part - interest_part) < 0.01)
UNION ALL
SELECT 'repeated vin', COUNT(*) FROM (
    SELECT collateral->>'vin' FROM loans GROUP BY 1 HAVING COUNT(*) > 1) duplicates
ORDER BY 1;

-- latest_application_per_borrower
-- role: tenant_analyst
WITH deduplicated AS (
    SELECT *, ROW_NUMBER() OVER (PARTITION BY borrower_id ORDER BY submitted_at DESC, application_id) AS rn
    FROM applications)
SELECT decision, bureau_report->>'bureau' AS bureau, COUNT(*) AS borrowers,
    ROUND(AVG((bureau_report->>'dti')::numeric), 3) AS dti,
    COUNT(*) FILTER (WHERE 'fraud' = ANY (decline_reasons)) AS fraud_flags
FROM deduplicated WHERE rn = 1 GROUP BY 1, 2 ORDER BY 1, 2;

-- activity_stream
WITH activity AS (
    SELECT loan_id, paid_at AS occurred_at, 'payment_' || method::text AS activity FROM payments
    WHERE paid_at >= '2024-10-01'
    UNION ALL
    SELECT loan_id, occurred_at, event_type FROM loan_events WHERE occurred_at >= '2024-10-01'
    UNION ALL
    SELECT l.loan_id, c.started_at AT TIME ZONE 'UTC', 'call_' || c.outcome
    FROM collection_calls c JOIN loans l USING (loan_number) WHERE c.started_at >= '2024-10-01'),
steps AS (
    SELECT activity, LAG(activity) OVER (PARTITION BY loan_id ORDER BY occurred_at, activity) AS previous
    FROM activity)
SELECT previous, activity, COUNT(*) AS transitions FROM steps WHERE previous IS NOT NULL
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30;

-- consecutive_payment_months
-- role: tenant_analyst
WITH months AS (
    SELECT DISTINCT loan_id,
        (EXTRACT(YEAR FROM paid_month) * 12 + EXTRACT(MONTH FROM paid_month))::int AS month_number
    FROM settled_payments),
islands AS (
    SELECT loan_id, month_number - ROW_NUMBER() OVER (PARTITION BY loan_id ORDER BY month_number) AS island
    FROM months),
streaks AS (SELECT loan_id, COUNT(*) AS length FROM islands GROUP BY loan_id, island)
SELECT longest, COUNT(*) AS loans
FROM (SELECT loan_id, MAX(length) AS longest FROM streaks GROUP BY loan_id) s GROUP BY 1 ORDER BY 1;

-- interest_accrual_by_tenant
SELECT tenant_id, product, COUNT(*) AS loans,
    SUM(ROUND(balance * apr / 365 * LEAST(DATE '2024-12-31' - originated_on, 31), 2)) AS accrued,
    SUM(ROUND(balance * CASE status WHEN 'current' THEN 0.01 WHEN 'delinquent' THEN 0.2 ELSE 0.65 END
        * (1 + days_past_due / 360.0), 2)) AS provision
FROM loans WHERE closed_on IS NULL AND balance > 0 GROUP BY 1, 2 ORDER BY 1, 2;

-- last_notice_before_return
SELECT n.channel, COUNT(*) AS returned_payments, SUM(p.amount) AS amount
FROM payments p
LEFT JOIN LATERAL (
    SELECT e.payload->>'channel' AS channel FROM loan_events e
    WHERE e.loan_id = p.loan_id AND e.event_type = 'notice_sent' AND e.occurred_at < p.paid_at
    ORDER BY e.occurred_at DESC, e.event_id DESC LIMIT 1) n ON true
WHERE p.status = 'returned' AND p.paid_at >= '2024-01-01'
GROUP BY 1 ORDER BY 1;

-- fee_reconciliation
WITH charged AS (
    SELECT loan_id, SUM((payload->>'amount')::numeric(12, 2)
        * CASE WHEN event_type = 'fee_waived' THEN -1 ELSE 1 END) AS amount
    FROM loan_events WHERE event_type IN ('fee_assessed', 'fee_waived') GROUP BY loan_id),
collected AS (
    SELECT p.loan_id, SUM((f.value->>'amount')::numeric(12, 2)) AS amount
    FROM payments p, jsonb_array_elements(p.metadata->'fees') f
    WHERE p.paid_at >= '2024-01-01' GROUP BY p.loan_id)
SELECT CASE WHEN charged.loan_id IS NULL THEN 'never charged'
        WHEN collected.loan_id IS NULL THEN 'never collected'
        WHEN charged.amount > collected.amount THEN 'underpaid' ELSE 'covered' END AS outcome,
    COUNT(*) AS loans, SUM(COALESCE(charged.amount, 0) - COALESCE(collected.amount, 0)) AS difference
FROM charged FULL OUTER JOIN collected ON collected.loan_id = charged.loan_id GROUP BY 1 ORDER BY 1;

-- dealer_group_exposure
WITH RECURSIVE dealer_groups AS (
    SELECT dealer_code, dealer_code AS root_code, 0 AS depth FROM dealers WHERE parent_code IS NULL
    UNION ALL
    SELECT d.dealer_code, g.root_code, g.depth + 1
    FROM dealers d JOIN dealer_groups g ON d.parent_code = g.dealer_code)
SELECT g.root_code, MAX(g.depth) AS depth, SUM(l.balance) AS balance,
    RANK() OVER (ORDER BY SUM(l.balance) DESC) AS position,
    mode() WITHIN GROUP (ORDER BY l.product) AS main_product
FROM dealer_groups g JOIN loans l USING (dealer_code) GROUP BY g.root_code ORDER BY position, 1;
