//! The start of a client's connection: TLS, the startup message and the authentication.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lakeshared_config::Role;
use lakeshared_net::ForwardedClient;
use lakeshared_net::session_move::VERSION_SUFFIX;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_postgres::types::Type;

use crate::Proxy;
use crate::access_check::check_access;
use crate::channel::{
    Channel, MAX_LOGIN_MESSAGE_BYTES, MAX_MESSAGE_BYTES, Stream, split_string, write_message,
};
use crate::error::{
    CONNECTION_FAILURE, INVALID_AUTHORIZATION, Result, build_error, build_protocol_error,
};
use crate::scram::{BOUND_MECHANISM, MECHANISM, RoleKeys, ServerExchange, Verifier};
use crate::servers::Server;
use crate::session::{retry_on_servers, run_session};

const PROTOCOL_VERSION: u32 = 3 << 16;
const CANCEL_REQUEST_CODE: u32 = 80_877_102;
const TLS_REQUEST_CODE: u32 = 80_877_103;
const GSS_REQUEST_CODE: u32 = 80_877_104;
/// Bounds each step for which the proxy waits on an unauthenticated client.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(60);
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// The startup parameters on which access rules depend.
const ACCESS_PARAMETERS: [&str; 4] = [
    "user",
    "database",
    "replication",
    ForwardedClient::PARAMETER_NAME,
];
/// The second column has what a login resolves and applies, and the third what else access rules can
/// depend on. That is unique for a member of over 1,000 roles, whom the query does not list.
const ROLE_QUERY: &str = "
    SELECT rolpassword,
        concat((role.oid, database.oid), (SELECT array_agg(setconfig::text ORDER BY setdatabase, setrole)
            FROM pg_db_role_setting WHERE setrole IN (0, role.oid) AND setdatabase IN (0, database.oid))),
        (WITH RECURSIVE memberships (oid) AS (SELECT role.oid UNION SELECT roleid FROM memberships,
                LATERAL (SELECT roleid FROM pg_auth_members WHERE member = memberships.oid LIMIT 1001) grants)
            SELECT CASE WHEN count(*) > 1000 THEN gen_random_uuid()::text
                ELSE array_agg(pg_get_userbyid(oid) ORDER BY oid)::text END
            FROM (TABLE memberships LIMIT 1001) listed)
    FROM pg_authid role LEFT JOIN pg_database database ON datname = $2::name
    WHERE rolname = $1::name AND rolcanlogin AND coalesce(rolvaliduntil > now(), true)";

/// Clients share a server connection only if all of this is equal, and the server agrees.
#[derive(PartialEq, Eq, Hash)]
pub(crate) struct Login {
    /// It includes the client's address.
    pub(crate) startup_message: Vec<u8>,
    pub(crate) user: String,
    pub(crate) database: String,
    pub(crate) keys: RoleKeys,
    pub(crate) is_replication: bool,
    pub(crate) defaults: String,
}

/// The columns of `ROLE_QUERY`.
pub(crate) struct RoleFacts {
    verifier: Option<Verifier>,
    pub(crate) defaults: String,
    memberships: String,
}

type Parameters<'a> = BTreeMap<&'a [u8], &'a [u8]>;

pub(crate) fn parse_parameters(mut body: &[u8]) -> Result<Parameters<'_>> {
    let mut parameters = Parameters::new();
    while body != [0] {
        let (name, remainder) = split_string(body);
        let (value, remainder) = split_string(remainder);
        if name.is_empty() || remainder.is_empty() {
            return Err(build_protocol_error("startup packet layout"));
        }
        parameters.insert(name, value);
        body = remainder;
    }
    Ok(parameters)
}

pub(crate) async fn serve_client(proxy: Arc<Proxy>, stream: TcpStream, role: Role) {
    let Ok(peer) = stream.peer_addr() else { return };
    let Ok(Ok((stream, uses_tls, packet))) =
        timeout(LOGIN_TIMEOUT, Box::pin(negotiate_tls(&proxy, stream))).await
    else {
        return;
    };
    let mut client = Channel::new(stream, MAX_LOGIN_MESSAGE_BYTES);
    let address = peer.ip().to_canonical();
    let result = match packet {
        (CANCEL_REQUEST_CODE, key) => {
            forward_cancellation(&proxy, key).await;
            Ok(())
        }
        _ if !uses_tls && lakeshared_net::is_tls_host(&address.to_string()) => Err(build_error(
            INVALID_AUTHORIZATION,
            "connections from other hosts require TLS",
        )),
        (version, body) => match Box::pin(authenticate_client(
            &proxy,
            &mut client,
            role,
            ForwardedClient { address, uses_tls },
            version,
            &body,
        ))
        .await
        {
            Ok(login) => run_session(&proxy, &mut client, role, login).await,
            Err(error) => {
                tracing::info!(%peer, %error, "a login failed");
                Err(error)
            }
        },
    };
    if let Err(error) = result {
        tracing::debug!(%peer, %error, "a session ended");
        error.write_response(&mut client.output);
    }
    let _ = timeout(CLOSE_TIMEOUT, client.finish_output()).await;
}

