//! A base that holders keep in extents answers as a whole one does.

mod bad_disks;
mod checkers;
mod copies;
mod dead_holder;
mod flips;
mod fork_servers;
mod golden;
mod healing;
mod kept_paths;
mod look_ahead;
mod lost_files;
mod migrating;
mod moves;
mod one_round;
mod passing_faults;
mod pins;
mod publishing;
mod reads;
mod refusals;
mod rounds;
mod slices;
mod squashing;
mod waiting;
mod wide;
mod wrong_tops;

use crate::fleet::Fleet;
use crate::history::{History, applied, quick_options};
use forkwood_store::{Condition, Floor, Holder, Options, Store, VerifiedHolder};
use forkwood_trees::{BlockNumber, ExtentId, Field, ServerId, TreeId};
use futures::future::{FutureExt, join_all};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{sync::Arc, time::Duration};
use tempfile::{TempDir, tempdir};
use tokio::time::sleep;

/// The fork server that has only the top, and the one that begins with a whole base.
const BARE: u64 = 1;
const WHOLE: u64 = 2;
/// The first byte of these kinds of request.
const READ: u8 = 1;
const PIECE: u8 = 3;
const CUT_SLICE: u8 = 15;

/// Two fork servers, and whatever holders a test starts.
struct Site {
    history: History,
    fleet: Fleet,
    stores: BTreeMap<u64, Store>,
    dirs: BTreeMap<u64, TempDir>,
}

fn extent(tree: TreeId, number: u32) -> ExtentId {
    ExtentId { tree, number }
}

/// 8,000 notes and nullifiers, which soon outgrow their second stripes.
async fn growing(seed: u64, commands: usize) -> History {
    History::new(seed, 20_000, commands, 120, Field::from_noise).await
}

impl Site {
    fn new(history: History, level: u8) -> Self {
        Self::of(history, level, [(BARE, true), (WHOLE, false)])
    }

    fn of(history: History, level: u8, servers: impl IntoIterator<Item = (u64, bool)>) -> Self {
        let (fleet, stores, dirs) =
            (Fleet::new(&history.genesis, level), BTreeMap::new(), BTreeMap::new());
        let mut site = Self { history, fleet, stores, dirs };
        for (id, top_only) in servers {
            site.dirs.insert(id, tempdir().unwrap());
            let options = Options { top_only, ..site.options(id) };
            drop(site.history.create(site.dirs[&id].path(), &options).unwrap());
            site.start(id);
        }
        site
    }

    /// The same, with holders that each have every extent that the history will fill.
    async fn with_copies(history: History, level: u8, holders: &[u64]) -> Self {
        let mut site = Self::new(history, level);
        for &id in holders {
            site.fleet.seed(id, &site.all_extents()).await;
        }
        site.run_to(0).await;
        site
    }

    /// Seven fork servers with no leaves of their own. Servers 1 to 3 also hold every other extent,
    /// and 4 to 6 the rest.
    async fn spread(history: History) -> Self {
        let mut site = Self::of(history, 12, (1..=7).map(|id| (id, true)));
        for id in 1..=6 {
            let share = site.all_extents().into_iter().skip((id > 3).into()).step_by(2);
            site.fleet.seed(id, &Vec::from_iter(share)).await;
        }
        site.run_to(0).await;
        site
    }

    fn options(&self, id: u64) -> Options {
        Options { floor: Some(Floor::default()), ..quick_options(self.dirs[&id].path()) }
    }

    fn start(&mut self, id: u64) {
        self.start_with(id, self.options(id));
    }

    fn start_with(&mut self, id: u64, options: Options) {
        let store = Store::open(self.dirs[&id].path(), options).unwrap();
        store.set_routes(self.fleet.level, self.fleet.routes());
        self.fleet.net.join(ServerId(id), &store);
        self.stores.insert(id, store);
    }

    async fn restart_with(&mut self, id: u64, options: Options) {
        self.stop(id).await;
        self.start_with(id, options);
    }

    async fn stop(&mut self, id: u64) {
        self.fleet.net.leave(ServerId(id)).await;
        self.stores.remove(&id);
    }

