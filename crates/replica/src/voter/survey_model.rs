//! Checks the catch-up rule against every order of elections, appends and disk losses, in small
//! clusters. The model calls the real [`survey::decide`].
//!
//! Each leader writes one entry, named by its term, so a log is a set of terms. A request and
//! its reply are one step, and so is a survey; what goes stale is a candidate's or leader's tally.

use super::survey::{self, Heard, Standing};
use crate::consensus::{Leadership, LogId, Vote, Voters};
use openraft::BasicNode;
use stateright::{Checker, HasDiscoveries, Model, Property};
use std::collections::BTreeMap;

const SAFE: &str = "every leader has every block that was acknowledged in an earlier term";
const RECOVERS: &str = "a voter that lost its disk later leads";
const MOST_VOTERS: usize = 5;
const MOST_TERMS: usize = 3;

/// One bit for each server, or for each term.
type Set = u8;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// Plain Raft: a voter trusts its disk.
    Absent,
    WithoutRestoringTheVote,
    WithoutHearingTheLeader,
    WithoutTickets,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum Phase {
    Surveying,
    /// Until its last entry is of this term or later.
    Below(u8),
    #[default]
    CaughtUp,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Server {
    /// A term, and whether its candidate is known to have won.
    vote: (u8, bool),
    log: Set,
    phase: Phase,
    /// Has lost something, and not caught up since. Only a minority may be like this.
    forgetful: bool,
    empty: bool,
    /// Who has voted for this candidate, or holds this leader's entry. Empty for anyone else.
    tally: Set,
    /// The voters whose ticket has changed since this candidate's election began.
    stale_tickets: Set,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    servers: [Server; MOST_VOTERS],
    /// By term: its candidate, and the log that it won with.
    candidates: [Option<u8>; MOST_TERMS + 1],
    won_with: [Option<Set>; MOST_TERMS + 1],
    won_twice: bool,
    acknowledged: Set,
    crashes: u8,
    ever_forgot: Set,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Campaign { by: usize, term: u8 },
    Vote { by: usize, candidate: usize },
    Append { leader: usize, to: usize, with_entries: bool },
    Restart { server: usize, vote: (u8, bool), log: Set, empty: bool },
    Survey { by: usize, heard: Set },
}

struct Cluster {
    voters: usize,
    terms: u8,
    crashes: u8,
    rule: Rule,
}

fn last_term(log: Set) -> u8 {
    log.checked_ilog2().unwrap_or(0) as u8
}

impl Cluster {
    fn is_majority(&self, servers: Set) -> bool {
        servers.count_ones() as usize > self.voters / 2
    }

    /// The disks that `server` can come back with: its own, any earlier one, or none.
    fn restarts(&self, state: &State, server: usize, steps: &mut Vec<Step>) {
        let Server { vote, log, empty, forgetful, .. } = state.servers[server];
        steps.push(Step::Restart { server, vote, log, empty });
        let others = state.servers.iter().filter(|s| s.forgetful).count() - usize::from(forgetful);
        if others >= (self.voters - 1) / 2 {
            return;
        }
        steps.push(Step::Restart { server, vote: (0, false), log: 0, empty: true });
        for term in (1..=vote.0).filter(|term| state.candidates[*term as usize].is_some()) {
            let earlier = (term, state.won_with[term as usize].is_some()).min(vote);
            for log in [log & ((1 << term) - 1), log & ((2 << term) - 1)] {
                steps.push(Step::Restart { server, vote: earlier, log, empty: false });
            }
        }
    }

    fn standing(&self, state: &State, server: usize) -> Standing {
        let Server { vote: (term, committed), log, phase, empty, .. } = state.servers[server];
        let leadership = |term: u8| Leadership {
            term: term.into(),
            node_id: state.candidates[term as usize].unwrap_or(0).into(),
        };
        let voters = (0..self.voters as u64).map(|id| (id, BasicNode::default()));
        Standing {
            caught_up: phase == Phase::CaughtUp,
            intact: !empty,
            vote: (term > 0).then(|| Vote { leader_id: leadership(term), committed }),
            last: (log > 0 || !empty).then(|| LogId::new(leadership(last_term(log)), 0)),
            voters: Voters::new(None, voters.collect::<BTreeMap<_, _>>().into()),
            ..Standing::default()
        }
    }

    fn survey(&self, state: &mut State, by: usize, servers: Set) -> Option<()> {
        let ids = (0..self.voters).filter(|id| servers >> id & 1 == 1);
        let mut heard: Heard = ids.map(|id| (id as u64, self.standing(state, id))).collect();
        if self.rule == Rule::WithoutHearingTheLeader {
            heard.entry(0).or_default();
        }
        let floor = survey::decide(&heard).ok()?;
        let server = &mut state.servers[by];
        server.phase = Phase::Below(floor.last?.leader_id.term as u8);
        if let Some(vote) = floor.vote.filter(|_| self.rule != Rule::WithoutRestoringTheVote) {
            server.vote = (vote.leader_id.term as u8, vote.committed);
        }
        self.change_tickets(state, servers);
        Some(())
    }

    fn change_tickets(&self, state: &mut State, of: Set) {
        let is_candidate = |server: &&mut Server| server.tally > 0 && !server.vote.1;
        if !matches!(self.rule, Rule::WithoutTickets | Rule::Absent) {
            state.servers.iter_mut().filter(is_candidate).for_each(|c| c.stale_tickets |= of);
        }
    }

    fn vote(&self, state: &mut State, by: usize, candidate: usize) -> Option<()> {
        let (asker, voter) = (state.servers[candidate], &mut state.servers[by]);
        let needed = match voter.phase {
            Phase::Surveying => return None,
            Phase::Below(floor) => floor,
            Phase::CaughtUp => last_term(voter.log),
        };
        let quoted = asker.stale_tickets >> by & 1 == 0;
        (quoted && last_term(asker.log) >= needed && asker.vote >= voter.vote).then_some(())?;
        *voter = Server { vote: asker.vote, tally: 0, stale_tickets: 0, ..*voter };
        let (asker, term) = (&mut state.servers[candidate], asker.vote.0);
        asker.tally |= 1 << by;
        if self.is_majority(asker.tally) {
            state.won_twice |= state.won_with[term as usize].replace(asker.log).is_some();
            let (log, tally) = (asker.log | 1 << term, 1 << candidate);
            *asker = Server { vote: (term, true), log, tally, stale_tickets: 0, ..*asker };
        }
        Some(())
    }

    fn append(&self, state: &mut State, leader: usize, to: usize, entries: bool) -> Option<()> {
        let (sender, voter) = (state.servers[leader], &mut state.servers[to]);
        (voter.phase != Phase::Surveying && sender.vote >= voter.vote).then_some(())?;
        *voter = Server { vote: sender.vote, tally: 0, stale_tickets: 0, ..*voter };
        if entries {
            voter.log = sender.log;
            state.servers[leader].tally |= 1 << to;
            if self.is_majority(state.servers[leader].tally) {
                state.acknowledged |= 1 << sender.vote.0;
            }
        }
        Some(())
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    /// Server 0 has just won term 1.
    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.servers[..self.voters].fill(Server { vote: (1, true), ..Server::default() });
        state.servers[0] = Server { log: 1 << 1, tally: 1, ..state.servers[0] };
        (state.candidates[1], state.won_with[1]) = (Some(0), Some(0));
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (id, server) in state.servers[..self.voters].iter().enumerate() {
            if state.crashes < self.crashes {
                self.restarts(state, id, steps);
            }
            let is_free =
                |term: &u8| state.candidates[*term as usize].is_none_or(|c| c == id as u8);
            match server.phase {
                Phase::Surveying => {
                    let sets = (0..1 << self.voters).filter(|heard| heard >> id & 1 == 1);
                    steps.extend(sets.map(|heard| Step::Survey { by: id, heard }));
                }
                Phase::Below(_) => {}
                Phase::CaughtUp => {
                    let terms = (server.vote.0 + 1..=self.terms).filter(is_free);
                    steps.extend(terms.map(|term| Step::Campaign { by: id, term }));
                }
            }
            for to in (0..self.voters).filter(|to| *to != id && server.tally > 0) {
                let append = |with_entries| Step::Append { leader: id, to, with_entries };
                match server.vote.1 {
                    true => steps.extend([append(false), append(true)]),
                    false => steps.push(Step::Vote { by: to, candidate: id }),
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Campaign { by, term } => {
                next.candidates[term as usize] = Some(by as u8);
                let server = &mut next.servers[by];
                *server =
                    Server { vote: (term, false), tally: 1 << by, stale_tickets: 0, ..*server };
            }
            Step::Vote { by, candidate } => self.vote(&mut next, by, candidate)?,
            Step::Append { leader, to, with_entries } => {
                self.append(&mut next, leader, to, with_entries)?;
            }
            Step::Restart { server, vote, log, empty } => {
                let before = state.servers[server];
                let forgetful = before.forgetful || (vote, log) != (before.vote, before.log);
                let phase =
                    if self.rule == Rule::Absent { Phase::CaughtUp } else { Phase::Surveying };
                next.servers[server] =
                    Server { vote, log, phase, forgetful, empty, ..Server::default() };
                next.crashes += 1;
                next.ever_forgot |= u8::from(forgetful) << server;
                self.change_tickets(&mut next, 1 << server);
            }
            Step::Survey { by, heard } => self.survey(&mut next, by, heard)?,
        }
        for server in &mut next.servers {
            if matches!(server.phase, Phase::Below(floor) if last_term(server.log) >= floor) {
                *server =
                    Server { phase: Phase::CaughtUp, forgetful: false, empty: false, ..*server };
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = |_: &Self, state: &State| {
            let has_all = |(term, log): (usize, &Option<Set>)| {
                log.is_none_or(|log| state.acknowledged & ((1 << term) - 1) & !log == 0)
            };
            !state.won_twice && state.won_with.iter().enumerate().all(has_all)
        };
        let recovers = |_: &Self, state: &State| {
            let leads = |server: &Server| server.vote.1 && server.tally > 0;
            let forgot = |id: &usize| state.ever_forgot >> id & 1 == 1;
            (0..MOST_VOTERS).filter(forgot).any(|id| leads(&state.servers[id]))
        };
        vec![Property::always(SAFE, safe), Property::sometimes(RECOVERS, recovers)]
    }
}

fn check(voters: usize, terms: u8, crashes: u8, rule: Rule) -> impl Checker<Cluster> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let checker = Cluster { voters, terms, crashes, rule }.checker().threads(threads);
    let checked = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checked.unique_state_count());
    checked
}

/// Set `FORKWOOD_DEEP_MODEL` to check millions of states, which takes minutes.
fn more_crashes() -> u8 {
    if std::env::var_os("FORKWOOD_DEEP_MODEL").is_some() { 2 } else { 0 }
}

#[test]
fn three_voters_lose_nothing_even_if_all_restart() {
    check(3, 2, 3, Rule::Whole).assert_properties();
    check(3, 3, 1 + more_crashes(), Rule::Whole).assert_properties();
}

#[test]
fn five_voters_lose_nothing() {
    check(5, 2, 1 + more_crashes() / 2, Rule::Whole).assert_properties();
}

#[test]
fn without_the_rule_a_block_is_lost() {
    check(3, 2, 1, Rule::Absent).assert_any_discovery(SAFE);
}

#[test]
fn without_any_one_clause_a_block_is_lost() {
    check(3, 2, 1, Rule::WithoutRestoringTheVote).assert_any_discovery(SAFE);
    check(5, 2, 1, Rule::WithoutHearingTheLeader).assert_any_discovery(SAFE);
    check(5, 2, 1, Rule::WithoutTickets).assert_any_discovery(SAFE);
}
