use super::*;
use forkwood_trees::BlockNumber;
use openraft::{BasicNode, Membership};
use std::collections::BTreeMap;

const COST: Cost = Cost { entry_bytes: 20, layer_bytes: 40 };
const PLENTY: u64 = 1 << 40;

/// Server 1 leads servers 1 to 3, and applies each entry at once.
struct Leader {
    intake: Intake,
    logged: u64,
    voters: Voters,
    reports: HashMap<ServerId, Report>,
}

impl Leader {
    fn new() -> Self {
        let intake = Intake::new(Leadership { term: 1, node_id: ServerId(1) }, 1, &[]);
        let mut leader =
            Self { intake, logged: 1, voters: voters(&[&[1, 2, 3]]), reports: [].into() };
        (1..=3).for_each(|id| leader.hear(id, 1, PLENTY));
        leader
    }

    fn hear(&mut self, id: u64, applied: u64, for_blocks: u64) {
        let room = Room { for_blocks, for_log: 0, reserved_for: PLENTY, applied };
        self.reports.insert(ServerId(id), Report { applied, can_write: true, room });
    }

    fn offer_on(&mut self, base: u64) -> Result<(), Refusal> {
        let block = (BlockNumber(base).into(), COST);
        let end = self.intake.take(block, self.logged, &self.voters, &self.reports)?;
        self.logged += 1;
        end.set(self.logged).unwrap();
        self.hear(1, self.logged, PLENTY);
        Ok(())
    }

    fn offer(&mut self) -> Result<(), Refusal> {
        self.offer_on(self.logged)
    }

    fn blocks_until_refused(&mut self) -> usize {
        (0..100).take_while(|_| self.offer().is_ok()).count()
    }

    /// Server 3 applies nothing, while server 2 keeps up.
    fn leave_behind(&mut self, blocks: usize) {
        for _ in 0..blocks {
            self.offer().unwrap();
            self.hear(2, self.logged, PLENTY);
        }
    }
}

fn voters(sets: &[&[u64]]) -> Voters {
    let sets = Vec::from_iter(sets.iter().map(|set| BTreeSet::from_iter(ids(set))));
    let nodes = BTreeMap::from_iter(sets.iter().flatten().map(|id| (*id, BasicNode::default())));
    Voters::new(None, Membership::new(sets, nodes).unwrap())
}

fn ids(ids: &[u64]) -> Vec<ServerId> {
    ids.iter().copied().map(ServerId).collect()
}

#[test]
fn a_majority_is_never_more_than_eight_blocks_behind() {
    let mut leader = Leader::new();
    assert_eq!(leader.blocks_until_refused(), 8);
    assert_eq!(leader.offer(), Err(Refusal::Behind(ids(&[2, 3]))));
    leader.hear(3, 4, PLENTY);
    assert_eq!(leader.blocks_until_refused(), 3);
}

#[test]
fn a_change_of_voters_needs_both_majorities() {
    let mut leader = Leader::new();
    leader.leave_behind(20);
    leader.voters = voters(&[&[1, 2, 3], &[2, 3]]);
    assert_eq!(leader.offer(), Err(Refusal::Behind(ids(&[3]))));
}

#[test]
fn commits_that_race_are_one_block_unless_a_rewind_parts_them() {
    let mut leader = Leader::new();
    (0..MOST_RIVALS).for_each(|_| leader.offer_on(0).unwrap());
    assert_eq!(leader.offer_on(0), Err(Refusal::Behind(ids(&[2, 3]))));
    assert_eq!(leader.intake.blocks_after(1), Some(1));
    for _ in 0..7 {
        leader.intake.note_rewind();
        leader.offer_on(0).unwrap();
    }
    leader.intake.note_rewind();
    assert_eq!(leader.offer_on(0), Err(Refusal::Behind(ids(&[2, 3]))));
}

#[test]
fn a_voter_that_is_behind_what_the_leader_remembers_is_not_close() {
    let mut leader = Leader::new();
    for _ in 0..2 * MOST_REMEMBERED {
        leader.offer_on(0).unwrap();
        leader.hear(2, leader.logged, PLENTY);
    }
    leader.reports.remove(&ServerId(2));
    assert_eq!(leader.offer(), Err(Refusal::Behind(ids(&[3]))));
}

