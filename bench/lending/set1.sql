-- See README.md for the markers. Agents' queries come first, then BI tools', dbt's and batch jobs'.

-- delinquency_by_region
SELECT d.region, d.tier, COUNT(*) AS loans,
    ROUND(100.0 * COUNT(*) FILTER (WHERE l.status IN ('delinquent', 'defaulted')) / COUNT(*), 2),
    ROUND(SUM(l.balance * l.apr) / NULLIF(SUM(l.balance), 0), 4) AS weighted_apr
FROM loans l JOIN dealers d ON d.dealer_code = l.dealer_code
GROUP BY d.region, d.tier ORDER BY d.region, d.tier DESC;

-- profile_payments
SELECT COUNT(*), COUNT(DISTINCT loan_id), COUNT(DISTINCT method), MIN(paid_at), MAX(paid_at),
    MIN(method), MAX(status), ROUND(AVG(amount), 2), ROUND(STDDEV(amount), 2),
    SUM(CASE WHEN metadata IS NULL THEN 1 ELSE 0 END)
FROM payments;

-- discover_payload_keys
SELECT event_type, k.key, COUNT(*) FROM loan_events, LATERAL jsonb_object_keys(payload) AS k (key)
GROUP BY 1, 2 ORDER BY 1, 3 DESC;

-- fee_revenue
SELECT to_char(p.paid_at, 'YYYY-MM') AS month, fee.value->>'type' AS fee_type,
    SUM((fee.value->>'amount')::numeric) AS total
FROM payments p CROSS JOIN LATERAL jsonb_array_elements(p.metadata->'fees') AS fee (value)
WHERE p.status = 'settled' AND p.paid_at >= '2024-01-01' GROUP BY 1, 2 ORDER BY 1, 2;

-- autopay_returns
-- role: tenant_analyst
SELECT method::text, COALESCE(metadata->>'return_code', 'none') AS code, COUNT(*), SUM(amount)
FROM payments
WHERE /*pg*/ metadata @> '{"autopay": true}' /*duckdb: (metadata->>'autopay') = 'true'*/
GROUP BY 1, 2 ORDER BY 3 DESC;

-- decision_time_percentiles
SELECT channel, decision,
    percentile_cont(0.5) WITHIN GROUP (ORDER BY EXTRACT(EPOCH FROM decided_at - submitted_at) / 60),
    percentile_cont(0.95) WITHIN GROUP (ORDER BY EXTRACT(EPOCH FROM decided_at - submitted_at) / 60)
FROM applications WHERE decided_at IS NOT NULL GROUP BY channel, decision ORDER BY 1, 2;

-- decline_reasons
-- role: dealer_agent
SELECT reason, COUNT(*), ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (), 1) AS pct
FROM (SELECT unnest(decline_reasons) AS reason FROM applications WHERE decision = 'declined') r
GROUP BY reason ORDER BY 2 DESC;

-- duplicate_borrowers
SELECT LOWER(TRIM(email)) AS email, COUNT(*), array_agg(borrower_id ORDER BY created_at)
FROM borrowers GROUP BY 1 HAVING COUNT(*) > 1 ORDER BY 2 DESC, 1 LIMIT 50;

-- kept_promises
SELECT c.agent_name, COUNT(*) AS promises,
    SUM(CASE WHEN EXISTS (
        SELECT 1 FROM payments p WHERE p.loan_id = l.loan_id AND p.status = 'settled'
            AND p.paid_at BETWEEN c.started_at AND c.started_at + INTERVAL '7 days')
        THEN 1 ELSE 0 END) AS kept
FROM collection_calls c JOIN loans l ON l.loan_number = c.loan_number
WHERE c.outcome = 'promise' GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT 20;

-- payment_gaps
-- role: tenant_analyst
WITH gaps AS (
    SELECT loan_id, paid_at - LAG(paid_at) OVER (PARTITION BY loan_id ORDER BY paid_at) AS gap
    FROM payments WHERE status = 'settled')
SELECT l.product, COUNT(*) FILTER (WHERE gap > INTERVAL '60 days'), MAX(gap)
FROM gaps JOIN loans l USING (loan_id) GROUP BY 1 ORDER BY 1;

-- stale_active_loans
SELECT l.loan_number, l.balance,
    (SELECT MAX(p.paid_at) FROM payments p WHERE p.loan_id = l.loan_id) AS last_payment
FROM loans l
WHERE l.status = 'current' AND COALESCE(
    (SELECT MAX(p.paid_at) FROM payments p WHERE p.loan_id = l.loan_id), '2000-01-01')
    < DATE '2025-01-01' - INTERVAL '90 days'
ORDER BY l.balance DESC, l.loan_number LIMIT 100;

