-- The models of a dbt project, in dependency order. Each becomes a table with its name.

-- dim_loans
select loan_id, loan_number, borrower_id, product, status, principal, balance, vintage, risk_band,
    dealer_code, region
from loan_overview;

-- int_loan_payments
select loan_id, count(*) as payment_count, sum(amount) as total_paid, max(paid_at) as last_paid_at
from settled_payments group by 1;

-- int_latest_status
select loan_id, occurred_at, new_status from (
    select loan_id, occurred_at, payload->>'to' as new_status,
        row_number() over (partition by loan_id order by occurred_at desc) as rn
    from loan_events where event_type = 'status_changed') ranked
where rn = 1;

-- fct_recent_payments
select p.payment_id, p.loan_id, p.paid_on, p.amount * r.usd_rate as usd_amount
from settled_payments p join fx_rates r on r.currency = p.currency and r.rate_date = p.paid_on
where p.paid_at >= '2023-10-01';

-- fct_vintage_collections
select l.vintage, l.risk_band, p.paid_month, sum(p.amount) as collected
from settled_payments p join dim_loans l using (loan_id) group by 1, 2, 3;

-- fct_dealer_days
select l.region, p.paid_on, sum(p.usd_amount) as collected
from fct_recent_payments p join dim_loans l using (loan_id) group by 1, 2;

-- mart_dealers
select l.dealer_code, count(*) as loan_count, sum(p.total_paid) as total_paid,
    count(*) filter (where s.new_status = 'delinquent') as delinquent_count
from dim_loans l left join int_loan_payments p using (loan_id)
left join int_latest_status s using (loan_id) group by 1;
