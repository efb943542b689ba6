//! What the model remembers, and the invariants over it.
//!
//! A leader writes one entry that stands for its blocks, and then only changes of voters. All
//! entries form a tree, so a log is named by its last entry.

pub const MOST_SERVERS: usize = 5;
const MOST_TERMS: usize = 3;

/// One bit for each server.
pub type Set = u8;
/// A term, and a place among its entries from 1. The founding entry is `(0, 0)`.
pub type Entry = (u8, u8);
pub type Vote = (u8, Stage);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    #[default]
    Asked,
    /// The term's candidate is known to have won.
    Won,
    /// The least that a fence can be: above this term's leader, and below every later candidate.
    Fenced,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Config {
    /// The old voters, before the newcomers are named.
    Founding,
    #[default]
    Old,
    Joint,
    New,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Phase {
    Surveying,
    Below(Entry),
    #[default]
    CaughtUp,
}

/// A server's answer to a survey.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Report {
    pub vote: Vote,
    pub log: Entry,
    pub note: Entry,
    pub caught_up: bool,
    pub empty: bool,
    /// Whether the newest change of voters in its log is committed, so that it may have applied it.
    pub applied: bool,
    pub recorded: Entry,
    pub reached: Entry,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Server {
    pub vote: Vote,
    pub log: Entry,
    /// The newest entry that it has noted as chosen, and what it will note as it catches up.
    pub note: Entry,
    pub note_due: Entry,
    pub phase: Phase,
    /// Has lost something, and not caught up since. No majority may be like this.
    pub forgetful: bool,
    pub empty: bool,
    /// The entry that names the members in its voters file.
    pub recorded: Entry,
    /// The committed entry in its voters file.
    pub reached: Entry,
    /// The longest log that it has ever acknowledged. No server can see this.
    pub promised: Entry,
    pub role: Role,
    /// The peers that this surveyor has heard once in their present run.
    pub met: Set,
    pub answers: [Option<Report>; MOST_SERVERS],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub enum Role {
    #[default]
    Follower,
    /// `stale_tickets` are the voters whose ticket has changed since the election began.
    Candidate { votes: Set, stale_tickets: Set },
    /// How many of this term's entries each server has acknowledged, and noted as chosen.
    Leader { matched: [u8; MOST_SERVERS], noted: [u8; MOST_SERVERS] },
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Term {
    pub candidate: Option<u8>,
    /// The log that it won with.
    pub base: Option<Entry>,
    /// The voters as of each of its entries.
    pub configs: [Config; 5],
    pub committed: u8,
}

/// An operator's `admin lost`, once its first answers are in.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub struct Declaration {
    pub fence: Vote,
    /// The servers that are still in the run that gave the first answer.
    pub bound: Set,
    pub fenced: Set,
    pub answers: [Option<Report>; MOST_SERVERS],
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    pub servers: [Server; MOST_SERVERS],
    pub terms: [Term; MOST_TERMS + 1],
    pub won_twice: bool,
    pub crashes: u8,
    pub has_recovered: bool,
    pub declaration: Option<Declaration>,
    pub has_resumed: bool,
}

impl Server {
    pub fn may_vote_for(&self, log: Entry) -> bool {
        match self.phase {
            Phase::Surveying => false,
            Phase::Below(floor) => log >= floor,
            Phase::CaughtUp => log >= self.log,
        }
    }
}

impl State {
    /// Server 0 has just won term 1.
    pub fn after_first_election(servers: usize, config: Config) -> Self {
        let mut state = Self::default();
        state.terms[0].configs[0] = config;
        state.servers[..servers].fill(Server { vote: (1, Stage::Won), ..Server::default() });
        state.terms[1].candidate = Some(0);
        state.lead(0);
        state
    }

    pub fn lead(&mut self, id: usize) {
        let Server { vote: (term, _), log, .. } = self.servers[id];
        self.won_twice |= self.terms[term as usize].base.replace(log).is_some();
        self.servers[id].vote = (term, Stage::Won);
        self.servers[id].role =
            Role::Leader { matched: [0; MOST_SERVERS], noted: [0; MOST_SERVERS] };
        self.write(id, (term, 1), self.config(log));
    }

    pub fn write(&mut self, leader: usize, entry: Entry, config: Config) {
        self.terms[entry.0 as usize].configs[entry.1 as usize] = config;
        let server = &mut self.servers[leader];
        server.log = entry;
        server.promised = entry;
        if let Role::Leader { matched, .. } = &mut server.role {
            matched[leader] = entry.1;
        }
    }

    /// The entries of `log`, newest first.
    pub fn entries(&self, log: Entry) -> impl Iterator<Item = Entry> {
        std::iter::successors(Some(log), |&(term, place)| match place {
            0 | 1 => self.terms[term as usize].base,
            _ => Some((term, place - 1)),
        })
    }

    pub fn contains(&self, log: Entry, entry: Entry) -> bool {
        self.entries(log).any(|held| held == entry)
    }

    pub fn config(&self, (term, place): Entry) -> Config {
        self.terms[term as usize].configs[place as usize]
    }

    /// The entry that named the newest voters of `log`, and the voters before it.
    pub fn last_change(&self, log: Entry) -> (Entry, Option<Config>) {
        let is_same = |entry: &Entry| self.config(*entry) == self.config(log);
        let change = self.entries(log).take_while(is_same).last().expect("`log` is among them");
        (change, self.entries(change).nth(1).map(|before| self.config(before)))
    }

    /// The last entry that each leader has committed.
    pub fn commits(&self) -> impl Iterator<Item = Entry> {
        (0..).zip(&self.terms).map(|(number, term)| (number, term.committed)).filter(|c| c.1 > 0)
    }

    pub fn committed(&self) -> Entry {
        self.commits().last().unwrap_or_default()
    }

    pub fn report(&self, id: usize) -> Report {
        let Server { vote, log, note, phase, empty, recorded, reached, .. } = self.servers[id];
        let applied = self.contains(self.committed(), self.last_change(log).0);
        // An empty disk may be a new machine's, which is taken to write the file as it catches up.
        let recorded = if empty { (0, 0) } else { recorded };
        Report {
            vote,
            log,
            note,
            caught_up: phase == Phase::CaughtUp,
            empty,
            applied,
            recorded,
            reached,
        }
    }

    pub fn note_catching_up(&mut self) {
        for server in &mut self.servers {
            if matches!(server.phase, Phase::Below(floor) if server.log >= floor) {
                self.has_recovered |= server.forgetful;
                server.note = server.note.max(std::mem::take(&mut server.note_due));
                *server =
                    Server { phase: Phase::CaughtUp, forgetful: false, empty: false, ..*server };
            }
        }
    }

    /// Unless `of_all`, it leaves out a leader that has committed nothing, and that all have forgotten.
    pub fn leaders_are_complete(&self, of_all: bool) -> bool {
        let counts = |(number, term): &(u8, &Term)| {
            of_all || term.committed > 0 || self.servers.iter().any(|it| it.log.0 == *number)
        };
        let later_leaders_have = |entry: Entry| {
            let later = (0..).zip(&self.terms).skip(entry.0 as usize + 1).filter(counts);
            let mut bases = later.filter_map(|(_, term)| term.base);
            bases.all(|base| self.contains(base, entry))
        };
        !self.won_twice && self.commits().all(later_leaders_have)
    }

    pub fn caught_up_voters_remember(&self) -> bool {
        let remembers = |server: &Server| {
            let promised = |entry: &Entry| self.contains(server.promised, *entry);
            self.commits().filter(promised).all(|entry| self.contains(server.log, entry))
        };
        self.servers.iter().filter(|server| server.phase == Phase::CaughtUp).all(remembers)
    }
}
