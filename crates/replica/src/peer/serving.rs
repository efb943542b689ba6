//! Takes peers' requests off the wire, and refuses strangers.

use super::{
    Answerer, Links, MAX_MESSAGE_BYTES, PIECE_BYTES, Readable, Request, Socket, full_packets,
    pieces,
    proto::{
        Envelope, Piece,
        peer_server::{Peer, PeerServer},
    },
};
use crate::{durable::version, schema::codec};
use bytes::Bytes;
use forkwood_sched::when_woken;
use forkwood_spread::connection::{self, Recipient};
use forkwood_store::ClusterVersion;
use forkwood_trees::{Code, Error, Result, ServerId};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use prost::Message;
use std::sync::{Arc, OnceLock, atomic::Ordering};
use tonic::{Response, Status, Streaming, service::Routes};

/// Answers the other servers of the cluster.
#[derive(Clone)]
pub struct PeerService {
    answerer: Arc<dyn Answerer>,
    caller: Option<PeerName>,
}

/// The name in a caller's certificate. A request over HTTP/2 may have it as an extension.
#[derive(Clone)]
pub struct PeerName(pub Arc<str>);

impl PeerService {
    pub(crate) fn new(answerer: Arc<dyn Answerer>) -> Self {
        Self { answerer, caller: None }
    }

    /// For one caller's connection.
    pub fn for_caller(&self, name: Option<PeerName>) -> Self {
        Self { answerer: self.answerer.clone(), caller: name.or_else(|| self.caller.clone()) }
    }

    /// For connections that speak HTTP/2.
    pub fn routes(self) -> Routes {
        Routes::new(PeerServer::new(self).max_decoding_message_size(MAX_MESSAGE_BYTES))
    }

    /// Answers on this task. The socket's first byte, still unread, is that of a bare connection.
    pub async fn serve_rpc(&self, socket: impl Socket) -> std::io::Result<()> {
        let caller = &OnceLock::new();
        let meet = |introduction| {
            // One that is garbled is refused for its cluster.
            let caller = caller.get_or_init(|| Envelope::decode(introduction).unwrap_or_default());
            move |recipient, body| self.answer(caller, recipient, body)
        };
        tokio::select! {
            biased;
            () = when_woken(self.answerer.stop().cancelled()) => Ok(()),
            ended = connection::serve(socket, meet) => ended,
        }
    }

    pub(crate) async fn reply(&self, envelope: Envelope) -> Result<Bytes, Status> {
        let id = self.answerer.links().config.id;
        let stopped = || Err(Code::Unavailable.because(format!("server {id} has stopped")));
        let reply = self.answerer.stop().run_until_cancelled(self.serve(envelope)).await;
        reply.unwrap_or_else(stopped).map_err(|error| {
            Status::with_details(tonic::Code::Aborted, &error.message, codec::encode(&error).into())
        })
    }

    fn version(&self) -> ClusterVersion {
        self.answerer.links().config.store.version.get()
    }

    /// What a reply says of the version, which its caller takes for the cluster's.
    fn vouched_version(&self) -> ClusterVersion {
        if has_state(self.answerer.links()) { self.version() } else { ClusterVersion::FIRST }
    }

    pub(crate) async fn serve(&self, envelope: Envelope) -> Result<Bytes> {
        self.answer(&envelope, Recipient::Server, envelope.body.clone()).await
    }

    async fn answer(&self, caller: &Envelope, recipient: Recipient, body: Bytes) -> Result<Bytes> {
        let (links, from) = (self.answerer.links(), ServerId(caller.from));
        let (name, said) = (self.caller.as_ref().map(|it| &*it.0), ClusterVersion(caller.version));
        admit(links, caller)?;
        // A query leaves nothing on the disk, and must not wait for it.
        if recipient == Recipient::Server
            && said > self.version()
            && has_state(links)
            && !caller.founding.is_empty()
            && self.answerer.believes(from, name)
            && let Err(error) = version::hear(&links.config, said).await
        {
            return Err(unfit(links, &error.message));
        }
        check_versions(links, caller)?;
        let reply = if recipient == Recipient::Server {
            let mut padding = &body[..];
            let request = codec::take("a peer's request", &mut padding)?;
            self.answerer.screen(from, name, &request)?;
            // These two store nothing, and tell it whom to call.
            let is_greeting = matches!(request, Request::Hail { .. } | Request::Introduce { .. });
            if said > self.version() && !has_state(links) && !is_greeting {
                return Err(unfit(links, "it has yet to hear the cluster's version from a voter"));
            }
            full_packets::pad(self.answerer.clone().answer(from, request).await?, padding.len())
        } else {
            // Queries give out state, as a store's other requests do.
            self.answerer.screen(from, name, &Request::Store(Bytes::new()))?;
            match self.answerer.readable(from, recipient)? {
                Readable::Extents(holder) => holder.answer_queries(&body).await?,
                Readable::Base(store) => store.answer_queries(&body).await?,
            }
        };
        self.answerer.links().sent_bytes.fetch_add(reply.len() as u64, Ordering::Relaxed);
        Ok(reply)
    }
}

