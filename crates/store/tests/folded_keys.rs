//! The on-disk key index answers as an ordered set does, through merges, crashes and damage.

mod shapes;

use forkwood_disk::{Disk, Simulator};
use forkwood_store::keys::{Entry, FoldedKeys, KeysBuilder, Scope, Search, Shape};
use forkwood_trees::{BlockNumber, Code, Field, Leaf, LeafIndex, Result, TreeId};
use futures::executor::block_on;
use rand::Rng;
use shapes::{KeyShape, Keys};
use std::collections::{BTreeMap, BTreeSet};
use std::{fs, os::unix::fs::FileExt, path::Path};

/// Small enough that a few thousand keys fill many files in every level.
const TINY: Shape = Shape { block_entries: 40, segment_entries: [100, 500, 900], run_entries: 700 };

fn scope() -> Scope {
    Scope { base: 0, tree: TreeId(0), parts: [1].into() }
}

struct Leaves {
    source: Keys,
    keys: Vec<Field>,
    shape: Shape,
}

impl Leaves {
    fn new(shape: KeyShape, seed: u64) -> Self {
        Self { source: shape.keys(seed), keys: Vec::new(), shape: TINY }
    }

    fn append(&mut self, count: usize) -> Vec<(Field, LeafIndex)> {
        let start = self.keys.len() as u64;
        self.keys.extend((0..count).map(|_| self.source.draw()));
        (start..self.keys.len() as u64).map(|i| (self.keys[i as usize], LeafIndex(i))).collect()
    }

    fn key_at(&self) -> impl Fn(LeafIndex) -> Result<Field> + Sync {
        |index| Ok(self.keys[index.0 as usize])
    }

    fn build(&mut self, disk: &Disk, dir: &Path, count: usize) -> FoldedKeys {
        let builder = KeysBuilder::shaped(disk, dir, self.shape).unwrap();
        self.append(count).chunks(90).for_each(|keys| builder.add_unsorted(keys).unwrap());
        builder.finish(scope(), BlockNumber(0), &self.key_at()).unwrap();
        FoldedKeys::open_shaped(disk, dir, self.shape).unwrap()
    }

    /// Checks that `index` holds exactly the first `size` leaves.
    fn check(&mut self, index: &FoldedKeys, size: usize) {
        assert_eq!(index.verify(&self.key_at()).unwrap(), size as u64);
        let set: BTreeSet<_> = self.keys[..size].iter().copied().zip(0_u64..).collect();
        let mut probes = vec![Field::ZERO, self.source.near(Field::ZERO)];
        for &key in self.keys.iter().step_by(1 + size / 1500) {
            probes.extend([key, self.source.near(key)]);
        }
        let key = |index: &LeafIndex| self.keys[index.0 as usize];
        let candidates = block_on(index.candidates(Search::Low, &probes)).unwrap();
        for (probe, found) in probes.iter().zip(candidates) {
            let low = set.range(..=(*probe, u64::MAX)).next_back().map(|(key, _)| *key);
            assert_eq!(found.iter().map(key).filter(|key| key <= probe).max(), low, "{probe}");
        }
        for from in [0, self.source.rng.random_range(0..=size as u64), u64::MAX] {
            let found = block_on(index.candidates(Search::Find { from: LeafIndex(from) }, &probes))
                .unwrap();
            for (probe, found) in probes.iter().zip(found) {
                let first = set.range((*probe, from)..=(*probe, u64::MAX)).next().map(|e| e.1);
                assert_eq!(found.iter().find(|i| key(i) == *probe).map(|i| i.0), first, "{probe}");
            }
        }
    }
}

