//! A base that holders keep in extents answers as a whole one does.

mod bad_disks;
mod copies;
mod fork_servers;
mod moves;
mod slices;

use crate::fleet::Fleet;
use crate::history::{History, applied, quick_options};
use forkwood_store::{Condition, Floor, Holder, Options, Store, VerifiedHolder};
use forkwood_trees::{BlockNumber, ExtentId, Field, ServerId, TreeId};
use std::collections::BTreeMap;
use std::path::PathBuf;
use tempfile::{TempDir, tempdir};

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
        let (fleet, stores, dirs) =
            (Fleet::new(&history.genesis, level), BTreeMap::new(), BTreeMap::new());
        let mut site = Self { history, fleet, stores, dirs };
        for id in [BARE, WHOLE] {
            site.dirs.insert(id, tempdir().unwrap());
            let options = Options { top_only: id == BARE, ..site.options(id) };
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

    fn options(&self, id: u64) -> Options {
        Options { floor: Some(Floor::default()), ..quick_options(self.dirs[&id].path()) }
    }

    fn start(&mut self, id: u64) {
        let store = Store::open(self.dirs[&id].path(), self.options(id)).unwrap();
        self.fleet.net.join(ServerId(id), &store);
        self.stores.insert(id, store);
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

    async fn tell_stores(&mut self) {
        for store in self.stores.values() {
            store.set_routes(self.fleet.level, self.fleet.routes());
            store.set_floor(Some(self.fleet.floor));
            store.prune().await.unwrap();
            assert_eq!(store.stats().folded, self.fleet.floor.drop_to);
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
