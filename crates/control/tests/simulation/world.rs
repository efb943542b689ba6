//! The cluster: a leader, its log, the servers and the messages between them.

use crate::chain::{SLOT, SimChain};
use crate::checks::Checks;
use crate::holder::SimHolder;
use forkwood_control::{
    Capacity, Chain, Entry, Fetch, Have, Health, Heartbeat, Heartbeats, Map, Orders, Settings,
    Site, Situation, deal,
};
use forkwood_trees::{ExtentLevel, ServerId};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;

/// All times are in milliseconds.
pub const STEP: u64 = 3_000;
pub const MINUTE: u64 = 60_000;
pub const HOUR: u64 = 60 * MINUTE;
pub const LONGEST_DELAY: u64 = MINUTE;
pub const GB: u64 = 1_000_000_000;
pub const BILLION: u64 = 1_000_000_000;

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub leaves: u64,
    pub level: u8,
    pub fork_servers: usize,
    pub holders: usize,
    pub zones: usize,
    pub capacity: Capacity,
    pub fetch_ms: u64,
    pub settings: Settings,
    /// Whether the holders are seeded. Otherwise they join a cluster of whole bases.
    pub is_dealt: bool,
    /// Whether the first holders are the fork servers too.
    pub shares_servers: bool,
}

impl Default for Layout {
    /// Two billion leaves on small machines, with some spares.
    fn default() -> Self {
        Self {
            leaves: 2 * BILLION,
            level: 24,
            fork_servers: 8,
            holders: 54,
            zones: 3,
            capacity: Capacity { disk_bytes: 24 * GB, extents: 14 },
            fetch_ms: MINUTE,
            settings: Settings::default(),
            is_dealt: true,
            shares_servers: false,
        }
    }
}

impl Layout {
    /// A state that fits on one holder, and is spread for speed alone.
    pub fn roomy(holders: usize, width: u16) -> Self {
        Self {
            leaves: BILLION / 2,
            holders,
            capacity: Capacity { disk_bytes: 1000 * GB, extents: 500 },
            settings: Settings { width, ..Settings::default() },
            ..Self::default()
        }
    }
}

enum Message {
    Heartbeat(ServerId, Box<Heartbeat>),
    Orders(ServerId, Orders),
    Entry(Entry),
}

pub struct World {
    pub layout: Layout,
    pub rng: StdRng,
    pub now: u64,
    pub chain: SimChain,
    /// As of the last committed entry.
    pub map: Map,
    pub heartbeats: Heartbeats,
    pub holders: BTreeMap<ServerId, SimHolder>,
    pub checks: Checks,
    pub leaderless_until: u64,
    /// Until then some messages of each kind come late, and so out of order.
    pub late_until: u64,
    pub has_builders: bool,
    pub refused_commits: u64,
    in_flight: Vec<(u64, Message)>,
}

impl World {
    pub fn new(layout: Layout, seed: u64) -> Self {
        let mut world = Self {
            layout,
            rng: StdRng::seed_from_u64(seed),
            now: 0,
            chain: SimChain::new(layout.leaves, layout.fork_servers),
            map: Map::new(layout.settings, ExtentLevel::try_from(layout.level).unwrap()),
            heartbeats: Heartbeats::default(),
            holders: BTreeMap::new(),
            checks: Checks::default(),
            leaderless_until: 0,
            late_until: 0,
            has_builders: true,
            refused_commits: 0,
            in_flight: Vec::new(),
        };
        world.add_holders(layout.holders);
        if layout.is_dealt {
            let holders = world.holders.iter().map(|(&id, it)| (id, it.site.clone(), it.capacity));
            world.map = deal(world.map, holders, &world.chain).unwrap();
            let seeded = Have::Whole { folded: world.map.floor.drop_to };
            for (extent, holding) in world.map.all_holdings() {
                world.holders.get_mut(&holding.holder).unwrap().disk.extents.insert(extent, seeded);
            }
        }
        world.run(MINUTE);
        world
    }

    /// Starts machines in the zones in turn.
    pub fn add_holders(&mut self, count: usize) {
        (0..count).for_each(|_| self.add_holder(self.holders.len() % self.layout.zones));
    }

    pub fn add_holder(&mut self, zone: usize) {
        let Layout { fork_servers, shares_servers, capacity, fetch_ms, .. } = self.layout;
        let id = 1 + self.holders.len() + if shares_servers { 0 } else { fork_servers };
        let site = Site { zone: zone.to_string(), address: format!("host-{id}") };
        self.holders.insert(ServerId(id as u64), SimHolder::new(site, capacity, fetch_ms));
    }

    pub fn holder(&mut self, id: ServerId) -> &mut SimHolder {
        self.holders.get_mut(&id).unwrap()
    }

    pub fn zone(&self, zone: usize) -> Vec<ServerId> {
        let holders = self.holders.iter().filter(|(_, it)| it.site.zone == zone.to_string());
        holders.map(|(&id, _)| id).collect()
    }