    fn all_extents(&self) -> Vec<ExtentId> {
        self.fleet.extents_at(&self.history.reference.tip())
    }

    /// The fork servers apply the history up to `end`, and `fold_to` rises as far as they permit.
    async fn commit_to(&mut self, end: usize) {
        for store in self.stores.values() {
            while applied(store) < end {
                assert!(self.history.step_with(store, &self.history).await.unwrap());
            }
            store.prune().await.unwrap();
        }
        let pinned = self.stores.values().map(|store| store.floor_needs().pinned);
        self.fleet.floor.fold_to = pinned.min().unwrap();
    }

    /// [`Site::commit_to`], and then the holders that are up follow, and the layers go.
    async fn run_to(&mut self, end: usize) {
        self.commit_to(end).await;
        for id in self.fleet.up() {
            self.fleet.follow(id).await;
        }
        self.fleet.floor.drop_to = self.fleet.floor.fold_to;
        self.tell_stores().await;
    }

    /// [`Site::run_to`], with each server working each block out from the holders' leaves.
    async fn hash_to(&mut self, end: usize) {
        for next in applied(&self.stores[&BARE]) + 1..=end {
            let (fleet, history) = (&self.fleet, &self.history);
            let steps =
                self.stores.values().map(async |it| assert!(history.step(it).await.unwrap()));
            let folds = fleet.up().into_iter().map(|id| fleet.follow(id));
            tokio::join!(join_all(steps), join_all(folds));
            self.fleet.floor.drop_to = self.fleet.floor.fold_to;
            self.tell_stores().await;
            self.commit_to(next).await;
        }
        self.run_to(end).await;
    }

    async fn check_all(&self) {
        for store in self.stores.values() {
            self.history.check(store, 211).await;
        }
    }

    /// Has each request to a holder take this long.
    fn slow_down(&self, delay: Duration) {
        *self.fleet.net.hook.lock() = Some(Arc::new(move |_, _| sleep(delay).map(Ok).boxed()));
    }

    async fn tell_stores(&mut self) {
        for store in self.stores.values() {
            store.set_routes(self.fleet.level, self.fleet.routes());
            store.set_floor(Some(self.fleet.floor));
            store.prune().await.unwrap();
            let is_a_share = store.stats().parts.len() > 1;
            assert!(is_a_share || store.stats().folded == self.fleet.floor.drop_to);
        }
    }

    async fn check(&self) {
        self.history.check(&self.stores[&BARE], 211).await;
    }

    fn state(&self, holder: u64, extent: ExtentId) -> Option<(Condition, BlockNumber)> {
        let mut reports = self.fleet.holder(holder).extents().into_iter();
        reports.find(|it| it.extent == extent).map(|it| (it.condition, it.block))
    }

    fn assert_serves_all(&self, holder: u64) {
        for extent in self.all_extents() {
            let level = Some((Condition::Serving, self.fleet.floor.fold_to));
            assert_eq!(self.state(holder, extent), level, "{extent}");
        }
    }

    fn file(&self, holder: u64, extent: ExtentId, column: &str) -> PathBuf {
        self.fleet.disks[&holder].0.path().join(format!("{extent}/{}.{column}", extent.tree))
    }

    /// Verifies a stopped holder, and compares its roots with the chain's.
    fn verify(&self, holder: u64) -> VerifiedHolder {
        let verified = Holder::verify(self.fleet.disks[&holder].0.path(), &|_, _| ()).unwrap();
        for (extent, &(block, state)) in &verified.extents {
            assert_eq!(
                self.history.reference.header(block).unwrap().trees[extent.tree.at()],
                state
            );
        }
        verified
    }

    /// Stops and verifies every server. Returns the leaves that each holder has.
    async fn end(mut self) -> Vec<u64> {
        self.fleet.net.dissolve().await;
        self.stores.clear();
        for dir in self.dirs.values() {
            Store::verify(dir.path(), &|_, _| ()).unwrap();
        }
        self.fleet.disks.keys().map(|&id| self.verify(id).leaves).collect()
    }

    fn folded_leaves(&self) -> u64 {
        let header = self.history.reference.header(self.fleet.floor.fold_to).unwrap();
        header.trees.iter().map(|tree| tree.size).sum()
    }
}
