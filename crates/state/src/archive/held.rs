//! A span as its archive serves it: with the indexes that find its keys.

use super::keys::SpanKeys;
use super::span::Span;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use std::ops::RangeInclusive;
use std::sync::Arc;

#[derive(Clone)]
pub struct Held {
    pub span: Arc<Span>,
    pub keys: Keys,
}

#[derive(Clone)]
pub enum Keys {
    /// The store's own indexes, which serve only the growing span.
    OfStore,
    Own(Arc<SpanKeys>),
    /// It has just stopped growing, and those of the span that goes on from it serve.
    OfNext,
    /// Indexes could not be built. Unless another span goes on from it, its blocks can be read only
    /// by position.
    Failed(Error),
    /// The span is not read yet.
    Unbuilt,
}

impl Held {
    pub fn is_growing(&self) -> bool {
        matches!(self.keys, Keys::OfStore)
    }

    pub fn has_indexes(&self) -> bool {
        matches!(self.keys, Keys::OfStore | Keys::Own(_))
    }

    /// Whether `block` can be read from this span, if it is canonical.
    pub fn reads(&self, block: BlockNumber) -> bool {
        self.readable().is_some_and(|blocks| blocks.contains(&block))
    }

    /// The bytes of a block whose checksums hold. Any other is noted as damaged. It blocks.
    pub fn scrub_block(&self, block: BlockNumber) -> Result<u64> {
        let span = &self.span;
        // A tape of lows remembers only the last entry that has failed.
        let has_bad_lows = || span.lows.iter().flatten().any(|it| it.damaged.lock().is_some());
        let note = |error: Error| match error.code == Code::Corrupt && has_bad_lows() {
            true => span.damaged_block(block, error),
            false => error,
        };
        span.scrub_block(block).map(|layer| layer.disk_bytes()).map_err(note)
    }

    /// Whether building its indexes could make more of it readable.
    pub fn needs_indexing(&self) -> bool {
        match &self.keys {
            Keys::OfStore => false,
            Keys::Unbuilt => true,
            Keys::Own(keys) => {
                self.span.is_sound() && (keys.is_suspect() || keys.last() < self.span.last())
            }
            Keys::OfNext | Keys::Failed(_) => self.span.is_sound(),
        }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.span.disk_bytes()
            + if let Keys::Own(keys) = &self.keys { keys.disk_bytes() } else { 0 }
    }

    pub(super) fn readable(&self) -> Option<RangeInclusive<BlockNumber>> {
        match &self.keys {
            Keys::OfStore | Keys::OfNext | Keys::Failed(_) => Some(self.span.blocks()),
            Keys::Own(keys) => Some(self.span.first()..=keys.last()),
            Keys::Unbuilt => None,
        }
    }

    /// Damage that writing a block again does not repair.
    pub(super) fn lasting_damage(&self) -> Option<Error> {
        let of_keys = if let Keys::Failed(error) = &self.keys { Some(error) } else { None };
        self.span.base_damage().or_else(|| of_keys.cloned())
    }
}

/// How keys are looked up at a block.
pub struct KeyRoute {
    /// The indexes of the first of `spans`, or `None` if the store's serve.
    pub index: Option<Arc<SpanKeys>>,
    /// Each has the origin of the one before it, and the last has the block.
    pub spans: Vec<Arc<Span>>,
}

impl KeyRoute {
    /// For the blocks of `reader`, which is among `held`.
    pub(super) fn of<'a>(mut reader: &'a Held, held: &'a [Held]) -> Result<Self> {
        let mut spans = Vec::new();
        loop {
            spans.insert(0, reader.span.clone());
            let lacking = match &reader.keys {
                Keys::OfStore => return Ok(Self { index: None, spans }),
                Keys::Own(keys) => return Ok(Self { index: Some(keys.clone()), spans }),
                Keys::Failed(error) => error.clone(),
                Keys::OfNext | Keys::Unbuilt => {
                    Code::Unavailable.because("a span of the archive has yet to be indexed")
                }
            };
            let (origin, last) = (reader.span.origin(), reader.span.last());
            let goes_on = |next: &&Held| {
                (next.has_indexes() || next.span.origin() > origin)
                    && next.span.origin() <= last
                    && next.readable().is_some_and(|blocks| *blocks.end() >= last)
            };
            reader = held.iter().rfind(goes_on).ok_or(lacking)?;
        }
    }
}
