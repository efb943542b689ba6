//! Takes peers' requests off the wire, and refuses strangers.

use super::{
    Answerer, Links, MAX_MESSAGE_BYTES, PIECE_BYTES, Readable, Request, Socket, VERSION,
    full_packets, pieces,
    proto::{
        Envelope, Piece,
        peer_server::{Peer, PeerServer},
    },
};
use crate::schema::codec;
use bytes::Bytes;
use forkwood_sched::when_woken;
use forkwood_spread::connection::{self, Recipient};
use forkwood_trees::{Code, Result, ServerId};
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
            // One that is garbled is refused for its version.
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

    pub(crate) async fn serve(&self, envelope: Envelope) -> Result<Bytes> {
        self.answer(&envelope, Recipient::Server, envelope.body.clone()).await
    }

    async fn answer(&self, caller: &Envelope, recipient: Recipient, body: Bytes) -> Result<Bytes> {
        admit(self.answerer.links(), caller)?;
        let from = ServerId(caller.from);
        let name = self.caller.as_ref().map(|name| &*name.0);
        let reply = if recipient == Recipient::Server {
            let mut padding = &body[..];
            let request = codec::take("a peer's request", &mut padding)?;
            self.answerer.screen(from, name, &request)?;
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
        Ok(Response::new(Piece { total_bytes: data.len() as u64, data }))
    }

    async fn fetch(
        &self,
        request: tonic::Request<Envelope>,
    ) -> Result<Response<Self::FetchStream>, Status> {
        let service = self.for_caller(request.extensions().get().cloned());
        let data = service.reply(request.into_inner()).await?;
        let total_bytes = data.len() as u64;
        let pieces = pieces(data).map(move |data| Ok(Piece { total_bytes, data }));
        Ok(Response::new(stream::iter(pieces).boxed()))
    }
}

fn admit(links: &Links, envelope: &Envelope) -> Result<()> {
    let Envelope { version, cluster, founding, to, .. } = envelope;
    let (config, position) = (&links.config, links.position.borrow());
    let both_have_state = !founding.is_empty() && !position.founding.is_empty();
    let mismatch = if *version != VERSION {
        format!("speaks peer protocol {VERSION}, not {version}")
    } else if *cluster != config.cluster {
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
