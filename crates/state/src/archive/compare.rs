//! Comparing a span with its store's chain.
//!
//! A span can outlive its store, and a restore gives the next store another chain. So
//! a block counts only once it, and each block before it, has been compared with its final header.

use super::span::Span;
use crate::chain::Chain;
use forkwood_trees::{BlockNumber, Code, Header, Height, Result};
use futures::executor::block_on;
use parking_lot::RwLock;
use rayon::prelude::*;
use std::sync::Arc;

/// This many heads are read at once.
const BLOCKS_PER_STEP: u64 = 4096;

/// What the tapes have after the span's last block.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rest {
    Nothing,
    /// The blocks up to this one, which the chain has yet to reach.
    Ahead(BlockNumber),
    /// Another chain's blocks up to this one. They may be its only copy, so they stay.
    Foreign(BlockNumber),
}

impl Rest {
    pub fn written(self) -> Option<BlockNumber> {
        match self {
            Self::Nothing => None,
            Self::Ahead(written) | Self::Foreign(written) => Some(written),
        }
    }
}

/// What the chain says of a span's first block.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum First {
    Canonical,
    /// The chain has yet to make that number final.
    Unknown,
    /// A restore or a rewind dropped it.
    Dropped,
    Foreign,
}

/// The header of `block`, if that is canonical and final. It blocks.
pub(super) fn final_header(
    chain: &RwLock<Chain>,
    block: BlockNumber,
) -> Result<Option<Arc<Header>>> {
    let is_final = block <= chain.read().oldest().number;
    let Some(header) = header_if_had(chain, block)?.filter(|_| is_final) else { return Ok(None) };
    let canonical = chain.read().canonical_at(header.height);
    Ok(canonical.read()?.filter(|canonical| canonical.number == block))
}

/// `None` for a number that no block has had. It blocks.
pub(crate) fn header_if_had(
    chain: &RwLock<Chain>,
    block: BlockNumber,
) -> Result<Option<Arc<Header>>> {
    let lookup = Some(chain.read()).filter(|chain| chain.check_exists(block).is_ok());
    let lookup = lookup.map(|chain| chain.header(block));
    lookup.map(|lookup| lookup.read()).transpose()
}

impl Span {
    /// Whether blocks can be appended: the tapes have nothing after the last.
    pub fn can_grow(&self) -> bool {
        self.rest() == Rest::Nothing
    }

    /// Whether it goes on with another chain's blocks, and so will never grow.
    pub fn has_foreign_blocks(&self) -> bool {
        matches!(self.rest(), Rest::Foreign(_))
    }

    /// The first comparison of a span that was just opened. It reads every layer's head, unless the
    /// manifest says that this store has done so. It blocks.
    pub(super) fn compare_from_start(&self, chain: &RwLock<Chain>) -> Result<First> {
        if self.first() > chain.read().oldest().number {
            return Ok(First::Unknown);
        }
        if header_if_had(chain, self.first())?.is_some_and(|header| self.contradicts(&header)) {
            return Ok(First::Foreign);
        }
        if [final_header(chain, self.origin())?, final_header(chain, self.first())?].contains(&None)
        {
            return Ok(First::Dropped);
        }
        // The store may have come back from an old disk since.
        if let Some((store, last)) = self.read_manifest()?.and_then(|manifest| manifest.compared)
            && store == self.store
            && final_header(chain, last)?.is_some_and(|header| !self.contradicts(&header))
        {
            self.set_last(last);
        }
        self.compare(chain)?;
        Ok(match self.rest() {
            _ if self.last() >= self.first() => First::Canonical,
            Rest::Ahead(_) => First::Unknown,
            Rest::Nothing | Rest::Foreign(_) => First::Foreign,
        })
    }

    /// Moves the last block on over those on the tapes that the chain has made final. It blocks.
    pub(super) fn compare(&self, chain: &RwLock<Chain>) -> Result<()> {
        if !matches!(self.rest(), Rest::Ahead(_)) {
            return Ok(());
        }
        let _writer = self.writer()?;
        let Rest::Ahead(written) = self.rest() else { return Ok(()) };
        let (last, rest) = self.common_blocks(chain, written)?;
        self.set_last(last);
        self.set_rest(rest);
        if rest == Rest::Foreign(written) {
            let dir = self.dir.display();
            tracing::error!("{dir} has another chain's blocks after {last}; they are never read");
        } else if rest == Rest::Nothing && last < written {
            tracing::warn!("the archive gives up its blocks after {last}, which the chain dropped");
        }
        if self.read_manifest()? != Some(self.manifest_at(last)) {
            let _the_next_start_compares_again = self.commit(last);
        }
        Ok(())
    }

    /// The last block that the chain and the tapes share, and what the tapes have after it.
    fn common_blocks(
        &self,
        chain: &RwLock<Chain>,
        written: BlockNumber,
    ) -> Result<(BlockNumber, Rest)> {
        let (mut last, oldest) = (self.last(), chain.read().oldest().clone());
        let lookup = chain.read().header(last);
        let first_height = lookup.read()?.height.0 + 1;
        // Numbers grow at least as fast as heights.
        let end_height = (oldest.height.0 + 1).min(first_height + (written.0 - last.0));
        let compare = |height| -> Result<Option<(Arc<Header>, Option<bool>)>> {
            let lookup = chain.read().canonical_at(Height(height));
            let header = lookup.read()?.filter(|header| header.number <= written);
            let Some(header) = header else { return Ok(None) };
            let is_same = self.has_layer_of(&header)?;
            Ok(Some((header, is_same)))
        };
        for start in (first_height..end_height).step_by(BLOCKS_PER_STEP as usize) {
            let heights = start..end_height.min(start + BLOCKS_PER_STEP);
            let found = heights.into_par_iter().map(compare).collect::<Result<Vec<_>>>()?;
            let found = Vec::from_iter(found.into_iter().flatten());
            let own = found.iter().take_while(|(_, is_same)| *is_same != Some(false)).count();
            found[..own].par_iter().try_for_each(|(header, _)| self.note_if_astray(header))?;
            for (block, is_same) in found.iter().map(|(header, it)| (header.number, *it)) {
                match is_same {
                    Some(false) => return Ok((last, Rest::Foreign(written))),
                    // A later block tells damage from a number that another chain left out.
                    None if block < written => {}
                    _ => last = block,
                }
            }
        }
        if written > oldest.number {
            return Ok((last, Rest::Ahead(written)));
        }
        let is_ours = last == written
            || match header_if_had(chain, written)? {
                Some(dropped) => self.has_layer_of(&dropped)? == Some(true),
                // A leap has skipped its number, so it is of the chain that this one has left.
                None => false,
            };
        Ok((last, if is_ours { Rest::Nothing } else { Rest::Foreign(written) }))
    }

    fn note_if_astray(&self, header: &Header) -> Result<()> {
        let checked = block_on(self.check_adjoins(header.number, header.parent));
        checked.or_else(|error| if error.code == Code::Corrupt { Ok(()) } else { Err(error) })
    }

    /// Whether the layer with that number is that block's. `None` if its head cannot be read.
    fn has_layer_of(&self, header: &Header) -> Result<Option<bool>> {
        match block_on(self.read_heads(&[header.number.serial()])) {
            Ok(layers) => Ok(Some(layers[0].outline.head().check_belongs_to(header).is_ok())),
            Err(error) if error.code == Code::Corrupt => Ok(None),
            Err(error) => Err(error),
        }
    }
}
