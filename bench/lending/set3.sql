-- See README.md for the markers. Agents' queries come first, then BI tools', dbt's and batch jobs'.

-- application_funnel
SELECT a.channel, COUNT(*) AS applied, COUNT(*) FILTER (WHERE a.decision = 'approved') AS approved,
    COUNT(l.loan_id) AS funded, COUNT(t.loan_id) AS paying,
    ROUND(COUNT(l.loan_id)::numeric / NULLIF(COUNT(*), 0) * 100, 1) || '%' AS conversion
FROM applications a LEFT JOIN loans l ON l.application_id = a.application_id
LEFT JOIN loan_payment_totals t ON t.loan_id = l.loan_id
GROUP BY a.channel ORDER BY applied DESC;

-- month_over_month_returns
-- role: tenant_analyst
WITH monthly AS (
    SELECT DATE_TRUNC('month', paid_at)::date AS month, metadata->>'processor' AS processor,
        AVG((status = 'returned')::int) AS return_rate
    FROM payments WHERE paid_at >= DATE '2025-01-01' - INTERVAL '18 months' GROUP BY 1, 2)
SELECT cur.month, cur.processor, ROUND(cur.return_rate - prev.return_rate, 5) AS change
FROM monthly cur LEFT JOIN monthly prev
    ON prev.processor = cur.processor AND prev.month = cur.month - INTERVAL '1 month'
ORDER BY 1, 2;

-- data_quality_counts
SELECT COUNT(*) FILTER (WHERE amount <> principal_part + interest_part) AS unbalanced,
    COUNT(*) FILTER (WHERE LENGTH(reference) <> 19 OR reference NOT LIKE 'PAY-%') AS bad_reference,
    COUNT(*) FILTER (WHERE SUBSTRING(reference, 5, 4)::int <> EXTRACT(YEAR FROM paid_at)) AS bad_year,
    COUNT(*) FILTER (WHERE status = 'returned'
        AND NOT /*pg*/ metadata ? 'return_code' /*duckdb: json_exists(metadata, 'return_code')*/),
    COUNT(*) FILTER (WHERE amount % 100 = 0) AS round_amounts
FROM payments;

-- first_payment_default
-- role: dealer_agent
WITH first_payments AS (
    SELECT DISTINCT ON (loan_id) loan_id, status, paid_at FROM payments ORDER BY loan_id, paid_at)
SELECT d.name, COUNT(*) AS loans, SUM((f.status = 'returned')::int) AS failed
FROM loans l JOIN dealers d USING (dealer_code) JOIN first_payments f USING (loan_id)
GROUP BY d.name HAVING COUNT(*) >= 20 ORDER BY failed DESC, d.name LIMIT 15;

-- borrower_flags
SELECT f.value AS flag, COUNT(DISTINCT b.borrower_id), ROUND(AVG(l.apr) * 100, 2),
    PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY l.principal)
FROM borrowers b CROSS JOIN LATERAL jsonb_array_elements_text(b.profile->'flags') AS f (value)
JOIN loans l ON l.borrower_id = b.borrower_id GROUP BY 1 ORDER BY 1;

-- reapplied_after_decline
SELECT array_to_string(a.decline_reasons, '+') AS reasons, COUNT(*),
    AVG((SELECT COUNT(*) FROM applications later
        WHERE later.borrower_id = a.borrower_id AND later.submitted_at > a.submitted_at))
FROM applications a
WHERE a.decision = 'declined' AND a.decline_reasons && ARRAY['high_dti', 'income'] GROUP BY 1;

-- revenue_concentration
WITH per_borrower AS (
    SELECT l.borrower_id, SUM(p.interest_part) AS interest
    FROM payments p JOIN loans l USING (loan_id) GROUP BY 1),
ranked AS (
    SELECT interest, PERCENT_RANK() OVER (ORDER BY interest DESC) AS pr FROM per_borrower)
SELECT CASE WHEN pr < 0.01 THEN 'top 1%' WHEN pr < 0.2 THEN 'top 20%' ELSE 'rest' END, COUNT(*),
    SUM(interest) / (SELECT SUM(interest) FROM per_borrower)
FROM ranked GROUP BY 1;

