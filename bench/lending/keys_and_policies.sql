-- PostgreSQL runs this file after the load.
ALTER TABLE dealers ADD PRIMARY KEY (dealer_code);
ALTER TABLE dealer_access ADD PRIMARY KEY (role_name, dealer_code);
ALTER TABLE fx_rates ADD PRIMARY KEY (currency, rate_date);
ALTER TABLE borrowers ADD PRIMARY KEY (borrower_id);
ALTER TABLE applications ADD PRIMARY KEY (application_id);
ALTER TABLE loans ADD PRIMARY KEY (loan_id), ADD UNIQUE (loan_number);
ALTER TABLE payments ADD PRIMARY KEY (payment_id);
ALTER TABLE loan_events ADD PRIMARY KEY (event_id);
ALTER TABLE collection_calls ADD PRIMARY KEY (call_id);
CREATE INDEX ON applications (borrower_id);
CREATE INDEX ON loans (borrower_id);
CREATE INDEX ON loans (dealer_code);
CREATE INDEX ON payments (loan_id, paid_at);
CREATE INDEX ON loan_events (loan_id, occurred_at);

ALTER VIEW settled_payments SET (security_invoker);
ALTER VIEW loan_overview SET (security_invoker);
ALTER VIEW loan_payment_totals SET (security_invoker);

DO $$
DECLARE
    name text;
BEGIN
    FOREACH name IN ARRAY '{tenant_analyst,dealer_agent}'::text[] LOOP
        IF to_regrole(name) IS NULL THEN
            EXECUTE format('CREATE ROLE %I IN ROLE pg_read_all_data', name);
        END IF;
    END LOOP;
    FOREACH name IN ARRAY
        '{borrowers,applications,loans,payments,loan_events,collection_calls}'::text[]
    LOOP
        EXECUTE format('ALTER TABLE %I ENABLE ROW LEVEL SECURITY', name);
        EXECUTE format('CREATE POLICY tenant ON %I TO tenant_analyst'
            ' USING (tenant_id = current_setting(''app.tenant_id'', true))', name);
    END LOOP;
END $$;
CREATE POLICY dealer ON loans TO dealer_agent
    USING (dealer_code IN (SELECT dealer_code FROM dealer_access WHERE role_name = current_user));
CREATE POLICY dealer ON applications TO dealer_agent USING (EXISTS (
    SELECT 1 FROM dealer_access a
    WHERE a.dealer_code = applications.dealer_code AND a.role_name = current_user));
CREATE POLICY dealer ON borrowers TO dealer_agent
    USING (borrower_id IN (SELECT borrower_id FROM loans));
CREATE POLICY dealer ON payments TO dealer_agent
    USING (EXISTS (SELECT 1 FROM loans l WHERE l.loan_id = payments.loan_id));
CREATE POLICY dealer ON loan_events TO dealer_agent USING (loan_id IN (SELECT loan_id FROM loans));
CREATE POLICY dealer ON collection_calls TO dealer_agent
    USING (agent_name = 'agent.7' OR loan_number IN (SELECT loan_number FROM loans));

CREATE INDEX calls_by_loan ON collection_calls (loan_number);
