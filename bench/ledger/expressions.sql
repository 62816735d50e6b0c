-- plain_sum
SELECT state, sum(balance) FROM loans GROUP BY 1 ORDER BY 1;

-- capped_balance
SELECT state, sum(least(balance, 25000)) FROM loans GROUP BY 1 ORDER BY 1;

-- monthly_interest
SELECT state, sum(balance * apr / 1200) FROM loans GROUP BY 1 ORDER BY 1;

-- daily_interest
SELECT state, sum(round(balance * apr / 36500, 2)) FROM loans GROUP BY 1 ORDER BY 1;

-- average_ratio
SELECT state, avg(balance / nullif(principal, 0)) FROM loans GROUP BY 1 ORDER BY 1;

-- ratio_filter
SELECT count(*) FROM loans WHERE balance / principal > 0.8;

-- float_cast
SELECT state, sum(balance::float8) FROM loans GROUP BY 1 ORDER BY 1;

-- balance_bands
SELECT floor(balance / 5000), count(*) FROM loans GROUP BY 1 ORDER BY 1;

-- mixed_scales
SELECT channel, sum(amount) FROM mixed_scales GROUP BY 1 ORDER BY 1;

-- formatted_month
SELECT to_char(paid_at, 'YYYY-MM'), sum(amount) FROM payments GROUP BY 1 ORDER BY 1;

-- formatted_month_in_duckdb
SELECT strftime(paid_at::timestamp, '%Y-%m'), sum(amount) FROM payments GROUP BY 1 ORDER BY 1;

-- median
SELECT state, percentile_cont(0.5) WITHIN GROUP (ORDER BY balance) FROM loans GROUP BY 1 ORDER BY 1;

-- median_in_duckdb
SELECT state, quantile_cont(balance::float8, 0.5) FROM loans GROUP BY 1 ORDER BY 1;

-- toasted_text
SELECT count(*) FROM notes WHERE note LIKE '%abc12%';

-- correlation
SELECT state, corr(credit_score, days_past_due) FROM loans GROUP BY 1 ORDER BY 1;

-- compound_rate
SELECT state, sum(power(1 + apr::float8 / 1200, 12)) FROM loans GROUP BY 1 ORDER BY 1;

-- loan_age
SELECT extract(year FROM age(originated_on)), count(*) FROM loans GROUP BY 1 ORDER BY 1;

-- date_bins
SELECT date_bin('15 days', paid_at, '2024-01-01')::date, sum(amount) FROM payments GROUP BY 1 ORDER BY 1;

-- date_bins_in_duckdb
SELECT time_bucket(interval '15 days', paid_at, timestamptz '2024-01-01')::date, sum(amount)
FROM payments GROUP BY 1 ORDER BY 1;

-- concatenated_key
SELECT concat(state, '-', status), count(*) FROM loans GROUP BY 1 ORDER BY 1;

-- percentile_array
SELECT state, percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY balance) FROM loans GROUP BY 1 ORDER BY 1;

-- percentile_array_in_duckdb
SELECT state, quantile_cont(balance::float8, [0.5, 0.9]) FROM loans GROUP BY 1 ORDER BY 1;

-- range_buckets
SELECT label, sum(balance)
FROM loans JOIN (VALUES (0, 29, 'early'), (30, 999, 'late')) buckets (low, high, label)
  ON days_past_due BETWEEN low AND high GROUP BY 1 ORDER BY 1;
