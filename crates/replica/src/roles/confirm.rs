//! Asks how far the log is committed, for reads of the tip.
//!
//! The leader confirms that it still leads with a round of heartbeats, so no clock is trusted.
//! A voter asks the leader, and a follower its relay, which batches it with its own askers.

use crate::{
    Role,
    durable::applier::Digest,
    peer::{Asker, Lane, Request},
    raft::Host,
    schema::consensus::LogId,
    upkeep::relay,
};
use forkwood_trees::{Code, Error, Result};
use std::{sync::Arc, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(1);

pub async fn run(node: Arc<Host>) {
    node.read_index.serve(|| ask(&node)).await;
}

/// A count says nothing of a store whose entries are of another history, as after a lost majority.
async fn ask(node: &Host) -> Result<LogId> {
    let applied = node.applier.position().last;
    let entry = ask_upstream(node).await?;
    match applied.is_none_or(|it| it == entry || it < entry && it.index < entry.index) {
        true => Ok(entry),
        false => Err(another_history()),
    }
}

async fn ask_upstream(node: &Host) -> Result<LogId> {
    let call = async |to, asker| {
        let request = Request::ReadIndex(asker, node.applier.digest_up_to(u64::MAX));
        node.links.call(to, Lane::Control, &request, TIMEOUT * 2).await
    };
    if node.me.role == Role::Follower {
        let membership = node.applier.position().membership();
        return call(relay::choose(node)?, Asker::Follower { membership }).await;
    }
    let leader = node.leader_other_than(None).await;
    if leader.node_id == node.me.id {
        return node.run()?.confirmed_entry().await;
    }
    tokio::select! {
        entry = call(leader.node_id, as_voter(node)) => entry,
        _ = node.leader_other_than(Some(leader)) => Err(Code::Unavailable.because("a new leader")),
    }
}

fn as_voter(node: &Host) -> Asker {
    // The last comes first, since a leap may follow it at any moment.
    let last = node.applier.position().last;
    Asker::Voter { joints: node.applier.joints().into_iter().chain(last).collect() }
}

pub async fn answer(node: &Host, asker: Asker, state: Option<Digest>) -> Result<LogId> {
    // Voters that have gone back unseen may give other entries the same ids.
    let own = state.and_then(|theirs| node.applier.digest_up_to(theirs.applied));
    if own.zip(state).is_some_and(|(own, theirs)| own.applied == theirs.applied && own != theirs) {
        return Err(another_history());
    }
    let refuse = |why| Err(Code::Unavailable.because(format!("server {} {why}", node.me.id)));
    match asker {
        // Two voters that each took the other for the leader would otherwise wait on each other.
        Asker::Voter { .. } if node.leader_id() != Some(node.me.id) => {
            return refuse("does not lead");
        }
        // Raft compares no entry that a voter has applied, and goes on from there.
        Asker::Voter { joints } => {
            let run = node.run()?;
            if !joints.into_iter().all(|entry| run.log.index().continues(entry)) {
                return Err(another_history());
            }
        }
        Asker::Follower { membership } if membership > node.applier.position().membership() => {
            return refuse("has earlier voters than the asker");
        }
        _ => {}
    }
    node.within(TIMEOUT, async { Ok(node.read_index.entry().await) }).await
}

fn another_history() -> Error {
    Code::Unavailable.because("it has applied entries that the leader's log lacks")
}

/// A release build of Raft hands a running voter the true entries that follow its lost ones. In a
/// debug build an assertion stops it first, so no cluster in a test gets there.
#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_has_applied_true_entries_after_lost_ones_is_not_confirmed() {
    use crate::schema::{
        consensus::{Entry, Leadership},
        leaps,
        position::Position,
    };
    use crate::{Member, ReplicaConfig, raft::Incarnation, state::node::Node};
    use forkwood_store::{NoPeers, Store};
    use openraft::{EntryPayload, storage::RaftLogStorageExt};
    let (dir, id) = (tempfile::tempdir().unwrap(), forkwood_trees::ServerId(1));
    let host = |name: &str| {
        let members = vec![Member { id, address: "a.invalid:1".into(), role: Role::Voter }];
        let config = ReplicaConfig::new("test".into(), id, dir.path().join(name), members);
        Host::new(Node::new(config, tokio::runtime::Handle::current()).unwrap())
    };
    let [old, new] = [1, leaps::term_after(1, 7)].map(|term| Leadership { term, node_id: id });
    let entry =
        |(index, leader)| Entry { log_id: LogId::new(leader, index), payload: EntryPayload::Blank };
    let founding = Leadership { term: 0, node_id: forkwood_trees::ServerId(0) };
    let leader = host("leader");
    let run = Incarnation::open(&leader.config).unwrap();
    run.log.clone().blocking_append((0..).zip([founding, old, new, new]).map(entry)).await.unwrap();
    leader.replace_run(Some(run.into()));
    leader.leader.send_replace(Some(new));

    for (name, applied) in [("sound", [old, new, new]), ("named", [old, old, new])] {
        let (voter, genesis) =
            (host(name), forkwood_trees::Genesis::profile("ledgerline").unwrap());
        let ReplicaConfig { data_dir, store: options, .. } = &*voter.config;
        Store::create(data_dir, &genesis, 4, options, &|_| ()).unwrap();
        let store = Store::open(data_dir, options.clone()).unwrap();
        voter.applier.install(
            store.clone(),
            Position::founding(&voter.config, &store, <_>::default()).unwrap(),
        );
        for entry in (1..).zip(applied).map(entry) {
            voter.applier.apply(&entry, &NoPeers).await;
        }
        // With no Raft, the sound one only waits in vain.
        let refusal = answer(&leader, as_voter(&voter), None).await.unwrap_err();
        assert_eq!(refusal == another_history(), name == "named", "{name}: {refusal}");
    }
}
