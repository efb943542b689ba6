//! Each rule by itself.

use crate::world::{PATIENCE_S, State, World};
use forkwood_control::{Custody, Fate};
use forkwood_trees::{ProposalId, ServerId};

fn unknown_from(server: u64) -> ProposalId {
    ProposalId::new(ServerId(server), u128::MAX)
}

#[test]
fn a_cluster_that_uses_no_proposals_logs_nothing() {
    let mut world = World::default();
    (1..=3).for_each(|server| world.start(server));
    world.stop(3);
    world.pass(60);
    assert_eq!(world.custody, Custody::default());
}

#[test]
fn copies_on_54_servers_cost_one_entry_and_three_are_asked() {
    let (mut world, all) = (World::of(54), Vec::from_iter(1..=54));
    let before = world.custody.version();
    let ids = [(); 5].map(|()| world.publish(&all));
    assert_eq!(world.asked(ids[0]), [1, 2, 3]);
    world.pass(10);
    assert_eq!((world.custody.version() - before, world.asked(ids[0])), (1, vec![1, 2, 3]));

    let called = world.custody.called();
    world.settled.extend(ids);
    world.pass(10);
    assert_eq!((world.custody.version() - before, world.custody.ids().count()), (2, 0));
    assert_eq!(world.custody.called(), called, "a commit is no loss");
}

#[test]
fn a_silent_server_casts_doubt_only_on_what_it_may_have() {
    let mut world = World::of(6);
    world.server(2).state = State::CutOff;
    world.pass(5);
    assert_eq!(world.fate(unknown_from(1)), Some(Fate::Absent));
    assert_eq!(world.fate(unknown_from(2)), Some(Fate::Awaits(ServerId(2))));
}

#[test]
fn the_last_keeper_is_waited_for_whoever_leads_and_the_proposal_then_given_up() {
    let mut world = World::of(6);
    let id = world.publish(&[1, 5]);
    world.pass(2);
    world.server(1).kept.clear();
    world.server(5).state = State::CutOff;
    world.elect();
    world.pass(PATIENCE_S - 2);
    assert_eq!(world.fate(id), Some(Fate::Awaits(ServerId(5))));
    world.pass(3);
    assert!(world.settled.contains(&id));
    assert_eq!((world.fate(id), world.custody.ids().count()), (Some(Fate::Lost), 0));
}

#[test]
fn a_copy_is_found_though_its_home_forgets_the_proposal_before_it_is_listed() {
    let forgettings: [fn(&mut World); 4] = [
        |world| world.server(1).kept.clear(),
        |world| world.start(1),
        |world| world.stop(1),
        |world| _ = world.members.remove(&ServerId(1)),
    ];
    for forget in forgettings {
        let mut world = World::of(6);
        let id = world.publish(&[1, 5]);
        world.server(5).state = State::CutOff;
        forget(&mut world);
        for _ in 0..PATIENCE_S - 2 {
            assert!(matches!(world.fate(id), Some(Fate::Undecided | Fate::Awaits(_))));
            world.pass(1);
        }
        world.server(5).state = State::Well;
        world.pass(1);
        assert_eq!(world.fate(id), None);
    }
}

#[test]
fn a_roll_call_finds_the_copy_that_was_made_as_the_last_keeper_dropped_its_own() {
    let mut world = World::of(6);
    let id = world.publish(&[1]);
    world.pass(2);
    world.copy(id, 5);
    world.server(1).kept.clear();
    world.server(5).state = State::CutOff;
    world.pass(5);
    world.server(5).state = State::Well;
    world.pass(1);
    assert_eq!((world.fate(id), world.settled.len()), (None, 0));
}

#[test]
fn a_keeper_that_answers_replaces_a_silent_one() {
    let mut world = World::of(6);
    let id = world.publish(&[1, 2, 3, 6]);
    world.pass(1);
    (1..=3).for_each(|server| world.server(server).state = State::CutOff);
    world.pass(5);
    assert_eq!(world.fate(id), None);
}

#[test]
fn a_full_table_loses_nothing_and_lists_the_rest_once_it_has_room() {
    let mut world = World::of(6);
    let flood = Vec::from_iter((0..Custody::CAPACITY).map(|_| world.publish(&[2])));
    world.pass(1);
    let id = world.publish(&[1, 5]);
    world.start(1);
    world.pass(3);
    assert_eq!(world.custody.ids().count(), Custody::CAPACITY);
    assert_eq!([world.fate(id), world.fate(unknown_from(1))], [None, Some(Fate::Lost)]);
    world.server(5).state = State::CutOff;
    assert_eq!(world.fate(id), Some(Fate::Awaits(ServerId(5))));
    world.server(5).state = State::Well;
    world.settled.extend(flood);
    world.pass(2);
    assert_eq!([world.fate(id), world.fate(unknown_from(1))], [None, Some(Fate::Absent)]);
}
