//! Latency and faults.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lakeshared_config::TestStoreSettings;
use rand::seq::IndexedRandom;
use serde::Deserialize;

use crate::gateway::{GatewayFault, choose_item};

/// While this file exists in the data directory, it overrides the configured faults.
const OVERRIDE_FILE_NAME: &str = "faults.json";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadFault {
    /// The upload is not stored.
    Failed,
    /// The upload succeeds after a long delay.
    Slow,
    /// The upload is stored, and the client is told that it failed.
    StoredThenFailed,
    /// The client is told that the upload failed, and it is stored after a long delay.
    FailedThenStored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Operation {
    List,
    Get,
    Put,
    Delete,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestFault {
    /// Status 500.
    InternalError,
    /// Status 503.
    SlowDown,
    /// Status 200 with an error document. For GET and PUT it is status 404, as from a gateway.
    MisleadingStatus,
    /// A listing or a download ends early. A deletion is reported as failed, and happens later.
    Incomplete,
    /// Status 403, or an error for each key of a deletion.
    AccessDenied,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RequestFaults {
    rate: f64,
    /// By default, any kind except `access_denied`.
    kind: Option<RequestFault>,
}

#[derive(Deserialize)]
pub enum ConditionHeader {
    #[serde(rename = "If-Match")]
    IfMatch,
    #[serde(rename = "If-None-Match")]
    IfNoneMatch,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Overrides {
    failure_rate: Option<f64>,
    gateway_failure_rate: Option<f64>,
    /// By default, any kind.
    gateway_fault: Option<GatewayFault>,
    #[serde(default)]
    block_uploads: bool,
    /// The condition of PUT that is accepted but not enforced, as in some S3 servers.
    ignored_header: Option<ConditionHeader>,
    #[serde(default)]
    request_faults: HashMap<Operation, RequestFaults>,
}

pub struct FaultInjector {
    settings: TestStoreSettings,
    override_path: PathBuf,
}

impl FaultInjector {
    pub fn new(settings: TestStoreSettings, data_directory: &Path) -> FaultInjector {
        FaultInjector {
            settings,
            override_path: data_directory.join(OVERRIDE_FILE_NAME),
        }
    }

    pub async fn inject_latency(&self) {
        let milliseconds =
            rand::random_range(self.settings.min_latency_ms..=self.settings.max_latency_ms);
        tokio::time::sleep(Duration::from_millis(milliseconds)).await;
    }

    /// Returns 10 to 30 times the maximum latency.
    pub fn draw_long_delay(&self) -> Duration {
        Duration::from_millis(self.settings.max_latency_ms.max(1) * rand::random_range(10..=30))
    }

    pub fn draw_upload_fault(&self) -> Option<UploadFault> {
        use UploadFault::{Failed, FailedThenStored, Slow, StoredThenFailed};
        let overrides = self.read_overrides();
        if overrides.block_uploads {
            return Some(Failed);
        }
        if rand::random::<f64>() >= overrides.failure_rate.unwrap_or(self.settings.failure_rate) {
            return None;
        }
        [Failed, Slow, StoredThenFailed, FailedThenStored]
            .choose(&mut rand::rng())
            .copied()
    }

    pub fn draw_request_fault(&self, operation: Operation) -> Option<RequestFault> {
        use RequestFault::{Incomplete, InternalError, MisleadingStatus, SlowDown};
        let faults = self.read_overrides().request_faults.remove(&operation)?;
        let transient_kinds = [InternalError, SlowDown, MisleadingStatus, Incomplete];
        let kind = (faults.kind).or(transient_kinds.choose(&mut rand::rng()).copied());
        kind.filter(|_| rand::random::<f64>() < faults.rate)
    }

    pub fn draw_gateway_fault(&self) -> Option<GatewayFault> {
        use GatewayFault::{HtmlPage, MisleadingCode, Redirect};
        let overrides = self.read_overrides();
        let rate = (overrides.gateway_failure_rate).unwrap_or(self.settings.gateway_failure_rate);
        let choose_kind = || choose_item(&[Redirect, HtmlPage, MisleadingCode]);
        (rand::random::<f64>() < rate).then(|| overrides.gateway_fault.unwrap_or_else(choose_kind))
    }

    pub fn get_ignored_header(&self) -> Option<ConditionHeader> {
        self.read_overrides().ignored_header
    }

    fn read_overrides(&self) -> Overrides {
        let Ok(text) = std::fs::read(&self.override_path) else {
            return Overrides::default();
        };
        serde_json::from_slice(&text).unwrap_or_else(|error| {
            tracing::warn!(%error, "ignoring invalid {}", self.override_path.display());
            Overrides::default()
        })
    }
}