#[test]
fn blocks_of_every_key_shape_are_found_through_merges_and_restarts() {
    for (seed, shape) in (0..24).zip(KeyShape::ALL.into_iter().cycle()) {
        let dir = tempfile::tempdir().unwrap();
        let (disk, mut leaves) = (Disk::default(), Leaves::new(shape, seed));
        if seed >= 18 {
            leaves.source.widen();
        }
        let mut index = leaves.build(&disk, dir.path(), if seed < 6 { 0 } else { 5000 });
        for block in 1..=200 {
            let count = [0, 1, 40, 150][leaves.source.rng.random_range(0..4)];
            let keys = leaves.append(count);
            for _repeat in 0..2 {
                index.add(BlockNumber(block), &keys, &leaves.key_at()).unwrap();
            }
            if block < 4 || block % 50 == 0 {
                leaves.check(&index, leaves.keys.len());
                index.sync().unwrap();
                index = FoldedKeys::open_shaped(&disk, dir.path(), leaves.shape).unwrap();
            }
        }
        leaves.check(&index, leaves.keys.len());
        assert_eq!(disk.list(dir.path()).unwrap().len(), index.segments().len() + 1, "{shape:?}");
    }
}

#[test]
fn a_widened_index_has_the_old_entries_and_the_new_but_none_of_a_leaf_that_has_left() {
    /// The leaves from this index on can no longer be read.
    struct Before<'a>(&'a [Field], u64);
    impl forkwood_store::keys::Leaves for Before<'_> {
        fn key_at(&self, index: LeafIndex) -> Result<Field> {
            Ok(self.0[..self.1 as usize][index.0 as usize])
        }

        fn is_held(&self, index: LeafIndex) -> bool {
            index.0 < self.1
        }
    }
    for shape in KeyShape::ALL {
        let (old_dir, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (disk, mut leaves) = (Disk::default(), Leaves::new(shape, 4));
        let arriving = leaves.append(2000);
        let old = leaves.build(&disk, old_dir.path(), 4000);
        for block in 1..=10 {
            old.add(BlockNumber(block), &leaves.append(150), &leaves.key_at()).unwrap();
        }
        let builder = KeysBuilder::shaped(&disk, dir.path(), TINY).unwrap();
        builder.add_unsorted(&arriving).unwrap();
        builder.finish_with(Some(&old), scope(), old.block(), &Before(&leaves.keys, 6700)).unwrap();
        drop(old_dir);
        leaves.check(&FoldedKeys::open_shaped(&disk, dir.path(), TINY).unwrap(), 6700);
    }
}

#[test]
fn a_leaf_that_ends_the_old_index_and_comes_back_is_in_the_widened_one_once() {
    let (old_dir, dir) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (disk, mut leaves) = (Disk::default(), Leaves::new(KeyShape::Ascending, 5));
    let old = leaves.build(&disk, old_dir.path(), 50);
    let builder = KeysBuilder::new(&disk, dir.path()).unwrap();
    builder.add_unsorted(&[(leaves.keys[49], LeafIndex(49))]).unwrap();
    builder.finish_with(Some(&old), scope(), old.block(), &leaves.key_at()).unwrap();
    leaves.check(&FoldedKeys::open(&disk, dir.path()).unwrap(), 50);
}

#[test]
fn every_leaf_is_found_from_its_own_index() {
    let dir = tempfile::tempdir().unwrap();
    let mut leaves = Leaves::new(KeyShape::Nested, 1);
    let index = leaves.build(&Disk::default(), dir.path(), 5000);
    for (key, at) in leaves.keys.iter().zip((0..).map(LeafIndex)) {
        assert!(
            block_on(index.candidates(Search::Find { from: at }, &[*key])).unwrap()[0]
                .contains(&at),
            "{key}"
        );
    }
}

#[test]
fn sorted_ranges_and_stray_keys_build_one_compact_index() {
    for shape in KeyShape::ALL {
        let dir = tempfile::tempdir().unwrap();
        let (disk, mut leaves) = (Disk::default(), Leaves::new(shape, 2));
        let builder = KeysBuilder::new(&disk, dir.path()).unwrap();
        let mut keys = leaves.append(100_000);
        assert!(shape == KeyShape::Ascending || builder.add_sorted(&keys).is_err());
        keys.sort();
        keys.chunks(30_000).rev().for_each(|range| builder.add_sorted(range).unwrap());
        builder.add_unsorted(&leaves.append(2)).unwrap();
        builder.finish(scope(), BlockNumber(0), &leaves.key_at()).unwrap();
        let index = FoldedKeys::open(&disk, dir.path()).unwrap();
        leaves.check(&index, 100_002);
        let limit = if shape == KeyShape::Nested { 20 } else { 11 };
        assert!(index.disk_bytes() < limit * 100_000, "{shape:?}: {}", index.disk_bytes());
    }
}

