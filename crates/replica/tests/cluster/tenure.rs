//! Nobody asks a removed server for its proposals, so it commits none that it had by then.

use crate::harness::{Cluster, member};
use bytes::Bytes;
use forkwood_replica::{AdminCommand, Role};
use forkwood_store::{Command, LayerSource, Owner};
use forkwood_trees::{AttemptId, BlockNumber, Code, ProposalId, ServerId};
use futures::future::BoxFuture;
use std::{future::pending, sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

/// A proposal that only `home` has, and the command that commits it.
async fn seal(cluster: &Cluster, home: ServerId) -> (ProposalId, Command) {
    let store = cluster.current(home).await;
    let id = store.fork(None).unwrap().seal().await.unwrap().id;
    let proposal = store.proposal(id).await.unwrap();
    (id, proposal.commit_command(AttemptId(rand::random()), Vec::new()).await.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_is_added_again_commits_only_the_proposals_that_it_has_got_since() {
    let (cluster, stayer, returner) = (Cluster::of(3).await, ServerId(1), ServerId(4));
    cluster.start(returner).await;
    let add = async || {
        let address = member(returner, Role::Voter).address;
        cluster.admin(stayer, AdminCommand::AddVoter { id: returner, address }).await.unwrap();
    };
    add().await;
    let (id, under_way) = seal(&cluster, returner).await;
    cluster.admin(stayer, AdminCommand::Remove { id: returner }).await.unwrap();
    assert_eq!(
        cluster.settle(returner, under_way.clone()).await.unwrap_err().code,
        Code::Overloaded
    );
    add().await;

    let store = cluster.current(returner).await;
    assert_eq!(store.proposal(id).await.err().map(|error| error.code), Some(Code::ForkNotFound));
    assert!(cluster.replica(returner).submit(under_way).await.is_err());
    let (_, fresh) = seal(&cluster, returner).await;
    assert_eq!(cluster.settle(returner, fresh).await.unwrap().number, BlockNumber(1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_members_commit_goes_on_though_its_proposal_is_released_meanwhile() {
    let (cluster, home) = (Cluster::of(1).await, ServerId(1));
    let (id, commit) = seal(&cluster, home).await;
    let store = cluster.current(home).await;
    store.release_proposal(id, &Owner::Local);
    assert_eq!(cluster.settle(home, commit).await.unwrap().number, BlockNumber(1));
}

/// Says that it is asked for a layer, and never gives it.
struct Silent(Notify);

impl LayerSource for Silent {
    fn pull(&self, _: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        self.0.notify_one();
        Box::pin(pending())
    }
}

/// Server `id` applies no entry until the result is dropped. `block` is from another's fork.
async fn hold_store(cluster: &Cluster, id: ServerId, block: Command) -> impl Sized + use<> {
    let (store, source) = (cluster.current(id).await, Arc::new(Silent(Notify::new())));
    let asked = source.clone();
    let held = tokio::spawn(async move { store.apply(Vec::new(), &block, &*asked).await });
    source.0.notified().await;
    AbortOnDropHandle::new(held)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_bars_a_proposal_before_the_leader_or_its_server_has_applied_it() {
    let (cluster, leaver) = (Cluster::founded(3, 1, |_| {}).await, ServerId(4));
    cluster.start_all(1..=4).await;
    let (id, commit) = seal(&cluster, leaver).await;
    let (leader, others) = cluster.leader().await;
    let witness = others[0];
    let (_fork, block) = cluster.propose(witness, 1).await;
    let hold = |id| hold_store(&cluster, id, block.clone());
    let held = (hold(leader).await, hold(leaver).await);

    let removal = async {
        // The hold may end this leadership, and the command with it.
        while cluster.admin(witness, AdminCommand::Remove { id: leaver }).await.is_err() {
            tokio::task::yield_now().await;
        }
        pending().await
    };
    let is_out = || cluster.replica(witness).members().len() == 3;
    let late_commit = async {
        cluster.until("another voter has applied the removal", is_out).await;
        cluster.replica(leaver).submit(commit).await
    };
    let verdict = tokio::select! {
        verdict = late_commit => verdict,
        never = removal => never,
    };
    drop(held);
    assert_eq!(cluster.current(witness).await.block_of(id).await.unwrap(), None);
    assert!(verdict.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_store_lags_is_not_added_again_until_it_has_ended_its_proposals() {
    let (cluster, stayer, returner) = (Cluster::of(3).await, ServerId(1), ServerId(4));
    cluster.start(returner).await;
    let address = member(returner, Role::Voter).address;
    let add = AdminCommand::AddVoter { id: returner, address };
    cluster.admin(stayer, add.clone()).await.unwrap();
    let (id, _) = seal(&cluster, returner).await;
    let (_fork, block) = cluster.propose(stayer, 1).await;
    let held = hold_store(&cluster, returner, block).await;
    cluster.admin(stayer, AdminCommand::Remove { id: returner }).await.unwrap();

    let mut adding = std::pin::pin!(cluster.admin(stayer, add));
    let early = tokio::time::timeout(Duration::from_secs(3), &mut adding).await;
    assert!(early.is_err(), "the others ask it for proposals that they may have called lost");
    drop(held);
    adding.await.unwrap();
    assert!(cluster.replica(returner).store().unwrap().has_ended(id));
}
