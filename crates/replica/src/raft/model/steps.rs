//! What can happen next in the model, and what it does.

use super::{
    Cluster, Rule, Stops,
    state::{
        Config, Entry, MOST_SERVERS, Phase, Report, Role, Server, Set, Stage, State, Term, Vote,
    },
};
use crate::{
    raft::{
        Witnesses,
        survey::{self, Floor, Heard, Standing},
    },
    schema::consensus::{self, Leadership, LogId, Voters},
};
use forkwood_trees::ServerId;
use openraft::Membership;
use std::collections::BTreeSet;

/// The real rule sees the model's terms this far apart, which leaves room for fences between them.
const SPACING: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Campaign {
        by: usize,
        term: u8,
    },
    Vote {
        by: usize,
        candidate: usize,
    },
    /// With 0 `entries` of the leader's term it is a heartbeat.
    Append {
        leader: usize,
        to: usize,
        entries: u8,
    },
    ChangeVoters {
        leader: usize,
    },
    /// The leader has a server note its newest chosen entry, which may be the leader itself.
    Note {
        leader: usize,
        to: usize,
    },
    Restart {
        server: usize,
        vote: Vote,
        log: Entry,
        empty: bool,
    },
    /// A voter below its floor copies the log that ends there, and gets as far as `entry`.
    CopyTail {
        by: usize,
        entry: Entry,
    },
    /// One probe of a stepwise survey.
    Ask {
        by: usize,
        peer: usize,
    },
    Conclude {
        by: usize,
        heard: Set,
    },
    /// An operator says that the cluster's `lost` are.
    Declare,
    Fence {
        server: usize,
    },
    Answer {
        server: usize,
    },
    Cut {
        server: usize,
    },
    Resume {
        server: usize,
    },
}

impl Cluster {
    pub(super) fn list_steps(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_steps_of_a_declaration(state, steps);
        for id in self.ids() {
            let server = &state.servers[id];
            let others = self.ids().filter(|other| *other != id);
            if state.crashes < self.crashes && self.crashing >> id & 1 == 1 {
                self.list_restarts(state, id, steps);
            }
            // The flaws of the other rules are found sooner without it.
            if let (Phase::Below(floor), Rule::Whole) = (server.phase, self.rule)
                && self.ids().any(|holder| state.contains(state.servers[holder].log, floor))
                && self.may_send(state, floor, id)
            {
                let lacking = state.entries(floor).filter(|it| !state.contains(server.log, *it));
                steps.extend(lacking.map(|entry| Step::CopyTail { by: id, entry }));
            }
            if server.phase != Phase::CaughtUp {
                let sets = (0..1 << self.ids().end).filter(|heard| heard >> id & 1 == 1);
                steps.extend(sets.map(|heard| Step::Conclude { by: id, heard }));
            } else if self.is_voter(state.config(server.log), id) {
                let is_free = |term: &u8| {
                    let Term { candidate, base, .. } = state.terms[*term as usize];
                    // A term that all have forgotten is won again, which is no other than a new one.
                    let is_spent = self.stops == Stops::CleanOnAnyDisks && base.is_some();
                    !is_spent && candidate.is_none_or(|other| other == id as u8)
                };
                let terms = (server.vote.0 + 1..=self.terms).filter(is_free);
                steps.extend(terms.map(|term| Step::Campaign { by: id, term }));
            }
            match server.role {
                Role::Follower if self.is_stepwise(state, id) => {
                    steps.extend(others.map(|peer| Step::Ask { by: id, peer }));
                }
                Role::Follower => {}
                Role::Candidate { .. } => {
                    let voters = others.filter(|by| self.is_voter(state.config(server.log), *by));
                    steps.extend(voters.map(|by| Step::Vote { by, candidate: id }));
                }
                Role::Leader { .. } => {
                    steps.push(Step::ChangeVoters { leader: id });
                    let noting = self.ids().filter(|_| self.notes);
                    steps.extend(noting.map(|to| Step::Note { leader: id, to }));
                    for to in others.filter(|to| self.may_send(state, server.log, *to)) {
                        let append = |entries| Step::Append { leader: id, to, entries };
                        steps.extend((0..=server.log.1).map(append));
                    }
                }
            }
        }
    }

