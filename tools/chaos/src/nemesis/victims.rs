//! Whom a fault hits: as many as the guarantees cover.

use super::Fault;
use crate::testbed::Testbed;
use anyhow::Result;
use forkwood_trees::ServerId;
use rand::{
    Rng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};

impl Testbed {
    /// A minority of the voters, half the time led by the leader, and some of the other servers.
    /// With none, the cluster has too few copies for this fault.
    pub(super) async fn victims(&self, fault: Fault, rng: &mut StdRng) -> Result<Vec<ServerId>> {
        let mut members = self.members();
        let mut victims = members.voters;
        victims.shuffle(rng);
        let minority = (victims.len().saturating_sub(1) / 2).max(1);
        let count = rng.random_range(1..=minority);
        if rng.random() {
            let leader = self.leader().await;
            victims.sort_by_key(|&id| Some(id) != leader);
        }
        victims.truncate(count);
        let others = members.others.into_iter().chain(members.mirror);
        victims.extend(others.filter(|_| rng.random_ratio(1, 3)));
        if !self.has_holders() {
            return Ok(victims);
        }
        let thirds = [1, 1, 1, 2, 3][rng.random_range(0..5)];
        members.holders.shuffle(rng);
        victims.extend(members.holders.into_iter().filter(|_| rng.random_ratio(thirds, 3)));
        if !fault.loses_data() && fault != Fault::LoseZone {
            return Ok(victims);
        }

        let (zone, spare_copies) = (self.zone_of(victims[0]), (self.copies().await? - 1) / 2);
        let (mut holders, rest): (Vec<_>, Vec<_>) =
            victims.into_iter().partition(|&id| self.zone_of(id).is_some());
        holders.truncate(spare_copies);
        if fault == Fault::LoseZone && spare_copies > 0 {
            holders = self.holders_in(zone.clone(), rng);
        }
        Ok(match zone {
            None => [rest, holders].concat(),
            Some(_) if spare_copies >= minority => [holders, rest].concat(),
            Some(_) => Vec::new(),
        })
    }

    /// By default, any zone.
    fn holders_in(&self, zone: Option<String>, rng: &mut StdRng) -> Vec<ServerId> {
        let mut holders = self.staying_holders();
        let zone = zone.or_else(|| self.zone_of(*holders.choose(rng)?));
        holders.retain(|&id| self.zone_of(id) == zone);
        holders
    }
}
