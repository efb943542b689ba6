//! A page of front-coded entries: the unit of a cold read.
//!
//! A page is 32 cells of 128 bytes, each with its own checksum. The first is a directory of the
//! others, so a warm look-up checks and reads only two cells.

use super::entry::{Entry, KEY_BYTES, bytes, shared_bytes, splice, word_after, words};
use super::reach::Reach;
use crate::record::{self, CHECKSUM_BYTES};
use forkwood_disk::PAGE_BYTES;
use forkwood_trees::{Error, Result};

pub const CELL_BYTES: usize = 128;
const CELLS: usize = PAGE_BYTES / CELL_BYTES;
const BODY_BYTES: usize = CELL_BYTES - CHECKSUM_BYTES;
const HEAD_BYTES: usize = 2;
/// The bit of an entry's head that says that two bytes of reach follow its index.
const HAS_REACH: usize = 1 << 15;

/// The stored entries on either side of a probe.
#[derive(Clone, Copy, Default)]
pub struct Bracket {
    /// The last entry that is less than the probe.
    pub below: Option<Entry>,
    pub above: Option<Entry>,
}

/// Appends one page that holds the first of `entries`, and returns how many it holds.
pub fn encode(entries: &[Entry], salt: u64, out: &mut Vec<u8>) -> usize {
    let mut page = [0; PAGE_BYTES + 2 * KEY_BYTES];
    let mut starts = [0; CELLS];
    let (mut taken, mut cells) = (0, 1);
    while cells < CELLS && taken < entries.len() {
        starts[cells] = taken;
        // The decoder loads whole keys, and must not reach into the next page, which may be cold.
        let room = if cells + 1 < CELLS { BODY_BYTES } else { CELL_BYTES - KEY_BYTES };
        taken += encode_cell(&entries[0], &entries[taken..], room, &mut page[cells * CELL_BYTES..]);
        cells += 1;
    }
    let next = &entries[taken.min(entries.len() - 1)];
    let shared = shared_bytes(&entries[0].ceiling, &next.ceiling);
    // The first cell needs no signpost, so its slot holds the number of cells in use.
    let slots = page.as_chunks_mut().0;
    slots[0] = (cells as u32).to_le_bytes();
    for cell in 2..CELLS {
        let signpost =
            if cell < cells { signpost(&entries[starts[cell]], shared) } else { u32::MAX };
        slots[cell - 1] = signpost.to_le_bytes();
    }
    for (cell, bytes) in page[..PAGE_BYTES].chunks_exact_mut(CELL_BYTES).enumerate() {
        record::seal(bytes, cell_salt(salt, cell));
    }
    out.extend_from_slice(&page[..PAGE_BYTES]);
    taken
}

/// An entry is a head (bytes shared with the one before, bytes known, bytes of index), the known
/// bytes that are not shared, the index, and the reach if it is bounded. A zero head ends the cell.
fn encode_cell<'a>(
    mut previous: &'a Entry,
    entries: &'a [Entry],
    room: usize,
    out: &mut [u8],
) -> usize {
    let (mut at, mut taken) = (0, 0);
    for entry in entries {
        let (known, index) = (entry.known(), entry.index().0);
        let shared = shared_bytes(&previous.ceiling, &entry.ceiling).min(known);
        let index_bytes = (index | 1).ilog2() as usize / 8 + 1;
        let index_at = at + HEAD_BYTES + known - shared;
        let has_reach = usize::from(entry.reach() != Reach::UNBOUNDED);
        let end = index_at + index_bytes + 2 * has_reach;
        if end > room {
            break;
        }
        // Copies of a fixed length are several times faster; the next one overwrites the excess.
        let mut key = [0; 2 * KEY_BYTES];
        key[..KEY_BYTES].copy_from_slice(&bytes(&entry.ceiling));
        let head = (shared | known << 6 | index_bytes << 12 | (has_reach * HAS_REACH)) as u16;
        out[at..][..HEAD_BYTES].copy_from_slice(&head.to_le_bytes());
        out[at + HEAD_BYTES..][..KEY_BYTES].copy_from_slice(&key[shared..][..KEY_BYTES]);
        let numbers = index | u64::from(entry.reach().0) << (8 * index_bytes);
        out[index_at..][..8].copy_from_slice(&numbers.to_le_bytes());
        (previous, at, taken) = (entry, end, taken + 1);
    }
    out[at..CELL_BYTES + KEY_BYTES].fill(0);
    taken
}

/// A stored page, none of whose checksums has been checked yet.
#[derive(Clone, Copy)]
pub struct Page<'a> {
    pub bytes: &'a [u8],
    pub salt: u64,
    pub first: &'a Entry,
    /// The next page's first entry or, on the last page, its own last.
    pub next: &'a Entry,
}

