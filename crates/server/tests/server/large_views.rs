//! Large and deep blocks cost a view no more round trips than small ones, up to a limit that refuses.

use crate::support::*;
use forkwood_client::{Client, ExecutorView, KeyList, MAX_BLOCK_KEYS, ViewOptions};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use std::{cell::Cell, ops::Range};

const MAP: TreeId = TreeId::PUBLIC_DATA;
const FIRST: u64 = 1 << 32;
/// The distance from a slot to the one that it points to.
const STEP: u64 = 1 << 20;

fn cost(view: &ExecutorView) -> (u64, u64) {
    (view.fetches().round_trips, view.fetches().misses)
}

async fn read(view: ExecutorView, slots: &Range<u64>) -> Result<()> {
    for slot in slots.clone() {
        view.get(MAP, slot.into()).await?;
    }
    Ok(())
}

/// Commits so many chains of so many pointers, and gives their first slots.
async fn commit_chains(client: &Client, chains: u64, pointers: u64) -> Vec<Field> {
    let slots = (0..pointers).flat_map(|level| (0..chains).map(move |n| FIRST + level * STEP + n));
    let items = slots.map(|slot| Item { key: slot.into(), value: (slot + STEP).into() });
    let fork = client.fork(None).await.unwrap();
    fork.write(Write::default().with(MAP, items)).await.unwrap();
    fork.commit(Vec::new()).await.unwrap();
    (FIRST..FIRST + chains).map(Field::from).collect()
}

async fn last_of_chain(view: ExecutorView, first: &Field) -> Result<Field> {
    let mut slot = *first;
    while let Some(next) = view.get(MAP, slot).await? {
        slot = next;
    }
    Ok(slot)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_of_more_keys_than_the_cache_holds_has_no_miss_and_a_whole_list() {
    let cluster = Cluster::of(1).await;
    let builder = cluster.client("builder", Access::Committer).await;
    let validator = cluster.client("validator", Access::Reader).await;
    let count = 2 * ViewOptions::default().cached_keys as u64 + 1000;
    let halves = [FIRST..FIRST + count / 2, FIRST + count / 2..FIRST + count];
    let execute = async |view: &ExecutorView| {
        for slot in FIRST..FIRST + count {
            assert_eq!((view.get(MAP, slot.into()).await, view.fetches().misses), (Ok(None), 0));
        }
    };

    let view = ExecutorView::open(&builder, None).await.unwrap();
    for half in halves.chunks(1) {
        assert_eq!(view.dry_run(half, read).await, Ok(true));
    }
    execute(&view).await;
    assert_eq!(cost(&view), (2, 0));
    let keys = view.keys_read();
    let joined = keys.0.iter().flat_map(|(_, keys)| keys.iter().copied());
    assert!(joined.clone().eq((FIRST..FIRST + count).map(Field::from)));

    // A TypeScript builder's list has each tree in one piece.
    for list in [KeyList(vec![(MAP, joined.collect())]), keys.clone()] {
        let view = ExecutorView::open(&validator, None).await.unwrap();
        view.load(&list).await;
        execute(&view).await;
        assert!(view.fetches().round_trips <= 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_takes_one_round_trip_for_each_level_however_deep() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    for (chains, pointers) in [(200, 12), (20, 100)] {
        let firsts = commit_chains(&client, chains, pointers).await;
        let view = ExecutorView::open(&client, None).await.unwrap();
        assert_eq!(view.dry_run(&firsts, last_of_chain).await, Ok(true));
        for first in &firsts {
            let last = last_of_chain(view.clone(), first).await;
            assert_eq!(last, Ok((first.word(3) + pointers * STEP).into()));
        }
        assert_eq!(cost(&view), (pointers + 1, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_follows_a_chain_that_all_transactions_share_to_the_keys_behind_it() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let first = commit_chains(&client, 1, 12).await[0];
    let execute = async |view: ExecutorView, n: &u64| {
        let last = last_of_chain(view.clone(), &first).await?.word(3);
        view.get(MAP, (if last == FIRST + 12 * STEP { last + n } else { last }).into()).await
    };
    let (view, block) = (ExecutorView::open(&client, None).await.unwrap(), Vec::from_iter(1..3000));
    assert_eq!(view.dry_run(&block, execute).await, Ok(true));
    for n in &block {
        execute(view.clone(), n).await.unwrap();
    }
    assert_eq!(cost(&view), (13, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dry_run_says_so_when_it_leaves_off_passes_that_lead_nowhere() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let first = commit_chains(&client, 1, 100).await[0];
    let passes = Cell::new(0);

    // One deep transaction does not make a block run a hundred times.
    let view = ExecutorView::open(&client, None).await.unwrap();
    let execute = async |view: ExecutorView, _| {
        passes.set(passes.get() + 1);
        read(view.clone(), &(1000..6000)).await?;
        last_of_chain(view, &first).await
    };
    assert_eq!((view.dry_run(&[()], execute).await, passes.get()), (Ok(false), 9));
    execute(view.clone(), &()).await.unwrap();
    assert_eq!(cost(&view), (101, 92));

    // Nor does one that reads another key each time.
    passes.set(0);
    let by_the_clock = |view: ExecutorView, _| {
        passes.set(passes.get() + 1);
        view.get(MAP, (7000 + passes.get()).into())
    };
    assert_eq!((view.dry_run(&[()], by_the_clock).await, passes.get()), (Ok(false), 9));
}

#[tokio::test(flavor = "multi_thread")]
async fn past_the_limit_a_dry_run_and_a_list_are_refused_and_the_view_goes_on() {
    let cluster = Cluster::of(1).await;
    let view = ExecutorView::open(&cluster.admin().await, None).await.unwrap();
    let most = FIRST..FIRST + MAX_BLOCK_KEYS as u64;
    let block = [most.clone(), 1000..1001];
    let refused = view.dry_run(&block, read).await.unwrap_err();
    assert_eq!((refused.code, cost(&view)), (Code::InvalidArgument, (0, 0)));

    assert_eq!(view.dry_run(&block[..1], read).await, Ok(true));
    read(view.clone(), &most).await.unwrap();
    assert_eq!((view.keys_read().key_count(), cost(&view)), (MAX_BLOCK_KEYS, (1, 0)));
    read(view.clone(), &block[1]).await.unwrap();
    let tried = view.try_publish_keys().unwrap_err();
    assert_eq!(view.publish_keys(), KeyList::default());
    let published = view.publish().await.unwrap_err();
    assert_eq!(view.keys_read(), KeyList::default());
    let sealed = view.seal().await.unwrap_err();
    for refused in [refused, tried, published, sealed] {
        assert_eq!(refused.code, Code::InvalidArgument);
        assert!(refused.message.contains("at most 2097152 keys"), "{refused}");
    }
    view.put(MAP, 1000.into(), 1.into()).unwrap();
    view.seal().await.unwrap();
    read(view.clone(), &block[1]).await.unwrap();
    assert_eq!(view.keys_read().key_count(), 1);
}
