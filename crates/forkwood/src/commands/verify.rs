//! `forkwood verify`.

use crate::checking::{self, Checked};
use crate::{left_out::tell_left_out, output, share::Share, shares};
use anyhow::{Context, Result};
use forkwood_access::progress;
use forkwood_store::{Contents, EXTENTS, Holder, Inspected, Stock, Verified, VerifiedHolder};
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
    pub async fn run(self) -> Result<()> {
        let share = match &self.config {
            Some(config) => Share::of_config(config)?,
            None => Share::in_dir(&self.data.context("one of the options is required")?),
        };
        let all = shares::in_or_itself(&share.data_dir)?;
        let verified = async {
            let notes = all.iter().map(|it| checking::notes(it)).collect::<Result<Vec<_>>>()?;
            match all == [share.data_dir.clone()] {
                true => verify_one(&share).await.map(|()| notes),
                false => verify_shares(&share.data_dir, &all).await.map(|()| notes),
            }
        };
        let unsound = || format!("{} does not verify", share.data_dir.display());
        for note in verified.await.with_context(unsound)?.concat() {
            output::line(format_args!(
                "Not checked: {}, which has no checksum. It is an earlier release's, or cut short.",
                note.display()
            ))?;
        }
        output::line(
            "Not checked: the bytes of the base that no block is read from. Those are padding, gaps, \
             records that a layer has replaced, and files that a fold has left unused.",
        )
    }
}

async fn verify_one(share: &Share) -> Result<()> {
    let (dir, extents) = (share.data_dir.display(), share.data_dir.join(EXTENTS));
    if extents.try_exists()? {
        let found = Inspected::of(&share.data_dir)?;
        found.check_is_finished()?;
        verify_extents(&extents)?;
        if found.contents == Contents::Remains(vec![EXTENTS]) {
            return Ok(());
        }
    }
    let checked = checking::store(share, &progress::of("Verifying")).await?;
    let Verified { tip, base_leaves, layers, parts_held, parts, archived } = &checked.verified;
    output::line(format_args!(
        "{dir} is sound up to block {tip}: {} leaves in the base, and {layers} layer(s).",
        HumanCount(*base_leaves)
    ))?;
    for blocks in archived {
        let (first, last) = (blocks.start(), blocks.end());
        output::line(format_args!("So is its archive of blocks {first} to {last}."))?;
    }
    let held = parts_held.len();
    if held < usize::from(*parts) {
        let ids = Vec::from_iter(parts_held.iter().map(|part| part.0));
        output::line(format_args!(
            "It holds {held} of {parts} parts, {ids:?}, so it is one holder's share, and no \
             backup; verify the others too.\nNot checked: that an indexed tree's leaves are \
             one list, where that runs through other parts. Verify a backup for that."
        ))?;
    }
    tell_the_rest(checked)
}

async fn verify_shares(dir: &Path, all: &[PathBuf]) -> Result<()> {
    all.iter().try_for_each(|share| Inspected::of(share)?.check_is_finished())?;
    shares::check_are_all(all)?;
    let (checked, leaves) = checking::shares(all, &progress::of("Verifying")).await?;
    output::line(format_args!(
        "{} is sound up to block {}: {} leaves in {} share(s).",
        dir.display(),
        checked.verified.tip,
        HumanCount(leaves),
        all.len()
    ))?;
    tell_the_rest(checked)
}

fn tell_the_rest(checked: Checked) -> Result<()> {
    if let Some(covered) = checked.logged {
        output::line(format_args!(
            "Its log is unbroken, and covers {covered}. Only `restore` hashes the blocks in the log."
        ))?;
    }
    tell_left_out(&Stock { orders: checked.unwitnessed, ..Stock::default() })?;
    if checked.is_unrecorded {
        output::line(
            "Not checked: that it has lost no old block or witness, since it has no inventory.",
        )?;
    }
    Ok(())
}

fn verify_extents(dir: &Path) -> Result<()> {
    let name = dir.display();
    let VerifiedHolder { extents, leaves, unfinished } =
        Holder::verify(dir, &progress::of("Verifying")).with_context(|| name.to_string())?;
    output::line(format_args!(
        "{name} is sound: {} leaves in {} extent(s), and {} more being fetched. It is one holder's \
         share, and no backup.\nNot checked: that its roots are the chain's, which it asks at each \
         start, and that an indexed tree's leaves are one list. Verify a backup for that.",
        HumanCount(leaves),
        extents.len(),
        unfinished.len()
    ))
}
