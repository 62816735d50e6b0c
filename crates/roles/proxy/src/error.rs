//! The errors that end a client's connection.

use std::borrow::Cow;

use bytes::BytesMut;

use crate::channel::{Message, write_message};

pub(crate) const PROTOCOL_VIOLATION: &str = "08P01";
pub(crate) const CONNECTION_FAILURE: &str = "08006";
pub(crate) const UNKNOWN_OUTCOME: &str = "08007";
pub(crate) const INVALID_AUTHORIZATION: &str = "28000";
pub(crate) const CANNOT_CONNECT_NOW: &str = "57P03";
pub(crate) const TOO_MANY_CONNECTIONS: &str = "53300";

#[derive(Debug, thiserror::Error)]
pub(crate) enum ProxyError {
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// An SQLSTATE and a message, from the proxy or from a server.
    #[error("{1}")]
    Sql(String, String),
}

pub(crate) type Result<T> = std::result::Result<T, ProxyError>;

pub(crate) fn build_error(sqlstate: &str, message: impl Into<String>) -> ProxyError {
    ProxyError::Sql(sqlstate.to_owned(), message.into())
}

pub(crate) fn build_protocol_error(subject: &str) -> ProxyError {
    build_error(PROTOCOL_VIOLATION, format!("invalid {subject}"))
}

/// `message` is an ErrorResponse.
fn find_field<'a>(message: &'a Message, code: &[u8]) -> Cow<'a, str> {
    let mut fields = message.get_body().split(|&byte| byte == 0);
    let field = fields.find_map(|field| field.strip_prefix(code));
    String::from_utf8_lossy(field.unwrap_or_default())
}

/// Returns whether the server closes the connection after `message`.
pub(crate) fn is_fatal_error(message: &Message) -> bool {
    message.get_type() == b'E' && find_field(message, b"V") == "FATAL"
}

impl ProxyError {
    /// `message` is an ErrorResponse.
    pub(crate) fn from_response(message: &Message) -> ProxyError {
        build_error(&find_field(message, b"C"), find_field(message, b"M"))
    }

    /// Returns whether a later attempt to get a server connection can succeed.
    pub(crate) fn is_transient(&self) -> bool {
        match self {
            ProxyError::Io(_) => true,
            ProxyError::Sql(sqlstate, _) => {
                sqlstate.starts_with("57")
                    || [CONNECTION_FAILURE, TOO_MANY_CONNECTIONS].contains(&&**sqlstate)
            }
        }
    }

    /// Returns whether the server has no free connection. A `CONNECTION LIMIT` has the same SQLSTATE.
    pub(crate) fn is_server_full(&self) -> bool {
        let prefixes = ["sorry, too many clients", "remaining connection slots"];
        matches!(self, ProxyError::Sql(sqlstate, message) if sqlstate == TOO_MANY_CONNECTIONS
            && prefixes.iter().any(|prefix| message.starts_with(prefix)))
    }

    pub(crate) fn write_response(&self, output: &mut BytesMut) {
        let text = match self {
            ProxyError::Io(error) => format!(
                "C{CONNECTION_FAILURE}\0Mthe proxy lost its connection to the server: {error}"
            ),
            ProxyError::Sql(sqlstate, message) => format!("C{sqlstate}\0M{message}"),
        };
        write_message(
            output,
            b'E',
            &[b"SFATAL\0VFATAL\0", text.as_bytes(), b"\0\0"],
        );
    }
}
