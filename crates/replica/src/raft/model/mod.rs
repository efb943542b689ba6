//! Checks the catch-up rule against every order of elections, appends, changes of voters and disk
//! losses, in small clusters. The model calls the real [`super::survey::decide`] and
//! [`super::Witnesses::allow`].
//!
//! A request and its reply are one step; what goes stale is a candidate's or a leader's tally, and
//! the answers that a surveyor has gathered.

mod lost;
mod state;
mod steps;

use state::{Config, Phase, Set, State};
use stateright::{Checker, HasDiscoveries, Model, Property};
use steps::Step;

const SAFE: &str = "every leader has every entry that was committed in an earlier term";
const REMEMBERS: &str = "a caught-up voter has every committed entry that it ever acknowledged";
const LIVE: &str = "once all servers are up and hear each other, one of them can be elected";
const RESUMES: &str = "after an `admin lost` that is not refused, one of the rest can be elected";
const IS_DECLARED: &str = "`admin lost` ends a wait";
const RECOVERS: &str = "a voter that lost its disk catches up";
const CHANGES: &str = "the change of voters is committed";

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Whole,
    /// Plain Raft: a voter trusts its disk.
    Absent,
    /// Version 0.1.0: no joint step where majorities overlap, only the newest voters, one survey.
    Old,
    WithoutRestoringTheVote,
    WithoutHearingTheLeader,
    WithoutAnEntryOfTheLeader,
    WithoutHearingTheNewcomer,
    WithoutTickets,
    WithoutTheSecondRound,
    WithoutTheJointStep,
    WithoutThePreviousVoters,
    WithoutSurveyingAgain,
    /// Version 0.2.0: no voters file, and any change that a majority can commit.
    WithoutWitnesses,
    /// Also the whole rule, on machines whose voters file goes back in time with their data.
    WithoutTheVotersFile,
    /// Version 0.4.0: a survey ignores how far the voters files say that the log had got.
    WithoutTheRecordedEntry,
    /// The voters that are called lost only count as empty.
    WithoutTheFence,
    WithoutFencingTheCaughtUp,
    WithoutLaterAnswers,
    /// A server's answer counts once it has synced the fence itself.
    WithoutWaitingForAllFences,
    WithoutTicketsAtTheFence,
    WithoutBindingTheRuns,
    WithoutRestoringTheNote,
    WithoutAChosenEntryOfTheLeader,
    /// The whole rule, and an operator who names a voter though others have old disks.
    WithoutASoundMajority,
}

/// What a server that stops leaves in its voters file.
#[derive(Clone, Copy, PartialEq)]
enum Stops {
    /// No entry, which is the least that a crash leaves.
    Sudden,
    /// The newest committed entry in its log, which is the most.
    Clean,
    /// What it has committed as a leader, which is the least that a clean stop leaves. Any number
    /// of data directories may then go back.
    CleanOnAnyDisks,
}

#[derive(Clone, Copy)]
struct Cluster {
    /// The founding voters.
    old: Set,
    /// Any leader may change the voters to these.
    new: Set,
    /// Whether the search starts before the newcomers are named, so that an old disk may lack them.
    /// Then the voters that have left may all lose their disks too.
    from_the_founding: bool,
    terms: u8,
    crashes: u8,
    stops: Stops,
    /// The servers that may restart.
    crashing: Set,
    /// The servers that survey one peer at a time. For the others a survey is one step.
    stepwise: Set,
    /// Whether a server can get the entry that removes it. Servers withhold it, but a log from an
    /// earlier version may have it.
    tells_leavers: bool,
    /// Whether a commit has its second round, and a fence its cut. Otherwise every entry counts as
    /// chosen, as those of earlier releases do, and the search is far smaller.
    notes: bool,
    /// An operator may say once, at any time, that these are lost.
    lost: Set,
    /// Whether all its fences and answers are one step, where the search would be too large.
    fences_at_once: bool,
    /// The search starts after these, where it would otherwise be too large.
    opening: &'static [&'static [Step]],
    rule: Rule,
}

impl Cluster {
    fn of(voters: u8, terms: u8, crashes: u8) -> Self {
        let old = (1 << voters) - 1;
        let (crashing, stepwise, opening, rule) = (Set::MAX, 0, &[], Rule::Whole);
        Self {
            old,
            new: old,
            from_the_founding: false,
            terms,
            crashes,
            stops: Stops::Sudden,
            crashing,
            stepwise,
            tells_leavers: false,
            notes: false,
            lost: 0,
            fences_at_once: false,
            opening,
            rule,
        }
    }

    fn changing_to(self, voters: &[u8]) -> Self {
        Self { new: voters.iter().map(|id| 1 << id).sum(), ..self }
    }

