//! A server that is behind sends its callers to the others, unless there are none to go to.

use crate::rig::{Rig, commit, small_block, three_voters};
use anyhow::Result;
use forkwood_chaos::{network::Party, probe::eventually};
use forkwood_client::{AdminCommand, Client, ClientConfig, Fork, ReplayableFork};
use forkwood_cluster::local::LocalOptions;
use forkwood_server::ServerConfig;
use forkwood_trees::{BlockNumber, Code, Field, Read, ServerId, TreeId, Write};
use std::time::Duration;
use tokio::time::timeout;

/// The longest that a client passes over a server that sent it on.
const BRIEF_SHUN: Duration = Duration::from_millis(1500);
/// A server waits 5 s for a leader.
const BEFORE_A_SERVER_GIVES_UP: Duration = Duration::from_millis(4900);

/// Three voters and a follower, of which clients prefer those given.
async fn rig_with_clients_on(takers: &[ServerId]) -> Result<Rig> {
    let edit = |config: &mut ServerConfig| config.takes_clients = takers.contains(&config.id);
    let rig = Rig::configured(LocalOptions { followers: 1, ..three_voters() }, edit).await?;
    let client = rig.probe.client();
    let heard = async || {
        client.refresh_servers().await?;
        let forks = futures::future::try_join_all((0..4).map(|_| client.fork(None))).await?;
        let is_heard = forks.iter().all(|fork| takers.contains(&ServerId(fork.server())));
        is_heard.then_some(()).ok_or_else(|| Code::Unavailable.because("not yet"))
    };
    eventually(heard).await?;
    Ok(rig)
}

async fn calls_sent_on(client: &Client, id: ServerId) -> Result<u64> {
    Ok(client.status_of(id.0).await?.counters["calls_sent_on"])
}

