//! The client's settings.

use forkwood_proto::{TlsFiles, read_settings};
use forkwood_trees::{BadSetting, Code, Result};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::Path};

/// Outlasts a pause or a broken link of 5 s.
const DEFAULT_RESUME_MS: u64 = 6000;

fn is_default_resume(ms: &u64) -> bool {
    *ms == DEFAULT_RESUME_MS
}

/// The content of `client.toml`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientConfig {
    /// The cluster's name. A server of any other takes no call, though it has the same address and
    /// authority. Without it, the client starts only if all of `servers` are of one cluster, which
    /// was never restored.
    pub cluster: Option<String>,
    /// `host:port` of one or more servers. The client learns the others from them.
    pub servers: Vec<String>,
    /// The address of a server that takes everything while it answers. Default: none.
    pub prefer: Option<String>,
    /// A server that is silent for this long, pings included, is passed over. Distance and a slow
    /// upload add to it. Default: 900.
    pub liveness_ms: u64,
    /// For how long a call tries the servers again when none can take it. Default: 5,000.
    pub retry_ms: u64,
    /// For how long a fork waits for a server that is silent, out of reach or cut off, before it
    /// is lost. Default: 6,000.
    // Left out of a file unless it is set, so that clients of release 0.1 can read the file.
    #[serde(skip_serializing_if = "is_default_resume")]
    pub resume_ms: u64,
    /// Whether to send a digest in place of a write that the server is likely to know. Default:
    /// true.
    pub digests: bool,
    /// The PEM files `ca`, `cert` and `key`. Without them, only loopback servers can be reached.
    pub tls: Option<TlsFiles>,
    /// The address to dial in place of a server's own, for proxies and tunnels.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub via: BTreeMap<String, String>,
}

impl Default for ClientConfig {
    fn default() -> Self {
        let (cluster, servers, prefer, via) = Default::default();
        Self {
            cluster,
            servers,
            prefer,
            liveness_ms: 900,
            retry_ms: 5000,
            resume_ms: DEFAULT_RESUME_MS,
            digests: true,
            tls: None,
            via,
        }
    }
}

impl ClientConfig {
    /// Paths in the file are relative to it.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let mut config: Self = read_settings(path.as_ref(), Self::validate)?;
        config.tls = config.tls.map(|tls| tls.beside(path.as_ref()));
        Ok(config)
    }

    pub(crate) fn validate(&self) -> Result<(), BadSetting> {
        BadSetting::unless(self.cluster.as_deref() != Some(""), "cluster", "must not be empty")?;
        BadSetting::unless(!self.servers.is_empty(), "servers", "must list at least one")?;
        BadSetting::unless(self.liveness_ms > 0, "liveness_ms", "must be above 0")
    }

    /// The text of a `client.toml`. Paths are written as they are.
    pub fn to_toml(&self) -> Result<String> {
        toml::to_string(self).map_err(|error| Code::InvalidArgument.because(error.to_string()))
    }
}