    fn may_send(&self, state: &State, log: Entry, to: usize) -> bool {
        self.tells_leavers || state.config(log) != Config::New || self.is_voter(Config::New, to)
    }

    fn is_stepwise(&self, state: &State, id: usize) -> bool {
        self.stepwise >> id & 1 == 1 && state.servers[id].phase == Phase::Surveying
    }

    /// The assumption: with those that have lost data already, `more` are no majority.
    pub(super) fn can_spare(&self, state: &State, more: Set) -> bool {
        let forgetful = self.ids().filter(|id| state.servers[*id].forgetful);
        let forgetful = more | forgetful.map(|id| 1 << id).sum::<Set>();
        let old_set_is_over =
            self.from_the_founding && state.config(state.committed()) == Config::New;
        (old_set_is_over || !self.is_quorum(Config::Old, forgetful))
            && !self.is_quorum(Config::New, forgetful)
    }

    /// The disks that `server` can come back with: its own, any earlier one, or none.
    fn list_restarts(&self, state: &State, server: usize, steps: &mut Vec<Step>) {
        let Server { vote, log, empty, .. } = state.servers[server];
        steps.push(Step::Restart { server, vote, log, empty });
        if !self.can_spare(state, 1 << server) && self.stops != Stops::CleanOnAnyDisks {
            return;
        }
        steps.push(Step::Restart { server, vote: Vote::default(), log: (0, 0), empty: true });
        for log in state.entries(log) {
            steps.push(Step::Restart {
                server,
                vote: vote.min((log.0.max(1), Stage::Won)),
                log,
                empty,
            });
        }
    }

    fn reached_at_a_stop(&self, state: &State, id: usize) -> Entry {
        let is_known = |entry: &Entry| match self.stops {
            Stops::Sudden => false,
            Stops::Clean => true,
            Stops::CleanOnAnyDisks => state.terms[entry.0 as usize].candidate == Some(id as u8),
        };
        let Server { log, reached, .. } = state.servers[id];
        let held = state.commits().filter(|entry| state.contains(log, *entry));
        held.filter(is_known).fold(reached, Ord::max)
    }

    /// `None` if the step is refused.
    pub(super) fn take(&self, state: &mut State, step: Step) -> Option<()> {
        match step {
            Step::Campaign { by, term } => {
                state.terms[term as usize].candidate = Some(by as u8);
                state.servers[by].vote = (term, Stage::Asked);
                state.servers[by].role = Role::Candidate { votes: 1 << by, stale_tickets: 0 };
                if self.is_quorum(state.config(state.servers[by].log), 1 << by) {
                    state.lead(by);
                }
            }
            Step::Vote { by, candidate } => self.vote(state, by, candidate)?,
            Step::Append { leader, to, entries } => self.append(state, leader, to, entries)?,
            Step::ChangeVoters { leader } => self.change_voters(state, leader)?,
            Step::Note { leader, to } => self.note(state, leader, to)?,
            Step::Restart { server, vote, log, empty } => {
                let Server { forgetful, promised, recorded, .. } = state.servers[server];
                let reached = self.reached_at_a_stop(state, server);
                let kept = (vote, log) == (state.servers[server].vote, state.servers[server].log);
                let forgetful = forgetful || empty || !kept;
                let note = if empty || !kept { (0, 0) } else { state.servers[server].note };
                let phase =
                    if self.rule == Rule::Absent { Phase::CaughtUp } else { Phase::Surveying };
                state.servers[server] = Server {
                    vote,
                    log,
                    note,
                    phase,
                    forgetful,
                    empty,
                    promised,
                    recorded,
                    reached,
                    ..Server::default()
                };
                state.servers.iter_mut().for_each(|surveyor| surveyor.met &= !(1 << server));
                if let Some(declaration) = &mut state.declaration
                    && self.rule != Rule::WithoutBindingTheRuns
                {
                    declaration.bound &= !(1 << server);
                }
                state.crashes += 1;
                self.change_tickets(state, 1 << server);
            }
            Step::Declare => self.declare(state)?,
            Step::Fence { server } => self.fence(state, server)?,
            Step::Answer { server } => self.answer(state, server)?,
            Step::Cut { server } => self.cut(state, server)?,
            Step::Resume { server } => self.resume(state, server)?,
            Step::CopyTail { by, entry } => state.servers[by].log = entry,
            Step::Ask { by, peer } => self.ask(state, by, peer),
            Step::Conclude { by, heard } => {
                let mut reports = [None; MOST_SERVERS];
                for id in self.ids().filter(|id| heard >> id & 1 == 1) {
                    let is_fresh = id == by || !self.is_stepwise(state, by);
                    reports[id] = Some(if is_fresh {
                        state.report(id)
                    } else {
                        state.servers[by].answers[id]?
                    });
                }
                if state.servers[by].phase == Phase::Surveying && !self.is_stepwise(state, by) {
                    self.change_tickets(state, heard);
                }
                self.conclude(state, by, &reports)?;
            }
        }
        Some(())
    }