-- hardship_mentions
-- role: dealer_agent
SELECT date_trunc('month', started_at) AS month, COUNT(*), COUNT(DISTINCT loan_number)
FROM collection_calls WHERE notes ILIKE '%hardship%' OR notes ILIKE '%bankrupt%'
GROUP BY 1 ORDER BY 1;

-- loan_to_value_histogram
SELECT width_bucket(principal / NULLIF((collateral->>'value')::numeric, 0), 0.5, 1.5, 10) AS bucket,
    COUNT(*), AVG((status >= 'defaulted'::loan_status)::int)
FROM loans WHERE (collateral->>'year')::int >= 2015 GROUP BY 1 ORDER BY 1;

-- dealer_group_exposure
WITH RECURSIVE tree AS (
    SELECT dealer_code, dealer_code AS root FROM dealers WHERE parent_code IS NULL
    UNION ALL
    SELECT d.dealer_code, t.root FROM dealers d JOIN tree t ON d.parent_code = t.dealer_code)
SELECT t.root, COUNT(DISTINCT l.loan_id), SUM(p.amount)
FROM tree t JOIN loans l USING (dealer_code) JOIN payments p USING (loan_id)
GROUP BY 1 ORDER BY 1;

-- weekly_volume_from_sunday
SELECT (CAST(DATE_TRUNC('week', ("source"."paid_at" + INTERVAL '1 day')) AS date)
        + INTERVAL '-1 day') AS "paid_at", "source"."Loans__product", SUM("source"."amount") AS "sum"
FROM (SELECT "payments"."paid_at", "payments"."amount", "Loans"."product" AS "Loans__product"
    FROM "payments" LEFT JOIN "loans" AS "Loans" ON "payments"."loan_id" = "Loans"."loan_id"
    WHERE ("payments"."status" <> 'reversed') OR ("payments"."status" IS NULL)) AS "source"
GROUP BY 1, 2 ORDER BY 1 ASC, 2 ASC;

-- local_hour_heatmap
-- role: tenant_analyst
SELECT CAST(TRUNC(EXTRACT(DOW FROM paid_at AT TIME ZONE 'America/Chicago')) AS INTEGER) + 1,
    CAST(TRUNC(EXTRACT(HOUR FROM paid_at AT TIME ZONE 'America/Chicago')) AS INTEGER),
    SUM(CAST(1 AS BIGINT)), AVG(CAST(amount AS DOUBLE PRECISION))
FROM settled_payments GROUP BY 1, 2;

-- portfolio_pivot
-- role: dealer_agent
SELECT region, risk_band, delinquency_bucket, GROUPING(region, risk_band, delinquency_bucket),
    COUNT(*), SUM(balance)
FROM loan_overview GROUP BY CUBE (region, risk_band, delinquency_bucket);

-- filter_values
SELECT DISTINCT processor FROM settled_payments WHERE processor IS NOT NULL ORDER BY 1 LIMIT 1000;

-- fixed_level_of_detail
SELECT t0.state, SUM(t0.balance) / MIN(t1.total)
FROM loan_overview t0 INNER JOIN (
    SELECT region, risk_band, SUM(balance) AS total FROM loan_overview GROUP BY 1, 2) t1
    ON t0.region IS NOT DISTINCT FROM t1.region AND t0.risk_band IS NOT DISTINCT FROM t1.risk_band
GROUP BY 1;

-- daily_series_with_gaps
-- role: dealer_agent
SELECT d.day::date, COUNT(p.payment_id), COALESCE(SUM(p.amount), 0),
    AVG(SUM(p.amount)) OVER (ORDER BY d.day ROWS BETWEEN 6 PRECEDING AND CURRENT ROW)
FROM generate_series(DATE '2024-01-01', DATE '2024-12-31', INTERVAL '1 day') AS d (day)
LEFT JOIN payments p ON p.paid_at::date = d.day::date AND p.method = 'wire'
GROUP BY d.day ORDER BY d.day;

-- paged_table
SELECT o.loan_number, o.borrower_name, o.dealer_name, t.total_paid, COUNT(*) OVER () AS total_rows
FROM loan_overview o LEFT JOIN loan_payment_totals t ON t.loan_id = o.loan_id
WHERE o.status <> 'paid_off' ORDER BY t.total_paid DESC NULLS LAST, o.loan_number
LIMIT 50 OFFSET 200;

-- test_unique_reference
select count(*) as failures, count(*) != 0 as should_warn, count(*) != 0 as should_error
from (select reference as unique_field, count(*) as n_records from payments
    where reference is not null group by reference having count(*) > 1) dbt_internal_test;

-- test_relationships
with child as (select loan_id as from_field from loan_events where loan_id is not null),
parent as (select loan_id as to_field from loans)
select count(*) from (
    select from_field from child left join parent on child.from_field = parent.to_field
    where parent.to_field is null) dbt_internal_test;