#[test]
fn a_voter_that_is_needed_when_far_behind_sets_the_pace_and_gains() {
    let mut leader = Leader::new();
    leader.leave_behind(2000);
    leader.reports.remove(&ServerId(2));
    for applied in (3..100).step_by(2) {
        leader.hear(3, applied - 1, PLENTY);
        assert_eq!(leader.blocks_until_refused(), 0);
        leader.hear(3, applied, PLENTY);
        assert_eq!(leader.blocks_until_refused(), 1);
    }
}

#[test]
fn one_that_gains_from_afar_does_not_let_the_last_close_one_fall_behind() {
    let mut leader = Leader::new();
    leader.leave_behind(50);
    assert_eq!(leader.blocks_until_refused(), 8);
    leader.hear(3, 20, PLENTY);
    assert_eq!(leader.offer(), Err(Refusal::Behind(ids(&[2]))));
    leader.reports.get_mut(&ServerId(2)).unwrap().can_write = false;
    assert_eq!(leader.offer(), Ok(()));
}

#[test]
fn a_voter_that_copies_a_state_goes_on_counting() {
    let mut leader = Leader::new();
    leader.reports.remove(&ServerId(2));
    leader.hear(3, 0, COST.bytes());
    assert_eq!(leader.blocks_until_refused(), 100);
}

#[test]
fn room_is_not_given_twice_even_by_the_next_leader() {
    let mut leader = Leader::new();
    (2..=3).for_each(|id| leader.hear(id, 1, 3 * COST.bytes()));
    assert_eq!(leader.blocks_until_refused(), 3);
    leader.intake = Intake::new(leader.intake.leader, leader.logged, &[COST.entry_bytes; 3]);
    assert_eq!(leader.offer(), Err(Refusal::Behind(ids(&[2, 3]))));
    (2..=3).for_each(|id| leader.hear(id, 4, COST.bytes() - 1));
    assert_eq!(leader.offer(), Err(Refusal::NoRoom(ids(&[2, 3]))));
}

#[test]
fn silence_is_not_room_and_a_full_minority_is_no_matter() {
    let mut leader = Leader::new();
    leader.hear(3, 1, 0);
    assert_eq!(leader.offer(), Ok(()));
    leader.reports.remove(&ServerId(2));
    assert_eq!(leader.offer(), Err(Refusal::NoRoom(ids(&[3]))));
    leader.reports.remove(&ServerId(3));
    assert_eq!(leader.offer(), Err(Refusal::Unheard));
}

#[test]
fn late_commits_of_earlier_races_are_no_blocks() {
    let mut leader = Leader::new();
    (0..20).for_each(|turn| leader.offer_on(turn % 2).unwrap());
    assert_eq!(leader.intake.blocks_after(1), Some(2));
}

#[test]
fn a_voter_that_is_far_behind_needs_room_for_its_entries_and_only_the_newest_layers() {
    let mut leader = Leader::new();
    leader.leave_behind(500);
    leader.reports.remove(&ServerId(2));
    let needed = 499 * COST.entry_bytes + (MOST_LAYERS_OWED + 1) * 2 * COST.layer_bytes;
    leader.hear(3, 3, needed - 1);
    assert_eq!(leader.offer(), Err(Refusal::Behind(ids(&[3]))));
    leader.hear(3, 3, needed);
    assert_eq!(leader.offer(), Ok(()));
}

#[test]
fn a_majority_has_reserved_room_for_every_block_that_it_has_yet_to_apply() {
    let mut leader = Leader::new();
    let one = COST.bytes_to_apply();
    leader.reports.values_mut().for_each(|report| report.room.reserved_for = 2 * one);
    assert_eq!(leader.blocks_until_refused(), 2);
    let asked = leader.intake.to_reserve(COST, &leader.reports);
    assert_eq!([1, 2, 3].map(|id| asked[&ServerId(id)]), [one, 3 * one, 3 * one]);
    leader.reports.get_mut(&ServerId(3)).unwrap().room.reserved_for = 3 * one;
    assert_eq!(leader.blocks_until_refused(), 1);
}
