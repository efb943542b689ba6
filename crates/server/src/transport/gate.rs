//! The server's end of TLS: who gets in, and until when.

use crate::ServerConfig;
use crate::settings::authority::{cluster_uri, provenance};
use crate::settings::credentials::{Access, Identity};
use forkwood_proto::{Authorities, Reloading, TlsFiles, in_file, wire::Socket};
use forkwood_replica::{AdmitPeer, Credential, KnownRevocations, Pin, Revocations, Shown};
use forkwood_trees::{Error, Result, ServerId};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::{sync::watch, time::sleep};
use tokio_rustls::rustls::pki_types::{CertificateDer, UnixTime};
use tokio_rustls::rustls::server::danger::ClientCertVerifier;
use tokio_rustls::{TlsAcceptor, server::TlsStream};

const CHECK_PERIOD: Duration = Duration::from_secs(1);
/// How long a new connection of a revoked identity lasts.
const REFUSAL_TIME: Duration = Duration::from_secs(1);
/// For this long after a certificate's end, calls can finish and new ones are told why they fail.
const EXPIRY_GRACE: Duration = Duration::from_secs(5);
/// A server that has been renewed replaces its links to peers over this time before the old end.
/// A cluster's certificates all end together, and its links must not all fail then.
const RELINKING_TIME: Duration = Duration::from_secs(60);

/// Decides who gets in. It follows the server's TLS files, and the revocations that it is given.
pub(crate) struct Gate {
    cluster: String,
    tls: Reloading<Tls>,
    revocations: watch::Receiver<KnownRevocations>,
    /// The keys of the nameless peers that it has dialled, and as whom. Voters that start together
    /// must call each other before any has a pin.
    met: Mutex<BTreeMap<String, ServerId>>,
}

struct Tls {
    acceptor: TlsAcceptor,
    verifier: Authorities,
    own: Identity,
}

