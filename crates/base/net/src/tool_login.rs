//! How commands and health checks log in to PostgreSQL, whatever the password of their role is.

pub const TOOL_ROLE: &str = "postgres";
/// It makes the server expect [`derive_tool_password`]. An appended OID selects the database.
pub const TOOL_APPLICATION_NAME: &str = "lakeshared-internal:";
/// Appended instead of an OID, it lets the server select a database that accepts connections.
pub const ANY_DATABASE_SUFFIX: &str = "any";

pub fn derive_tool_password(cluster_secret: &str) -> String {
    let key = blake3::derive_key("lakeshared tool password 1", cluster_secret.as_bytes());
    blake3::Hash::from_bytes(key).to_string()
}
