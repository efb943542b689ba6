//! Writes that the disk acknowledged and then lost or misdirected.
//!
//! The kernel's cache hides such a write: readers see it until the page is dropped, and a later
//! write to the page saves all of it after all.

use crate::PAGE_BYTES;
use std::{collections::BTreeMap, fs, io, ops::Range, os::unix::fs::FileExt, path::Path};

/// What the disk does with a write that it acknowledges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFault {
    Lost,
    /// The write lands this many pages further on in its file, wrapping at the end.
    Misdirected(usize),
}

/// The pages whose content on the disk is not what the cache shows, by inode and page.
#[derive(Default)]
pub struct Cache(BTreeMap<(usize, usize), (fs::File, Vec<u8>)>);

impl Cache {
    /// Must come before each write.
    pub fn note_write(
        &mut self,
        (inode, path): (usize, &Path),
        offset: usize,
        bytes: &[u8],
        fault: Option<WriteFault>,
    ) -> io::Result<()> {
        let pages: Range<usize> = offset / PAGE_BYTES..(offset + bytes.len()).div_ceil(PAGE_BYTES);
        let Some(fault) = fault else {
            self.0.retain(|(of, page), _| *of != inode || !pages.contains(page));
            return Ok(());
        };
        let file = fs::OpenOptions::new().write(true).open(path)?;
        let mut old = fs::read(path)?;
        old.resize(old.len().max(offset + bytes.len()).next_multiple_of(PAGE_BYTES), 0);
        let mut new = old.clone();
        new[offset..][..bytes.len()].copy_from_slice(bytes);
        let content = |file: &[u8], page: usize| file[page * PAGE_BYTES..][..PAGE_BYTES].to_vec();
        for page in pages {
            self.0.entry((inode, page)).or_insert((file.try_clone()?, content(&old, page)));
            if let WriteFault::Misdirected(by) = fault {
                let target = (page + by) % (new.len() / PAGE_BYTES);
                self.0.insert((inode, target), (file.try_clone()?, content(&new, page)));
            }
        }
        Ok(())
    }

    /// Shows readers what is on the disk, and returns it as inodes, offsets and bytes.
    pub fn drop_pages(&mut self) -> io::Result<Vec<(usize, u64, Vec<u8>)>> {
        let mut shown = Vec::new();
        for ((inode, page), (file, mut bytes)) in std::mem::take(&mut self.0) {
            let offset = (page * PAGE_BYTES) as u64;
            bytes.truncate(file.metadata()?.len().saturating_sub(offset) as usize);
            file.write_all_at(&bytes, offset)?;
            shown.push((inode, offset, bytes));
        }
        Ok(shown)
    }
}
