//! A disk that refuses some call for a while costs a holder no leaf, whatever it checks meanwhile.

use super::{Site, WHOLE, extent};
use crate::history::History;
use crate::net::eventually;
use forkwood_disk::{Disk, Simulator};
use forkwood_state::base::{Cut, Record, layout::Layout, layout::stripe_records, part::Part};
use forkwood_state::{base::PartId, base::index::keys_path, keys::FoldedKeys};
use forkwood_store::Condition;
use forkwood_trees::{ExtentId, Field, Result, ServerId, TreeId};
use std::sync::{Arc, atomic::AtomicU64, atomic::Ordering::Relaxed};
use tempfile::tempdir;

impl Site {
    /// Holder 12 has folded blocks that holder 11 has yet to hear of. Returns the disk of 11, which
    /// is stopped.
    async fn before_a_fold(lacking: Option<ExtentId>) -> (Self, Simulator) {
        let history = History::new(69, 300, 16, 12, Field::from_noise).await;
        let mut site = Self::with_copies(history, 12, &[11, 12]).await;
        site.stop(WHOLE).await;
        site.run_to(8).await;
        if let Some(extent) = lacking {
            site.fleet.holder(11).release(extent).await.unwrap();
        }
        site.fleet.stop(11).await;
        site.commit_to(16).await;
        assert!(site.fleet.floor.fold_to > site.fleet.floor.drop_to);
        site.fleet.follow(12).await;
        site.fleet.scrub_bytes_per_s = 1 << 50;
        let disk = site.fleet.disks[&11].1.clone();
        (site, disk)
    }

    fn put_back(&mut self, disk: &Simulator) -> Simulator {
        let image = tempdir().unwrap();
        disk.crash_image(image.path(), 0).unwrap();
        self.fleet.mount(11, image);
        self.fleet.disks[&11].1.clone()
    }

    async fn catch_up(&self, lacking: Option<ExtentId>) -> Result<()> {
        let (holder, floor) = (self.fleet.holder(11), self.fleet.floor);
        let followed = holder.follow(floor).await;
        if let Some(extent) = lacking {
            holder.take(extent, floor, vec![ServerId(12)]).await?;
        }
        followed.and(holder.follow(floor).await)
    }

    async fn scrub(&self) {
        let holder = self.fleet.holder(11);
        tokio::task::spawn_blocking(move || holder.scrub()).await.unwrap();
    }
}

