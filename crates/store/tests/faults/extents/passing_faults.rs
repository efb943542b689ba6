//! A disk that refuses some call for a while costs a holder no leaf, whatever it checks meanwhile.

use super::{Site, WHOLE, extent};
use crate::history::History;
use forkwood_disk::{Disk, Simulator};
use forkwood_state::base::{Cut, layout::Layout, layout::stripe_records, part::Part};
use forkwood_store::Condition;
use forkwood_trees::{ExtentId, Field, Result, ServerId, TreeId};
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
    let (site, _) = Site::before_a_fold(None).await;
    let (notes, genesis) = (extent(TreeId::NOTES, 0), &site.history.genesis);
    let kind = genesis.tree(notes.tree).unwrap().kind;
    let layout = Layout { tree: notes.tree, kind, cut: Cut::Extents(site.fleet.level) };
    let dir = site.fleet.disks[&11].0.path().join(notes.to_string());
    let open = || Part::open(&Disk::default(), &dir, notes.into(), genesis).unwrap();
    let part = open();
    let records = stripe_records(kind, 0, part.size(notes.tree));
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
