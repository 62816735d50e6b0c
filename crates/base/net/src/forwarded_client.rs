//! The startup parameter with which a proxy tells a server where its client connects from.

use std::net::IpAddr;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForwardedClient {
    pub address: IpAddr,
    pub uses_tls: bool,
}

impl ForwardedClient {
    pub const PARAMETER_NAME: &str = "forwarded_client";

    /// The value has an authentication code for each of `secrets`, because the server has only one.
    pub fn format_parameter<'a>(&self, secrets: impl IntoIterator<Item = &'a str>) -> String {
        let description = format!("{},{}", self.address, self.uses_tls);
        let codes = (secrets.into_iter()).map(|secret| compute_code(&description, secret));
        codes.fold(description.clone(), |value, code| format!("{value} {code}"))
    }

    /// Returns `None` unless the author of `value` has `secret`.
    pub fn verify_parameter(value: &str, secret: &str) -> Option<ForwardedClient> {
        let (description, codes) = value.split_once(' ')?;
        let expected_code = compute_code(description, secret);
        (codes.split(' ').flat_map(blake3::Hash::from_hex)).find(|code| *code == expected_code)?;
        let (address, uses_tls) = description.split_once(',')?;
        Some(ForwardedClient {
            address: address.parse().ok()?,
            uses_tls: uses_tls.parse().ok()?,
        })
    }
}

fn compute_code(description: &str, secret: &str) -> blake3::Hash {
    let key = blake3::derive_key("lakeshared forwarded client 1", secret.as_bytes());
    blake3::keyed_hash(&key, description.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parameter_is_valid_only_unchanged_and_with_one_of_its_secrets() {
        let client = ForwardedClient {
            address: "2001:db8::7".parse().unwrap(),
            uses_tls: false,
        };
        let value = client.format_parameter(["new", "old"]);
        for secret in ["new", "old"] {
            assert_eq!(
                ForwardedClient::verify_parameter(&value, secret),
                Some(client)
            );
        }
        assert_eq!(ForwardedClient::verify_parameter(&value, "other"), None);
        for changed_value in [
            &value.replace("::7", "::8"),
            &value.replace("false", "true"),
            "",
            " ",
        ] {
            assert_eq!(
                ForwardedClient::verify_parameter(changed_value, "new"),
                None
            );
        }
    }
}