#[tonic::async_trait]
impl Peer for PeerService {
    type FetchStream = BoxStream<'static, Result<Piece, Status>>;

    async fn call(
        &self,
        request: tonic::Request<Streaming<Envelope>>,
    ) -> Result<Response<Piece>, Status> {
        let service = self.for_caller(request.extensions().get().cloned());
        let mut envelopes = request.into_inner();
        let mut envelope = envelopes.message().await?.unwrap_or_default();
        let mut pieces: Vec<Bytes> = envelopes.map_ok(|more| more.body).try_collect().await?;
        if !pieces.is_empty() {
            pieces.insert(0, envelope.body);
            envelope.body =
                codec::copying(pieces.len() * PIECE_BYTES, move || pieces.concat()).into();
        }
        let data = service.reply(envelope).await?;
        Ok(Response::new(Piece {
            total_bytes: data.len() as u64,
            data,
            version: self.vouched_version().0,
        }))
    }

    async fn fetch(
        &self,
        request: tonic::Request<Envelope>,
    ) -> Result<Response<Self::FetchStream>, Status> {
        let service = self.for_caller(request.extensions().get().cloned());
        let data = service.reply(request.into_inner()).await?;
        let (total_bytes, version) = (data.len() as u64, self.vouched_version().0);
        let pieces = pieces(data).map(move |data| Ok(Piece { total_bytes, data, version }));
        Ok(Response::new(stream::iter(pieces).boxed()))
    }
}

fn has_state(links: &Links) -> bool {
    !links.position.borrow().founding.is_empty()
}

fn admit(links: &Links, envelope: &Envelope) -> Result<()> {
    let Envelope { cluster, founding, to, .. } = envelope;
    let (config, position) = (&links.config, links.position.borrow());
    let both_have_state = !founding.is_empty() && !position.founding.is_empty();
    let mismatch = if *cluster != config.cluster {
        format!("belongs to the cluster `{}`, not to `{cluster}`", config.cluster)
    } else if both_have_state && *founding != position.founding {
        "was founded with another genesis, history or set of voters".to_owned()
    } else if *to != config.id.0 {
        format!("was dialled as server {to}")
    } else {
        return Ok(());
    };
    Err(Code::PermissionDenied.because(format!("server {} {mismatch}", config.id)))
}

/// Both programs must support the cluster's version, as far as either knows it.
fn check_versions(links: &Links, caller: &Envelope) -> Result<()> {
    let [said, oldest, newest] = [caller.version, caller.oldest, caller.newest].map(ClusterVersion);
    let at = said.max(links.config.store.version.get());
    if let Err(error) = at.check_is_supported(version::CLUSTER) {
        Err(unfit(links, &error.message))
    } else if at > newest || said.max(oldest) < ClusterVersion::OLDEST {
        // A caller that only lags learns the version from this, and its next call passes.
        let needs = at.needs(version::CLUSTER);
        Err(if has_state(links) {
            Code::PermissionDenied.because(needs)
        } else {
            unfit(links, &needs)
        })
    } else if at < oldest {
        Err(Code::PermissionDenied.because(format!(
            "the cluster has yet to reach version {oldest}: run Forkwood {} until it has",
            oldest.release()
        )))
    } else {
        Ok(())
    }
}

/// The caller is not at fault, and may turn to another server.
fn unfit(links: &Links, why: &str) -> Error {
    Code::Unavailable.because(format!("server {} cannot take part: {why}", links.config.id))
}
