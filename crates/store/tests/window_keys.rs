//! The window's key index answers each view as a search of its own ancestors would.

mod shapes;

use forkwood_store::keys::{Search, SortedKeys, WindowKeys};
use forkwood_trees::{BlockNumber, Code, Field, LeafIndex, Result, TreeId};
use rand::{Rng, seq::IndexedRandom};
use shapes::{KeyShape, Keys};
use std::{
    cell::Cell,
    collections::{BTreeSet, HashMap},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

#[derive(Default)]
struct Block {
    number: BlockNumber,
    /// Itself included.
    ancestors: BTreeSet<BlockNumber>,
    size: u64,
    keys: Vec<(Field, LeafIndex)>,
    damaged: bool,
    /// Set while its keys are on the disk only. Reading one brings them in.
    is_cold: AtomicBool,
}

impl SortedKeys for Block {
    fn number(&self) -> BlockNumber {
        self.number
    }

    fn key_count(&self, _: TreeId) -> usize {
        self.keys.len()
    }

    fn key(&self, _: TreeId, ordinal: usize) -> Result<(Field, LeafIndex)> {
        if self.damaged && ordinal > 0 {
            return Err(Code::Corrupt.because("damaged on purpose"));
        }
        self.is_cold.store(false, Relaxed);
        Ok(self.keys[ordinal])
    }

    fn is_key_warm(&self, _: TreeId, _: usize) -> bool {
        !self.is_cold.load(Relaxed)
    }
}

impl Block {
    fn child(&self, number: u64, keys: impl Iterator<Item = Field>) -> Self {
        let mut keys: Vec<_> = keys.zip((self.size..).map(LeafIndex)).collect();
        keys.sort();
        let number = BlockNumber(number);
        let ancestors = self.ancestors.iter().copied().chain([number]).collect();
        Self { number, ancestors, size: self.size + keys.len() as u64, keys, ..Self::default() }
    }
}

fn check(index: &WindowKeys<Block>, window: &[Arc<Block>], view: &Block, source: &mut Keys) {
    let visible = |block| view.ancestors.contains(&block);
    let seen = window.iter().filter(|block| visible(block.number));
    let set: BTreeSet<_> = seen.flat_map(|block| block.keys.iter().copied()).collect();
    let keys: HashMap<_, _> = set.iter().map(|&(key, index)| (index, key)).collect();
    for _ in 0..100 {
        let stored = window.choose(&mut source.rng).unwrap().keys.choose(&mut source.rng);
        let (key, at) = stored.copied().unwrap_or_default();
        for key in [key, source.near(key)] {
            let up_to = (key, LeafIndex(u64::MAX));
            let found = index.candidates((Search::Low, &key), visible, view.number).unwrap();
            let low = found.iter().map(|index| keys[index]).filter(|low| *low <= key).max();
            assert_eq!(low, set.range(..=up_to).next_back().map(|entry| entry.0), "{key}");
            for from in [0, at.0, at.0 + 1, u64::MAX].map(LeafIndex) {
                let found =
                    index.candidates((Search::Find { from }, &key), visible, view.number).unwrap();
                let first = set.range((key, from)..=up_to).next().map(|entry| entry.1);
                assert_eq!(found.into_iter().find(|index| keys[index] == key), first, "{key}");
            }
        }
    }
}

#[test]
fn every_view_finds_its_own_keys_through_rewinds_removals_and_rebuilds() {
    for (seed, shape) in (0..18).zip(KeyShape::ALL.into_iter().cycle()) {
        let mut source = shape.keys(seed);
        if seed >= 12 {
            source.widen();
        }
        let mut index = WindowKeys::new(TreeId::NOTES);
        let mut window = vec![Arc::new(Block::default())];
        for number in 1..=200 {
            let back = if source.rng.random_bool(0.2) { source.rng.random_range(0..4) } else { 0 };
            let parent = &window[(window.len() - 1).saturating_sub(back)];
            let count = [0, 1, 30, 2000][source.rng.random_range(0..4)];
            // After a rewind the dropped block's keys often come back, at the same indices too.
            let again = window[window.len() - 1].keys.iter().filter(|_| back > 0).map(|e| e.0);
            let block = parent.child(number, again.chain((0..count).map(|_| source.draw())));
            window.push(Arc::new(block));
            index.add_all(&window[window.len() - 2..]).unwrap();
            if window.len() > 30 {
                index.remove_all(&[window.remove(source.rng.random_range(0..3)).number]);
            }
            if number % 150 == 0 {
                index = WindowKeys::new(TreeId::NOTES);
                index.add_all(&window).unwrap();
            }
            check(&index, &window, window.choose(&mut source.rng).unwrap(), &mut source);
        }
        index.remove_all(&window.iter().map(|block| block.number).collect::<Vec<_>>());
        assert_eq!(index.bytes(), 0);
    }
}

#[test]
fn an_old_view_does_not_scan_the_ascending_keys_of_later_blocks() {
    let (index, mut source) = (WindowKeys::new(TreeId::NOTES), KeyShape::Ascending.keys(1));
    let mut tip = Arc::new(Block::default());
    for number in 1..=100 {
        tip = Arc::new(tip.child(number, (0..2000).map(|_| source.draw())));
        index.add(&tip).unwrap();
    }
    // As a view of block 1, and as a later child of it, for which all the rest was rewound.
    for newest in [1, 101].map(BlockNumber) {
        let asked = Cell::new(0);
        let visible = |block| {
            asked.set(asked.get() + 1);
            block == BlockNumber(1)
        };
        assert_eq!(
            index.candidates((Search::Low, &source.draw()), visible, newest).unwrap()[..],
            [LeafIndex(1999)]
        );
        assert!(asked.get() < 1000, "{} of 200,000 keys", asked.get());
    }
}

#[test]
fn a_damaged_layer_is_refused_whole() {
    let (index, mut source) = (WindowKeys::new(TreeId::NOTES), KeyShape::Random.keys(2));
    let sound = Arc::new(Block::default().child(1, (0..500).map(|_| source.draw())));
    let next = Block { damaged: true, ..sound.child(2, (0..500).map(|_| source.draw())) };
    index.add(&sound).unwrap();
    let next = Arc::new(next);
    assert_eq!(index.add(&next).unwrap_err().code, Code::Corrupt);
    check(&index, &[sound], &next, &mut source);
}

#[test]
fn a_reader_keeps_its_answers_while_other_blocks_come_and_go() {
    let (index, mut source) = (WindowKeys::new(TreeId::NOTES), KeyShape::Nested.keys(3));
    let view = Arc::new(Block::default().child(1, (0..3000).map(|_| source.draw())));
    index.add(&view).unwrap();
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut probes = KeyShape::Nested.keys(4);
            while !done.load(Relaxed) {
                check(&index, std::slice::from_ref(&view), &view, &mut probes);
            }
        });
        for number in 2..300 {
            index.add(&Arc::new(view.child(number, (0..500).map(|_| source.draw())))).unwrap();
            index.remove_all(&[BlockNumber(number.max(7) - 5)]);
        }
        done.store(true, Relaxed);
    });
}

