//! An operator says that voters are lost, truly or not, while others wait for them.

use super::{Log, millis};
use crate::{history::Call, network::Party, probe::eventually, testbed::Testbed};
use anyhow::{Context, Result};
use forkwood_trees::ServerId;
use futures::future::try_join_all;
use rand::{Rng, rngs::StdRng, seq::SliceRandom};
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Enough for voters to start, to take the command and to elect one of them.
const RECOVERY_TIME: Duration = Duration::from_secs(4);

impl Testbed {
    /// The first of the `victims` is among those named.
    pub(super) async fn lose_voters(
        &self,
        victims: &[ServerId],
        rng: &mut StdRng,
        log: Log<'_>,
    ) -> Result<()> {
        let mut voters = self.members().voters;
        voters.shuffle(rng);
        voters.sort_by_key(|&id| id != victims[0]);
        let minority = (voters.len() - 1) / 2;
        if minority == 0 {
            Ok(())
        } else if rng.random_ratio(1, 3) {
            let (lost, behind) = voters.split_at(voters.len() - minority);
            let (named, emptied) = lost.split_at(lost.len() - minority);
            log(&format!("{named:?} are named, though {emptied:?} are emptied too"));
            self.lose_a_majority(named, emptied, behind).await
        } else {
            let (named, rest) = voters.split_at(rng.random_range(1..=minority));
            let emptied = &rest[..minority - named.len()];
            log(&format!("{named:?} are named, and {emptied:?} are emptied"));
            self.lose_a_minority(named, emptied, rest, rng).await
        }
    }

    /// The rest must go on alone. The named return with their disk, with none, or still running.
    async fn lose_a_minority(
        &self,
        named: &[ServerId],
        emptied: &[ServerId],
        rest: &[ServerId],
        rng: &mut StdRng,
    ) -> Result<()> {
        let is_named = |party| matches!(party, Party::Server(id) if named.contains(&id));
        for &id in named {
            match rng.random_range(0..4) {
                0 => self.cluster.kill(id).await?,
                1 => self.empty_disk(id).await?,
                2 => self.cluster.pause(id)?,
                _ => self.network.stall(|a, b| is_named(a) != is_named(b)),
            }
        }
        sleep(millis(rng, 0..1200)).await;
        let restarted = &rest[..rng.random_range(emptied.len().max(1)..=rest.len())];
        try_join_all(restarted.iter().map(|&id| self.cluster.kill(id))).await?;
        try_join_all(emptied.iter().map(|&id| self.empty_disk(id))).await?;
        restarted.iter().try_for_each(|&id| self.cluster.start(id))?;
        let went_on = self.go_on_without(named, rest[rest.len() - 1]).await;
        went_on.with_context(|| format!("going on without {named:?}"))
    }

    /// Only the named voters keep the newest blocks, so the rest must wait for them all the same.
    async fn lose_a_majority(
        &self,
        named: &[ServerId],
        emptied: &[ServerId],
        behind: &[ServerId],
    ) -> Result<()> {
        try_join_all(behind.iter().map(|&id| self.cluster.kill(id))).await?;
        self.more_blocks(3).await?;
        try_join_all(named.iter().map(|&id| self.cluster.kill(id))).await?;
        try_join_all(emptied.iter().map(|&id| self.empty_disk(id))).await?;
        emptied.iter().chain(behind).try_for_each(|&id| self.cluster.start(id))?;
        let _the_checker_judges =
            timeout(RECOVERY_TIME, self.go_on_without(named, behind[0])).await;
        Ok(())
    }

    pub(super) async fn kill_all(&self) -> Result<()> {
        let all = self.members().all().into_iter();
        try_join_all(all.map(|id| self.cluster.kill(id))).await.map(drop)
    }

    pub(super) async fn restart_without(&self, dead: &[ServerId]) -> Result<()> {
        self.kill_all().await?;
        let mut living = self.members().all().into_iter().filter(|id| !dead.contains(id));
        living.try_for_each(|id| self.cluster.start(id))?;
        let (named, rest): (Vec<_>, Vec<_>) =
            self.members().voters.into_iter().partition(|id| dead.contains(id));
        if !named.is_empty() {
            self.go_on_without(&named, rest[0]).await?;
        }
        self.more_blocks(3).await?;
        if self.has_holders() {
            let living =
                |ids: Vec<_>| Vec::from_iter(ids.into_iter().filter(|id| !dead.contains(id)));
            for _ in living(self.staying_holders()).len()..self.copies().await? {
                self.add_holder().await?;
            }
            self.extents_are_sound_without(dead).await?;
            self.layers_are_dropped(&living(self.members().fork_servers())).await?;
        }
        Ok(())
    }

    async fn go_on_without(&self, named: &[ServerId], witness: ServerId) -> Result<()> {
        let named = Vec::from_iter(named.iter().map(|id| id.0));
        let declare = async || {
            let (voter, command) = self.probe.client().prepare_lost(&named).await?;
            self.probe.recorder().note(Call::DeclaredLost {});
            voter.administer(command).await
        };
        eventually(declare).await?;
        let witness = self.probe.on(witness);
        eventually(|| witness.tip()).await?;
        Ok(())
    }
}
