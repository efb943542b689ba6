//! An upgrade: servers start with either of two programs, until the cluster's version is raised.

use super::Testbed;
use crate::probe::RETRY_PAUSE;
use anyhow::Result;
use forkwood_client::AdminCommand;
use forkwood_trees::ServerId;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{collections::BTreeSet, path::PathBuf};

/// Which servers get the later program.
pub(super) struct Upgrade {
    pub program: PathBuf,
    /// `None` once there is no going back.
    dice: Option<StdRng>,
    has_it: BTreeSet<ServerId>,
}

impl Upgrade {
    /// `None` for the earlier program.
    pub fn draw_for(&mut self, id: ServerId) -> Option<&PathBuf> {
        self.has_it.remove(&id);
        let gets_it = self.dice.as_mut().is_none_or(|dice| dice.random());
        self.has_it.extend(gets_it.then_some(id));
        gets_it.then_some(&self.program)
    }
}

impl Testbed {
    /// From now on each start draws this later program, or the cluster's first.
    pub fn begin_upgrade(&self, program: PathBuf, seed: u64) {
        let dice = Some(StdRng::seed_from_u64(seed));
        *self.cluster.upgrade.lock() = Some(Upgrade { program, dice, has_it: BTreeSet::new() });
    }

    /// Restarts the servers that have the first program, which none gets again.
    pub async fn finish_roll(&self) -> Result<()> {
        let done = self.cluster.upgrade.lock().as_mut().map(|upgrade| {
            upgrade.dice = None;
            upgrade.has_it.clone()
        });
        self.become_whole().await?;
        for &id in self.cluster.running().difference(&done.unwrap_or_default()) {
            self.probe.fault("upgrade", format!("server {id}"));
            self.cluster.stop(id).await?;
            self.cluster.start(id)?;
            self.settle().await?;
        }
        Ok(())
    }

    /// Tries until the version is raised, which faults may put off.
    pub async fn raise_version(&self) {
        let client = self.probe.client();
        loop {
            let statuses = client.status().await.into_iter().flat_map(|(_, status)| status);
            if let Some(newest) = statuses.map(|it| it.newest_version).max()
                && client.administer(AdminCommand::RaiseClusterVersion(newest)).await.is_ok()
            {
                return;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// One that reads every disk.
    pub(crate) fn newest_program(&self) -> PathBuf {
        self.cluster.upgrade.lock().as_ref().map_or(&self.program, |it| &it.program).clone()
    }
}