    pub(super) fn grants(&self, state: &State, by: usize, log: Entry) -> bool {
        let waives = || {
            let own = state.report(by);
            let last = self.standing(state, Report { log, ..own }).last;
            self.standing(state, own).waives_its_log(ServerId(by as u64), last)
        };
        let (voter, votes_in) = (&state.servers[by], |log| self.is_voter(state.config(log), by));
        voter.may_vote_for(log) || !votes_in(voter.log) && votes_in(log) && waives()
    }

    fn note(&self, state: &mut State, leader: usize, to: usize) -> Option<()> {
        let Server { log, vote, role: Role::Leader { matched, mut noted }, .. } =
            state.servers[leader]
        else {
            return None;
        };
        let place = self.on_a_quorum(state.config(log), matched).min(matched[to]);
        let (entry, peer) = ((vote.0, place), state.servers[to]);
        let follows = peer.phase != Phase::Surveying && peer.vote == vote;
        (place > noted[to] && follows && state.contains(peer.log, entry)).then_some(())?;
        for id in [leader, to] {
            state.servers[id].note = state.servers[id].note.max(entry);
            noted[id] = noted[id].max(place);
        }
        state.servers[leader].role = Role::Leader { matched, noted };
        self.commit(state, log, noted);
        Some(())
    }

    fn on_a_quorum(&self, config: Config, places: [u8; MOST_SERVERS]) -> u8 {
        let holders = |place| self.ids().filter(|id| places[*id] >= place).map(|id| 1 << id).sum();
        places.into_iter().filter(|place| self.is_quorum(config, holders(*place))).fold(0, Ord::max)
    }

    fn commit(&self, state: &mut State, log: Entry, acknowledged: [u8; MOST_SERVERS]) {
        let place = self.on_a_quorum(state.config(log), acknowledged);
        let term = &mut state.terms[log.0 as usize];
        term.committed = term.committed.max(place);
    }

    fn vote(&self, state: &mut State, by: usize, candidate: usize) -> Option<()> {
        let asker = state.servers[candidate];
        let Role::Candidate { votes, stale_tickets } = asker.role else { return None };
        let grants = self.grants(state, by, asker.log);
        let voter = &mut state.servers[by];
        let quoted = stale_tickets >> by & 1 == 0;
        (quoted && grants && asker.vote >= voter.vote).then_some(())?;
        voter.vote = asker.vote;
        voter.role = Role::Follower;
        let votes = votes | 1 << by;
        state.servers[candidate].role = Role::Candidate { votes, stale_tickets };
        if self.is_quorum(state.config(asker.log), votes) {
            state.lead(candidate);
        }
        Some(())
    }

    fn append(&self, state: &mut State, leader: usize, to: usize, entries: u8) -> Option<()> {
        let sender = state.servers[leader];
        let Role::Leader { mut matched, noted } = sender.role else { return None };
        let voter = &mut state.servers[to];
        (voter.phase != Phase::Surveying && sender.vote >= voter.vote).then_some(())?;
        voter.vote = sender.vote;
        voter.role = Role::Follower;
        if entries == 0 {
            return Some(());
        }
        voter.log = voter.log.max((sender.vote.0, entries));
        voter.promised = voter.promised.max(voter.log);
        matched[to] = matched[to].max(entries);
        state.servers[leader].role = Role::Leader { matched, noted };
        if !self.notes {
            self.commit(state, sender.log, matched);
        }
        Some(())
    }

