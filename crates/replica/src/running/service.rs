//! Hands each request of a peer to the part of a fork server that owns it.

use crate::{
    Role,
    peer::{Answerer, HEARTBEAT_PERIOD, Links, Readable, Request},
    raft::{Floor, Host, chosen, evidence::Furthest, lost, tail, tenure, to_leader},
    roles::{confirm, control, feed, holder::HolderNode, identities, submit, voter},
    running::outgrown,
    schema::codec,
    state::{node::blocking, roster::Roster},
    upkeep::{abridge, expulsion, gossip},
};
use bytes::Bytes;
use forkwood_spread::connection::Recipient;
use forkwood_trees::{Code, Result, ServerId};
use std::sync::Arc;
use tokio_util::sync::CancellationToken;

#[tonic::async_trait]
impl Answerer for Host {
    fn links(&self) -> &Links {
        &self.links
    }

    fn stop(&self) -> &CancellationToken {
        &self.stop
    }

    fn screen(&self, from: ServerId, name: Option<&str>, request: &Request) -> Result<()> {
        self.admission.screen(from, name, request)
    }

    fn readable(&self, from: ServerId, recipient: Recipient) -> Result<Readable> {
        self.admit(from)?;
        match recipient {
            Recipient::Base => self.applier.store().map(Readable::Base),
            _ => Err(Code::Unavailable.because("this server holds no extent")),
        }
    }

    async fn answer(self: Arc<Self>, from: ServerId, request: Request) -> Result<Bytes> {
        if self.me.role == Role::Voter {
            self.strangers.admit(&self.applier.position(), from, &request)?;
        }
        admit(&self, from, &request)?;
        answer(&self, from, request).await
    }
}

/// A fork server that is a holder too.
pub struct Roles {
    host: Arc<Host>,
    holder: Arc<HolderNode>,
}

impl Roles {
    /// While this lives, each role's store asks the other's with no connection.
    pub fn join(host: &Arc<Host>, holder: &Arc<HolderNode>) -> Arc<Self> {
        let both = Arc::new(Self { host: host.clone(), holder: holder.clone() });
        for links in [&host.links, &holder.links] {
            links.own.get_or_init(|| Arc::downgrade(&both) as _);
        }
        both
    }
}

#[tonic::async_trait]
impl Answerer for Roles {
    fn links(&self) -> &Links {
        &self.host.links
    }

    fn stop(&self) -> &CancellationToken {
        &self.host.stop
    }

    fn screen(&self, from: ServerId, name: Option<&str>, request: &Request) -> Result<()> {
        self.host.screen(from, name, request)
    }

    fn readable(&self, from: ServerId, recipient: Recipient) -> Result<Readable> {
        if recipient != Recipient::Extents {
            return self.host.readable(from, recipient);
        }
        self.host.admit(from)?;
        self.holder.store().map(Readable::Extents)
    }

    async fn answer(self: Arc<Self>, from: ServerId, request: Request) -> Result<Bytes> {
        admit(&self.host, from, &request)?;
        match (request, self.holder.store()) {
            (Request::Store(request), Ok(holder)) => match self.host.applier.store() {
                Ok(store) => holder.answer_beside(&store, request).await,
                // What a holder cannot answer was meant for the store.
                Err(no_store) => holder.answer(request).await.map_err(|error| match error.code {
                    Code::InvalidArgument => no_store,
                    _ => error,
                }),
            },
            (Request::CallBack, _) => self.holder.clone().answer(from, Request::CallBack).await,
            (Request::Furthest, _) => {
                Ok(codec::encode(&furthest(&self.host).max(self.holder.furthest())).into())
            }
            (request, _) => answer(&self.host, from, request).await,
        }
    }
}

/// Refuses state and blocks to a caller whose revocation this server may have missed.
fn admit(node: &Host, from: ServerId, request: &Request) -> Result<()> {
    match request {
        Request::Store(_)
        | Request::StoreAfter { .. }
        | Request::ChainRecords { .. }
        | Request::Entries { .. }
        | Request::Revoke(_) => node.admit(from),
        Request::Abridged(whole) => admit(node, from, &whole.request),
        _ => Ok(()),
    }
}

