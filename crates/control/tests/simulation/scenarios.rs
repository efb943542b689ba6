//! What an operator sees when one thing happens to a cluster at the peak load.

use crate::chain::BUDGET;
use crate::world::{BILLION, GB, HOUR, Layout, MINUTE, World};
use forkwood_control::{
    Capacity, Entry, Floor, Have, Heartbeat, HolderReport, Setting, Settings, Warning, deal,
};
use forkwood_trees::{BlockNumber, ServerId};
use std::collections::BTreeSet;

fn world() -> World {
    World::new(Layout::default(), 0)
}

fn first_in_use(world: &World) -> ServerId {
    *world.in_use().first().unwrap()
}

fn is_low_on_room(world: &World) -> bool {
    matches!(world.health().warnings[..], [Warning::LowOnRoom { .. }, ..])
}

#[test]
fn holders_are_packed_by_tree_and_growth_moves_nothing() {
    let mut world = world();
    assert_eq!((world.health().width, world.in_use().len()), (16, 48));
    world.run(8 * HOUR);
    assert_eq!((world.fetched(), world.refused_commits, world.most_in_a_zone()), (0, 0, 1));
    assert!(world.layers() <= 16 && world.in_use().len() > 48);
    let trees = |id| BTreeSet::from_iter(world.holders[id].disk.extents.keys().map(|it| it.tree));
    assert!(world.in_use().iter().all(|id| trees(id).len() == 1));
}

#[test]
fn twelve_copies_keep_to_holders_of_their_own_and_share_the_zones_evenly() {
    let settings = Settings { copies: 12, ..Settings::default() };
    let world = World::new(Layout { holders: 216, settings, ..Layout::default() }, 0);
    assert_eq!(world.in_use().len(), 12 * world.health().width);
    assert_eq!((world.most_in_a_zone(), world.health().extents.moving), (4, 0));
}

#[test]
fn a_state_is_not_dealt_to_holders_that_have_no_room_for_it() {
    let world = World::new(Layout { holders: 0, is_dealt: false, ..Layout::default() }, 0);
    let others = World::new(Layout::roomy(3, 1), 0);
    let small = others.holders.iter().map(|(&id, it)| (id, it.site.clone(), world.layout.capacity));
    let refusal = deal(world.map.clone(), small, &world.chain).unwrap_err();
    assert!(refusal.message.starts_with("3 holders have no room for 3 copies"));
}

#[test]
fn nothing_that_was_just_dealt_is_moved() {
    for width in [2, 5, 9, 13, 40] {
        let layout = Layout::roomy(3 * usize::from(width), width);
        let mut world = World::new(Layout { level: 22, ..layout }, 0);
        world.run(MINUTE);
        assert_eq!((width, world.fetched(), world.health().extents.moving), (width, 0, 0));
    }
}

#[test]
fn a_holder_that_is_back_within_the_deadline_fetches_nothing() {
    let mut world = world();
    world.stop(first_in_use(&world), 8 * MINUTE);
    world.run(MINUTE);
    assert_eq!(world.health().extents.short, 14);
    world.run(HOUR / 2);
    assert_eq!((world.fetched(), world.health().extents.short), (0, 0));
}

#[test]
fn a_destroyed_holder_is_made_up_for_by_one_spare_however_often_the_leader_changes() {
    let mut world = world();
    let (id, width) = (first_in_use(&world), world.health().width);
    let extents = world.holders[&id].disk.extents.len();
    assert!(world.destroy(id));
    world.run_until((11 + extents as u64) * MINUTE, |world| {
        if world.now.is_multiple_of(MINUTE) {
            world.heartbeats.take_over();
        }
        world.is_healed()
    });
    assert_eq!((world.fetched(), world.refused_commits), (extents, 0));
    assert_eq!((world.health().width, world.most_in_a_zone()), (width, 1));
}

#[test]
fn a_holder_whose_disk_hangs_is_made_up_for_though_it_answers() {
    let mut world = world();
    world.holder(first_in_use(&world)).hung_until = u64::MAX;
    world.run_until(HOUR, |world| world.is_healed());
    assert_eq!(world.refused_commits, 0);
}

#[test]
fn a_fetch_that_outlasts_the_pins_deadline_ends_and_holds_no_layer_back() {
    let mut world = World::new(Layout { fetch_ms: HOUR, ..Layout::roomy(3, 1) }, 0);
    let id = first_in_use(&world);
    *world.holder(id).disk.extents.values_mut().next().unwrap() = Have::Unusable;
    world.run_until(HOUR + MINUTE, |world| {
        assert!(world.layers() <= 16);
        world.is_healed()
    });
}

