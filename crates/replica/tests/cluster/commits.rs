//! Any server takes a commit, and every server gives it the same verdict.

use crate::harness::Cluster;
use forkwood_replica::AdminCommand;
use forkwood_store::Command;
use forkwood_trees::{AttemptId, BlockNumber, Code, Field, ServerId, TreeId, Write};
use futures::future::join_all;

#[tokio::test(flavor = "multi_thread")]
async fn a_block_from_any_server_is_on_all_without_being_hashed_again() {
    let cluster = Cluster::of(3).await;
    for origin in 1..=3 {
        let header = cluster.commit(ServerId(origin)).await;
        for id in 1..=3 {
            let store = cluster.replica(ServerId(id)).with_block(header.number).await.unwrap();
            assert_eq!(*store.fork(Some(header.number)).unwrap().base(), header);
        }
        cluster.assert_all_at(&header).await;
    }
    for id in 1..=3 {
        let stats = cluster.current(ServerId(id)).await.stats();
        assert_eq!((stats.blocks_adopted, stats.blocks_pulled, stats.blocks_rehashed), (1, 2, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_voter_commits_and_comes_back() {
    let cluster = Cluster::of(1).await;
    let header = cluster.commit(ServerId(1)).await;
    cluster.kill(ServerId(1)).await;
    cluster.start_all([1]).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_racing_commits_on_different_servers_exactly_one_wins() {
    let cluster = Cluster::of(3).await;
    for leaves in [0, 5, 0] {
        let racers =
            join_all([1, 2, 3, 1, 2, 3].map(|id| cluster.propose(ServerId(id), leaves))).await;
        let race = racers.iter().zip([1, 2, 3].repeat(2));
        let verdicts =
            join_all(race.map(|((_, c), id)| cluster.settle(ServerId(id), c.clone()))).await;
        let (won, lost): (Vec<_>, Vec<_>) = verdicts.into_iter().partition(Result::is_ok);
        assert_eq!(won.len(), 1);
        assert!(lost.into_iter().all(|verdict| verdict.unwrap_err().code == Code::StaleBase));
        cluster.assert_all_at(won[0].as_ref().unwrap()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_attempt_has_one_verdict_on_every_server() {
    let cluster = Cluster::of(3).await;
    let (_fork, fenced) = cluster.propose(ServerId(1), 5).await;
    let fence = |command: &Command| Command::Fence { attempt: command.attempt().unwrap() };
    assert_eq!(
        cluster.settle(ServerId(2), fence(&fenced)).await.unwrap_err().code,
        Code::NotCommitted
    );
    assert_eq!(cluster.settle(ServerId(1), fenced).await.unwrap_err().code, Code::NotCommitted);

    let (_fork, commit) = cluster.propose(ServerId(1), 5).await;
    let header = cluster.settle(ServerId(1), commit.clone()).await.unwrap();
    assert_eq!(cluster.settle(ServerId(2), fence(&commit)).await.unwrap(), header);
    assert_eq!(cluster.settle(ServerId(3), commit).await.unwrap(), header);
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_is_denied_only_by_a_server_that_is_current() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    let missing = cluster.replica(others[0]).with_block(BlockNumber(1)).await;
    assert_eq!(missing.err().unwrap().code, Code::BlockNotFound);

    cluster.wire.cut(&[others[0]], &[leader, others[1]]);
    let header = cluster.commit(leader).await;
    let cut_off = cluster.replica(others[0]);
    assert!(cut_off.with_block(BlockNumber(0)).await.is_ok());
    assert_eq!(cut_off.with_block(header.number).await.err().unwrap().code, Code::Unavailable);
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_published_block_s_steps_are_sent_again_only_to_a_voter_that_lacks_them() {
    const LEAVES: u64 = 5000;
    const STEPS_BYTES: u64 = 32 * LEAVES;
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    let [origin, third] = others[..] else { unreachable!("two do not lead") };
    let sent = || [origin, leader].map(|id| cluster.status(id).peer_bytes_sent).iter().sum::<u64>();
    for (round, third_forgets) in [(1, false), (2, true)] {
        let mut fork = cluster.current(origin).await.fork(None).unwrap();
        let values = (round << 32..(round << 32) + LEAVES).map(Field::from_noise);
        fork.run_one(Write::default().with(TreeId::NULLIFIERS, values)).await.unwrap();
        fork.publish().await.unwrap();
        let has_run = |id| cluster.replica(id).store().unwrap().stats().previews == round;
        cluster.until("it has been run", || has_run(leader) && has_run(third)).await;
        if third_forgets {
            cluster.kill(third).await;
            cluster.start_all([third]).await;
        }
        let before = sent();
        let candidate = fork.propose(AttemptId(round.into()), Vec::new()).await.unwrap();
        let header = cluster.settle(origin, Command::Commit(candidate)).await.unwrap();
        cluster.assert_all_at(&header).await;
        assert_eq!(sent() - before >= STEPS_BYTES, third_forgets);
        // Every log has the steps, whichever way they came.
        for id in cluster.ids() {
            cluster
                .until("it is logged", || cluster.status(id).log_bytes > round * STEPS_BYTES)
                .await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_client_can_take_or_read_the_verdict_on_giving_a_proposal_up() {
    let (cluster, id) = (Cluster::of(1).await, ServerId(1));
    let give_up = Command::GiveUp { proposal: forkwood_trees::ProposalId(7) };
    let attempt = give_up.attempt().unwrap();
    for _before_and_after in 0..2 {
        let fenced = cluster.settle(id, Command::Fence { attempt }).await;
        let ordered = cluster.replica(id).admin(attempt, AdminCommand::Remove { id }).await;
        let codes = [fenced.unwrap_err().code, ordered.unwrap_err().code];
        assert_eq!(codes, [Code::InvalidArgument; 2]);
        assert_eq!(cluster.settle(id, give_up.clone()).await.unwrap_err().code, Code::ForkNotFound);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_published_block_s_steps_are_fed_only_to_a_follower_that_lacks_them() {
    const LEAVES: u64 = 5000;
    let (cluster, [voter, follower]) = (Cluster::founded(1, 1, |_| {}).await, [1, 2].map(ServerId));
    cluster.start_all([voter, follower]).await;
    for (round, forgets) in [(1, false), (2, true)] {
        let mut fork = cluster.current(voter).await.fork(None).unwrap();
        let values = (round << 32..(round << 32) + LEAVES).map(Field::from_noise);
        fork.run_one(Write::default().with(TreeId::NULLIFIERS, values)).await.unwrap();
        fork.publish().await.unwrap();
        let has_run = || cluster.replica(follower).store().unwrap().stats().previews == round;
        cluster.until("it has been run", has_run).await;
        if forgets {
            cluster.kill(follower).await;
            cluster.start_all([follower]).await;
        }
        let before = cluster.status(voter).peer_bytes_sent;
        let candidate = fork.propose(AttemptId(round.into()), Vec::new()).await.unwrap();
        let header = cluster.settle(voter, Command::Commit(candidate)).await.unwrap();
        cluster.assert_all_at(&header).await;
        assert_eq!(cluster.status(voter).peer_bytes_sent - before >= 32 * LEAVES, forgets);
    }
}
