-- PostgreSQL and DuckDB both run this file.
CREATE TYPE dealer_tier AS ENUM ('bronze', 'silver', 'gold', 'platinum');
CREATE TYPE sales_channel AS ENUM ('dealer', 'web', 'mobile', 'broker', 'branch');
CREATE TYPE credit_decision AS ENUM ('pending', 'declined', 'withdrawn', 'approved');
CREATE TYPE loan_status AS ENUM ('current', 'paid_off', 'delinquent', 'defaulted', 'charged_off');
CREATE TYPE payment_method AS ENUM ('ach', 'card', 'check', 'wire', 'cash');

CREATE TABLE dealers (
    dealer_code text NOT NULL, tenant_id text NOT NULL, parent_code text, name text NOT NULL,
    state char(2), region text, tier dealer_tier, onboarded_on date, tags text[]);
CREATE TABLE dealer_access (role_name text NOT NULL, dealer_code text NOT NULL);
CREATE TABLE fx_rates (currency char(3) NOT NULL, rate_date date NOT NULL, usd_rate numeric(12, 6));
CREATE TABLE borrowers (
    borrower_id uuid NOT NULL, tenant_id text NOT NULL, first_name varchar(80),
    last_name varchar(80), email varchar(200), phone text, birth_date date, state char(2),
    postal_code text, annual_income numeric(12, 2), credit_score smallint, profile jsonb,
    created_at timestamptz NOT NULL);
CREATE TABLE applications (
    application_id uuid NOT NULL, borrower_id uuid NOT NULL, dealer_code text,
    tenant_id text NOT NULL, channel sales_channel, decision credit_decision,
    submitted_at timestamptz NOT NULL, decided_at timestamptz, requested_amount numeric(12, 2),
    risk_score float8, decline_reasons text[], bureau_report jsonb);
CREATE TABLE loans (
    loan_id uuid NOT NULL, loan_number text NOT NULL, application_id uuid,
    borrower_id uuid NOT NULL, dealer_code text NOT NULL, tenant_id text NOT NULL,
    product varchar(30), status loan_status NOT NULL, principal numeric(12, 2) NOT NULL,
    apr numeric(6, 4), term_months int, originated_on date NOT NULL, closed_on date,
    balance numeric(12, 2), days_past_due int, collateral jsonb, updated_at timestamptz);
CREATE TABLE payments (
    payment_id bigint NOT NULL, loan_id uuid NOT NULL, tenant_id text NOT NULL,
    paid_at timestamptz NOT NULL, due_on date, amount numeric(12, 2) NOT NULL,
    principal_part numeric(12, 2), interest_part numeric(12, 2), currency char(3),
    method payment_method, status text NOT NULL, reference text, metadata jsonb);
CREATE TABLE loan_events (
    event_id bigint NOT NULL, loan_id uuid NOT NULL, tenant_id text NOT NULL,
    event_type text NOT NULL, actor text, occurred_at timestamptz NOT NULL, payload jsonb);
CREATE TABLE collection_calls (
    call_id bigint NOT NULL, loan_number text NOT NULL, tenant_id text NOT NULL, agent_name text,
    started_at timestamp NOT NULL, duration interval, outcome text,
    promised_amount numeric(12, 2), notes text);
