//! Nothing counts on a copy that will not stay.

use crate::world::{HOUR, Layout, MINUTE, World};
use forkwood_control::{Entry, Have, Setting};
use forkwood_trees::ServerId;

/// The first of the three holders has the copy that stays when there is to be only one.
fn three_holders() -> (World, [ServerId; 3]) {
    let world = World::new(Layout::roomy(3, 1), 0);
    let mut holdings = world.map.extents.values().next().unwrap().clone();
    holdings.sort_by_key(|it| it.copy);
    (world, [0, 1, 2].map(|at| holdings[at].holder))
}

fn replace(world: &mut World, id: ServerId) {
    world.add_holder(world.holders[&id].site.zone.parse().unwrap());
    world.commit(&Entry::Retire(id));
}

#[test]
fn a_removed_holder_that_returns_gets_no_extent_until_it_is_reinstated() {
    let mut world = World::new(Layout::roomy(6, 2), 0);
    let id = *world.in_use().first().unwrap();
    world.commit(&Entry::GiveUp(id));
    world.run_until(2 * HOUR, |world| !world.map.counts_on(id));
    world.stop(id, HOUR);
    world.run(2 * HOUR);
    assert!(!world.in_use().contains(&id) && !world.map.counts_on(id));
    world.commit(&Entry::Reinstate(id));
    world.run_until(HOUR, |world| world.in_use().contains(&id));
}

#[test]
fn the_only_copy_is_not_left_on_a_holder_that_is_given_up() {
    let (mut world, [gone, ..]) = three_holders();
    world.commit(&Entry::GiveUp(gone));
    world.run(MINUTE);
    let extents = world.health().extents;
    world.heartbeats.take_over();
    world.commit(&Entry::Set(vec![Setting::Copies(1)]));
    world.run_until(2 * HOUR, |world| {
        assert!(world.fewest_copies(|id| id != gone) > 0);
        world.is_healed()
    });
    assert_eq!(extents.short, extents.total);
}

#[test]
fn nor_on_one_that_is_drained() {
    let (mut world, [drained, ..]) = three_holders();
    world.holder(drained).is_draining = true;
    world.commit(&Entry::Set(vec![Setting::Copies(1)]));
    world.run(5 * MINUTE);
    assert!(world.fewest_copies(|id| id != drained) > 0);
    world.holder(drained).is_draining = false;
    world.run_until(HOUR, |world| world.is_healed());
}

#[test]
fn no_layer_goes_on_the_word_of_a_holder_that_is_given_up() {
    let (mut world, [gone, down, _]) = three_holders();
    world.commit(&Entry::GiveUp(gone));
    world.stop(down, 2 * HOUR);
    world.run(HOUR);
    assert_eq!(world.fewest_copies(|id| id != gone), 2);
}

