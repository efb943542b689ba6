//! `forkwood verify`.

use crate::{output, recorded, share::Share, shares};
use anyhow::{Context, Result, ensure};
use forkwood_access::{progress, stopped::reading};
use forkwood_disk::Disk;
use forkwood_replica::backup::{LoggedBlocks, is_followed};
use forkwood_replica::missing_history;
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
    pub async fn run(self) -> Result<()> {
        let share = match &self.config {
            Some(config) => Share::of_config(config)?,
            None => Share::in_dir(&self.data.context("one of the options is required")?),
        };
        let (dir, extents) = (share.data_dir.display(), share.data_dir.join(EXTENTS));
        let all = shares::in_or_itself(&share.data_dir)?;
        all.iter()
            .try_for_each(|it| check_notes(it))
            .with_context(|| format!("{dir} does not verify"))?;
        if all != [share.data_dir.clone()] {
            return verify_shares(&share.data_dir, &all)
                .with_context(|| format!("{dir} does not verify"));
        }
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
        recorded::check(&share.data_dir).await.with_context(|| format!("{dir} does not verify"))?;
        check_history(&share.data_dir).await.with_context(|| format!("{dir} does not verify"))?;
        let logged = logged(&share.data_dir).with_context(|| format!("{dir} does not verify"))?;
        let Verified { tip, base_leaves, layers, parts_held, parts, archived } = verified;
        output::line(format_args!(
            "{dir} is sound up to block {tip}: {} leaves in the base, and {layers} layer(s).",
            HumanCount(base_leaves)
        ))?;
        for blocks in archived {
            let (first, last) = blocks.into_inner();
            output::line(format_args!("So is its archive of blocks {first} to {last}."))?;
        }
        logged.map_or(Ok(()), output::line)?;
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

/// Reads the small files that a backup has beside its store.
fn check_notes(dir: &Path) -> Result<()> {
    forkwood_store::superblock::Superblock::verify(dir)?;
    shares::Manifest::read(dir)?;
    Disk::read_only().read_note(&dir.join(recorded::FOLLOWED_FILES))?;
    recorded::read(dir).map(drop)
}

fn verify_shares(dir: &Path, all: &[PathBuf]) -> Result<()> {
    all.iter().try_for_each(|share| Inspected::of(share)?.check_is_finished())?;
    shares::check_are_all(all)?;
    let tip = verify(&Share::in_dir(&all[0]))?.tip;
    let mut leaves = 0;
    for share in all {
        let named = || share.display().to_string();
        leaves += verify_holder(&share.join(EXTENTS)).with_context(named)?.leaves;
    }
    shares::open(all)?;
    let logged = logged(&all[0])?;
    output::line(format_args!(
        "{} is sound up to block {tip}: {} leaves in {} share(s).",
        dir.display(),
        HumanCount(leaves),
        all.len()
    ))?;
    logged.map_or(Ok(()), output::line)
}

/// Fails if a server lacks old blocks that its cluster counts on it for.
async fn check_history(dir: &Path) -> Result<()> {
    if Store::needs_upgrade(dir) || !Inspected::of(dir)?.is_a_servers() {
        return Ok(());
    }
    let lacked = missing_history(dir, &Store::open_as_donor(dir, reading())?).await?.own;
    ensure!(
        lacked.is_empty(),
        "it lacks {lacked}, which its history has had; put back the volume or the span that has \
         them, or replace the archive if that is lost. If only its data directory was lost, see \
         `forkwood adopt --gaps`"
    );
    Ok(())
}

/// Reads the log of a backup that has one, and gives what to say of it.
fn logged(dir: &Path) -> Result<Option<String>> {
    if !is_followed(dir) {
        return Ok(None);
    }
    let (store, _busy) =
        (Store::open_as_donor(dir, reading())?, progress::spinner("Reading the log"));
    let covered = LoggedBlocks::of(dir, &store.stamp())?.covered(&store.chain());
    Ok(Some(format!(
        "Its log is unbroken, and covers {covered}. Only `restore` hashes the blocks in the log."
    )))
}

/// [`Store::verify_share`], with a progress bar.
fn verify(share: &Share) -> Result<Verified> {
    Ok(Store::verify_share(&share.data_dir, share.holds(), &progress::of("Verifying"))?)
}

fn verify_holder(dir: &Path) -> Result<VerifiedHolder> {
    Ok(Holder::verify(dir, &progress::of("Verifying"))?)
}

fn verify_extents(dir: &Path) -> Result<()> {
    let name = dir.display();
    let VerifiedHolder { extents, leaves, unfinished } =
        verify_holder(dir).with_context(|| format!("{name} does not verify"))?;
    output::line(format_args!(
        "{name} is sound: {} leaves in {} extent(s), and {} more being fetched. It is one holder's \
         share, and no backup.\nNot checked: that its roots are the chain's, which it asks at each \
         start, and that an indexed tree's leaves are one list. Verify a backup for that.",
        HumanCount(leaves),
        extents.len(),
        unfinished.len()
    ))
}