    /// Only a leader that stays takes the last step. One that leaves hands over before it.
    fn change_voters(&self, state: &mut State, leader: usize) -> Option<()> {
        let log @ (term, place) = state.servers[leader].log;
        (self.old != self.new && state.terms[term as usize].committed == place).then_some(())?;
        let majority = |set: Set| set.count_ones() / 2 + 1;
        let overlap = majority(self.old) + majority(self.new) > (self.old | self.new).count_ones();
        if self.from_the_founding && state.config(log) == Config::Old {
            self.find_witnesses(state, leader)?;
        }
        let next = match (state.config(log), self.rule) {
            (Config::Founding, _) => Config::Old,
            (Config::Old, Rule::Old | Rule::WithoutTheJointStep) if overlap => Config::New,
            (Config::Old, _) => Config::Joint,
            (Config::Joint, _) => Config::New,
            (Config::New, _) => return None,
        };
        self.is_voter(next, leader).then(|| state.write(leader, (term, place + 1), next))?;
        if self.is_quorum(next, 1 << leader) {
            state.terms[term as usize].committed = place + 1;
        }
        Some(())
    }

    /// Voters record the newcomers only now, which is the least that the leader waits for.
    fn find_witnesses(&self, state: &mut State, leader: usize) -> Option<()> {
        let Server { log, role, .. } = state.servers[leader];
        let Role::Leader { matched, .. } = role else { return None };
        let (naming, _) = state.last_change(log);
        let mut witnesses = Witnesses::default();
        for id in self.ids().filter(|id| self.is_voter(Config::Old, *id)) {
            if (log.0, matched[id]) >= naming && matched[id] > 0 {
                witnesses.logged.insert(ServerId(id as u64));
            }
            if state.contains(state.servers[id].log, naming) {
                witnesses.recorded.insert(ServerId(id as u64));
                if !matches!(self.rule, Rule::WithoutWitnesses | Rule::WithoutTheVotersFile) {
                    state.servers[id].recorded = naming;
                }
            }
        }
        let is_allowed =
            witnesses.allow(&self.voters(None, Config::Old), &members(self.new)).is_ok();
        (is_allowed || self.rule == Rule::WithoutWitnesses).then_some(())
    }

    /// The first answer of a peer's run only starts a new round.
    fn ask(&self, state: &mut State, by: usize, peer: usize) {
        let report = state.report(peer);
        let surveyor = &mut state.servers[by];
        let is_first = surveyor.met >> peer & 1 == 0;
        surveyor.met |= 1 << peer;
        if is_first && self.rule != Rule::WithoutTheSecondRound {
            surveyor.answers = Default::default();
        } else {
            surveyor.answers[peer] = Some(report);
        }
        if is_first {
            self.change_tickets(state, 1 << peer);
        }
    }

    pub(super) fn conclude(
        &self,
        state: &mut State,
        by: usize,
        reports: &[Option<Report>],
    ) -> Option<()> {
        let before = state.servers[by].phase;
        let surveys_again = !matches!(self.rule, Rule::Old | Rule::WithoutSurveyingAgain);
        (before == Phase::Surveying || (before != Phase::CaughtUp && surveys_again))
            .then_some(())?;
        let mut heard = self.heard(state, reports);
        let floor = survey::floor(&heard);
        if self.rule == Rule::WithoutHearingTheLeader {
            heard.entry(ServerId(0)).or_default();
        }
        if matches!(self.rule, Rule::Old | Rule::WithoutAnEntryOfTheLeader) {
            let caught_up = heard.values().filter(|standing| standing.caught_up);
            let elected = caught_up.filter_map(|s| s.vote).filter(|vote| vote.committed);
            let last = elected.map(|vote| LogId::new(vote.leader_id, 0)).max();
            heard
                .insert(ServerId(u64::MAX), Standing { last, chosen: last, ..Standing::default() });
        }
        if self.rule == Rule::WithoutAChosenEntryOfTheLeader {
            heard.values_mut().for_each(|standing| standing.chosen = standing.last);
        }
        survey::decide(&heard).ok()?;
        self.take_floor(&mut state.servers[by], floor);
        Some(())
    }

