-- PostgreSQL runs this file once, and DuckDB once in the schema of each role.
CREATE VIEW settled_payments AS
    SELECT payment_id, loan_id, paid_at, paid_at::date AS paid_on, due_on,
        date_trunc('month', paid_at)::date AS paid_month, amount, principal_part, interest_part,
        currency, method, greatest(paid_at::date - due_on, 0) AS days_late,
        metadata->>'processor' AS processor
    FROM payments WHERE status = 'settled';
CREATE VIEW loan_overview AS
    SELECT l.loan_id, l.loan_number, l.borrower_id, l.product, l.status, l.principal, l.balance,
        l.apr, l.term_months, l.originated_on, l.days_past_due,
        date_trunc('quarter', l.originated_on)::date AS vintage,
        CASE WHEN l.days_past_due = 0 THEN 'current' WHEN l.days_past_due <= 30 THEN '1-30'
            WHEN l.days_past_due <= 60 THEN '31-60' WHEN l.days_past_due <= 90 THEN '61-90'
            ELSE '90+' END AS delinquency_bucket,
        CASE WHEN b.credit_score >= 740 THEN 'prime' WHEN b.credit_score >= 640 THEN 'near prime'
            WHEN b.credit_score IS NULL THEN 'unscored' ELSE 'subprime' END AS risk_band,
        b.first_name || ' ' || b.last_name AS borrower_name, b.state, b.annual_income,
        d.dealer_code, d.name AS dealer_name, d.region, d.tier
    FROM loans l JOIN borrowers b ON b.borrower_id = l.borrower_id
    LEFT JOIN dealers d ON d.dealer_code = l.dealer_code;
CREATE VIEW loan_payment_totals AS
    SELECT loan_id, count(*) AS payment_count, sum(amount) AS total_paid,
        max(paid_at) AS last_paid_at, max(days_late) AS max_days_late
    FROM settled_payments GROUP BY loan_id;
