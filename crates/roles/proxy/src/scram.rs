//! SCRAM-SHA-256 (RFC 5802) without the password.
//!
//! The proxy checks a client against the role's stored verifier. The client's proof reveals its
//! *client key*, with which the proxy then logs in to servers as that role. Libraries offer only
//! exchanges that start from the password.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ring::{digest, hmac};

type Key = [u8; 32];

pub(crate) const MECHANISM: &str = "SCRAM-SHA-256";
pub(crate) const BOUND_MECHANISM: &str = "SCRAM-SHA-256-PLUS";
const DEFAULT_ITERATION_COUNT: &str = "4096";
const SALT_BYTES: usize = 16;

pub(crate) fn compute_hash(data: &[u8]) -> Key {
    digest::digest(&digest::SHA256, data)
        .as_ref()
        .try_into()
        .expect("SHA-256 has 32 bytes")
}

fn compute_hmac(key: &[u8], text: &str) -> Key {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text.as_bytes());
    tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn combine_keys(first: Key, second: Key) -> Key {
    std::array::from_fn(|index| first[index] ^ second[index])
}

fn decode_key(text: &str) -> Option<Key> {
    BASE64_STANDARD.decode(text).ok()?.try_into().ok()
}

fn generate_nonce() -> String {
    BASE64_STANDARD.encode(rand::random::<[u8; 18]>())
}

pub(crate) struct Verifier {
    iteration_count: String,
    salt: String,
    stored_key: Key,
    server_key: Key,
}

impl Verifier {
    /// `text` is from `pg_authid.rolpassword`.
    pub(crate) fn parse(text: &str) -> Option<Verifier> {
        let fields = Vec::from_iter(text.split(['$', ':']));
        let [MECHANISM, iteration_count, salt, stored_key, server_key] = fields[..] else {
            return None;
        };
        Some(Verifier {
            iteration_count: iteration_count.to_owned(),
            salt: salt.to_owned(),
            stored_key: decode_key(stored_key)?,
            server_key: decode_key(server_key)?,
        })
    }

