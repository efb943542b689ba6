//! Whom a server asks for a proposal that it lacks, and what follows if none of them offers it.

use super::table::{Custody, Row, Standing};
use forkwood_trees::{Denial, Denials, ProposalId, SPARE_COPIES, ServerId};
use std::collections::BTreeSet;

/// The table's verdict on a proposal that no server has offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// No member has a published proposal with this id.
    Absent,
    /// Nobody is waited for. But a server may yet turn up with a copy, so the chain must give the id
    /// up before anyone is told.
    Lost,
    /// This server may have it, and is not out.
    Awaits(ServerId),
    /// The table has yet to catch up with the servers.
    Undecided,
}

impl Custody {
    /// Those of its *home*, which sealed it, and its keepers that have not denied it yet. Until it is
    /// listed, the servers that the home asks first for spare copies stand in for the keepers. A full
    /// table may never list it, so all others are then asked second.
    pub fn whom_to_ask(
        &self,
        id: ProposalId,
        members: &BTreeSet<ServerId>,
        denials: &Denials,
    ) -> BTreeSet<ServerId> {
        let mut asked = BTreeSet::from_iter(homes(id, members));
        if let Some(row) = self.row(id) {
            asked.extend(row.keepers().iter().filter(|keeper| members.contains(keeper)));
        } else {
            let home = asked.first().copied().unwrap_or_default();
            let others = members.range(home..).chain(members.range(..home));
            let others = others.filter(|&&server| server != home && !self.is_out(server));
            let asks_all = self.progress.is_partial && !denials.is_empty();
            asked.extend(others.take(if asks_all { members.len() } else { SPARE_COPIES }));
        }
        asked.retain(|server| !denials.contains_key(server));
        asked
    }

    /// The table and the `members` must have all that was logged before the `denials` came, since a
    /// server forgets that it has dropped a proposal once that is listed.
    pub fn fate(&self, id: ProposalId, members: &BTreeSet<ServerId>, denials: &Denials) -> Fate {
        if let Some(row) = self.row(id) {
            return self.fate_of_listed(row, denials);
        }
        if self.progress.is_partial {
            return self.fate_without_room(members, denials);
        }
        // A removed server stays in the table until a roll call has found what it published.
        let mut homes = homes(id, members.iter().chain(self.servers.keys()));
        match homes.find_map(|home| self.doubt_about(home, denials.get(&home).copied())) {
            Some(doubt) => doubt,
            None if self.progress.answered == Default::default() => Fate::Undecided,
            None if self.servers.values().any(|it| it.run.is_none()) => Fate::Lost,
            None => Fate::Absent,
        }
    }

    fn fate_of_listed(&self, row: &Row, denials: &Denials) -> Fate {
        match row.keepers().iter().find(|it| denials.get(it) == Some(&Denial::Silent)) {
            Some(&keeper) => Fate::Awaits(keeper),
            None if self.is_lost(row) => Fate::Lost,
            None => Fate::Undecided,
        }
    }

    /// Why `home` may have published the proposal, though that is not listed.
    fn doubt_about(&self, home: ServerId, denial: Option<Denial>) -> Option<Fate> {
        let standing = self.servers.get(&home).filter(|it| it.since <= self.progress.answered);
        match (standing, denial) {
            (Some(Standing { run: None, .. }), Some(_)) => None,
            (Some(standing), Some(Denial::Lacks(run))) if standing.run == Some(run) => None,
            (_, Some(Denial::Silent)) if !self.is_out(home) => Some(Fate::Awaits(home)),
            _ => Some(Fate::Undecided),
        }
    }

    /// Any member may be its keeper.
    fn fate_without_room(&self, members: &BTreeSet<ServerId>, denials: &Denials) -> Fate {
        let doubt = |&server| match denials.get(&server) {
            _ if self.is_out(server) => None,
            Some(Denial::Silent) => Some(Fate::Awaits(server)),
            Some(_) => None,
            None => Some(Fate::Undecided),
        };
        members.iter().find_map(doubt).unwrap_or(Fate::Lost)
    }
}

/// An id holds only a part of its server's, so there can be several.
fn homes<'a>(
    id: ProposalId,
    servers: impl IntoIterator<Item = &'a ServerId>,
) -> impl Iterator<Item = ServerId> {
    servers.into_iter().copied().filter(move |&server| id.may_be_from(server))
}
