//! `verify` finds damage in every file, and wrong content behind a good checksum.

use crate::history::{History, files, flip, options, quick_options};
use forkwood_disk::Disk;
use forkwood_store::Store;
use forkwood_store::base::{Cut, PartId};
use forkwood_store::base::{Record, layout::Layout};
use forkwood_store::load::{LeafSource, Seeded, load, load_parts};
use forkwood_store::record::{NodeAt, encode_node};
use forkwood_trees::{Code, Field, Genesis, Leaf, LeafIndex, Result, Seed, TreeId, TreeKind};
use std::{fs, ops::Range, path::Path};
use tempfile::{TempDir, tempdir};

fn verify(dir: &Path) -> Result<u64> {
    Store::verify(dir, &|done, total| assert!(done <= total)).map(|verified| verified.base_leaves)
}

async fn stopped_store(commands: usize) -> (History, TempDir) {
    let (history, dir) =
        (History::new(5, 12_000, commands, 20, Field::from_noise).await, tempdir().unwrap());
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    history.run_to(&store, usize::MAX).await;
    assert_eq!(verify(dir.path()).unwrap_err().code, Code::Unavailable, "the store is open");
    drop(store);
    (history, dir)
}

#[tokio::test]
async fn a_flipped_bit_in_any_file_is_found() {
    let (_, dir) = stopped_store(8).await;
    assert!(verify(dir.path()).unwrap() > 12_000);
    for path in files(dir.path()) {
        // The base's files have a few unused bytes, but begin and end with a record.
        for offset in [0, path.metadata().unwrap().len() - 1] {
            flip(&path, offset);
            let found = verify(dir.path()).map_err(|error| error.code);
            assert_eq!(found, Err(Code::Corrupt), "{} at {offset}", path.display());
            flip(&path, offset);
        }
    }
    verify(dir.path()).unwrap();
}

#[tokio::test]
async fn a_wrong_hash_with_a_good_checksum_is_found_at_every_level() {
    let (_, dir) = stopped_store(0).await;
    let layout = Layout {
        tree: TreeId::NULLIFIERS,
        kind: TreeKind::IndexedSet,
        cut: forkwood_store::base::Cut::Whole,
    };
    for at in (4..=13).map(|level| NodeAt { level, position: 4100 >> level }) {
        let spot = layout.locate(Record::Node(at));
        let name = format!("base/{}/1.{:?}", spot.part, spot.column).to_lowercase();
        let path = dir.path().join(name);
        let (sound, file) = (fs::read(&path).unwrap(), Disk::default().open(&path).unwrap());
        let mut wrong = encode_node(at, Field::from(7));
        Record::Node(at).mask_of(&sound[spot.bytes.clone()]).apply(&mut wrong);
        file.write_at(&wrong, spot.bytes.start as u64).unwrap();
        assert!(verify(dir.path()).unwrap_err().message.contains("children's hash"), "{at:?}");
        file.write_at(&sound, 0).unwrap();
    }
}

#[tokio::test]
async fn an_index_of_other_keys_is_found() {
    let ((_, dir), other) = (stopped_store(0).await, tempdir().unwrap());
    let other_history = History::new(6, 12_000, 0, 1, Field::from_noise).await;
    drop(other_history.create(other.path(), &quick_options(other.path())).unwrap());
    let keys = Path::new("base/keys/1");
    fs::remove_dir_all(dir.path().join(keys)).unwrap();
    fs::rename(other.path().join(keys), dir.path().join(keys)).unwrap();
    assert!(verify(dir.path()).unwrap_err().message.contains("key index"));
}

/// A seed in which one leaf links to the wrong index.
struct Mislinked(Seeded);

impl LeafSource for Mislinked {
    fn size(&self, tree: TreeId) -> u64 {
        self.0.size(tree)
    }

    fn leaves(&self, tree: TreeId, indices: Range<u64>) -> Result<Vec<Leaf>> {
        let mut leaves = self.0.leaves(tree, indices.clone())?;
        if tree == TreeId::NULLIFIERS && indices.contains(&50) {
            leaves[50 - indices.start as usize].next_index = LeafIndex(52);
        }
        Ok(leaves)
    }
}

#[tokio::test]
async fn a_broken_list_is_found_though_every_hash_holds() {
    let (genesis, dir, options) =
        (Default::default(), tempdir().unwrap(), options(Disk::default()));
    let source = Mislinked(Seeded::new(&genesis).unwrap());
    let load = |base: &Path| load(&options.disk, base, &genesis, &source, &|_| ());
    Store::create_with(dir.path(), &genesis, 3, &options, load).unwrap();
    assert!(verify(dir.path()).unwrap_err().message.contains("linked in key order"));
}

#[tokio::test]
async fn a_broken_list_is_found_in_a_strided_base_that_has_every_part() {
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 80_000 }), ..Genesis::default() };
    let (options, source) = (options(Disk::default()), Mislinked(Seeded::new(&genesis).unwrap()));
    let verdict = |held: &[PartId]| {
        let dir = tempdir().unwrap();
        let load = |base: &Path| {
            load_parts(&options.disk, base, &genesis, &source, (Cut::Strided(4), held), &|_| ())
        };
        Store::create_with(dir.path(), &genesis, 3, &options, load).unwrap();
        verify(dir.path())
    };
    let every_part = [1, 2, 3, 4].map(PartId);
    assert!(verdict(&every_part).unwrap_err().message.contains("linked in key order"));
    // The list runs through both shares, and so neither shows the fault.
    every_part.chunks(2).for_each(|share| assert!(verdict(share).is_ok()));
}

#[tokio::test]
async fn a_missing_file_is_reported_and_not_made_again() {
    let (dir, options) = (tempdir().unwrap(), options(Disk::default()));
    Store::create(dir.path(), &Default::default(), 3, &options, &|_| ()).unwrap();
    let lost = dir.path().join("base/part-1/1.leaves");
    fs::remove_file(&lost).unwrap();
    let error = verify(dir.path()).unwrap_err();
    assert!(error.code == Code::Corrupt && error.message.contains("1.leaves"), "{error}");
    assert!(!lost.exists());
}
