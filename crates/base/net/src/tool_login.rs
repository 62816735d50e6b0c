//! How commands and health checks log in to PostgreSQL, whatever the password of their role is.

pub const TOOL_ROLE: &str = "postgres";
/// It makes the server expect [`derive_tool_password`]. An appended OID selects the database.
pub const TOOL_APPLICATION_NAME: &str = "lakeshared-internal:";
/// Appended instead of an OID, it lets the server select a database that accepts connections.
pub const ANY_DATABASE_SUFFIX: &str = "any";
/// They override the server's, the database's and the role's defaults, which could otherwise run a
/// user's code as the superuser, or make a command fail.
pub const SESSION_OPTIONS: &str = "\
    --lakeshared.run_functions_as_owner=on --event_triggers=off --local_preload_libraries= \
    --role=none --lakeshared.as_of= --lakeshared.columnar=off --exit_on_error=off \
    --default_transaction_isolation=read\\ committed --default_transaction_read_only=off \
    --standard_conforming_strings=on --statement_timeout=0 --lock_timeout=0 \
    --transaction_timeout=0 --idle_in_transaction_session_timeout=0 --idle_session_timeout=0";

pub fn derive_tool_password(cluster_secret: &str) -> String {
    let key = blake3::derive_key("lakeshared tool password 1", cluster_secret.as_bytes());
    blake3::Hash::from_bytes(key).to_string()
}
