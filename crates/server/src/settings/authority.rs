//! Telling an authority that was made for a cluster from one that it has taken over.

use crate::settings::credentials::Identity;
use std::path::Path;
use tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};

/// The common name of the authority that is made for a cluster.
pub fn authority_name(cluster: &str) -> String {
    format!("Forkwood {cluster}")
}

/// Whether the file trusts that authority alone.
pub(crate) fn was_made_for(cluster: &str, ca: &Path) -> bool {
    let is_own =
        |der: CertificateDer| Identity::from_certificate(&der).name == authority_name(cluster);
    CertificateDer::pem_file_iter(ca).is_ok_and(|mut all| all.all(|der| der.is_ok_and(is_own)))
}
