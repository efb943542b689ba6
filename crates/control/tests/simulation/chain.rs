//! A chain at the peak load, and its fork servers.

use crate::world::MINUTE;
use forkwood_control::{
    Chain, Floor, FloorHistory, Folder, ForkServerReport, Full, IndexedKeys, KeyBudget, Load, Map,
    Pile, Version,
};
use forkwood_trees::{BlockNumber, ServerId, TreeId};

pub const VOTERS: usize = 5;
pub const WINDOW: u64 = 256;
/// How many layers the budget for pins has room for. Commits are refused at twice that.
pub const BUDGET: u64 = 100;
pub const SLOT: u64 = 6_000;
pub const LEAF_BYTES: [u64; 3] = [47, 143, 165];
const LEAVES_PER_BLOCK: [u64; 3] = [16_000, 16_000, 8_000];
const PIN_DEADLINE: u64 = 10 * MINUTE;

#[derive(Clone)]
pub struct SimChain {
    first_leaves: u64,
    pub tip: u64,
    pub oldest: u64,
    history: FloorHistory,
    drop_to: u64,
    /// The keys of the blocks in turn. Each takes a byte of disk.
    pub block_keys: Vec<u64>,
    pub is_being_copied: bool,
    /// From server 1, the voters first.
    pub servers: Vec<ForkServer>,
}

#[derive(Clone)]
pub struct ForkServer {
    pub report: ForkServerReport,
    pub down_until: u64,
    /// It sends heartbeats meanwhile, but applies nothing.
    pub hung_until: u64,
    pub pinned_until: u64,
    /// Without this it votes and sends heartbeats, but its store takes nothing.
    pub applies: bool,
    /// How many keys its window may have.
    pub window_keys: u64,
}

impl SimChain {
    pub fn new(first_leaves: u64, fork_servers: usize) -> Self {
        let genesis = BlockNumber(0);
        let report = ForkServerReport {
            pinned: genesis,
            synced: genesis,
            lacks_layers: false,
            routed: Version::default(),
            has_base: true,
            share: None,
            migration: None,
            budget: Load { layers: BUDGET, ..Load::UNLIMITED },
        };
        let server = ForkServer {
            report,
            down_until: 0,
            hung_until: 0,
            pinned_until: 0,
            applies: true,
            window_keys: u64::MAX,
        };
        let servers = vec![server; fork_servers];
        Self {
            first_leaves,
            tip: WINDOW,
            oldest: 0,
            history: FloorHistory::default(),
            drop_to: 0,
            block_keys: vec![0],
            is_being_copied: false,
            servers,
        }
    }

    pub fn voters(&self) -> &[ForkServer] {
        &self.servers[..VOTERS.min(self.servers.len())]
    }

    pub fn has_majority(&self, now: u64) -> bool {
        let working = self.voters().iter().filter(|it| it.down_until.max(it.hung_until) <= now);
        working.count() > self.voters().len() / 2
    }

    fn keys(&self, block: u64) -> u64 {
        self.block_keys[block as usize % self.block_keys.len()]
    }

    /// Whether the layers refuse the next block, at a voter or at the server that it comes to.
    pub fn is_refused(&self, now: u64) -> bool {
        let pile = self.pile();
        let keys = IndexedKeys {
            window: (self.oldest + 1..=self.tip).map(|block| self.keys(block)).sum(),
            dropped: 0,
            piled: pile.0.iter().map(|(_, load)| load.keys).sum(),
        };
        let refuses = |(at, server): (usize, &ForkServer)| {
            let (budget, window) = (server.report.budget, server.window_keys);
            let for_keys = KeyBudget { window, with_dropped: window, pins: budget.keys };
            let full = keys.refusal(self.keys(self.tip + 1), for_keys);
            assert!(full.is_none_or(|it| it == Full::Pile), "a window that fits is refused");
            full.is_some()
                || at < VOTERS && pile.refusal(budget, Folder::Holders, BlockNumber(0)).is_some()
        };
        self.servers.iter().enumerate().filter(|(_, it)| it.down_until <= now).any(refuses)
    }

    /// Returns whether the block was taken.
    pub fn commit(&mut self, floor: Option<Floor>) -> bool {
        let has_room = floor.is_none_or(|it| self.oldest - it.drop_to.0 < 2 * BUDGET);
        self.tip += u64::from(has_room);
        self.oldest = self.oldest.max(self.tip - WINDOW);
        has_room
    }

    pub fn step(&mut self, now: u64, map: &Map) {
        let floor = map.floor;
        self.oldest = self.oldest.max(floor.fold_to.0);
        self.drop_to = floor.drop_to.0;
        self.history.note(now, PIN_DEADLINE, [BlockNumber(self.oldest), floor.fold_to]);
        let working = self.servers.iter_mut().filter(|it| it.down_until.max(it.hung_until) <= now);
        for server in working.filter(|it| it.applies) {
            let (report, oldest) = (&mut server.report, BlockNumber(self.oldest));
            let keeps_pin = now < server.pinned_until && report.pinned >= floor.fold_to;
            report.pinned = if keeps_pin { report.pinned } else { oldest };
            (report.synced, report.routed) = (oldest, map.version);
            report.has_base &= floor.quorum == 0;
        }
    }
}

impl Chain for SimChain {
    fn tip(&self) -> BlockNumber {
        BlockNumber(self.tip)
    }

    fn oldest(&self) -> BlockNumber {
        BlockNumber(self.oldest)
    }

    fn pile(&self) -> Pile {
        let load = |keys| Load { bytes: keys, keys, layers: 1 };
        let blocks = self.drop_to + 1..=self.oldest;
        Pile(blocks.map(|block| (BlockNumber(block), load(self.keys(block)))).collect())
    }

    fn floor_history(&self) -> FloorHistory {
        self.history.clone()
    }

    fn sizes(&self, block: BlockNumber) -> Vec<u64> {
        let blocks = self.first_leaves / LEAVES_PER_BLOCK.iter().sum::<u64>() + block.0;
        LEAVES_PER_BLOCK.iter().map(|leaves| leaves * blocks).collect()
    }

    fn leaf_bytes(&self, tree: TreeId) -> u64 {
        LEAF_BYTES[tree.at()]
    }

    fn fork_servers(&self) -> Vec<ServerId> {
        (1..=self.servers.len() as u64).map(ServerId).collect()
    }

    fn is_being_copied(&self) -> bool {
        self.is_being_copied
    }

    fn voter_sets(&self) -> Vec<Vec<ServerId>> {
        vec![self.fork_servers()[..self.voters().len()].to_vec()]
    }
}
