//! The replicated table of published proposals. The order of variants and fields is a stored format.

use forkwood_trees::{ProposalId, RunId, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// Counts the roll calls, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RollCall(pub(super) u64);

/// The published proposals that the chain has not settled, and the servers that have them. Only
/// [`Custody::apply`] changes it, in log order. It stays empty until a cluster uses proposals.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Custody {
    pub(super) progress: Progress,
    /// Newest first, and the first row of an id counts. A change thus leaves the end of the encoding
    /// as it was, and a store saves only what comes before that.
    rows: VecDeque<(ProposalId, Row)>,
    pub(super) servers: BTreeMap<ServerId, Standing>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// Counts the entries that have taken effect.
    pub version: u64,
    pub called: RollCall,
    /// The newest roll call whose answers are all in the table.
    pub answered: RollCall,
    /// Whether some proposal was left out for lack of room.
    pub is_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Row {
    /// Some of the servers that have it: its *keepers*.
    Kept(Vec<ServerId>),
    /// No server is known to have it. It is lost unless this roll call finds one.
    Missing(RollCall),
    /// The chain has the last word on it, so it is no longer listed.
    Settled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Standing {
    /// With `None` the server is *out*, and nobody waits for it.
    pub run: Option<RunId>,
    /// The roll call that finds the copies of what it had published before.
    pub since: RollCall,
}

/// One step from a [`Custody`] to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustodyEntry {
    pub(super) progress: Progress,
    pub(super) rows: Vec<(ProposalId, Row)>,
    /// With `None` a server leaves the table.
    pub(super) servers: Vec<(ServerId, Option<Standing>)>,
}

impl Custody {
    /// The most proposals that are listed at once.
    pub const CAPACITY: usize = 4096;

    /// Applies a committed entry. One that was made from another version does nothing.
    pub fn apply(&mut self, entry: &CustodyEntry) {
        if entry.progress.version != self.version() + 1 {
            return;
        }
        self.progress = entry.progress;
        for &(server, standing) in &entry.servers {
            self.servers.remove(&server);
            self.servers.extend(standing.map(|it| (server, it)));
        }
        entry.rows.iter().for_each(|row| self.rows.push_front(row.clone()));
        let listed = self.listed();
        if self.rows.len() > 2 * listed.len() {
            self.rows = listed.into_iter().map(|(id, row)| (id, row.clone())).collect();
        }
    }

    /// Rises with every change.
    pub fn version(&self) -> u64 {
        self.progress.version
    }

    /// The newest roll call. A server that learns of a new one sends its inventory at once.
    pub fn called(&self) -> RollCall {
        self.progress.called
    }

    /// The number of roll calls that have been answered, unless the proposal is listed. It may be
    /// called lost with no entry of its own, but only by a roll call that ends after its last offer.
    pub fn roll_calls_without(&self, id: ProposalId) -> Option<u64> {
        self.row(id).is_none().then_some(self.progress.answered.0)
    }

    /// The listed proposals, in the order of their ids.
    pub fn ids(&self) -> impl Iterator<Item = ProposalId> {
        self.listed().into_keys()
    }

    /// The proposals that a roll call has not found. The leader has the chain give them up.
    pub fn lost(&self) -> impl Iterator<Item = ProposalId> {
        self.listed().into_iter().filter(|(_, row)| self.is_lost(row)).map(|(id, _)| id)
    }

    pub(super) fn is_lost(&self, row: &Row) -> bool {
        matches!(*row, Row::Missing(call) if call <= self.progress.answered)
    }

    pub(super) fn is_out(&self, server: ServerId) -> bool {
        self.servers.get(&server).is_some_and(|it| it.run.is_none())
    }

    pub(super) fn row(&self, id: ProposalId) -> Option<&Row> {
        let (_, row) = self.rows.iter().find(|(listed, _)| *listed == id)?;
        Some(row).filter(|row| **row != Row::Settled)
    }

    pub(super) fn listed(&self) -> BTreeMap<ProposalId, &Row> {
        let mut listed = BTreeMap::new();
        listed.extend(self.rows.iter().rev().map(|(id, row)| (*id, row)));
        listed.retain(|_, row| **row != Row::Settled);
        listed
    }
}

impl Row {
    pub fn keepers(&self) -> &[ServerId] {
        if let Self::Kept(keepers) = self { keepers } else { &[] }
    }
}
