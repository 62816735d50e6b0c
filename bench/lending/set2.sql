-- See README.md for the markers. Agents' queries come first, then BI tools', dbt's and batch jobs'.

-- top_dealers_per_region
WITH dealer_totals AS (
    SELECT d.region, d.name, SUM(p.interest_part) AS interest, COUNT(DISTINCT l.borrower_id) AS n
    FROM payments p JOIN loans l ON l.loan_id = p.loan_id JOIN dealers d USING (dealer_code)
    WHERE EXTRACT(YEAR FROM p.paid_at) = 2024 AND 'used' = ANY (d.tags) GROUP BY 1, 2)
SELECT * FROM (
    SELECT *, DENSE_RANK() OVER (PARTITION BY region ORDER BY interest DESC) AS rnk
    FROM dealer_totals) ranked
WHERE rnk <= 3 ORDER BY region, rnk;

-- amount_outliers
-- role: tenant_analyst
WITH stats AS (SELECT method, AVG(amount) AS mean, STDDEV_POP(amount) AS sd FROM payments GROUP BY 1)
SELECT p.payment_id, p.reference, p.amount, ROUND((p.amount - s.mean) / s.sd, 2) AS z_score
FROM payments p JOIN stats s ON s.method = p.method
WHERE ABS(p.amount - s.mean) > 2.5 * s.sd ORDER BY z_score DESC, p.payment_id LIMIT 25;

-- payload_value_counts
SELECT kv.key, COUNT(*), COUNT(DISTINCT kv.value)
FROM loan_events e, jsonb_each_text(e.payload) AS kv
WHERE e.event_type <> 'login' GROUP BY 1 ORDER BY 2 DESC, 1;

-- default_rate_by_age
SELECT (FLOOR(DATE_PART('year', AGE(l.originated_on, b.birth_date)) / 10) * 10)::int || 's' AS decade,
    INITCAP(REPLACE(l.product, '_', ' ')) AS product, COUNT(*),
    ROUND(AVG(CASE WHEN l.status IN ('defaulted', 'charged_off') THEN 1.0 ELSE 0 END) * 100, 2),
    CORR(b.credit_score, l.apr), MODE() WITHIN GROUP (ORDER BY l.term_months)
