//! Backups, archives and new fork servers get a state whose leaves only holders have.

use super::{BARE, Site, WHOLE, extent, growing};
use crate::history::{falsify_first_note, flip};
use crate::net::eventually;
use forkwood_store::peers::Lane;
use forkwood_store::{Floor, Options, Store, back_up_state, copy_state};
use forkwood_trees::{Code, Result, ServerId, TreeId};
use std::sync::Arc;
use tempfile::tempdir;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinHandle;

const NEW: u64 = 3;

impl Site {
    /// Begins a copy, and holds it at its first piece until the semaphore is closed.
    async fn begin_copy(
        &mut self,
        donor: u64,
        is_backup: bool,
    ) -> (Arc<Semaphore>, JoinHandle<Result<()>>) {
        self.dirs.insert(NEW, tempdir().unwrap());
        let (dir, options) = (self.dirs[&NEW].path().to_owned(), self.options(NEW));
        let (gate, (asked, mut requests)) =
            (Arc::new(Semaphore::new(1)), mpsc::unbounded_channel());
        let (mut net, held) = (self.fleet.net.clone(), gate.clone());
        net.hook = Arc::default();
        *net.hook.lock() = Some(Arc::new(move |_, lane| {
            let (held, asked) = (held.clone(), asked.clone());
            Box::pin(async move {
                if lane == Lane::Bulk {
                    let _until_it_is_held = asked.send(());
                    let _or_it_is_closed = held.acquire().await.map(|permit| permit.forget());
                }
                Ok(())
            })
        }));
        let (peers, donor) = (net.peers_of(ServerId(NEW)), ServerId(donor));
        let copy = tokio::spawn(async move {
            let copied = match is_backup {
                true => back_up_state(&dir, &options, peers, donor, |_| ()).await,
                false => copy_state(&dir, &options, peers, donor, |_| ()).await,
            };
            copied.map(drop)
        });
        for _start_and_piece in 0..2 {
            requests.recv().await.unwrap();
        }
        (gate, copy)
    }

