//! Servers make a block's witness once, whole or spread, and only for those who may see the block.

use crate::support::*;
use forkwood_client::{Client, proto, proto::forkwood_client::ForkwoodClient};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use forkwood_witness::Replay;
use futures::future::join_all;
use std::ops::Range;

fn keys(range: Range<u64>) -> impl Iterator<Item = Field> {
    range.map(Field::from_noise)
}

fn block(range: Range<u64>) -> Write {
    let slots = keys(range.clone()).map(|key| Item { key, value: key });
    let write = notes(range.clone()).with(TreeId::NULLIFIERS, keys(range));
    write.with(TreeId::PUBLIC_DATA, slots)
}

async fn commit(client: &Client, write: Write) -> Header {
    let fork = client.fork(None).await.unwrap();
    fork.write(write).await.unwrap();
    fork.commit(vec![]).await.unwrap()
}

async fn is_made_once_on_each_server(cluster: Cluster, servers: Range<u64>) {
    let builder = cluster.client("builder", Access::Committer).await;
    let (reader, admin) = (cluster.client("reader", Access::Reader).await, cluster.admin().await);
    let base = commit(&builder, block(0..2000)).await;
    let fork = builder.fork(None).await.unwrap();
    fork.write(block(2000..2500)).await.unwrap();
    fork.publish().await.unwrap();
    let trees = fork.roots().await.unwrap();
    let of = WitnessOf::Published { base: base.number.into(), trees: trees.clone() };
    let reads = vec![(TreeId::PUBLIC_DATA, keys(1700..2000).chain(keys(9000..9300)).collect())];
    let request = WitnessRequest { of, reads, with_writes: true };

    let witness = reader.witness(&request).await.unwrap();
    for id in servers {
        let asker = reader.on(id);
        for other in join_all((0..20).map(|_| asker.witness(&request))).await {
            assert!(other.unwrap() == witness);
        }
        assert_eq!(counter(&admin, id, "witnesses_made").await, 1);
    }
    let replay = Replay::start(&witness, reader.genesis(), &base.trees).unwrap();
    assert_eq!(replay.finish().unwrap(), trees);
    let state = reader.verified_state(&request, &base.trees).await.unwrap();
    let [present, absent] = [1999, 9000].map(Field::from_noise);
    assert_eq!(state.get(TreeId::PUBLIC_DATA, present), Ok(Some(present)));
    assert_eq!(state.get(TreeId::PUBLIC_DATA, absent), Ok(None));

    let of = WitnessOf::Block(fork.commit(vec![]).await.unwrap().number);
    assert!(reader.witness(&WitnessRequest { of, ..request }).await.unwrap() == witness);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_base_makes_a_witness_once_for_all_who_ask() {
    is_made_once_on_each_server(Cluster::of(3).await, 1..4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spread_base_makes_a_witness_once_for_all_who_ask() {
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 30_000 }), ..Genesis::default() };
    let cluster = Cluster::founded_on(&genesis, 1, 1, |config| config.holder = holder_in(1)).await;
    is_made_once_on_each_server(cluster, 1..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_builders_secret_has_a_witness_for_nobody_else() {
    let cluster = Cluster::of(1).await;
    let builder = cluster.client("builder", Access::Committer).await;
    let rival = cluster.client("rival", Access::Committer).await.on(1);
    let fork = builder.fork(None).await.unwrap();
    fork.write(block(0..10)).await.unwrap();
    let (base, trees) = (fork.base().clone(), fork.roots().await.unwrap());
    let guess = |trees| WitnessOf::Published { base: base.number.into(), trees }.into();
    let (right, wrong) = (guess(trees.clone()), guess(vec![TreeState::default(); 5]));
    let (right, wrong) = tokio::join!(rival.witness(&right), rival.witness(&wrong));
    assert_eq!(right.unwrap_err(), wrong.unwrap_err());

    let proposal = fork.seal().await.unwrap();
    let request = WitnessOf::Proposal(proposal.id).into();
    let own = builder.witness(&request).await.unwrap();
    assert_eq!(rival.witness(&request).await.unwrap_err().code, Code::ForkNotFound);
    builder.publish_proposal(proposal.id).await.unwrap();
    assert!(rival.witness(&request).await.unwrap() == own);
    assert_eq!(Replay::start(&own, rival.genesis(), &base.trees).unwrap().finish(), Ok(trees));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_has_no_witness_is_refused_with_the_reason() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("builder", Access::Committer).await;
    let first = WitnessOf::Block(commit(&client, block(0..10)).await.number);
    let reading = |tree, count| WitnessRequest {
        reads: vec![(tree, vec![Field::ZERO; count].into())],
        ..first.clone().into()
    };
    for (request, code, reason) in [
        (WitnessOf::Block(BlockNumber(0)).into(), Code::InvalidArgument, "has no parent"),
        (WitnessOf::Block(BlockNumber(2)).into(), Code::BlockNotFound, "2"),
        (reading(TreeId::NOTES, 1), Code::InvalidArgument, "not an indexed tree"),
        (reading(TreeId(9), 300), Code::InvalidArgument, "no tree 9"),
        (reading(TreeId::NULLIFIERS, MAX_WITNESS_KEYS + 1), Code::InvalidArgument, "at most"),
    ] {
        let error = client.witness(&request).await.unwrap_err();
        assert!(error.code == code && error.message.contains(reason), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_that_takes_none_of_its_witnesses_keeps_nobody_from_theirs() {
    let limits =
        Limits { memory_bytes: Some(4 << 30), client_share_percent: Some(5), ..<_>::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let (builder, admin) =
        (cluster.client("builder", Access::Committer).await, cluster.admin().await);
    let number = commit(&builder, notes(1..125_000)).await.number;
    let ask = |n: u64| {
        let (tree, keys) = (TreeId::NULLIFIERS.0.into(), Field::from(n).to_bytes().into());
        let list = proto::Get {
            salt: <_>::default(),
            tree,
            keys,
            form: proto::get::Form::SharedValues.into(),
            known_keys: None,
        };
        proto::WitnessRequest { block: Some(number.0), reads: vec![list], ..Default::default() }
    };
    // Each differs from the others, takes 4 MB, and is never read.
    let (mut frozen, asked) = (Vec::new(), 160);
    for n in 0..asked {
        let mut client = ForkwoodClient::new(cluster.channel("greedy", Access::Reader).await);
        frozen.push(client.get_witness(ask(n)).await);
    }
    until(async || counter(&admin, 1, "witnesses_made").await > asked / 2).await;

    let (reader, request) =
        (cluster.client("reader", Access::Reader).await, WitnessOf::Block(number));
    assert!(reader.witness(&request.into()).await.unwrap().len() > 3_900_000);
    commit(&builder, block(0..10)).await;
    // All of them would take 640 MB. Its share and the headroom for messages are about 410.
    assert!(gauge(&cluster, "readers_bytes").await < 500_000_000);
    drop(frozen);
    until(async || gauge(&cluster, "readers_bytes").await < 50_000_000).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rivals_of_one_identity_each_keep_their_witness() {
    let cluster = Cluster::of(1).await;
    let (builder, mut published) = (cluster.client("builder", Access::Proposer).await, Vec::new());
    for first in 1..=5 {
        let fork = builder.fork(None).await.unwrap();
        fork.write(notes(first..first + 1)).await.unwrap();
        fork.publish().await.unwrap();
        published.push((fork.roots().await.unwrap(), fork));
    }
    for (trees, _fork) in &published {
        let of = WitnessOf::Published { base: BlockNumber(0).into(), trees: trees.clone() };
        builder.on(1).witness(&of.into()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_witness_outlasts_its_proposal() {
    let cluster = Cluster::of(1).await;
    let builder = cluster.admin().await;
    let fork = builder.fork(None).await.unwrap();
    let id = fork.seal().await.unwrap().id;
    builder.publish_proposal(id).await.unwrap();
    let request = WitnessOf::Proposal(id).into();
    builder.witness(&request).await.unwrap();
    drop(fork);
    builder.release_proposal(id).await.unwrap();
    until(async || counter(&builder, 1, "proposals").await == 0).await;
    assert_eq!(builder.proposal(id).await.unwrap_err().code, Code::ForkNotFound);
    assert_eq!(builder.witness(&request).await.unwrap_err().code, Code::ForkNotFound);
}
