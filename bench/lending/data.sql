-- DuckDB generates the rows. `draw(n, salt)` is uniform from 0 to 1, and depends on nothing else.
CREATE MACRO draw(n, salt) AS hash(n::bigint * 1009 + salt) % 1000003 / 1000003.0;
CREATE MACRO draw_integer(n, salt, size) AS floor(draw(n, salt) * size)::int;
-- A few values are far more frequent than the rest.
CREATE MACRO draw_skewed(n, salt, size) AS floor(pow(draw(n, salt), 3) * size)::int;
CREATE MACRO draw_label(n, salt, labels) AS labels[1 + draw_skewed(n, salt, len(labels))];
CREATE MACRO draw_amount(n, salt, size) AS (draw_skewed(n, salt, size * 100) / 100)::numeric(12, 2);

CREATE MACRO scale_count(factor) AS (getvariable('loan_count') * factor)::bigint;
CREATE MACRO make_key(prefix, n) AS md5(prefix || n)::uuid;
CREATE MACRO make_dealer_code(n) AS 'DLR-' || lpad(n::text, 5, '0');
CREATE MACRO make_loan_number(n) AS 'LN-' || lpad(n::text, 10, '0');
-- Row `n` of `row_count`, in the three years from 2022.
CREATE MACRO make_time(n, row_count) AS
    timestamptz '2022-01-01' + to_seconds(n::bigint * 94694000 // row_count);
CREATE MACRO draw_state(n) AS
    draw_label(n, 90, ['CA', 'TX', 'FL', 'NY', 'IL', 'OH', 'GA', 'WA', 'AZ', 'CO', 'OR', 'NV']);
CREATE MACRO draw_tenant(borrower) AS 'tenant-' || draw_skewed(borrower, 91, 12);
CREATE MACRO draw_borrower(loan) AS draw_integer(loan, 92, scale_count(0.7));
CREATE MACRO draw_dealer(loan) AS make_dealer_code(draw_skewed(loan, 93, 1500));
-- A loan that was originated before row `n` of a table with `factor` rows for each loan.
CREATE MACRO draw_loan(n, salt, factor) AS floor(pow(draw(n, salt), 0.6) * n / factor)::int;

INSERT INTO dealers SELECT make_dealer_code(n), 'tenant-' || n % 12,
    CASE WHEN n >= 10 THEN make_dealer_code(n // 10) END,
    draw_label(n, 1, ['Summit', 'Metro', 'Valley', 'Coastal']) || ' Motors ' || n, draw_state(n),
    ['West', 'South', 'Midwest', 'Northeast', 'Mountain'][1 + n % 5],
    draw_label(n, 2, ['bronze', 'silver', 'gold', 'platinum']),
    date '2018-01-01' + draw_integer(n, 3, 1400),
    ['franchise', 'used', 'ev', 'luxury', 'fleet'][1 + n % 4:2 + n % 5]
FROM range(1500) AS series (n);

INSERT INTO dealer_access
SELECT CASE WHEN n % 4 = 1 THEN 'dealer_agent' ELSE 'agent_' || n % 40 END, make_dealer_code(n)
FROM range(1500) AS series (n);

INSERT INTO fx_rates SELECT currency, date '2022-01-01' + n::int,
    CASE WHEN currency = 'USD' THEN 1 ELSE rate * (0.95 + draw(n, 1) / 10) END
FROM range(1096) AS series (n),
    (VALUES ('USD', 1), ('CAD', 0.75), ('MXN', 0.055), ('EUR', 1.08)) AS rates (currency, rate);

INSERT INTO borrowers SELECT make_key('b', n), draw_tenant(n),
    draw_label(n, 1, ['Maria', 'James', 'Wei', 'Aisha', 'José', 'Olga', 'Noah', 'Priya']),
    draw_label(n, 2, ['Garcia', 'Smith', 'Nguyen', 'O''Neil', 'Müller']) || draw_skewed(n, 3, 9000),
    CASE WHEN draw(n, 4) < 0.02 THEN ' User' || n // 2 ELSE 'user' || n END || '@'
        || draw_label(n, 5, ['example.com', 'example.org', 'mail.example.net', 'Example.COM']),
    CASE WHEN draw(n, 6) < 0.9 THEN printf('(%03d) 555-%04d', 200 + draw_skewed(n, 7, 700), n % 10000) END,
    date '1950-01-01' + draw_integer(n, 8, 19000), draw_state(n),
    lpad(draw_skewed(n, 9, 30000)::text, 5, '0'),
    CASE WHEN draw(n, 10) < 0.95 THEN 22000 + draw_amount(n, 11, 250000) END,
    CASE WHEN draw(n, 12) < 0.97 THEN 520 + draw_integer(n, 13, 330) END,
    json_object(
        'employment', json_object(
            'type', draw_label(n, 14, ['salaried', 'hourly', 'self_employed', 'retired']),
            'years', draw_skewed(n, 15, 30)),
        'language', draw_label(n, 16, ['en', 'es', 'zh']), 'marketing_opt_in', draw(n, 17) < 0.4,
        'flags', ['veteran', 'homeowner', 'first_time', 'cosigner'][1 + n % 4:n % 5]),
    make_time(n, scale_count(0.7)) - interval '3 years'
FROM range(scale_count(0.7)) AS series (n);

-- Application `2 * n` is that of loan `n`.
INSERT INTO applications SELECT make_key('a', n), make_key('b', borrower), draw_dealer(n // 2),
    draw_tenant(borrower), draw_label(n, 1, ['dealer', 'web', 'mobile', 'broker', 'branch']),
    decision, make_time(n, scale_count(2)),
    CASE WHEN decision <> 'pending'
        THEN make_time(n, scale_count(2)) + to_seconds(20 + draw_skewed(n, 3, 300000)) END,
    4000 + draw_amount(n, 4, 70000), draw(n, 5),
    CASE WHEN decision = 'declined'
        THEN ['low_score', 'high_dti', 'thin_file', 'fraud', 'income'][1 + n % 3:3 + n % 7 // 3] END,
    json_object('bureau', draw_label(n, 6, ['north', 'east', 'west']),
        'score', 500 + draw_integer(n, 7, 350), 'dti', round(draw(n, 8) * 0.6, 3),
        'inquiries', draw_skewed(n, 9, 12),
        'tradelines', [
            {'kind': 'card', 'balance': draw_skewed(n, 10, 20000), 'late': draw(n, 11) < 0.1},
            {'kind': 'auto', 'balance': draw_skewed(n, 12, 40000), 'late': draw(n, 13) < 0.05},
            {'kind': 'mortgage', 'balance': draw_skewed(n, 14, 600000), 'late': false}
        ][:draw_integer(n, 15, 4)])
FROM (
    SELECT n, draw_borrower(n // 2 + n % 2 * scale_count(1)) AS borrower,
        CASE WHEN n % 2 = 0 THEN 'approved'
            ELSE draw_label(n, 2, ['declined', 'withdrawn', 'approved', 'pending']) END AS decision
    FROM range(scale_count(2)) AS series (n));

INSERT INTO loans SELECT make_key('l', n), make_loan_number(n), make_key('a', 2 * n),
    make_key('b', draw_borrower(n)), draw_dealer(n), draw_tenant(draw_borrower(n)),
    draw_label(n, 1, ['used_auto', 'new_auto', 'refinance', 'motorcycle', 'lease_buyout']),
    status, principal, 0.029 + draw_integer(n, 4, 190) / 1000, 24 + 12 * draw_integer(n, 5, 6),
    originated_on,
    CASE WHEN status IN ('paid_off', 'charged_off') THEN originated_on + draw_integer(n, 6, 900) END,
    CASE WHEN status = 'paid_off' THEN 0 ELSE principal * draw(n, 7) END,
    CASE WHEN status IN ('current', 'paid_off') THEN 0 ELSE 1 + draw_skewed(n, 8, 180) END,
    json_object('vin', upper(md5(n::text)[:17]), 'year', 2024 - draw_skewed(n, 9, 15),
        'make', draw_label(n, 10, ['Aster', 'Boreal', 'Corvid', 'Delta', 'Ember', 'Fjord']),
        'value', round(principal * (0.8 + draw(n, 11) * 0.6)), 'electric', draw(n, 12) < 0.1),
    timestamptz '2025-01-01' - to_seconds(draw_skewed(n, 13, 30000000))
FROM (
    SELECT n, 4000 + draw_amount(n, 3, 70000) AS principal,
        draw_label(n, 2, ['current', 'paid_off', 'delinquent', 'defaulted', 'charged_off']) AS status,
        make_time(n, scale_count(1))::date AS originated_on
    FROM range(scale_count(1)) AS series (n));

INSERT INTO payments SELECT n, make_key('l', loan), draw_tenant(draw_borrower(loan)), paid_at,
    paid_at::date + 5 - draw_skewed(n, 2, 60), amount, amount - interest, interest,
    CASE WHEN draw(loan, 20) < 0.8 THEN 'USD' ELSE draw_label(loan, 21, ['CAD', 'MXN', 'EUR']) END,
    draw_label(n, 5, ['ach', 'card', 'check', 'wire', 'cash']), status,
    'PAY-' || year(paid_at) || '-' || upper(md5((n - (draw(n, 7) < 0.001)::int)::text)[:10]),
    json_merge_patch('{}', json_object(
        'processor', draw_label(n, 8, ['atlas', 'beacon', 'cobalt']), 'autopay', draw(n, 9) < 0.6,
        'return_code', CASE WHEN status = 'returned' THEN 'R0' || 1 + draw_skewed(n, 10, 9) END,
        'fees', CASE WHEN draw(n, 11) < 0.15 THEN [
            {'type': 'late', 'amount': 5 + draw_skewed(n, 12, 40)},
            {'type': 'convenience', 'amount': 3}][:1 + n % 2] END))
FROM (
    SELECT n, draw_loan(n, 1, 15) AS loan, make_time(n, scale_count(15)) AS paid_at,
        90 + draw_amount(n, 3, 1800) AS amount,
        (amount * draw(n, 4) * 0.4)::numeric(12, 2) AS interest,
        CASE WHEN draw(n, 6) < 0.92 THEN 'settled'
            ELSE draw_label(n, 13, ['returned', 'pending', 'reversed']) END AS status
    FROM range(scale_count(15)) AS series (n));

INSERT INTO loan_events SELECT n, make_key('l', loan), draw_tenant(draw_borrower(loan)), event_type,
    CASE WHEN draw(n, 3) < 0.7 THEN 'system' ELSE 'user:' || draw_skewed(n, 4, 400) END,
    make_time(n, scale_count(5)),
    CASE event_type
        WHEN 'notice_sent' THEN json_object('channel', draw_label(n, 5, ['email', 'sms', 'mail']),
            'template', 'reminder_v' || draw_skewed(n, 6, 9), 'opened', draw(n, 7) < 0.3)
        WHEN 'status_changed' THEN json_object(
            'from', draw_label(n, 5, ['current', 'delinquent', 'defaulted']),
            'to', draw_label(n, 6, ['delinquent', 'current', 'paid_off', 'defaulted']))
        WHEN 'login' THEN json_object('ip', '10.' || n % 7 || '.' || loan % 250 || '.' || n % 251,
            'device', json_object('os', draw_label(n, 5, ['ios', 'android', 'web']),
                'version', '4.' || draw_skewed(n, 6, 20) || '.' || n % 3))
        ELSE json_object('amount', draw_amount(n, 5, 300),
            'reason', draw_label(n, 6, ['late', 'hardship', 'goodwill', 'error'])) END
FROM (
    SELECT n, draw_loan(n, 31, 5) AS loan, draw_label(n, 2,
        ['notice_sent', 'login', 'status_changed', 'fee_assessed', 'fee_waived']) AS event_type
    FROM range(scale_count(5)) AS series (n));

INSERT INTO collection_calls SELECT n, make_loan_number(loan), draw_tenant(draw_borrower(loan)),
    'agent.' || draw_integer(n, 2, 120), make_time(n, scale_count(2))::timestamp,
    to_seconds(10 + draw_skewed(n, 3, 1500)), outcome,
    CASE WHEN outcome = 'promise' THEN 50 + draw_amount(n, 5, 900) END,
    CASE WHEN outcome <> 'no_answer' THEN draw_label(n, 6, ['Left a message', 'Will pay on Friday',
        'Customer lost job, asks about HARDSHIP plan', 'disputes the late fee',
        'Mentioned bankruptcy attorney']) || '; ticket #' || draw_integer(n, 7, 90000) END
FROM (
    SELECT n, draw_loan(n, 41, 2) AS loan, draw_label(n, 4,
        ['no_answer', 'voicemail', 'promise', 'refused', 'wrong_number']) AS outcome
    FROM range(scale_count(2)) AS series (n));
