//! One file of records: read through a mapping, and patched in place.

use super::ages::{FileSalt, PageAges, Salt};
use super::file_layout::FileLayout;
use super::layout::Column;
use arc_swap::{ArcSwap, Guard};
use forkwood_disk::{Disk, File, Map, PAGE_BYTES};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, ops::Deref, sync::Arc};

/// Linux caches a write in one piece of memory, and each later patch to that piece costs time in
/// proportion to its size. So no write is larger than this.
pub const MAX_WRITE_BYTES: usize = 32 << 10;

pub struct ColumnFile {
    pub layout: FileLayout,
    pub salt: FileSalt,
    /// The ages of the file's pages, as at the last finished fold.
    pub ages: PageAges,
    map: ArcSwap<Mapped>,
    /// Whether `map` is empty, which is cheaper to ask here.
    is_empty: AtomicBool,
}

/// A file with its mapping. Both change when the file is put back.
pub struct Mapped {
    pub file: Arc<File>,
    map: Map,
}

impl Deref for Mapped {
    type Target = Map;

    #[inline]
    fn deref(&self) -> &Map {
        &self.map
    }
}

/// The mapping of the file that a batch read last in one column. Under load, taking it anew for
/// each record has all cores fight over one reference count.
#[derive(Default)]
pub struct LastMap<'a>(Option<(&'a ColumnFile, Guard<Arc<Mapped>>)>);

impl<'a> LastMap<'a> {
    #[inline]
    pub fn of(&mut self, file: &'a ColumnFile) -> &Mapped {
        self.0.take_if(|(last, _)| !std::ptr::eq(*last, file));
        &self.0.get_or_insert_with(|| (file, file.map())).1
    }
}

/// Writes a long stretch of a file of records that is being loaded or copied, where nothing has
/// been written yet. Pages of zeros stay holes.
pub fn write_stretch(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let offset = offset as usize;
    let mut start = 0;
    let mut end = 0;
    while end < bytes.len() {
        let page = end..bytes.len().min((offset + end + 1).next_multiple_of(PAGE_BYTES) - offset);
        end = page.end;
        // The last page is written in any case, since it sets the file's length.
        let is_last = end == bytes.len();
        let is_hole = !is_last && bytes[page.clone()] == [0; PAGE_BYTES][..page.len()];
        if is_hole || is_last || (offset + end).is_multiple_of(MAX_WRITE_BYTES) {
            let piece = &bytes[start..if is_hole { page.start } else { end }];
            if !piece.is_empty() {
                file.write_at(piece, (offset + start) as u64)?;
            }
            start = end;
        }
    }
    Ok(())
}

impl ColumnFile {
    pub fn new(file: File, layout: FileLayout, salt: Salt) -> io::Result<Self> {
        let map = map_of(file.into(), layout, None)?;
        Ok(Self {
            layout,
            salt: salt.of_file(layout.part, layout.layout.tree, layout.column),
            ages: PageAges::default(),
            is_empty: map.is_empty().into(),
            map: ArcSwap::from_pointee(map),
        })
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.is_empty.load(Ordering::Acquire)
    }

    /// The file's size without its holes, if the file system can tell.
    pub fn disk_bytes(&self) -> u64 {
        let map = self.map();
        (map.len() as u64).min(map.file.allocated_bytes().unwrap_or(u64::MAX))
    }

    #[inline]
    pub fn map(&self) -> Guard<Arc<Mapped>> {
        self.map.load()
    }

    pub fn file(&self) -> Arc<File> {
        self.map().file.clone()
    }

    /// [`File::put_back`], and whether that was needed. A reader that still has the old file finds
    /// the pages of later folds stale there, and refuses them.
    pub fn put_back(&self, disk: &Disk) -> io::Result<bool> {
        let Some(copy) = self.file().put_back(disk)? else { return Ok(false) };
        self.map.store(Arc::new(map_of(copy.into(), self.layout, None)?));
        Ok(true)
    }

    /// Shows readers what was written past the old end.
    pub fn remap(&self) -> io::Result<()> {
        self.map.store(Arc::new(map_of(self.file(), self.layout, Some(&self.map()))?));
        self.is_empty.store(self.map().is_empty(), Ordering::Release);
        Ok(())
    }
}

/// Maps a file as its column is read. Every path needs the upper nodes.
fn map_of(file: Arc<File>, layout: FileLayout, earlier: Option<&Map>) -> io::Result<Mapped> {
    let map = file.map_growing(earlier)?;
    if layout.column == Column::Nodes {
        file.keep_resident(&map);
    }
    Ok(Mapped { file, map })
}
