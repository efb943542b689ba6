//! A wide copy gets few and short messages for a long list, and answers it as a whole base does.

use super::rounds::{SHAPES, key_at};
use super::{BARE, READ, Site};
use crate::history::{History, KeyShape};
use forkwood_store::Store;
use forkwood_trees::{Answer, Field, Read, TreeId};
use parking_lot::Mutex;
use std::sync::Arc;

const HOLDERS: u64 = 52;
const LISTS: usize = 10;
const TREE: TreeId = TreeId::NULLIFIERS;

pub async fn wide_site(shape: KeyShape) -> Site {
    let history = History::new(58, HOLDERS * 4096, 16, 120, shape).await;
    let mut site = Site::of(history, 12, [(BARE, true)]);
    for nth in 0..HOLDERS {
        let share = site.all_extents().into_iter().skip(nth as usize).step_by(HOLDERS as usize);
        site.fleet.seed(10 + nth, &Vec::from_iter(share)).await;
    }
    site.run_to(0).await;
    site
}

async fn low_leaves(store: &Store, keys: &[Field]) -> Answer {
    let read = [Read::Get { tree: TREE, keys: keys.into(), paths: false }];
    store.snapshot(store.tip().number).unwrap().read(&read).await.remove(0).unwrap()
}

/// With the same first bytes, and just these last ones.
fn alike(key: Field, last: u8) -> Field {
    Field::new(std::array::from_fn(|at| if at < 8 { key.as_bytes()[at] } else { last }))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_rounds_of_a_list_share_their_messages_and_send_short_keys() {
    let mut site = wide_site(Field::from_noise).await;
    site.run_to(16).await;
    let sent = Arc::new(Mutex::new(Vec::new()));
    let log = sent.clone();
    *site.fleet.net.tap.lock() = Some(Arc::new(move |holder, request, reply| {
        log.lock().extend((request[0] == READ).then_some((holder, request.len())));
        reply
    }));
    let keys = Vec::from_iter((1 << 40..).take(4096).map(Field::from_noise));
    for _ in 0..LISTS {
        let answer = low_leaves(&site.stores[&BARE], &keys).await;
        assert_eq!(answer, low_leaves(&site.history.reference, &keys).await);
    }
    let sent = sent.lock().clone();
    let lengths = || sent.iter().filter(|it| it.0 == sent[0].0).map(|it| it.1);
    let (bytes, longest) = (lengths().sum::<usize>(), lengths().max().unwrap());
    assert!(bytes < LISTS * 9 * keys.len(), "{bytes} bytes");
    // On a busy machine some bursts are cut short.
    assert!(longest >= 4 * 512 * 8, "{longest} bytes");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_that_start_alike_and_holders_at_different_folds_change_no_answer() {
    for (name, shape) in SHAPES.into_iter().step_by(2) {
        let mut site = wide_site(shape).await;
        let reference = site.history.reference.clone();
        let size = reference.tip().trees[TREE.at()].size;
        let mut keys = Vec::new();
        for index in (0..size).step_by(499).chain(size - 400..size) {
            let key = key_at(&reference, TREE, index).await;
            keys.extend([key, alike(key, 0), alike(key, u8::MAX)]);
        }
        let expected = low_leaves(&reference, &keys).await;
        site.run_to(4).await;
        site.commit_to(16).await;
        // The holders of old leaves fold before those of new ones.
        for folding in [10..10, 10..45, 45..10 + HOLDERS] {
            for id in folding {
                site.fleet.follow(id).await;
            }
            // A new reader has yet to learn that short keys fail.
            site.restart_with(BARE, site.options(BARE)).await;
            site.tell_stores().await;
            assert!(low_leaves(&site.stores[&BARE], &keys).await == expected, "{name}");
        }
    }
}
