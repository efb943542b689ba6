//! `forkwood upgrade`: brings a stopped server's config and data up from an earlier release.

use crate::{arguments::Confirmation, output, share::Share};
use anyhow::{Context, Result};
use forkwood_access::setup::{check_is_this_users, upgrade};
use forkwood_control::Capacity;
use forkwood_disk::Disk;
use forkwood_server::{PARTS_PER_HOLDER, ServerConfig, upgrade_config};
use forkwood_store::{BASE, Contents, Inspected, Options, Store};
use forkwood_trees::{Code, Error};
use indicatif::DecimalBytes;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true))]
pub struct Args {
    /// The config of a stopped server
    #[arg(long, value_name = "SERVER.TOML", group = "what")]
    config: Option<PathBuf>,
    /// An embedded store or a backup
    #[arg(long, value_name = "DIR", group = "what")]
    data: Option<PathBuf>,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let consequence = "The earlier release cannot open what is upgraded.";
        self.confirmation.ask_at_a_terminal(consequence, "upgrade")?;
        let Some(path) = &self.config else {
            let dir = self.data.context("one of the options is required")?;
            Store::check_old_share(&dir, Share::in_dir(&dir).holds())
                .with_context(|| format!("{} is left as it is", dir.display()))?;
            return report(&dir);
        };
        let (share, config) = (Share::of_config(path)?, ServerConfig::read_upgraded(path)?);
        let upgraded = upgrade_data(&share, &config.cluster);
        let cause = upgraded.as_ref().err().and_then(|error| error.downcast_ref::<Error>());
        let needs_a_peer =
            cause.is_some_and(|it| it.code == Code::Corrupt) && config.members.len() > 1;
        // The config changes last, so that after a failure the old release still starts.
        if needs_a_peer && share.is_the_only_copy() {
            let advice =
                "no other server has this one's parts: go back to the release that wrote them";
            return upgraded.context(advice);
        }
        if (upgraded.is_ok() || needs_a_peer) && upgrade_config(path)? {
            output::line(format_args!(
                "Replaced `[spread]` in {}. The base migrates once the servers are started.",
                path.display()
            ))?;
        }
        if needs_a_peer {
            return upgraded.context(
                "start this server as it is, and take any step that it names: it will copy the \
                 state from a peer",
            );
        }
        upgraded.and_then(|()| report_room(&config, &share.data_dir))
    }
}

fn upgrade_data(share: &Share, cluster: &str) -> Result<()> {
    let found = Inspected::of(&share.data_dir)?;
    found.check_is_finished()?;
    let will_be_copied = found.contents != Contents::Store && found.has_a_cut_copy()?;
    // Such as a holder's extents, or the log or the history of a server that is yet to copy the state.
    let has_no_state = matches!(&found.contents, Contents::Remains(names) if !names.contains(&BASE))
        && found.check_is_replaceable(cluster).is_ok();
    if will_be_copied
        || has_no_state
        || matches!(found.contents, Contents::Empty | Contents::OtherFiles)
    {
        let dir = share.data_dir.display();
        return output::line(format_args!("{dir} holds no store, so it needs no upgrade."));
    }
    share.holds().map_or(Ok(()), |holds| Store::check_share_is_own(&share.data_dir, holds))?;
    report(&share.data_dir)
}

/// The old parts stay until all extents are in place, so their disk must take its share twice.
fn report_room(config: &ServerConfig, dir: &Path) -> Result<()> {
    let (Some(migration), Some(holder), true) =
        (config.migration, &config.holder, Store::exists(dir))
    else {
        return Ok(());
    };
    let store =
        Store::open_as_donor(dir, Options { disk: Disk::read_only(), ..Options::default() })?;
    let parts = f64::from(migration.width.get()) * f64::from(PARTS_PER_HOLDER);
    let share = store.stats().parts.len() as f64 / parts;
    let needed_bytes =
        Capacity::disk_for(migration.extent_bytes(store.genesis(), &store.tip(), share));
    let free_bytes = Disk::default().free_bytes(dir)?.min(holder.disk_bytes.unwrap_or(u64::MAX));
    if share > 0.0 && needed_bytes > free_bytes {
        output::line(format_args!(
            "Its disk is too full to migrate its share. Add {1} to it, or start a holder with {0} \
             in zone {2}: see `forkwood issue server --help`.",
            DecimalBytes(needed_bytes),
            DecimalBytes(needed_bytes - free_bytes),
            holder.zone
        ))?;
    }
    let needed_bytes = migration.extents(&store.tip(), share)
        * Capacity::memory_per_extent(migration.extent_level);
    if needed_bytes > config.index_memory_bytes() {
        output::line(format_args!(
            "Its share's extents need {} of memory, and it has {} for them. Raise `memory_bytes` \
             in proportion, or start another holder in zone {}.",
            DecimalBytes(needed_bytes),
            DecimalBytes(config.index_memory_bytes()),
            holder.zone
        ))?;
    }
    Ok(())
}

fn report(dir: &Path) -> Result<()> {
    if Store::needs_upgrade(dir) {
        check_is_this_users(dir)?;
    }
    let outcome = match upgrade(dir)? {
        true => "is upgraded, and was checked against its roots",
        false => "needs no upgrade",
    };
    output::line(format_args!("{} {outcome}.", dir.display()))
}
