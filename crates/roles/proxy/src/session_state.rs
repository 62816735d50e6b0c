//! Moves a session's settings and prepared statements between server connections.

use bytes::BytesMut;
use lakeshared_config::ProxySettings;
use postgres_protocol::message::frontend;

use crate::backend::Backend;
use crate::channel::write_message;
use crate::error::{Result, build_protocol_error};

/// It runs as the client, so every name has its schema. The first column is the kind of the row.
const EXPORT_QUERY: &str = "
    SELECT 'setting', name, pg_catalog.current_setting(name, true), NULL::pg_catalog.oid[], NULL::pg_catalog.oid[]
    FROM pg_catalog.string_to_table(pg_catalog.current_setting('lakeshared.session_state'), ',') name
    UNION ALL SELECT CASE WHEN from_sql THEN 'pin' ELSE 'statement' END, name, statement,
        parameter_types::pg_catalog.oid[], result_types::pg_catalog.oid[] FROM pg_catalog.pg_prepared_statement()
    UNION ALL SELECT 'pin', name, NULL, NULL, NULL FROM pg_catalog.pg_cursor()
    UNION ALL SELECT 'pin', pg_catalog.pg_listening_channels(), NULL, NULL, NULL";
const RESET_QUERIES: [&str; 2] = ["DISCARD ALL", "SET lakeshared.complete_discard = on"];
const SET_QUERY: &str = "SELECT pg_catalog.set_config($1, $2, false)";

pub(crate) struct Statement {
    pub(crate) query: Vec<u8>,
    pub(crate) parameter_types: Vec<u32>,
    pub(crate) result_types: Vec<u32>,
}

/// Names and values, in the client's encoding. A custom setting can exist without a value.
pub(crate) type Settings = Vec<(Vec<u8>, Option<Vec<u8>>)>;

#[derive(Default)]
pub(crate) struct SessionState {
    pub(crate) settings: Settings,
    pub(crate) statements: Vec<(Vec<u8>, Statement)>,
    /// Whether the connection can have state that no query resets.
    pub(crate) is_unsharable: bool,
}

/// Returns `None` if the idle session has state that cannot move.
pub(crate) async fn export_state(
    backend: &mut Backend,
    client_output: &mut BytesMut,
) -> Result<Option<SessionState>> {
    frontend::query(EXPORT_QUERY, &mut backend.channel.output)?;
    let mut state = SessionState::default();
    for row in backend
        .receive_rows_and_notifications(client_output)
        .await?
    {
        let [kind, name, text, parameter_types, result_types] = row
            .try_into()
            .map_err(|_| build_protocol_error("session state"))?;
        match &kind[..] {
            b"setting" if name == ProxySettings::UNSHARABLE_ENTRY => state.is_unsharable = true,
            b"setting" if name != ProxySettings::PINNED_ENTRY => {
                state
                    .settings
                    .push(match name.strip_prefix(ProxySettings::UNSET_PREFIX) {
                        Some(name) => (name.to_vec(), None),
                        None => (name, Some(text)),
                    })
            }
            b"statement" => state.statements.push((
                name,
                Statement {
                    query: text,
                    parameter_types: parse_oid_array(&parameter_types),
                    result_types: parse_oid_array(&result_types),
                },
            )),
            _ => return Ok(None),
        }
    }
    // The other values depend on the encoding, and `session_authorization` resets `role`.
    state
        .settings
        .sort_by_key(|(name, _)| (name != b"client_encoding", name == b"role"));
    Ok(Some(state))
}

fn parse_oid_array(text: &[u8]) -> Vec<u32> {
    String::from_utf8_lossy(text)
        .split(['{', ',', '}'])
        .flat_map(str::parse)
        .collect()
}

/// Applies `settings`, after it has removed the state of the previous client if `is_reused`.
pub(crate) async fn import_settings(
    backend: &mut Backend,
    is_reused: bool,
    settings: &Settings,
) -> Result<()> {
    let output = &mut backend.channel.output;
    let reset_queries: &[&str] = if is_reused { &RESET_QUERIES } else { &[] };
    for query in reset_queries {
        frontend::query(query, output)?;
    }
    if !settings.is_empty() {
        frontend::parse("", SET_QUERY, [], output)?;
        for (name, value) in settings {
            // The unnamed portal and statement, with two parameters as text.
            let [name_length, value_length] = [Some(name), value.as_ref()]
                .map(|text| text.map_or(-1, |text| text.len() as i32).to_be_bytes());
            write_message(
                output,
                b'B',
                &[
                    b"\0\0\0\0\0\x02",
                    &name_length,
                    name,
                    &value_length,
                    value.as_deref().unwrap_or_default(),
                    b"\0\0",
                ],
            );
            frontend::execute("", 0, output)?;
        }
        frontend::close(b'S', "", output)?;
        frontend::sync(output);
    }
    for _ in 0..reset_queries.len() + usize::from(!settings.is_empty()) {
        backend.receive_rows().await?;
    }
    Ok(())
}