#[test]
fn prepared_keys_are_installed_only_on_the_index_that_they_were_made_from() {
    let child = |parent: &Block, number: u64| {
        Arc::new(parent.child(number, (100 * number..100 * (number + 1)).map(Field::from_noise)))
    };
    let first = child(&Block::default(), 1);
    let (second, rival) = (child(&first, 2), child(&first, 3));
    let index = WindowKeys::new(TreeId::NULLIFIERS);
    let has = |block: &Block| {
        let (key, at) = block.keys[0];
        let found = index.candidates(
            (Search::Find { from: at }, &key),
            |it| it == block.number,
            block.number,
        );
        found.unwrap().contains(&at)
    };
    index.add(&first).unwrap();
    let [prepared, overtaken] = [&second, &rival].map(|block| index.prepare(block).unwrap());
    assert!(!has(&second));
    assert!(index.install(prepared));
    assert!(!index.install(overtaken));
    assert_eq!([has(&first), has(&second), has(&rival)], [true, true, false]);
}

#[test]
fn prepared_keys_keep_no_layer_that_is_removed() {
    let first = Arc::new(Block::default().child(1, (0..100).map(Field::from_noise)));
    let second = Arc::new(first.child(2, (100..200).map(Field::from_noise)));
    let index = WindowKeys::new(TreeId::NULLIFIERS);
    index.add(&first).unwrap();
    let prepared = index.prepare(&second).unwrap();
    index.remove_all(&[first.number]);
    assert_eq!(Arc::strong_count(&first), 1);
    assert!(!index.install(prepared));
}