#[test]
fn a_power_cut_at_any_call_keeps_the_synced_blocks_and_the_rest_can_be_added_again() {
    for calls in 0.. {
        let (dir, image) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        let mut leaves = Leaves::new(KeyShape::Nested, 3);
        let index = leaves.build(&simulator.disk(), dir.path(), 200);
        let blocks: Vec<_> = (1..=4).map(|n| (BlockNumber(n), leaves.append(200))).collect();
        let fold = |index: &FoldedKeys, leaves: &Leaves, pair: &[(BlockNumber, Vec<_>)]| {
            pair.iter()
                .try_for_each(|(n, keys)| index.add(*n, keys, &leaves.key_at()).map(drop))?;
            index.sync()
        };
        simulator.cut_power_after(calls);
        let synced = 2 * blocks.chunks(2).take_while(|p| fold(&index, &leaves, p).is_ok()).count();

        simulator.crash_image(image.path(), calls).unwrap();
        let disk = Simulator::new(image.path()).unwrap().disk();
        let index = FoldedKeys::open_shaped(&disk, image.path(), TINY).unwrap();
        assert!(index.block().0 >= synced as u64);
        leaves.check(&index, 200 + 200 * index.block().0 as usize);
        fold(&index, &leaves, &blocks).unwrap();
        leaves.check(&index, 1000);
        assert_eq!(disk.list(image.path()).unwrap().len(), index.segments().len() + 1);
        if synced == blocks.len() {
            return assert!(calls > 50, "the cuts should fall among many calls");
        }
    }
}

#[test]
fn an_add_that_failed_once_can_be_repeated() {
    for calls in 0..40 {
        let dir = tempfile::tempdir().unwrap();
        let simulator = Simulator::new(dir.path()).unwrap();
        let mut leaves = Leaves::new(KeyShape::Clustered, 4);
        let index = leaves.build(&simulator.disk(), dir.path(), 200);
        let keys = leaves.append(1500);
        simulator.fail_after(calls);
        assert!(index.add(BlockNumber(1), &keys, &leaves.key_at()).is_err());
        index.add(BlockNumber(1), &keys, &leaves.key_at()).unwrap();
        index.sync().unwrap();
        leaves.check(&FoldedKeys::open(&Disk::default(), dir.path()).unwrap(), 1700);
    }
}

#[test]
fn a_page_of_another_index_with_the_same_keys_and_names_does_not_pass() {
    let (dir, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let build = |dir| Leaves::new(KeyShape::Random, 5).build(&Disk::default(), dir, 600);
    let (name, _) = build(dir.path()).segments().remove(0);
    drop(build(other.path()));
    let mut bytes = fs::read(dir.path().join(&name)).unwrap();
    bytes[..4096].copy_from_slice(&fs::read(other.path().join(&name)).unwrap()[..4096]);
    fs::write(dir.path().join(&name), bytes).unwrap();
    let index = FoldedKeys::open(&Disk::default(), dir.path()).unwrap();
    assert_eq!(index.scrub(&mut |_| Ok(())).unwrap_err().code, Code::Corrupt);
}

#[test]
fn a_flipped_bit_anywhere_is_reported_and_never_changes_an_answer() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, mut leaves) = (Disk::default(), Leaves::new(KeyShape::Random, 6));
    let index = leaves.build(&disk, dir.path(), 600);
    let sound = block_on(index.candidates(Search::Low, &leaves.keys)).unwrap();
    let with_bytes = |name: String| (name.clone(), fs::read(dir.path().join(name)).unwrap());
    let files: Vec<_> = disk.list(dir.path()).unwrap().into_iter().map(with_bytes).collect();
    drop(index);
    for (name, bytes) in files {
        for at in (0..bytes.len()).step_by(11) {
            let mut damaged = bytes.clone();
            damaged[at] ^= 1 << (at % 8);
            fs::write(dir.path().join(&name), damaged).unwrap();
            let scrubbed = FoldedKeys::open(&disk, dir.path()).and_then(|index| {
                let found = block_on(index.candidates(Search::Low, &leaves.keys));
                assert!(found.map_or_else(|e| e.code == Code::Corrupt, |found| found == sound));
                index.scrub(&mut |_| Ok(()))
            });
            assert_eq!(scrubbed.unwrap_err().code, Code::Corrupt, "byte {at} of {name}");
        }
        fs::write(dir.path().join(&name), bytes).unwrap();
    }
}