async fn forward_cancellation(proxy: &Proxy, key: Vec<u8>) {
    let key = key.try_into().map(u64::from_be_bytes).ok();
    let target = key.and_then(|key| proxy.cancel_targets.lock().get(&key).cloned());
    if let Some(target) = target {
        target.cancel_statement().await;
    }
}

/// Returns the code and the body. It reads no further byte, so none can be injected before TLS.
async fn read_packet(stream: &mut dyn Stream) -> Result<(u32, Vec<u8>)> {
    let byte_count = stream.read_u32().await? as usize;
    if !(8..=MAX_LOGIN_MESSAGE_BYTES).contains(&byte_count) {
        return Err(build_protocol_error("length of startup packet"));
    }
    let (code, mut body) = (stream.read_u32().await?, vec![0; byte_count - 8]);
    stream.read_exact(&mut body).await?;
    Ok((code, body))
}

/// Also returns whether the stream uses TLS, and its first other packet.
async fn negotiate_tls(
    proxy: &Proxy,
    mut stream: TcpStream,
) -> Result<(Box<dyn Stream>, bool, (u32, Vec<u8>))> {
    lakeshared_net::configure_socket(&stream)?;
    let mut packet = read_packet(&mut stream).await?;
    if packet.0 == GSS_REQUEST_CODE {
        stream.write_u8(b'N').await?;
        packet = read_packet(&mut stream).await?;
    }
    if packet.0 != TLS_REQUEST_CODE {
        return Ok((Box::new(stream), false, packet));
    }
    stream.write_u8(b'S').await?;
    let mut stream = Box::new(proxy.tls_acceptor.accept(stream).await?);
    let packet = read_packet(&mut *stream).await?;
    Ok((stream, true, packet))
}

async fn authenticate_client(
    proxy: &Proxy,
    client: &mut Channel,
    role: Role,
    origin: ForwardedClient,
    version: u32,
    body: &[u8],
) -> Result<Login> {
    if version >> 16 != PROTOCOL_VERSION >> 16 {
        return Err(build_protocol_error("frontend protocol version"));
    }
    let (extensions, mut parameters): (Parameters, Parameters) = parse_parameters(body)?
        .into_iter()
        .partition(|(name, _)| name.starts_with(b"_pq_."));
    if version != PROTOCOL_VERSION || !extensions.is_empty() {
        let names: Vec<u8> = extensions
            .keys()
            .flat_map(|name| [name, &b"\0"[..]].concat())
            .collect();
        let (version, count) = (
            PROTOCOL_VERSION.to_be_bytes(),
            (extensions.len() as u32).to_be_bytes(),
        );
        write_message(&mut client.output, b'v', &[&version, &count, &names]);
    }
    let origin_value = origin.format_parameter(proxy.config.list_secrets()) + VERSION_SUFFIX;
    parameters.insert(
        ForwardedClient::PARAMETER_NAME.as_bytes(),
        origin_value.as_bytes(),
    );
    let find_text = |name: &str| {
        parameters
            .get(name.as_bytes())
            .filter(|value| !value.is_empty())
            .map(|value| String::from_utf8_lossy(value))
    };
    let user = &find_text("user")
        .ok_or_else(|| build_error(INVALID_AUTHORIZATION, "the startup packet has no user name"))?;
    let database = &find_text("database").unwrap_or(user.clone());
    let mut access_parameters = parameters.clone();
    access_parameters.retain(|name, _| ACCESS_PARAMETERS.map(str::as_bytes).contains(name));
    let access_message = &build_startup_message(&access_parameters);
    let facts = retry_on_servers(proxy, role, |server| async move {
        let facts = fetch_role(&server, user, database).await?;
        check_access(proxy, &server, access_message, &facts.memberships).await?;
        Ok(facts)
    })
    .await?;
    let verifier = (facts.verifier)
        .unwrap_or_else(|| Verifier::build_mock(user, &proxy.config.cluster_secret.0));
    let exchange = exchange_proofs(
        client,
        verifier,
        origin.uses_tls.then_some(&proxy.certificate_hash),
    );
    let keys = timeout(LOGIN_TIMEOUT, exchange)
        .await
        .map_err(std::io::Error::from)??;
    let keys = keys.ok_or_else(|| {
        build_error(
            "28P01",
            format!("password authentication failed for user \"{user}\""),
        )
    })?;
    client.max_message_bytes = MAX_MESSAGE_BYTES;

    Ok(Login {
        startup_message: build_startup_message(&parameters),
        user: user.to_string(),
        database: database.to_string(),
        keys,
        is_replication: find_text("replication").is_some_and(|value| !is_false(&value)),
        defaults: facts.defaults,
    })
}