-- waivers_by_user
-- role: tenant_analyst
SELECT REPLACE(actor, 'user:', '')::int AS user_id, COUNT(*) AS waivers,
    SUM((payload->>'amount')::numeric(12, 2)) AS waived,
    COUNT(*) FILTER (WHERE EXTRACT(ISODOW FROM occurred_at) IN (6, 7)
        OR occurred_at::timestamp::time NOT BETWEEN '08:00' AND '18:00') AS off_hours
FROM loan_events
WHERE event_type = 'fee_waived' AND actor <> 'system' AND (payload->>'reason') IN ('goodwill', 'late')
GROUP BY 1 ORDER BY waived DESC, 1 LIMIT 10;

-- agent_productivity
SELECT agent_name, COUNT(*)::float8 / COUNT(DISTINCT started_at::date) AS calls_per_day,
    ROUND(SUM(EXTRACT(EPOCH FROM duration)) / 3600.0, 1) AS hours,
    PERCENTILE_CONT(0.9) WITHIN GROUP (ORDER BY /*pg*/ duration /*duckdb: epoch(duration)*/) AS p90,
    RANK() OVER (ORDER BY SUM(promised_amount) DESC)
FROM collection_calls GROUP BY agent_name ORDER BY 5, 1;

-- stopped_autopay
SELECT COUNT(*), SUM(balance) FROM loans WHERE loan_id IN (
    SELECT loan_id FROM payments
    WHERE (metadata->>'autopay')::boolean AND paid_at BETWEEN '2024-01-01' AND '2024-06-30'
    EXCEPT
    SELECT loan_id FROM payments WHERE (metadata->>'autopay')::boolean AND paid_at > '2024-06-30');

-- borrower_summary
-- role: dealer_agent
SELECT b.first_name || ' ' || b.last_name AS name, s.loan_count, s.exposure,
    ROUND(s.exposure / b.annual_income, 2) AS leverage
FROM borrowers b, LATERAL (
    SELECT COUNT(*) AS loan_count, SUM(balance) AS exposure FROM loans l
    WHERE l.borrower_id = b.borrower_id AND l.closed_on IS NULL) s
WHERE s.loan_count > 1 AND b.annual_income IS NOT NULL
ORDER BY leverage DESC, b.borrower_id LIMIT 30;

-- largest_payment_per_dealer
SELECT l.dealer_code, p.reference, p.amount FROM payments p JOIN loans l USING (loan_id)
WHERE (l.dealer_code, p.amount) IN (
    SELECT dealer_code, MAX(amount) FROM payments JOIN loans USING (loan_id) GROUP BY 1);

-- vehicle_pricing
SELECT collateral->>'make' AS make, (collateral->>'electric')::boolean AS electric,
    REGR_SLOPE(apr::float8, b.credit_score), VAR_SAMP(apr), COUNT(DISTINCT LEFT(b.postal_code, 3)),
    MAX(GREATEST(balance - (collateral->>'value')::numeric, 0))