FROM loans l JOIN borrowers b USING (borrower_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- late_tradelines
SELECT decision, COUNT(*), AVG((bureau_report->>'dti')::float8) FROM applications a
WHERE EXISTS (SELECT 1 FROM jsonb_array_elements(a.bureau_report->'tradelines') AS t (value)
    WHERE (t.value->>'late')::boolean AND (t.value->>'balance')::int > 1000)
GROUP BY 1 ORDER BY 1;

-- consecutive_returns
WITH numbered AS (
    SELECT loan_id, status,
        ROW_NUMBER() OVER (PARTITION BY loan_id ORDER BY paid_at)
            - ROW_NUMBER() OVER (PARTITION BY loan_id, status ORDER BY paid_at) AS grp
    FROM payments WHERE paid_at >= '2024-01-01'),
streaks AS (
    SELECT loan_id, COUNT(*) AS len FROM numbered WHERE status = 'returned' GROUP BY loan_id, grp)
SELECT len, COUNT(DISTINCT loan_id) FROM streaks GROUP BY 1 ORDER BY 1;

-- shared_addresses
-- role: tenant_analyst
SELECT payload->>'ip' AS ip, COUNT(DISTINCT loan_id) AS loans,
    STRING_AGG(DISTINCT payload->'device'->>'os', ', ' ORDER BY payload->'device'->>'os')
FROM loan_events
WHERE event_type = 'login' AND SPLIT_PART(payload->'device'->>'version', '.', 2)::int < 10
GROUP BY 1 HAVING COUNT(DISTINCT loan_id) > 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- last_payment_of_delinquents
-- role: dealer_agent
SELECT l.product, last_payment.method, COUNT(*), AVG(DATE '2025-01-01' - last_payment.paid_at::date)
FROM loans l LEFT JOIN LATERAL (
    SELECT p.method, p.paid_at FROM payments p WHERE p.loan_id = l.loan_id AND p.status = 'settled'
    ORDER BY p.paid_at DESC LIMIT 1) last_payment ON TRUE
WHERE l.days_past_due > 0 GROUP BY 1, 2;

-- table_overview
SELECT (SELECT COUNT(*) FROM loans WHERE status = 'current') AS active_loans,
    (SELECT SUM(amount) FROM payments WHERE DATE(paid_at) = '2024-11-15') AS collected,
    (SELECT COUNT(DISTINCT actor) FROM loan_events WHERE actor LIKE 'user:%') AS users,
    (SELECT AVG(duration) FROM collection_calls WHERE outcome != 'no_answer') AS call_length;

-- repeated_tickets
SELECT /*pg*/ substring(notes FROM '#(\d+)') /*duckdb: regexp_extract(notes, '#(\d+)', 1)*/ AS ticket,
    COUNT(*), MAX(started_at) - MIN(started_at)
FROM collection_calls
WHERE /*pg*/ notes ~* '(dispute|attorney)' /*duckdb: regexp_matches(notes, '(dispute|attorney)', 'i')*/
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- above_dealer_average
SELECT l.product, COUNT(*) FROM loans l
WHERE l.originated_on >= '2024-12-15'
    AND l.apr > (SELECT AVG(x.apr) * 1.5 FROM loans x WHERE x.dealer_code = l.dealer_code)
GROUP BY 1;

-- notice_conversion
-- role: dealer_agent
SELECT e.payload->>'channel' AS channel, e.payload->>'template' AS template,
    COUNT(DISTINCT e.event_id) AS sent,
    COUNT(DISTINCT CASE WHEN p.payment_id IS NOT NULL THEN e.event_id END) AS converted
FROM loan_events e LEFT JOIN payments p ON p.loan_id = e.loan_id
    AND p.paid_at > e.occurred_at AND p.paid_at <= e.occurred_at + INTERVAL '3 days'
WHERE e.event_type = 'notice_sent' GROUP BY 1, 2;

-- search_everywhere
SELECT p.* FROM payments p
WHERE p.reference LIKE '%ABC1%' OR p.metadata::text ILIKE '%r09%' AND p.amount > 1850
ORDER BY p.paid_at DESC LIMIT 100;

-- year_over_year
SELECT TO_CHAR(DATE_TRUNC('month', paid_at), 'Mon') AS month_name,
    COALESCE(SUM(CASE WHEN TO_CHAR(paid_at, 'YYYY') = '2024' THEN amount END), 0) AS this_year,
    COALESCE(SUM(CASE WHEN TO_CHAR(paid_at, 'YYYY') = '2023' THEN amount END), 0) AS last_year
FROM settled_payments GROUP BY 1, EXTRACT(MONTH FROM paid_at) ORDER BY EXTRACT(MONTH FROM paid_at);

-- top_series_and_other
-- role: tenant_analyst
SELECT DATE_TRUNC('month', p.paid_at) AS __timestamp,
    CASE WHEN l.dealer_code IN (
        SELECT dealer_code FROM loans GROUP BY 1 ORDER BY SUM(principal) DESC LIMIT 5)
        THEN l.dealer_code ELSE 'Other' END AS series, SUM(p.amount)
FROM payments p JOIN loans l ON l.loan_id = p.loan_id GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 10000;

-- binned_amounts
SELECT FLOOR(("amount" - 0.0) / 125.0) * 125.0 + 0.0 AS "amount", COUNT(*) AS "count"
FROM "payments"
WHERE LOWER(CAST("method" AS text)) LIKE '%c%' AND "currency" IN ('USD', 'CAD')
GROUP BY FLOOR(("amount" - 0.0) / 125.0) * 125.0 + 0.0 ORDER BY 1;

-- open_loans_at_month_end
SELECT m.month_start::date, COUNT(l.loan_id), SUM(l.principal)
FROM generate_series(TIMESTAMP '2023-01-01', TIMESTAMP '2024-12-01', INTERVAL '1 month')
    AS m (month_start)
LEFT JOIN loans l ON l.originated_on < m.month_start + INTERVAL '1 month'
    AND (l.closed_on IS NULL OR l.closed_on >= m.month_start + INTERVAL '1 month')
GROUP BY 1 ORDER BY 1;

-- lateness_bands
-- role: dealer_agent
SELECT b.label, COUNT(*), SUM(p.amount)
FROM settled_payments p JOIN (VALUES (0, 0, 'on time'), (1, 15, 'grace'), (16, 30, 'late'),
    (31, 999, 'very late')) AS b (low, high, label) ON p.days_late BETWEEN b.low AND b.high
GROUP BY b.label, b.low ORDER BY b.low;

-- score_deciles
SELECT decile, MIN(risk_score), MAX(risk_score), COUNT(*), SUM(is_bad),
    SUM(SUM(is_bad)) OVER (ORDER BY decile)::float8 / SUM(SUM(is_bad)) OVER ()
FROM (SELECT a.risk_score, NTILE(10) OVER (ORDER BY a.risk_score, a.application_id) AS decile,
        CASE WHEN l.status = 'charged_off' THEN 1 ELSE 0 END AS is_bad
    FROM applications a JOIN loans l ON l.application_id = a.application_id) scored
GROUP BY decile ORDER BY decile;

-- distinct_subtotals
SELECT COALESCE(o.region, 'All'), COALESCE(o.tier::text, 'All'), COUNT(DISTINCT o.borrower_id),
    SUM(p.amount)
FROM loan_overview o JOIN settled_payments p USING (loan_id) WHERE p.paid_month >= '2024-07-01'
GROUP BY GROUPING SETS ((o.region, o.tier), (o.region), ());

-- test_accepted_values
with all_values as (select method as value_field, count(*) as n_records from payments group by method)
select count(*) from all_values where value_field not in ('ach', 'card', 'check', 'wire');

-- compare_relations
with a as (select loan_id, due_on, amount, method from payments where paid_at >= '2024-06-01'),
b as (select loan_id, due_on, amount, method from settled_payments where paid_on >= '2024-06-01'),
a_intersect_b as (select * from a intersect select * from b),
a_except_b as (select * from a except select * from b),
all_records as (
    select *, true as in_a, true as in_b from a_intersect_b
    union all select *, true as in_a, false as in_b from a_except_b)
select in_a, in_b, count(*) from all_records group by 1, 2;

-- status_history
-- role: tenant_analyst
with changes as (
    select loan_id, (payload->>'to')::loan_status as status, occurred_at as valid_from,
        lead(occurred_at, 1, timestamptz '2025-01-01')
            over (partition by loan_id order by occurred_at) as valid_to
    from loan_events where event_type = 'status_changed')
select c.status, count(*), sum(p.amount)
from payments p join changes c on c.loan_id = p.loan_id
    and p.paid_at >= c.valid_from and p.paid_at < c.valid_to
group by 1 order by 1;

-- sessionize_events
with flagged as (
    select loan_id, occurred_at, case when extract(epoch from occurred_at
        - lag(occurred_at) over w) <= 86400 * 7 then 0 else 1 end as is_new
    from loan_events window w as (partition by loan_id order by occurred_at)),
numbered as (
    select *, sum(is_new) over (partition by loan_id order by occurred_at
        rows between unbounded preceding and current row) as session_number
    from flagged),
sessions as (select loan_id, session_number, count(*) as events from numbered group by 1, 2)
select least(events, 10), count(*) from sessions group by 1;

-- staged_borrowers
with cleaned as (
    select borrower_id, concat_ws(' ', upper(left(first_name, 1)), last_name) as short_name,
        nullif(regexp_replace(phone, '[^0-9]', '', 'g'), '') as phone_digits,
        lower(split_part(email, '@', 2)) as email_domain,
        coalesce((profile->>'marketing_opt_in')::boolean, false) as is_opted_in,
        jsonb_array_length(profile->'flags') as flag_count
    from borrowers)
select email_domain, is_opted_in, count(distinct short_name), count(distinct phone_digits),
    sum(flag_count)
from cleaned group by 1, 2;

-- first_and_last_method
select first_method, last_method, count(*) from (
    select distinct loan_id, first_value(method) over w as first_method,
        last_value(method) over w as last_method
    from payments where paid_at >= '2024-01-01'
    window w as (partition by loan_id order by paid_at
        rows between unbounded preceding and unbounded following)) per_loan
group by 1, 2;

-- incremental_batch
select p.payment_id, p.loan_id, l.loan_number, p.paid_at, p.amount, p.method::varchar as method,
    p.metadata->>'processor' as processor
from payments p left join loans l on l.loan_id = p.loan_id
where p.paid_at > (select max(occurred_at) - interval '3 days' from loan_events);

-- projected_cash_flow
SELECT date_trunc('year', l.originated_on + n * INTERVAL '1 month') AS due_year,
    SUM(ROUND(l.principal / l.term_months, 2)),
    SUM(ROUND(l.principal * (l.term_months - n + 1) / l.term_months * l.apr / 12, 2))
FROM loans l CROSS JOIN LATERAL generate_series(1, l.term_months) AS s (n)
WHERE l.status = 'delinquent' GROUP BY 1;

-- structuring_alerts
SELECT COUNT(DISTINCT loan_id), COUNT(*) FROM (
    SELECT loan_id, SUM(amount) OVER (PARTITION BY loan_id ORDER BY paid_at
        RANGE BETWEEN INTERVAL '30 days' PRECEDING AND CURRENT ROW) AS rolling
    FROM payments WHERE method IN ('cash', 'wire')) r
WHERE rolling > 3000;

-- call_queue
-- role: dealer_agent
SELECT DISTINCT ON (l.borrower_id) l.borrower_id, l.loan_number, l.days_past_due, b.phone
FROM loans l JOIN borrowers b USING (borrower_id)
WHERE l.days_past_due >= 30 AND b.phone IS NOT NULL
    AND NOT EXISTS (SELECT 1 FROM collection_calls c
        WHERE c.loan_number = l.loan_number AND c.started_at > '2024-12-01')
    AND (l.balance > 20000 OR EXISTS (
        SELECT 1 FROM payments p WHERE p.loan_id = l.loan_id AND p.status = 'returned'))
ORDER BY l.borrower_id, l.days_past_due DESC, l.loan_number;

-- journal_lines
SELECT p.tenant_id, v.account, SUM(v.debit), SUM(v.credit)
FROM payments p CROSS JOIN LATERAL (VALUES ('cash', p.amount, 0), ('principal', 0, p.principal_part),
    ('interest', 0, p.interest_part)) AS v (account, debit, credit)
WHERE p.status = 'settled' AND p.paid_at >= '2024-01-01' GROUP BY 1, 2;

-- bureau_file
SELECT rpad(l.loan_number, 16, ' ') || rpad(upper(b.last_name), 20, ' ')
    || to_char(l.originated_on, 'YYYYMMDD') || lpad(round(l.balance)::bigint::text, 9, '0')
    || CASE l.status WHEN 'delinquent' THEN '71' WHEN 'defaulted' THEN '93' ELSE '97' END
FROM loans l JOIN borrowers b ON b.borrower_id = l.borrower_id
WHERE l.status > 'paid_off'::loan_status ORDER BY l.loan_number;
