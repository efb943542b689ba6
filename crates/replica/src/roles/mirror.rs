//! Mirrors: followers that are no members, and that neither trust the cluster nor are trusted by it.
//!
//! A mirror runs a follower's feed, read index and state copy. All its requests come in here, and
//! whatever is not listed is refused, so nothing opens to it by oversight.

use crate::{
    Member, Role,
    peer::{Answerer, Feed, Lane, Links, PeerService, Request, proto::Envelope},
    raft::{Host, evidence},
    roles::{confirm, feed},
    schema::{
        codec,
        consensus::{self, Entry},
    },
    state::{
        node::{Node, blocking},
        roster::Roster,
    },
    upkeep::{learning::learn_members, relay},
};
use bytes::Bytes;
use forkwood_proto::{proto::forkwood_client::ForkwoodClient, wire};
use forkwood_store::Store;
use forkwood_trees::{Code, Error, ProposalId, Result, ServerId};
use futures::future::join_all;
use prost::Message;
use std::{collections::VecDeque, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tonic::{metadata::BinaryMetadataValue, transport::Channel};

const PUBLICATIONS_POLL: Duration = Duration::from_secs(1);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// They must fit in one small request. A server has a few publications of each builder.
const REMEMBERED_PUBLICATIONS: usize = 256;

/// A member, as one mirror sees it.
struct Door {
    node: Arc<Host>,
    identity: String,
}

/// Whether the body of a `Pull` may be answered before this server has caught up.
pub fn only_swaps_receipts(body: &[u8]) -> bool {
    let request = Envelope::decode(body).map(|it| codec::decode("a mirror's request", &it.body));
    matches!(request, Ok(Ok(Request::SwapReceipt(_))))
}

/// Answers the body of a `Pull` from the mirror with this identity.
pub async fn answer(node: &Arc<Host>, identity: &str, body: &[u8]) -> Result<Bytes> {
    let envelope =
        Envelope::decode(body).map_err(|it| Code::InvalidArgument.because(it.to_string()));
    let door = PeerService::new(Arc::new(Door { node: node.clone(), identity: identity.into() }));
    node.unless_stopped(door.serve(envelope?)).await
}

#[tonic::async_trait]
impl Answerer for Door {
    fn links(&self) -> &Links {
        &self.node.links
    }

    fn stop(&self) -> &CancellationToken {
        &self.node.stop
    }

    /// A mirror is a client, and no client is served before the admission is open.
    fn screen(&self, _: ServerId, _: Option<&str>, _: &Request) -> Result<()> {
        Ok(())
    }

    fn believes(&self, _: ServerId, _: Option<&str>) -> bool {
        false
    }

    async fn answer(self: Arc<Self>, _: ServerId, request: Request) -> Result<Bytes> {
        use codec::encode;
        let node = &self.node;
        let reply = match request {
            Request::Ping => encode(&node.health()),
            Request::Roster => encode(&Roster::of(&node.applier.position(), &node.config)),
            Request::Digest { applied } => encode(&node.applier.digest_up_to(applied)),
            Request::ReadIndex(asker, state) => encode(&confirm::answer(node, asker, state).await?),
            Request::SwapReceipt(shown) => {
                encode(&evidence::swap_receipt(node, &*node.run()?, &self.identity, shown))
            }
            // What a voter keeps for this is bounded, and the same for any number of askers.
            Request::HoldLog { .. } => {
                node.oversight.lock().mirror_copied_at = Some(std::time::Instant::now());
                encode(&())
            }
            Request::Entries { from, .. } => encode(&decided_entries(node, from).await?),
            Request::Publications { known } => {
                let store = node.applier.store()?;
                let news = timeout(PUBLICATIONS_POLL, store.publications_for_mirror(&known));
                encode(&news.await.unwrap_or_default())
            }
            Request::ChainRecords { from } if from < 1 << 62 => {
                let (store, _turn) = (node.applier.store()?, node.mirrors_turns.acquire().await);
                encode(&blocking(move || store.chain_records(from)).await??)
            }
            Request::Store(request) => {
                let store = node.applier.store()?;
                return store.answer_mirror(&self.identity, request, &node.mirrors_turns).await;
            }
            _ => return Err(Code::PermissionDenied.because("a mirror may not ask that")),
        };
        Ok(reply.into())
    }
}

/// The entries that have their verdicts here, without the content of any that made no block.
async fn decided_entries(node: &Host, from: u64) -> Result<Feed> {
    node.applier.store()?;
    if node.in_touch() {
        let _usually_late = timeout(feed::POLL, node.applier.reach(from.saturating_add(1))).await;
    }
    let is_on_disk = node.applier.recent.borrow().message(from).is_none();
    let _turn = if is_on_disk { Some(node.mirrors_turns.acquire().await) } else { None };
    let mut feed = feed::answer_at_once(node, from).await?;
    feed.committed = node.applier.applied();
    let store = node.applier.store_with(feed.committed)?;
    if let Some(entries) = &mut feed.entries {
        entries.retain(|entry| entry.log_id.index < feed.committed);
        for entry in entries {
            hide_unless_it_won(&store, entry).await?;
        }
    }
    Ok(feed)
}

/// A verdict follows from the attempt, the base and the links alone, so the mirror reaches the same.
async fn hide_unless_it_won(store: &Store, entry: &mut Entry) -> Result<()> {
    let Some(candidate) = consensus::candidate_mut(entry) else { return Ok(()) };
    // A squash that was overtaken may never get one.
    let won = store.verdict(candidate.attempt).await?.and_then(Result::ok);
    // Another entry may have won under the same attempt, or for the same proposal.
    let offered = (&candidate.trees, &candidate.metadata);
    if !won.is_some_and(|block| (&block.trees, &block.metadata) == offered) {
        (candidate.trees, candidate.metadata, candidate.steps) = Default::default();
    }
    Ok(())
}

/// See [`crate::Replica::have_denied`].
pub async fn ask_as_reader(node: &Host, id: ProposalId) -> Result<()> {
    let (mut client, request) =
        call_as_reader(node, relay::choose(node)?, Lane::Control, id.into())?;
    client.get_proposal(request).await.map(drop).map_err(error_in)
}

/// What it takes to make one of the clients' calls on a member.
pub fn call_as_reader<T>(
    node: &Node,
    to: ServerId,
    lane: Lane,
    request: T,
) -> Result<(ForkwoodClient<Channel>, tonic::Request<T>)> {
    let (channel, _) = node.links.channel(to, lane)?;
    let mut request = tonic::Request::new(request);
    let cluster = BinaryMetadataValue::from_bytes(node.config.cluster.as_bytes());
    request.metadata_mut().insert_bin(wire::CLUSTER_HEADER, cluster);
    Ok((ForkwoodClient::new(channel), request))
}

pub fn error_in(status: tonic::Status) -> Error {
    wire::from_status(&status).unwrap_or_else(|| Code::Unavailable.because(status.message()))
}

/// On a mirror: whether every voter says that its log lacks the next entry. A mirror may be unable
/// to copy the state instead, so it does not give up on one that is silent.
pub async fn is_left_behind(node: &Node) -> bool {
    learn_members(node, relay::upstream(node)).await;
    let position = node.applier.position();
    let request = Request::Entries { from: position.applied(), may_restore: false };
    let members = node.roster.members(&position, &node.config);
    let voters = members.iter().filter(|it| it.role == Role::Voter);
    let ask = |it: &Member| node.links.call::<Feed>(it.id, Lane::Log, &request, ANSWER_TIMEOUT);
    let answers = join_all(voters.map(ask)).await;
    answers.iter().all(|it| matches!(it, Ok(Feed { entries: None, .. })))
        && node.applier.applied() == position.applied()
}

/// On a mirror: whether any server answers, without which no repair can succeed.
pub async fn reaches_a_server(node: &Node) -> bool {
    let ping = |id| node.links.call_raw(id, Lane::Control, &Request::Ping, ANSWER_TIMEOUT);
    join_all(relay::upstream(node).into_iter().map(ping)).await.iter().any(Result::is_ok)
}

/// On a mirror: runs each published block before its validators do.
pub async fn follow_publications(node: Arc<Host>) {
    let mut known = VecDeque::new();
    loop {
        let Ok((relay, news)) = ask_for_publications(&node, &known).await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        for (id, announcement) in news {
            known.push_front(id);
            let Ok(store) = node.applier.store() else { continue };
            node.spawn(async move { drop(store.hear_as_mirror(relay, announcement).await) });
        }
        // With more than that, the reply would never wait.
        if known.len() > REMEMBERED_PUBLICATIONS {
            known.truncate(REMEMBERED_PUBLICATIONS / 2);
            sleep(RETRY_PAUSE).await;
        }
    }
}

async fn ask_for_publications(
    node: &Host,
    known: &VecDeque<u128>,
) -> Result<(ServerId, Vec<(u128, Bytes)>)> {
    node.applier.reach(1).await;
    let (relay, request) =
        (relay::choose(node)?, Request::Publications { known: known.clone().into() });
    Ok((relay, node.links.call(relay, Lane::Control, &request, 2 * PUBLICATIONS_POLL).await?))
}

#[tokio::test]
async fn a_mirror_can_neither_join_nor_write_nor_hold_back_the_floor() {
    use crate::schema::consensus::{Action, Leadership, Submission};
    use crate::{ReplicaConfig, peer::ToLeader};
    let id = ServerId(1);
    let members = vec![Member { id, address: "a:1".into(), role: Role::Voter }];
    let config = ReplicaConfig::new("test".into(), id, "unused".into(), members);
    let node = Arc::new(Host::new(Node::new(config, tokio::runtime::Handle::current()).unwrap()));
    let ask =
        |request| Arc::new(Door { node: node.clone(), identity: "m".into() }).answer(id, request);
    ask(Request::HoldLog { is_advancing: true }).await.unwrap();
    assert!(node.oversight.lock().must_keep_log());
    assert!(!node.oversight.lock().is_being_copied(), "the floor would wait for it");

    let action = Action::AddFollower { id: ServerId(9), address: "b:1".into() };
    let (leader, submission) =
        (Leadership { term: 1, node_id: id }, Submission { origin: id, nonce: 0, action });
    for request in [
        Request::Submit { leader, submission, built_on: None, layer_bytes: None, by: None },
        Request::Hail { address: "b:1".into() },
        Request::Revoke(<_>::default()),
        Request::HasSeen(consensus::LogId::new(leader, 1)),
        Request::ToLeader { question: ToLeader::Health, leader_only: false },
        Request::LogTail { from: 0, last: consensus::LogId::new(leader, 1) },
    ] {
        assert_eq!(ask(request).await.unwrap_err().code, Code::PermissionDenied);
    }
}
