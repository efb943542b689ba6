//! The authorities that one end trusts. Each counts only until its own certificate ends, which
//! rustls does not check of a trust anchor.

use crate::in_file;
use forkwood_trees::Result;
use std::{
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};
use tokio_rustls::rustls::{
    self, CertificateError, DigitallySignedStruct, DistinguishedName, RootCertStore,
    SignatureScheme,
    client::{
        WebPkiServerVerifier,
        danger::{HandshakeSignatureValid, ServerCertVerifier},
    },
    crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        WebPkiClientVerifier,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
};

/// The certificates of one `ca` file.
#[derive(Debug)]
pub struct Authorities {
    all: Arc<RootCertStore>,
    /// In the order of `all`.
    ends: Vec<SystemTime>,
    subjects: Vec<DistinguishedName>,
    provider: Arc<CryptoProvider>,
}

/// The last second of a certificate's life.
pub fn end_of(certificate: &CertificateDer) -> Option<SystemTime> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    Some(parsed.validity().not_after.to_datetime().into())
}

impl Authorities {
    pub(crate) fn new(
        file: &Path,
        certificates: Vec<CertificateDer<'static>>,
        provider: Arc<CryptoProvider>,
    ) -> Result<Self> {
        let (mut all, mut ends) = (RootCertStore::empty(), Vec::new());
        for certificate in certificates {
            let undated = || in_file(file)("a certificate's dates cannot be read");
            ends.push(end_of(&certificate).ok_or_else(undated)?);
            all.add(certificate).map_err(in_file(file))?;
        }
        Ok(Self { subjects: all.subjects(), all: all.into(), ends, provider })
    }

    /// When each of them ends.
    pub fn ends(&self) -> &[SystemTime] {
        &self.ends
    }

    /// When a caller's chain stops being valid: at the first end of a certificate that it cannot do
    /// without on its way to an authority, that one's included. `None` if it is empty or unreadable.
    pub fn end_of_chain(&self, chain: &[CertificateDer]) -> Option<SystemTime> {
        let (first, between) = chain.split_first()?;
        let own = end_of(first)?;
        let others = between.iter().filter_map(end_of).chain(self.ends.iter().copied());
        let mut ends = Vec::from_iter(others.filter(|end| *end < own));
        ends.sort_unstable();
        let outlasted = ends.partition_point(|end| {
            let after = SystemTime::now().max(*end + Duration::from_secs(1));
            let after = after.duration_since(UNIX_EPOCH).unwrap_or_default();
            self.verify_client_cert(first, between, UnixTime::since_unix_epoch(after)).is_ok()
        });
        Some(ends.get(outlasted).copied().unwrap_or(own))
    }

    pub(crate) fn verify_server_cert(
        &self,
        chain: (&CertificateDer, &[CertificateDer]),
        name: &ServerName,
        now: UnixTime,
    ) -> Result<rustls::client::danger::ServerCertVerified, rustls::Error> {
        self.verify_at(now, |roots| {
            let verifier =
                WebPkiServerVerifier::builder_with_provider(roots, self.provider.clone());
            let verifier = verifier.build().map_err(|_| CertificateError::UnknownIssuer)?;
            verifier.verify_server_cert(chain.0, chain.1, name, &[], now)
        })
    }

    /// Verifies by those that have not ended. What only another vouches for has expired.
    fn verify_at<T>(
        &self,
        now: UnixTime,
        verify: impl Fn(Arc<RootCertStore>) -> Result<T, rustls::Error>,
    ) -> Result<T, rustls::Error> {
        let now = UNIX_EPOCH + Duration::from_secs(now.as_secs());
        if self.ends.iter().all(|end| now <= *end) {
            return verify(self.all.clone());
        }
        let live = self.all.roots.iter().zip(&self.ends).filter(|(_, end)| now <= **end);
        let live = RootCertStore::from_iter(live.map(|(root, _)| root.clone()));
        verify(live.into())
            .or_else(|_| verify(self.all.clone()).and(Err(CertificateError::Expired.into())))
    }
}

impl ClientCertVerifier for Authorities {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.subjects
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.verify_at(now, |roots| {
            let verifier =
                WebPkiClientVerifier::builder_with_provider(roots, self.provider.clone());
            let verifier = verifier.build().map_err(|_| CertificateError::UnknownIssuer)?;
            verifier.verify_client_cert(certificate, intermediates, now)
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls12_signature(message, certificate, signature, algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.provider.signature_verification_algorithms.supported_schemes()
    }
}
