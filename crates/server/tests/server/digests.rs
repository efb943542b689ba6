//! Naming a write by its digest saves uploads, and changes no answer.

use crate::support::*;
use forkwood_client::{Client, Fork};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;

fn write(n: u64) -> Write {
    notes(n * 100 + 1..n * 100 + 101)
}

async fn replay(client: &Client, writes: impl Iterator<Item = u64>) -> (Fork, u64) {
    let received = async || client.status_of(1).await.unwrap().bytes_received;
    let (before, fork) = (received().await, client.fork(None).await.unwrap());
    for n in writes {
        fork.write(write(n)).await.unwrap();
    }
    (fork, received().await - before)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_uploads_little_and_a_builder_is_never_asked_twice() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let (builder, built_bytes) = replay(&client, 0..100).await;
    let (validator, validated_bytes) = replay(&client, 0..100).await;
    assert_eq!(builder.roots().await, validator.roots().await);
    assert!(validated_bytes * 10 < built_bytes, "{validated_bytes} against {built_bytes}");
    assert_eq!(counter(&client, 1, "digests_missed").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn forks_that_expect_unknown_writes_ask_again_and_keep_their_order() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    for first in [0, 100, 200, 300] {
        let fork = client.fork(None).await.unwrap();
        fork.expect_known_writes();
        let written: Vec<_> = (first..first + 40).map(|n| fork.write(write(n))).collect();
        let roots = fork.roots().await;
        assert!(futures::future::join_all(written).await.iter().all(Result::is_ok));
        assert_eq!(roots, replay(&client, first..first + 40).await.0.roots().await);
    }
    // One fork in 343 gives up at its first miss.
    assert!(counter(&client, 1, "digests_missed").await > 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unknown_digest_in_mid_pipeline_keeps_the_order() {
    let limits = Limits { write_cache_bytes: Some(200_000), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await;
    replay(&client, (0..40).step_by(2)).await;
    let (fork, _) = replay(&client, 0..1).await;
    let pending: Vec<_> =
        (1..200).map(|n| fork.submit(vec![write(n).into(), Read::Sizes.into()])).collect();
    for (answers, n) in pending.into_iter().zip(2..) {
        assert!(matches!(&answers.await[..], [Ok(_), Ok(Answer::Sizes(s))] if s[0] == 100 * n));
    }
    assert!(counter(&client, 1, "digests_missed").await > 0);
    assert_eq!(fork.roots().await, replay(&client, 0..200).await.0.roots().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_else_learns_what_a_committer_has_written() {
    let cluster = Cluster::of(1).await;
    let was_known = async |name, role| {
        let (mut fork, _) = RawFork::open(&cluster.channel(name, role).await).await;
        fork.send(1, [raw_notes(vec![1; 3200])]);
        fork.next().await.unwrap().write_was_known
    };
    assert!(!was_known("builder", Access::Committer).await);
    assert!(was_known("builder", Access::Committer).await);
    assert!(!was_known("rival", Access::Committer).await);
    assert!(!was_known("validator", Access::Reader).await);
    assert!(was_known("another-validator", Access::Reader).await);
    assert!(was_known("another-builder", Access::Committer).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn publishing_makes_a_block_s_writes_known_everywhere_and_no_others() {
    let cluster = Cluster::of(3).await;
    // A committer's question leaves no trace for the next one's.
    let mut askers = 0;
    let mut is_known = async |server, number| {
        askers += 1;
        let client = cluster.client(&format!("asker-{askers}"), Access::Committer).await.on(server);
        let admin = cluster.admin().await;
        let missed = counter(&admin, server, "digests_missed").await;
        let fork = client.fork(None).await.unwrap();
        fork.expect_known_writes();
        fork.write(write(number)).await.unwrap();
        counter(&admin, server, "digests_missed").await == missed
    };
    let write = |number| Op::from(write(number));
    let builder = cluster.client("builder", Access::Committer).await.on(1);
    let fork = builder.fork(None).await.unwrap();
    let ops = vec![write(1), Op::Checkpoint, write(2), Op::Revert, write(3)];
    assert!(fork.submit(ops).await.iter().all(Result::is_ok));
    assert!(!is_known(1, 1).await && !is_known(2, 3).await);

    assert!(fork.submit(vec![Op::Publish, write(4)]).await.iter().all(Result::is_ok));
    for server in 1..=3 {
        until(async || is_known(server, 3).await).await;
        let mut known = Vec::new();
        for number in 1..=4 {
            known.push(is_known(server, number).await);
        }
        assert_eq!(known, [true, false, true, false], "on server {server}");
    }
}
