//! Moves a session's state between server connections. The servers read, restore and compare it.

use std::sync::Arc;

use bytes::BytesMut;
use lakeshared_net::session_move::{Export, MESSAGE_TYPE, MoveRequest, SessionState};

use crate::Proxy;
use crate::backend::Backend;
use crate::error::{Result, build_error, build_protocol_error};
use crate::legacy_state::LegacyState;
use crate::login::{Login, fetch_role};
use crate::servers::Server;

pub(crate) enum SavedState {
    /// The session has not had a server connection yet.
    New,
    Exported(SessionState),
    /// It comes from a server of the previous release.
    Legacy(LegacyState),
}

/// Returns `None` if the idle session has state that cannot move. Otherwise it also returns whether
/// another client can get the connection. The session can continue on `backend` in either case.
pub(crate) async fn export_state(
    backend: &mut Backend,
    unnamed_query: &[u8],
    client_output: &mut BytesMut,
) -> Result<Option<(SavedState, bool)>> {
    if !backend.can_confirm_state {
        let state = LegacyState::export_from(backend, unnamed_query, client_output).await?;
        return Ok(state.map(|state| (SavedState::Legacy(state), false)));
    }
    backend.write_move_message(&MoveRequest::<()>::Export);
    let messages = backend.receive_reply(client_output).await?;
    let export: Option<Export> = (messages.iter())
        .find(|message| message.get_type() == MESSAGE_TYPE)
        .and_then(|message| postcard::from_bytes(message.get_body()).ok())
        .ok_or_else(|| build_protocol_error("session state"))?;
    Ok(export.map(|export| (SavedState::Exported(export.state), export.is_reusable)))
}

async fn import_state(backend: &mut Backend, state: Option<&SessionState>) -> Result<()> {
    backend.write_move_message(&MoveRequest::Import(state));
    backend.receive_reply(&mut BytesMut::new()).await.map(drop)
}

/// Returns a connection whose session has `state`. That is `previous_backend` if its server confirms
/// the state, and otherwise a new one.
pub(crate) async fn restore_session(
    proxy: &Proxy,
    server: &Server,
    login: &Arc<Login>,
    state: &SavedState,
    previous_backend: Option<Backend>,
) -> Result<Backend> {
    let exported_state = match state {
        SavedState::Exported(state) => Some(state),
        _ => None,
    };
    if let Some(mut backend) = previous_backend {
        if backend.login == *login && !matches!(state, SavedState::Legacy(_)) {
            match import_state(&mut backend, exported_state).await {
                Ok(()) => return Ok(backend),
                Err(error) => tracing::debug!(%error, "a connection cannot be reused"),
            }
        }
        backend.close_session().await;
    }
    let login_state = exported_state.map(|state| &state.login);
    let mut backend = Backend::connect(proxy, server, login, login_state).await?;
    let legacy_state = match state {
        SavedState::New => return Ok(backend),
        SavedState::Exported(state) if backend.can_confirm_state => {
            import_state(&mut backend, Some(state)).await?;
            return Ok(backend);
        }
        SavedState::Exported(state) => &LegacyState::from_state(state),
        SavedState::Legacy(state) => state,
    };
    // This login has resolved the names and applied the defaults again.
    if fetch_role(server, &login.user, &login.database)
        .await?
        .defaults
        != login.defaults
    {
        let message = "its role, its database or their default settings have changed";
        return Err(build_error("55000", message));
    }
    legacy_state.import_into(&mut backend).await?;
    Ok(backend)
}
