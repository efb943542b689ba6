//! The stream of the chain's events, and what each block changed.

use crate::support::*;
use forkwood_client::{AdminCommand, Client};
use forkwood_trees::*;

async fn commit(client: &Client, write: Write) -> Header {
    let fork = client.fork(None).await.unwrap();
    fork.write(write).await.unwrap();
    fork.commit(vec![]).await.unwrap()
}

/// Every leaf of a tree, by reads.
async fn leaves(client: &Client, block: &Header, tree: TreeId) -> Vec<Leaf> {
    let reads = (0..block.trees[tree.at()].size).map(|n| Read::Leaf { tree, index: LeafIndex(n) });
    let leaf = |answer| match answer {
        Ok(Answer::Leaf(Some(leaf))) => leaf,
        other => panic!("{other:?}"),
    };
    client.read(block.number, reads.collect()).await.into_iter().map(leaf).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_are_exactly_the_leaves_that_differ_from_the_parents() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let write = |keys: std::ops::Range<u64>, value: u64| {
        let fresh = keys.clone().map(|n| Field::from_noise(n + (value << 32)));
        // Half of the slots that are written again keep their value.
        let slot = |n| Item { key: Field::from_noise(n), value: Field::from(1 + n % 2 * value) };
        (Write::default().with(TreeId::NOTES, fresh.clone().chain([Field::ZERO; 40])))
            .with(TreeId::NULLIFIERS, fresh.chain([Field::ZERO; 3]))
            .with(TreeId::PUBLIC_DATA, keys.map(slot))
    };
    let mut blocks = vec![client.tip().await.unwrap()];
    for write in [write(1..20_000, 1), write(12_000..21_000, 2), Write::default()] {
        blocks.push(commit(&client, write).await);
    }
    client.rewind(BlockNumber(3), BlockNumber(1)).await.unwrap();
    for tree in [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA] {
        let mut before = Vec::new();
        for block in &blocks {
            let after = leaves(&client, block, tree).await;
            before.resize(after.len(), Leaf::EMPTY);
            let indexed = (0..).map(LeafIndex).zip(after.iter().copied());
            let expected =
                Vec::from_iter(indexed.filter(|(at, leaf)| before[at.0 as usize] != *leaf));
            assert!(client.changes(block.number).await.unwrap()[tree.at()] == expected);
            before = after;
        }
    }
    assert_eq!(client.changes(BlockNumber(9)).await.unwrap_err().code, Code::BlockNotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn events_skip_nothing_resume_on_any_server_and_say_when_they_are_pruned() {
    use EventKind::*;
    let cluster = Cluster::of(3).await;
    let client = cluster.admin().await;
    let mut live = client.events(EventsFrom::Now).await.unwrap();
    let (first, _) = tokio::join!(live.next(), commit(&client, notes(1..3)));
    commit(&client, notes(3..5)).await;
    client.rewind(BlockNumber(2), BlockNumber(1)).await.unwrap();
    commit(&client, notes(5..7)).await;
    client.finalize(BlockNumber(1)).await.unwrap();
    client.administer(AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    let mut all = vec![first.unwrap()];
    for _ in 0..5 {
        all.push(live.next().await.unwrap());
    }
    let seen = Vec::from_iter(all.iter().map(|event| (event.kind, event.block.number.0)));
    let commits = [(Committed, 1), (Committed, 2), (Rewound, 1), (Committed, 3)];
    assert_eq!(seen, [&commits[..], &[(Finalized, 1), (Finalized, 3)]].concat());
    for (server, pair) in [1, 2, 3].into_iter().cycle().zip(all.windows(2)) {
        let resumed = client.on(server).events(EventsFrom::Cursor(pair[0].cursor)).await;
        assert_eq!(resumed.unwrap().next().await.unwrap(), pair[1]);
    }
    let mut after_2 = client.events(EventsFrom::AfterBlock(BlockNumber(2))).await.unwrap();
    assert_eq!(after_2.next().await.unwrap(), all[2]);

    assert_eq!(client.changes(BlockNumber(3)).await.unwrap_err().code, Code::BlockPruned);
    for _ in 0..130 {
        commit(&client, Write::default()).await;
    }
    assert_eq!(live.next().await.unwrap().block.number, BlockNumber(4));
    let refusal = client.events(EventsFrom::Cursor(all[0].cursor)).await.err().unwrap();
    assert_eq!(refusal.code, Code::BlockPruned);
}
