//! The stream of the chain's events, and what each block changed.

use crate::support::*;
use forkwood_client::{AdminCommand, Client, ClientConfig};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use std::time::Duration;
use tokio::time::sleep;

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

/// Commits a block and drops it again, so many times.
async fn reorg(client: &Client, times: u64) {
    for _ in 0..times {
        let block = commit(client, notes(90..92)).await;
        client.rewind(block.number, block.parent).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_gets_from_any_block_to_the_tip_after_any_number_of_reorgs() {
    use EventKind::*;
    // The first prunes the dropped blocks' changes, and the second the events too.
    for reorgs in [6, 140] {
        let cluster = Cluster::of(1).await;
        let client = cluster.admin().await;
        client.administer(AdminCommand::SetHistoryBlocks(4)).await.unwrap();
        commit(&client, notes(1..3)).await;
        client.finalize(BlockNumber(1)).await.unwrap();
        reorg(&client, reorgs).await;
        let tip = commit(&client, notes(3..5)).await.number.0;
        let mut streams = Vec::new();
        for (block, first) in [(0, Some((Committed, 1))), (1, None), (2, Some((Rewound, 1)))] {
            let mut from = EventsFrom::AfterBlock(BlockNumber(block));
            for expected in first.into_iter().chain([(Committed, tip), (Finalized, 1)]) {
                let mut resumed = client.events(from).await.unwrap();
                let event = resumed.next().await.unwrap();
                assert_eq!((event.kind, event.block.number.0), expected);
                from = EventsFrom::Cursor(event.cursor);
            }
            streams.push(from);
        }
        let next = commit(&client, notes(5..7)).await;
        for from in streams {
            assert_eq!(client.events(from).await.unwrap().next().await.unwrap().block, next);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_whole_chain_can_be_followed_when_its_first_events_are_gone() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    client.administer(AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    for _ in 0..140 {
        commit(&client, Write::default()).await;
    }
    let mut events = client.events(EventsFrom::AfterBlock(BlockNumber(0))).await.unwrap();
    assert_eq!(events.next_with_changes().await.unwrap_err().code, Code::BlockPruned);
    let commits = (1..=140).map(|block| (EventKind::Committed, block));
    for expected in commits.chain([(EventKind::Finalized, 140)]) {
        let event = events.next().await.unwrap();
        assert_eq!((event.kind, event.block.number.0), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_leads_past_dropped_blocks_whose_changes_are_pruned() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    client.administer(AdminCommand::SetHistoryBlocks(4)).await.unwrap();
    let mut events = client.events(EventsFrom::Now).await.unwrap();
    reorg(&client, 6).await;
    let tip = commit(&client, notes(3..5)).await;
    let (event, changes) = events.next_with_changes().await.unwrap();
    assert_eq!(changes, Some(client.changes(tip.number).await.unwrap()));
    assert_eq!((event.kind, event.block), (EventKind::Committed, tip));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cursor_of_another_cluster_is_refused() {
    let genesis = Default::default();
    let other = Cluster::named("other", &genesis, (1, 0), |_| ());
    let (ours, other) = tokio::join!(Cluster::of(1), other);
    let (ours, other) = (ours.admin().await, other.admin().await);
    for client in [&ours, &other, &other] {
        commit(client, Write::default()).await;
    }
    let mut events = ours.events(EventsFrom::AfterBlock(BlockNumber(0))).await.unwrap();
    let cursor = EventsFrom::Cursor(events.next().await.unwrap().cursor);
    assert_eq!(other.events(cursor).await.err().map(|it| it.code), Some(Code::InvalidArgument));
}

#[tokio::test(flavor = "multi_thread")]
async fn events_outlast_an_outage_that_begins_late_in_a_poll() {
    let cluster = Cluster::of(1).await;
    let config = cluster.client_config("indexer", Access::Reader);
    let client = Client::connect(&ClientConfig { retry_ms: 3000, ..config }).await.unwrap();
    let mut events = client.events(EventsFrom::Now).await.unwrap();
    let outage = async {
        sleep(Duration::from_millis(1600)).await;
        cluster.proxy(1).keep_cutting();
        sleep(Duration::from_millis(2200)).await;
        cluster.proxy(1).cut();
        commit(&cluster.direct_client().await, Write::default()).await
    };
    let (event, block) = tokio::join!(events.next(), outage);
    assert_eq!(event.unwrap().block, block);
}
