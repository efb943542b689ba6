//! Telling a certificate that was issued for a cluster from one that it has taken over.

use crate::settings::credentials::uris_of;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

const CLUSTER_SCHEME: &str = "forkwood-cluster:///";

/// The common name of the authority that is made for a cluster.
pub fn authority_name(cluster: &str) -> String {
    format!("Forkwood {cluster}")
}

/// The alternative name of a server whose cluster has kept another's authority.
pub fn cluster_uri(cluster: &str) -> String {
    format!("{CLUSTER_SCHEME}{}", utf8_percent_encode(cluster, NON_ALPHANUMERIC))
}

/// What a certificate says of the cluster that it is for.
#[derive(Default)]
pub(crate) struct Provenance {
    /// The common name of its authority.
    issuer: String,
    cluster_uri: Option<String>,
}

impl Provenance {
    pub fn of(der: &[u8]) -> Self {
        let Ok((_, certificate)) = x509_parser::parse_x509_certificate(der) else {
            return Self::default();
        };
        let issuer = certificate.issuer().iter_common_name().find_map(|it| it.as_str().ok());
        let cluster_uri =
            uris_of(&certificate).into_iter().find(|it| it.starts_with(CLUSTER_SCHEME));
        Self { issuer: issuer.unwrap_or_default().into(), cluster_uri }
    }

    /// That of a client of the same authority.
    pub fn of_a_client(&self) -> Self {
        Self { issuer: self.issuer.clone(), cluster_uri: None }
    }

    /// Whether no cluster before this one can have known the certificate.
    pub fn is_no_older_than(&self, cluster: &str) -> bool {
        self.issuer == authority_name(cluster) || self.cluster_uri == Some(cluster_uri(cluster))
    }

    /// Whether a server of `cluster`, with the certificate `own`, takes this for another cluster's
    /// server. A second authority is trusted on purpose, and need not name the cluster.
    pub fn is_foreign_to(&self, cluster: &str, own: &Self) -> bool {
        match &self.cluster_uri {
            Some(uri) => *uri != cluster_uri(cluster),
            None => own.cluster_uri.is_some() && own.issuer == self.issuer,
        }
    }
}
