//! A dry run that gives its transactions in parts finds what a whole one does, and gives them sooner.

use crate::support::*;
use forkwood_client::{ExecutorView, MAX_BLOCK_KEYS};
use forkwood_trees::{seed::mix, *};
use futures::FutureExt;
use std::cell::Cell;

const MAP: TreeId = TreeId::PUBLIC_DATA;
const ACCOUNTS: u64 = 30_000;

/// A few accounts are far busier than the rest.
fn account(noise: u64) -> Field {
    let share = (mix(noise, 1) % 10_000) as f64 / 1e4;
    Field::from_noise((ACCOUNTS as f64).powf(share) as u64)
}

/// Its recipient depends on all earlier transfers from and to its sender.
async fn transfer(view: ExecutorView, n: &u64) -> Result<()> {
    let (nullifier, sender) = (Field::from_noise(1 << 40 | n), account(*n));
    let (None, Some(sent)) =
        (view.get(TreeId::NULLIFIERS, nullifier).await?, view.get(MAP, sender).await?)
    else {
        return Ok(());
    };
    let recipient = account(mix(sent.word(3), *n));
    let received = view.get(MAP, recipient).await?.unwrap_or_default();
    view.insert(TreeId::NULLIFIERS, nullifier)?;
    view.put(MAP, sender, mix(sent.word(3), 1).into())?;
    view.put(MAP, recipient, mix(received.word(3), 2).into())
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_make_the_same_block_with_no_miss_and_hardly_more_keys() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    let balances = (1..ACCOUNTS).map(|n| Item { key: Field::from_noise(n), value: n.into() });
    fork.write(Write::default().with(MAP, balances)).await.unwrap();
    fork.commit(Vec::new()).await.unwrap();

    for count in [0, 1, 700, 6000] {
        let block = Vec::from_iter(0..count);
        let whole = ExecutorView::open(&client, None).await.unwrap();
        whole.dry_run(&block, transfer).await.unwrap();
        for n in &block {
            transfer(whole.clone(), n).await.unwrap();
        }

        let view = ExecutorView::open(&client, None).await.unwrap();
        let (mut parts, mut given) = (view.dry_run_in_parts(&block, transfer), Vec::new());
        while let Some(part) = parts.next().await.unwrap() {
            assert!(!part.is_empty());
            for n in part {
                transfer(view.clone(), n).await.unwrap();
                given.push(*n);
            }
        }
        assert_eq!((given, view.fetches().misses), (block, 0));
        assert_eq!(
            (view.roots().await, view.keys_read()),
            (whole.roots().await, whole.keys_read())
        );
        let [keys, least] = [view, whole].map(|it| it.fetches().keys);
        assert!(keys <= least + least / 16, "{keys} keys for {least}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_first_part_comes_while_the_keys_of_the_others_cannot() {
    let cluster = Cluster::of(1).await;
    let (block, slot) = (Vec::from_iter(0..5000), |n: u64| Field::from_noise(1000 + n));
    // On a busy machine a client may take its server for distant, and then makes a single part.
    until(async || {
        let view = ExecutorView::open(&cluster.admin().await, None).await.unwrap();
        let (view, cluster, is_cut_off) = (&view, &cluster, &Cell::new(false));
        let read = |scratch: ExecutorView, &n: &u64| async move {
            if n == 1100 && !is_cut_off.get() {
                tokio::time::sleep(std::time::Duration::from_millis(100)).await;
                // A key of the first piece is at hand only once all of them are.
                is_cut_off.set(view.get(MAP, slot(0)).now_or_never().is_some());
                cluster.proxy(1).set_paused(is_cut_off.get());
            }
            scratch.get(MAP, slot(n)).await
        };
        let mut parts = view.dry_run_in_parts(&block, read);
        let mut given = parts.next().await.unwrap().unwrap().len();
        cluster.proxy(1).set_paused(false);
        assert!(!is_cut_off.get() || given == 1024, "the first part has {given}");
        while let Some(part) = parts.next().await.unwrap() {
            given += part.len();
        }
        assert_eq!(given, block.len());
        is_cut_off.get()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_grow_step_by_step_though_all_keys_have_come() {
    let cluster = Cluster::of(1).await;
    let (block, piece) = (Vec::from_iter(0..80_000), 5000);
    let read = |view: ExecutorView, &n: &u64| view.get(MAP, Field::from_noise(n));
    // On a busy machine a client may take its server for distant, and then makes a single part.
    until(async || {
        let view = ExecutorView::open(&cluster.admin().await, None).await.unwrap();
        let mut parts = view.dry_run_in_parts(&block, read);
        let mut given = parts.next().await.unwrap().unwrap().len();
        assert!(given == piece || view.fetches().round_trips == 1, "a first part of {given}");
        until(async || view.fetches().keys == block.len() as u64).await;
        while let Some(part) = parts.next().await.unwrap() {
            assert!(part.len() <= 2 * given, "a part of {} after {given}", part.len());
            given += part.len();
        }
        assert_eq!(given, block.len());
        view.fetches().round_trips == (block.len() / piece) as u64
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn past_the_limit_there_is_no_part_and_the_view_goes_on() {
    let cluster = Cluster::of(1).await;
    let view = ExecutorView::open(&cluster.admin().await, None).await.unwrap();
    let read = async |view: ExecutorView, count: &usize| {
        for slot in 0..*count as u64 {
            view.get(MAP, (1000 + slot).into()).await.unwrap();
        }
    };
    let refused = view.dry_run_in_parts(&[MAX_BLOCK_KEYS + 1], read).next().await.unwrap_err();
    assert_eq!((refused.code, view.fetches().keys), (Code::InvalidArgument, 0));
    assert_eq!(view.dry_run_in_parts(&[5], read).next().await, Ok(Some(&[5][..])));
}