impl Gate {
    /// `None` for a server without TLS. `protocol` is the name that the handshake agrees on.
    pub fn new(
        config: &ServerConfig,
        protocol: &'static str,
        revocations: watch::Receiver<KnownRevocations>,
    ) -> Result<Option<Arc<Self>>> {
        let Some(files) = &config.tls else { return Ok(None) };
        let check = own_certificate_check(config, revocations.clone());
        let tls = files.follow_if(check, move |files| {
            let mut tls = files.for_server()?;
            tls.alpn_protocols = vec![protocol.into()];
            let (verifier, chain) = (files.authorities()?, files.chain()?);
            // Callers may trust an authority that this server does not.
            let is_trusted =
                verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).is_ok();
            let own = Identity::from_chain(&chain, &verifier).filter(|_| is_trusted);
            let own = own.unwrap_or_else(|| unverified(&chain));
            Ok(Tls { acceptor: Arc::new(tls).into(), verifier, own })
        })?;
        let warn = |error| tracing::warn!("the earlier credentials stay in use: {error}");
        Ok(Some(Arc::new(Self {
            cluster: config.cluster.clone(),
            tls: tls.reporting(warn),
            revocations,
            met: <_>::default(),
        })))
    }

    /// A revoked identity is let in with no role, so that its calls can be told why they fail.
    pub async fn admit<S: Socket>(
        self: &Arc<Self>,
        socket: S,
    ) -> io::Result<(Identity, Pass, TlsStream<S>)> {
        let tls = self.tls.current();
        let socket = tls.acceptor.accept(socket).await?;
        let chain = socket.get_ref().1.peer_certificates().unwrap_or_default();
        let mut identity =
            Identity::from_chain(chain, &tls.verifier).ok_or(io::ErrorKind::InvalidData)?;
        let met = self.met.lock().get(&identity.provenance.key).copied();
        let shown = met.map_or(Shown::ByACaller, Shown::AtAddressOf);
        if self.refuses(&tls, &identity, shown) {
            (identity.roles, identity.is_revoked) = (Vec::new(), true);
        }
        let pass = self.pass(&tls, &identity, shown, chain);
        Ok((identity, pass, socket))
    }

    /// The same test for the peers that this server dials, since the leader dials its voters.
    pub fn for_dialling(self: Arc<Self>) -> AdmitPeer {
        Arc::new(move |id, chain| {
            let tls = self.tls.current();
            let identity =
                Identity::from_chain(chain, &tls.verifier).ok_or(io::ErrorKind::InvalidData)?;
            let shown = Shown::AtAddressOf(id);
            if self.refuses(&tls, &identity, shown) {
                let who = identity.as_refused_by(&self.cluster);
                return Err(io::Error::other(format!("{who} is revoked")));
            }
            if identity.credential().is_nameless() {
                self.met.lock().insert(identity.provenance.key.clone(), id);
            }
            // The dialler follows the files by itself, and may have had older ones.
            let pass = Pass { verified_by: None, ..self.pass(&tls, &identity, shown, chain) };
            Ok(Box::pin(pass.until_void()))
        })
    }

    fn pass(
        self: &Arc<Self>,
        tls: &Arc<Tls>,
        other: &Identity,
        shown: Shown,
        chain: &[CertificateDer<'static>],
    ) -> Pass {
        let (other_end, expires) =
            (other.expires, tls.own.expires.into_iter().chain(other.expires).min());
        let own_end = tls.own.expires.filter(|_| other.roles.contains(&Access::Peer));
        let (credential, was_revoked) = (other.credential(), other.is_revoked);
        let (chain, verified_by) = (chain.to_vec(), Some(tls.clone()));
        Pass {
            gate: self.clone(),
            chain,
            verified_by,
            credential,
            shown,
            was_revoked,
            expires,
            own_end,
            other_end,
        }
    }

    /// The names that it refuses in a client's certificate of its own authority.
    pub fn revoked(&self) -> Vec<String> {
        let Credential { issuer, .. } = self.tls.current().own.credential();
        let (client, known) = (Credential { issuer, ..<_>::default() }, self.revocations.borrow());
        let names = Revocations::from_iter(known.binding(&client).cloned().flatten());
        names.into_iter().map(String::from).collect()
    }

    pub fn own_name(&self) -> String {
        self.tls.current().own.name.clone()
    }

    /// A [`ReplicaConfig::pin_of`](forkwood_replica::ReplicaConfig::pin_of).
    pub fn pin_of(&self, id: ServerId, certificate: Option<Vec<u8>>) -> Option<Pin> {
        let tls = self.tls.current();
        let shown = certificate.map_or_else(|| tls.own.clone(), |it| unverified(&[it.into()]));
        (!self.refuses(&tls, &shown, Shown::AtAddressOf(id))).then(|| Pin::of(shown.credential()))
    }

    /// Fails if no peer would admit this server, going by the data that it has opened. One that its
    /// own cluster has revoked may run, to tell its clients so.
    pub fn check_may_start(&self, config: &ServerConfig) -> Result<()> {
        let check = own_certificate_check(config, self.revocations.clone());
        let Some(Err(error)) = config.tls.as_ref().map(&*check) else { return Ok(()) };
        let tls = self.tls.current();
        if self.revocations.borrow().revoked.check(&tls.own.name).is_ok() {
            return Err(error);
        }
        tracing::warn!("peers will refuse this server: {error}");
        Ok(())
    }

    /// Another cluster's server counts as revoked.
    fn refuses(&self, tls: &Tls, other: &Identity, shown: Shown) -> bool {
        self.revocations.borrow().refuses(
            &other.credential(),
            shown,
            &self.cluster,
            &tls.own.credential(),
        )
    }
}

/// Refuses a certificate that this server's peers would. Its open links would hide that until they break.
pub(crate) fn own_certificate_check(
    config: &ServerConfig,
    revocations: watch::Receiver<KnownRevocations>,
) -> Arc<impl Fn(&TlsFiles) -> Result<()> + use<>> {
    let (cluster, id) = (config.cluster.clone(), config.id);
    Arc::new(move |files: &TlsFiles| {
        let (own, known) = (unverified(&files.chain()?).credential(), revocations.borrow());
        known.revoked.check(&own.name).map_err(|why| in_file(&files.cert)(why.message))?;
        match known.refuses(&own, Shown::AtAddressOf(id), &cluster, &own) {
            true => Err(lacks_name(files, &cluster)),
            false => Ok(()),
        }
    })
}

/// A new cluster pins no key.
pub(crate) fn check_names_its_cluster(config: &ServerConfig) -> Result<()> {
    let Some(files) = &config.tls else { return Ok(()) };
    match provenance(&files.chain()?[0]).cluster.as_ref() == Some(&config.cluster) {
        true => Ok(()),
        false => Err(lacks_name(files, &config.cluster)),
    }
}