    pub fn situation(&self) -> Situation<'_> {
        Situation { map: &self.map, heartbeats: &self.heartbeats, chain: &self.chain }
    }

    pub fn health(&self) -> Health {
        self.situation().health()
    }

    /// The layers that fork servers keep beyond the window.
    pub fn layers(&self) -> u64 {
        self.chain.oldest - self.map.floor.drop_to.0
    }

    /// How many extents have been copied from one server to another.
    pub fn fetched(&self) -> usize {
        self.holders.values().map(|it| it.fetched).sum()
    }

    pub fn commit(&mut self, entry: &Entry) {
        let before = (!self.map.holders.is_empty()).then_some(self.map.floor);
        if let Entry::Retire(id) | Entry::GiveUp(id) = entry {
            self.checks.retired.insert(*id);
        }
        self.map.apply(entry, self.chain.oldest());
        assert!(self.map.removed.is_subset(&self.checks.retired), "a holder is removed unasked");
        before.inspect(|&before| self.check_floor(before));
    }

    /// Forgets the messages of a cluster that has been replaced, whose name is refused.
    pub fn drop_messages(&mut self) {
        self.in_flight.clear();
    }

    pub fn run(&mut self, time: u64) {
        (0..time / STEP).for_each(|_| self.step());
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, limit: u64, mut is_done: impl FnMut(&mut Self) -> bool) -> u64 {
        let began = self.now;
        while !is_done(self) {
            let floor = self.map.floor;
            assert!(self.now - began < limit, "it never ends: {floor:?}, {:#?}", self.health());
            self.step();
        }
        self.now - began
    }

    pub fn has_leader(&self) -> bool {
        self.leaderless_until <= self.now && self.chain.has_majority(self.now)
    }

    pub fn step(&mut self) {
        self.now += STEP;
        if self.has_leader() {
            self.lead();
        }
        self.chain.step(self.now, &self.map);
        let with_donor = |fetch| (self.has_donor(&fetch), fetch);
        let fetches = self.holders.values().map(|it| it.next_fetch().map(with_donor));
        let fetches =
            Vec::from_iter(fetches.map(|it| it.map(|(is_given, fetch)| (fetch, is_given))));
        for (holder, fetch) in self.holders.values_mut().zip(fetches) {
            holder.work(self.now, self.map.floor.drop_to, fetch);
        }
        self.check();
    }

    pub fn heartbeat(&self, id: ServerId) -> Heartbeat {
        let server = self.chain.servers.get(id.0 as usize - 1);
        Heartbeat {
            fork_server: server.map(|it| it.report),
            holder: self.holders.get(&id).map(SimHolder::report),
        }
    }

    fn lead(&mut self) {
        let now = self.now;
        if self.has_builders && now.is_multiple_of(SLOT) {
            let floor = (!self.map.holders.is_empty()).then_some(self.map.floor);
            self.refused_commits += u64::from(
                floor.is_some() && self.chain.is_refused(now) || !self.chain.commit(floor),
            );
        }
        self.heartbeats.tick(STEP);
        self.heartbeats.note_sizes(self.chain.sizes(self.chain.tip()));
        for id in (1..=self.chain.servers.len() + self.holders.len()).map(|id| ServerId(id as u64))
        {
            let server = self.chain.servers.get(id.0 as usize - 1).map(|it| it.down_until);
            let down_until = server.max(self.holders.get(&id).map(|it| it.down_until));
            if down_until.is_some_and(|until| until <= now) {
                self.send(Message::Heartbeat(id, self.heartbeat(id).into()));
            }
        }
        let due = Vec::from_iter(self.in_flight.extract_if(.., |(at, _)| *at <= now));
        due.into_iter().for_each(|(_, message)| self.deliver(message));
        if let Some(entry) = self.situation().plan() {
            self.send(Message::Entry(entry));
        }
        for (id, orders) in self.situation().orders() {
            self.send(Message::Orders(id, orders));
        }
    }

    fn send(&mut self, message: Message) {
        if self.now < self.late_until && self.rng.random_bool(0.5) {
            self.in_flight.push((self.now + self.rng.random_range(1..LONGEST_DELAY), message));
        } else {
            self.deliver(message);
        }
    }

    fn deliver(&mut self, message: Message) {
        match message {
            Message::Heartbeat(id, heartbeat) => self.heartbeats.hear(id, *heartbeat),
            Message::Orders(id, orders) if self.holders[&id].works(self.now) => {
                self.holder(id).take(orders);
            }
            Message::Orders(..) => {}
            Message::Entry(entry) => self.commit(&entry),
        }
    }

    fn has_donor(&self, Fetch { extent, donors }: &Fetch) -> bool {
        let (now, drop_to) = (self.now, self.map.floor.drop_to);
        let gives = |id: &ServerId| {
            let server = self.chain.servers.get(id.0 as usize - 1);
            server.is_some_and(|it| it.report.has_base && it.down_until <= now)
                || self.holders.get(id).is_some_and(|it| it.works(now) && it.has(*extent, drop_to))
        };
        let is_empty =
            || self.chain.sizes(drop_to)[extent.tree.at()] <= self.map.level.span(*extent).start;
        if donors.is_empty() { is_empty() } else { donors.iter().any(gives) }
    }
}