    pub(super) fn take_floor(&self, server: &mut Server, floor: Floor) {
        let last = modelled_entry(floor.last);
        let restores = self.notes && self.rule != Rule::WithoutRestoringTheNote;
        let note = modelled_entry(floor.chosen.filter(|_| restores));
        if let Phase::Below(first) = server.phase {
            server.phase = Phase::Below(first.min(last));
            server.note_due = server.note_due.min(note);
            return;
        }
        *server = Server { phase: Phase::Below(last), met: 0, answers: <_>::default(), ..*server };
        server.note_due = note;
        if let Some(vote) = floor.vote.filter(|_| self.rule != Rule::WithoutRestoringTheVote) {
            server.vote = server.vote.max(modelled(vote));
        }
    }

    pub(super) fn heard(&self, state: &State, reports: &[Option<Report>]) -> Heard {
        let standing = |(id, report): (u64, &Option<Report>)| {
            Some((ServerId(id), self.standing(state, (*report)?)))
        };
        (0..).zip(reports).filter_map(standing).collect()
    }

    fn standing(&self, state: &State, report: Report) -> Standing {
        let Report { vote: (term, stage), log, note, caught_up, empty, applied, recorded, reached } =
            report;
        let leadership = |term: u8| Leadership {
            term: SPACING * u64::from(term),
            node_id: ServerId(state.terms[term as usize].candidate.unwrap_or(0).into()),
        };
        let id = |(term, place): Entry| Some(LogId::new(leadership(term), place.into()));
        let vote = (term > 0).then(|| match stage {
            Stage::Fenced => fence_above(term),
            _ => consensus::Vote { leader_id: leadership(term), committed: stage == Stage::Won },
        });
        let recorded = self.voters(id(recorded).filter(|_| recorded > (0, 0)), Config::Old);
        let is_heeded = reached > (0, 0) && self.rule != Rule::WithoutTheRecordedEntry;
        let reached = id(reached).filter(|_| is_heeded);
        let standing =
            Standing { caught_up, intact: !empty, vote, recorded, reached, ..Standing::default() };
        if empty && log == (0, 0) {
            return standing;
        }
        let (change, previous) = state.last_change(log);
        let told = !applied && !matches!(self.rule, Rule::Old | Rule::WithoutThePreviousVoters);
        Standing {
            last: id(log),
            chosen: state.entries(log).find(|entry| !self.notes || *entry <= note).and_then(id),
            voters: self.voters(id(change), state.config(log)),
            previous_voters: previous.filter(|_| told).map(|config| self.voters(None, config)),
            ..standing
        }
    }

    fn voters(&self, entry: Option<LogId>, config: Config) -> Voters {
        let sets = self.sets(config).map(members).collect();
        // A newcomer is named in an entry that was committed before the change began.
        let names_it = config == Config::Old
            && !matches!(self.rule, Rule::Old | Rule::WithoutHearingTheNewcomer);
        let newcomers = members(if names_it { self.new } else { 0 });
        Voters::new(entry, Membership::new_with_defaults(sets, newcomers))
    }

    pub(super) fn change_tickets(&self, state: &mut State, of: Set) {
        for server in &mut state.servers {
            if let Role::Candidate { stale_tickets, .. } = &mut server.role
                && !matches!(self.rule, Rule::WithoutTickets | Rule::Absent)
            {
                *stale_tickets |= of;
            }
        }
    }
}

pub fn modelled_entry(entry: Option<LogId>) -> Entry {
    entry.map_or((0, 0), |id| ((id.leader_id.term / SPACING) as u8, id.index as u8))
}

pub fn modelled(vote: consensus::Vote) -> Vote {
    let stage = match (vote.leader_id.term % SPACING, vote.committed) {
        (1.., _) => Stage::Fenced,
        (_, true) => Stage::Won,
        (_, false) => Stage::Asked,
    };
    ((vote.leader_id.term / SPACING) as u8, stage)
}

pub fn fence_above(term: u8) -> consensus::Vote {
    consensus::Vote::new(SPACING * u64::from(term) + 1, ServerId(u64::MAX))
}

pub fn members(set: Set) -> BTreeSet<ServerId> {
    (0..8).filter(|id| set >> id & 1 == 1).map(ServerId).collect()
}
