//! What can happen to the chain, and how the `chain` file records it.

use crate::chain::refusal::Refusal;
use crate::command::Setting;
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Genesis, Header, ProposalId, Result, TreeState,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

type Ids = Vec<ProposalId>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Founded { genesis: Box<Genesis>, trees: Vec<TreeState>, history_blocks: u64 },
    Committed { attempt: AttemptId, header: Arc<Header> },
    Rewound { attempt: AttemptId, to: BlockNumber },
    Refused { attempt: AttemptId, refusal: Refusal },
    Finalized { block: BlockNumber },
    HistorySet { blocks: u64 },
    Nothing,
    NumbersSkipped { count: u64 },
    Administered { attempt: AttemptId, setting: Setting, tip: BlockNumber },
    ProposalCommitted { attempt: AttemptId, header: Arc<Header>, proposal: ProposalId },
    Recommitted { attempt: AttemptId, header: Arc<Header> },
    Squashed { attempt: AttemptId, header: Arc<Header>, last: ProposalId, absorbed: Ids },
    SeriesSkipped { count: u32 },
}

impl Event {
    pub fn new_block(&self) -> Option<Arc<Header>> {
        match self {
            Self::Founded { trees, .. } => {
                let ((number, height, metadata), trees) = (Default::default(), trees.clone());
                Some(Arc::new(Header { number, parent: number, height, trees, metadata }))
            }
            Self::Committed { header, .. }
            | Self::ProposalCommitted { header, .. }
            | Self::Squashed { header, .. } => Some(header.clone()),
            _ => None,
        }
    }

    /// The proposal that the new block was made from.
    pub fn proposal(&self) -> Option<ProposalId> {
        match *self {
            Self::ProposalCommitted { proposal: id, .. } | Self::Squashed { last: id, .. } => {
                Some(id)
            }
            _ => None,
        }
    }

    /// The ancestors of that proposal whose writes the new block has too.
    pub fn absorbed(&self) -> &[ProposalId] {
        if let Self::Squashed { absorbed, .. } = self { absorbed } else { &[] }
    }

    /// The attempt whose verdict this is.
    pub(crate) fn attempt(&self) -> Option<AttemptId> {
        match *self {
            Self::Committed { attempt, .. }
            | Self::ProposalCommitted { attempt, .. }
            | Self::Recommitted { attempt, .. }
            | Self::Squashed { attempt, .. }
            | Self::Rewound { attempt, .. }
            | Self::Administered { attempt, .. }
            | Self::Refused { attempt, .. } => Some(attempt),
            _ => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub event: Event,
    /// The caller's stamp is these bytes, then the last `stamp_kept` bytes of the one before.
    stamp_start: Vec<u8>,
    stamp_kept: usize,
}

impl Record {
    pub fn encode(event: Event, stamp_before: &[u8], stamp: &[u8]) -> Vec<u8> {
        let ends = stamp.iter().rev().zip(stamp_before.iter().rev());
        let stamp_kept = ends.take_while(|(new, old)| new == old).count();
        let stamp_start = stamp[..stamp.len() - stamp_kept].to_vec();
        postcard::to_stdvec(&Self { event, stamp_start, stamp_kept }).expect("it is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let damaged = |error| Code::Corrupt.because(format!("a record of the chain file: {error}"));
        postcard::from_bytes(bytes).map_err(damaged)
    }

    /// Turns the stamp before this record into its own.
    pub fn restamp(&self, stamp: &mut Vec<u8>) {
        let replaced = stamp.len().saturating_sub(self.stamp_kept);
        stamp.splice(..replaced, self.stamp_start.iter().copied());
    }
}
