//! What a certificate says of its holder, and of its cluster.

use serde::{Deserialize, Serialize};

/// The common name of the authority that is made for a cluster.
pub fn authority_name(cluster: &str) -> String {
    format!("Forkwood {cluster}")
}

/// All of a certificate that decides whether it is refused.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub name: String,
    pub is_a_servers: bool,
    /// The name of the authority that signed it.
    pub issuer: String,
    /// The cluster that it says it is for.
    pub cluster: Option<String>,
    /// A digest of its public key.
    pub key: String,
}

/// One of an unknown authority.
impl From<&str> for Credential {
    fn from(name: &str) -> Self {
        Self { name: name.into(), ..Self::default() }
    }
}

impl Credential {
    /// Whether no cluster before this one can have known it.
    pub(crate) fn was_made_for(&self, cluster: &str) -> bool {
        self.issuer == authority_name(cluster) || self.cluster.as_deref() == Some(cluster)
    }

    /// Whether it is a server's, and does not say of which cluster.
    pub fn is_nameless(&self) -> bool {
        self.is_a_servers && self.cluster.is_none()
    }
}
