//! The files of one mutual-TLS identity, as rustls settings for either end.

use crate::{Authorities, Reloading, in_file};
use forkwood_trees::Result;
use serde::{Deserialize, Serialize};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio_rustls::rustls::{
    self,
    CertificateError::{Expired, ExpiredContext, NotValidYet, NotValidYetContext},
    DigitallySignedStruct,
    Error::InvalidCertificate,
    SignatureScheme,
    client::{
        ResolvesClientCert,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, ring},
    pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject},
    server::danger::ClientCertVerifier,
    sign::CertifiedKey,
};

type CheckFiles = Arc<dyn Fn(&TlsFiles) -> Result<()> + Send + Sync>;

/// PEM files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The authorities whose certificates the other end may present.
    pub ca: PathBuf,
    /// This end's certificate, then any intermediate ones.
    pub cert: PathBuf,
    /// The private key of `cert`.
    pub key: PathBuf,
}

impl TlsFiles {
    /// Takes relative paths as relative to the settings file at `config`.
    pub fn beside(self, config: &Path) -> Self {
        let dir = config.parent().unwrap_or(Path::new(""));
        Self { ca: dir.join(self.ca), cert: dir.join(self.cert), key: dir.join(self.key) }
    }

    /// All three files, for a caller that watches them for changes.
    pub fn paths(&self) -> Vec<PathBuf> {
        vec![self.ca.clone(), self.cert.clone(), self.key.clone()]
    }

    /// What `load` makes of the files, now and whenever they change. A certificate takes the place of
    /// another only between its dates.
    pub fn follow<T>(
        &self,
        load: impl Fn(&Self) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Reloading<T>> {
        self.follow_if(Arc::new(|_| Ok(())), load)
    }

    /// [`Self::follow`], but changed files must also pass `check`.
    pub fn follow_if<T>(
        &self,
        check: CheckFiles,
        load: impl Fn(&Self) -> Result<T> + Send + Sync + 'static,
    ) -> Result<Reloading<T>> {
        // The process may change its directory before they are read again.
        let fixed = |path: &PathBuf| std::path::absolute(path).map_err(in_file(path));
        let loaded =
            Self { ca: fixed(&self.ca)?, cert: fixed(&self.cert)?, key: fixed(&self.key)? };
        let checked = loaded.clone();
        let followed = Reloading::new(loaded.paths(), move || load(&loaded))?;
        Ok(followed.checking(move || checked.check_dates().and_then(|()| check(&checked))))
    }

    /// Any other fault is for the other end to judge, which may trust other authorities.
    fn check_dates(&self) -> Result<()> {
        let chain = certificates(&self.cert)?;
        match self.authorities()?.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()) {
            Err(
                why @ InvalidCertificate(
                    Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. },
                ),
            ) => Err(in_file(&self.cert)(why)),
            _ => Ok(()),
        }
    }

    /// This end's certificate, and then any intermediate ones.
    pub fn chain(&self) -> Result<Vec<CertificateDer<'static>>> {
        certificates(&self.cert)
    }

    /// What judges the other end's chain of certificates by `ca`, which is read once.
    pub fn authorities(&self) -> Result<Authorities> {
        Authorities::new(&self.ca, certificates(&self.ca)?, provider())
    }

    /// Each handshake uses the files as they then are, so they can be renewed while it is in use.
    pub fn for_client(&self) -> Result<rustls::ClientConfig> {
        self.for_client_if(Arc::new(|_| Ok(())))
    }

    /// [`Self::for_client`], but changed files must also pass `check`.
    pub fn for_client_if(&self, check: CheckFiles) -> Result<rustls::ClientConfig> {
        let caller = Arc::new(Caller(self.follow_if(check, Self::load_caller)?));
        let mut config = rustls::ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .map_err(in_file(&self.cert))?
            // It only passes each check on to the standard verifier.
            .dangerous()
            .with_custom_certificate_verifier(caller.clone())
            .with_client_cert_resolver(caller);
        config.resumption = rustls::client::Resumption::disabled();
        config.alpn_protocols = vec![b"h2".into()];
        Ok(config)
    }

    /// The settings of a listener that demands a certificate from `ca`. The files are read once.
    pub fn for_server(&self) -> Result<rustls::ServerConfig> {
        let clients = Arc::new(self.authorities()?);
        let chain = certificates(&self.cert)?;
        let key = self.private_key()?;
        let mut config = rustls::ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|b| b.with_client_cert_verifier(clients).with_single_cert(chain, key))
            .map_err(in_file(&self.cert))?;
        // A resumed session skips the certificates' dates, and is given tickets for the next.
        config.send_tls13_tickets = 0;
        config.alpn_protocols = vec![b"h2".into()];
        Ok(config)
    }

    fn load_caller(&self) -> Result<Loaded> {
        let servers = self.authorities()?;
        let own =
            CertifiedKey::from_der(certificates(&self.cert)?, self.private_key()?, &provider());
        Ok(Loaded { servers, own: Arc::new(own.map_err(in_file(&self.cert))?) })
    }

    fn private_key(&self) -> Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_file(&self.key).map_err(in_file(&self.key))
    }
}

/// The calling end's part in a handshake.
struct Caller(Reloading<Loaded>);

struct Loaded {
    servers: Authorities,
    own: Arc<CertifiedKey>,
}

impl std::fmt::Debug for Caller {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Caller")
    }
}

impl ResolvesClientCert for Caller {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.current().own.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ServerCertVerifier for Caller {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.0.current().servers.verify_server_cert((certificate, intermediates), name, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.current().servers.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.current().servers.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.current().servers.supported_verify_schemes()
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
