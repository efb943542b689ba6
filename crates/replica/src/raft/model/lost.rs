//! The steps of `admin lost`, and its tests. The named servers take every step that others do, so
//! they may never have stopped, or may return with any disk.

use super::{
    Cluster, REMEMBERS, Rule, SAFE, append, crashes,
    state::{Declaration, MOST_SERVERS, Phase, Report, Role, Stage, State},
    steps::{Step, fence_above, members, modelled, modelled_entry},
};
use crate::raft::survey;

impl Cluster {
    fn naming(self, lost: &[u8]) -> Self {
        Self { lost: lost.iter().map(|id| 1 << id).sum(), ..self }
    }

    fn survivors(&self) -> impl Iterator<Item = usize> {
        self.ids().filter(|id| self.lost >> id & 1 == 0)
    }

    pub(super) fn list_steps_of_a_declaration(&self, state: &State, steps: &mut Vec<Step>) {
        let waits = |id: usize| state.servers[id].phase != Phase::CaughtUp;
        let Some(declaration) = state.declaration else {
            return steps
                .extend((self.lost != 0 && self.survivors().any(waits)).then_some(Step::Declare));
        };
        for server in self.ids().filter(|id| declaration.bound >> id & 1 == 1) {
            steps.extend([Step::Fence { server }, Step::Answer { server }]);
            steps.extend(self.notes.then_some(Step::Cut { server }));
            steps.extend(waits(server).then_some(Step::Resume { server }));
        }
    }

    /// The first answers are one step. Slower ones could only make the fence higher.
    pub(super) fn declare(&self, state: &mut State) -> Option<()> {
        (self.can_spare(state, self.lost) || self.rule == Rule::WithoutASoundMajority)
            .then_some(())?;
        let mut first = [None; MOST_SERVERS];
        self.survivors().for_each(|id| first[id] = Some(state.report(id)));
        let fence = survey::fence(&self.heard(state, &first), &members(self.lost), 0).ok()?;
        let answers = if self.rule == Rule::WithoutLaterAnswers { first } else { <_>::default() };
        let bound = self.survivors().map(|id| 1 << id).sum();
        let mut fence = modelled(fence);
        if self.notes {
            // Its entry needs a term of its own.
            fence = (fence.0 + 1, Stage::Asked);
            let term = state.terms.get_mut(fence.0 as usize)?;
            term.candidate.replace(u8::MAX).is_none().then_some(())?;
        }
        state.declaration = Some(Declaration { fence, bound, fenced: 0, answers });
        if self.fences_at_once {
            self.survivors().try_for_each(|id| self.fence(state, id))?;
            self.survivors().try_for_each(|id| self.answer(state, id))?;
        }
        Some(())
    }

    pub(super) fn fence(&self, state: &mut State, id: usize) -> Option<()> {
        let Declaration { fence, fenced, .. } = state.declaration?;
        (fenced >> id & 1 == 0).then_some(())?;
        let server = &mut state.servers[id];
        let is_spared = match self.rule {
            Rule::WithoutTheFence => true,
            Rule::WithoutFencingTheCaughtUp => server.phase == Phase::CaughtUp,
            _ => false,
        };
        if server.vote < fence && !is_spared {
            (server.vote, server.role) = (fence, Role::Follower);
        }
        if self.rule != Rule::WithoutTicketsAtTheFence {
            self.change_tickets(state, 1 << id);
        }
        let (report, declaration) = (state.report(id), state.declaration.as_mut()?);
        declaration.fenced |= 1 << id;
        if self.rule == Rule::WithoutWaitingForAllFences {
            declaration.answers[id] = Some(report);
        }
        Some(())
    }

    fn are_all_fenced(&self, declaration: &Declaration) -> bool {
        self.survivors().all(|id| declaration.fenced >> id & 1 == 1)
    }

    pub(super) fn answer(&self, state: &mut State, id: usize) -> Option<()> {
        let (report, declaration) = (state.report(id), state.declaration.as_mut()?);
        let is_asked = self.are_all_fenced(declaration) && declaration.answers[id].is_none();
        is_asked.then(|| declaration.answers[id] = Some(report))
    }