/// PostgreSQL also accepts each unambiguous prefix of a Boolean value.
fn is_false(value: &str) -> bool {
    let value = value.to_ascii_lowercase();
    value != "o" && (["false", "no", "off", "0"].iter()).any(|word| word.starts_with(&value))
}

fn build_startup_message(parameters: &Parameters) -> Vec<u8> {
    let fields: Vec<u8> = parameters
        .iter()
        .flat_map(|(name, value)| [name, &b"\0"[..], value, b"\0"].concat())
        .collect();
    let byte_count = fields.len() as u32 + 9;
    [
        &byte_count.to_be_bytes()[..],
        &PROTOCOL_VERSION.to_be_bytes(),
        &fields,
        b"\0",
    ]
    .concat()
}

pub(crate) async fn fetch_role(server: &Server, user: &str, database: &str) -> Result<RoleFacts> {
    let build_failure =
        |cause: &str| build_error(CONNECTION_FAILURE, format!("cannot read the role: {cause}"));
    let client = server
        .tool_client
        .lock()
        .clone()
        .ok_or_else(|| build_failure("the server is down"))?;
    let result = client
        .query_typed(ROLE_QUERY, &[(&user, Type::TEXT), (&database, Type::TEXT)])
        .await;
    let rows = result.map_err(|error| build_failure(&error.to_string()))?;
    let get_text = |index| rows.first()?.try_get::<_, &str>(index).ok();
    Ok(RoleFacts {
        verifier: get_text(0).and_then(Verifier::parse),
        defaults: get_text(1).unwrap_or_default().to_owned(),
        memberships: get_text(2).unwrap_or_default().to_owned(),
    })
}

/// Returns `None` if the client's proof is wrong.
async fn exchange_proofs(
    client: &mut Channel,
    verifier: Verifier,
    certificate_hash: Option<&[u8]>,
) -> Result<Option<RoleKeys>> {
    const SASL_START: u32 = 10;
    const SASL_CONTINUE: u32 = 11;
    const SASL_FINAL: u32 = 12;
    const SUCCESS: u32 = 0;
    let write_request = |client: &mut Channel, code: u32, text: &str| {
        write_message(
            &mut client.output,
            b'R',
            &[&code.to_be_bytes(), text.as_bytes()],
        )
    };
    let bound_mechanism = certificate_hash
        .map(|_| format!("{BOUND_MECHANISM}\0"))
        .unwrap_or_default();
    write_request(
        client,
        SASL_START,
        &format!("{bound_mechanism}{MECHANISM}\0\0"),
    );
    let message = client.receive_message().await?;
    let exchange = start_exchange(verifier, message.get_body(), certificate_hash)
        .filter(|_| message.get_type() == b'p');
    let exchange = exchange.ok_or_else(|| build_protocol_error("SCRAM message"))?;
    write_request(client, SASL_CONTINUE, &exchange.server_first);
    let message = client.receive_message().await?;
    let result = str::from_utf8(message.get_body())
        .ok()
        .and_then(|text| exchange.verify_proof(text));
    Ok(result.map(|(keys, answer)| {
        write_request(client, SASL_FINAL, &answer);
        write_request(client, SUCCESS, "");
        keys
    }))
}

/// `body` is that of a SASLInitialResponse.
pub(crate) fn start_exchange(
    verifier: Verifier,
    body: &[u8],
    certificate_hash: Option<&[u8]>,
) -> Option<ServerExchange> {
    let (mechanism, remainder) = split_string(body);
    let text = str::from_utf8(remainder.get(4..)?).ok()?;
    ServerExchange::start(
        verifier,
        str::from_utf8(mechanism).ok()?,
        text,
        certificate_hash,
    )
}
