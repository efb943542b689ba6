//! `forkwood verify`.

use crate::{output, progress};
use anyhow::{Context, Result};
use forkwood_store::{Store, Verified};
use indicatif::HumanCount;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The data of a stopped server, an embedded store or a backup
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let dir = self.data.display();
        let verified = verify(&self.data).with_context(|| format!("{dir} does not verify"))?;
        forkwood_replica::verify_log(&self.data)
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
                "It holds {held} of {parts} parts, {ids:?}; verify the others too."
            ))?;
        }
        Ok(())
    }
}

/// [`Store::verify`], with a progress bar.
pub fn verify(dir: &Path) -> Result<Verified> {
    let bar = progress::bar("Verifying", 0);
    Ok(Store::verify(dir, &|done, total| {
        bar.set_length(total);
        bar.set_position(done);
    })?)
}
