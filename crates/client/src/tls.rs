//! The files of one mutual-TLS identity, as rustls settings for either end.

use crate::in_file;
use forkwood_trees::Result;
use serde::{Deserialize, Serialize};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio_rustls::rustls::{
    self, RootCertStore,
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
};

/// PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The authorities whose certificates the other end may present.
    pub ca: PathBuf,
    /// This end's certificate, then any intermediate ones.
    pub cert: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    /// Takes relative paths as relative to the settings file at `config`.
    pub fn beside(self, config: &Path) -> Self {
        let dir = config.parent().unwrap_or(Path::new(""));
        Self { ca: dir.join(self.ca), cert: dir.join(self.cert), key: dir.join(self.key) }
    }

    pub fn for_client(&self) -> Result<rustls::ClientConfig> {
        let (roots, chain, key) = (self.roots()?, certificates(&self.cert)?, self.private_key()?);
        let mut config = rustls::ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|b| b.with_root_certificates(roots).with_client_auth_cert(chain, key))
            .map_err(in_file(&self.cert))?;
        config.resumption = rustls::client::Resumption::disabled();
        config.alpn_protocols = vec![b"h2".into()];
        Ok(config)
    }

    pub fn for_server(&self) -> Result<rustls::ServerConfig> {
        let (roots, chain, key) = (self.roots()?, certificates(&self.cert)?, self.private_key()?);
        let clients = WebPkiClientVerifier::builder_with_provider(roots, provider()).build();
        let clients = clients.map_err(in_file(&self.ca))?;
        let mut config = rustls::ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|b| b.with_client_cert_verifier(clients).with_single_cert(chain, key))
            .map_err(in_file(&self.cert))?;
        // A resumed session skips the certificates' dates, and is given tickets for the next.
        config.send_tls13_tickets = 0;
        config.alpn_protocols = vec![b"h2".into()];
        Ok(config)
    }

    fn roots(&self) -> Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        for certificate in certificates(&self.ca)? {
            roots.add(certificate).map_err(in_file(&self.ca))?;
        }
        Ok(Arc::new(roots))
    }

    fn private_key(&self) -> Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_file(&self.key).map_err(in_file(&self.key))
    }
}

fn provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds anywhere")]
    let mut provider = ring::default_provider();
    // The cheapest of the three TLS 1.3 suites wherever there are AES instructions.
    let cheapest = rustls::CipherSuite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != cheapest);
    Arc::new(provider)
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let found: Vec<_> =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(in_file(path))?;
    if found.is_empty() { Err(in_file(path)("it holds no certificate")) } else { Ok(found) }
}
