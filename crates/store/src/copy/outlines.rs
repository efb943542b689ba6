//! Copying only the outlines of layers, and working out their links here.

use super::lend::layer_name;
use super::{CopyRequest, Fetcher};
use crate::forest::Shelf;
use crate::layer::files::LayerFiles;
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Result};
use std::path::Path;

/// Takes the layers in the order of their numbers.
pub(super) struct Outlines<'a> {
    fetcher: &'a Fetcher<'a>,
    dir: &'a Path,
    files: LayerFiles,
    /// The layers so far, which the next is linked into.
    shelf: Shelf,
    whole_through: BlockNumber,
}

impl<'a> Outlines<'a> {
    /// The copy's base will be `folded`. Layers up to `started` stand in for some of its records,
    /// and the peers may prune them, so those are fetched whole.
    pub fn new(
        fetcher: &'a Fetcher<'a>,
        dir: &'a Path,
        folded: BlockNumber,
        started: BlockNumber,
    ) -> Self {
        let (files, whole_through) = (LayerFiles::new(fetcher.disk, dir), started.max(folded));
        let shelf = Shelf { folded, layers: Default::default() };
        Self { fetcher, dir, files, shelf, whole_through }
    }

    /// Fetches what is still needed of a lent layer whose file is `len` bytes long.
    pub fn add(&mut self, block: BlockNumber, len: u64) -> Result<()> {
        let is_whole = self.dir.join(layer_name(block)).exists();
        if !is_whole && (block <= self.whole_through || !self.make_hollow(block, len)?) {
            self.fetcher.files(self.dir, vec![(layer_name(block), len)], &|| Ok(()))?;
        }
        self.shelf.layers.insert(block, self.files.open_unchecked(block)?);
        Ok(())
    }

    /// False if the donor's layer is damaged. A whole one can be repaired, as in any copy.
    fn make_hollow(&self, block: BlockNumber, len: u64) -> Result<bool> {
        if self.files.hollow_path(block).exists() {
            return Ok(true);
        }
        match self.files.write_hollow(block, len, &self.outline(block)?, &self.shelf) {
            Err(error) if error.code == Code::Corrupt => Ok(false),
            written => written.map(|()| true),
        }
    }

    fn outline(&self, block: BlockNumber) -> Result<Vec<u8>> {
        let (loan, mut outline) = (self.fetcher.loan, Vec::new());
        loop {
            let request = CopyRequest::Outline { loan, block, offset: outline.len() as u64 };
            let chunk: Bytes = self.fetcher.ask(request)?;
            (self.fetcher.fetched)(chunk.len() as u64);
            outline.extend_from_slice(&chunk);
            if chunk.len() < super::CHUNK_BYTES {
                return Ok(outline);
            }
        }
    }
}
