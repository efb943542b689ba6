//! Checking a stopped store or a backup: all that it has, and that it has all that it should.

use crate::shares::{self, Manifest};
use crate::{recorded, share::Share};
use anyhow::{Context, Result, ensure};
use forkwood_access::stopped::reading;
use forkwood_disk::Disk;
use forkwood_replica::backup::{LoggedBlocks, is_followed};
use forkwood_replica::{listed_witnesses, missing_history, notes_in, verify_log};
use forkwood_store::superblock::Superblock;
use forkwood_store::{BlockSet, EXTENTS, Holder, Inspected, Stock, Store, Verified};
use std::path::{Path, PathBuf};

pub type Progress<'a> = &'a (dyn Fn(u64, u64) + Sync);

/// What was found in a directory that is sound.
pub struct Checked {
    pub verified: Verified,
    /// The blocks that it can read, and has never had the witnesses of.
    pub unwitnessed: BlockSet,
    /// The blocks of its log, if it is a followed backup.
    pub logged: Option<String>,
    /// Whether it is a backup that has no record of what it had.
    pub is_unrecorded: bool,
}

/// Reads the small files in `dir`, and returns those that have no checksum. It blocks.
pub fn notes(dir: &Path) -> Result<Vec<PathBuf>> {
    Superblock::verify(dir)?;
    Manifest::read(dir)?;
    recorded::read(dir)?;
    let own = [shares::MANIFEST, recorded::FILE, recorded::FOLLOWED_FILES].map(|it| dir.join(it));
    let mut unchecked = Vec::new();
    for note in own.into_iter().chain(notes_in(dir)) {
        unchecked.extend(Disk::read_only().lacks_checksum(&note)?.then_some(note));
    }
    Ok(unchecked)
}

/// All but the [`notes`] and any extents. It blocks.
pub async fn store(share: &Share, progress: Progress<'_>) -> Result<Checked> {
    let dir = &share.data_dir;
    let verified = Store::verify_share(dir, share.holds(), progress)?;
    verify_log(dir)?;
    let (is_a_servers, record) = (Inspected::of(dir)?.is_a_servers(), recorded::read(dir)?);
    let mut checked =
        Checked { verified, unwitnessed: BlockSet::default(), logged: None, is_unrecorded: false };
    if Store::needs_upgrade(dir) {
        return Ok(checked);
    }
    let store = Store::open_as_donor(dir, reading())?;
    if is_followed(dir) {
        checked.logged = Some(LoggedBlocks::of(dir, &store.stamp())?.covered(&store.chain()));
    }
    if let Some(record) = &record {
        recorded::check(&store, record).await?;
    }
    if !store.stamp().is_empty() {
        checked.unwitnessed = unwitnessed(&store).await?;
        checked.is_unrecorded = !is_a_servers && record.is_none();
    }
    if is_a_servers {
        check_history(dir, &store, &checked.unwitnessed).await?;
    }
    Ok(checked)
}

/// Some or all of a backup's shares, of which the first has the chain. Returns the number of their
/// leaves too. It blocks.
pub async fn shares(dirs: &[PathBuf], progress: Progress<'_>) -> Result<(Checked, u64)> {
    dirs.iter().try_for_each(|share| Inspected::of(share)?.check_is_finished())?;
    let (checked, mut leaves) = (store(&Share::in_dir(&dirs[0]), progress).await?, 0);
    for share in dirs {
        let verified = Holder::verify(&share.join(EXTENTS), progress);
        leaves += verified.with_context(|| share.display().to_string())?.leaves;
    }
    if Manifest::read(&dirs[0])?.is_some_and(|it| usize::from(it.place.shares) == dirs.len()) {
        shares::open(dirs)?;
    }
    Ok((checked, leaves))
}

async fn unwitnessed(store: &Store) -> Result<BlockSet> {
    let (chain, Stock { mut blocks, orders }) = (store.chain(), store.inventory().await?.possible);
    blocks.extend([chain.oldest.number..=chain.tip.number]);
    let orders = blocks.with_parents().without(&orders);
    Ok(store.canonical_among(Stock { orders, ..Stock::default() }).await?.orders)
}

/// Fails if a server lacks old blocks, or witnesses of those, that its cluster counts on it for.
async fn check_history(dir: &Path, store: &Store, unwitnessed: &BlockSet) -> Result<()> {
    let lacked = missing_history(dir, store).await?;
    ensure!(
        lacked.is_empty(),
        "it lacks {lacked}, which its history has had; put back the volume or the span that has \
         them, or replace the archive if that is lost. If only its data directory was lost, see \
         `forkwood adopt --gaps`"
    );
    // Other servers have those of the window, which it may have yet to fetch.
    let old = unwitnessed.without(&BlockSet::after(store.chain().oldest.number));
    let lost = Stock { orders: old.within(&listed_witnesses(dir, store)?), ..Stock::default() };
    let lost = store.canonical_among(lost).await?.orders;
    ensure!(
        lost.is_empty(),
        "it has lost the witnesses of {lost}; put them back, or to go on without them, run \
         `forkwood adopt --gaps` on it"
    );
    Ok(())
}
