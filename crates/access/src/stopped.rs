//! Reads backups, and other stores that no server has open.

use crate::{progress, setup::upgrade};
use anyhow::bail;
use forkwood_client::ServerStatus;
use forkwood_disk::Disk;
use forkwood_store::{Floor, Options, Store};
use forkwood_trees::{BlockNumber, Error, Result};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

/// The options to read a store or a holder with, whatever it has of the leaves.
pub fn reading() -> Options {
    Options { disk: Disk::read_only(), floor: Some(Floor::default()), ..Options::default() }
}

/// Opens the store in `dir`, which `reading` has claimed for reading. One of an earlier release is
/// upgraded in a copy in `scratch`, which must outlive the store.
pub fn open_unchanged(dir: &Path, reading: Options, scratch: &Path) -> Result<Store> {
    Store::open(&upgraded(dir, &scratch.join("upgraded"))?, reading)
}

/// Where the store in `dir` can be read: there, or in `copy` if it is of an earlier release.
pub fn upgraded(dir: &Path, copy: &Path) -> Result<PathBuf> {
    if !Store::needs_upgrade(dir) {
        return Ok(dir.into());
    }
    let scratch = copy.parent().expect("a copy is made in a scratch directory");
    let copying = progress::spinner("Copying");
    let copied = Disk::within(scratch)?.copy_temporary(dir, copy).map_err(Error::from);
    drop(copying);
    copied.and_then(|()| upgrade(copy)).map_err(|Error { code, message }| {
        let dir = dir.display();
        code.because(format!("{dir} is of an earlier release, and is read from a copy: {message}"))
    })?;
    Ok(copy.into())
}

/// Fails unless a copy has every block of its source's history, and can serve them all.
///
/// The copy is one that has been opened for writing. That joins its history to its state, which
/// could not be done once it is write-protected.
pub fn check_has_history(
    copy: Store,
    source: &[RangeInclusive<BlockNumber>],
) -> anyhow::Result<()> {
    let archive = copy.archive();
    if archive.as_ref().is_some_and(|archive| !archive.reaches_state) {
        bail!(
            "its history could not be joined to its state; after a gap, that takes room for one \
             more copy of the base"
        );
    }
    if let Some(fault) =
        archive.as_ref().and_then(|it| it.fault.as_ref().or(it.unsaved_index.as_ref()))
    {
        bail!("its history cannot be served in full: {fault}");
    }
    let copied = archive.map(|archive| archive.blocks).unwrap_or_default();
    if let Some(lacking) = first_lacking(&copied, source) {
        bail!("the copy lacks some of the blocks {} to {}", lacking.start(), lacking.end());
    }
    Ok(())
}

/// The blocks that a server's archive has.
pub fn history_of(status: &ServerStatus) -> Vec<RangeInclusive<BlockNumber>> {
    status.archived.iter().map(|it| BlockNumber(it.first)..=BlockNumber(it.last)).collect()
}

/// The first range of `source` that `copied` does not cover. Its last range ends with the tip, which
/// may have moved.
pub fn first_lacking<'a>(
    copied: &[RangeInclusive<BlockNumber>],
    source: &'a [RangeInclusive<BlockNumber>],
) -> Option<&'a RangeInclusive<BlockNumber>> {
    source.iter().find(|wanted| {
        !copied.iter().any(|has| {
            has.start() <= wanted.start()
                && (has.end() >= wanted.end() || Some(has) == copied.last())
        })
    })
}

/// An embedded store at block 8 whose history has only block 0, and the options to open it with.
#[cfg(test)]
async fn archive_with_a_gap(dir: &Path) -> (PathBuf, Options) {
    let options = Options { archive: true, ..Options::default() };
    let [data, early] = ["data", "early"].map(|name| dir.join(name));
    for dir in [&data, &early] {
        Store::create(dir, &Default::default(), 2, &Options::default(), &|_| ()).unwrap();
    }
    drop(Store::open(&early, options.clone()).unwrap());
    let store = Store::open(&data, Options::default()).unwrap();
    for _ in 0..8 {
        store.commit(&mut store.fork(None).unwrap(), Vec::new()).await.unwrap();
    }
    store.prune().await.unwrap();
    drop(store);
    std::fs::rename(early.join("archive"), data.join("archive")).unwrap();
    (data, options)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_with_no_room_to_join_its_history_to_its_state_or_to_index_it_is_refused() {
    let dir = tempfile::tempdir().unwrap();
    let (data, options) = archive_with_a_gap(dir.path()).await;

    let source = [BlockNumber(0)..=BlockNumber(0)];
    for words in ["could not be joined", "cannot be served"] {
        Disk::default().remove_all(&data.join("archive/0/keys")).unwrap();
        let simulator = forkwood_disk::Simulator::new(&data).unwrap();
        simulator.set_capacity(simulator.used_bytes());
        simulator.set_full_under(Some(&data.join("archive/0/keys")));
        let short = Options { disk: simulator.disk(), ..options.clone() };
        let refusal = check_has_history(Store::open(&data, short).unwrap(), &source).unwrap_err();
        assert!(refusal.to_string().contains(words), "{refusal}");
        check_has_history(Store::open(&data, options.clone()).unwrap(), &source).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_verifies_wherever_its_indexing_was_cut_short() {
    let dir = tempfile::tempdir().unwrap();
    let (data, options) = archive_with_a_gap(dir.path()).await;
    drop(Store::open(&data, options.clone()).unwrap());

    let index = data.join("archive/0/keys/1");
    for calls in 0.. {
        Disk::default().remove_all(&index).unwrap();
        let simulator = forkwood_disk::Simulator::new(&data).unwrap();
        simulator.cut_power_after(calls);
        drop(Store::open(&data, Options { disk: simulator.disk(), ..options.clone() }));
        Store::verify(&data, &|_, _| ()).unwrap_or_else(|error| panic!("{calls} calls: {error}"));
        if index.join("manifest").exists() {
            break;
        }
        assert!(calls < 1000, "it builds no index");
    }
}
