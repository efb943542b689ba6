//! Requests on a server with little memory. It counts all of its process's, so these have their own.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/proxy.rs"]
mod proxy;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/support.rs"]
mod support;

use forkwood_client::{
    Client, ClientConfig, ExecutorView, Fork, ReplayableFork,
    proto::{self, forkwood_client::ForkwoodClient},
};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use support::*;

async fn server_of_2_gib() -> Cluster {
    Cluster::with_limits(1, Limits { memory_bytes: Some(2 << 30), ..Limits::default() }).await
}

/// A transaction's insert, whose witnesses take 170 KiB of a server's memory.
fn insert(transaction: u64) -> Op {
    let items = (0..24).map(|n| Field::from(1000 + transaction * 24 + n).into()).collect();
    Op::Insert { tree: TreeId::NULLIFIERS, items, witness: WitnessKind::Sequential }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_needs_more_than_the_server_has_for_messages_ends_its_fork() {
    let limits = Limits { memory_bytes: Some(4 << 30), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    let insert = fork.insert_sequential(TreeId::NULLIFIERS, vec![Item::EMPTY; 40_000]);
    let behind = fork.write(notes(1..3));
    assert!(insert.await.unwrap_err().message.contains("split it"));
    assert_eq!(behind.await.unwrap_err().code, Code::ForkNotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_submit_is_cut_to_fit() {
    let cluster = server_of_2_gib().await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    let answers = fork.submit((0..1000).map(insert).collect()).await;
    assert_eq!(answers.into_iter().find_map(Result::err), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replay_is_cut_to_fit_though_it_leaves_out_the_reads() {
    let cluster = server_of_2_gib().await;
    let mut fork = ReplayableFork::open(&cluster.admin().await, None).await.unwrap();
    let with_reads = |n| [vec![insert(n)], vec![Read::Sizes.into(); 3]].concat();
    let answers = fork.submit((0..1000).flat_map(with_reads).collect()).await;
    assert!(answers.iter().all(Result::is_ok));
    fork.rebuild().await.unwrap();
    assert_eq!(fork.submit(vec![Read::Sizes.into()]).await.last(), answers.last());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_writes_that_a_view_has_gathered_are_cut_to_fit() {
    let cluster = server_of_2_gib().await;
    let view = ExecutorView::open(&cluster.admin().await, None).await.unwrap();
    let (tree, key) = (TreeId::PUBLIC_DATA, |n: u64| Field::from(1000 + n % 3));
    view.checkpoint().unwrap();
    for n in 0..800_001 {
        view.put(tree, key(n), Field::from(n)).unwrap();
    }
    view.append(TreeId::NOTES, Field::from(1)).unwrap();
    let read = Read::Values { tree, keys: (0..3).map(key).collect() };
    let last = [799_998, 799_999, 800_000].map(|n| Some(Field::from(n)));
    assert_eq!(view.submit(vec![read.into()]).await, [Ok(Answer::Values(last.into()))]);
    assert_eq!(view.get(tree, key(2)).await, Ok(last[2]));
    assert_eq!(view.tree_state(TreeId::NOTES).await.unwrap().size, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn forks_that_fill_a_share_are_resumed_beside_their_old_connection_and_other_calls() {
    let share = Limits { client_share_percent: Some(1), ..Limits::default() };
    let cluster = Cluster::with_limits(1, Limits { memory_bytes: Some(2 << 30), ..share }).await;
    let old = cluster.channel("full", Access::Reader).await;
    let open = proto::ForkRequest { open: Some(Default::default()), ..Default::default() };
    let mut forks = Vec::new();
    let refusal = loop {
        let mut fork = RawFork::start(&old, open.clone()).await;
        match fork.next().await {
            Ok(response) => forks.push((fork, response.opened.unwrap().fork)),
            Err(refusal) => break refusal,
        }
    };
    assert!(refusal.code == Code::Overloaded && forks.len() > 16, "{refusal}");

    let new = cluster.channel("full", Access::Reader).await;
    let (mut stub, mut calls) = (ForkwoodClient::new(new.clone()), Vec::new());
    while let Ok(call) = stub.watch_tip(proto::Empty {}).await {
        calls.push(call);
    }
    assert!(!calls.is_empty(), "it has no new connection");
    for (_, id) in &forks {
        let mut resumed = RawFork::resume(&new, id, 0).await;
        assert_eq!(resumed.next().await.unwrap().opened.unwrap().fork, *id);
    }
}

/// Other clients repeat a refused call for 30 s, which is half of a proposal's lease.
async fn impatient_admin(cluster: &Cluster) -> Client {
    let config = ClientConfig { retry_ms: 0, ..cluster.client_config("admin", Access::Admin) };
    Client::connect(&config).await.unwrap()
}

fn assert_share_is_full(refusal: &Error) {
    assert_eq!(refusal.code, Code::Overloaded, "{refusal}");
    assert!(refusal.message.contains("release some of its proposals"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committer_whose_share_is_full_is_refused_a_publish_and_can_still_commit() {
    let share = Limits { client_share_percent: Some(1), ..Limits::default() };
    let cluster = Cluster::with_limits(1, Limits { memory_bytes: Some(2 << 30), ..share }).await;
    let (client, patient) = (impatient_admin(&cluster).await, cluster.admin().await);
    let seal = async |first: u64| {
        let fork = client.fork(None).await?;
        fork.write(notes(first..first + 2000)).await?;
        fork.seal().await
    };
    let mut proposals = vec![seal(1).await.unwrap().id];
    let child = client.fork_proposal(proposals[0]).await.unwrap().seal().await.unwrap().id;
    // About 14 fit. An earlier refusal is for closed forks that are still counted.
    until(async || {
        while let Ok(proposal) = seal(1 + 2000 * proposals.len() as u64).await {
            proposals.push(proposal.id);
        }
        proposals.len() >= 10
    })
    .await;
    // Forks fill what is left, so the layer of the child's parent cannot fit.
    let mut forks = Vec::new();
    for _ in 0..10 {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        while let Ok(fork) = client.fork(None).await {
            forks.push(fork);
        }
    }
    assert_share_is_full(&client.publish_proposal(child).await.unwrap_err());
    patient.commit_proposal(proposals[0], Vec::new()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_whose_layers_would_pass_the_share_is_refused_a_publish_and_stays() {
    let share = Limits { client_share_percent: Some(1), ..Limits::default() };
    let cluster = Cluster::with_limits(1, Limits { memory_bytes: Some(12 << 30), ..share }).await;
    let (client, impatient) = (cluster.admin().await, impatient_admin(&cluster).await);
    let (fork, mut pipeline) = (client.fork(None).await.unwrap(), Vec::new());
    // Four fifths of the share. The layers take half as much again.
    let most_bytes = gauge(&cluster, "fork_limit_bytes").await / 100 * 4 / 5;
    while client.status_of(1).await.unwrap().fork_bytes < most_bytes {
        let first = 1 + 4000 * pipeline.len() as u64;
        fork.write(notes(first..first + 4000)).await.unwrap();
        pipeline.push(fork.seal().await.unwrap().id);
    }
    until(async || gauge(&cluster, "clients_bytes").await >= most_bytes).await;
    assert_share_is_full(&impatient.publish_proposal(*pipeline.last().unwrap()).await.unwrap_err());
    for id in pipeline {
        client.publish_proposal(id).await.unwrap();
        client.commit_proposal(id, Vec::new()).await.unwrap();
    }
    fork.commit(Vec::new()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publish_whose_own_layer_would_pass_the_share_costs_no_fork() {
    let share = Limits { client_share_percent: Some(1), ..Limits::default() };
    let cluster = Cluster::with_limits(1, Limits { memory_bytes: Some(12 << 30), ..share }).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    let most_bytes = gauge(&cluster, "fork_limit_bytes").await / 100 * 4 / 5;
    while client.status_of(1).await.unwrap().fork_bytes < most_bytes {
        fork.write(notes(1..4000)).await.unwrap();
        fork.roots().await.unwrap();
    }
    let id = fork.seal().await.unwrap().id;
    until(async || gauge(&cluster, "clients_bytes").await >= most_bytes).await;
    client.publish_proposal(id).await.unwrap();
    // The server counts ten times a second.
    for note in 1..20 {
        fork.write(notes(note..note + 1)).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    client.commit_proposal(id, Vec::new()).await.unwrap();
    fork.commit(Vec::new()).await.unwrap();
}

/// Also gives a committer's share, which is about 70 MB.
async fn server_with_small_shares() -> (Cluster, Client, u64) {
    let share = Limits { client_share_percent: Some(1), ..Limits::default() };
    let cluster = Cluster::with_limits(1, Limits { memory_bytes: Some(12 << 30), ..share }).await;
    let (client, share_bytes) =
        (cluster.admin().await, gauge(&cluster, "fork_limit_bytes").await / 100);
    (cluster, client, share_bytes)
}

async fn spend(fork: &Fork, count: usize) {
    let keys = (0..count).map(|_| Field::from_noise(rand::random()));
    fork.write(Write::default().with(TreeId::NULLIFIERS, keys)).await.unwrap();
    fork.roots().await.unwrap();
}

/// Gives the number of writes of 1,000 nullifiers that it took.
async fn spend_until(client: &Client, fork: &Fork, fork_bytes: u64) -> usize {
    let mut writes = 0;
    while client.status_of(1).await.unwrap().fork_bytes < fork_bytes {
        spend(fork, 1000).await;
        writes += 1;
    }
    writes
}

/// The server counts ten times a second.
async fn write_through_several_counts(fork: &Fork) {
    for _ in 0..20 {
        spend(fork, 1).await;
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_published_proposal_s_layer_gives_way_to_its_builder_s_next_block() {
    let (_cluster, client, share_bytes) = server_with_small_shares().await;
    let fork = client.fork(None).await.unwrap();
    let writes = spend_until(&client, &fork, share_bytes * 2 / 5).await;
    let id = fork.seal().await.unwrap().id;
    client.publish_proposal(id).await.unwrap();
    for _ in 0..writes * 3 / 4 {
        spend(&fork, 1000).await;
    }
    write_through_several_counts(&fork).await;
    client.commit_proposal(id, Vec::new()).await.unwrap();
    fork.commit(Vec::new()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_whose_published_copy_would_pass_the_share_goes_on() {
    let (_cluster, client, share_bytes) = server_with_small_shares().await;
    let fork = client.fork(None).await.unwrap();
    spend_until(&client, &fork, share_bytes * 4 / 5).await;
    fork.publish().await.unwrap();
    write_through_several_counts(&fork).await;
    fork.publish().await.unwrap();
    until(async || client.status_of(1).await.unwrap().fork_bytes < share_bytes).await;
    let (parent, block) = (fork.base().trees.clone(), fork.commit(Vec::new()).await.unwrap());
    let witness = client.witness(&WitnessOf::Block(block.number).into()).await.unwrap();
    let replay = forkwood_witness::Replay::start(&witness, client.genesis(), &parent);
    assert_eq!(replay.unwrap().finish().unwrap(), block.trees);
}