fn lacks_name(files: &TlsFiles, cluster: &str) -> Error {
    in_file(&files.cert)(format!(
        "a server's certificate must name its cluster, by the alternative name URI:{}; `forkwood \
         issue renewal` adds that",
        cluster_uri(cluster)
    ))
}

fn unverified(chain: &[CertificateDer]) -> Identity {
    Identity { provenance: provenance(&chain[0]), ..Identity::from_certificate(&chain[0]) }
}

/// What keeps a connection open.
pub(crate) struct Pass {
    gate: Arc<Gate>,
    /// The other end's certificate, and any between that and its authority.
    chain: Vec<CertificateDer<'static>>,
    verified_by: Option<Arc<Tls>>,
    credential: Credential,
    shown: Shown,
    /// It was let in only to be told so.
    was_revoked: bool,
    /// When the first of the connection's certificates runs out.
    expires: Option<SystemTime>,
    /// On a link to a peer, when the certificate runs out that this server showed.
    own_end: Option<SystemTime>,
    /// When the other end's chain runs out, by the authorities as they were.
    other_end: Option<SystemTime>,
}

impl Pass {
    /// Says why the connection must end. A call that never ends would otherwise outlast that.
    pub async fn until_void(self) -> &'static str {
        tokio::select! {
            biased;
            () = self.until_revoked() => "its identity is revoked",
            () = self.until_expelled() => "the cluster has revoked this server",
            why = self.until_outdated() => why,
        }
    }

    async fn until_revoked(&self) {
        if self.was_revoked {
            return sleep(REFUSAL_TIME).await;
        }
        let mut revocations = self.gate.revocations.clone();
        let (cluster, own) = (&self.gate.cluster, self.gate.tls.current().own.credential());
        let revoked = revocations
            .wait_for(|known| known.refuses(&self.credential, self.shown, cluster, &own));
        let _or_the_server_has_stopped = revoked.await;
    }

    /// A server that hears of no more revocations must not go on with a call that it has begun.
    async fn until_expelled(&self) {
        let mut revocations = self.gate.revocations.clone();
        for state in [true, false] {
            let _or_it_has_stopped = revocations.wait_for(|it| it.is_caught_up == state).await;
        }
        sleep(EXPIRY_GRACE).await;
    }

    async fn until_outdated(&self) -> &'static str {
        let mut verified_by = self.verified_by.clone();
        // Timers follow neither a clock that is set nor a machine that is suspended.
        while self.expires.is_none_or(|expiry| SystemTime::now() <= expiry) {
            sleep(CHECK_PERIOD).await;
            if self.has_lost_its_authority(&mut verified_by) {
                return "its authority is no longer trusted";
            }
            if self.is_time_to_relink() {
                return "a certificate has been renewed";
            }
        }
        sleep(EXPIRY_GRACE).await;
        "a certificate has expired"
    }

    /// The chain is verified again whenever the files have changed. A server is a caller too, so
    /// that test serves for both directions.
    fn has_lost_its_authority(&self, verified_by: &mut Option<Arc<Tls>>) -> bool {
        let (tls, now) = (self.gate.tls.current(), UnixTime::now());
        verified_by.replace(tls.clone()).is_none_or(|earlier| !Arc::ptr_eq(&earlier, &tls))
            && tls.verifier.verify_client_cert(&self.chain[0], &self.chain[1..], now).is_err()
    }

    /// Each check is as likely as any other to say so, up to one that is well before the end.
    fn is_time_to_relink(&self) -> bool {
        let is_drawn = |end: Option<SystemTime>| {
            let left = end.and_then(|end| end.duration_since(SystemTime::now()).ok());
            left.map(|left| left.saturating_sub(EXPIRY_GRACE)).is_some_and(|left| {
                left < RELINKING_TIME
                    && rand::random_range(0..=left.div_duration_f32(CHECK_PERIOD) as u32) == 0
            })
        };
        let tls = self.gate.tls.current();
        is_drawn(self.own_end) && tls.own.expires > self.own_end
            || is_drawn(self.other_end) && tls.verifier.end_of_chain(&self.chain) > self.other_end
    }
}
