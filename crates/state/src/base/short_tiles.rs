//! Which tiles of one tree in one part are short.
//!
//! This decides in which file a record lies, and each of the two places has its own age. If the
//! answer could change, a fold would write one place and a read would find the other, older but
//! sound. So the answer is kept in memory, and in the log of ages, whose digest is in the manifest.
//!
//! The loader, a state copy and the upgrade write no log. They leave a file of *marks*, which is
//! read only until the first fold has logged it. Until then both places have the same content.

use super::ages::{Age, PageAges, Salt};
use super::layout::{Column, Layout};
use super::{PartId, file_layout::FileLayout, layout::STRIPE_TILES, short};
use std::sync::atomic::{AtomicBool, Ordering};

const TILES_PER_WORD: usize = u32::BITS as usize;

#[derive(Default)]
pub struct ShortTiles {
    /// One bit a tile, in the form that the log of ages stores.
    pub words: PageAges,
    has_any: AtomicBool,
}

impl ShortTiles {
    /// False for a tree without padding, which therefore pays nothing for short tiles.
    #[inline]
    pub fn has_any(&self) -> bool {
        self.has_any.load(Ordering::Acquire)
    }

    #[inline]
    pub fn contains(&self, layout: &Layout, tile: u64) -> bool {
        let (word, bit) = place_of(layout, tile);
        self.words.get(word).0 & bit != 0
    }

    /// Returns the word that has the tile. Only the part's one writer calls this.
    pub fn insert(&self, layout: &Layout, tile: u64) -> usize {
        let (word, bit) = place_of(layout, tile);
        self.words.set(word, Age(self.words.get(word).0 | bit));
        self.has_any.store(true, Ordering::Release);
        word
    }

    /// Call it after filling [`ShortTiles::words`] from a log.
    pub fn note_loaded(&self) {
        self.has_any.store(self.words.written().next().is_some(), Ordering::Release);
    }

    /// Inserts each tile that has a sound mark. A tile whose mark is damaged becomes an ordinary
    /// one: its records fail their checksums until repair has written them.
    pub fn insert_marked(&self, layout: Layout, part: PartId, salt: Salt, marks: &[u8]) {
        let salt = salt.of_file(part, layout.tree, Column::Marks);
        let file = FileLayout { layout, part, column: Column::Marks };
        for (place, mark) in (0..).zip(marks.chunks_exact(short::MARK_BYTES)) {
            let tile = file.in_tree(place, STRIPE_TILES);
            if mark == short::mark(salt, tile) {
                self.insert(&layout, tile);
            }
        }
    }
}

/// The word and the bit of a tile. A part numbers its own tiles without gaps.
#[inline]
fn place_of(layout: &Layout, tile: u64) -> (usize, u32) {
    let place = layout.tile_range(tile, Column::Marks).start / short::MARK_BYTES;
    (place / TILES_PER_WORD, 1 << (place % TILES_PER_WORD))
}