#[test]
fn with_no_spare_the_holders_of_other_copies_make_up_for_a_lost_one() {
    let mut world = World::new(Layout { zones: 1, ..Layout::roomy(4, 2) }, 0);
    let fullest = world.holders.iter().max_by_key(|(_, it)| it.disk.extents.len());
    assert!(world.destroy(*fullest.unwrap().0));
    world.run_until(2 * HOUR, |world| world.is_healed());
}

#[test]
fn every_holder_is_destroyed_in_turn() {
    let mut world = World::new(Layout::roomy(12, 4), 0);
    for id in world.in_use() {
        world.run_until(HOUR, |world| world.destroy(id));
        world.add_holders(1);
    }
    world.come_to_rest(2 * HOUR);
    assert_eq!((world.refused_commits, world.health().width, world.most_in_a_zone()), (0, 4, 1));
}

#[test]
fn a_lost_zone_causes_no_stampede_and_gets_its_share_back() {
    let mut world = World::new(Layout { holders: 90, ..Layout::default() }, 0);
    world.zone(0).into_iter().for_each(|id| world.stop(id, 2 * HOUR));
    world.run_until(2 * HOUR, |world| {
        assert!(world.holders.values().filter(|it| it.is_fetching).count() <= 4);
        world.is_healed()
    });
    assert_eq!(world.most_in_a_zone(), 2);
    world.run(2 * HOUR);
    world.come_to_rest(4 * HOUR);
    assert_eq!((world.refused_commits, world.most_in_a_zone()), (0, 1));
    assert!(world.health().width <= 17);
}

#[test]
fn a_holder_that_dies_beside_a_lost_zone_is_made_up_for_before_the_chain_halts() {
    let settings = Settings { dead_after_ms: 24 * HOUR, ..Settings::default() };
    let mut world = World::new(Layout { settings, ..Layout::default() }, 0);
    world.zone(0).into_iter().for_each(|id| world.stop(id, u64::MAX));
    world.run(HOUR);
    assert!(world.destroy(*world.in_use().last().unwrap()));
    world.run(HOUR);
    assert_eq!((world.refused_commits, world.fewest_copies(|_| true)), (0, 2));
}

#[test]
fn a_whole_base_is_spread_and_grows_tenfold_by_starting_holders() {
    let (leaves, capacity) = (30_000_000, Capacity { disk_bytes: 6 * GB, extents: 20 });
    let layout = Layout { leaves, level: 22, capacity, ..Layout::default() };
    let mut world = World::new(Layout { holders: 0, is_dealt: false, ..layout }, 0);
    world.run(HOUR);
    world.add_holders(2);
    world.run(HOUR);
    assert!(!world.map.is_spread(), "two holders are not three copies");
    world.run_until(24 * HOUR, |world| {
        if world.now.is_multiple_of(5 * MINUTE) && is_low_on_room(world) {
            world.add_holders(3);
        }
        world.chain.tip * 40_000 > 9 * leaves
    });
    world.come_to_rest(4 * HOUR);
    assert_eq!(world.refused_commits, 0);
    assert!(world.chain.servers.iter().all(|it| !it.report.has_base));
}

#[test]
fn the_warning_comes_hours_before_room_runs_out_and_new_holders_resume_the_chain() {
    let mut world = World::new(Layout { leaves: BILLION, holders: 27, ..Layout::default() }, 0);
    assert!(world.run_until(24 * HOUR, |world| is_low_on_room(world)) > 0);
    assert!(world.run_until(48 * HOUR, |world| world.refused_commits > 0) > 8 * HOUR);
    world.add_holders(15);
    let tip = world.chain.tip;
    world.run_until(2 * MINUTE, |world| world.chain.tip > tip);
    world.come_to_rest(8 * HOUR);
}

#[test]
fn a_wide_state_is_warned_of() {
    let world = World::new(Layout { leaves: 5 * BILLION, holders: 150, ..Layout::default() }, 0);
    assert_eq!(world.health().warnings, [Warning::Wide]);
}

#[test]
fn a_retiring_holder_keeps_its_extents_until_its_zone_has_them_elsewhere() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    let id = first_in_use(&world);
    world.commit(&Entry::Retire(id));
    world.run(HOUR);
    assert!(world.health().retiring[&id] > 0 && is_low_on_room(&world));
    world.add_holder(0);
    world.run_until(HOUR, |world| {
        assert!(world.fewest_copies(|_| true) >= 3);
        world.health().retiring[&id] == 0
    });
    world.run(HOUR);
    assert!(world.holders[&id].disk.extents.is_empty() && world.map.holders[&id].is_retiring);
    world.stop(id, u64::MAX);
    world.run_until(HOUR, |world| !world.map.holders.contains_key(&id));
}

