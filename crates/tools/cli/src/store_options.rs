//! The options that name a cluster's bucket.

use anyhow::{Context, anyhow, ensure};
use lakeshared_config::{ObjectStoreConfig, Secret};

pub const CREDENTIAL_VARIABLES: [&str; 2] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];

#[derive(clap::Args)]
pub struct StoreOptions {
    /// An existing S3 bucket. The credentials come from the environment variables
    /// AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
    #[arg(long, value_name = "NAME")]
    bucket: Option<String>,
    /// The key prefix of the cluster's objects.
    #[arg(long, default_value = "")]
    pub prefix: String,
    #[arg(long, default_value = "us-east-1")]
    region: String,
    /// [default: https://s3.REGION.amazonaws.com]
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// Makes each node get its S3 credentials from the EC2 instance metadata service instead.
    #[arg(long)]
    instance_role: bool,
    /// Makes each node get them from its own AWS_* variables: a key, a web identity or a container role.
    #[arg(long, conflicts_with = "instance_role")]
    environment_credentials: bool,
}

impl StoreOptions {
    pub fn build_config(&self) -> anyhow::Result<ObjectStoreConfig> {
        let bucket = self.bucket.clone().context("--bucket is required")?;
        let (prefix, [id_variable, key_variable]) = (self.prefix.clone(), CREDENTIAL_VARIABLES);
        let has_other_source = self.instance_role || self.environment_credentials;
        let read_credential = |name| {
            match has_other_source {
            true => Ok(String::new()),
            false => std::env::var(name).map_err(|_| {
                anyhow!("set the environment variable {name}, or pass --instance-role or --environment-credentials")
            }),
        }
        };
        ensure!(
            has_other_source || std::env::var_os("AWS_SESSION_TOKEN").is_none(),
            "AWS_SESSION_TOKEN is set, but nodes need a long-term key, --instance-role or --environment-credentials"
        );
        let default_endpoint = format!("https://s3.{}.amazonaws.com", self.region);
        Ok(ObjectStoreConfig {
            endpoint: self.endpoint.clone().unwrap_or(default_endpoint),
            region: self.region.clone(),
            bucket,
            prefix,
            access_key_id: read_credential(id_variable)?,
            secret_access_key: Secret(read_credential(key_variable)?),
            use_instance_role: self.instance_role,
            use_environment_credentials: self.environment_credentials,
            ..ObjectStoreConfig::default()
        })
    }
}
