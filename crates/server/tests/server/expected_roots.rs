//! A commit may name the roots that it means, and publishing changes none of them.

use crate::support::*;
use forkwood_client::{ExecutorView, ReplayableFork};
use forkwood_trees::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_is_refused_unless_the_fork_has_the_roots_that_it_names() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    fork.write(notes(1..9)).await.unwrap();
    let earlier = fork.roots().await.unwrap();
    fork.write(notes(9..10)).await.unwrap();
    let roots = fork.roots().await.unwrap();

    let no_such_tree =
        ExpectedRoots(vec![ExpectedRoot { tree: TreeId(9), root: Field::ZERO, size: None }]);
    for wrong in [ExpectedRoots::of(&earlier), no_such_tree] {
        let refusal = fork.commit_expecting(vec![], wrong).await.unwrap_err();
        assert_eq!(refusal.code, Code::InvalidArgument);
    }
    assert_eq!(client.tip().await.unwrap().number, BlockNumber(0));

    fork.publish().await.unwrap();
    let block = fork.commit_expecting(vec![], ExpectedRoots::of(&roots)).await.unwrap();
    assert_eq!((block.number, block.trees), (BlockNumber(1), roots));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_is_refused_if_padding_has_changed_a_size_that_it_names() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    fork.write(notes(1..9)).await.unwrap();
    let mut expected = ExpectedRoots::of(&fork.roots().await.unwrap());
    fork.write(Write::default().with(TreeId::NOTES, [Field::ZERO; 64])).await.unwrap();

    let refusal = fork.commit_expecting(vec![], expected.clone()).await.unwrap_err();
    assert_eq!(refusal.code, Code::InvalidArgument);
    assert!(refusal.message.ends_with("is 72, not 8"), "{refusal}");

    expected.0.iter_mut().for_each(|tree| tree.size = None);
    fork.commit_expecting(vec![], expected).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn whatever_has_won_gives_its_block_only_to_a_commit_that_names_its_roots() {
    async fn repeat(mut commit: impl AsyncFnMut(ExpectedRoots) -> Result<Header>, other: &Header) {
        let block = commit(ExpectedRoots::default()).await.unwrap();
        let refusal = commit(ExpectedRoots::of(&other.trees)).await.unwrap_err();
        assert_eq!(refusal.code, Code::InvalidArgument);
        assert!(refusal.message.contains(&format!("made block {}", block.number)), "{refusal}");
        assert_eq!(commit(ExpectedRoots::of(&block.trees)).await, Ok(block));
    }
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let first = client.tip().await.unwrap();

    let fork = client.fork(None).await.unwrap();
    fork.write(notes(1..9)).await.unwrap();
    repeat(async |roots| fork.commit_expecting(vec![], roots).await, &first).await;
    repeat(async |roots| fork.commit_despite_refusals(vec![], roots).await, &first).await;
    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    repeat(async |roots| fork.commit_expecting(vec![], roots).await, &first).await;
    let view = ExecutorView::open(&client, None).await.unwrap();
    repeat(async |roots| view.commit_expecting(vec![], roots).await, &first).await;
    assert_eq!(client.tip().await.unwrap().number, BlockNumber(3));
}
