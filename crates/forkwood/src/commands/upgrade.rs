//! `forkwood upgrade`: brings a stopped server's config and data up from an earlier release.

use crate::{
    output,
    setup::{check_is_this_users, upgrade},
    share::Share,
};
use anyhow::{Context, Result};
use forkwood_server::{ServerConfig, upgrade_config};
use forkwood_store::{Contents, Inspected, Spread, Store};
use forkwood_trees::Code;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// The config of a stopped server
    #[arg(long, value_name = "SERVER.TOML")]
    config: Option<PathBuf>,
    /// An embedded store or a backup
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Some(path) = &self.config else {
            let dir = self.data.context("one of the options is required")?;
            Store::check_old_share(&dir, Share::in_dir(&dir).holds())
                .with_context(|| format!("{} is left as it is", dir.display()))?;
            return report(&dir);
        };
        for setting in upgrade_config(path)? {
            output::line(format_args!("Removed `{setting}` from {}.", path.display()))?;
        }
        let config = ServerConfig::load(path)?;
        let dir = config.data_dir.display();
        let found = Inspected::of(&config.data_dir)?;
        found.check_is_finished()?;
        let will_be_copied = found.contents != Contents::Store && found.has_a_cut_copy();
        if will_be_copied || matches!(found.contents, Contents::Empty | Contents::OtherFiles) {
            return output::line(format_args!("{dir} holds no store, so it needs no upgrade."));
        }
        let is_incomplete = |error: &anyhow::Error| {
            error
                .downcast_ref()
                .is_some_and(|error: &forkwood_trees::Error| error.code == Code::Corrupt)
        };
        let has_only_copy = |spread: &Spread| spread.copies == 1 && !spread.holds.is_empty();
        let advice = match config.spread.as_ref().is_some_and(has_only_copy) {
            true => "no other server has this one's parts: go back to the release that wrote them",
            false => {
                "start this server as it is, and take any step that it names: it will copy the \
                      state from a peer"
            }
        };
        report(&config.data_dir).map_err(|error| {
            match is_incomplete(&error) && config.members.len() > 1 {
                true => error.context(advice),
                false => error,
            }
        })
    }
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
