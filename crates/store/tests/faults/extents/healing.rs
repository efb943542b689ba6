//! A holder that takes many extents indexes them in batches, while the chain goes on.

use super::{Site, WHOLE, extent};
use crate::history::History;
use forkwood_store::Condition;
use forkwood_trees::{Field, TreeId};

/// Of each of notes and nullifiers, the last of which grows.
const EXTENTS: u32 = 16;

async fn site_with_an_empty_holder() -> Site {
    let leaves = u64::from(EXTENTS) * 4096 * 5 / 2 - 5000;
    let mut site = Site::new(History::new(57, leaves, 40, 120, Field::from_noise).await, 12);
    site.fleet.seed(11, &[]).await;
    site
}

/// Takes what the holder lacks, and checks it as a reader and as a stopped holder.
async fn finish(mut site: Site) {
    for extent in site.all_extents() {
        site.fleet.take(11, extent, &[WHOLE]).await;
    }
    site.run_to(40).await;
    site.assert_serves_all(11);
    site.check().await;
    assert_eq!([site.folded_leaves()], *site.end().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_key_is_indexed_a_few_times_however_many_extents_come() {
    let mut site = site_with_an_empty_holder().await;
    let trees = [TreeId::NOTES, TreeId::NULLIFIERS];
    assert!(site.fleet.holder(11).expect_more_of(trees.into()));
    // The growing ones come early, and so have leaves folded into them while they wait.
    let order = (0..5).chain([EXTENTS - 1, EXTENTS]).chain(5..EXTENTS - 1);
    for (taken, number) in order.enumerate() {
        for tree in trees {
            site.fleet.take(11, extent(tree, number), &[WHOLE]).await;
        }
        site.run_to(2 * taken + 2).await;
        let reports = site.fleet.holder(11).extents();
        let serving = reports.iter().filter(|it| it.condition == Condition::Serving).count();
        assert!(2 * serving + 2 >= reports.len(), "{serving} of {}", reports.len());
    }
    assert!(site.fleet.holder(11).expect_more_of([].into()));
    site.fleet.follow(11).await;
    let holder = site.fleet.holder(11);
    assert!(holder.extents().iter().all(|it| it.condition == Condition::Serving));
    let (indexed, keys) = (holder.stats().keys_indexed, 2 * u64::from(EXTENTS) * 4096);
    assert!((keys..3 * keys).contains(&indexed), "{indexed} entries for {keys} keys");
    drop(holder);
    finish(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extents_that_wait_to_be_indexed_may_be_released_or_lose_power() {
    let (mut site, tree) = (site_with_an_empty_holder().await, TreeId::NULLIFIERS);
    let take = async |site: &mut Site, numbers: std::ops::Range<u32>| {
        site.fleet.holder(11).expect_more_of([tree].into());
        for number in numbers {
            site.fleet.take(11, extent(tree, number), &[WHOLE]).await;
            site.run_to(number as usize + 1).await;
        }
    };
    let waits = |site: &Site, number| site.state(11, extent(tree, number)).unwrap().0;
    take(&mut site, 0..7).await;
    assert_eq!(
        [3, 4, 6].map(|it| waits(&site, it)),
        [Condition::Serving, Condition::Joining, Condition::Joining]
    );
    site.fleet.holder(11).release(extent(tree, 5)).await.unwrap();
    take(&mut site, 7..11).await;
    assert_eq!([8, 10].map(|it| waits(&site, it)), [Condition::Serving, Condition::Joining]);
    site.fleet.cut_power(11, 1).await;
    site.verify(11);
    site.fleet.start(11).await;
    site.run_to(12).await;
    assert_eq!(waits(&site, 10), Condition::Serving);
    finish(site).await;
}