#[test]
fn a_search_that_must_not_wait_reads_no_cold_key_and_gives_no_other_answer() {
    // Eight keys each agree in far more bits than the index keeps.
    let key = |n: u64| {
        let mut bytes = Field::from_noise(n / 8).to_bytes();
        bytes[31] = (n % 8) as u8;
        Field::from_bytes(bytes).unwrap()
    };
    let block = Arc::new(Block::default().child(1, (0..4000).map(key)));
    let index = WindowKeys::new(TreeId::NOTES);
    index.add(&block).unwrap();
    for search in [Search::Low, Search::Find { from: LeafIndex(0) }] {
        let asked = (search, &key(1003));
        block.is_cold.store(true, Relaxed);
        assert_eq!(index.candidates_if_warm(asked, |_| true, block.number), None);
        assert!(block.is_cold.load(Relaxed), "it has waited for the disk");
        let found = index.candidates(asked, |_| true, block.number);
        assert_eq!(found.as_ref().unwrap()[..], [LeafIndex(1003)]);
        assert_eq!(index.candidates_if_warm(asked, |_| true, block.number), Some(found));
    }
}

#[test]
fn no_removal_from_a_long_window_rewrites_the_whole_index_and_reused_rows_name_their_new_keys() {
    const BLOCKS: u64 = 1000;
    const KEYS: u64 = 100;
    let block = |number: u64| {
        let leaves = number * KEYS..(number + 1) * KEYS;
        let mut keys = Vec::from_iter(leaves.map(|it| (Field::from_noise(it), LeafIndex(it))));
        keys.sort();
        Arc::new(Block { number: BlockNumber(number), keys, ..Block::default() })
    };
    let index = WindowKeys::new(TreeId::NULLIFIERS);
    index.add_all(&Vec::from_iter((0..BLOCKS).map(block))).unwrap();
    let full_bytes = index.bytes();
    let mut sweeps = 0;
    for number in 0..BLOCKS / 4 {
        let before = index.bytes();
        index.remove_all(&[BlockNumber(number)]);
        sweeps += u64::from(index.bytes() < before);
    }
    assert!(sweeps >= 25, "its 25 buckets were swept by {sweeps} removals");
    assert!(index.bytes() < full_bytes * 7 / 8);

    for number in BLOCKS..2 * BLOCKS {
        index.add(&block(number)).unwrap();
        index.remove_all(&[BlockNumber(number - BLOCKS * 3 / 4)]);
    }
    for leaf in (0..2 * BLOCKS * KEYS).step_by(7) {
        let search = (Search::Find { from: LeafIndex(0) }, &Field::from_noise(leaf));
        let found = index.candidates(search, |_| true, BlockNumber(u64::MAX)).unwrap();
        assert_eq!(found.contains(&LeafIndex(leaf)), leaf >= BLOCKS * KEYS * 5 / 4, "leaf {leaf}");
    }
}
