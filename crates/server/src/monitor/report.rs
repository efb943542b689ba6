//! The JSON behind the status page.

use super::{
    Monitor,
    history::{BLOCKS, Sample},
};
use forkwood_proto::proto::{ClusterOverview, ServerRow, Spread};
use forkwood_store::Store;
use forkwood_trees::{BlockNumber, Header};
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeMap};

/// How many forks, and how many pinned blocks, are listed.
const ROWS: usize = 8;
/// Voters come first.
const SERVERS_SHOWN: usize = 32;

#[derive(Default, Serialize)]
struct Report {
    cluster: String,
    server: u64,
    members: usize,
    servers: Vec<ServerRow>,
    holders: Vec<ServerRow>,
    unlisted_holders: usize,
    spread: Option<Spread>,
    settings: BTreeMap<String, String>,
    read_p50_ms: Option<f64>,
    read_p99_ms: Option<f64>,
    /// Oldest first, as are the next three.
    samples: Vec<Sample>,
    blocks: Vec<Block>,
    pins: Vec<Pin>,
    forks: Vec<Fork>,
    trees: Vec<Tree>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum Standing {
    Tip,
    Pending,
    Final,
    Dropped,
    Pruned,
}

#[derive(Serialize)]
struct Block {
    number: u64,
    parent: u64,
    height: u64,
    standing: Standing,
    new_leaves: u64,
    slot_ms: Option<f64>,
}

#[derive(Serialize)]
struct Pin {
    block: u64,
    standing: Standing,
    forks: usize,
    proposals: usize,
    oldest_ms: u128,
}

#[derive(Serialize)]
struct Fork {
    base: u64,
    age_ms: u128,
    idle_ms: u128,
    bytes: u64,
}

#[derive(Serialize)]
struct Tree {
    name: String,
    size: u64,
    root: String,
}

impl Report {
    fn add_overview(&mut self, mut overview: ClusterOverview) {
        // The monitor may ask for no certificate, so it names no client.
        for status in overview.servers.iter_mut().flat_map(|row| &mut row.status) {
            status.revoked.clear();
            status.held_heads.clear();
        }
        self.holders = overview.notable_holders().into_iter().cloned().collect();
        self.unlisted_holders = overview.holders().count() - self.holders.len();
        let ClusterOverview { mut servers, spread, settings, .. } = overview;
        servers.retain(|row| !row.only_holds);
        servers.sort_by_key(|row| !row.voter);
        self.members = servers.len();
        let is_shown = |(at, row): &(_, ServerRow)| *at < SERVERS_SHOWN || row.id == self.server;
        self.servers = servers.into_iter().enumerate().filter(is_shown).map(|it| it.1).collect();
        (self.spread, self.settings) = (spread, settings);
    }
}

impl Monitor {
    pub(super) async fn report(&self) -> Vec<u8> {
        let mut report = Report {
            cluster: self.node.config.cluster.clone(),
            server: self.node.config.id.0,
            read_p50_ms: self.history.read_ms(&self.node, 0.5),
            read_p99_ms: self.history.read_ms(&self.node, 0.99),
            samples: self.history.samples(),
            ..Report::default()
        };
        report.add_overview(self.node.replica.overview().await.unwrap_or_default());
        if let Ok(store) = self.node.replica.store() {
            self.add_state(&store, &mut report);
        }
        serde_json::to_vec(&report).expect("it holds no map with unusual keys")
    }

    fn add_state(&self, store: &Store, report: &mut Report) {
        let chain = store.chain();
        let is_canonical = |block: &Header| {
            store.canonical_at(block.height).is_ok_and(|at| at.as_deref() == Some(block))
        };
        let standing = |block: &Header| match is_canonical(block) {
            false => Standing::Dropped,
            true if block.number == chain.tip.number => Standing::Tip,
            true if block.height < chain.oldest.height => Standing::Pruned,
            true if block.height <= chain.finalized.height => Standing::Final,
            true => Standing::Pending,
        };
        let leaves = |block: &Header| block.trees.iter().map(|tree| tree.size).sum::<u64>();
        let describe = |number| {
            let block = store.header(BlockNumber(number)).ok()?;
            let parent = store.header(block.parent).ok()?;
            Some(Block {
                number,
                parent: parent.number.0,
                height: block.height.0,
                standing: standing(&block),
                new_leaves: leaves(&block) - leaves(&parent),
                slot_ms: self.history.slot(block.number).map(|time| 1e3 * time.as_secs_f64()),
            })
        };
        let end = chain.next_number.0;
        let newest = end.saturating_sub(BLOCKS as u64)..end;
        // After a deep rewind the tip is older than all of those.
        let old_tip = Some(chain.tip.number.0).filter(|tip| !newest.contains(tip));
        report.blocks = old_tip.into_iter().chain(newest).filter_map(describe).collect();

        let trees = store.genesis().trees.iter().zip(&chain.tip.trees);
        report.trees = trees
            .map(|(spec, state)| Tree {
                name: spec.name.clone(),
                size: state.size,
                root: state.root.to_string(),
            })
            .collect();

        let mut pins = BTreeMap::new();
        let mut pin = |base: &Header, age_ms, forks, proposals| {
            let pin = pins.entry(base.number).or_insert_with(|| Pin {
                block: base.number.0,
                standing: standing(base),
                forks: 0,
                proposals: 0,
                oldest_ms: 0,
            });
            pin.forks += forks;
            pin.proposals += proposals;
            pin.oldest_ms = pin.oldest_ms.max(age_ms);
        };
        for lease in store.proposal_leases() {
            pin(&lease.base, lease.age.as_millis(), 0, 1);
        }
        for fork in self.node.forks.all() {
            let base = fork.watcher.base();
            let age_ms = fork.opened.elapsed().as_millis();
            pin(base, age_ms, 1, 0);
            let idle_ms = fork.watcher.idle().as_millis();
            let bytes = fork.watcher.bytes();
            report.forks.push(Fork { base: base.number.0, age_ms, idle_ms, bytes });
        }
        report.pins = pins.into_values().take(ROWS).collect();
        report.forks.sort_by_key(|fork| Reverse(fork.age_ms));
        report.forks.truncate(ROWS);
    }
}
