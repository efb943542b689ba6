//! A state grows at the peak load.

use crate::world::{BILLION, GB, HOUR, Layout, MINUTE, World};
use forkwood_control::{Capacity, Chain, Entry, Settings};
use forkwood_trees::{LeafIndex, TreeId};

#[test]
fn the_hours_of_room_end_when_an_extent_has_nowhere_to_go() {
    for (disk_gb, extents, holders) in [(24, 28, 27), (24, 9, 30), (120, 90, 6)] {
        let capacity = Capacity { disk_bytes: disk_gb * GB, extents };
        let layout = Layout { leaves: BILLION, holders, capacity, ..Layout::default() };
        let mut world = World::new(layout, 0);
        world.run(HOUR);
        let told = u64::from(world.health().hours_of_room.unwrap()) * HOUR;
        let lacks_a_place = |world: &mut World| {
            let (level, tip) = (world.map.level, world.chain.tip());
            let sizes = (0..).zip(world.chain.sizes(tip));
            let last = |(tree, size): (u8, u64)| {
                let leaf = LeafIndex(size + level.leaves() * 49 / 100);
                level.extent_of(TreeId(tree), leaf)
            };
            sizes.map(last).any(|extent| world.map.holdings(extent).len() < 3)
        };
        let lasted = world.run_until(100 * HOUR, lacks_a_place);
        println!("{layout:?}: told {} h, lasted {} h", told / HOUR, lasted / HOUR);
        assert!(told <= lasted + HOUR && 3 * told >= 2 * lasted, "{told} {lasted} {layout:?}");
        assert!(world.health().hours_of_room <= Some(1));
    }
}

#[test]
fn a_state_that_has_not_grown_for_an_hour_has_no_forecast() {
    let mut world = World::new(Layout::default(), 0);
    assert!(world.health().hours_of_room.is_some());
    world.has_builders = false;
    world.run(HOUR + 11 * MINUTE);
    assert_eq!(world.health().hours_of_room, None);
}

#[test]
fn small_holders_are_replaced_by_large_ones_with_no_setting_changed() {
    for at_once in [48, 3, 1] {
        let settings = Settings { width: 16, ..Settings::default() };
        let mut world = World::new(Layout { holders: 48, settings, ..Layout::default() }, 0);
        let small = Vec::from_iter(world.holders.keys().copied());
        let (hours, holdings) = (world.health().hours_of_room, world.map.all_holdings().count());
        world.layout.capacity = Capacity { disk_bytes: 240 * GB, extents: 112 };
        world.add_holders(9);
        world.run(MINUTE);
        assert!(world.health().hours_of_room > hours.map(|it| it + 72));
        for leaving in small.chunks(at_once) {
            leaving.iter().for_each(|&id| world.commit(&Entry::Retire(id)));
            world.run_until(8 * HOUR, |world| leaving.iter().all(|&id| !world.map.counts_on(id)));
        }
        world.run(HOUR);
        let (health, fetched) = (world.health(), world.fetched());
        println!("{at_once} at once: {fetched} fetches for {holdings} copies of extents");
        assert_eq!((health.width, health.extents.short, world.refused_commits), (3, 0, 0));
        assert_eq!(health.warnings, []);
        assert!(2 * fetched < 3 * holdings, "{at_once} at once: {fetched} for {holdings}");
    }
}
