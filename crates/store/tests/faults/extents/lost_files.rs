//! A file that is deleted or replaced while it is open is written again, with no peer's help.

use super::{Site, WHOLE, extent};
use crate::history::{History, files, options};
use crate::net::eventually;
use forkwood_disk::{Disk, Simulator};
use forkwood_store::{Options, Store};
use forkwood_trees::{Field, TreeId};
use std::{fs, path::Path};
use tempfile::tempdir;

/// Deletes, or else replaces by a copy, each file whose path has one of these words.
fn lose(dir: &Path, words: &[&str], is_replaced: bool) {
    for word in words {
        let has_word = |it: &Path| it.strip_prefix(dir).unwrap().to_str().unwrap().contains(word);
        let lost = Vec::from_iter(files(dir).into_iter().filter(|path| has_word(path)));
        assert!(!lost.is_empty(), "no file is called {word}");
        for path in lost {
            let copy = path.with_added_extension("copy");
            match is_replaced {
                true => fs::copy(&path, &copy).and_then(|_| fs::rename(&copy, &path)).unwrap(),
                false => fs::remove_file(path).unwrap(),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_writes_them_again_and_reports_damage_until_it_can() {
    let history = History::new(70, 300, 24, 12, Field::from_noise).await;
    let mut site = Site::with_copies(history, 12, &[]).await;
    site.stop(WHOLE).await;
    site.fleet.scrub_bytes_per_s = 1 << 50;
    site.fleet.seed(11, &site.all_extents()).await;
    site.run_to(8).await;
    let (dir, disk) = (site.fleet.disks[&11].0.path().to_owned(), site.fleet.disks[&11].1.clone());
    let holder = site.fleet.holder(11);
    let is_damaged = || holder.extents().iter().any(|it| it.damage.is_some());
    for (is_replaced, end) in [(false, 16), (true, 24)] {
        disk.set_full(true);
        let dir = dir.join(extent(TreeId::NULLIFIERS, 0).to_string());
        lose(&dir, &["leaves", "nodes", "manifest"], is_replaced);
        eventually("the loss is reported", async || is_damaged()).await;
        disk.set_full(false);
        eventually("it is made up for", async || !is_damaged()).await;
        site.run_to(end).await;
        site.check().await;
    }
    drop(holder);
    assert_eq!([site.folded_leaves()], *site.end().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_do_a_whole_store_and_an_archive() {
    let history = History::new(71, 300, 24, 12, Field::from_noise).await;
    for (archive, is_replaced) in [(false, false), (false, true), (true, false)] {
        let (dir, options) = (tempdir().unwrap(), Options { archive, ..options(Disk::default()) });
        let store = history.create(dir.path(), &options).unwrap();
        history.run_to(&store, 22).await;
        store.sync().await.unwrap();
        lose(&dir.path().join("base"), &[".leaves", ".nodes", "part-1/manifest"], is_replaced);
        lose(&dir.path().join("layers"), &[""], is_replaced);
        fs::remove_file(dir.path().join("chain")).unwrap();
        if !is_replaced {
            fs::remove_dir_all(dir.path().join("base/part-1")).unwrap();
        }
        let old_blocks = dir.path().join("archive");
        let mut kept = if archive { files(&old_blocks) } else { Vec::new() };
        let words = ["layers.0", "addresses.0", ".leaves"];
        kept.retain(|path| words.iter().any(|word| path.to_str().unwrap().ends_with(word)));
        if archive {
            lose(&old_blocks, &words, false);
        }
        options.revise(&Options { scrub_bytes_per_s: 1 << 40, ..options.clone() });
        eventually("it has scrubbed", async || store.stats().scrubs > 2).await;
        eventually("the history is back", async || kept.iter().all(|path| path.exists())).await;
        history.run_to(&store, 24).await;
        drop(store);
        Store::verify(dir.path(), &|_, _| ()).unwrap();
        let store = Store::open(dir.path(), options).unwrap();
        assert_eq!(store.tip(), history.reference.tip());
        history.check(&store, 1).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_chain_a_layer_or_a_tape_that_cannot_be_written_again_is_reported_until_it_can() {
    let history = History::new(72, 300, 24, 12, Field::from_noise).await;
    for lost in ["chain", "layers", "archive/0/layers.0"] {
        let dir = tempdir().unwrap();
        let disk = Simulator::new(dir.path()).unwrap();
        let options = Options { archive: true, scrub_bytes_per_s: 1 << 40, ..options(disk.disk()) };
        let store = history.create(dir.path(), &options).unwrap();
        history.run_to(&store, 24).await;
        store.sync().await.and(store.prune().await).unwrap();
        let mut path = dir.path().join(lost);
        path.extend(path.is_dir().then(|| store.tip().number.to_string()));
        let counts = async || {
            store.damage().is_none() && !store.inventory().await.unwrap().sound.blocks.is_empty()
        };
        assert!(counts().await);
        disk.set_full(true);
        fs::remove_file(&path).unwrap();
        eventually("the loss is reported", async || !counts().await).await;
        disk.set_full(false);
        eventually("it is made up for", counts).await;
        assert!(path.exists());
    }
}