impl<'a> Page<'a> {
    /// The cell with the last entry below `probe`, given that `first < probe <= next`.
    #[inline]
    pub fn cell_for(&self, probe: &Entry) -> Result<usize> {
        let slots = self.directory()?;
        let wanted = signpost(probe, shared_bytes(&self.first.ceiling, &self.next.ceiling));
        // Counting all of them, in use or not, takes a few vector instructions and no branch.
        let (mut below, mut up_to) = (1_u32, 1_u32);
        for signpost in slots[1..].iter().map(|slot| u32::from_le_bytes(*slot)) {
            below += u32::from(signpost < wanted);
            up_to += u32::from(signpost <= wanted);
        }
        let mut low = below as usize;
        let mut high = (up_to as usize).min(cells_in_use(slots) - 1);
        while low < high {
            let middle = (low + high).div_ceil(2);
            if self.cell(middle)?.next().is_some_and(|first| first < *probe) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        Ok(low)
    }

    /// Finishes the search that [`Self::cell_for`] began.
    #[inline]
    pub fn bracket(&self, cell: usize, probe: &Entry) -> Result<Bracket> {
        let mut below = None;
        for entry in self.cell(cell)? {
            if entry >= *probe {
                return Ok(Bracket { below, above: Some(entry) });
            }
            below = Some(entry);
        }
        let above = if cell + 1 < CELLS { self.cell(cell + 1)?.next() } else { None };
        Ok(Bracket { below, above: above.or(Some(*self.next)) })
    }

    /// Checks every cell, and appends the page's entries.
    pub fn read_into(&self, entries: &mut Vec<Entry>) -> Result<()> {
        self.directory()?;
        for cell in 1..CELLS {
            entries.extend(self.cell(cell)?);
        }
        Ok(())
    }

    #[inline]
    fn directory(&self) -> Result<&'a [[u8; 4]; CELLS - 1]> {
        Ok(self.body(0)?.as_chunks().0.try_into().expect("a cell's body has a slot for each other"))
    }

    #[inline]
    fn cell(&self, cell: usize) -> Result<Cell<'a>> {
        self.body(cell)?;
        let at = cell * CELL_BYTES;
        Ok(Cell { page: self.bytes, at, end: at + BODY_BYTES, previous: *self.first })
    }

    #[inline]
    fn body(&self, cell: usize) -> Result<&'a [u8]> {
        let sealed = &self.bytes[cell * CELL_BYTES..][..CELL_BYTES];
        record::open(sealed, cell_salt(self.salt, cell)).ok_or_else(|| self.damaged())
    }

    #[cold]
    fn damaged(&self) -> Error {
        record::damaged("a page of the key index".into())
    }
}

/// The entries of a cell whose checksum has held.
struct Cell<'a> {
    page: &'a [u8],
    at: usize,
    end: usize,
    previous: Entry,
}

impl Iterator for Cell<'_> {
    type Item = Entry;

    #[inline(always)]
    fn next(&mut self) -> Option<Entry> {
        let head = usize::from(u16::from_le_bytes(*self.page[self.at..].first_chunk()?));
        if head == 0 || self.at + HEAD_BYTES > self.end {
            return None;
        }
        let shared = head & 63;
        let known = head >> 6 & 63;
        let index_bytes = head >> 12 & 7;
        // Where the key would start if its shared bytes were stored too.
        let key_at = self.at + HEAD_BYTES - shared;
        let tail = words(self.page[key_at..].first_chunk()?);
        let numbers = u64::from_le_bytes(*self.page[key_at + known..].first_chunk()?);
        let key = splice(&self.previous.ceiling, shared, &tail);
        let index = numbers & ((1 << (8 * index_bytes)) - 1);
        let (reach, reach_bytes) = match head & HAS_REACH {
            0 => (Reach::UNBOUNDED, 0),
            _ => (Reach((numbers >> (8 * index_bytes)) as u16), 2),
        };
        self.previous = Entry::new(key, known, index, reach);
        self.at = key_at + known + index_bytes + reach_bytes;
        Some(self.previous)
    }
}

/// Ties a page's checksums to its segment and its place there, so that no other page can pass.
#[inline]
pub fn page_salt(segment_salt: u64, page: usize) -> u64 {
    segment_salt.wrapping_add((page * CELLS) as u64)
}

#[inline]
fn cell_salt(page_salt: u64, cell: usize) -> u64 {
    page_salt.wrapping_add(cell as u64)
}

#[inline]
fn cells_in_use(directory: &[[u8; 4]]) -> usize {
    u32::from_le_bytes(directory[0]) as usize
}

#[inline]
fn signpost(entry: &Entry, shared: usize) -> u32 {
    (word_after(&entry.ceiling, shared) >> 32) as u32
}
