//! A witness counts against whoever keeps it alive, and a call that waits for one holds nothing else.

use crate::support::*;
use forkwood_client::{Client, proto, proto::forkwood_client::ForkwoodClient};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use tonic::{Streaming, transport::Channel};

type Call = Streaming<proto::WitnessPiece>;

/// A server whose block 1 has so many notes, of 32 bytes each in its witness.
async fn server_with_block(count: u64) -> (Cluster, Client) {
    let limits = Limits {
        memory_bytes: Some(4 << 30),
        client_share_percent: Some(25),
        hash_cache_bytes: Some(8 << 20),
        ..<_>::default()
    };
    let cluster = Cluster::with_limits(1, limits).await;
    let admin = cluster.admin().await;
    let fork = admin.fork(None).await.unwrap();
    fork.write(notes(1..1 + count)).await.unwrap();
    fork.commit(Vec::new()).await.unwrap();
    (cluster, admin)
}

fn listed(keys: &[Field]) -> proto::Get {
    proto::Get {
        salt: <_>::default(),
        tree: TreeId::NULLIFIERS.0.into(),
        keys: keys.iter().flat_map(|key| key.to_bytes()).collect(),
        form: proto::get::Form::SharedValues.into(),
        known_keys: None,
    }
}

fn named(keys: &[Field]) -> proto::Get {
    let digest = blake3::hash(&listed(keys).keys).as_bytes().into();
    let known_keys = Some(proto::KnownKeys { digest, count: keys.len() as _ });
    proto::Get { known_keys, ..listed(&[]) }
}

async fn ask(channel: &Channel, reads: Vec<proto::Get>) -> Call {
    let request = proto::WitnessRequest { block: Some(1), reads, ..Default::default() };
    ForkwoodClient::new(channel.clone()).get_witness(request).await.unwrap().into_inner()
}

/// Asks for more different witnesses than the reader has memory for, and takes none.
async fn fill_share(cluster: &Cluster, channel: &Channel) -> Vec<Call> {
    let mut calls = Vec::new();
    for key in 0..250 {
        calls.push(ask(channel, vec![listed(&[Field::from(key)])]).await);
    }
    let admin = cluster.admin().await;
    until(async || counter(&admin, 1, "witnesses_made").await > 8).await;
    until(async || gauge(cluster, "memory_waiters").await > 0).await;
    calls
}

#[tokio::test(flavor = "multi_thread")]
async fn the_unread_end_of_anothers_witness_costs_its_reader_the_whole_witness() {
    let (cluster, admin) = server_with_block(33_000).await;
    let bytes = admin.witness(&WitnessOf::Block(BlockNumber(1)).into()).await.unwrap().len() as u64;
    let mut unread = Vec::new();
    for name in ["one", "another"] {
        // The witness passes the window by so little that the call ends.
        let endpoint = cluster.endpoint(1, name, Access::Reader);
        let channel = endpoint.initial_stream_window_size(bytes as u32 - 10).connect().await;
        unread.push(ask(&channel.unwrap(), Vec::new()).await);
    }
    until(async || counter(&admin, 1, "witnesses_sent").await == 3).await;
    assert_eq!(gauge(&cluster, "readers_bytes").await / bytes, 1);
    drop(unread);
    until(async || gauge(&cluster, "readers_bytes").await < bytes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_that_wait_for_memory_keep_no_file_mapped() {
    let (cluster, _) = server_with_block(600_000).await;
    let _calls = fill_share(&cluster, &cluster.channel("greedy", Access::Reader).await).await;
    let orders = cluster.configs[0].data_dir.canonicalize().unwrap().join("orders");
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let mappings = maps.matches(orders.to_str().unwrap()).count();
    assert!(mappings <= 16, "{mappings} mappings, though an identity makes 16 witnesses at once");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_waits_for_memory_keeps_no_list_that_the_server_has_forgotten() {
    let (cluster, _) = server_with_block(600_000).await;
    let sender = cluster.channel("sender", Access::Proposer).await;
    // The server has room for one such list.
    let list = |key| vec![Field::from(key); 20_000];
    let send = async |key| ask(&sender, vec![listed(&list(key))]).await.message().await.unwrap();
    send(1).await;
    let greedy = async || cluster.channel("greedy", Access::Reader).await;
    let calls = fill_share(&cluster, &greedy().await).await;
    let mut waiting = ask(&greedy().await, vec![named(&list(1)), listed(&list(2)[..1])]).await;
    for key in 3..6 {
        send(key).await;
    }
    drop(calls);
    assert!(waiting.message().await.unwrap().unwrap().keys_unknown);
}
