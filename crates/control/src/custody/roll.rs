//! The leader's side: the servers' inventories, and the entry that brings the table up to them.

use super::table::{Custody, CustodyEntry, Progress, RollCall, Row, Standing};
use crate::heartbeat::Heartbeats;
use forkwood_trees::{ProposalId, RunId, SPARE_COPIES, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a fork server says of its proposals in each heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// `None` while it has no store, and so no proposals.
    pub run: Option<RunId>,
    /// The newest roll call of which it knew before it made these lists.
    pub answers: RollCall,
    /// Whether it has sealed a proposal in this run, or been asked for one.
    pub is_in_use: bool,
    /// The published proposals that it has, and that are not committed.
    pub kept: Vec<ProposalId>,
    /// Those that it has dropped, and that it has seen neither listed nor settled.
    pub dropped: Vec<ProposalId>,
}

impl Inventory {
    /// Bounds `kept`. It retains every listed id, and enough others to show that the table is full.
    pub fn shorten(&mut self, listed: &BTreeSet<ProposalId>) {
        self.kept.sort_by_key(|id| !listed.contains(id));
        self.kept.truncate(Custody::CAPACITY + 1);
    }

    fn may_be_shortened(&self) -> bool {
        self.kept.len() > Custody::CAPACITY
    }
}

/// What one leader has heard of the fork servers' proposals. The next one starts from the table.
#[derive(Clone, Debug, Default)]
pub struct Roll {
    inventories: BTreeMap<ServerId, Inventory>,
    /// The servers that have refused a connection since their last heartbeat.
    refusing: BTreeSet<ServerId>,
}

/// All else that [`Roll::plan`] goes by.
#[derive(Clone, Copy)]
pub struct RollFacts<'a> {
    /// As the leader has applied it.
    pub custody: &'a Custody,
    /// The voters and the followers at that place in the log.
    pub members: &'a BTreeSet<ServerId>,
    /// The account of silence that the map's planner uses too.
    pub heartbeats: &'a Heartbeats,
    /// Those of [`Roll::unkept`] on which the chain has the last word.
    pub settled: &'a BTreeSet<ProposalId>,
    /// How long a proposal lives unused.
    pub lease_ms: u64,
}

impl Roll {
    /// A server that refuses connections is out after this much silence. A client's call outlasts it.
    const STOPPED_MS: u64 = 3_000;
    /// Any other is out after a lease and this much more.
    const SLACK_MS: u64 = 2 * Heartbeats::ANSWER_MS;

    /// Takes an inventory that has just come. Returns whether a call may be waiting for the plan that
    /// follows from it, which should then not wait for its usual time.
    pub fn hear(&mut self, server: ServerId, inventory: Inventory) -> bool {
        let gist = |it: &Inventory| (it.run, it.answers, it.is_in_use);
        self.refusing.remove(&server);
        let before = self.inventories.insert(server, inventory);
        let now = &self.inventories[&server];
        before.is_none_or(|it| gist(&it) != gist(now) || self.has_lost_a_last_copy(&it, now))
    }

    fn has_lost_a_last_copy(&self, before: &Inventory, now: &Inventory) -> bool {
        let mut gone = BTreeSet::from_iter(&now.dropped);
        before.dropped.iter().for_each(|id| _ = gone.remove(id));
        gone.extend(&before.kept);
        // Its own come first, since they nearly always settle it.
        let mut kept = now.kept.iter().chain(self.inventories.values().flat_map(|it| &it.kept));
        !gone.is_empty() && !kept.any(|id| gone.remove(id) && gone.is_empty())
    }

    /// Notes that nothing listens at a server's address. Returns whether that is news.
    pub fn note_refusal(&mut self, server: ServerId) -> bool {
        self.refusing.insert(server)
    }

    /// The proposals that seem to have no keeper. That is no loss for one that the chain has settled.
    pub fn unkept(&self, custody: &Custody) -> BTreeSet<ProposalId> {
        let reporters = self.reporters(|server| !custody.is_out(server));
        let mut listed = custody.listed();
        listed.retain(|id, row| row.keepers().is_empty() || !reporters.contains_key(id));
        let dropped = reporters.iter().filter(|(_, keepers)| keepers.is_empty());
        listed.into_keys().chain(dropped.map(|(id, _)| *id)).collect()
    }