    pub(super) fn cut(&self, state: &mut State, id: usize) -> Option<()> {
        let Declaration { fence, answers, .. } = state.declaration?;
        self.survivors().all(|id| answers[id].is_some()).then_some(())?;
        let kept = modelled_entry(Some(survey::last_kept(&self.heard(state, &answers))?));
        let own = state.servers[id];
        (own.vote == fence && state.contains(own.log, kept)).then_some(())?;
        state.terms[fence.0 as usize].base = Some(kept);
        state.write(id, (fence.0, 1), state.config(kept));
        state.servers[id].vote = (fence.0, Stage::Fenced);
        Some(())
    }

    pub(super) fn resume(&self, state: &mut State, id: usize) -> Option<()> {
        let Declaration { fence, answers, .. } =
            state.declaration.filter(|it| self.are_all_fenced(it))?;
        self.survivors().all(|id| answers[id].is_some()).then_some(())?;
        // A flawed rule's answers must get past the real one.
        let fence = fence_above(if self.rule == Rule::Whole && !self.notes { fence.0 } else { 0 });
        let voted = |report: Report| Report { vote: report.vote.max((1, Stage::Asked)), ..report };
        let heard = self.heard(state, &answers.map(|answer| answer.map(voted)));
        let mut floor = survey::decide_without(&heard, &members(self.lost), fence).ok()?;
        if self.notes {
            let mut after = [None; MOST_SERVERS];
            for id in self.survivors() {
                (state.declaration?.bound >> id & 1 == 1).then_some(())?;
                self.cut(state, id);
                after[id] = Some(state.report(id));
            }
            floor = survey::floor(&self.heard(state, &after));
        }
        self.take_floor(&mut state.servers[id], floor);
        state.has_resumed = true;
        Some(())
    }

    /// Its answers would only tell apart states that are otherwise the same.
    pub(super) fn forget_a_spent_declaration(&self, state: &mut State) {
        let Some(Declaration { bound, answers, .. }) = state.declaration else { return };
        let is_bound = |id: usize| bound >> id & 1 == 1;
        let waits = |id| is_bound(id) && state.servers[id].phase != Phase::CaughtUp;
        let can_end = self.survivors().all(|id| is_bound(id) || answers[id].is_some());
        if !can_end || !self.survivors().any(waits) {
            state.declaration = Some(Declaration::default());
        }
    }

    /// Whether a command that is given now, and not refused, lets the rest elect one of them.
    pub(super) fn can_resume(&self, state: &State) -> bool {
        let mut state = state.clone();
        if self.lost == 0 || (Self { fences_at_once: true, ..*self }).declare(&mut state).is_none()
        {
            return true;
        }
        for id in self.survivors() {
            if state.servers[id].phase != Phase::CaughtUp {
                self.resume(&mut state, id);
            }
        }
        state.note_catching_up();
        self.has_a_winner(&state, !self.lost)
    }
}

const fn fence(server: usize) -> Step {
    Step::Fence { server }
}

const fn emptied(server: usize) -> Step {
    Step::Restart { server, vote: (0, Stage::Asked), log: (0, 0), empty: true }
}

/// Of five voters. The leader counts a copy of its entry that the second has lost.
const COPY_FORGOTTEN: &[&[Step]] = &[&[append(0, 1, 1), emptied(1), Step::Declare]];
const LEADER_FENCED: &[&[Step]] = &[COPY_FORGOTTEN[0], &[fence(1), fence(2), fence(3), fence(4)]];
/// Of five voters. A candidate, in a term above the fence, counts a vote that the third has forgotten.
const VOTE_FORGOTTEN: &[&[Step]] = &[
    &[Step::Campaign { by: 1, term: 3 }, Step::Vote { by: 2, candidate: 1 }],
    &[emptied(2), Step::Declare, fence(0), fence(2), fence(3), fence(4)],
];

#[test]
fn three_voters_lose_nothing_whichever_is_named() {
    for named in [0, 1] {
        Cluster::of(3, 2, crashes(2)).naming(&[named]).holds();
    }
}

