//! A part's files as another server stores them: with that server's salt, and every age 0.

use super::ages::{Age, Salt};
use super::layout::{Column, Layout, STRIPE_TILES};
use super::part::Part;
use super::short;
use forkwood_disk::PAGE_BYTES;
use forkwood_trees::{Code, Result};
use std::ops::Range;

impl Part {
    /// As much of `bytes` as the file has, for a part with this `salt`. A record that is damaged or
    /// stale here fails its checksum there too.
    pub fn export(
        &self,
        layout: &Layout,
        column: Column,
        bytes: Range<u64>,
        salt: Salt,
    ) -> Result<Vec<u8>> {
        if !bytes.start.is_multiple_of(4) {
            return Err(Code::InvalidArgument.because("a chunk starts inside a checksum"));
        }
        let (file, salt) =
            (self.file(layout.tree, column), salt.of_file(self.id, layout.tree, column));
        let bytes = bytes.start as usize..bytes.end.min(file.file.len()?) as usize;
        if bytes.is_empty() {
            return Ok(Vec::new());
        }
        let before = self.unsettled();
        let first_page = bytes.start / PAGE_BYTES;
        let pages = first_page..bytes.end.div_ceil(PAGE_BYTES);
        let settled: Vec<Age> = pages.map(|page| file.ages.get(page)).collect();
        let window = file.with_first_record(&bytes);
        let mut read = vec![0; window.len()];
        file.file.read_at(&mut read, window.start as u64)?;
        let unsettled = before.until(self.unsettled());

        let (settled, mask) = (|page: usize| settled[page - first_page], salt.mask(Age::default()));
        file.reseal(&mut read, window.start, bytes.start, settled, unsettled, mask);
        if column == Column::Marks {
            let slots = (bytes.start / short::MARK_BYTES) as u64..;
            for (mark, slot) in read.as_chunks_mut().0.iter_mut().zip(slots) {
                let tile = file.layout.in_tree(slot, STRIPE_TILES);
                if *mark == short::mark(file.salt, tile) {
                    *mark = short::mark(salt, tile);
                }
            }
        }
        read.drain(..bytes.start - window.start);
        Ok(read)
    }
}