    /// The next entry, unless the table is right as it is.
    pub fn plan(&self, facts: RollFacts) -> Option<CustodyEntry> {
        let RollFacts { custody, members, .. } = facts;
        let before = custody.progress;
        if before.version == 0 && !self.inventories.values().any(|it| it.is_in_use) {
            return None;
        }
        let call = RollCall(before.called.0 + 1);
        let runs = self.runs(facts);
        let counts = |server| members.contains(&server) && runs.get(&server) != Some(&None);
        let (rows, is_partial) = self.changed_rows(facts, counts, call);
        let mut servers = Vec::new();
        for (&server, &run) in &runs {
            match custody.servers.get(&server).filter(|it| it.run == run) {
                None => servers.push((server, Some(Standing { run, since: call }))),
                Some(it) if !members.contains(&server) && it.since <= before.answered => {
                    servers.push((server, None));
                }
                Some(_) => {}
            }
        }

        let is_new = |(_, standing): &(_, Option<Standing>)| standing.is_some();
        let calls =
            servers.iter().any(is_new) || rows.iter().any(|(_, row)| *row == Row::Missing(call));
        let answer = |server| self.inventories.get(server).map_or(RollCall(0), |it| it.answers);
        let least = members.iter().filter(|&&it| counts(it)).map(answer).min().unwrap_or_default();
        // A server that has gone since may have handed a proposal to one that had answered already.
        let mut standings = servers.iter().flat_map(|(_, it)| it).chain(custody.servers.values());
        let is_answered = least > before.answered && standings.all(|it| it.since <= least);
        let mut progress = Progress {
            called: if calls { call } else { before.called },
            answered: if is_answered { least } else { before.answered },
            is_partial,
            ..before
        };
        let changes = progress != before || !rows.is_empty() || !servers.is_empty();
        progress.version += 1;
        changes.then_some(CustodyEntry { progress, rows, servers })
    }

    /// The run of each server of which anything is known, or `None` if it is out.
    fn runs(&self, facts: RollFacts) -> BTreeMap<ServerId, Option<RunId>> {
        let RollFacts { custody, members, heartbeats, lease_ms, .. } = facts;
        let run_of = |server| {
            let limit_ms = match self.refusing.contains(&server) {
                true => Self::STOPPED_MS,
                false => lease_ms.saturating_add(Self::SLACK_MS),
            };
            if !members.contains(&server) || heartbeats.surely_silent_ms(server) >= limit_ms {
                return Some(None);
            }
            let reported = self.inventories.get(&server).map(|it| it.run);
            reported.or_else(|| custody.servers.get(&server).map(|it| it.run))
        };
        let servers = members.iter().chain(custody.servers.keys());
        servers.filter_map(|&server| Some((server, run_of(server)?))).collect()
    }

    /// Each reported proposal, with the servers that have it.
    fn reporters(&self, counts: impl Fn(ServerId) -> bool) -> BTreeMap<ProposalId, Vec<ServerId>> {
        let mut reporters = BTreeMap::<_, Vec<_>>::new();
        for (&server, inventory) in self.inventories.iter().filter(|(it, _)| counts(**it)) {
            inventory.kept.iter().for_each(|&id| reporters.entry(id).or_default().push(server));
            inventory.dropped.iter().for_each(|&id| _ = reporters.entry(id).or_default());
        }
        reporters
    }

    /// The rows that change, and whether any proposal is left out.
    fn changed_rows(
        &self,
        RollFacts { custody, heartbeats, settled, .. }: RollFacts,
        counts: impl Fn(ServerId) -> bool + Copy,
        call: RollCall,
    ) -> (Vec<(ProposalId, Row)>, bool) {
        // Those that answer come first, and then those that need no entry.
        let row_of = |mut servers: Vec<ServerId>, listed: &[ServerId]| {
            servers.sort_by_key(|it| (heartbeats.fresh(*it).is_none(), !listed.contains(it)));
            servers.truncate(1 + SPARE_COPIES);
            servers.sort_unstable();
            if servers.is_empty() { Row::Missing(call) } else { Row::Kept(servers) }
        };
        let (listed, mut reporters) = (custody.listed(), self.reporters(counts));
        let mut rows = Vec::new();
        for (&id, &row) in &listed {
            let mut servers = reporters.remove(&id).unwrap_or_default();
            let is_unheard = |it: &&ServerId| counts(**it) && !self.inventories.contains_key(it);
            servers.extend(row.keepers().iter().filter(is_unheard));
            let next = row_of(servers, row.keepers());
            if next.keepers().is_empty() && settled.contains(&id) {
                rows.push((id, Row::Settled));
            } else if next.keepers() != row.keepers() {
                rows.push((id, next));
            }
        }
        reporters.retain(|id, keepers| !keepers.is_empty() || !settled.contains(id));
        let room = Custody::CAPACITY.saturating_sub(listed.len());
        let is_partial = reporters.len() > room
            || self.inventories.iter().any(|(&server, it)| counts(server) && it.may_be_shortened());
        rows.extend(reporters.into_iter().take(room).map(|(id, all)| (id, row_of(all, &[]))));
        (rows, is_partial)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_end_of_a_proposals_last_copy_is_news_once() {
        let mut roll = Roll::default();
        let mut is_news = |server, kept: &[u128], dropped: &[u128]| {
            let [kept, dropped] =
                [kept, dropped].map(|ids| ids.iter().copied().map(ProposalId).collect());
            roll.hear(ServerId(server), Inventory { kept, dropped, ..Inventory::default() })
        };
        assert!(is_news(1, &[7], &[]) && is_news(2, &[7], &[]));
        assert!(!is_news(1, &[8], &[]), "the other has it still");
        assert!(is_news(2, &[], &[]));
        assert!(!is_news(2, &[], &[]));
        assert!(is_news(1, &[8], &[9]), "it came and went between two heartbeats");
        assert!(!is_news(1, &[8], &[9]));
    }
}
