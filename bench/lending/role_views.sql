-- Each role's row policies as plain views, in a schema of the role's name. DuckDB, which has no
-- policies, reads them, and so does the measurement of what the policies cost.
CREATE SCHEMA tenant_analyst;
CREATE VIEW tenant_analyst.borrowers AS
    SELECT * FROM public.borrowers WHERE tenant_id = 'tenant-0';
CREATE VIEW tenant_analyst.applications AS
    SELECT * FROM public.applications WHERE tenant_id = 'tenant-0';
CREATE VIEW tenant_analyst.loans AS SELECT * FROM public.loans WHERE tenant_id = 'tenant-0';
CREATE VIEW tenant_analyst.payments AS SELECT * FROM public.payments WHERE tenant_id = 'tenant-0';
CREATE VIEW tenant_analyst.loan_events AS
    SELECT * FROM public.loan_events WHERE tenant_id = 'tenant-0';
CREATE VIEW tenant_analyst.collection_calls AS
    SELECT * FROM public.collection_calls WHERE tenant_id = 'tenant-0';

CREATE SCHEMA dealer_agent;
CREATE VIEW dealer_agent.loans AS SELECT * FROM public.loans WHERE dealer_code IN (
    SELECT dealer_code FROM public.dealer_access WHERE role_name = 'dealer_agent');
CREATE VIEW dealer_agent.applications AS SELECT * FROM public.applications WHERE dealer_code IN (
    SELECT dealer_code FROM public.dealer_access WHERE role_name = 'dealer_agent');
CREATE VIEW dealer_agent.borrowers AS SELECT * FROM public.borrowers
    WHERE borrower_id IN (SELECT borrower_id FROM dealer_agent.loans);
CREATE VIEW dealer_agent.payments AS SELECT * FROM public.payments
    WHERE loan_id IN (SELECT loan_id FROM dealer_agent.loans);
CREATE VIEW dealer_agent.loan_events AS SELECT * FROM public.loan_events
    WHERE loan_id IN (SELECT loan_id FROM dealer_agent.loans);
CREATE VIEW dealer_agent.collection_calls AS SELECT * FROM public.collection_calls
    WHERE agent_name = 'agent.7' OR loan_number IN (SELECT loan_number FROM dealer_agent.loans);
