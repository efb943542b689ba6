//! A report that is below the floor does not mean that its server needs nothing more.

use crate::chain::BUDGET;
use crate::world::{HOUR, Layout, MINUTE, World};

#[test]
fn a_new_leader_waits_for_silent_servers_of_which_it_has_only_old_reports() {
    for is_holder in [false, true] {
        let mut world = World::new(Layout::roomy(3, 1), 0);
        let old = world.heartbeats.clone();
        world.run(2 * MINUTE);
        match is_holder {
            true => world.stop(*world.in_use().first().unwrap(), 4 * MINUTE),
            false => world.chain.servers[7].down_until = world.now + 4 * MINUTE,
        }
        let before = world.map.floor;
        world.heartbeats = old;
        world.heartbeats.take_over();
        world.run(3 * MINUTE);
        assert_eq!(world.map.floor.drop_to, before.drop_to);
        assert!(is_holder || world.map.floor.fold_to == before.fold_to);
        world.come_to_rest(HOUR);
        assert_eq!(world.fetched(), 0);
    }
}

#[test]
fn the_floor_passes_a_servers_later_pins_only_as_each_is_overdue() {
    let mut world = World::new(Layout::roomy(3, 1), 0);
    world.chain.servers[7].pinned_until = u64::MAX;
    let pinned = world.chain.servers[7].report.pinned;
    world.run_until(HOUR, |world| world.chain.oldest + 2 > pinned.0 + BUDGET);
    world.chain.servers[7].down_until = world.now + 2 * MINUTE;
    world.run(MINUTE);
    assert!(world.map.floor.fold_to > pinned);
    assert!(world.chain.oldest - world.map.floor.fold_to.0 >= BUDGET - 1);
}

#[test]
fn a_migration_waits_for_a_pin_that_is_older_than_its_first_floor_until_that_is_overdue() {
    let layout = Layout { holders: 0, is_dealt: false, fetch_ms: 1, ..Layout::roomy(3, 1) };
    let mut world = World::new(layout, 0);
    let server = &mut world.chain.servers[7];
    (server.report.has_base, server.applies) = (false, false);
    // It keeps up with the chain, but never lets go of its pin.
    server.report.synced.0 = u64::MAX;
    world.run(MINUTE);
    world.add_holders(3);
    world.run(5 * MINUTE);
    assert_eq!((world.health().extents.short, world.map.is_spread()), (0, false));
    world.run_until(10 * MINUTE, |world| world.map.is_spread());
}