#[test]
fn a_retirement_is_allowed_only_if_it_can_end() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    let id = first_in_use(&world);
    let refusal = |world: &World, id| world.situation().check_may_retire(id).unwrap_err().message;
    assert!(refusal(&world, id).contains("start another holder in zone \"0\""));
    world.add_holder(0);
    world.run(MINUTE);
    world.situation().check_may_retire(id).unwrap();
    world.commit(&Entry::Retire(id));

    let successor = *world.holders.keys().last().unwrap();
    assert!(refusal(&world, successor).contains("which are being removed"));
    assert!(world.health().stranded.is_empty());
    world.stop(successor, u64::MAX);
    world.run(HOUR);
    assert_eq!(world.health().stranded[&id], world.health().retiring[&id]);
    world.commit(&Entry::Reinstate(id));
    world.run_until(HOUR, |world| world.is_healed());
}

#[test]
fn a_holder_that_was_started_by_mistake_can_leave_a_cluster_of_whole_bases() {
    let mut world = World::new(Layout { is_dealt: false, ..Layout::roomy(1, 1) }, 0);
    world.run(HOUR);
    let id = first_in_use(&world);
    world.situation().check_may_retire(id).unwrap();
    world.commit(&Entry::Retire(id));
    world.run_until(HOUR, |world| !world.map.is_in_use());
    assert_eq!((world.health().warnings.len(), world.refused_commits), (0, 0));
}

#[test]
fn a_holder_may_not_stop_while_a_twin_is_down() {
    let mut world = World::new(Layout::roomy(4, 1), 0);
    let used = Vec::from_iter(world.in_use());
    let spare = *world.holders.keys().find(|id| !used.contains(id)).unwrap();
    world.situation().check_may_stop(used[0], &[].into()).unwrap();
    world.situation().check_may_stop(used[0], &[used[1]].into()).unwrap_err();
    world.stop(used[1], 5 * MINUTE);
    world.run(MINUTE);
    let refusal = world.situation().check_may_stop(used[0], &[].into()).unwrap_err();
    assert!(refusal.message.contains("has 1 of the 2 copies"));
    world.situation().check_may_stop(spare, &[].into()).unwrap();
}

#[test]
fn the_width_and_the_copies_follow_their_settings_while_the_chain_goes_on() {
    let mut world = World::new(Layout::roomy(36, 1), 0);
    for (copies, width) in [(3, 6), (12, 3), (3, 3), (3, 1)] {
        let fewest = usize::from(copies.min(world.map.settings.copies));
        world.commit(&Entry::Set(vec![Setting::Copies(copies), Setting::Width(width)]));
        let end = world.now + 3 * HOUR;
        world.run_until(4 * HOUR, |world| {
            assert!(world.fewest_copies(|_| true) >= fewest);
            world.now >= end
        });
        world.come_to_rest(8 * HOUR);
        let (copies, width) = (usize::from(copies), usize::from(width));
        assert_eq!((world.health().width, world.in_use().len()), (width, copies * width));
        assert_eq!((world.most_in_a_zone(), world.refused_commits), (copies / 3, 0));
    }
}

#[test]
fn a_pin_holds_the_floor_until_it_is_overdue_and_no_longer() {
    let mut world = world();
    world.chain.servers[7].pinned_until = u64::MAX;
    let pinned = world.chain.servers[7].report.pinned;
    world.run_until(HOUR, |world| world.map.floor.fold_to > pinned);
    assert!((BUDGET..BUDGET + 2).contains(&(world.chain.oldest - pinned.0)));
}

#[test]
fn holders_may_put_folds_off_only_while_the_floor_is_far_from_overdue() {
    let has_slack = |world: &World| world.situation().orders().values().any(|it| it.has_slack);
    let mut world = world();
    world.run(5 * MINUTE);
    assert!(has_slack(&world));
    world.chain.servers[7].pinned_until = u64::MAX;
    world.run_until(HOUR, |world| !has_slack(world));
    assert!(world.chain.oldest - world.map.floor.drop_to.0 <= BUDGET - 6);
}

#[test]
fn a_restore_from_a_survivor_that_lagged_finds_the_extents_where_they_have_moved() {
    let mut world = World::new(Layout { fetch_ms: 3_000, ..Layout::roomy(6, 1) }, 0);
    let survivor = (world.map.clone(), world.chain.clone());
    let first = world.in_use();
    first.iter().for_each(|&id| world.commit(&Entry::Retire(id)));
    world.run(15 * MINUTE);
    assert!(world.in_use().is_disjoint(&first));
    let folded = world.map.floor.drop_to;
    world.restore(survivor.0, survivor.1);
    world.has_builders = false;
    world.run(MINUTE / 2);
    assert!(world.map.floor.fold_to >= folded, "no fork server could use the holders' replies");
    assert_eq!(world.health().extents.short, 0);
    world.come_to_rest(2 * HOUR);
}

