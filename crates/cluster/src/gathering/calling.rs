//! A founder's side: it asks the gatherer, until that answers.

use super::wire::{self, Answer, Question};
use forkwood_server::ServerConfig;
use forkwood_store::load::{ExtentRoots, StripeRoots, Summit};
use forkwood_trees::{Code, Error, Genesis, Result};
use std::{io, sync::Arc, time::Duration};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, rustls, rustls::pki_types::ServerName};

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The way to `forkwood gather`. Its calls block until the holders have hashed every extent.
#[derive(Clone, Copy)]
pub struct Gatherer<'a> {
    pub address: &'a str,
    /// The caller's.
    pub config: &'a ServerConfig,
    pub genesis: &'a Genesis,
}

impl Gatherer<'_> {
    /// For a fork server.
    pub fn roots(self) -> Result<StripeRoots> {
        self.ask(None, |bytes| StripeRoots::from_bytes(bytes, self.genesis))
    }

    /// For a holder, which gives its `own` roots.
    pub fn summits(self, own: &ExtentRoots) -> Result<Vec<Summit>> {
        self.ask(Some(own.clone()), |bytes| Ok(wire::decode(bytes)?))
    }

    fn ask<T>(self, own: Option<ExtentRoots>, read: impl FnOnce(&[u8]) -> Result<T>) -> Result<T> {
        let (cluster, from) = (self.config.cluster.clone(), self.config.id);
        let question =
            wire::encode(&Question { cluster, from, genesis: self.genesis.clone(), own });
        // On a thread of its own, as the caller's may be inside a runtime already.
        let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
        let insist = || runtime()?.block_on(self.insist(&question));
        let asked = std::thread::scope(|scope| scope.spawn(insist).join());
        let bytes = asked.unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        let answer: Answer = postcard::from_bytes(&bytes).map_err(|it| self.refusal(it))?;
        read(answer.map_err(|why| self.refusal(why))?)
    }

    /// The gatherer may start later, or start again.
    async fn insist(self, question: &[u8]) -> Result<Vec<u8>> {
        let tls =
            self.config.tls.as_ref().ok_or_else(|| self.refusal("the config has no `tls`"))?;
        let connector = TlsConnector::from(Arc::new(tls.for_client()?));
        let host = self.address.rsplit_once(':').map_or("", |it| it.0.trim_matches(['[', ']']));
        let name = ServerName::try_from(host.to_owned()).map_err(|it| self.refusal(it))?;
        let once = async || {
            let socket = TcpStream::connect(self.address).await?;
            wire::keep_alive(&socket)?;
            let mut stream = connector.connect(name.clone(), socket).await?;
            wire::send(&mut stream, question).await?;
            wire::receive(&mut stream).await
        };
        let is_of_tls = |it: &io::Error| it.get_ref().is_some_and(|it| it.is::<rustls::Error>());
        let mut has_warned = false;
        loop {
            match once().await {
                Ok(answer) => return Ok(answer),
                Err(error) if is_of_tls(&error) => return Err(self.refusal(error)),
                Err(error) if !std::mem::replace(&mut has_warned, true) => {
                    tracing::warn!(%error, "waiting for `forkwood gather` at {}", self.address)
                }
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    fn refusal(self, why: impl std::fmt::Display) -> Error {
        Code::InvalidArgument.because(format!("the gatherer at {}: {why}", self.address))
    }
}
