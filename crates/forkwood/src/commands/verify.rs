//! `forkwood verify`.

use crate::{output, progress, share::Share};
use anyhow::{Context, Result};
use forkwood_store::{Store, Verified};
use indicatif::HumanCount;
use std::path::PathBuf;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Args {
    /// The data of a stopped server, an embedded store or a backup
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The config of a stopped server, which tells the parts of an earlier release's holder
    #[arg(long, value_name = "SERVER.TOML")]
    config: Option<PathBuf>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let share = match &self.config {
            Some(config) => Share::of_config(config)?,
            None => Share::in_dir(&self.data.context("one of the options is required")?),
        };
        let dir = share.data_dir.display();
        let verified = verify(&share).with_context(|| format!("{dir} does not verify"))?;
        forkwood_replica::verify_log(&share.data_dir)
            .with_context(|| format!("{dir} does not verify"))?;
        let Verified { tip, base_leaves, layers, parts_held, parts, archived } = verified;
        output::line(format_args!(
            "{dir} is sound up to block {tip}: {} leaves in the base, and {layers} layer(s).",
            HumanCount(base_leaves)
        ))?;
        for blocks in archived {
            let (first, last) = blocks.into_inner();
            output::line(format_args!("So is its archive of blocks {first} to {last}."))?;
        }
        let held = parts_held.len();
        if held < parts.into() {
            let ids = Vec::from_iter(parts_held.iter().map(|part| part.0));
            output::line(format_args!(
                "It holds {held} of {parts} parts, {ids:?}, so it is one holder's share, and no \
                 backup; verify the others too.\nNot checked: that an indexed tree's leaves are \
                 one list, where that runs through other parts. Verify a backup for that."
            ))?;
        }
        Ok(())
    }
}

/// [`Store::verify_share`], with a progress bar.
fn verify(share: &Share) -> Result<Verified> {
    let bar = progress::bar("Verifying", 0);
    Ok(Store::verify_share(&share.data_dir, share.holds(), &|done, total| {
        bar.set_length(total);
        bar.set_position(done);
    })?)
}