#[test]
fn a_restore_deletes_no_extent_that_has_folded_blocks_which_the_survivor_lacks() {
    let mut world = World::new(Layout::roomy(4, 1), 0);
    let survivor = (world.map.clone(), world.chain.clone());
    let used = Vec::from_iter(world.in_use());
    let old_disks = [used[1], used[2]].map(|id| (id, world.holders[&id].disk.clone()));
    world.run(HOUR);
    old_disks.into_iter().for_each(|(id, disk)| world.holder(id).disk = disk);
    world.restore(survivor.0, survivor.1);
    let later = world.holders[&used[0]].disk.extents.clone();
    assert!(later.values().all(|it| *it == Have::Foreign));
    world.has_builders = false;
    world.run(2 * HOUR);
    assert_eq!(world.holders[&used[0]].disk.extents, later);
    assert_eq!(world.health().extents.short, 0);
}

#[test]
fn a_restore_moves_no_extent_though_the_holders_start_minutes_apart() {
    let mut world = World::new(Layout::roomy(15, 4), 0);
    world.has_builders = false;
    let names = |world: &World| {
        let of = |it: &crate::holder::SimHolder| Vec::from_iter(it.disk.extents.keys().copied());
        Vec::from_iter(world.holders.values().map(of))
    };
    let before = names(&world);
    world.restore(world.map.clone(), world.chain.clone());
    for (id, turn) in world.in_use().into_iter().zip(0..) {
        world.stop(id, turn * MINUTE / 2);
    }
    world.come_to_rest(HOUR);
    assert_eq!((names(&world), world.health().width), (before, 4));
}

#[test]
fn holders_take_turns_at_a_chains_first_fold_and_beside_a_dead_twin() {
    let mut world = world();
    let used = Vec::from_iter(world.in_use());
    let has_slack = |world: &World| world.situation().orders()[&used[0]].has_slack;
    let young = Floor { drop_to: BlockNumber(0), ..world.map.floor };
    let floor = std::mem::replace(&mut world.map.floor, young);
    assert!(has_slack(&world));
    world.map.floor = floor;
    assert!(world.destroy(used[1]));
    world.run_until(HOUR, |world| {
        assert!(has_slack(world));
        world.is_healed()
    });
}

#[test]
fn holders_that_return_just_after_they_were_given_up_get_their_extents_back() {
    let mut world = World::new(Layout { level: 23, ..Layout::roomy(12, 4) }, 0);
    world.has_builders = false;
    let late = Vec::from_iter(world.in_use().into_iter().skip(3));
    let given_up: usize = late.iter().map(|id| world.holders[id].disk.extents.len()).sum();
    let back_at = world.now + world.map.settings.dead_after_ms + MINUTE / 2;
    late.iter().for_each(|&id| world.holder(id).hung_until = back_at);
    world.run_until(HOUR, |world| world.health().width == 1);
    world.come_to_rest(8 * HOUR);
    assert_eq!((world.health().width, world.most_in_a_zone()), (4, 1));
    assert!(world.fetched() <= given_up / 10, "{} of {given_up} were fetched", world.fetched());
}

#[test]
fn a_holder_with_the_only_later_extents_does_not_retire_though_the_leader_has_never_heard_it() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    let (id, survivor) = (first_in_use(&world), (world.map.clone(), world.chain.clone()));
    world.run(HOUR);
    world.restore(survivor.0.clone(), survivor.1);
    // They have joined under an earlier leader, and the map lists none of their extents.
    world.map.holders = survivor.0.holders;
    world.heartbeats = <_>::default();
    world.heartbeats.tick(MINUTE);
    let refusal = world.situation().check_may_retire(id).expect_err("it may retire");
    assert!(refusal.message.contains("--drop-copies"), "{refusal}");
}

#[test]
fn nor_if_it_answers_from_an_empty_mount_point() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    let (id, survivor) = (first_in_use(&world), (world.map.clone(), world.chain.clone()));
    world.run(HOUR);
    world.restore(survivor.0.clone(), survivor.1);
    world.map.holders = survivor.0.holders;
    world.heartbeats = <_>::default();
    world.heartbeats.tick(MINUTE);
    let report = HolderReport {
        site: world.map.holders[&id].site.clone(),
        version: world.map.version,
        capacity: Capacity { disk_bytes: 1 << 40, extents: 1000 },
        stalled_ms: 0,
        is_draining: false,
        extents: <_>::default(),
    };
    world.heartbeats.hear(id, Heartbeat { fork_server: None, holder: Some(report) });
    let refusal = world.situation().check_may_retire(id).expect_err("it may retire");
    assert!(refusal.message.contains("--drop-copies"), "{refusal}");
}
