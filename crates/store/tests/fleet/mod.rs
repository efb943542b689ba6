//! Holders on simulated disks, which a test drives as a cluster's planner would.

use crate::net::{Net, eventually};
use forkwood_disk::Simulator;
use forkwood_store::load::Seeded;
use forkwood_store::{Condition, Floor, Holder, Options, Route};
use forkwood_trees::{Code, ExtentId, ExtentLevel, Genesis, Header, ServerId, TreeId};
use std::collections::BTreeMap;
use tempfile::{TempDir, tempdir};

pub struct Fleet {
    pub net: Net,
    pub genesis: Genesis,
    pub level: ExtentLevel,
    pub floor: Floor,
    pub disks: BTreeMap<u64, (TempDir, Simulator)>,
    pub scrub_bytes_per_s: u64,
    /// What each holder served when it was last up.
    served: BTreeMap<u64, Vec<ExtentId>>,
}

impl Fleet {
    pub fn new(genesis: &Genesis, level: u8) -> Self {
        let (net, floor, disks, served) = Default::default();
        let (genesis, level) = (genesis.clone(), level.try_into().unwrap());
        Self { net, genesis, level, floor, disks, scrub_bytes_per_s: 0, served }
    }

    /// The extents that have leaves at this block.
    pub fn extents_at(&self, header: &Header) -> Vec<ExtentId> {
        let trees = (0..).map(TreeId).zip(&header.trees);
        trees.flat_map(|(tree, state)| self.level.extents(tree, state.size)).collect()
    }

    /// Starts a new holder with these extents of block 0.
    pub async fn seed(&mut self, id: u64, extents: &[ExtentId]) {
        self.mount(id, tempdir().unwrap());
        let (dir, options) = (self.disks[&id].0.path(), self.options(id));
        if extents.is_empty() {
            Holder::create(dir, &self.genesis, self.level, &options).unwrap();
        } else {
            let (source, extents) =
                (Seeded::new(&self.genesis).unwrap(), extents.iter().copied().collect());
            Holder::seed(dir, &self.genesis, (self.level, &extents), &source, &options, &|_| ())
                .unwrap();
        }
        self.start(id).await;
    }

    pub fn mount(&mut self, id: u64, dir: TempDir) {
        let simulator = Simulator::new(dir.path()).unwrap();
        self.disks.insert(id, (dir, simulator));
    }

    pub fn options(&self, id: u64) -> Options {
        let (disk, scrub_bytes_per_s) = (self.disks[&id].1.disk(), self.scrub_bytes_per_s);
        Options { disk, scrub_bytes_per_s, ..Options::for_memory(1 << 30) }
    }

    pub async fn start(&self, id: u64) {
        let open = async || match Holder::open(self.disks[&id].0.path(), self.options(id)) {
            Err(error) if error.code == Code::Unavailable => false,
            opened => {
                let holder = opened.unwrap();
                holder.connect(self.net.peers_of(ServerId(0)));
                self.net.holders.write().insert(ServerId(id), holder).is_none()
            }
        };
        eventually("its last process has let go of the directory", open).await;
        let ids = || self.disks.keys().copied().map(ServerId);
        for (id, holder) in self.net.holders.read().iter() {
            holder.set_twins(ids().filter(|twin| twin != id).collect());
        }
    }

    pub async fn stop(&self, id: u64) {
        self.net.leave(ServerId(id)).await;
    }

    /// Stops a holder, and leaves it only what a power cut may leave.
    pub async fn cut_power(&mut self, id: u64, seed: u64) {
        let (simulator, image) = (&self.disks[&id].1, tempdir().unwrap());
        simulator.cut_power_after(0);
        if self.up().contains(&id) {
            self.stop(id).await;
        }
        simulator.crash_image(image.path(), seed).unwrap();
        self.mount(id, image);
    }

    pub fn up(&self) -> Vec<u64> {
        self.net.holders.read().keys().map(|id| id.0).collect()
    }

    pub fn holder(&self, id: u64) -> Holder {
        self.net.holders.read()[&ServerId(id)].clone()
    }

    /// The holders that are up, and serve `extent` at the floor or above.
    pub fn serving(&self, extent: ExtentId) -> Vec<u64> {
        let serves = |&id: &u64| {
            let report = self.holder(id).extents().into_iter().find(|it| it.extent == extent);
            report.is_some_and(|it| {
                it.condition == Condition::Serving && it.block >= self.floor.drop_to
            })
        };
        self.up().into_iter().filter(serves).collect()
    }

    pub async fn take(&self, id: u64, extent: ExtentId, donors: &[u64]) {
        let donors = donors.iter().copied().map(ServerId).collect();
        self.holder(id).take(extent, self.floor, donors).await.unwrap();
    }

    pub async fn follow(&self, id: u64) {
        self.holder(id).follow(self.floor).await.unwrap();
    }

    /// In the order of the ids. A holder that is down is not known to be.
    pub fn routes(&mut self) -> Vec<Route> {
        for id in self.up() {
            let mut extents = self.holder(id).extents();
            extents
                .retain(|it| matches!(it.condition, Condition::Serving | Condition::Unconfirmed));
            self.served.insert(id, extents.iter().map(|it| it.extent).collect());
        }
        let route = |(id, extents)| Route { holder: ServerId(id), extents, is_silent: false };
        self.served.clone().into_iter().map(route).collect()
    }
}