fn furthest(node: &Host) -> Furthest {
    Furthest::known_to(node, node.run().ok().as_deref())
}

async fn answer(node: &Arc<Host>, from: ServerId, request: Request) -> Result<Bytes> {
    use codec::encode;
    let reply = match request {
        Request::Append(append) => encode(&node.run()?.append(node, append).await?),
        Request::Chosen(entry) => encode(&chosen::note(&*node.run()?, entry).await?),
        Request::PreVote(request) => encode(&node.run()?.pre_vote(node, request).await?),
        Request::Vote { request, ticket } => {
            encode(&node.run()?.vote(node, request, ticket).await?)
        }
        Request::HandOver(request) => encode(&node.run()?.take_over(request).await?),
        Request::SkipTo { vote, meta } => encode(&node.run()?.skip_to(node, vote, meta).await?),
        Request::Probe { address, surveyor, to_reserve, .. } => {
            node.reserve_for(to_reserve);
            encode(&node.run()?.probed(node, from, &address, surveyor).await)
        }
        Request::TryWrite => encode(&node.run()?.log.try_write().await),
        Request::LoadReports { table, .. } => encode(&gossip::answer(node, table)),
        Request::Roster => encode(&Roster::of(&node.applier.position(), &node.config)),
        Request::CurrentRoster => {
            let caught_up = async { node.applier.reach(node.read_index.count().await).await };
            let late = |_| Code::Unavailable.because("it cannot catch up with a leader");
            tokio::time::timeout(HEARTBEAT_PERIOD, caught_up).await.map_err(late)?;
            encode(&Roster::of(&node.applier.position(), &node.config))
        }
        Request::Standing => {
            encode(&(node.run()?.standing(node, 0), node.config.own_name.as_ref().map(|own| own())))
        }
        Request::Introduce { address } => encode(&node.admission.meet(from, &address)),
        Request::Hail { address } => encode(&gossip::hailed(node, from, &address).await),
        Request::Digest { applied } => encode(&node.applier.digest_up_to(applied)),
        Request::HasHad { state, block } => encode(&voter::has_had(node, state, block).await?),
        Request::ChainRecords { from } => {
            let store = node.applier.store()?;
            encode(&blocking(move || store.chain_records(from)).await??)
        }
        Request::Verdict(attempt) => encode(&node.applier.store()?.verdict(attempt).await?),
        Request::Fence { run, vote } => encode(&lost::fence(node, &*node.run()?, run, vote).await?),
        Request::Cut { run, fence, kept } => {
            encode(&lost::cut(node, &*node.run()?, run, fence, kept).await?)
        }
        Request::Resume { run, vote, last, chosen } => {
            encode(&lost::resume(&*node.run()?, run, Floor { vote, last, chosen })?)
        }
        Request::VerdictAfter { attempt, count } => {
            encode(&node.applier.verdict_after(attempt, count).await?)
        }
        Request::Address => encode(&node.me.address),
        Request::Reaches { id, address } => {
            encode(&control::calling_back::reaches(node, id, &address).await)
        }
        Request::ReachesHolders => encode(&node.progress.lock().reaches_holders),
        Request::ToLeader { question, leader_only } => {
            return Box::pin(control::leading::answer(node, question, leader_only)).await;
        }
        Request::Status => return control::overview::own_status(node).await,
        Request::CallBack => return Err(Code::InvalidArgument.because("it is no holder")),
        Request::Drain { .. } => {
            return Err(Code::InvalidArgument.because("a fork server is drained by its client"));
        }
        Request::Publications { .. } | Request::SwapReceipt(_) => {
            return Err(Code::InvalidArgument.because("only a mirror asks that"));
        }
        Request::Footprint => encode(&outgrown::answer(node).await?),
        Request::Furthest => encode(&furthest(node)),
        Request::HasSeen(entry) => encode(&node.run()?.told.note(entry, format!("server {from}"))),
        Request::Ping => encode(&node.health()),
        Request::Revoke(names) => {
            encode(&crate::KnownRevocations::learn(&node.config.revocations, &names))
        }
        Request::HoldLog { is_advancing } => encode(&control::hold_for_a_copy(node, is_advancing)),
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
        Request::ReadIndex(asker, state) => encode(&confirm::answer(node, asker, state).await?),
        Request::FinishRemoval(id) => {
            encode(&Box::pin(identities::finish_removal(node, id)).await?)
        }
        Request::Farewell { roster } => {
            encode(&expulsion::take_leave(node, codec::decode("a roster", &roster)?))
        }
        Request::CheckIdentity(who) => encode(&lost::check_identity(node, &*node.run()?, &who)?),
        Request::Admin(order) => encode(&voter::administer(node, order).await?),
        Request::LogTail { from, last } => encode(&tail::answer(&*node.run()?, from, last).await?),
        Request::Entries { from, may_restore } => {
            let whole = feed::answer(node, from).await?;
            encode(&if may_restore { abridge::feed(node, whole) } else { whole })
        }
    };
    Ok(reply.into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::{PeerService, proto::Envelope};
    use crate::{Member, Phase, ReplicaConfig, roles::mirror, state::node::Node};
    use forkwood_store::ClusterVersion;
    use prost::Message;

    const OWN: u32 = ClusterVersion::FIRST.0;

    /// Server 1, and a sound call to it.
    fn server() -> (Arc<Host>, PeerService, Envelope) {
        let members = vec![Member { id: ServerId(1), address: "a:1".into(), role: Role::Voter }];
        let config = ReplicaConfig::new("test".into(), ServerId(1), "unused".into(), members);
        let node =
            Arc::new(Host::new(Node::new(config, tokio::runtime::Handle::current()).unwrap()));
        let (version, oldest, newest) = (OWN, OWN, OWN + 1);
        let (cluster, body) = ("test".into(), codec::encode(&Request::Ping).into());
        let good = Envelope { version, oldest, newest, cluster, to: 1, body, ..Default::default() };
        (node.clone(), PeerService::new(node), good)
    }

    #[tokio::test]
    async fn another_version_or_addressee_is_refused_before_the_body_is_read() {
        let (_, service, good) = server();
        let garbled = Envelope { body: Bytes::from_static(b"\xff\xff"), ..good.clone() };
        let refusals = [
            (
                Envelope { version: 5, oldest: 0, newest: 0, ..garbled.clone() },
                "needs Forkwood 0.6",
            ),
            (Envelope { oldest: 7, newest: 8, ..garbled.clone() }, "run Forkwood 0.7 until"),
            (Envelope { to: 2, version: 99, ..garbled.clone() }, "was dialled as server 2"),
            (garbled, "cannot be decoded"),
        ];
        for (envelope, why) in refusals {
            assert!(service.reply(envelope).await.unwrap_err().message().contains(why));
        }
        assert!(service.reply(good).await.is_ok());
    }

    /// Gives the server a founding, and returns that.
    fn found(node: &Host) -> Bytes {
        node.applier.position.send_modify(|it| Arc::make_mut(it).founding = b"ours".into());
        Bytes::from_static(b"ours")
    }

    #[tokio::test]
    async fn no_word_on_the_version_counts_unless_both_show_the_same_founding() {
        for (has_state, founding) in [(false, "stray"), (false, ""), (true, ""), (true, "stray")] {
            let (node, service, good) = server();
            has_state.then(|| found(&node));
            let founding = founding.into();
            let later = Envelope { version: 99, oldest: 98, newest: 99, founding, ..good.clone() };
            assert!(service.reply(later).await.is_err());
            assert_eq!(node.config.store.version.get().0, OWN);
            assert!(service.reply(good).await.is_ok());
        }
    }

    #[tokio::test]
    async fn a_member_but_no_mirror_can_tell_a_server_that_it_is_too_old() {
        let (node, service, good) = server();
        let good = Envelope { founding: found(&node), ..good };
        let later = Envelope { version: 99, oldest: 98, newest: 99, ..good.clone() };
        assert!(mirror::answer(&node, "m", &later.encode_to_vec()).await.is_err());
        assert!(service.reply(good.clone()).await.is_ok());

        for envelope in [later, good] {
            let refusal = service.reply(envelope).await.unwrap_err();
            assert!(refusal.message().contains("needs Forkwood 0.99 or later"), "{refusal}");
        }
        let status = node.status();
        assert!(status.phase == Phase::Stopped && status.reason.contains("Forkwood 0.99"));
    }
}