async fn fork_until_it_is_on(client: &Client, id: ServerId) -> Result<Fork> {
    let elsewhere = || Code::Unavailable.because(format!("forks avoid server {id}"));
    let fork = async || {
        Some(client.fork(None).await?).filter(|fork| fork.server() == id.0).ok_or_else(elsewhere)
    };
    Ok(eventually(fork).await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_or_follower_that_is_cut_off_sends_clients_on_until_it_is_back() -> Result<()> {
    for id in [2, 4] {
        let rig = rig_with_clients_on(&[ServerId(id)]).await?;
        let client = rig.probe.client();
        rig.network.partition(&[ServerId(id)]);
        let block = commit(&rig.probe.on(ServerId(1)), small_block(0)).await?;
        // The probe may have asked it for the commit's outcome, and so pass it over for a while.
        let sent_on = async || {
            assert_eq!(rig.probe.tip().await?, block);
            let count = client.status_of(id).await?.counters["calls_sent_on"];
            (count > 0).then_some(()).ok_or_else(|| Code::Unavailable.because("none was sent on"))
        };
        eventually(sent_on).await?;
        assert!(client.read(block.number, vec![Read::Sizes]).await[0].is_ok());
        for base in [None, Some(block.number), Some(BlockNumber(0))] {
            assert_ne!(client.fork(base).await?.server(), id);
        }
        tokio::time::sleep(BRIEF_SHUN).await;
        let before = calls_sent_on(client, ServerId(id)).await?;
        rig.probe.finalize(block.number).await?;
        assert!(calls_sent_on(client, ServerId(id)).await? > before);
        assert!(client.on(id).fork(Some(BlockNumber(0))).await.is_ok(), "it still serves by name");

        rig.network.heal();
        assert_eq!(*fork_until_it_is_on(client, ServerId(id)).await?.base(), block);
        rig.finish(None).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_hears_the_leader_but_has_blocks_to_fetch_sends_clients_on() -> Result<()> {
    let rig = rig_with_clients_on(&[ServerId(4)]).await?;
    let client = rig.probe.client();
    rig.network.throttle(|from, _| from == Party::Server(ServerId(4)), 20_000);
    let mut tip = client.on(1).tip().await?;
    for first in [1, 100_001, 200_001] {
        let fork = client.on(1).fork(None).await?;
        fork.write(Write::default().with(TreeId::NOTES, (first..first + 50_000).map(Field::from)))
            .await?;
        tip = fork.commit(vec![]).await?;
    }
    let fork = client.fork(None).await?;
    assert_eq!((fork.base(), fork.server() == 4), (&tip, false));
    assert!(calls_sent_on(client, ServerId(4)).await? > 0);

    rig.network.heal();
    assert_eq!(*fork_until_it_is_on(client, ServerId(4)).await?.base(), tip);
    rig.discard();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_every_server_sends_on_is_served_all_the_same() -> Result<()> {
    let rig = rig_with_clients_on(&[ServerId(1), ServerId(2), ServerId(3), ServerId(4)]).await?;
    let client = rig.probe.client();
    rig.network.stall(|from, to| from != Party::Clients && to != Party::Clients);
    // This waits out the server's own patience, which is more lag than a first try allows.
    assert_eq!(client.on(1).tip().await.unwrap_err().code, Code::Unavailable);
    for id in [2, 3, 4] {
        client.on(id).administer(AdminCommand::Drain(true)).await?;
    }
    let before = calls_sent_on(client, ServerId(1)).await?;
    assert_eq!(client.fork(Some(BlockNumber(0))).await?.server(), 1);
    assert!(calls_sent_on(client, ServerId(1)).await? > before);
    rig.discard();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_on_a_server_that_is_cut_off_gets_its_verdict_from_the_others() -> Result<()> {
    let rig = Rig::new(LocalOptions { followers: 1, ..three_voters() }).await?;
    let client = rig.probe.client().clone();
    let fork = eventually(async || client.on(4).fork(None).await).await?;
    rig.network.partition(&[ServerId(4)]);
    rig.status_when(ServerId(4), |status| !status.serves()).await?;
    assert_eq!(fork.commit(vec![]).await.unwrap_err().code, Code::ForkNotFound);
    assert_eq!(client.outcome(fork.attempt()).await.unwrap_err().code, Code::NotCommitted);
    rig.discard();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replayable_fork_does_not_sit_out_its_servers_wait_for_a_leader() -> Result<()> {
    let rig = rig_with_clients_on(&[ServerId(4)]).await?;
    let mut fork = ReplayableFork::open(rig.probe.client(), None).await?;
    assert_eq!(fork.server(), 4);
    rig.network.partition(&[ServerId(4)]);
    // It does not rebuild when lost, so this fails if the commit waits until the fork is given up.
    assert_eq!(fork.commit(vec![]).await?, rig.probe.tip().await?);
    assert_ne!(fork.server(), 4);
    rig.discard();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_published_proposal_is_committed_elsewhere_when_its_server_is_cut_off() -> Result<()> {
    let rig = rig_with_clients_on(&[ServerId(4)]).await?;
    let client = rig.probe.client();
    let fork = client.on(4).fork(None).await?;
    fork.write(Write::default().with(TreeId::NOTES, [Field::from(1)])).await?;
    let id = fork.seal().await?.id;
    client.publish_proposal(id).await?;
    rig.network.partition(&[ServerId(4)]);
    let block = timeout(BEFORE_A_SERVER_GIVES_UP, client.commit_proposal(id, vec![])).await??;
    assert_eq!(block, rig.probe.tip().await?);
    rig.discard();
    Ok(())
}

/// Whether a plain fork's commit ends before its server would have given up by itself.
async fn a_plain_fork_is_given_up_soon(edit: fn(&mut ClientConfig)) -> Result<bool> {
    let rig = Rig::new(LocalOptions { followers: 1, ..three_voters() }).await?;
    let mut config = rig.admin.clone();
    edit(&mut config);
    let client = Client::connect(&config).await?;
    let fork = eventually(async || client.on(4).fork(None).await).await?;
    rig.network.partition(&[ServerId(4)]);
    let ended = timeout(BEFORE_A_SERVER_GIVES_UP, fork.commit(vec![])).await;
    rig.discard();
    Ok(ended.is_ok_and(|verdict| verdict.unwrap_err().code == Code::ForkNotFound))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_plain_fork_sits_out_a_break_no_longer_than_a_silence() -> Result<()> {
    assert!(a_plain_fork_is_given_up_soon(|config| config.resume_ms = 900).await?);
    Ok(())
}

/// Its writes are on that server alone, so by default it would rather wait than lose them.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "it sat the break out"]
async fn a_plain_fork_is_given_up_soon_by_default() {
    assert!(a_plain_fork_is_given_up_soon(|_| {}).await.unwrap(), "it sat the break out");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_list_of_servers_is_not_taken_from_one_that_is_cut_off() -> Result<()> {
    let rig = rig_with_clients_on(&[ServerId(4)]).await?;
    let client = rig.probe.client();
    rig.network.partition(&[ServerId(4)]);
    eventually(async || client.on(1).administer(AdminCommand::RemoveServer(4)).await).await?;
    let listed = client.refresh_servers().await?;
    assert_eq!(Vec::from_iter(listed.iter().map(|server| server.id)), [1, 2, 3]);
    rig.discard();
    Ok(())
}
