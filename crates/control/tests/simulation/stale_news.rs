//! Messages that come late, at the moments where that could cost a copy.

use crate::world::{HOUR, Layout, MINUTE, STEP, World};
use forkwood_control::{Chain, Entry, Have, Setting, Stage};
use forkwood_trees::{ExtentId, ServerId};

/// Three copies have become two, and the third holder has yet to hear that it is to release.
fn about_to_release() -> (World, ServerId, ExtentId) {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    world.has_builders = false;
    lower_copies(&mut world, 2);
    plan(&mut world);
    let leaving = world.map.all_holdings().find(|(_, it)| it.stage == Stage::Leaving);
    let (extent, id) = leaving.map(|(extent, it)| (extent, it.holder)).unwrap();
    (world, id, extent)
}

/// The voters and the holders that stay say so, and the leader has yet to act on that.
fn lower_copies(world: &mut World, copies: u8) {
    world.commit(&Entry::Set(vec![Setting::Copies(copies)]));
    for (id, orders) in world.situation().orders() {
        world.holder(id).take(orders);
        let heartbeat = world.heartbeat(id);
        world.heartbeats.hear(id, heartbeat);
    }
    world.chain.servers.iter_mut().for_each(|it| it.report.routed = world.map.version);
    for id in world.chain.fork_servers() {
        world.heartbeats.hear(id, world.heartbeat(id));
    }
}

/// Lets the leader decide all that it can with no further news.
fn plan(world: &mut World) {
    while let Some(entry) = world.situation().plan() {
        world.commit(&entry);
    }
}

#[test]
fn a_plan_does_nothing_after_another_entry() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    lower_copies(&mut world, 1);
    let release = world.situation().plan().unwrap();
    world.commit(&Entry::Set(vec![Setting::Copies(3)]));
    let before = world.map.clone();
    world.commit(&release);
    assert_eq!(world.map, before);
}

#[test]
fn a_copy_does_not_count_while_an_order_to_release_it_may_still_be_obeyed() {
    let (mut world, id, _) = about_to_release();
    let release = world.situation().orders()[&id].clone();
    world.commit(&Entry::Set(vec![Setting::Copies(3)]));
    plan(&mut world);
    let extents = world.health().extents;
    assert_eq!(extents.short, extents.total);

    world.run(MINUTE);
    assert_eq!(world.health().extents.short, 0);
    world.holder(id).take(release);
    assert_eq!((world.fewest_copies(|_| true), world.fetched()), (3, 0));
}

#[test]
fn a_release_is_withdrawn_when_another_copy_is_lost() {
    let (mut world, id, extent) = about_to_release();
    let other = *world.holders.keys().find(|&&it| it != id).unwrap();
    world.holder(other).disk.extents.insert(extent, Have::Unusable);
    world.heartbeats.hear(other, world.heartbeat(other));
    plan(&mut world);
    assert!(!world.situation().orders()[&id].release.contains(&extent));
}

#[test]
fn a_restored_cluster_repeats_no_release() {
    let (mut world, id, _) = about_to_release();
    world.restore(world.map.clone(), world.chain.clone());
    assert!(world.situation().orders().get(&id).is_none_or(|it| it.release.is_empty()));
}

#[test]
fn a_new_leader_releases_nothing_on_what_the_last_one_heard() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    lower_copies(&mut world, 2);
    world.heartbeats.take_over();
    world.in_use().into_iter().for_each(|id| world.stop(id, HOUR));
    for _ in 0..MINUTE / STEP {
        world.step();
        assert!(world.map.all_holdings().all(|(_, it)| it.stage == Stage::Serving));
    }
}

#[test]
fn the_floor_does_not_count_on_a_copy_that_the_same_entry_releases() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    let first = world.map.all_holdings().next().unwrap().1.holder;
    world.holder(first).slow_until = u64::MAX;
    world.run_until(HOUR, |world| world.layers() >= crate::chain::BUDGET);
    world.holder(first).hung_until = u64::MAX;
    world.chain.commit(None);
    lower_copies(&mut world, 1);
    plan(&mut world);
    assert!(world.map.all_holdings().any(|(_, it)| it.stage == Stage::Leaving));
    assert_eq!(world.fewest_copies(|id| id == first), 1);
}

#[test]
fn the_floor_waits_for_a_majority_of_the_voters_however_overdue_it_is() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    let synced = world.chain.oldest;
    (0..1000).for_each(|_| _ = world.chain.commit(None));
    world.chain.servers[2..].iter_mut().for_each(|it| it.hung_until = u64::MAX);
    world.chain.step(world.now, &world.map);
    [1, 2].map(ServerId).into_iter().for_each(|id| world.heartbeats.hear(id, world.heartbeat(id)));
    plan(&mut world);
    assert!(world.map.floor.fold_to.0 <= synced);
}
