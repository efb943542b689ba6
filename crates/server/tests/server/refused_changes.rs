//! No block lacks a change that its committer believes applied.

use crate::support::*;
use forkwood_client::proto::{self, verdict::Verdict};
use forkwood_server::credentials::Access;
use forkwood_trees::*;

fn double_spend() -> Write {
    Write::default().with(TreeId::NULLIFIERS, [Field::from(1)])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_is_called_before_a_refusal_is_heard_fails_too() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    let (spend, credit) = (fork.write(double_spend()), fork.write(notes(1..2)));
    let (first, second) = (fork.commit(vec![]), fork.commit(vec![]));
    assert_eq!(spend.await.unwrap_err().code, Code::DuplicateKey);
    credit.await.unwrap();
    assert_eq!(first.await.unwrap_err().code, Code::InvalidArgument);
    assert_eq!(second.await.unwrap_err().code, Code::InvalidArgument);

    // This refusal has reached the client, but waits in a future that nobody polls.
    let _unheard = fork.write(double_spend());
    fork.sizes().await.unwrap();
    assert_eq!(fork.commit(vec![]).await.unwrap_err().code, Code::InvalidArgument);
    assert_eq!(client.tip().await.unwrap().number, BlockNumber(0));

    fork.write(double_spend()).await.unwrap_err();
    drop(fork.leaf(TreeId(9), LeafIndex(0)));
    assert_eq!(fork.commit(vec![]).await.unwrap().trees[0].size, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_server_refuses_a_commit_whose_acked_does_not_cover_a_refusal() {
    let cluster = Cluster::of(1).await;
    let (mut fork, _) = RawFork::open(&cluster.channel("a", Access::Committer).await).await;
    fork.send(1, [raw_notes(vec![1; 32])]);
    fork.send(2, [proto::op::Op::Revert(proto::Empty {})]);
    for (seq, acked) in [(3, 1), (4, 1), (5, 2)] {
        let commit = Some(proto::Commit { attempt: vec![seq as u8; 16], ..Default::default() });
        fork.send_request(proto::ForkRequest { seq, acked, commit, ..Default::default() });
    }
    let mut verdicts = Vec::new();
    for _ in 1..=5 {
        verdicts.extend(fork.next().await.unwrap().verdict.and_then(|v| v.verdict));
    }
    let [Verdict::Error(first), Verdict::Error(second), Verdict::Block(block)] = &verdicts[..]
    else {
        panic!("{verdicts:?}");
    };
    assert_eq!([first.code(), second.code()], [proto::ErrorCode::InvalidArgument; 2]);
    assert_eq!(block.number, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_acked_of_0_gets_no_seal_or_commit_past_a_refusal() {
    let cluster = Cluster::of(1).await;
    let (mut fork, _) = RawFork::open(&cluster.channel("a", Access::Committer).await).await;
    let commit = |seq, acked| {
        let commit = Some(proto::Commit { attempt: vec![seq as u8; 16], ..Default::default() });
        proto::ForkRequest { seq, acked, commit, ..Default::default() }
    };
    fork.send(1, [proto::op::Op::Revert(proto::Empty {}), raw_notes(vec![1; 32])]);
    let seal = Some(proto::Empty {});
    fork.send_request(proto::ForkRequest { seq: 2, seal, ..Default::default() });
    for (seq, acked) in [(3, 0), (4, 0), (5, 4)] {
        fork.send_request(commit(seq, acked));
    }
    let mut verdicts = Vec::new();
    for _ in 1..=4 {
        verdicts.extend(fork.next().await.unwrap().verdict.and_then(|v| v.verdict));
    }
    let is_refused =
        |it: &Verdict| matches!(it, Verdict::Error(it) if it.message.contains("`acked`"));
    assert!(verdicts.len() == 2 && verdicts.iter().all(is_refused), "{verdicts:?}");
    assert!(matches!(fork.next().await.unwrap().verdict.unwrap().verdict, Some(Verdict::Block(_))));
}

#[tokio::test(flavor = "multi_thread")]
async fn another_process_cannot_resume_a_clients_fork() {
    let cluster = Cluster::of(1).await;
    let fork = cluster.client("a", Access::Committer).await.fork(None).await.unwrap();
    let channel = cluster.channel("a", Access::Committer).await;
    let mut other = RawFork::resume(&channel, &fork.id().0.to_be_bytes(), 0).await;
    assert_eq!(other.next().await.unwrap_err().code, Code::ForkNotFound);
    fork.write(notes(1..4)).await.unwrap();
    assert_eq!(note_count(&fork).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_question_about_a_commit_that_was_never_sent_does_not_bar_the_next() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    let (attempt, spend, commit) =
        (fork.attempt(), fork.write(double_spend()), fork.commit(vec![]));
    spend.await.unwrap_err();
    assert_eq!(commit.await.unwrap_err().code, Code::InvalidArgument);
    assert_eq!(client.outcome(attempt).await.unwrap_err().code, Code::NotCommitted);
    assert_eq!(fork.commit(vec![]).await.unwrap().number, BlockNumber(1));
}