#[test]
fn the_cut_drops_nothing_that_was_committed() {
    let three = Cluster { notes: true, ..Cluster::of(3, 3, crashes(1)) };
    for named in [0, 1] {
        three.naming(&[named]).holds();
        Cluster { terms: 1, crashes: crashes(2), ..three }.naming(&[named]).holds();
    }
    let once = Cluster { terms: 1, fences_at_once: true, ..three };
    once.changing_to(&[0, 1]).naming(&[2]).holds();
    once.changing_to(&[0, 1, 3]).naming(&[0]).holds();
    Cluster { crashes: 2, ..once }.naming(&[0]).with(Rule::WithoutRestoringTheNote).breaks(SAFE);
}

/// Of five voters. The first leader counts a note that the second voter has lost, and the last leads.
const NOTE_FORGOTTEN: &[&[Step]] = &[
    &[append(0, 1, 1), append(0, 2, 1), append(0, 4, 1), Step::Note { leader: 0, to: 1 }],
    &super::elect(4, [1, 3]),
    &[emptied(1)],
];

#[test]
fn a_leader_vouches_for_a_forgotten_note_only_with_a_chosen_entry_of_its_own() {
    let five =
        Cluster { notes: true, fences_at_once: true, crashing: 0b10, ..Cluster::of(5, 2, 2) };
    let five = five.naming(&[0, 2]).after(NOTE_FORGOTTEN);
    five.holds();
    five.with(Rule::WithoutAChosenEntryOfTheLeader).breaks(SAFE);
}

#[test]
fn a_named_leader_of_five_must_be_fenced_off() {
    let five = Cluster::of(5, 2, 1).naming(&[0]).after(LEADER_FENCED);
    five.holds();
    five.with(Rule::WithoutTheFence).breaks(SAFE);
    five.with(Rule::WithoutFencingTheCaughtUp).breaks(REMEMBERS);
}

#[test]
fn a_named_candidate_must_not_finish_its_election() {
    let five = Cluster::of(5, 3, 1).naming(&[1]).after(VOTE_FORGOTTEN);
    five.holds();
    five.with(Rule::WithoutTicketsAtTheFence).breaks(SAFE);
}

#[test]
#[ignore = "it takes minutes"]
fn five_voters_lose_nothing_whenever_their_leader_is_named() {
    Cluster { crashing: 0b111, ..Cluster::of(5, 1, 2) }.naming(&[0]).holds();
    Cluster::of(5, 2, 1).naming(&[0]).after(COPY_FORGOTTEN).holds();
}

#[test]
fn a_fenced_voter_may_forget_the_fence() {
    let five = Cluster { crashing: 0b111, ..Cluster::of(5, 1, crashes(2)) };
    five.naming(&[0, 4]).holds();
    let five = five.naming(&[0]).after(COPY_FORGOTTEN);
    five.holds();
    five.with(Rule::WithoutLaterAnswers).breaks(REMEMBERS);
    five.with(Rule::WithoutWaitingForAllFences).breaks(REMEMBERS);
}

fn any_member_may_be_named(three: Cluster) {
    three.changing_to(&[0, 1]).naming(&[2]).holds();
    for named in 0..4 {
        three.changing_to(&[0, 1, 3]).naming(&[named]).holds();
    }
    for named in [0, 1, 3] {
        three.changing_to(&[0, 1, 2, 3]).naming(&[named]).holds();
    }
}

#[test]
fn any_member_may_be_named_while_the_voters_change() {
    any_member_may_be_named(Cluster::of(3, 1, crashes(1)));
}

#[test]
#[ignore = "it takes minutes"]
fn any_member_may_be_named_while_the_voters_and_the_leader_change() {
    any_member_may_be_named(Cluster { fences_at_once: true, ..Cluster::of(3, 2, 1) });
}

#[test]
fn the_command_must_not_outlive_a_run() {
    Cluster::of(3, 2, 2).naming(&[0]).with(Rule::WithoutBindingTheRuns).breaks(REMEMBERS);
}

/// No rule can tell that disk from a sound one, so the operator must know.
#[test]
fn an_old_disk_beside_a_named_voter_is_a_lost_majority_of_three() {
    Cluster::of(3, 2, 1).naming(&[0]).with(Rule::WithoutASoundMajority).breaks(SAFE);
}
