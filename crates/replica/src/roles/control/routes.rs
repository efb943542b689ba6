//! The order in which a fork server turns to the holders.

use crate::schema::position::Position;
use forkwood_control::Stage;
use forkwood_store::Route;
use forkwood_trees::ServerId;
use std::collections::{BTreeMap, BTreeSet};

/// The fork servers are dealt to the copies in turn.
pub fn own_copy(me: ServerId, position: &Position) -> usize {
    let place = position.fork_servers().position(|id| id == me).unwrap_or(0);
    place % usize::from(position.map.settings.copies)
}

/// Each fork server asks its own copy first.
pub fn of(me: ServerId, position: &Position, silent: &BTreeSet<ServerId>) -> Vec<Route> {
    let copies = usize::from(position.map.settings.copies);
    let own = own_copy(me, position);
    let mut routes = BTreeMap::new();
    for (&extent, holdings) in &position.map.extents {
        // A damaged copy still answers for most of its leaves.
        let is_served = holdings.iter().any(|it| it.stage == Stage::Serving);
        for holding in holdings.iter().filter(|it| it.stage == Stage::Serving || !is_served) {
            let (holder, is_silent) = (holding.holder, silent.contains(&holding.holder));
            let blank = (copies, Route { holder, extents: Vec::new(), is_silent });
            let (turn, route) = routes.entry(holder).or_insert(blank);
            route.extents.push(extent);
            if let Some(copy) = holding.copy {
                *turn = (*turn).min((usize::from(copy.0) + copies - own) % copies);
            }
        }
    }
    let mut routes = Vec::from_iter(routes.into_values());
    routes.sort_by_key(|(turn, _)| *turn);
    routes.into_iter().map(|(_, route)| route).collect()
}
