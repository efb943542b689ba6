//! A block or a list of keys is shared and proved whatever its size, while memory lasts.

use crate::support::*;
use forkwood_server::credentials::Access;
use forkwood_trees::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_block_of_over_262_144_steps_is_run_once_on_every_server_and_matches_its_digest() {
    let cluster = Cluster::of(3).await;
    let builder = cluster.client("builder", Access::Committer).await.on(1);
    let (reader, admin) = (cluster.client("reader", Access::Reader).await, cluster.admin().await);
    let (fork, block) = (builder.fork(None).await.unwrap(), notes(1..270_000));
    fork.write(block.clone()).await.unwrap();
    fork.publish().await.unwrap();
    let roots = Answer::Roots(fork.roots().await.unwrap());
    let named = ForkHasher::new(reader.genesis(), &fork.base().trees).match_for([&block]).unwrap();
    for id in 1..=3 {
        until(async || counter(&admin, id, "previews").await == u64::from(id != 1)).await;
        let validator = reader.on(id).fork(None).await.unwrap();
        let answers = validator.submit(vec![named.clone(), Read::Roots.into()]).await;
        assert_eq!(answers[..], [Ok(Answer::Written), Ok(roots.clone())]);
    }
    fork.commit(vec![]).await.unwrap();
    for id in 1..=3 {
        until(async || counter(&admin, id, "blocks_adopted").await == 1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_proves_over_262_144_keys_in_over_64_lists() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("builder", Access::Committer).await;
    let keys = |list: u64| (4000 * list..4000 * (list + 1)).map(Field::from_noise);
    let commit = async |write: Write| {
        let fork = client.fork(None).await.unwrap();
        fork.write(write).await.unwrap();
        fork.commit(vec![]).await.unwrap()
    };
    let parent = commit(Write::default().with(TreeId::NULLIFIERS, keys(69))).await;
    let of = WitnessOf::Block(commit(notes(1..2)).await.number);
    let reads = Vec::from_iter((0..70).map(|list| (TreeId::NULLIFIERS, keys(list).collect())));
    let request = WitnessRequest { reads, ..of.into() };
    let state = client.verified_state(&request, &parent.trees).await.unwrap();
    let is_present = |key| state.get(TreeId::NULLIFIERS, key).unwrap().is_some();
    assert!(keys(69).all(is_present) && !(0..69).flat_map(keys).any(is_present));
}
