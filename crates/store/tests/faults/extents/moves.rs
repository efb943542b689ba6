//! Extents are taken while everything folds, and no copy goes before its replacement is proved.

use super::{BARE, PIECE, Site, WHOLE, extent, growing};
use crate::history::{History, files, flip};
use crate::net::eventually;
use forkwood_disk::{Disk, Moment};
use forkwood_store::{Condition, Holder, Options, Store};
use forkwood_trees::{Code, Field, ServerId, TreeId};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use tempfile::tempdir;

impl Site {
    /// Spoils every piece after so many more.
    fn let_pieces_through(&self, count: i64) {
        let left = AtomicI64::new(count);
        *self.fleet.net.tap.lock() = Some(Arc::new(move |_, request, reply| {
            let is_lost = request[0] == PIECE && left.fetch_sub(1, Relaxed) <= 0;
            if is_lost { Default::default() } else { reply }
        }));
    }

    /// Spoils every piece to the left of this stripe. A fetch goes from the right.
    fn lend_only_from(&self, stripe: u8) {
        *self.fleet.net.tap.lock() = Some(Arc::new(move |_, request, reply| {
            if request[0] == PIECE && request[3] < stripe { Default::default() } else { reply }
        }));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extents_come_from_a_whole_base_from_strided_parts_and_from_holders() {
    let mut site = Site::new(History::padded(50, 20_000, 24, 12).await, 13);
    for (id, parts) in [(3, [1, 3, 5, 7]), (4, [2, 4, 6, 8])] {
        site.start_share(id, &parts, 0).await;
    }
    for (taker, donors, end) in [(13, &[WHOLE][..], 8), (12, &[3, 4], 16), (11, &[12], 24)] {
        site.run_to(end - 4).await;
        // The donors are past the block at which the fetch begins.
        site.commit_to(end - 2).await;
        for id in site.fleet.up() {
            site.fleet.follow(id).await;
        }
        site.tell_stores().await;
        site.fleet.seed(taker, &[]).await;
        for extent in site.all_extents() {
            site.fleet.take(taker, extent, donors).await;
            assert_eq!(
                site.state(taker, extent),
                Some((Condition::Joining, site.fleet.floor.fold_to))
            );
        }
        site.run_to(end).await;
        site.assert_serves_all(taker);
        site.check().await;
        assert!(site.fleet.holder(taker).stats().keys_searched > 0);
    }
    site.stores[&3].drop_base().await.unwrap();
    site.history.check(&site.stores[&3], 211).await;
    site.history.check(&site.stores[&4], 211).await;
    assert_eq!([site.folded_leaves(); 3], *site.end().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fetch_ends_though_its_first_layers_go_just_before_or_after_it_begins() {
    let mut site = Site::with_copies(growing(52, 18).await, 13, &[12]).await;
    let (early, late) = (extent(TreeId::NOTES, 0), extent(TreeId::NULLIFIERS, 0));
    site.fleet.seed(11, &[]).await;
    site.run_to(6).await;
    site.commit_to(12).await;
    let ordered = site.fleet.floor;
    site.fleet.take(11, early, &[12]).await;
    site.fleet.stop(11).await;
    site.run_to(12).await;
    assert!(site.fleet.floor.drop_to > ordered.drop_to);
    site.fleet.start(11).await;
    site.fleet.holder(11).take(late, ordered, vec![ServerId(12)]).await.unwrap();
    site.run_to(18).await;
    assert_eq!([early, late].map(|it| site.fleet.serving(it)), [[11, 12], [11, 12]]);
    site.check().await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fetch_resumes_and_may_outlast_the_layers_that_it_needs() {
    let history = History::new(51, 40_000, 24, 120, Field::from_noise).await;
    let (mut site, moving) =
        (Site::with_copies(history, 14, &[12]).await, extent(TreeId::NULLIFIERS, 0));
    site.fleet.seed(11, &[extent(TreeId::NOTES, 0), extent(TreeId::NULLIFIERS, 1)]).await;
    site.run_to(4).await;
    for (stripe, end) in [(3, 9), (2, 14), (1, 19)] {
        site.lend_only_from(stripe);
        site.fleet.holder(11).take(moving, site.fleet.floor, vec![ServerId(12)]).await.unwrap_err();
        site.fleet.cut_power(11, end as u64).await;
        assert_eq!(site.verify(11).unfinished, [moving]);
        site.fleet.start(11).await;
        site.run_to(end).await;
        assert_eq!(site.state(11, moving), Some((Condition::Partial, site.fleet.floor.drop_to)));
        site.check().await;
    }
    site.let_pieces_through(1);
    site.fleet.take(11, moving, &[12]).await;
    site.run_to(24).await;
    site.fleet.holder(12).release(moving).await.unwrap();
    assert_eq!(site.fleet.serving(moving), [11]);
    assert!(!site.file(12, moving, "leaves").exists() && site.state(12, moving).is_none());
    site.check().await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_below_the_floor_keeps_each_old_copy_until_its_replacement_is_proved() {
    let mut site = Site::with_copies(growing(52, 18).await, 13, &[11, 12]).await;
    site.run_to(6).await;
    site.fleet.stop(11).await;
    site.run_to(12).await;
    site.fleet.start(11).await;
    site.check().await;
    site.fleet.follow(11).await;
    for extent in site.all_extents() {
        let state = site.state(11, extent);
        assert!(
            matches!(&state, Some((Condition::Unusable(it), _)) if it.code == Code::BlockPruned),
            "{state:?}"
        );
        let home = site.fleet.disks[&11].0.path().join(extent.to_string());
        let old = Moment::capture(&home).unwrap();
        site.fleet.take(11, extent, &[12]).await;
        assert!(Moment::capture(&home).unwrap() == old);
        site.fleet.follow(11).await;
        // The extents that are still behind spoil no reply about this one.
        site.fleet.holder(12).release(extent).await.unwrap();
        site.tell_stores().await;
        site.check().await;
    }
    site.run_to(18).await;
    site.check().await;
    let left = files(site.fleet.disks[&12].0.path());
    assert!(left.iter().map(|path| path.file_name().unwrap()).eq(["crowns", "holder"]), "{left:?}");
    assert_eq!([site.folded_leaves(), 0], *site.end().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_extent_of_another_chain_is_neither_read_nor_lent_nor_replaced() {
    let diverging = async |first_key: u64| {
        let mut history = growing(53, 0).await;
        for number in 0..9 {
            history.push_block(first_key + 5 * number..first_key + 5 * number + 5).await;
        }
        history
    };
    let mut lost = Site::with_copies(diverging(1000).await, 13, &[11]).await;
    lost.run_to(6).await;
    lost.fleet.net.dissolve().await;
    let mut site = Site::with_copies(diverging(2000).await, 13, &[12]).await;
    site.fleet.disks.append(&mut lost.fleet.disks);
    let nullifiers = extent(TreeId::NULLIFIERS, 0);
    let before = std::fs::read(site.file(11, nullifiers, "leaves")).unwrap();

    // It has the very block that the reader expects, by number, and is asked first.
    site.run_to(6).await;
    site.fleet.start(11).await;
    site.tell_stores().await;
    site.history.check(&site.stores[&BARE], 7).await;
    assert!(site.fleet.holder(11).stats().keys_searched > 0);
    site.fleet.seed(13, &[]).await;
    site.fleet.holder(13).take(nullifiers, site.fleet.floor, vec![ServerId(11)]).await.unwrap_err();

    site.run_to(9).await;
    assert_eq!(site.state(11, nullifiers), Some((Condition::Foreign, lost.fleet.floor.fold_to)));
    site.fleet.holder(11).take(nullifiers, site.fleet.floor, vec![ServerId(12)]).await.unwrap_err();
    assert!(std::fs::read(site.file(11, nullifiers, "leaves")).unwrap() == before);
    site.fleet.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn extents_that_are_ahead_of_a_lagging_chain_are_served_once_it_has_their_block() {
    let mut ahead = Site::with_copies(growing(54, 14).await, 13, &[11]).await;
    ahead.run_to(10).await;
    ahead.fleet.net.dissolve().await;
    let mut site = Site::new(growing(54, 14).await, 13);
    site.fleet.disks.append(&mut ahead.fleet.disks);
    site.fleet.start(11).await;
    site.run_to(4).await;
    assert!(site.fleet.holder(11).extents().iter().all(|it| it.condition == Condition::Foreign));
    site.run_to(14).await;
    site.assert_serves_all(11);
    site.check().await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_and_a_fork_server_are_restored_from_one_whole_store() {
    let mut site = Site::new(growing(55, 16).await, 12);
    site.run_to(8).await;
    site.stop(BARE).await;
    site.dirs.insert(BARE, tempdir().unwrap());
    let (backup, options) =
        (vec![site.stores[&WHOLE].clone()], Options { top_only: true, ..site.options(BARE) });
    forkwood_store::restore_state(site.dirs[&BARE].path(), &options, backup.clone(), |_| ())
        .await
        .unwrap();
    for id in [11, 12] {
        site.fleet.mount(id, tempdir().unwrap());
        let share = site.all_extents().into_iter().skip(id as usize % 2).step_by(2).collect();
        let (dir, options) = (site.fleet.disks[&id].0.path(), site.fleet.options(id));
        let block =
            Holder::restore(dir, (site.fleet.level, &share), &backup, &options, &|| ()).await;
        assert_eq!(block, Ok(site.fleet.floor.fold_to));
        assert!(site.fleet.disks[&id].1.used_bytes() < backup[0].stats().base_bytes * 3 / 4);
        site.fleet.start(id).await;
    }
    drop(backup);
    site.stop(WHOLE).await;
    site.start(BARE);
    assert!(!site.stores[&BARE].floor_needs().has_base);
    site.run_to(16).await;
    site.check().await;
    assert_eq!(site.folded_leaves(), site.end().await.iter().sum::<u64>());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_tree_may_have_more_extents_than_a_strided_base_has_parts() {
    use forkwood_trees::{AttemptId, Item, Op, Write};
    let mut history = History::new(56, 100, 0, 1, Field::from_noise).await;
    for block in 0..22 {
        let mut fork = history.reference.fork(None).unwrap();
        for note in 50 * block..50 * block + 50 {
            let mut items = vec![Item::EMPTY; 4096];
            items[0] = Field::from_noise(note).into();
            fork.run_one(Op::Write(Write { trees: vec![(TreeId::NOTES, items)] }.into()))
                .await
                .unwrap();
        }
        let candidate = fork.propose(AttemptId(block.into()), Vec::new()).await.unwrap();
        history.push(forkwood_store::Command::Commit(candidate)).await;
    }
    let mut site = Site::new(history, 12);
    site.stop(WHOLE).await;
    // Each extent keeps a few files open.
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
    let _may_be_high_enough = rustix::process::setrlimit(rustix::process::Resource::Nofile, limit);
    for (id, share) in (11..).zip(site.all_extents().chunks(400)) {
        site.fleet.seed(id, share).await;
    }
    site.history.push_empty_block().await;
    site.history.push_empty_block().await;
    site.run_to(24).await;
    let (values, from) = ((0..1101).map(Field::from_noise).collect(), Default::default());
    let (find, tip) = (
        [forkwood_trees::Read::Find { tree: TreeId::NOTES, values, from }],
        site.history.reference.tip(),
    );
    let read = async |store: &Store| store.snapshot(tip.number).unwrap().read(&find).await;
    assert!(site.all_extents().len() > 1100);
    assert_eq!(read(&site.stores[&BARE]).await, read(&site.history.reference).await);
    site.history.check(&site.stores[&BARE], 50_021).await;
    site.fleet.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_extent_that_does_not_open_stays_until_a_checked_one_has_replaced_it() {
    let mut site = Site::with_copies(growing(30, 8).await, 13, &[11, 12, 13]).await;
    site.run_to(8).await;
    site.fleet.stop(11).await;
    let broken = extent(TreeId::NULLIFIERS, 0);
    let [own, others @ ..] = [11, 12, 13].map(|id| site.file(id, broken, "leaves"));
    flip(&own.with_file_name("manifest"), 20);
    let leaves = std::fs::read(&own).unwrap();
    // The other copies have the same bit flipped, so neither can give that stripe.
    others.iter().for_each(|other| flip(other, 5));
    site.fleet.start(11).await;
    let donors = vec![ServerId(12), ServerId(13)];
    site.fleet.holder(11).take(broken, site.fleet.floor, donors).await.unwrap_err();
    assert!(matches!(site.state(11, broken), Some((it, _)) if it != Condition::Serving));
    assert!(std::fs::read(&own).unwrap() == leaves);

    // Its holder may have repaired it by now, and a second flip would damage it again.
    Disk::default().open(&others[1]).unwrap().write_at(&leaves[5..6], 5).unwrap();
    site.fleet.take(11, broken, &[12, 13]).await;
    eventually("the donor is whole", async || site.fleet.holder(12).stats().repairs > 0).await;
    site.run_to(8).await;
    site.assert_serves_all(11);
    site.check().await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_replaces_all_its_extents_on_a_disk_that_cannot_hold_them_twice() {
    let history = History::new(56, 150_000, 20, 50, Field::from_noise).await;
    let mut site = Site::with_copies(history, 12, &[11, 12]).await;
    site.run_to(4).await;
    site.fleet.stop(11).await;
    site.run_to(20).await;
    let simulator = &site.fleet.disks[&11].1;
    simulator.set_capacity(simulator.used_bytes() * 21 / 20);
    site.fleet.start(11).await;
    for extent in site.all_extents() {
        site.fleet.follow(11).await;
        site.fleet.take(11, extent, &[12]).await;
    }
    site.fleet.stop(12).await;
    site.run_to(20).await;
    site.assert_serves_all(11);
    site.check().await;
    site.end().await;
}