/// No extent but the `lacking` one is ever fetched, as if all twins had the same fault.
async fn fail_each_call(lacking: Option<ExtentId>) {
    let (mut site, before) = Site::before_a_fold(lacking).await;
    for calls in 0.. {
        let disk = site.put_back(&before);
        disk.break_path_after(calls);
        site.fleet.start(11).await;
        for _ in 0..2 {
            let _may_fail = site.catch_up(lacking).await;
            site.scrub().await;
        }
        site.check().await;
        let Some(path) = disk.mend_path() else {
            return assert!(calls > 50, "it takes only {calls} calls");
        };
        println!("call {calls} was for {}", path.display());
        let stamped = site.fleet.holder(11).save_stamp(Vec::new()).await;
        if stamped.is_err_and(|error| error.message.contains("follow a failed sync")) {
            // A server ends by itself then, since only a new process may write again.
            site.fleet.stop(11).await;
            site.fleet.start(11).await;
        }
        site.catch_up(lacking).await.unwrap();
        site.assert_serves_all(11);
        site.check().await;
        site.fleet.stop(11).await;
        assert_eq!(site.verify(11).leaves, site.folded_leaves());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whichever_call_of_a_start_or_a_fold_fails_every_leaf_is_served_afterwards() {
    fail_each_call(None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whichever_call_of_a_fetch_or_an_admission_fails_every_leaf_is_served_afterwards() {
    fail_each_call(Some(extent(TreeId::NULLIFIERS, 0))).await;
}

/// That is what the repair of release 0.4.0 could leave.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stripe_that_is_old_under_sound_checksums_is_not_served_until_a_twin_has_mended_it() {
    mend_old_records(|_| true).await;
}

/// That repair wrote no node above the tree as it had been.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_a_trees_first_stripe_whose_upper_nodes_are_right() {
    mend_old_records(|record| matches!(record, Record::Group(_))).await;
}

async fn mend_old_records(is_old: fn(&Record) -> bool) {
    let (site, _) = Site::before_a_fold(None).await;
    let (notes, genesis) = (extent(TreeId::NOTES, 0), &site.history.genesis);
    let kind = genesis.tree(notes.tree).unwrap().kind;
    let layout = Layout { tree: notes.tree, kind, cut: Cut::Extents(site.fleet.level) };
    let dir = site.fleet.disks[&11].0.path().join(notes.to_string());
    let open = || Part::open(&Disk::default(), &dir, notes.into(), genesis).unwrap();
    let part = open();
    let records = stripe_records(kind, 0, part.size(notes.tree)).filter(is_old);
    let old = Vec::from_iter(records.map(|it| (it, part.with_record(&layout, it, <[u8]>::to_vec))));
    site.fleet.start(11).await;
    site.fleet.follow(11).await;
    site.fleet.stop(11).await;
    let old = Vec::from_iter(old.iter().map(|(record, bytes)| (*record, &bytes[..])));
    open().write(&layout, &old).unwrap();

    site.fleet.start(11).await;
    site.fleet.holder(11).set_twins(Vec::new());
    site.history.check(&site.stores[&super::BARE], 1).await;
    site.fleet.follow(11).await;
    assert_eq!(site.state(11, notes).unwrap().0, Condition::Joining);

    site.fleet.holder(11).set_twins(vec![ServerId(12)]);
    site.fleet.follow(11).await;
    site.assert_serves_all(11);
    assert_eq!([site.folded_leaves(); 2], *site.end().await);
}

/// After a crash the extent is back, and catches up by itself, which adds nothing to the index.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_index_does_not_claim_an_extent_that_missed_a_fold_while_its_release_waited() {
    let mut site = Site::with_copies(super::growing(72, 16).await, 12, &[11]).await;
    site.run_to(8).await;
    site.commit_to(16).await;
    let (holder, leaving) = (site.fleet.holder(11), extent(TreeId::NULLIFIERS, 1));
    let (dir, disk) = (site.fleet.disks[&11].0.path(), &site.fleet.disks[&11].1);
    let hang = disk.hang_under(&dir.join("folding.tmp"));
    let before = holder.stats().slice_bytes;
    let release = async {
        eventually("the fold has begun", async || holder.stats().slice_bytes > before).await;
        holder.release(leaving).await.unwrap();
    };
    let go_on = async {
        let waits = async || matches!(site.state(11, leaving), Some((Condition::Unusable(_), _)));
        eventually("the release waits", waits).await;
        drop(hang);
    };
    tokio::join!(site.fleet.follow(11), release, go_on);
    let keys = FoldedKeys::open(&Disk::read_only(), &keys_path(dir, leaving.tree)).unwrap();
    assert_eq!(keys.block(), site.fleet.floor.fold_to);
    assert!(!keys.scope().parts.contains(&PartId::from(leaving).0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fetch_that_has_lost_a_file_begins_again() {
    let mut site = Site::with_copies(super::growing(73, 0).await, 13, &[12]).await;
    site.fleet.seed(11, &[]).await;
    let (notes, pieces) = (extent(TreeId::NOTES, 0), AtomicU64::new(0));
    *site.fleet.net.tap.lock() = Some(Arc::new(move |_, request, reply| {
        let is_lost = request[0] == super::PIECE && pieces.fetch_add(1, Relaxed) > 0;
        if is_lost { Default::default() } else { reply }
    }));
    site.catch_up(Some(notes)).await.unwrap_err();
    *site.fleet.net.tap.lock() = None;
    let file = site.fleet.disks[&11].0.path().join(format!("{notes}.incoming/0.leaves"));
    std::fs::remove_file(file).unwrap();
    site.catch_up(Some(notes)).await.unwrap();
    assert_eq!(site.state(11, notes).unwrap().0, Condition::Serving);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_extent_whose_directory_cannot_be_looked_at_is_not_taken_for_missing() {
    let history = History::new(72, 300, 16, 12, Field::from_noise).await;
    let mut site = Site::with_copies(history, 12, &[11]).await;
    site.stop(WHOLE).await;
    site.run_to(8).await;
    let dir = site.fleet.disks[&11].0.path().join(extent(TreeId::NULLIFIERS, 0).to_string());
    let follow = async || site.fleet.holder(11).follow(site.fleet.floor).await;
    let _it_may_fail = crate::failed_look_ups::while_failing(&dir, follow).await;
    follow().await.unwrap();
    let extents = site.fleet.holder(11).extents();
    assert!(extents.iter().all(|it| it.condition == Condition::Serving), "{extents:?}");
    site.run_to(16).await;
    site.check().await;
}
