//! Carries Raft's messages to one peer.
//!
//! Raft's own timeouts are ignored: they derive from the heartbeat, and a large entry on a slow
//! link would never arrive within one. A silent peer's calls end when its probe fails.

use super::{Incarnation, chosen};
use crate::{
    durable::watched,
    peer::{Ballot, Lane, Request},
    schema::consensus::{Types, Vote, are_majority},
    state::node::Node,
    upkeep::abridge,
};
use forkwood_trees::{Code, ServerId};
use openraft::{
    AnyError, BasicNode, LogIdOptionExt, RaftNetworkFactory, RaftNetworkV2,
    alias::SnapshotOf,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult,
        TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use serde::de::DeserializeOwned;
use std::{fmt::Display, sync::Arc, time::Duration};

const CONTROL_TIMEOUT: Duration = Duration::from_secs(5);
/// Long enough for the peer to sync a vote to a very slow disk. No step of an election takes longer.
const VOTE_TIMEOUT: Duration = Duration::from_secs(10);
const APPEND_TIMEOUT: Duration = Duration::from_secs(120);

type Sent<T> = Result<T, RPCError<Types>>;

#[derive(Clone)]
pub struct Network {
    pub node: Arc<Node>,
    pub run: Arc<Incarnation>,
    pub target: ServerId,
}

impl Network {
    async fn control<R: DeserializeOwned>(&self, request: Request) -> Sent<R> {
        let is_vote = matches!(request, Request::Vote { .. });
        let timeout = if is_vote { VOTE_TIMEOUT } else { CONTROL_TIMEOUT };
        let sent = self.node.links.call(self.target, Lane::Control, &request, timeout);
        let reply = sent.await.map_err(unreachable)?;
        // Or a new leader would take the voters that have just elected it for silent.
        self.node.links.trust(self.target);
        Ok(reply)
    }

    async fn canvass(&self, request: Request) -> Sent<VoteResponse<Types>> {
        let ballot: Ballot = self.control(request).await?;
        self.run.learn_ticket(self.target, ballot.ticket);
        Ok(ballot.response.ok_or_else(|| unreachable("it abstains"))?)
    }

    /// Sends entries, unless they are overdue for purging. Raft then has the peer skip them.
    async fn deliver(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> Sent<StreamAppendResult<Types>> {
        let (leader, first) = (request.vote.leader_id, request.prev_log_id.next_index());
        let sent = tokio::select! {
            biased;
            _ = watched::until(&self.run.overdue, |overdue| first < *overdue) => {
                return Err(unreachable("it is further behind than the log may reach").into());
            }
            sent = abridge::call(&self.node, self.target, Request::Append(request), APPEND_TIMEOUT) => sent,
        };
        let has_arrived = !sent.as_ref().is_err_and(|error| error.code == Code::Unavailable);
        self.run.deliveries.lock().note(leader, self.target, has_arrived);
        Ok(sent.map_err(unreachable)?)
    }

    /// A leader that reaches only a minority would keep that minority from electing another.
    fn is_cut_off(&self) -> bool {
        let suspects = self.node.links.suspects();
        !suspects.is_empty()
            && !are_majority(&self.run.voters(&self.node), |id| !suspects.contains_key(id))
    }
}

fn unreachable(why: impl Display) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(why))
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Self;

    async fn new_client(&mut self, target: ServerId, _: &BasicNode) -> Self {
        self.node.links.learn(&self.run.voters(&self.node));
        Self { target, ..self.clone() }
    }
}

impl RaftNetworkV2<Types> for Network {
    type SnapshotData = ();

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Sent<AppendResult<Types>> {
        let leader = request.vote.leader_id;
        if self.is_cut_off() {
            if self.node.links.is_suspect(self.target) {
                self.run.deliveries.lock().note(leader, self.target, false);
            }
            return Err(unreachable("this leader reaches no majority").into());
        }
        let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
        let result: StreamAppendResult<Types> = if request.entries.is_empty() {
            if self.run.deliveries.lock().stands_aside == Some(request.vote.leader_id) {
                return Err(unreachable("this leader stands aside").into());
            }
            self.control(Request::Append(request)).await?
        } else if self.run.voters(&self.node).get_node(&self.target).is_none() {
            // Were a leaver alone to keep the entry that removes it, it could neither campaign nor
            // vote for a shorter log. Raft stops sending to it, but only a moment after that entry.
            return Err(unreachable("it is no member any more").into());
        } else {
            self.deliver(request).await?
        };
        if result.is_ok() && last >= self.run.log.index().last() {
            self.run.deliveries.lock().note(leader, self.target, true);
        }
        // Raft commits an earlier leader's entries only with one of its own.
        if let Some(last) = last.filter(|last| result.is_ok() && last.leader_id == leader) {
            let settled = chosen::settle(&self.node, &self.run, self.target, last, APPEND_TIMEOUT);
            settled.await.map_err(unreachable)?;
        }
        Ok(result.map_err(Into::into))
    }

    async fn pre_vote(
        &mut self,
        ask: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        // An election takes several synced votes in a row. On disks that are slower than the
        // election timeout, each would otherwise be cut short by the next.
        let saved = self.run.log.vote_saved();
        if saved.is_some_and(|(at, took)| at.elapsed() < VOTE_TIMEOUT.min(took * 4)) {
            return Err(unreachable("the last election may still succeed").into());
        }
        // Raft stands still until its vote is saved, and would not even answer the leader.
        if let Some(trouble) = self.run.log.trouble() {
            return Err(unreachable(trouble).into());
        }
        self.canvass(Request::PreVote(ask)).await
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        let ticket = self.run.ticket_to_quote(self.target, request.vote.leader_id);
        self.canvass(Request::Vote { request, ticket }).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, ()>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = Request::SkipTo { vote, meta: snapshot.meta };
        tokio::select! {
            sent = self.node.links.call(self.target, Lane::Control, &request, APPEND_TIMEOUT) => {
                Ok(sent.map_err(unreachable)?)
            }
            closed = cancel => Err(closed.into()),
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        self.control(Request::HandOver(request)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Member, ReplicaConfig, Role, durable::log::tests::entry};
    use openraft::{EntryPayload, Membership, storage::RaftLogStorageExt};

    #[tokio::test]
    async fn a_leaver_is_not_sent_the_entry_that_removes_it() {
        let (dir, [me, leaver]) = (tempfile::tempdir().unwrap(), [1, 2].map(ServerId));
        let members = vec![Member { id: me, address: "a.invalid:1".into(), role: Role::Voter }];
        let config = ReplicaConfig::new("test".into(), me, dir.path().join("data"), members);
        let run = Arc::new(Incarnation::open(&config).unwrap());
        let node = Arc::new(Node::new(config, tokio::runtime::Handle::current()).unwrap());
        let mut removal = entry(1, 0);
        removal.payload =
            EntryPayload::Membership(Membership::new_with_defaults(vec![[me].into()], []));
        run.log.clone().blocking_append([removal.clone()]).await.unwrap();

        let request = AppendEntriesRequest {
            vote: Vote::new_committed(1, me),
            prev_log_id: None,
            entries: vec![removal],
            leader_commit: None,
        };
        let mut network = Network { node, run, target: leaver };
        let sent = network.append_entries(request, RPCOption::new(CONTROL_TIMEOUT)).await;
        let refusal = sent.unwrap_err().to_string();
        assert!(refusal.contains("no member"), "{refusal}");
    }
}