-- surrogate_keys
with keyed as (
    select md5(cast(coalesce(cast(loan_id as text), '_null_') || '-'
        || coalesce(cast(due_on as text), '_null_') || '-'
        || coalesce(cast(method as text), '_null_') as text)) as payment_key, amount
    from payments where paid_at >= '2024-07-01')
select count(*), count(distinct payment_key), sum(amount) from keyed;

-- latest_status
with source as (select * from loan_events),
renamed as (
    select event_id, loan_id, occurred_at, payload->>'to' as new_status
    from source where event_type = 'status_changed'),
ranked as (
    select *, row_number() over (partition by loan_id order by occurred_at desc, event_id) as rn
    from renamed)
select l.status, r.new_status, count(*) from ranked r join loans l on l.loan_id = r.loan_id
where rn = 1 and l.status::text <> r.new_status group by 1, 2;

-- vintage_curves
with loan_base as (select * from loan_overview),
cohorts as (select vintage, sum(principal) as originated from loan_base group by 1),
collected as (
    select b.vintage, (date_part('year', p.paid_on) - date_part('year', b.originated_on)) * 12
        + date_part('month', p.paid_on) - date_part('month', b.originated_on) as months_on_book,
        sum(p.principal_part) as repaid
    from settled_payments p join loan_base b using (loan_id) group by 1, 2)
select vintage, months_on_book,
    sum(repaid) over (partition by vintage order by months_on_book) / originated
from collected join cohorts using (vintage) order by 1, 2;

-- borrower_mart
-- role: tenant_analyst
with loan_facts as (
    select borrower_id, count(*) as loan_count, bool_or(status = 'charged_off') as has_charge_off,
        string_agg(distinct product, ',' order by product) as products
    from loans group by 1),
application_facts as (
    select borrower_id, (array_agg(channel order by submitted_at, application_id))[1] as channel
    from applications group by 1)
select b.profile->'employment'->>'type', a.channel, f.products, count(*), sum(f.loan_count),
    count(*) filter (where f.has_charge_off)
from borrowers b left join loan_facts f using (borrower_id)
left join application_facts a using (borrower_id) group by 1, 2, 3;

-- activity_stream
with activity as (
    select loan_id, paid_at as ts, 'payment' as kind, amount from payments
    union all
    select loan_id, occurred_at, event_type, (payload->>'amount')::numeric from loan_events
    union all
    select l.loan_id, c.started_at, 'call', null
    from collection_calls c join loans l using (loan_number))
select date_trunc('quarter', ts), kind, count(distinct loan_id), sum(amount)
from activity group by 1, 2;

-- interest_accrual
SELECT tenant_id, product, SUM(ROUND(balance * apr / 365 * 31, 2)),
    SUM(ROUND(principal * (apr / 12) / (1 - POWER(1 + apr / 12, -term_months)), 2))
FROM loans WHERE closed_on IS NULL GROUP BY 1, 2;

-- revalue_in_usd
SELECT date_trunc('month', p.paid_at), p.currency, SUM(ROUND(p.amount * r.usd_rate, 2))
FROM payments p JOIN fx_rates r ON r.currency = p.currency AND r.rate_date = p.paid_at::date
WHERE p.status = 'settled' GROUP BY 1, 2;

-- reconcile_balances
SELECT CASE WHEN l.loan_id IS NULL THEN 'orphan' WHEN p.loan_id IS NULL THEN 'unpaid'
        WHEN abs(l.principal - l.balance - p.repaid) > 0.01 THEN 'mismatch' ELSE 'ok' END, COUNT(*)
FROM loans l FULL OUTER JOIN (
    SELECT loan_id, SUM(principal_part) AS repaid FROM payments GROUP BY 1) p USING (loan_id)
GROUP BY 1;

-- double_charges
SELECT a.method, COUNT(*), SUM(b.amount)
FROM payments a JOIN payments b ON a.loan_id = b.loan_id AND a.amount = b.amount
    AND a.payment_id < b.payment_id AND b.paid_at - a.paid_at < INTERVAL '3 days'
GROUP BY 1;

-- never_contacted
-- role: tenant_analyst
SELECT product, COUNT(*), SUM(balance) FROM loans
WHERE days_past_due > 30 AND loan_number NOT IN (
    SELECT loan_number FROM collection_calls WHERE started_at >= '2024-07-01')
GROUP BY 1;

-- statement_documents
SELECT l.loan_number,
    /*pg*/ jsonb_agg(jsonb_build_object /*duckdb: list(json_object*/
        ('date', p.paid_at::date, 'amount', p.amount, 'method', p.method) ORDER BY p.payment_id)
FROM loans l JOIN payments p ON p.loan_id = l.loan_id
WHERE p.paid_at >= '2024-12-01' AND l.status = 'delinquent' GROUP BY l.loan_id, l.loan_number;
