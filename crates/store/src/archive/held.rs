//! A span as its archive serves it: with the indexes that find its keys.

use super::keys::SpanKeys;
use super::span::Span;
use forkwood_trees::{BlockNumber, Error, Result};
use std::ops::RangeInclusive;
use std::sync::Arc;

#[derive(Clone)]
pub(crate) struct Held {
    pub span: Arc<Span>,
    pub keys: Keys,
}

#[derive(Clone)]
pub(crate) enum Keys {
    /// The store's own indexes, which serve only the growing span.
    OfStore,
    Own(Arc<SpanKeys>),
    /// Indexes could not be built, so the blocks can be read only by position.
    Failed(Error),
    /// The span is not read yet.
    Unbuilt,
}

impl Keys {
    /// `None` if the store's indexes serve.
    pub fn own(self) -> Result<Option<Arc<SpanKeys>>> {
        match self {
            Self::OfStore => Ok(None),
            Self::Own(keys) => Ok(Some(keys)),
            Self::Failed(error) => Err(error),
            Self::Unbuilt => unreachable!("a span is read only once it has been indexed"),
        }
    }
}

impl Held {
    pub fn is_growing(&self) -> bool {
        matches!(self.keys, Keys::OfStore)
    }

    /// Whether `block` can be read from this span, if it is canonical.
    pub fn reads(&self, block: BlockNumber) -> bool {
        self.readable().is_some_and(|blocks| blocks.contains(&block))
    }

    /// Whether building its indexes could make more of it readable.
    pub fn needs_indexing(&self) -> bool {
        match &self.keys {
            Keys::OfStore => false,
            Keys::Unbuilt => true,
            Keys::Own(keys) => {
                self.span.is_sound() && (keys.is_suspect() || keys.last() < self.span.last())
            }
            Keys::Failed(_) => self.span.is_sound(),
        }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.span.disk_bytes()
            + if let Keys::Own(keys) = &self.keys { keys.disk_bytes() } else { 0 }
    }

    pub(super) fn readable(&self) -> Option<RangeInclusive<BlockNumber>> {
        match &self.keys {
            Keys::OfStore | Keys::Failed(_) => Some(self.span.blocks()),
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
