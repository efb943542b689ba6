//! On a spread base, the requests that wait in a fork's stream share their rounds.

use crate::support::*;
use forkwood_client::proto::{self, answer::Answer, op::Op};
use forkwood_server::{HolderSettings, credentials::Access};
use forkwood_trees::{Code, Field, TreeId};

fn nullifier(n: u64) -> Op {
    let (tree, keys) = (TreeId::NULLIFIERS.0.into(), Field::from_noise(n).to_bytes().into());
    Op::Write(proto::Write { trees: vec![proto::Items { tree, keys, ..Default::default() }] })
}

#[tokio::test(flavor = "multi_thread")]
async fn queued_requests_share_rounds_and_a_bad_one_ends_the_fork_only_in_its_turn() {
    const REQUESTS: u64 = 600;
    let holder = Some(HolderSettings { zone: "1".into(), disk_bytes: None });
    let cluster = Cluster::configured(1, 1, |config| config.holder = holder.clone()).await;
    let admin = cluster.admin().await;
    let (mut fork, _) = RawFork::open(&cluster.channel("a", Access::Committer).await).await;
    let before = counter(&admin, 1, "holder_rounds").await;
    for seq in 1..=REQUESTS {
        fork.send(seq, [nullifier(u64::MAX - seq), Op::Sizes(proto::Empty {})]);
        // A renewal of the lease, and a repetition.
        if seq % 10 == 0 {
            fork.send(0, []);
            fork.send(seq, [nullifier(u64::MAX)]);
        }
    }
    fork.send(REQUESTS + 2, [nullifier(u64::MAX)]);

    let mut sizes = Vec::new();
    for _ in 0..REQUESTS {
        let answer = fork.next().await.unwrap().answers.remove(1).answer;
        let Some(Answer::Sizes(all)) = answer else { panic!("{answer:?}") };
        sizes.push(all.sizes[TreeId::NULLIFIERS.at()]);
    }
    assert_eq!(sizes, Vec::from_iter(sizes[0]..sizes[0] + REQUESTS));
    assert_eq!(fork.next().await.unwrap_err().code, Code::ForkNotFound);
    let rounds = counter(&admin, 1, "holder_rounds").await - before;
    assert!((1..REQUESTS / 3).contains(&rounds), "{rounds} rounds");
}
