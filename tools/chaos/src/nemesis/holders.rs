//! Holders that come and go, and settings that move extents. None of that excuses an error.

use super::{Fault, Nemesis};
use crate::network::Party;
use anyhow::Result;
use forkwood_trees::ServerId;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use std::time::Duration;

/// The machines to keep in reserve for these faults.
pub const RESERVE: u64 = 6;
/// An id that has gone back to the reserve must have left the map by the time that it is drawn.
const LEAST_RESERVE: usize = 3;
const MOST_COPIES: usize = 5;

impl Nemesis<'_> {
    /// Begins the change, and returns false if this cluster does not allow it.
    pub(super) async fn change_holders(&self, fault: Fault, rng: &mut StdRng) -> Result<bool> {
        let testbed = self.testbed;
        let (members, holders) = (testbed.members(), testbed.staying_holders().len());
        let copies = testbed.copies().await?;
        let can_grow = members.reserve.len() > LEAST_RESERVE;
        let victim = members.holders.choose(rng).copied();
        match (fault, victim) {
            (Fault::AddHolder, _) if can_grow => {
                self.announce(fault, &[testbed.add_holder().await?]);
                testbed.set("width", (holders + 1).div_ceil(copies) as u64).await?;
            }
            (Fault::LoseHolder, Some(victim)) if copies > 2 => {
                self.announce(fault, &[victim]);
                testbed.lose_holder(victim, rng.random()).await?;
                if holders == copies || can_grow && rng.random() {
                    testbed.add_holder().await?;
                }
            }
            (Fault::RetireHolder, Some(victim)) => {
                self.announce(fault, &[victim]);
                testbed.retire_holder(victim).await?;
            }
            (Fault::SetWidth, _) => self.set(fault, "width", rng.random_range(1..=holders)).await?,
            (Fault::SetCopies, _) => {
                // A minority of the voters must stay a minority of the copies.
                let voters_hold = testbed.zone_of(members.voters[0]).is_some();
                let fewest = if voters_hold { members.voters.len() } else { holders.min(2) };
                let most = holders.min(MOST_COPIES).max(fewest);
                self.set(fault, "copies", rng.random_range(fewest..=most)).await?
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    async fn set(&self, fault: Fault, key: &str, value: usize) -> Result<()> {
        self.announce(fault, &value);
        self.testbed.set(key, value as u64).await
    }

    /// For holders that are about to get older disks. The layers that those lack go first, and the
    /// holders cannot tell the leader, who would take them off the routes. So they are still asked,
    /// and only the reader's own check stands between their replies and a wrong answer.
    pub(super) async fn leave_behind_unheard(&self, holders: &[ServerId]) {
        if holders.is_empty() {
            return;
        }
        let (testbed, readers) = (self.testbed, self.testbed.members().fork_servers());
        let patience = Duration::from_millis(self.longest_ms);
        let _unless_pinned =
            tokio::time::timeout(patience, testbed.layers_are_dropped(&readers)).await;
        self.announce("behind-unheard", &holders);
        testbed.network.stall_calls(|from, _| holders.iter().any(|&id| from == Party::Server(id)));
    }

    /// Starts holders beside whole bases, and does not wait for them to take over.
    pub(super) async fn spread_over(&self, count: u64) -> Result<()> {
        let testbed = self.testbed;
        testbed.set("width", count.div_ceil(testbed.copies().await? as u64)).await?;
        let mut added = Vec::new();
        for _ in 0..count {
            added.push(testbed.add_holder().await?);
        }
        self.announce("spread", &added);
        Ok(())
    }
}
