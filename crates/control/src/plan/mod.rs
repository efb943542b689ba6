//! The planner: from what the leader knows to the next entry of the log.

mod floor;
mod moves;
mod placement;
mod releases;
mod stages;

pub(crate) use moves::unplaceable;

use crate::chain::Chain;
use crate::entry::{Change, Entry};
use crate::heartbeat::{Capacity, Heartbeat, Heartbeats, HolderReport};
use crate::map::{Map, Site, Stage, Version};
use crate::situation::Situation;
use forkwood_trees::{Code, Result, ServerId};
use std::{borrow::Cow, collections::BTreeSet};

/// Each decides on the map as the ones before it left it. So the floor never counts on a holding
/// that the same entry releases.
const RULES: [fn(Situation) -> Vec<Change>; 6] = [
    stages::inheritance,
    stages::holders,
    stages::strays,
    stages::holdings,
    floor::raise,
    moves::assign,
];

impl Situation<'_> {
    /// What the leader should log now, if anything. It is meant to be called once a second.
    pub fn plan(self) -> Option<Entry> {
        if !self.heartbeats.is_complete() {
            return None;
        }
        let (mut map, mut changes) = (Cow::Borrowed(self.map), Vec::new());
        for rule in RULES {
            for change in rule(Situation { map: &map, ..self }) {
                if changes.is_empty() {
                    map.to_mut().begin_entry(self.chain.oldest());
                }
                map.to_mut().change(&change);
                changes.push(change);
            }
        }
        (!changes.is_empty()).then_some(Entry::Plan { version: self.map.version, changes })
    }
}

/// The zones in which a further holder would let the planner share some extent's copies more evenly.
pub(crate) fn zones_without_room(now: Situation) -> BTreeSet<String> {
    let wanted = now.wanted_extents();
    let placement = placement::Placement::new(now, &wanted);
    let zones = wanted.iter().flat_map(|&extent| placement.zones_without_room(extent));
    BTreeSet::from_iter(zones).into_iter().map(String::from).collect()
}

/// Fills a [`Map::new`] for a cluster that is founded spread, so that each of these holders can be
/// seeded with its extents. The same arguments give the same map on every host.
pub fn deal(
    mut map: Map,
    holders: impl IntoIterator<Item = (ServerId, Site, Capacity)>,
    chain: &dyn Chain,
) -> Result<Map> {
    let mut heartbeats = Heartbeats::default();
    map.begin_entry(chain.oldest());
    for (id, site, capacity) in holders {
        map.change(&Change::Join(id, site.clone()));
        let (version, extents) = (Version::default(), Default::default());
        let report =
            HolderReport { site, version, capacity, stalled_ms: 0, is_draining: false, extents };
        heartbeats.hear(id, Heartbeat { fork_server: None, holder: Some(report) });
    }
    let wanted = Situation { map: &map, heartbeats: &heartbeats, chain }.wanted_extents().len();
    // Whatever the planner would move later is moved now, while that costs nothing.
    loop {
        let changes = moves::seed(Situation { map: &map, heartbeats: &heartbeats, chain });
        if changes.is_empty() {
            break;
        }
        changes.iter().for_each(|change| map.change(change));
        map.extents.values_mut().for_each(|all| all.retain(|holding| holding.copy.is_some()));
    }
    let copies = map.settings.copies;
    if map.all_holdings().count() < wanted * usize::from(copies) {
        return Err(Code::InvalidArgument.because(format!(
            "{} holders have no room for {copies} copies of {wanted} extents",
            map.holders.len()
        )));
    }
    map.extents.values_mut().flatten().for_each(|holding| holding.stage = Stage::Serving);
    map.floor.quorum = floor::majority(copies.into()) as u8;
    Ok(map)
}
