//! Fork servers, a leader and a log, with no I/O.

use forkwood_control::{Custody, Fate, Heartbeat, Heartbeats, Inventory, Roll, RollFacts};
use forkwood_trees::{Denial, Denials, ProposalId, RunId, ServerId};
use std::collections::{BTreeMap, BTreeSet};

pub const LEASE_S: u64 = 5;
/// After this a silent server is out.
pub const PATIENCE_S: u64 = LEASE_S + 10;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum State {
    #[default]
    Well,
    /// It keeps its proposals.
    CutOff,
    Stopped,
}

#[derive(Default)]
pub struct Server {
    pub state: State,
    run: RunId,
    pub kept: BTreeSet<ProposalId>,
    unlogged: BTreeSet<ProposalId>,
}

#[derive(Default)]
pub struct World {
    pub servers: BTreeMap<u64, Server>,
    pub members: BTreeSet<ServerId>,
    pub custody: Custody,
    /// What the chain has committed or given up.
    pub settled: BTreeSet<ProposalId>,
    pub is_in_use: bool,
    roll: Roll,
    heartbeats: Heartbeats,
    names: u64,
}

impl World {
    /// Its first roll call has been answered.
    pub fn of(servers: u64) -> Self {
        let mut world = Self { is_in_use: true, ..Self::default() };
        (1..=servers).for_each(|server| world.start(server));
        world.pass(2);
        world
    }

    pub fn server(&mut self, server: u64) -> &mut Server {
        self.servers.get_mut(&server).expect("it has been started")
    }

    pub fn start(&mut self, server: u64) {
        self.names += 1;
        self.members.insert(ServerId(server));
        self.servers.insert(server, Server { run: RunId(self.names), ..Server::default() });
    }

    /// As when too many dropped proposals wait for the log.
    pub fn begin_run(&mut self, server: u64) {
        let Server { kept, unlogged, .. } = std::mem::take(self.server(server));
        self.start(server);
        self.server(server).unlogged = &unlogged & &kept;
        self.server(server).kept = kept;
    }

    pub fn stop(&mut self, server: u64) {
        *self.server(server) = Server { state: State::Stopped, ..Server::default() };
    }

    /// The first of the servers is its home.
    pub fn publish(&mut self, servers: &[u64]) -> ProposalId {
        self.names += 1;
        let id = ProposalId::new(ServerId(servers[0]), u128::from(self.names) << 64);
        servers.iter().for_each(|&server| self.copy(id, server));
        id
    }

    pub fn copy(&mut self, id: ProposalId, server: u64) {
        self.server(server).kept.insert(id);
        self.server(server).unlogged.insert(id);
    }

    pub fn elect(&mut self) {
        self.roll = Roll::default();
        self.heartbeats.take_over();
    }

    /// The server first applies the log.
    pub fn inventory(&mut self, server: u64) -> Inventory {
        let (listed, settled) = (BTreeSet::from_iter(self.custody.ids()), &self.settled);
        let Server { run, kept, unlogged, .. } = self.servers.get_mut(&server).expect("it runs");
        kept.retain(|id| !settled.contains(id));
        unlogged.retain(|id| !listed.contains(id) && !settled.contains(id));
        let mut inventory = Inventory {
            run: Some(*run),
            answers: self.custody.called(),
            is_in_use: self.is_in_use,
            kept: kept.iter().copied().collect(),
            dropped: unlogged.difference(kept).copied().collect(),
        };
        inventory.shorten(&listed);
        inventory
    }

    pub fn hear(&mut self, server: u64, inventory: Inventory) {
        self.heartbeats.hear(ServerId(server), Heartbeat::default());
        self.roll.hear(ServerId(server), inventory);
    }

    pub fn tick(&mut self) {
        self.heartbeats.tick(1000);
        for (&server, _) in self.servers.iter().filter(|(_, it)| it.state == State::Stopped) {
            self.roll.note_refusal(ServerId(server));
        }
    }

    pub fn plan(&mut self) {
        let Self { custody, members, heartbeats, .. } = &*self;
        let (settled, lease_ms) = (&(&self.roll.unkept(custody) & &self.settled), LEASE_S * 1000);
        let facts = RollFacts { custody, members, heartbeats, settled, lease_ms };
        self.roll.plan(facts).inspect(|entry| self.custody.apply(entry));
        self.settled.extend(self.custody.lost());
    }

    /// Each second every server that is well sends a heartbeat, and the leader plans once.
    pub fn pass(&mut self, seconds: u64) {
        for _ in 0..seconds {
            for server in Vec::from_iter(self.servers.keys().copied()) {
                if self.server(server).state == State::Well {
                    let inventory = self.inventory(server);
                    self.hear(server, inventory);
                }
            }
            self.tick();
            self.plan();
        }
    }

    pub fn asked(&self, id: ProposalId) -> Vec<u64> {
        let asked = self.custody.whom_to_ask(id, &self.members, &Denials::new());
        asked.iter().map(|server| server.0).collect()
    }

    /// `None` if a server that is asked offers the proposal.
    pub fn denials(&self, id: ProposalId) -> Option<Denials> {
        let denial = |server: &Server| match server.state {
            State::Well if server.kept.contains(&id) => None,
            State::Well if server.unlogged.contains(&id) => Some(Denial::Dropped),
            State::Well => Some(Denial::Lacks(server.run)),
            State::CutOff | State::Stopped => Some(Denial::Silent),
        };
        let mut denials = Denials::new();
        for _ in 0..2 {
            for server in self.custody.whom_to_ask(id, &self.members, &denials) {
                denials.insert(server, denial(&self.servers[&server.0])?);
            }
        }
        Some(denials)
    }

    /// `None` if it is found.
    pub fn fate(&self, id: ProposalId) -> Option<Fate> {
        Some(self.custody.fate(id, &self.members, &self.denials(id)?))
    }
}