    fn founded_and_changing_to(self, voters: &[u8]) -> Self {
        Self { from_the_founding: true, ..self.changing_to(voters) }
    }

    fn with_only_founders_crashing(self) -> Self {
        Self { crashing: self.old, ..self }
    }

    fn after(self, opening: &'static [&'static [Step]]) -> Self {
        Self { opening, ..self }
    }

    fn with(self, rule: Rule) -> Self {
        Self { rule, ..self }
    }

    fn ids(&self) -> std::ops::Range<usize> {
        0..(self.old | self.new).ilog2() as usize + 1
    }

    fn sets(&self, config: Config) -> impl Iterator<Item = Set> {
        let old = (config != Config::New).then_some(self.old);
        old.into_iter().chain(matches!(config, Config::Joint | Config::New).then_some(self.new))
    }

    fn is_quorum(&self, config: Config, servers: Set) -> bool {
        self.sets(config).all(|set| (set & servers).count_ones() > set.count_ones() / 2)
    }

    fn is_voter(&self, config: Config, id: usize) -> bool {
        self.sets(config).any(|set| set >> id & 1 == 1)
    }

    /// Lets every server survey all the others, and then looks for a candidate that would win.
    fn can_elect(&self, state: &State) -> bool {
        let mut state = state.clone();
        for by in self.ids() {
            let all = self.ids().map(|id| Some(state.report(id))).collect::<Vec<_>>();
            self.conclude(&mut state, by, &all);
            state.note_catching_up();
        }
        self.has_a_winner(&state, Set::MAX)
            || self.stops == Stops::CleanOnAnyDisks && !self.can_spare(&state, 0)
    }

    fn has_a_winner(&self, state: &State, among: Set) -> bool {
        let ids = || self.ids().filter(|id| among >> id & 1 == 1);
        ids().any(|candidate| {
            let log = state.servers[candidate].log;
            let phase = state.servers[candidate].phase;
            let grants = ids().filter(|id| self.grants(state, *id, log));
            phase == Phase::CaughtUp
                && self.is_voter(state.config(log), candidate)
                && self.is_quorum(state.config(log), grants.map(|id| 1 << id).sum())
        })
    }

    fn run(self, until: HasDiscoveries) -> impl Checker<Self> {
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
        let checked = self.checker().threads(threads).finish_when(until).spawn_bfs().join();
        println!("{} states", checked.unique_state_count());
        checked
    }

    fn holds(self) {
        self.run(HasDiscoveries::AnyFailures).assert_properties();
    }

    fn breaks(self, property: &'static str) {
        self.run(HasDiscoveries::AllOf([property].into())).assert_any_discovery(property);
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let config = if self.from_the_founding { Config::Founding } else { Config::Old };
        let first = State::after_first_election(self.ids().end, config);
        let mut steps = self.opening.iter().copied().flatten();
        vec![
            steps
                .try_fold(first, |state, step| self.next_state(&state, *step))
                .expect("it is legal"),
        ]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.list_steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        self.take(&mut next, step)?;
        next.note_catching_up();
        self.forget_a_spent_declaration(&mut next);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let changes = |cluster: &Self, state: &State| {
            cluster.old == cluster.new || state.config(state.committed()) == Config::New
        };
        vec![
            Property::always(SAFE, |it: &Self, state: &State| {
                state.leaders_are_complete(it.stops != Stops::CleanOnAnyDisks)
            }),
            Property::always(REMEMBERS, |_, state: &State| state.caught_up_voters_remember()),
            Property::always(LIVE, Self::can_elect),
            Property::always(RESUMES, Self::can_resume),
            Property::sometimes(IS_DECLARED, |it: &Self, state: &State| {
                it.lost == 0 || state.has_resumed
            }),
            Property::sometimes(RECOVERS, |_, state: &State| state.has_recovered),
            Property::sometimes(CHANGES, changes),
        ]
    }
}

/// Set `FORKWOOD_DEEP_MODEL` to check with one more crash, which takes minutes.
fn crashes(usually: u8) -> u8 {
    usually + u8::from(std::env::var_os("FORKWOOD_DEEP_MODEL").is_some())
}

const fn append(leader: usize, to: usize, entries: u8) -> Step {
    Step::Append { leader, to, entries }
}

const fn elect(candidate: usize, voters: [usize; 2]) -> [Step; 3] {
    [
        Step::Campaign { by: candidate, term: 2 },
        Step::Vote { by: voters[0], candidate },
        Step::Vote { by: voters[1], candidate },
    ]
}

