//! The shares of a strided base answer, and keep every layer, until holders have their leaves.

use super::{Site, growing};
use crate::history::{WINDOW, quick_options};
use forkwood_store::base::{Cut, PartId};
use forkwood_store::load::{Seeded, load_parts};
use forkwood_store::{Floor, Options, Store, copy_state};
use forkwood_trees::ServerId;
use std::path::Path;
use tempfile::tempdir;

const CUT: Cut = Cut::Strided(8);

impl Site {
    /// Starts a server as release 0.3.0 left it, with these parts, after `applied` commands.
    pub(super) async fn start_share(&mut self, id: u64, parts: &[u64], applied: usize) {
        let (dir, genesis) = (tempdir().unwrap(), &self.history.genesis);
        let (options, all) = (quick_options(dir.path()), Vec::from_iter(CUT.ids()));
        let load = |base: &Path| {
            load_parts(&options.disk, base, genesis, &Seeded::new(genesis)?, (CUT, &all), &|_| ())
        };
        Store::create_with(dir.path(), genesis, WINDOW, &options, load).unwrap();
        self.history.run_to(&Store::open(dir.path(), options).unwrap(), applied).await;
        let others = all.iter().filter(|part| !parts.contains(&part.0)).map(PartId::to_string);
        for name in others.chain(["keys".into()]) {
            std::fs::remove_dir_all(dir.path().join("base").join(name)).unwrap();
        }
        self.dirs.insert(id, dir);
        self.start_with(id, self.migrating(id));
    }

    fn migrating(&self, id: u64) -> Options {
        Options { migrates: true, ..self.options(id) }
    }

    /// Replaces a server's state, if it has one, with a copy. No config speaks of a migration.
    async fn copy_member(&mut self, id: u64, donor: u64, top_only: bool) {
        if self.stores.contains_key(&id) {
            self.stop(id).await;
        }
        self.dirs.entry(id).or_insert_with(|| tempdir().unwrap());
        let peers = self.fleet.net.peers_of(ServerId(id));
        let options = Options { top_only, ..self.options(id) };
        copy_state(self.dirs[&id].path(), &options, peers, ServerId(donor), |_| ()).await.unwrap();
        self.start_with(id, self.options(id));
        self.read_from_shares().await;
    }

    /// Servers 1 and 2 have the only copy between them, and 3 has joined since.
    async fn with_a_newcomer(seed: u64) -> Self {
        let mut site = Site::of(growing(seed, 24).await, 12, []);
        site.start_share(1, &[1, 3, 5, 7], 4).await;
        site.start_share(2, &[2, 4, 6, 8], 4).await;
        site.commit_to(16).await;
        site.copy_member(3, 1, false).await;
        assert!(site.stores[&3].is_top_only());
        site
    }

    async fn read_from_shares(&self) {
        let ids = Vec::from_iter(self.stores.keys().copied().map(ServerId));
        for store in self.stores.values() {
            store.prune().await.unwrap();
            store.read_from_bases_of(&ids).await;
        }
    }

    /// Holder 11 takes everything from the servers, which then drop their bases.
    async fn migrate_and_end(mut self) {
        let (servers, all) =
            (Vec::from_iter(self.stores.keys().copied()), self.history.commands.len());
        self.fleet.floor.drop_to = self.fleet.floor.fold_to;
        self.fleet.seed(11, &[]).await;
        for extent in self.all_extents() {
            self.fleet.take(11, extent, &servers).await;
        }
        self.run_to(all).await;
        for store in self.stores.values() {
            store.drop_base().await.unwrap();
        }
        self.run_to(all).await;
        self.check_all().await;
        assert_eq!([self.folded_leaves()], *self.end().await);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_only_copy_of_some_parts_outlasts_the_floor_and_its_servers_copy_of_the_state() {
    let mut site = Site::of(growing(80, 24).await, 12, []);
    site.start_share(1, &[1, 3, 5, 7], 4).await;
    site.start_share(2, &[2, 4, 6, 8], 7).await;
    site.stop(2).await;
    site.commit_to(16).await;
    let fold_to = site.fleet.floor.fold_to;
    site.stores[&1].set_floor(Some(Floor { fold_to, drop_to: fold_to }));
    site.stores[&1].prune().await.unwrap();

    let peers = site.fleet.net.peers_of(ServerId(2));
    copy_state(site.dirs[&2].path(), &site.migrating(2), peers, ServerId(1), |_| ()).await.unwrap();
    site.start_with(2, site.migrating(2));
    // Neither has a layer of these blocks, and each needs the other's parts to work it out.
    for _ in 16..20 {
        site.read_from_shares().await;
        for store in site.stores.values() {
            assert!(site.history.step(store).await.unwrap());
        }
    }
    site.check_all().await;
    site.migrate_and_end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_first_share_of_a_growth_reads_from_the_whole_base() {
    let mut site = Site::of(growing(81, 16).await, 12, [(1, false)]);
    site.run_to(8).await;
    site.start_share(2, &[2, 4], 8).await;
    site.read_from_shares().await;
    site.check_all().await;
    site.migrate_and_end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_share_that_copies_the_state_from_a_newcomer_keeps_its_parts() {
    let mut site = Site::with_a_newcomer(82).await;
    site.copy_member(2, 3, false).await;
    assert_eq!(site.stores[&2].stats().parts, [2, 4, 6, 8]);
    site.check_all().await;
    site.migrate_and_end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn parts_that_were_left_beside_a_top_alone_are_used_again() {
    let mut site = Site::with_a_newcomer(83).await;
    // As release 0.4.0 copied from a newcomer.
    site.copy_member(2, 3, true).await;
    assert_eq!(site.stores[&2].stats().parts, [2, 4, 6, 8]);
    site.check_all().await;
    site.migrate_and_end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_whole_base_and_a_share_that_copy_from_each_other_keep_their_leaves() {
    let mut site = Site::of(growing(84, 24).await, 12, [(1, false)]);
    site.run_to(16).await;
    site.stores[&1].set_floor(None);
    site.stores[&1].prune().await.unwrap();
    // Its parts are older than any layer that the whole base has left.
    site.start_share(2, &[2, 4], 0).await;
    site.copy_member(2, 1, false).await;
    assert_eq!(site.stores[&2].stats().parts, [2, 4]);
    site.start_share(3, &[1, 3, 5, 6, 7, 8], 0).await;
    site.copy_member(3, 1, false).await;
    site.copy_member(1, 2, false).await;
    assert_eq!(site.stores[&1].stats().parts, [1, 2, 3, 4, 5, 6, 7, 8]);
    site.check_all().await;
    site.end().await;
}
