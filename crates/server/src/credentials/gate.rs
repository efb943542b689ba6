//! The server's end of TLS: who gets in, and until when.

use super::{Identity, Revoked};
use crate::ServerConfig;
use forkwood_client::{in_file, wire::Socket};
use forkwood_trees::Result;
use std::{collections::BTreeSet, io, sync::Arc, time::SystemTime};
use tokio_rustls::{
    TlsAcceptor,
    rustls::pki_types::{CertificateDer, pem::PemObject},
    server::TlsStream,
};

pub(crate) struct Gate {
    tls: TlsAcceptor,
    revoked: BTreeSet<Revoked>,
    own: Identity,
}

impl Gate {
    /// `None` for a server without TLS. `protocol` is the name that the handshake agrees on.
    pub fn new(config: &ServerConfig, protocol: &str) -> Result<Option<Arc<Self>>> {
        let Some(files) = &config.tls else { return Ok(None) };
        let mut tls = files.for_server()?;
        tls.alpn_protocols = vec![protocol.into()];
        let own = CertificateDer::from_pem_file(&files.cert).map_err(in_file(&files.cert))?;
        let (own, revoked) = (Identity::from_certificate(&own), config.revoked.clone());
        Ok(Some(Arc::new(Self { tls: Arc::new(tls).into(), revoked, own })))
    }

    pub async fn admit<S: Socket>(&self, socket: S) -> io::Result<(Identity, TlsStream<S>)> {
        let socket = self.tls.accept(socket).await?;
        let certificate = socket.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let identity = Identity::from_certificate(certificate.ok_or(io::ErrorKind::InvalidData)?);
        if self.revoked.iter().any(|entry| entry.names(&identity.name)) {
            return Err(io::Error::other(format!("{:?} is revoked", identity.name)));
        }
        Ok((identity, socket))
    }

    /// When the first of a connection's two certificates runs out.
    pub fn expiry(&self, other: &Identity) -> Option<SystemTime> {
        self.own.expires.into_iter().chain(other.expires).min()
    }
}
