//! Moves a session with SQL while one of its two servers runs the previous release, which cannot export
//! or confirm a state. Each such move gets a new connection. A statement whose result has changed is
//! closed, so its next use fails.

use std::ffi::CString;

use bytes::{BufMut, BytesMut};
use lakeshared_config::ProxySettings;
use lakeshared_net::session_move::{Column, SessionState, Setting, Statement};
use postgres_protocol::message::{backend, frontend};
use tokio_postgres::fallible_iterator::FallibleIterator;

use crate::backend::{Backend, decode_message};
use crate::channel::{Message, split_string, write_message};
use crate::error::{ProxyError, Result, build_protocol_error};

/// It runs as the client, so every name has its schema. The first column is the kind of the row.
const EXPORT_QUERY: &str = "
    SELECT 'setting', name, pg_catalog.current_setting(name, true)
    FROM pg_catalog.string_to_table(pg_catalog.current_setting('lakeshared.session_state'), ',') name
    UNION ALL SELECT CASE WHEN from_sql THEN 'pin' ELSE 'statement' END, name, statement
        FROM pg_catalog.pg_prepared_statement()
    UNION ALL SELECT 'pin', name, NULL FROM pg_catalog.pg_cursor() WHERE is_holdable
    UNION ALL SELECT 'pin', pg_catalog.pg_listening_channels(), NULL";
const SET_QUERY: &str = "SELECT pg_catalog.set_config($1, $2, false)";
/// The session's default mode could fail on a reader, or wait for a safe snapshot.
const BEGIN_QUERY: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
/// The proxy's queries have a name, so that they keep the client's unnamed statement.
const STATEMENT_NAME: &str = "lakeshared-internal:proxy";
const ROLE_NAME: &[u8] = b"role";
const ENCODING_NAME: &[u8] = b"client_encoding";
/// In a RowDescription, the bytes that follow a column's name, and the offsets of two fields in them.
const COLUMN_BYTES: usize = 18;
const TYPE_OFFSET: usize = 6;
const MODIFIER_OFFSET: usize = 12;

pub(crate) struct LegacyState {
    /// Of all text here.
    encoding: Vec<u8>,
    /// Names and values. A custom setting can exist without a value.
    settings: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// They have only what a Describe message returns.
    statements: Vec<Statement>,
}

impl LegacyState {
    pub(crate) fn from_state(state: &SessionState) -> LegacyState {
        let unset_names = (state.unset_names.iter()).map(|name| (name.as_bytes().into(), None));
        let settings = (state.settings.iter())
            .filter(|setting| setting.source == Setting::SESSION_SOURCE)
            .map(|setting| {
                let value = setting.value.as_bytes().into();
                (setting.name.as_bytes().into(), Some(value))
            });
        LegacyState {
            encoding: state.encoding.as_bytes().into(),
            settings: unset_names.chain(settings).collect(),
            statements: state.statements.clone(),
        }
    }

    /// Returns `None` if the idle session has state that cannot move.
    pub(crate) async fn export_from(
        backend: &mut Backend,
        unnamed_query: &[u8],
        client_output: &mut BytesMut,
    ) -> Result<Option<LegacyState>> {
        let output = &mut backend.channel.output;
        write_query(BEGIN_QUERY, &[], output)?;
        write_query(EXPORT_QUERY, &[], output)?;
        frontend::sync(output);
        write_query("ROLLBACK", &[], output)?;
        frontend::sync(output);
        let messages = backend.receive_reply(client_output).await;
        backend.receive_reply(client_output).await?;
        let (mut settings, mut queries) = (Vec::new(), vec![(Vec::new(), unnamed_query.to_vec())]);
        for message in messages? {
            let backend::Message::DataRow(row) = decode_message(&message)? else {
                continue;
            };
            let values: Vec<_> = (row.ranges())
                .map(|range| Ok(row.buffer()[range.unwrap_or_default()].to_vec()))
                .collect()?;
            let [kind, name, text] = values
                .try_into()
                .map_err(|_| build_protocol_error("session state"))?;
            match &kind[..] {
                b"setting" if name == ProxySettings::UNSHARABLE_ENTRY => {}
                b"setting" if name != ProxySettings::PINNED_ENTRY => {
                    settings.push(match name.strip_prefix(ProxySettings::UNSET_PREFIX) {
                        Some(name) => (name.to_vec(), None),
                        None => (name, Some(text)),
                    })
                }
                b"statement" if name == STATEMENT_NAME.as_bytes() => {}
                b"statement" => queries.push((name, text)),
                _ => return Ok(None),
            }
        }
        // `session_authorization` resets `role`.
        settings.sort_by_key(|(name, _)| name == ROLE_NAME);
        let mut statements = Vec::new();
        for (name, query) in queries {
            if let Some(description) = describe_statement(backend, &name).await? {
                let [name, query] =
                    [name, query].map(|text| CString::new(text).unwrap_or_default());
                statements.push(Statement {
                    name,
                    query,
                    ..description
                });
            }
        }
        Ok(Some(LegacyState {
            encoding: get_encoding(backend),
            settings,
            statements,
        }))
    }

