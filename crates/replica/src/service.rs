//! Answers peers: refuses strangers, and hands each request to the part that owns it.

use crate::peer::{
    LackedParts, MAX_MESSAGE_BYTES, PIECE_BYTES, Request, Socket, VERSION, pieces,
    proto::{
        Envelope, Piece,
        peer_server::{Peer, PeerServer},
    },
    serve_rpc,
};
use crate::{
    abridge, codec, confirm, feed, gossip,
    node::blocking,
    raft::{Floor, Host, lost, tail, tenure, to_leader},
    roster::Roster,
    submit, voter,
};
use bytes::Bytes;
use forkwood_trees::{Code, Result, ServerId};
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use std::sync::{Arc, atomic::Ordering};
use tonic::{Response, Status, Streaming, service::Routes};

pub fn routes(node: Arc<Host>) -> Routes {
    Routes::new(PeerServer::new(Service(node)).max_decoding_message_size(MAX_MESSAGE_BYTES))
}

/// Serves the connections of peers that are not HTTP/2.
#[derive(Clone)]
pub struct RpcConnections(pub(crate) Arc<Host>);

impl RpcConnections {
    /// Answers on this task. The socket's first byte, still unread, is [`crate::RPC_MARK`].
    pub async fn serve(&self, socket: impl Socket) -> std::io::Result<()> {
        let answers = serve_rpc(socket, |envelope| serve(&self.0, envelope));
        self.0.stop.run_until_cancelled(answers).await.unwrap_or(Ok(()))
    }
}

struct Service(Arc<Host>);

#[tonic::async_trait]
impl Peer for Service {
    type FetchStream = BoxStream<'static, Result<Piece, Status>>;

    async fn call(
        &self,
        request: tonic::Request<Streaming<Envelope>>,
    ) -> Result<Response<Piece>, Status> {
        let mut envelopes = request.into_inner();
        let mut envelope = envelopes.message().await?.unwrap_or_default();
        let mut pieces: Vec<Bytes> = envelopes.map_ok(|more| more.body).try_collect().await?;
        if !pieces.is_empty() {
            pieces.insert(0, envelope.body);
            envelope.body =
                codec::copying(pieces.len() * PIECE_BYTES, move || pieces.concat()).into();
        }
        let data = self.reply(envelope).await?;
        Ok(Response::new(Piece { total_bytes: data.len() as u64, data }))
    }

    async fn fetch(
        &self,
        request: tonic::Request<Envelope>,
    ) -> Result<Response<Self::FetchStream>, Status> {
        let data = self.reply(request.into_inner()).await?;
        let total_bytes = data.len() as u64;
        let pieces = pieces(data).map(move |data| Ok(Piece { total_bytes, data }));
        Ok(Response::new(stream::iter(pieces).boxed()))
    }
}

impl Service {
    async fn reply(&self, envelope: Envelope) -> Result<Bytes, Status> {
        self.0.unless_stopped(serve(&self.0, envelope)).await.map_err(|error| {
            Status::with_details(tonic::Code::Aborted, &error.message, codec::encode(&error).into())
        })
    }
}

async fn serve(node: &Arc<Host>, envelope: Envelope) -> Result<Bytes> {
    admit(node, &envelope)?;
    let request = codec::decode("a peer's request", &envelope.body)?;
    let reply = answer(node, ServerId(envelope.from), request).await?;
    node.links.sent_bytes.fetch_add(reply.len() as u64, Ordering::Relaxed);
    Ok(reply)
}

