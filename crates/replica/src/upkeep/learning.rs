//! Asks peers who the members are.

use crate::{
    peer::{Lane, Request},
    state::{node::Node, roster::Roster},
};
use forkwood_trees::ServerId;
use futures::future::join_all;
use std::time::Duration;

const ROSTER_TIMEOUT: Duration = Duration::from_secs(1);

/// Only the store knows the followers, so a server whose store is not open must ask for them.
pub async fn learn_members(node: &Node, from: impl IntoIterator<Item = ServerId>) {
    let ask = |id| node.links.call::<Roster>(id, Lane::Control, &Request::Roster, ROSTER_TIMEOUT);
    let rosters = join_all(from.into_iter().map(ask)).await;
    rosters.into_iter().flatten().for_each(|roster| node.note_roster(roster));
}
