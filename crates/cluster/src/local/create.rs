//! Creates a local cluster's files: one seeded store, its copies, and the configs.

use super::{LocalCluster, ports};
use crate::layout::{GENESIS_FILE, Holding, Layout, Spreading};
use anyhow::{Context, Result, ensure};
use forkwood_client::read_settings;
use forkwood_server::{Member, Role, ServerConfig};
use forkwood_store::{DEFAULT_HISTORY_BLOCKS, Options, Store};
use forkwood_trees::{Genesis, ServerId};
use rayon::prelude::*;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

#[derive(Clone)]
pub struct LocalOptions {
    pub voters: u64,
    /// The followers besides those that hold parts of the base.
    pub followers: u64,
    /// Further followers, which keep every block.
    pub archives: u64,
    /// How many servers share one copy of the base.
    pub parts: u64,
    pub genesis: Genesis,
    pub history_blocks: u64,
}

impl Default for LocalOptions {
    fn default() -> Self {
        Self {
            voters: 3,
            followers: 0,
            archives: 0,
            parts: 1,
            genesis: Genesis::default(),
            history_blocks: DEFAULT_HISTORY_BLOCKS,
        }
    }
}

impl LocalCluster {
    /// Makes a cluster's directory. It blocks, and starts nothing. `progress` is
    /// [`Store::create`]'s.
    pub fn create(
        dir: &Path,
        program: &Path,
        options: &LocalOptions,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Self> {
        let LocalOptions { voters, followers, archives, parts, genesis, history_blocks } = options;
        ensure!(*voters > 0, "a cluster needs a voter");
        let spreading = Spreading { parts: *parts };
        spreading.check(*voters, voters * parts.saturating_sub(1) + followers)?;
        let layout = Layout::new(dir)?;
        layout.check_unused()?;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;

        // The slow work comes first and aside, so a failure leaves no cluster half made.
        let staging = forkwood_disk::Scratch::new(dir, "cluster")?;
        let staged = |id: u64| staging.path().join(id.to_string());
        let (holders, ids) = (voters * parts, 1..=voters * parts + followers);
        // The first server with each share of the base seeds it, and the others copy its files.
        let seeder = |id: u64| match id {
            _ if *parts == 1 => 1,
            id if id > holders => holders + 1,
            id => id - (id - 1) % voters,
        };
        let seeders: Vec<u64> = ids.clone().filter(|&id| seeder(id) == id).collect();
        seeders.par_iter().try_for_each(|&id| -> Result<()> {
            let options =
                Options { spread: spreading.place(ServerId(id), *voters)?, ..Options::default() };
            let progress = if id == 1 { progress } else { &|_| () };
            Ok(Store::create(&staged(id), genesis, *history_blocks, &options, progress)?)
        })?;
        let copiers = ids.clone().into_par_iter().filter(|id| !seeders.contains(id));
        copiers.try_for_each(|id| copy_tree(&staged(seeder(id)), &staged(id)))?;

        let member = |id: u64| {
            let address = ports::free_address()?.to_string();
            Ok(Member {
                id: ServerId(id),
                address,
                role: if id <= *voters { Role::Voter } else { Role::Follower },
            })
        };
        let members = ids.clone().map(member).collect::<Result<Vec<_>>>()?;
        layout.write_servers(&members, spreading, genesis, localize)?;
        let cluster = Self::open(dir, program)?;
        ids.into_par_iter().try_for_each(|id| -> Result<()> {
            fs::rename(staged(id), cluster.data_dir(ServerId(id)))?;
            File::open(layout.server_dir(ServerId(id)))?.sync_all()?;
            Ok(forkwood_server::found(
                &cluster.config(ServerId(id))?,
                genesis,
                *history_blocks,
                &|_| (),
            )?)
        })?;
        for _ in 0..*archives {
            cluster.add(Role::Follower, &Holding { archive: true, ..Holding::default() })?;
        }
        layout.write_admin()?;
        Ok(cluster)
    }

    /// What the cluster's files say. The history window is not among them, so it is the default.
    pub fn options(&self) -> Result<LocalOptions> {
        let genesis = read_settings(
            &self.layout.server_dir(ServerId(1)).join(GENESIS_FILE),
            Genesis::validate,
        )?;
        let mut options = LocalOptions { voters: 0, genesis, ..LocalOptions::default() };
        for id in self.servers() {
            let config = self.config(id)?;
            match config.member()?.role {
                Role::Voter => options.voters += 1,
                Role::Follower if config.archive => options.archives += 1,
                Role::Follower => options.followers += 1,
            }
        }
        if let Some(spread) = self.config(ServerId(1))?.spread {
            options.parts = spread.first_holders().into();
            let holders = u64::from(spread.copies) * (options.parts - 1);
            options.followers = options.followers.saturating_sub(holders);
        }
        Ok(options)
    }
}

pub(super) fn localize(config: &mut ServerConfig) -> Result<()> {
    config.pid_file = Some("pid".into());
    config.monitor = Some(ports::free_address()?.to_string());
    // Everything here runs under the one identity of `client.toml`.
    config.limits.client_share_percent = Some(100);
    Ok(())
}

/// Copies a directory. The copy is durable on return, as the store that it copies is.
pub fn copy_tree(from: &Path, to: &Path) -> Result<()> {
    let failed = || format!("cannot copy {} to {}", from.display(), to.display());
    if from.is_dir() {
        fs::create_dir_all(to).with_context(failed)?;
        let entries = fs::read_dir(from).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let mut entries = entries.with_context(failed)?;
        // The root of a volume has one, which only root may read.
        entries.retain(|entry| entry.file_name() != "lost+found");
        entries.par_iter().try_for_each(|e| copy_tree(&e.path(), &to.join(e.file_name())))?;
    } else {
        fs::copy(from, to).with_context(failed)?;
        fs::set_permissions(to, Permissions::from_mode(0o600)).with_context(failed)?;
    }
    File::open(to).and_then(|copy| copy.sync_all()).with_context(failed)
}
