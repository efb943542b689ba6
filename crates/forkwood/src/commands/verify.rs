//! `forkwood verify`.

use crate::{output, progress, share::Share};
use anyhow::{Context, Result};
use forkwood_store::{Contents, EXTENTS, Holder, Inspected, Store, Verified, VerifiedHolder};
use indicatif::HumanCount;
use std::path::{Path, PathBuf};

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
        let (dir, extents) = (share.data_dir.display(), share.data_dir.join(EXTENTS));
        if extents.try_exists()? {
            let found = Inspected::of(&share.data_dir)?;
            found.check_is_finished()?;
            verify_extents(&extents)?;
            if found.contents == Contents::Remains(vec![EXTENTS]) {
                return Ok(());
            }
        }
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

fn verify_extents(dir: &Path) -> Result<()> {
    let (bar, name) = (progress::bar("Verifying", 0), dir.display());
    let verified = Holder::verify(dir, &|done, total| {
        bar.set_length(total);
        bar.set_position(done);
    });
    drop(bar);
    let VerifiedHolder { extents, leaves, unfinished } =
        verified.with_context(|| format!("{name} does not verify"))?;
    output::line(format_args!(
        "{name} is sound: {} leaves in {} extent(s), and {} more being fetched. It is one holder's \
         share, and no backup.\nNot checked: that its roots are the chain's, which it asks at each \
         start, and that an indexed tree's leaves are one list. Verify a backup for that.",
        HumanCount(leaves),
        extents.len(),
        unfinished.len()
    ))
}