const CHANGE: Step = Step::ChangeVoters { leader: 0 };
/// Of four voters. Only the leader has the first step of the change.
const CHANGE_BEGUN: &[Step] = &[append(0, 1, 1), append(0, 2, 1), append(0, 3, 1), CHANGE];
/// Only the leader has the last step.
const JOINT_STEP_DONE: &[Step] = &[append(0, 1, 2), append(0, 2, 2), append(0, 3, 2), CHANGE];
const LEAVER_ELECTED: &[&[Step]] = &[CHANGE_BEGUN, JOINT_STEP_DONE, &elect(3, [1, 2])];
/// Of three voters, of which the third hears nothing. The change is committed.
const TWO_REPLACED: &[&[Step]] = &[
    &[append(0, 1, 1), CHANGE, append(0, 1, 2), CHANGE],
    &[append(0, 1, 3), append(0, 3, 3), CHANGE, append(0, 3, 4)],
];
/// Of two voters. The change is committed.
const GROWN_TO_FIVE: &[&[Step]] = &[
    &[append(0, 1, 1), CHANGE, append(0, 1, 2), CHANGE],
    &[append(0, 1, 3), append(0, 2, 3), CHANGE],
    &[append(0, 2, 4), append(0, 3, 4)],
];
/// Of five voters. The first leader counts the second's copy of its entry.
const HOLDER_ELECTED: &[&[Step]] = &[&[append(0, 4, 1)], &elect(4, [2, 3]), &[append(4, 3, 0)]];

#[test]
fn three_voters_lose_nothing_even_if_all_restart() {
    Cluster::of(3, 2, crashes(3)).holds();
    Cluster::of(3, 3, crashes(1)).holds();
}

#[test]
fn after_clean_stops_no_number_of_old_data_directories_loses_a_block() {
    for (voters, terms, restarts) in [(2, 2, 2), (3, 1, 3), (3, 2, 3)] {
        let any = Cluster { stops: Stops::CleanOnAnyDisks, ..Cluster::of(voters, terms, restarts) };
        any.holds();
        any.with(Rule::WithoutTheRecordedEntry).breaks(REMEMBERS);
    }
}

#[test]
fn the_recorded_entry_never_stops_a_sound_majority() {
    let three = Cluster { stops: Stops::Clean, ..Cluster::of(3, 2, crashes(2)) };
    three.holds();
    Cluster { lost: 1, ..three }.holds();
}

#[test]
fn five_voters_lose_nothing() {
    Cluster::of(5, 2, crashes(1)).holds();
}

#[test]
fn a_survey_may_take_its_time() {
    Cluster { stepwise: 0b111, ..Cluster::of(3, 2, crashes(1)) }.holds();
    Cluster { stepwise: 0b10, ..Cluster::of(5, 1, crashes(2)) }.holds();
}

#[test]
fn nothing_is_lost_while_a_voter_is_removed() {
    Cluster::of(3, 2, crashes(2)).changing_to(&[0, 1]).holds();
    Cluster::of(3, 2, crashes(2)).changing_to(&[1, 2]).holds();
}

#[test]
fn nothing_is_lost_while_a_voter_is_added() {
    Cluster::of(3, 2, crashes(1)).changing_to(&[0, 1, 2, 3]).holds();
}

#[test]
fn nothing_is_lost_while_a_voter_is_replaced() {
    Cluster::of(3, 2, crashes(1)).changing_to(&[0, 1, 3]).holds();
}

#[test]
fn one_or_two_voters_lose_nothing() {
    Cluster::of(2, 3, crashes(3)).holds();
    Cluster::of(1, 2, crashes(2)).founded_and_changing_to(&[0, 1]).holds();
    Cluster::of(2, 2, crashes(2)).founded_and_changing_to(&[1]).holds();
    Cluster::of(2, 2, crashes(1)).founded_and_changing_to(&[0, 1, 2]).holds();
}

#[test]
fn a_lone_voter_that_has_become_one_of_three_loses_nothing() {
    let growth = Cluster::of(1, 2, crashes(1)).founded_and_changing_to(&[0, 1, 2]);
    growth.holds();
    growth.with(Rule::WithoutWitnesses).breaks(SAFE);
    growth.with(Rule::WithoutTheVotersFile).breaks(SAFE);
}

#[test]
fn two_voters_that_have_become_two_of_five_forget_nothing() {
    let growth = Cluster::of(2, 1, crashes(2)).founded_and_changing_to(&[0, 1, 2, 3, 4]);
    let growth = growth.with_only_founders_crashing().after(GROWN_TO_FIVE);
    growth.holds();
    growth.with(Rule::WithoutWitnesses).breaks(REMEMBERS);
}

#[test]
fn a_replaced_voter_may_return_with_any_disk_even_if_no_voters_file_lasts() {
    let replacement = Cluster::of(3, 1, crashes(2)).founded_and_changing_to(&[0, 1, 3]);
    let replacement = replacement.with_only_founders_crashing();
    replacement.holds();
    replacement.with(Rule::WithoutTheVotersFile).holds();
    replacement.with(Rule::WithoutWitnesses).breaks(REMEMBERS);
}