    /// Returns a verifier that accepts no password, and does not reveal that `role` has none.
    pub(crate) fn build_mock(role: &str, cluster_secret: &str) -> Verifier {
        let salt = compute_hmac(cluster_secret.as_bytes(), &format!("mock salt of {role}"));
        Verifier {
            iteration_count: DEFAULT_ITERATION_COUNT.to_owned(),
            salt: BASE64_STANDARD.encode(&salt[..SALT_BYTES]),
            stored_key: rand::random(),
            server_key: rand::random(),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct RoleKeys {
    client_key: Key,
    server_key: Key,
}

impl RoleKeys {
    fn format_server_signature(&self, transcript: &str) -> String {
        format!(
            "v={}",
            BASE64_STANDARD.encode(compute_hmac(&self.server_key, transcript))
        )
    }
}

/// The proxy's side toward a client.
pub(crate) struct ServerExchange {
    verifier: Verifier,
    client_first: String,
    pub(crate) server_first: String,
    /// The client's final message, without its proof.
    expected_final: String,
}

impl ServerExchange {
    /// `certificate_hash` is set on a TLS connection.
    pub(crate) fn start(
        verifier: Verifier,
        mechanism: &str,
        message: &str,
        certificate_hash: Option<&[u8]>,
    ) -> Option<ServerExchange> {
        let (binding_flag, client_first) = message.split_once(",,")?;
        // With "y", the client claims that it was not offered channel binding.
        let binding_data = match (mechanism, binding_flag, certificate_hash) {
            (MECHANISM, "n", _) | (MECHANISM, "y", None) => &[],
            (BOUND_MECHANISM, "p=tls-server-end-point", Some(hash)) => hash,
            _ => return None,
        };
        let client_nonce = client_first
            .strip_prefix("n=")?
            .split(',')
            .nth(1)?
            .strip_prefix("r=")?;
        let nonce = format!("{client_nonce}{}", generate_nonce());
        let binding =
            BASE64_STANDARD.encode([binding_flag.as_bytes(), b",,", binding_data].concat());
        Some(ServerExchange {
            client_first: client_first.to_owned(),
            server_first: format!(
                "r={nonce},s={},i={}",
                verifier.salt, verifier.iteration_count
            ),
            expected_final: format!("c={binding},r={nonce}"),
            verifier,
        })
    }

    /// Returns the keys and the final message for the client, if its proof is valid.
    pub(crate) fn verify_proof(&self, message: &str) -> Option<(RoleKeys, String)> {
        let proof = decode_key(
            message
                .strip_prefix(&self.expected_final)?
                .strip_prefix(",p=")?,
        )?;
        let transcript = format!(
            "{},{},{}",
            self.client_first, self.server_first, self.expected_final
        );
        let Verifier {
            stored_key,
            server_key,
            ..
        } = self.verifier;
        let client_key = combine_keys(proof, compute_hmac(&stored_key, &transcript));
        let keys = RoleKeys {
            client_key,
            server_key,
        };
        // The client cannot predict this hash, so the time of the comparison reveals nothing.
        (compute_hash(&client_key) == stored_key)
            .then(|| (keys, keys.format_server_signature(&transcript)))
    }
}

/// The proxy's side toward a server, whose certificate it verifies instead of binding the channel.
pub(crate) struct ClientExchange {
    keys: RoleKeys,
    nonce: String,
}

impl ClientExchange {
    /// Also returns the first message.
    pub(crate) fn start(keys: RoleKeys) -> (ClientExchange, String) {
        let nonce = generate_nonce();
        let message = format!("n,,n=,r={nonce}");
        (ClientExchange { keys, nonce }, message)
    }

    /// Returns the final message, and the one that the server must answer with.
    pub(crate) fn compute_proof(&self, server_first: &str) -> Option<(String, String)> {
        let nonce = server_first.split(',').next()?.strip_prefix("r=")?;
        nonce.strip_prefix(&self.nonce)?;
        let client_final = format!("c=biws,r={nonce}");
        let transcript = format!("n=,r={},{server_first},{client_final}", self.nonce);
        let signature = compute_hmac(&compute_hash(&self.keys.client_key), &transcript);
        let proof = BASE64_STANDARD.encode(combine_keys(self.keys.client_key, signature));
        Some((
            format!("{client_final},p={proof}"),
            self.keys.format_server_signature(&transcript),
        ))
    }
}

#[cfg(test)]
mod tests {
    use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};

    use super::*;

    fn authenticate_client(
        verifier: &str,
        password: &str,
        binding: ChannelBinding,
        hash: Option<&[u8]>,
    ) -> Option<RoleKeys> {
        let mut client = ScramSha256::new(password.as_bytes(), binding);
        let message = str::from_utf8(client.message()).unwrap();
        let mechanism = if message.starts_with('p') {
            BOUND_MECHANISM
        } else {
            MECHANISM
        };
        let exchange = ServerExchange::start(Verifier::parse(verifier)?, mechanism, message, hash)?;
        client.update(exchange.server_first.as_bytes()).unwrap();
        let (keys, message) = exchange.verify_proof(str::from_utf8(client.message()).unwrap())?;
        client.finish(message.as_bytes()).unwrap();
        Some(keys)
    }

    #[test]
    fn only_the_right_password_and_binding_yield_keys_that_log_in() {
        let verifier = postgres_protocol::password::scram_sha_256(b"right");
        let bind = |hash: &[u8]| ChannelBinding::tls_server_end_point(hash.to_vec());
        let hash = Some(&b"hash"[..]);
        for (password, binding, hash, is_accepted) in [
            ("right", ChannelBinding::unsupported(), hash, true),
            ("right", ChannelBinding::unrequested(), None, true),
            ("right", ChannelBinding::unrequested(), hash, false),
            ("right", bind(b"other"), hash, false),
            ("right", bind(b"hash"), None, false),
            ("wrong", bind(b"hash"), hash, false),
        ] {
            assert_eq!(
                authenticate_client(&verifier, password, binding, hash).is_some(),
                is_accepted
            );
        }
        let keys = authenticate_client(&verifier, "right", bind(b"hash"), hash).unwrap();
        let (client, message) = ClientExchange::start(keys);
        let server = ServerExchange::start(
            Verifier::parse(&verifier).unwrap(),
            MECHANISM,
            &message,
            None,
        )
        .unwrap();
        let (message, expected_answer) = client.compute_proof(&server.server_first).unwrap();
        assert_eq!(server.verify_proof(&message).unwrap().1, expected_answer);
    }
}
