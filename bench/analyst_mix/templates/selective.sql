-- name: payoff_quote
-- class: selective
SELECT l.loan_id, l.balance, round(l.balance * l.apr / 36500, 2) AS daily_interest,
       count(p.payment_id) AS payment_count, coalesce(sum(p.amount), 0) AS paid, max(p.paid_at) AS last_paid_at
FROM loans l LEFT JOIN payments p USING (loan_id)
WHERE l.loan_id = {loan_id} GROUP BY l.loan_id, l.balance, l.apr;

-- name: payment_history
-- class: selective
SELECT payment_id, paid_at, amount, channel FROM payments
WHERE loan_id = {loan_id} ORDER BY paid_at DESC, payment_id LIMIT 12;

-- name: dealer_exposure
-- class: selective
SELECT status, count(*) AS loan_count, sum(balance) AS balance, avg(credit_score) AS credit_score
FROM loans WHERE dealer_id = {dealer_id} AND state IN ('{state}', '{other_state}') GROUP BY 1 ORDER BY 1;

-- name: dealer_call_list
-- class: selective
SELECT loan_id, balance, days_past_due FROM loans
WHERE dealer_id = {dealer_id} AND days_past_due >= {days_past_due} ORDER BY balance DESC, loan_id LIMIT 25;

-- name: weekly_originations
-- class: selective
SELECT state, count(*) AS loan_count, sum(principal) AS principal, round(avg(apr), 3) AS apr
FROM loans WHERE originated_on BETWEEN DATE '{origination_day}' AND DATE '{origination_day}' + 6
GROUP BY 1 ORDER BY 1;

-- name: daily_cash
-- class: selective
SELECT channel, count(*) AS payment_count, sum(amount) AS collected, max(amount) AS largest
FROM payments WHERE paid_at >= '{payment_day}' AND paid_at < TIMESTAMPTZ '{payment_day}' + INTERVAL '1 day'
GROUP BY 1 ORDER BY 1;

-- name: hourly_cash
-- class: selective
SELECT extract(hour FROM paid_at) AS hour_of_day, count(*) AS payment_count, sum(amount) AS collected
FROM payments WHERE paid_at >= DATE '{payment_day}' AND paid_at < DATE '{payment_day}' + 1
GROUP BY 1 ORDER BY 1;

-- name: large_payments
-- class: selective
SELECT payment_id, loan_id, amount FROM payments
WHERE paid_at >= '{payment_day}' AND paid_at < TIMESTAMPTZ '{payment_day}' + INTERVAL '3 days' AND amount > 940
ORDER BY amount DESC, payment_id LIMIT 100;

-- name: subprime_funding_by_region
-- class: selective
SELECT d.region, count(*) AS loan_count, sum(l.principal) AS principal
FROM loans l JOIN dealers d USING (dealer_id)
WHERE l.originated_on = '{origination_day}' AND (l.credit_score < {credit_score} OR l.credit_score IS NULL)
GROUP BY 1 ORDER BY 1;
