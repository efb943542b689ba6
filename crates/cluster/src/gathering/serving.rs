//! The gatherer's side.

use super::tally::Tally;
use super::wire::{self, Answer, Question};
use anyhow::{Context, Result, ensure};
use forkwood_control::FirstHolders;
use forkwood_disk::Disk;
use forkwood_server::ServerConfig;
use forkwood_server::credentials::{Access, Identity};
use forkwood_store::load::{Seeded, StripeRoots};
use forkwood_trees::{BlockNumber, Genesis};
use parking_lot::Mutex;
use std::{convert::Infallible, net::IpAddr, path::Path, sync::Arc, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, SetOnce};
use tokio_rustls::TlsAcceptor;

/// The listener may have run out of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

struct Gathering {
    cluster: String,
    genesis: Genesis,
    acceptor: TlsAcceptor,
    tally: Mutex<Tally>,
    has_heard: Notify,
    /// For fork servers and for holders, each an encoded [`Answer`].
    answers: SetOnce<[Vec<u8>; 2]>,
}

/// Serves the founders, with the certificate of one of them, until it is dropped or the holders
/// cannot agree. The roots go to `file`, and a later run takes them from there. `progress` is told
/// how many extents are agreed on, and how many there are.
pub async fn gather(
    config: &ServerConfig,
    (genesis, first): (&Genesis, &FirstHolders),
    file: &Path,
    progress: impl Fn(usize, usize),
) -> Result<Infallible> {
    let address = first.gatherer.as_ref().context("`init` was not given --gather-at")?;
    let (host, port) = address.rsplit_once(':').context("the gatherer has no port")?;
    ensure!(
        config.member()?.address.rsplit_once(':').is_some_and(|own| own.0 == host),
        "the founders look for the gatherer at {address}, so it needs the config of a server there"
    );
    let is_a_name = host.trim_matches(['[', ']']).parse::<IpAddr>().is_err() && host != "localhost";
    let listen = if is_a_name { format!("0.0.0.0:{port}") } else { address.clone() };
    let listener =
        TcpListener::bind(&listen).await.with_context(|| format!("{listen} is taken"))?;
    let sizes = Seeded::new(genesis)?.sizes();
    let map = first.map(genesis, BlockNumber(0), &sizes)?;
    let tls = config.tls.as_ref().context("the config has no `tls`")?.for_server()?;
    let gathering = Arc::new(Gathering {
        cluster: config.cluster.clone(),
        genesis: genesis.clone(),
        acceptor: Arc::new(tls).into(),
        tally: Mutex::new(Tally::new(map)),
        has_heard: Notify::new(),
        answers: SetOnce::new(),
    });
    let conclude = async {
        if !file.try_exists()? {
            let roots =
                StripeRoots::of_extents(genesis, &sizes, gathering.agreed(&progress).await?)?;
            Disk::default().write_atomic(file, &roots.to_bytes())?;
        }
        let roots = StripeRoots::read(file, genesis)?;
        let answers = [roots.to_bytes(), wire::encode(&roots.summits(&sizes, first.extent_level))];
        let _is_set_only_here =
            gathering.answers.set(answers.map(|it| wire::encode(&Answer::Ok(&it))));
        let (_, all) = gathering.tally.lock().progress();
        progress(all, all);
        std::future::pending().await
    };
    tokio::select! {
        failure = conclude => failure,
        never = gathering.accept_all(listener) => match never {},
    }
}

impl Gathering {
    /// Tells `progress` of all but the end.
    async fn agreed(
        &self,
        progress: impl Fn(usize, usize),
    ) -> Result<forkwood_store::load::ExtentRoots> {
        loop {
            if let Some(roots) = self.tally.lock().outcome()? {
                return Ok(roots);
            }
            let (agreed, all) = self.tally.lock().progress();
            progress(agreed.min(all - 1), all);
            self.has_heard.notified().await;
        }
    }

    async fn accept_all(self: &Arc<Self>, listener: TcpListener) -> Infallible {
        loop {
            let Ok((socket, from)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let this = self.clone();
            tokio::spawn(async move {
                if let Err(error) = this.answer(socket).await {
                    tracing::warn!(%from, %error, "a caller was not answered");
                }
            });
        }
    }

    async fn answer(&self, socket: TcpStream) -> Result<()> {
        wire::keep_alive(&socket)?;
        let mut stream = self.acceptor.accept(socket).await?;
        let chain = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let caller = Identity::from_certificate(chain.context("it has no certificate")?);
        caller.require(Access::Peer)?;
        let question: Question = wire::decode(&wire::receive(&mut stream).await?)?;
        let is_holder = question.own.is_some();
        let refusal;
        let answer = match self.hear(&caller, question) {
            Ok(()) => &self.answers.wait().await[usize::from(is_holder)],
            Err(why) => {
                refusal = wire::encode(&Answer::Err(why.to_string()));
                &refusal
            }
        };
        Ok(wire::send(&mut stream, answer).await?)
    }

    fn hear(
        &self,
        caller: &Identity,
        Question { cluster, from, genesis, own }: Question,
    ) -> Result<()> {
        ensure!(caller.name == format!("node-{from}"), "{} is not server {from}", caller.name);
        ensure!(cluster == self.cluster, "it gathers for the cluster `{}`", self.cluster);
        ensure!(genesis == self.genesis, "it has another genesis");
        own.map_or(Ok(()), |own| self.tally.lock().hear(from, own))?;
        self.has_heard.notify_one();
        Ok(())
    }
}
