//! A fork's operations take effect in the order of the calls.

use crate::support::*;
use forkwood_client::proto;
use forkwood_server::credentials::Access;
use forkwood_trees::*;

#[tokio::test(flavor = "multi_thread")]
async fn reads_see_the_writes_before_them_whatever_order_they_are_awaited_in() {
    let cluster = Cluster::of(1).await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    let mut sizes = Vec::new();
    for n in 0..3000 {
        drop(fork.write(notes(n + 1..n + 2)));
        sizes.push((n + 1, fork.sizes()));
    }
    for (expected, sizes) in sizes.into_iter().rev() {
        assert_eq!(sizes.await.unwrap()[0], expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_submit_of_more_ops_than_a_request_holds_is_answered_in_order() {
    let cluster = Cluster::of(1).await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    let leaf = |n| Read::Leaf { tree: TreeId::NOTES, index: LeafIndex(n) }.into();
    let ops = (0..2000).flat_map(|n| [leaf(n), notes(n + 1..n + 2).into(), leaf(n)]);
    let expected = (0..2000).flat_map(|n| {
        let written = Item::from(Field::from(n + 1)).into();
        [Answer::Leaf(None), Answer::Written, Answer::Leaf(Some(written))].map(Ok)
    });
    assert_eq!(fork.submit(ops.collect()).await, expected.collect::<Vec<_>>());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_refused_for_its_content_changes_nothing_and_the_rest_runs() {
    let cluster = Cluster::of(1).await;
    let (mut fork, _) = RawFork::open(&cluster.channel("a", Access::Reader).await).await;
    let sizes = proto::op::Op::Sizes(proto::Empty {});
    let outside_the_field = raw_notes([[1; 32], [0xff; 32]].concat());
    fork.send(1, [raw_notes(vec![1; 32]), outside_the_field, raw_notes(vec![1; 31]), sizes]);

    use proto::answer::Answer::{Error, Sizes, Written};
    let answers = fork.next().await.unwrap().answers.into_iter().flat_map(|answer| answer.answer);
    let [Written(_), Error(outside), Error(short), Sizes(sizes)] = &answers.collect::<Vec<_>>()[..]
    else {
        panic!("wrong kinds of answers");
    };
    assert_eq!([outside.code(), short.code()], [proto::ErrorCode::InvalidArgument; 2]);
    assert_eq!(sizes.sizes[0], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_in_the_requests_ends_the_fork() {
    let cluster = Cluster::of(1).await;
    let (mut fork, _) = RawFork::open(&cluster.channel("a", Access::Reader).await).await;
    fork.send(2, [raw_notes(vec![1; 32])]);
    let error = fork.next().await.unwrap_err();
    assert_eq!(error.code, Code::ForkNotFound);
    assert!(error.message.contains("request 2 came before 1"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn dropping_a_fork_closes_it_behind_its_operations() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    assert_eq!(client.forks_on(1).await.unwrap()[0].id, fork.id().to_string());
    let (written, sizes) = (fork.write(notes(1..9)), fork.sizes());
    drop(fork);
    assert_eq!((written.await, sizes.await.unwrap()[0]), (Ok(()), 8));
    until(async || client.forks_on(1).await.unwrap().is_empty()).await;
}