FROM loans JOIN borrowers b USING (borrower_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- fiscal_quarters
-- role: dealer_agent
SELECT CAST(EXTRACT(YEAR FROM ("p"."paid_on" + 3 * INTERVAL '1 MONTH')) AS INTEGER) AS "yr",
    'Q' || CAST(EXTRACT(QUARTER FROM ("p"."paid_on" + 3 * INTERVAL '1 MONTH')) AS TEXT) AS "qr",
    "o"."risk_band", SUM("p"."interest_part"),
    (CASE WHEN SUM("p"."amount") = 0 THEN NULL
        ELSE CAST(SUM("p"."interest_part") AS DOUBLE PRECISION) / SUM("p"."amount") END)
FROM "settled_payments" "p" INNER JOIN "loan_overview" "o" ON ("p"."loan_id" = "o"."loan_id")
GROUP BY 1, 2, 3;

-- ranked_pivot
SELECT * FROM (
    SELECT *, DENSE_RANK() OVER (ORDER BY min_rank, week) AS row_rank FROM (
        SELECT *, MIN(cell_rank) OVER (PARTITION BY week) AS min_rank FROM (
            SELECT *, RANK() OVER (ORDER BY week DESC) AS cell_rank FROM (
                SELECT TO_CHAR(DATE_TRUNC('week', occurred_at AT TIME ZONE 'America/New_York'),
                    'YYYY-MM-DD') AS week, event_type, COUNT(DISTINCT loan_id) AS loans
                FROM loan_events GROUP BY 1, 2) ww) bb) aa) xx
WHERE row_rank <= 52 ORDER BY row_rank, event_type;

-- scorecard_tiles
-- role: tenant_analyst
SELECT SUM(CASE WHEN paid_on >= DATE_TRUNC('month', p.as_of) THEN amount ELSE 0 END) AS mtd,
    SUM(CASE WHEN paid_on >= DATE_TRUNC('year', p.as_of) THEN amount ELSE 0 END) AS ytd,
    COUNT(DISTINCT CASE WHEN paid_on > p.as_of - 30 THEN loan_id END) AS active_loans
FROM settled_payments CROSS JOIN (SELECT MAX(rate_date) AS as_of FROM fx_rates) p
HAVING COUNT(1) > 0;

-- optional_filters
SELECT "_"."dealer_name", "_"."status", COUNT(1), SUM("_"."balance")
FROM (SELECT * FROM "loan_overview" "$Table") "_"
WHERE ('All' = 'All' OR "_"."region" = 'All') AND (NULL IS NULL OR "_"."product" = NULL)
    AND POSITION('gar' IN LOWER("_"."borrower_name")) > 0
    AND COALESCE(CAST("_"."state" AS varchar(4000)), '') NOT IN ('NV', 'OR')
GROUP BY 1, 2 LIMIT 1000001;

-- box_plot
SELECT method, currency, MIN(amount),
    percentile_cont(ARRAY[0.25, 0.5, 0.75]) WITHIN GROUP (ORDER BY amount), MAX(amount)
FROM settled_payments WHERE paid_at >= '2024-01-01' GROUP BY 1, 2 ORDER BY 1, 2;

-- trailing_active_loans
SELECT d.day, COUNT(DISTINCT e.loan_id)
FROM (SELECT DISTINCT rate_date AS day FROM fx_rates WHERE rate_date >= '2024-12-01') d
JOIN loan_events e ON e.occurred_at::date BETWEEN d.day - 27 AND d.day
WHERE e.event_type = 'login' GROUP BY 1 ORDER BY 1;

-- drill_through
-- role: tenant_analyst
SELECT p.reference, p.paid_at, p.amount, p.method, p.metadata, o.borrower_name, o.dealer_name
FROM payments p LEFT JOIN loan_overview o ON o.loan_id = p.loan_id
WHERE p.status = 'returned' AND DATE_TRUNC('quarter', p.paid_at) = '2024-04-01'
ORDER BY p.method, p.amount DESC, p.payment_id LIMIT 500;

-- test_unique_combination
with validation_errors as (
    select loan_id, event_type, cast(occurred_at as date) from loan_events
    group by loan_id, event_type, cast(occurred_at as date) having count(*) > 1)
select count(*) as failures from validation_errors;

-- test_no_overlaps
with window_functions as (
    select agent_name, started_at + duration as upper_bound,
        lead(started_at) over (partition by agent_name order by started_at, call_id) as next_lower,
        row_number() over (partition by agent_name order by started_at desc, call_id desc) = 1
            as is_last_record
    from collection_calls)
select count(*) from window_functions
where not coalesce(upper_bound <= next_lower, is_last_record, false);

-- roll_rates
with monthly as (
    select loan_id, paid_month, max(days_late) / 15 as bucket from settled_payments
    where paid_at >= '2024-01-01' group by 1, 2),
transitions as (
    select a.bucket as from_bucket, b.bucket as to_bucket from monthly a left join monthly b
        on b.loan_id = a.loan_id and b.paid_month = cast(a.paid_month + interval '1 month' as date))
select floor(from_bucket), floor(to_bucket), count(*) from transitions group by 1, 2;

-- snapshot_changes
with source_data as (
    select application_id, md5(concat_ws('|', borrower_id, dealer_code, tenant_id)) as row_hash
    from applications where decision = 'approved'),
snapshotted as (
    select application_id, md5(concat_ws('|', borrower_id, dealer_code, tenant_id)) as row_hash
    from loans where closed_on is null)
select case when t.application_id is null then 'insert' else 'update' end, count(*)
from source_data s left join snapshotted t on t.application_id = s.application_id
where s.row_hash is distinct from t.row_hash group by 1;

-- pivoted_loan_facts
-- role: tenant_analyst
with payments_pivoted as (
    select loan_id, sum(case when method = 'ach' then amount else 0 end) as ach_amount,
        sum(case when method = 'card' then amount else 0 end) as card_amount,
        sum(case when method = 'check' then amount else 0 end) as check_amount,
        min(paid_at) as first_paid_at, sum(amount) as total_amount
    from payments group by loan_id),
calls as (select loan_number, count(*) as call_count from collection_calls group by 1),
final as (
    select l.*, p.ach_amount, p.card_amount, p.check_amount, p.total_amount,
        p.first_paid_at::date - l.originated_on as days_to_first_payment,
        coalesce(c.call_count, 0) as call_count
    from loans l left join payments_pivoted p on l.loan_id = p.loan_id
    left join calls c on c.loan_number = l.loan_number)
select * from final order by total_amount desc nulls last, loan_id limit 500;

-- monthly_balance_spine
with months as (
    select distinct date_trunc('month', rate_date)::date as month from fx_rates
    where rate_date >= '2024-01-01'),
spine as (
    select l.loan_id, l.principal, m.month from loans l cross join months m
    where l.product = 'refinance' and m.month >= l.originated_on),
paid as (
    select loan_id, paid_month as month, sum(principal_part) as repaid from settled_payments
    group by 1, 2),
balances as (
    select month, principal - sum(coalesce(repaid, 0)) over (partition by loan_id order by month)
        as balance
    from spine left join paid using (loan_id, month))
select month, sum(balance), count(*) from balances group by 1;

-- column_profile
select 'reference' as column_name, count(distinct reference) as distinct_count,
    cast(min(reference) as varchar) as min, avg(length(reference)) as avg from payments
union all
select 'due_on', count(distinct due_on), cast(min(due_on) as varchar), null from payments
union all
select 'amount', count(distinct amount), cast(min(amount) as varchar), avg(amount) from payments;

-- expected_credit_loss
SELECT o.vintage, o.risk_band, SUM(o.balance
    * (1 / (1 + EXP(-(-3.2 + 0.02 * o.days_past_due + 1.5 * a.risk_score))))
    * LEAST(1, GREATEST(0.1, 1 - LN(1 + o.term_months) / 10)))
FROM loan_overview o JOIN loans l USING (loan_id) JOIN applications a USING (application_id)
WHERE o.balance > 0 GROUP BY ROLLUP (o.vintage, o.risk_band);

-- prior_day_rate
SELECT p.currency, SUM(p.amount * (
    SELECT r.usd_rate FROM fx_rates r WHERE r.currency = p.currency AND r.rate_date < p.due_on
    ORDER BY r.rate_date DESC LIMIT 1))
FROM payments p WHERE p.currency <> 'USD' AND p.paid_at >= '2024-01-01' GROUP BY 1;

-- annual_interest_statements
SELECT b.borrower_id, b.last_name, b.postal_code, SUM(p.interest_part) AS interest,
    array_agg(DISTINCT l.loan_number ORDER BY l.loan_number)
FROM borrowers b JOIN loans l USING (borrower_id) JOIN payments p USING (loan_id)
WHERE p.paid_at >= make_date(2024, 1, 1) AND p.status = 'settled'
GROUP BY b.borrower_id, b.last_name, b.postal_code HAVING SUM(p.interest_part) >= 3000;

-- dealer_commissions
-- role: dealer_agent
SELECT d.dealer_code, /*pg*/ jsonb_object_agg /*duckdb: json_group_object*/ (m.month, m.commission)
FROM dealers d JOIN (
    SELECT l.dealer_code, to_char(p.paid_at, 'YYYY-MM') AS month,
        SUM(TRUNC(p.interest_part * CASE WHEN l.apr > 0.15 THEN 0.02 ELSE 0.035 END, 2)) AS commission
    FROM payments p JOIN loans l USING (loan_id)
    WHERE p.paid_at < l.originated_on + INTERVAL '1 year' GROUP BY 1, 2) m USING (dealer_code)
WHERE d.tier IN ('gold', 'platinum') GROUP BY 1;

-- range_checksums
SELECT floor(payment_id / 100000) AS chunk, COUNT(*),
    md5(string_agg(payment_id || ':' || amount || ':' || status, ',' ORDER BY payment_id))
FROM payments WHERE paid_at >= '2024-01-01' GROUP BY 1 ORDER BY 1;
