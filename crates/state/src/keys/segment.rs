//! An immutable file of sorted entries: pages, then a sealed list of their first entries.

use super::{
    entry::{Entry, KEY_BYTES, bytes, words},
    fences::Fences,
    filter::Filter,
    page::{self, Page, page_salt},
    reach::Reach,
};
use crate::record::{self, CHECKSUM_BYTES};
use forkwood_disk::{Disk, File, Map, PAGE_BYTES, Prefetch};
use forkwood_trees::{Error, Result};
use serde::{Deserialize, Serialize};
use std::{ops::Range, path::Path, sync::OnceLock};

const FENCE_BYTES: usize = KEY_BYTES + 1 + INDEX_BYTES + 2;
const INDEX_BYTES: usize = 5;

/// What the manifest records about a segment.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Listing {
    pub id: u64,
    /// Drawn at random, and part of every checksum in the file. So a page of another tree, another
    /// server or an earlier segment of the same name fails.
    salt: u64,
    pub entries: usize,
    pub pages: usize,
}

impl Listing {
    pub fn file_name(&self) -> String {
        format!("{}.keys", self.id)
    }

    /// Where the file has its fences and their checksum.
    fn fences_range(&self) -> Range<usize> {
        let start = self.pages * PAGE_BYTES;
        start..start + (self.pages + 1) * FENCE_BYTES + CHECKSUM_BYTES
    }

    fn fences_salt(&self) -> u64 {
        !page_salt(self.salt, self.pages)
    }
}

/// One file of an index. Its entries are apart, and the first and the last are whole.
pub struct IndexSegment {
    pub listing: Listing,
    pub map: Map,
    /// Each page's first entry, and then the last entry of all.
    pub fences: Fences,
    /// Only a holder makes them, some time after the segment.
    pub filter: OnceLock<Filter>,
}

/// Every look-up by key needs a page of the index, so it stays in memory if it can.
fn map_of(file: &File, listing: Listing) -> Result<Map> {
    let map = file.map()?.scattered();
    if map.len() != listing.fences_range().end {
        return Err(damaged_end(file));
    }
    file.keep_resident(&map);
    Ok(map)
}

fn damaged_end(file: &File) -> Error {
    record::damaged(format!("the end of {}", file.path().display()))
}

impl IndexSegment {
    fn new(listing: Listing, map: Map, fences: Vec<Entry>) -> Self {
        Self { listing, map, fences: Fences::new(fences), filter: OnceLock::new() }
    }

    /// Writes trimmed entries to a new file, which is not synced.
    pub fn write(disk: &Disk, dir: &Path, id: u64, entries: &[Entry]) -> Result<Self> {
        let mut out = Vec::with_capacity(12 * entries.len() + 2 * PAGE_BYTES);
        let salt = rand::random();
        let (mut fences, mut rest) = (Vec::new(), entries);
        while let Some(first) = rest.first() {
            rest = &rest[page::encode(rest, page_salt(salt, fences.len()), &mut out)..];
            fences.push(*first);
        }
        let listing = Listing { id, salt, entries: entries.len(), pages: fences.len() };
        fences.extend(entries.last());
        for fence in &fences {
            out.extend(bytes(&fence.ceiling));
            out.push(fence.known() as u8);
            out.extend(&fence.index().0.to_le_bytes()[..INDEX_BYTES]);
            out.extend(fence.reach().0.to_le_bytes());
        }
        out.extend([0; CHECKSUM_BYTES]);
        record::seal(&mut out[listing.pages * PAGE_BYTES..], listing.fences_salt());
        let file = disk.create(&dir.join(listing.file_name()))?;
        file.write_at(&out, 0)?;
        let segment = Self::new(listing, map_of(&file, listing)?, fences);
        // Mapping the pages now spares the readers a fault on each.
        segment.load(0..listing.pages)?;
        Ok(segment)
    }

    pub fn open(disk: &Disk, dir: &Path, listing: Listing) -> Result<Self> {
        let file = disk.open(&dir.join(listing.file_name()))?;
        let (map, range) = (map_of(&file, listing)?, listing.fences_range());
        let mut sealed = vec![0; range.len()];
        file.read_at(&mut sealed, range.start as u64)?;
        let stored =
            record::open(&sealed, listing.fences_salt()).ok_or_else(|| damaged_end(&file))?;
        let fences = stored.chunks_exact(FENCE_BYTES).map(|fence| {
            let mut index = [0; 8];
            index[..INDEX_BYTES].copy_from_slice(&fence[KEY_BYTES + 1..][..INDEX_BYTES]);
            let reach = Reach(u16::from_le_bytes(*fence.last_chunk().expect("a fence is longer")));
            let key = words(record::field(fence).as_bytes());
            Entry::new(key, fence[KEY_BYTES].into(), u64::from_le_bytes(index), reach)
        });
        Ok(Self::new(listing, map, fences.collect()))
    }

    /// Checks the fences in the file. Look-ups use those in memory, so only this or the next start
    /// finds such damage.
    pub fn check_stored_fences(&self) -> Result<()> {
        let Self { listing, map, .. } = self;
        let stored = record::open(&map[listing.fences_range()], listing.fences_salt());
        let damaged = || record::damaged(format!("the end of key segment {}", listing.id));
        stored.map(drop).ok_or_else(damaged)
    }

    pub fn len(&self) -> usize {
        self.listing.entries
    }

    #[inline]
    pub fn first(&self) -> &Entry {
        &self.fences[0]
    }

    #[inline]
    pub fn last(&self) -> &Entry {
        &self.fences[self.listing.pages]
    }

    #[inline]
    pub fn page(&self, page: usize) -> Page<'_> {
        Page {
            bytes: &self.map[page * PAGE_BYTES..][..PAGE_BYTES],
            salt: page_salt(self.listing.salt, page),
            first: &self.fences[page],
            next: &self.fences[page + 1],
        }
    }

    pub fn read_into(&self, entries: &mut Vec<Entry>) -> Result<()> {
        entries.reserve(self.len());
        self.read_pages_into(0..self.listing.pages, entries)
    }

    pub fn read_pages_into(&self, pages: Range<usize>, entries: &mut Vec<Entry>) -> Result<()> {
        self.load(pages.clone())?;
        pages.into_iter().try_for_each(|page| self.page(page).read_into(entries))
    }

    fn load(&self, pages: Range<usize>) -> Result<()> {
        let mut prefetch = Prefetch::new();
        prefetch.want(&self.map, pages.start * PAGE_BYTES..pages.end * PAGE_BYTES);
        prefetch.wait_blocking()?;
        pages.for_each(|page| _ = std::hint::black_box(self.map[page * PAGE_BYTES]));
        Ok(())
    }
}
