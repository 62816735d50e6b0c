-- plain_sum
SELECT state, sum(balance) FROM loans GROUP BY 1;

-- monthly_interest
SELECT state, sum(balance * apr / 1200) FROM loans GROUP BY 1;

-- average_ratio
SELECT state, avg(balance / nullif(principal, 0)) FROM loans GROUP BY 1;

-- chained_division
SELECT state, sum(balance * (apr / 100) / 365) FROM loans GROUP BY 1;

-- excess_spread
SELECT state, sum(balance * (apr - 6.5) / 100 / 12) FROM loans GROUP BY 1;

-- product_of_ratios
SELECT state, sum((balance / principal) * (apr / 100)) FROM loans GROUP BY 1;

-- ratio_of_ratios
SELECT state, avg((balance / principal) / (apr / 100)) FROM loans GROUP BY 1;

-- ratio_deviation
SELECT state, stddev(balance / principal) FROM loans GROUP BY 1;

-- ratio_range
SELECT state, min(balance / apr), max(balance / apr) FROM loans GROUP BY 1;

-- quotient_key
SELECT days_past_due / 30.0, count(*) FROM loans GROUP BY 1;

-- distinct_quotients
SELECT count(DISTINCT apr / 12) FROM loans;

-- top_ratios
SELECT loan_id, balance / apr FROM loans ORDER BY 2 DESC, 1 LIMIT 10;

-- median_ratio
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY balance / apr) FROM loans;

-- weighted_rate
SELECT state, sum(balance * apr) / nullif(sum(balance), 0) FROM loans GROUP BY 1;

-- weighted_age
SELECT state, sum(balance * (date '2027-01-01' - originated_on) / 365.25) / sum(balance) FROM loans GROUP BY 1;

-- weighted_variance
SELECT state, sum(balance * (apr - 14) ^ 2) / sum(balance) FROM loans GROUP BY 1;

-- concentration_index
SELECT state, sum(power(balance / 1000000, 2)) FROM loans GROUP BY 1;

-- level_payment
SELECT state, sum(principal * (apr / 1200) / (1 - power(1 + apr / 1200, -60))) FROM loans GROUP BY 1;

-- rounded_payment
SELECT state, sum(round(principal * apr / 1200 * (1 + apr / 1200) ^ 60 / ((1 + apr / 1200) ^ 60 - 1), 2))
FROM loans GROUP BY 1;

-- float_payment
SELECT state, sum(round((principal * (apr::float8 / 1200) / (1 - power(1 + apr::float8 / 1200, -60)))::numeric, 2))
FROM loans GROUP BY 1;

-- effective_rate
SELECT state, avg(power(1 + apr / 100 / 12, 12) - 1) FROM loans GROUP BY 1;

-- compounded_arrears
SELECT state, sum(balance * power(1 + apr / 36500, days_past_due)) FROM loans GROUP BY 1;

-- present_value
SELECT state, sum(balance / power(1.05, (date '2027-01-01' - originated_on) / 365.0)) FROM loans GROUP BY 1;

-- discounted_month
SELECT state, sum(balance / (1 + apr / 1200)) FROM loans GROUP BY 1;

-- continuous_discount
SELECT state, sum(balance * exp(-apr / 100)) FROM loans GROUP BY 1;

-- geometric_mean
SELECT state, exp(avg(ln(principal))) FROM loans GROUP BY 1;

-- root_exposure
SELECT state, sum(sqrt(principal)) FROM loans GROUP BY 1;

-- accrued_interest
SELECT state, sum(balance * apr / 100 * days_past_due / 360) FROM loans GROUP BY 1;

-- expected_loss
SELECT state, sum(balance * (850 - coalesce(credit_score, 600)) / 550.0 * 0.45) FROM loans GROUP BY 1;

-- tiered_reserve
SELECT state, sum(CASE WHEN days_past_due >= 90 THEN balance / 2 WHEN days_past_due >= 30 THEN balance / 10
                       ELSE balance * 0.01 END) FROM loans GROUP BY 1;

-- guarded_ratio
SELECT state, avg(CASE WHEN principal > 0 THEN 100 * balance / principal ELSE 0 END) FROM loans GROUP BY 1;

-- percent_repaid
SELECT state, avg(round(100.0 * (principal - balance) / nullif(principal, 0), 1)) FROM loans GROUP BY 1;

-- percent_complement
SELECT state, avg(round((1 - balance / principal) * 100, 2)) FROM loans GROUP BY 1;

-- capped_fee
SELECT state, sum(least(greatest(balance * apr / 1200 * 0.05, 15), 50)) FROM loans GROUP BY 1;

-- defaulted_ratio
SELECT state, sum(coalesce(balance / nullif(days_past_due, 0), 0)) FROM loans GROUP BY 1;

-- absolute_deviation
SELECT state, avg(abs(apr / 14 - 1)) FROM loans GROUP BY 1;

-- delinquent_share
SELECT state, 100.0 * count(*) FILTER (WHERE days_past_due > 30) / count(*), avg((days_past_due > 0)::int)
FROM loans GROUP BY 1;

-- ratio_bands
SELECT width_bucket(balance / 65000, 0, 1, 10), count(*) FROM loans GROUP BY 1;

-- percent_bands
SELECT floor(balance / principal * 10) * 10, count(*) FROM loans GROUP BY 1;

-- quarter_point_rates
SELECT round(apr * 4) / 4, sum(balance) FROM loans GROUP BY 1;

-- months_on_book
SELECT (2027 - extract(year FROM originated_on)) * 12 - extract(month FROM originated_on), sum(balance)
FROM loans GROUP BY 1;

-- years_since_origination
SELECT state, avg(extract(epoch FROM timestamp '2027-01-01' - originated_on) / 86400 / 365.25) FROM loans GROUP BY 1;

-- round_amounts
SELECT state, count(*) FILTER (WHERE principal % 100 = 0), sum(div(principal, 1000)), sum(sign(balance - 30000))
FROM loans GROUP BY 1;

-- vintage_yield
SELECT date_trunc('quarter', originated_on)::date, count(*), sum(balance * apr) / nullif(sum(balance), 0),
       sum(balance * (apr - 6.5) / 100 / 12), avg(credit_score),
       sum(CASE WHEN days_past_due >= 30 THEN balance ELSE 0 END) / nullif(sum(principal), 0)
FROM loans WHERE state NOT IN ('CA', 'TX') GROUP BY 1;