    async fn copy_from(&mut self, donor: u64, archive: bool) -> Store {
        self.dirs.entry(NEW).or_insert_with(|| tempdir().unwrap());
        let (dir, peers) = (self.dirs[&NEW].path(), self.fleet.net.peers_of(ServerId(NEW)));
        let options = Options { archive, ..self.options(NEW) };
        copy_state(dir, &options, peers, ServerId(donor), |_| ()).await.unwrap();
        let store = Store::open(dir, options).unwrap();
        self.fleet.net.join(ServerId(NEW), &store);
        store
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_is_whole_though_the_floor_rises_and_holders_move_die_and_lie() {
    let mut site = Site::with_copies(growing(90, 24).await, 12, &[11, 12, 13]).await;
    site.stop(WHOLE).await;
    site.run_to(8).await;
    let (gate, backup) = site.begin_copy(BARE, true).await;

    site.fleet.seed(14, &[]).await;
    for extent in site.all_extents() {
        site.fleet.take(14, extent, &[11]).await;
        site.fleet.holder(11).release(extent).await.unwrap();
    }
    site.run_to(24).await;
    site.fleet.stop(12).await;
    falsify_first_note(&site.file(13, extent(TreeId::NOTES, 0), "leaves"));
    let mut routes = site.fleet.routes();
    routes.iter_mut().for_each(|route| route.is_silent = route.holder.0 == 14);
    site.stores[&BARE].set_routes(site.fleet.level, routes);
    gate.close();
    backup.await.unwrap().unwrap();

    let backup = Store::open(site.dirs[&NEW].path(), site.options(NEW)).unwrap();
    assert_eq!(backup.tip(), site.history.reference.tip());
    site.history.check(&backup, 211).await;
    eventually("the liar is told", async || site.fleet.holder(13).stats().repairs > 0).await;
    drop(backup);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_ends_though_its_donor_drops_its_base_and_the_next_takes_only_the_top() {
    let mut site = Site::with_copies(growing(91, 16).await, 12, &[11]).await;
    site.run_to(8).await;
    let (gate, copy) = site.begin_copy(WHOLE, false).await;
    site.stores[&WHOLE].drop_base().await.unwrap();
    site.run_to(16).await;
    gate.close();
    copy.await.unwrap().unwrap();
    site.start(NEW);
    site.history.check(&site.stores[&NEW], 211).await;
    site.stop(NEW).await;

    let store = site.copy_from(WHOLE, false).await;
    assert!(!store.floor_needs().has_base);
    site.stores.insert(NEW, store);
    site.tell_stores().await;
    site.history.check(&site.stores[&NEW], 211).await;
    site.stores[&NEW].drop_base().await.unwrap();
    assert!(!site.dirs[&NEW].path().join("base/part-1").exists());
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_joins_and_repairs_itself_from_holders_that_are_behind_it() {
    let mut site = Site::with_copies(growing(92, 24).await, 12, &[11]).await;
    site.stop(WHOLE).await;
    site.run_to(2).await;
    let archive = site.copy_from(BARE, true).await;
    site.commit_to(24).await;
    site.history.run_to(&archive, 24).await;
    let oldest = archive.chain().oldest;
    eventually("it has folded", async || archive.stats().folded == oldest.number).await;
    let last_stripe = extent(TreeId::NULLIFIERS, 2);
    let held = site.fleet.extents_at(&archive.header(site.fleet.floor.drop_to).unwrap());
    assert!(site.fleet.extents_at(&oldest).contains(&last_stripe) && !held.contains(&last_stripe));

    let leaves = site.dirs[&NEW].path().join("base/part-1/1.leaves");
    (0..leaves.metadata().unwrap().len()).step_by(512).for_each(|at| flip(&leaves, at));
    eventually("it is repaired", async || site.history.refusals(&archive, 97).await.is_empty())
        .await;
    assert!(archive.stats().repairs > 0);
    drop(archive);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fork_server_that_is_restarted_or_copied_cuts_slices_down_to_the_floor() {
    for is_copied in [false, true] {
        let mut site = Site::with_copies(growing(93, 16).await, 12, &[11]).await;
        site.stop(WHOLE).await;
        site.run_to(4).await;
        site.commit_to(8).await;
        let floor: Floor = site.fleet.floor;
        site.commit_to(16).await;
        site.stop(BARE).await;
        site.start(BARE);
        if is_copied {
            site.copy_from(BARE, false).await;
            site.stop(BARE).await;
        }
        site.fleet.floor = floor;
        site.fleet.follow(11).await;
        site.assert_serves_all(11);
        site.end().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_top_is_repaired_from_another_top() {
    let mut site = Site::with_copies(growing(94, 16).await, 12, &[11]).await;
    site.run_to(16).await;
    site.stores[&WHOLE].drop_base().await.unwrap();
    let top = site.dirs[&BARE].path().join("base/top/0.nodes");
    (0..80).step_by(8).for_each(|at| flip(&top, at));
    let store = &site.stores[&BARE];
    eventually("it is repaired", async || site.history.refusals(store, 211).await.is_empty()).await;
    eventually("that is counted", async || store.stats().repairs > 0).await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_base_that_is_folded_past_the_holders_is_kept_until_they_have_caught_up() {
    let mut site = Site::with_copies(growing(95, 16).await, 12, &[11]).await;
    site.run_to(8).await;
    site.commit_to(16).await;
    // So is an archive's, and a copy of it.
    let store = site.stores[&WHOLE].clone();
    store.set_floor(None);
    store.prune().await.unwrap();
    store.set_floor(Some(site.fleet.floor));
    assert_eq!(store.drop_base().await.unwrap_err().code, Code::Unavailable);
    site.history.check(&store, 211).await;
    site.run_to(16).await;
    store.drop_base().await.unwrap();
    site.history.check(&store, 211).await;
    drop(store);
    site.end().await;
}