#[test]
fn copies_that_share_a_zone_are_short_until_the_zones_that_are_named_have_room() {
    let (mut world, ids) = three_holders();
    for id in ids {
        world.holder(id).capacity.extents = world.map.extents.len() as u32;
    }
    (0..3).for_each(|_| world.add_holder(0));
    world.run(MINUTE);
    let warnings =
        |world: &World| Vec::from_iter(world.health().warnings.iter().map(|it| it.to_string()));
    assert!(warnings(&world).concat().contains(r#"the zones ["1", "2"] lack room"#));
    world.run_until(8 * HOUR, |world| world.health().extents.short > 0);
    assert_eq!(world.most_in_a_zone(), 3);
    (1..3).for_each(|zone| world.add_holder(zone));
    world.come_to_rest(8 * HOUR);
    assert_eq!((world.most_in_a_zone(), warnings(&world)), (1, Vec::new()));
}

#[test]
fn a_holder_may_not_stop_while_a_twin_cannot_fold() {
    let (mut world, [id, stuck, _]) = three_holders();
    world.holder(stuck).hung_until = u64::MAX;
    world.run(2 * MINUTE);
    let refusal = world.situation().check_may_stop(id, &[].into()).unwrap_err();
    assert!(refusal.message.contains("has 1 of the 2 copies"));
    world.situation().check_may_stop(stuck, &[].into()).unwrap();
}

#[test]
fn a_removal_ends_though_the_leaver_can_delete_nothing() {
    let (mut world, [id, ..]) = three_holders();
    world.holder(id).hung_until = u64::MAX;
    replace(&mut world, id);
    world.run_until(2 * HOUR, |world| !world.map.counts_on(id));
    assert_eq!(world.fewest_copies(|other| other != id), 3);
    world.come_to_rest(HOUR);
}

#[test]
fn a_copy_stays_until_a_majority_of_the_voters_knows_of_its_successor() {
    let (mut world, [id, ..]) = three_holders();
    let extents = world.holders[&id].disk.extents.len();
    world.has_builders = false;
    world.chain.servers[..3].iter_mut().for_each(|it| it.applies = false);
    replace(&mut world, id);
    world.run(2 * HOUR);
    assert_eq!(
        (world.fewest_copies(|_| true), world.holders[&id].disk.extents.len()),
        (4, extents)
    );
    world.chain.servers[0].applies = true;
    world.run_until(MINUTE, |world| !world.map.counts_on(id));
}

#[test]
fn a_removal_ends_beside_a_drained_twin() {
    let (mut world, [id, twin, _]) = three_holders();
    world.holder(twin).is_draining = true;
    replace(&mut world, id);
    world.run_until(2 * HOUR, |world| !world.map.counts_on(id));
}

#[test]
fn whole_bases_are_not_given_up_for_copies_that_all_lie_in_one_zone() {
    let mut world = World::new(Layout { is_dealt: false, ..Layout::roomy(0, 1) }, 0);
    (0..3).for_each(|_| world.add_holder(0));
    world.run(2 * HOUR);
    assert!(world.chain.servers.iter().all(|it| it.report.has_base), "one zone has every copy");
    (1..3).for_each(|zone| world.add_holder(zone));
    world.come_to_rest(4 * HOUR);
    assert!(world.chain.servers.iter().all(|it| !it.report.has_base));
    assert_eq!(world.refused_commits, 0);
}

#[test]
fn nor_while_a_server_lacks_the_layers_that_would_take_their_place() {
    let mut world = World::new(Layout { is_dealt: false, ..Layout::roomy(0, 1) }, 0);
    world.chain.servers[1].report.lacks_layers = true;
    world.add_holders(3);
    world.run(2 * HOUR);
    assert!(!world.map.is_spread() && world.map.floor.drop_to.0 > 0);
    world.chain.servers[1].report.lacks_layers = false;
    world.run_until(HOUR, |world| world.map.is_spread());
}

#[test]
fn a_drained_spare_is_the_last_choice_as_a_successor() {
    let (mut world, [id, ..]) = three_holders();
    let zone = world.holders[&id].site.zone.parse().unwrap();
    let [drained, other] = [(); 2].map(|()| {
        world.add_holder(zone);
        *world.holders.keys().last().unwrap()
    });
    world.holder(drained).is_draining = true;
    world.run(MINUTE);
    world.commit(&Entry::Retire(id));
    world.run_until(2 * HOUR, |world| !world.map.counts_on(id));
    assert!(world.in_use().contains(&other) && !world.in_use().contains(&drained));
}

#[test]
fn a_restored_cluster_keeps_an_empty_holder_until_the_others_have_every_copy() {
    let (mut world, [id, ..]) = three_holders();
    world.restore(world.map.clone(), world.chain.clone());
    world.holder(id).disk = <_>::default();
    world.run(MINUTE);
    assert!(world.map.is_unassigned());
    let refusal = world.situation().check_may_retire(id).expect_err("it may retire");
    let zone = world.holders[&id].site.zone.parse().unwrap();
    world.add_holder(zone);
    world.run(MINUTE);
    // Whichever of the two gets the extents, the other is the one that may have had them.
    let (spare, mut removed) = (*world.holders.keys().last().unwrap(), None);
    world.run_until(4 * HOUR, |world| {
        let may_go = |id: &ServerId| {
            world.situation().check_may_retire(*id).is_ok() && !world.in_use().contains(id)
        };
        removed = [id, spare].into_iter().find(may_go);
        removed.is_some()
    });
    assert_eq!(world.fewest_copies(|other| Some(other) != removed), 3);
    assert!(refusal.message.contains("has yet to assign"), "{refusal}");
}

#[test]
fn or_one_that_its_new_leader_has_yet_to_hear() {
    let (mut world, [id, ..]) = three_holders();
    let holders = world.map.holders.clone();
    world.restore(world.map.clone(), world.chain.clone());
    world.map.holders = holders;
    world.stop(id, HOUR);
    world.run(MINUTE);
    assert!(world.map.is_unassigned());
    let refusal = world.situation().check_may_retire(id).expect_err("it may retire");
    assert!(refusal.message.contains("has yet to assign"), "{refusal}");
}

fn lack(world: &World, id: ServerId) -> Option<String> {
    world.situation().dues()[&id].lack(&world.holders[&id].disk.extents)
}

/// Fails if the holder is ready before every extent has its copies again.
fn is_ready_only_once_healed(world: &mut World, id: ServerId) {
    assert!(lack(world, id).is_some_and(|it| it.contains("in its place")));
    world.run_until(4 * HOUR, |world| lack(world, id).is_none());
    assert_eq!(world.fewest_copies(|_| true), 3);
    world.come_to_rest(4 * HOUR);
}

#[test]
fn a_holder_that_returns_without_its_extents_is_not_ready_until_its_successor_has_them() {
    for (has_builders, is_emptied) in [(true, true), (false, true), (true, false)] {
        let (mut world, [id, ..]) = three_holders();
        world.has_builders = has_builders;
        world.add_holder(world.holders[&id].site.zone.parse().unwrap());
        world.holder(id).down_until = u64::MAX;
        let has_a_seat = |world: &World| {
            world.map.all_holdings().any(|(_, it)| it.holder == id && it.copy.is_some())
        };
        world.run_until(HOUR, |world| !has_a_seat(world));
        world.run(2 * MINUTE);
        if is_emptied {
            world.holder(id).disk = <_>::default();
        }
        world.holder(id).crash();
        world.holder(id).down_until = 0;
        // By then the map has taken in its reports, and only the map can remember.
        world.run(MINUTE);
        is_ready_only_once_healed(&mut world, id);
    }
}

#[test]
fn nor_is_one_whose_extents_are_of_another_chain() {
    let (mut world, [id, ..]) = three_holders();
    world.holder(id).disk.extents.values_mut().for_each(|have| *have = Have::Foreign);
    world.run(HOUR);
    assert!(lack(&world, id).is_some());
    world.add_holder(world.holders[&id].site.zone.parse().unwrap());
    world.run_until(4 * HOUR, |world| lack(world, id).is_none());
    assert_eq!(world.fewest_copies(|_| true), 3);
}

#[test]
fn the_floor_does_not_wait_for_a_batch_while_a_voter_lacks_its_layers() {
    let (mut world, _) = three_holders();
    world.run_until(HOUR, |world| world.chain.oldest == world.map.floor.fold_to.0 + 2);
    world.has_builders = false;
    world.chain.servers[1].report.lacks_layers = true;
    world.run_until(MINUTE, |world| world.layers() == 0);
}

#[test]
fn a_holder_that_is_relieved_of_what_it_could_not_fetch_waits_too_and_a_spare_does_not() {
    let (mut world, [id, ..]) = three_holders();
    world.add_holder(world.holders[&id].site.zone.parse().unwrap());
    world.add_holder(world.holders[&id].site.zone.parse().unwrap());
    world.holder(id).disk.extents.clear();
    world.holder(id).hung_until = u64::MAX;
    world.run_until(HOUR, |world| {
        assert!(lack(world, id).is_some());
        world.map.all_holdings().all(|(_, it)| it.holder != id || it.copy.is_none())
    });
    world.run(MINUTE);
    let spare = world.holders.keys().find(|it| world.map.extents_of(**it).next().is_none());
    assert_eq!(lack(&world, *spare.unwrap()), None);
    assert!(lack(&world, id).is_some_and(|it| it.contains("in its place")));
    world.run_until(4 * HOUR, |world| lack(world, id).is_none());
    assert_eq!(world.fewest_copies(|_| true), 3);
}

#[test]
fn a_holder_whose_extents_are_of_another_chain_may_stop_whatever_the_map_still_lists() {
    let (mut world, [id, second, third]) = three_holders();
    let others = [second, third].into();
    world.situation().check_may_stop(id, &others).unwrap_err();
    world.holder(id).disk.extents.values_mut().for_each(|have| *have = Have::Foreign);
    world.run(HOUR);
    assert!(world.situation().map.extents_of(id).next().is_some());
    world.situation().check_may_stop(id, &others).unwrap();
}
