//! Creates a local cluster's files: one seeded store, its copies, and the configs.

use super::{LocalCluster, ports};
use crate::layout::{GENESIS_FILE, HOLDERS_FILE, Layout, SERVER_FILE};
use crate::{Dealing, Seeding};
use anyhow::{Context, Result, ensure};
use forkwood_client::{ClientConfig, read_settings};
use forkwood_control::FirstHolders;
use forkwood_server::{Member, Role, ServerConfig};
use forkwood_store::load::{Seeded, StripeRoots};
use forkwood_store::{DEFAULT_HISTORY_BLOCKS, Options};
use forkwood_trees::{ExtentLevel, Genesis, ServerId};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

const PID_FILE: &str = "pid";
/// A seed is cut into at least this many extents, and this many for each holder, if it can be.
const FEWEST_EXTENTS: (u64, u64) = (32, 2);
/// It also bounds a holder's threads, of which a thousand holders would else have too many.
const LEAST_HOLDER_MEMORY_BYTES: u64 = 1 << 30;

#[derive(Clone)]
pub struct LocalOptions {
    pub voters: u64,
    /// The followers besides those that `parts` adds.
    pub followers: u64,
    /// Further followers, which keep every block.
    pub archives: u64,
    /// Above 1, each voter shares a copy of the base with this many followers less one.
    pub parts: u64,
    /// Further servers, numbered last, that only hold.
    pub holders: u64,
    /// How many holders keep each extent. By default, as in [`Dealing`].
    pub copies: Option<u8>,
    /// By default, low enough to spread the seed.
    pub extent_level: Option<ExtentLevel>,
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
            holders: 0,
            copies: None,
            extent_level: None,
            genesis: Genesis::default(),
            history_blocks: DEFAULT_HISTORY_BLOCKS,
        }
    }
}

impl LocalOptions {
    fn extent_level(&self) -> ExtentLevel {
        let holders = self.holders + self.voters * self.parts;
        let extents = FEWEST_EXTENTS.0.max(FEWEST_EXTENTS.1 * holders);
        let leaves = self.genesis.seed.map_or(0, |seed| seed.leaves) / extents;
        let level = leaves.clamp(ExtentLevel::MIN.leaves(), ExtentLevel::MAX.leaves()).ilog2();
        self.extent_level.unwrap_or((level as u8).try_into().expect("it is clamped"))
    }
}

impl LocalCluster {
    /// Makes a cluster's directory. It blocks, and starts nothing. `progress` is
    /// told the leaves so far.
    pub fn create(
        dir: &Path,
        program: &Path,
        options: &LocalOptions,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Self> {
        let LocalOptions { voters, followers, archives, parts, genesis, history_blocks, .. } =
            options;
        ensure!(*voters > 0, "a cluster needs a voter");
        ensure!(*parts > 0, "a copy of the base needs a server");
        let layout = Layout::new(dir)?;
        layout.check_unused()?;
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;

        let (forkers, holders) = (voters * parts + followers, options.holders);
        let member = |id: u64| {
            let role = match id {
                id if id <= *voters => Role::Voter,
                id if id <= forkers + archives => Role::Follower,
                _ => Role::Holder,
            };
            Ok(Member { id: ServerId(id), address: ports::free_address()?.to_string(), role })
        };
        let members = (1..=forkers + archives + holders).map(member).collect::<Result<Vec<_>>>()?;
        let is_archive = |id: ServerId| (forkers + 1..=forkers + archives).contains(&id.0);
        let founders = Vec::from_iter(members.iter().filter(|it| !is_archive(it.id)));
        let (copies, extent_level) = (options.copies, options.extent_level());
        let first = Dealing { parts: *parts, copies, zones: None, extent_level }.deal(&members)?;
        let is_spread = !first.holders.is_empty();

        // The slow work comes first and aside, so a failure leaves no cluster half made.
        let staging = forkwood_disk::Scratch::new(dir, "cluster")?;
        let staged = |id: ServerId| staging.path().join(id.to_string());
        let mut source = Seeded::new(genesis)?;
        if is_spread {
            source = source.knowing(StripeRoots::of_seed(genesis, progress)?);
        }
        let seeding = Seeding::new(genesis, *history_blocks, source, &first)?;
        let mut sharers = BTreeMap::<_, Vec<_>>::new();
        for member in &founders {
            sharers.entry(seeding.share_of(member)).or_default().push(member.id);
        }
        // The first server with each share seeds it, and the others copy its files.
        sharers.par_iter().try_for_each(|(share, ids)| {
            let progress = if is_spread { &|_| () } else { progress };
            seeding.create(share, (&staged(ids[0]), &Options::default()), progress)?;
            ids[1..].par_iter().try_for_each(|&id| copy_tree(&staged(ids[0]), &staged(id)))
        })?;

        layout.write_servers(&members, &first, genesis, |config| {
            if is_archive(config.id) {
                (config.archive, config.takes_clients) = (true, false);
            }
            if config.member()?.role == Role::Holder {
                let share_bytes = forkwood_store::memory_bytes() / holders;
                config.limits.memory_bytes = Some(share_bytes.max(LEAST_HOLDER_MEMORY_BYTES));
            }
            localize(config)
        })?;
        layout.write_first_holders(&first, &Vec::from_iter((1..=forkers).map(ServerId)))?;
        let cluster = Self::open(dir, program)?;
        founders.into_par_iter().try_for_each(|&Member { id, .. }| -> Result<()> {
            fs::rename(staged(id), cluster.data_dir(id))?;
            File::open(layout.server_dir(id))?.sync_all()?;
            let config = cluster.config(id)?;
            Ok(forkwood_server::found_with(&config, first.clone(), |_| Ok(()), |_| Ok(()))?)
        })?;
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
                Role::Holder => options.holders += 1,
            }
        }
        // Earlier releases wrote no such file.
        let path = self.layout.server_dir(ServerId(1)).join(HOLDERS_FILE);
        let first = path.exists().then(|| read_settings::<FirstHolders>(&path, |_| Ok(())));
        let first = first.transpose()?.unwrap_or_default();
        options.copies = Some(first.settings.copies);
        options.extent_level = Some(first.extent_level);
        let both = first.holders.keys().filter(|&&id| !self.only_holds(id)).count() as u64;
        let founders = self.config(ServerId(1))?.members.len() as u64;
        options.parts = (both / founders).max(1);
        options.followers = options.followers.saturating_sub(both.saturating_sub(founders));
        Ok(options)
    }
}

/// Whether the client's config at `path` lies in the directory of a local cluster, and is for that.
pub fn is_of_a_local_cluster(path: &Path, client: &ClientConfig) -> bool {
    let is_its_cluster = |dir: &Path| {
        let own = Layout::new(dir).ok()?.server_dir(ServerId(1));
        let first = ServerConfig::load(own.join(SERVER_FILE)).ok();
        let first = first.filter(|it| it.pid_file == Some(own.join(PID_FILE)))?;
        Some(client.servers.contains(&first.member().ok()?.address))
    };
    let is_loopback = |at: &String| at.parse().is_ok_and(|at: SocketAddr| at.ip().is_loopback());
    client.servers.iter().all(is_loopback)
        && path
            .canonicalize()
            .is_ok_and(|it| it.ancestors().any(|dir| is_its_cluster(dir) == Some(true)))
}

pub(super) fn localize(config: &mut ServerConfig) -> Result<()> {
    config.pid_file = Some(PID_FILE.into());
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