    /// `backend` must be new.
    pub(crate) async fn import_into(&self, backend: &mut Backend) -> Result<()> {
        // It undoes a login trigger, whose first run is part of the state.
        frontend::query("DISCARD ALL", &mut backend.channel.output)?;
        backend.receive_reply(&mut BytesMut::new()).await?;
        let (encoding_settings, mut other_settings): (Vec<_>, Vec<_>) = (self.settings.iter())
            .map(|(name, value)| (&name[..], value.as_deref()))
            .partition(|(name, _)| *name == ENCODING_NAME);
        // `session_authorization` also overrides a default of `role`.
        if other_settings.iter().all(|(name, _)| *name != ROLE_NAME) {
            other_settings.push((ROLE_NAME, None));
        }
        let text_encoding = [(ENCODING_NAME, Some(&self.encoding[..]))];
        apply_settings(backend, &[&text_encoding, &other_settings[..]].concat()).await?;
        for statement in &self.statements {
            prepare_statement(backend, statement).await?;
        }
        let default_encoding = [(ENCODING_NAME, None)];
        apply_settings(
            backend,
            &[&default_encoding, &encoding_settings[..]].concat(),
        )
        .await
    }
}

fn get_encoding(backend: &Backend) -> Vec<u8> {
    let message = backend.parameters.get(ENCODING_NAME).cloned();
    let message = Message(message.expect("each server reports its encoding").into());
    split_string(split_string(message.get_body()).1).0.to_vec()
}

/// The first Close covers a statement that an error has left.
fn write_query(query: &str, parameters: &[Option<&[u8]>], output: &mut BytesMut) -> Result<()> {
    frontend::close(b'S', STATEMENT_NAME, output)?;
    frontend::parse(STATEMENT_NAME, query, [], output)?;
    let mut values = Vec::from((parameters.len() as u16).to_be_bytes());
    for parameter in parameters {
        values.put_i32(parameter.map_or(-1, |text| text.len() as i32));
        values.put_slice(parameter.unwrap_or_default());
    }
    // The unnamed portal, with parameters and results as text.
    let name = STATEMENT_NAME.as_bytes();
    write_message(output, b'B', &[b"\0", name, b"\0\0\0", &values, b"\0\0"]);
    frontend::execute("", 0, output)?;
    Ok(frontend::close(b'S', STATEMENT_NAME, output)?)
}

async fn apply_settings(backend: &mut Backend, settings: &[(&[u8], Option<&[u8]>)]) -> Result<()> {
    let output = &mut backend.channel.output;
    write_query(BEGIN_QUERY, &[], output)?;
    for &(name, value) in settings {
        write_query(SET_QUERY, &[Some(name), value], output)?;
    }
    write_query("COMMIT", &[], output)?;
    frontend::sync(output);
    backend.receive_reply(&mut BytesMut::new()).await.map(drop)
}

async fn prepare_statement(backend: &mut Backend, statement: &Statement) -> Result<()> {
    let mut types = Vec::from((statement.parameter_types.len() as u16).to_be_bytes());
    (statement.parameter_types.iter()).for_each(|&oid| types.put_u32(oid));
    let [name, query] = [&statement.name, &statement.query].map(|text| text.as_bytes_with_nul());
    write_message(&mut backend.channel.output, b'P', &[name, query, &types]);
    let list_columns = |statement: &Statement| {
        Vec::from_iter(
            (statement.columns.iter().flatten())
                .map(|column| (column.name.clone(), column.type_oid, column.type_modifier)),
        )
    };
    let description = describe_statement(backend, statement.name.as_bytes()).await?;
    if description.is_some_and(|other| list_columns(&other) != list_columns(statement)) {
        write_message(&mut backend.channel.output, b'C', &[b"S", name]);
        frontend::sync(&mut backend.channel.output);
        backend.receive_reply(&mut BytesMut::new()).await?;
    }
    Ok(())
}

/// Returns `None` if the statement does not exist or is no longer valid.
async fn describe_statement(backend: &mut Backend, name: &[u8]) -> Result<Option<Statement>> {
    write_message(&mut backend.channel.output, b'D', &[b"S", name, b"\0"]);
    frontend::sync(&mut backend.channel.output);
    let messages = match backend.receive_reply(&mut BytesMut::new()).await {
        Err(error @ ProxyError::Sql(..)) if !error.is_transient() => return Ok(None),
        result => result?,
    };
    let mut statement = Statement::default();
    for message in messages {
        let body = message.get_body().get(2..).unwrap_or_default();
        match message.get_type() {
            backend::PARAMETER_DESCRIPTION_TAG => {
                let oids = body.as_chunks().0.iter().copied();
                statement.parameter_types = oids.map(u32::from_be_bytes).collect();
            }
            backend::ROW_DESCRIPTION_TAG => statement.columns = Some(parse_columns(body)),
            _ => {}
        }
    }
    Ok(Some(statement))
}

/// `postgres_protocol` would need names in UTF-8.
fn parse_columns(mut bytes: &[u8]) -> Vec<Column> {
    let read_column = || {
        let (name, remainder) = split_string(bytes);
        let (fields, remainder) = remainder.split_at_checked(COLUMN_BYTES)?;
        bytes = remainder;
        Some(Column {
            name: CString::new(name).ok()?,
            type_oid: u32::from_be_bytes(*fields[TYPE_OFFSET..].first_chunk()?),
            type_modifier: i32::from_be_bytes(*fields[MODIFIER_OFFSET..].first_chunk()?),
            ..Column::default()
        })
    };
    std::iter::from_fn(read_column).collect()
}