#[test]
fn verify_notices_a_leaf_that_is_not_what_the_index_says() {
    let dir = tempfile::tempdir().unwrap();
    let mut leaves = Leaves::new(KeyShape::Random, 7);
    let index = leaves.build(&Disk::default(), dir.path(), 600);
    leaves.keys.swap(17, 18);
    assert_eq!(index.verify(&leaves.key_at()).unwrap_err().code, Code::Corrupt);
}

#[test]
fn the_scrub_finds_a_bit_that_flips_anywhere_in_a_segment_that_is_open() {
    let dir = tempfile::tempdir().unwrap();
    let index = Leaves::new(KeyShape::Random, 7).build(&Disk::default(), dir.path(), 600);
    let path = dir.path().join(index.segments().remove(0).0);
    let file = fs::File::options().write(true).open(&path).unwrap();
    for (at, byte) in (0..).zip(fs::read(&path).unwrap()).step_by(7) {
        file.write_all_at(&[byte ^ 1], at).unwrap();
        assert_eq!(index.scrub(&mut |_| Ok(())).unwrap_err().code, Code::Corrupt, "byte {at}");
        file.write_all_at(&[byte], at).unwrap();
    }
    index.scrub(&mut |_| Ok(())).unwrap();
}

/// A holder has one leaf in eight, and its gaps shrink as any holder's leaves arrive.
#[test]
fn a_filter_stops_most_stray_keys_and_none_that_a_search_has_a_leaf_for() {
    for (seed, shape) in (0..12).zip(KeyShape::ALL.into_iter().cycle()) {
        let (with_gaps, dir) = (seed < 6, tempfile::tempdir().unwrap());
        let (mut leaves, mut all) = (Leaves::new(shape, seed), BTreeMap::new());
        let index = leaves.build(&Disk::default(), dir.path(), 0);
        for block in 1..=60 {
            let mut changed = BTreeSet::new();
            for (key, at) in leaves.append(400) {
                if !with_gaps || !all.contains_key(&(key, 0)) {
                    let id = (key, if with_gaps { 0 } else { at.0 });
                    changed
                        .extend(all.range(..id).next_back().map(|it| *it.0).filter(|_| with_gaps));
                    changed.insert(id);
                    all.insert(id, at);
                }
            }
            let entry = |id: &(Field, u64)| {
                let next_key = all.range(id..).nth(1).map_or(Field::ZERO, |(next, _)| next.0);
                let leaf = Leaf { key: id.0, next_key, ..Leaf::default() };
                if with_gaps { Entry::linked(&leaf, all[id]) } else { (id.0, all[id]).into() }
            };
            let own = Vec::from_iter(changed.iter().filter(|id| all[id].0 % 8 == 0).map(entry));
            index.add(BlockNumber(block), &own, &leaves.key_at()).unwrap();
            // Some segments are searched before they have a filter.
            if block % 15 != 0 || block == 60 {
                index.make_filters(with_gaps, &|| true).unwrap();
            }
            if block % 5 != 0 {
                continue;
            }
            let mut probes = leaves.keys.clone();
            probes.extend(leaves.keys.iter().map(|&key| leaves.source.near(key)));
            let search = if with_gaps { Search::Low } else { Search::Find { from: LeafIndex(0) } };
            let (found, snapshot) = (block_on(index.candidates(search, &probes)), index.snapshot());
            let mut strays = [0, 0];
            for (probe, found) in probes.iter().zip(found.unwrap()) {
                let passes = snapshot.screen(search, probe, with_gaps).passes();
                assert!(passes || found.is_empty(), "{shape:?}: it hides {found:?} from {probe}");
                strays[usize::from(passes)] += usize::from(found.is_empty());
            }
            if block == 60 && shape == KeyShape::Random {
                assert!(strays[0] > 3 * strays[1], "stopped and passed: {strays:?}");
                assert!((1..4 * index.entries()).contains(&index.filter_bytes()));
            }
        }
    }
}
