//! The messages with which a proxy moves a session between PostgreSQL backends. Each is a message of
//! PostgreSQL's protocol with the type [`MESSAGE_TYPE`] and a postcard-encoded body.
//!
//! 1. The proxy ends its [`ForwardedClient`](crate::ForwardedClient) parameter with [`VERSION_SUFFIX`].
//! 2. After the authentication, a server that has this version sends an empty message. The proxy answers
//!    with an `Option<LoginState>`, which is `None` at the client's own login.
//! 3. Whenever the session is idle, the proxy can send a [`MoveRequest`]. ReadyForQuery ends each reply.

use std::ffi::CString;

use serde::{Deserialize, Serialize};

pub const MESSAGE_TYPE: u8 = b'M';
/// A server without this version ignores it.
pub const VERSION_SUFFIX: &str = " moves=1";

#[derive(Serialize, Deserialize)]
pub enum MoveRequest<State> {
    /// Changes nothing. The reply is an `Option<Export>`, which is `None` if the session cannot move.
    Export,
    /// Replaces the backend's session by a [`SessionState`], or by a new one for `None`. The reply is
    /// an error unless the result equals that state, or the state after a login at this time.
    Import(Option<State>),
}

#[derive(Serialize, Deserialize)]
pub struct Export {
    pub state: SessionState,
    /// Whether an import can succeed in the exporting backend.
    pub is_reusable: bool,
}

/// All text is in the database's encoding.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct SessionState {
    pub encoding: CString,
    pub login: LoginState,
    pub session_role_oid: u32,
    pub current_role_oid: u32,
    /// Those that the login or the session has changed, in the order of their application. A name
    /// can occur twice, if the session has overridden its login's value.
    pub settings: Vec<Setting>,
    /// In the order of their names. That of the unnamed statement is empty.
    pub statements: Vec<Statement>,
    /// The names of the custom settings that exist without a value.
    pub unset_names: Vec<CString>,
    /// The libraries that statements have loaded, because they define settings.
    pub library_paths: Vec<CString>,
    /// The read-only settings that measure the session's statements.
    pub counters: Vec<(CString, i32)>,
}

/// What a login resolves from the catalogs once.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LoginState {
    pub database_oid: u32,
    pub role_oid: u32,
    pub defaults: Vec<LoginDefault>,
}

/// An entry of `pg_db_role_setting`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct LoginDefault {
    pub name: CString,
    pub value: CString,
    /// A `GucSource`.
    pub source: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Setting {
    pub name: CString,
    /// It is exact, and in the base unit.
    pub value: CString,
    /// A `GucSource`.
    pub source: u32,
    /// The `GucContext` and the role with which PostgreSQL has checked the value.
    pub context: u32,
    pub role_oid: u32,
}

impl Setting {
    /// `PGC_S_SESSION`
    pub const SESSION_SOURCE: u32 = 13;
}

impl PartialEq for Setting {
    fn eq(&self, other: &Setting) -> bool {
        // A custom setting has the spelling of its first use, which can be in a configuration file.
        (self.name.as_bytes()).eq_ignore_ascii_case(other.name.as_bytes())
            && (&self.value, self.source) == (&other.value, other.source)
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Statement {
    pub name: CString,
    pub query: CString,
    pub parameter_types: Vec<u32>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<Column>>,
    /// Whether a change of `columns` is an error.
    pub has_fixed_columns: bool,
    /// `standard_conforming_strings` at its Parse.
    pub uses_standard_strings: bool,
    /// The names and values of the settings that gave its literals their values. It is empty if the
    /// statement has been invalidated since.
    pub analysis_settings: Vec<(CString, CString)>,
    pub analysis_conditions: AnalysisConditions,
}

/// PostgreSQL keeps the analysis of a statement only while these are unchanged.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct AnalysisConditions {
    /// The resolved `search_path`, without the temporary schema, whose OID depends on the backend.
    pub schema_oids: Vec<u32>,
    /// The current role's OID and `row_security`, if row-level security affects the statement.
    pub row_security: Option<(u32, bool)>,
}

/// The fields of a `pg_attribute` row that a result's description has.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub name: CString,
    pub type_oid: u32,
    pub type_modifier: i32,
    pub collation_oid: u32,
    pub length: i16,
    pub is_by_value: bool,
    pub alignment: u8,
    pub storage: u8,
}
