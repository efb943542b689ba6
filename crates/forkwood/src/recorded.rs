//! A backup's record of its old blocks and witnesses, since a listing cannot show what has gone.

use anyhow::{Context, Result, ensure};
use forkwood_access::stopped::reading;
use forkwood_disk::Disk;
use forkwood_store::{BlockSet, Inspected, Options, Stock, Store};
use std::path::Path;

pub const FILE: &str = "backup-inventory.json";
/// Lists the files of a backup's copy as they were when it was first followed.
pub const FOLLOWED_FILES: &str = "followed-files.json";

/// Opens the copy in `dir`, which `options` have claimed, only to read it. A writer would begin a
/// fold, and leave it half done.
pub fn open(dir: &Path, options: &Options) -> Result<Store> {
    let reading = Options { disk: options.disk.reader(), archive: false, ..options.clone() };
    Ok(Store::open_as_donor(dir, reading)?)
}

/// Records what the finished `copy` in `dir` has. One without a stamp is an embedded store, whose
/// chain can go on.
pub async fn write(copy: &Store, dir: &Path, disk: &Disk) -> Result<()> {
    if copy.stamp().is_empty() {
        return Ok(());
    }
    Ok(disk.write_note(&dir.join(FILE), &serde_json::to_vec(&stock_of(copy).await?)?)?)
}

async fn stock_of(copy: &Store) -> Result<Stock> {
    let Stock { blocks, orders } = copy.inventory().await?.possible;
    // The later ones are in its layers.
    Ok(Stock { blocks: blocks.without(&BlockSet::after(copy.chain().oldest.number)), orders })
}

/// `None` for a server's data, and for a copy of a release that kept no record of it.
pub fn read(dir: &Path) -> Result<Option<Stock>> {
    let path = dir.join(FILE);
    if Inspected::of(dir)?.is_a_servers() {
        return Ok(None);
    }
    let stock = Disk::read_only().read_note(&path)?.map(|json| serde_json::from_slice(&json));
    stock.transpose().with_context(|| format!("{} is damaged", path.display()))
}

/// [`check`] for a directory that is to be founded, whose cluster will believe what it shows.
pub async fn check_unfounded(dir: &Path) -> Result<()> {
    if !Store::exists(dir) || Store::needs_upgrade(dir) {
        return Ok(());
    }
    // The founding itself sees to these.
    let found = Inspected::of(dir)?;
    if found.unfinished.is_some() || found.has_lost_history()? {
        return Ok(());
    }
    let Some(recorded) = read(dir)? else { return Ok(()) };
    let checked = check(&Store::open_as_donor(dir, reading())?, &recorded).await;
    checked.with_context(|| format!("{} is not as it was restored", dir.display()))
}

/// Fails unless the `copy` has just what was `recorded` of it.
pub async fn check(copy: &Store, recorded: &Stock) -> Result<()> {
    let window = Stock { blocks: BlockSet::since(copy.chain().oldest.number), ..Stock::default() };
    let (has, recorded) = (stock_of(copy).await?.with(&window), recorded.with(&window));
    let lost = copy.canonical_among(recorded.beyond(&has)).await?;
    let cure = format!("to go on without them, delete its file `{FILE}`");
    ensure!(lost.blocks.is_empty(), "it has lost {}; {cure}", lost.blocks);
    ensure!(lost.orders.is_empty(), "it has lost the witnesses of {}; {cure}", lost.orders);
    let more = copy.canonical_among(has.without(&recorded)).await?;
    let wrong = format!("its file `{FILE}` is damaged or another backup's, and does not list");
    ensure!(more.blocks.is_empty(), "{wrong} {}", more.blocks);
    ensure!(more.orders.is_empty(), "{wrong} the witnesses of {}", more.orders);
    let past_tip = BlockSet::after(copy.tip().number);
    let unknown = recorded.orders.within(&past_tip);
    ensure!(unknown.is_empty(), "its file `{FILE}` lists {unknown}, which is past its tip");
    Ok(())
}
