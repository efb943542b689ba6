//! Telling which servers have left the cluster while a growth waits for them.

use forkwood_trees::ServerId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// One list may come from a server that lags, and so lack a member.
const PATIENCE: Duration = Duration::from_secs(5);

/// Since when each server has been missing from every list of the members.
#[derive(Default)]
pub struct Departures(BTreeMap<ServerId, Instant>);

impl Departures {
    /// Takes in one more list, and gives those of `members` that have left.
    pub fn among(
        &mut self,
        members: impl Iterator<Item = ServerId>,
        listed: &BTreeSet<ServerId>,
    ) -> BTreeSet<ServerId> {
        self.0.retain(|id, _| !listed.contains(id));
        let missing = members.filter(|id| !listed.contains(id));
        missing
            .filter(|&id| self.0.entry(id).or_insert_with(Instant::now).elapsed() > PATIENCE)
            .collect()
    }
}
