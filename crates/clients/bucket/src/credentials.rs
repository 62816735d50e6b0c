//! Selects the source of S3 credentials.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use lakeshared_config::ObjectStoreConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredentialProvider};

use crate::BucketError;

/// The required and the optional variables of each source, in the AWS SDKs' order of precedence.
const ENVIRONMENT_SOURCES: [(&[&str], &[&str]); 4] = [
    (
        &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
        &["AWS_SESSION_TOKEN"],
    ),
    (
        &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
        &["AWS_ROLE_SESSION_NAME", "AWS_ENDPOINT_URL_STS"],
    ),
    (&["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"], &[]),
    (
        &[
            "AWS_CONTAINER_CREDENTIALS_FULL_URI",
            "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
        ],
        &[],
    ),
];

/// The settings that select a provider: `use_instance_role`, `region` and `proxy_url`.
type ProviderKey = (bool, String, String);

/// A provider caches its credentials, so a new client needs no request to their service.
static PROVIDERS: Mutex<BTreeMap<ProviderKey, AwsCredentialProvider>> = Mutex::new(BTreeMap::new());

/// Builds a client that shares temporary credentials with the other clients of this process.
pub(crate) fn build_with_credentials(
    builder: AmazonS3Builder,
    config: &ObjectStoreConfig,
) -> Result<AmazonS3, BucketError> {
    let builder = add_credentials(builder, config, |name| std::env::var(name).ok())?;
    let build_store = |builder: AmazonS3Builder| {
        (builder.build()).map_err(|error| BucketError::Setup(error.to_string()))
    };
    if !config.use_instance_role && !config.use_environment_credentials {
        return build_store(builder);
    }
    let key = (
        config.use_instance_role,
        config.region.clone(),
        config.proxy_url.0.clone(),
    );
    let mut providers = PROVIDERS.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(provider) = providers.get(&key) {
        return build_store(builder.with_credentials(provider.clone()));
    }
    let store = build_store(builder)?;
    providers.insert(key, store.credentials().clone());
    Ok(store)
}

/// A builder without a complete source asks the instance metadata service, so this returns one only
/// for `use_instance_role`.
fn add_credentials(
    builder: AmazonS3Builder,
    config: &ObjectStoreConfig,
    read_variable: impl Fn(&str) -> Option<String>,
) -> Result<AmazonS3Builder, BucketError> {
    if config.use_instance_role {
        return Ok(builder);
    } else if !config.use_environment_credentials {
        return Ok(builder
            .with_access_key_id(&config.access_key_id)
            .with_secret_access_key(&config.secret_access_key.0));
    }
    let read_variable = |name: &str| {
        let value = read_variable(name)?.trim().to_owned();
        (!value.is_empty()).then_some(value)
    };
    let is_complete = |names: &[&str]| names.iter().all(|name| read_variable(name).is_some());
    let Some((required, optional)) =
        (ENVIRONMENT_SOURCES.iter()).find(|(names, _)| is_complete(names))
    else {
        let sources = ENVIRONMENT_SOURCES.map(|(names, _)| names.join(" and "));
        return Err(BucketError::Setup(format!(
            "object_store.use_environment_credentials needs {}",
            sources.join(", or ")
        )));
    };
    Ok(required
        .iter()
        .chain(*optional)
        .fold(builder, |builder, name| {
            let key = name.to_lowercase().parse();
            match read_variable(name) {
                Some(value) => builder.with_config(key.expect("the library knows the name"), value),
                None => builder,
            }
        }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_complete_source_is_passed_to_the_library() {
        let config = ObjectStoreConfig {
            use_environment_credentials: true,
            ..ObjectStoreConfig::default()
        };
        let configure = |names: &[&str]| {
            let read_variable =
                |name: &str| Some(if names.contains(&name) { "x\n" } else { "" }.to_owned());
            add_credentials(AmazonS3Builder::new(), &config, read_variable)
        };
        for (required, optional) in ENVIRONMENT_SOURCES {
            let names = [required, optional].concat();
            let builder = configure(&names).unwrap();
            for name in &names {
                let value = builder.get_config_value(&name.to_lowercase().parse().unwrap());
                assert_eq!(value.as_deref(), Some("x"), "{name}");
            }
            assert!(configure(&names[1..]).is_err(), "{names:?}");
        }
    }
}