fn admit(node: &Host, envelope: &Envelope) -> Result<()> {
    let Envelope { version, cluster, founding, to, .. } = envelope;
    let (config, position) = (&node.config, node.applier.position());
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

async fn answer(node: &Arc<Host>, from: ServerId, request: Request) -> Result<Bytes> {
    use codec::encode;
    let reply = match request {
        Request::Append(append) => encode(&node.run()?.append(node, append).await?),
        Request::PreVote(request) => encode(&node.run()?.pre_vote(request).await?),
        Request::Vote { request, ticket } => encode(&node.run()?.vote(request, ticket).await?),
        Request::HandOver(request) => encode(&node.run()?.take_over(request).await?),
        Request::SkipTo { vote, meta } => encode(&node.run()?.skip_to(node, vote, meta).await?),
        Request::Probe { address, surveyor, to_reserve } => {
            node.reserve_for(to_reserve);
            encode(&node.run()?.probed(node, from, &address, surveyor).await)
        }
        Request::LoadReports(heard) => encode(&gossip::answer(node, heard)),
        Request::Roster => encode(&Roster::of(&node.applier.position(), &node.config)),
        Request::Hail { address } => encode(&gossip::hailed(node, from, &address).await),
        Request::Digest { applied } => encode(&node.applier.digest_up_to(applied)),
        Request::ChainRecords { from } => {
            let store = node.applier.store()?;
            encode(&blocking(move || store.chain_records(from)).await??)
        }
        Request::Verdict(attempt) => encode(&node.applier.store()?.verdict(attempt).await?),
        Request::Fence { run, vote } => encode(&lost::fence(node, &*node.run()?, run, vote).await?),
        Request::Resume { run, vote, last } => {
            encode(&lost::resume(&*node.run()?, run, Floor { vote, last })?)
        }
        Request::VerdictAfter { attempt, count } => {
            encode(&node.applier.verdict_after(attempt, count).await?)
        }
        Request::Address => encode(&node.me.address),
        Request::LackedParts => {
            let store = node.applier.store()?;
            let own = store.stats().missing_parts;
            encode(&LackedParts { own, unreadable: store.awaited_parts() })
        }
        Request::UnheardParts => encode(&node.applier.store()?.unheard_parts()),
        Request::Holdings => encode(&voter::Holdings::of(node)?),
        Request::Ping => encode(&node.health()),
        Request::HoldLog => encode(&node.run().map(|run| run.hold_log())?),
        Request::Store(request) => return node.applier.store()?.answer(request).await,
        Request::StoreAfter { block, wait, request } => {
            let store = node.applier.store()?;
            let applied = node.applier.until(|_| store.check_has_had(block).is_ok());
            let _the_store_refuses_if_not = tokio::time::timeout(wait, applied).await;
            return store.answer(request).await;
        }
        Request::Submit { leader, .. } if leader.node_id != node.me.id => {
            encode(&to_leader::pass_on(node, leader.node_id, request).await?)
        }
        Request::Submit { leader, submission, built_on, layer_bytes, by } => {
            let run = node.run()?;
            tenure::check_origin(node, &submission)?;
            let sent_at = built_on.map_or(0, |digest| digest.applied);
            let is_ours = built_on.is_none_or(|digest| run.shares_history(node, digest));
            let is_due = is_ours && submit::is_cleared(node, &run, by.as_deref())?;
            encode(&(is_due && run.propose(node, leader, submission, layer_bytes, sent_at).await?))
        }
        Request::Abridged(abridged) => match abridge::restore(node, abridged) {
            Some(whole) => encode(&Some(Box::pin(answer(node, from, whole)).await?)),
            None => encode(&None::<Bytes>),
        },
        Request::HoldHead { identity, hold, leader_only } => {
            encode(&node.hold_head(identity, hold, leader_only).await?)
        }
        Request::ReadIndex { leader_only } => encode(&confirm::answer(node, leader_only).await?),
        Request::Admin(order) => encode(&voter::administer(node, order).await?),
        Request::LogTail { from, last } => encode(&tail::answer(&*node.run()?, from, last).await?),
        Request::Entries { from } => encode(&feed::answer(node, from).await?),
    };
    Ok(reply.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, ReplicaConfig, Role, node::Node};

    #[tokio::test]
    async fn another_version_or_addressee_is_refused_before_the_body_is_read() {
        let members = vec![Member { id: ServerId(1), address: "a:1".into(), role: Role::Voter }];
        let config = ReplicaConfig::new("test".into(), ServerId(1), "unused".into(), members);
        let node = Node::new(config, tokio::runtime::Handle::current()).unwrap();
        let service = Service(Arc::new(Host::new(node)));
        let body = codec::encode(&Request::Ping).into();
        let good = Envelope {
            version: VERSION,
            cluster: "test".into(),
            to: 1,
            body,
            ..Default::default()
        };
        assert!(service.reply(good.clone()).await.is_ok());

        let garbled = Envelope { body: Bytes::from_static(b"\xff\xff"), ..good };
        let refusals = [
            (Envelope { version: VERSION + 1, ..garbled.clone() }, "speaks peer protocol"),
            (Envelope { to: 2, ..garbled.clone() }, "was dialled as server 2"),
            (garbled, "cannot be decoded"),
        ];
        for (envelope, why) in refusals {
            assert!(service.reply(envelope).await.unwrap_err().message().contains(why));
        }
    }
}