#[test]
fn two_replaced_voters_may_return_beside_an_old_disk() {
    let replacement = Cluster::of(3, 1, crashes(2)).founded_and_changing_to(&[0, 3, 4]);
    let replacement = replacement.with_only_founders_crashing().after(TWO_REPLACED);
    replacement.holds();
    replacement.with(Rule::WithoutWitnesses).breaks(REMEMBERS);
}

/// A leaver that alone had the last step would refuse every shorter log, and could not campaign.
#[test]
fn a_leader_may_lose_its_disk_while_one_of_two_voters_is_replaced() {
    let replacement = Cluster::of(2, 2, crashes(2)).changing_to(&[0, 2]);
    replacement.holds();
    Cluster { tells_leavers: true, ..replacement }.breaks(LIVE);
}

#[test]
fn nothing_is_lost_if_a_leaver_has_the_entry_that_removes_it() {
    let told = Cluster { tells_leavers: true, ..Cluster::of(3, 2, crashes(1)) };
    told.changing_to(&[0, 1]).holds();
    told.changing_to(&[0, 1, 3]).holds();
}

#[test]
fn without_the_rule_a_block_is_lost() {
    Cluster::of(3, 2, 1).with(Rule::Absent).breaks(SAFE);
}

#[test]
fn the_old_rule_loses_a_block_while_the_voters_change() {
    Cluster::of(3, 2, 1).changing_to(&[0, 1]).with(Rule::Old).breaks(SAFE);
    let replacement = Cluster::of(4, 2, 1).changing_to(&[0, 1, 3, 4]).after(&[CHANGE_BEGUN]);
    replacement.with(Rule::Old).breaks(SAFE);
}

#[test]
fn the_old_rule_elects_no_one_after_an_uncommitted_entry_vanishes() {
    Cluster::of(3, 2, 2).with(Rule::Old).breaks(LIVE);
}

#[test]
fn each_clause_is_needed() {
    Cluster::of(3, 2, 1).with(Rule::WithoutRestoringTheVote).breaks(SAFE);
    Cluster::of(5, 2, 1).with(Rule::WithoutHearingTheLeader).breaks(SAFE);
    Cluster::of(5, 2, 1).with(Rule::WithoutTickets).breaks(SAFE);
    Cluster::of(5, 2, 1).with(Rule::WithoutAnEntryOfTheLeader).breaks(REMEMBERS);
    Cluster::of(3, 2, 2).with(Rule::WithoutSurveyingAgain).breaks(LIVE);
    let slow = Cluster { stepwise: 0b10, ..Cluster::of(5, 1, 2) };
    slow.with(Rule::WithoutTheSecondRound).breaks(REMEMBERS);
}

#[test]
fn each_clause_about_changes_is_needed() {
    let removal = Cluster::of(4, 2, 1).changing_to(&[0, 1, 2]);
    removal.with(Rule::WithoutTheJointStep).breaks(SAFE);
    let addition = Cluster::of(3, 2, 1).changing_to(&[0, 1, 2, 3]);
    addition.with(Rule::WithoutHearingTheNewcomer).breaks(REMEMBERS);
}

#[test]
fn a_voter_that_is_being_removed_may_be_elected() {
    let removal = Cluster::of(4, 3, 1).changing_to(&[0, 1, 2]).after(LEAVER_ELECTED);
    removal.holds();
    removal.with(Rule::WithoutThePreviousVoters).breaks(SAFE);
}

#[test]
#[ignore = "it takes minutes"]
fn the_old_rule_loses_a_block_when_a_new_leader_of_five_forgets() {
    Cluster::of(5, 3, 1).after(HOLDER_ELECTED).with(Rule::Old).breaks(SAFE);
}

#[test]
#[ignore = "it takes minutes"]
fn nothing_is_lost_while_one_of_four_voters_is_removed_or_replaced() {
    Cluster::of(4, 2, crashes(1)).changing_to(&[0, 1, 2]).holds();
    Cluster::of(4, 2, crashes(1)).changing_to(&[0, 1, 3, 4]).after(&[CHANGE_BEGUN]).holds();
}

#[test]
#[ignore = "it takes minutes"]
fn nothing_is_lost_when_a_new_leader_of_five_forgets() {
    Cluster::of(5, 3, 1).after(HOLDER_ELECTED).holds();
}

#[test]
#[ignore = "it takes minutes"]
fn nothing_is_lost_when_two_of_five_forget_after_an_election() {
    Cluster::of(5, 2, 2).after(HOLDER_ELECTED).holds();
}
