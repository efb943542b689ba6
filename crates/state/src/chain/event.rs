//! What can happen to the chain, and how the `chain` file records it.

use crate::chain::delta::{self, Run};
use crate::chain::refusal::Refusal;
use crate::command::Setting;
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Error, Genesis, Header, ProposalId, Result, TreeState,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Up to this length a stamp's start is saved whole, as every start was before release 0.5.0.
const LONGEST_PLAIN_START_BYTES: usize = 512;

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
    /// What is left out of a long start, since the stamp before has it. Any follow the other fields.
    #[serde(skip)]
    runs: Vec<Run>,
}

impl Record {
    pub fn encode(event: Event, stamp_before: &[u8], stamp: &[u8]) -> Vec<u8> {
        let stamp_kept = delta::alike(stamp.iter().rev(), stamp_before.iter().rev());
        let (stamp_start, runs) = match &stamp[..stamp.len() - stamp_kept] {
            start if start.len() <= LONGEST_PLAIN_START_BYTES => (start.to_vec(), Vec::new()),
            start => delta::take_out(stamp_before, start),
        };
        let record = Self { event, stamp_start, stamp_kept, runs };
        let encoded = match record.runs.is_empty() {
            true => postcard::to_stdvec(&record),
            false => postcard::to_stdvec(&(&record, &record.runs)),
        };
        encoded.expect("it is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (mut record, rest) = postcard::take_from_bytes::<Self>(bytes).map_err(damaged)?;
        if !rest.is_empty() {
            record.runs = postcard::from_bytes(rest).map_err(damaged)?;
        }
        Ok(record)
    }

    /// Turns the stamp before this record into its own.
    pub fn restamp(&self, stamp: &mut Vec<u8>) -> Result<()> {
        let start = delta::put_back(stamp, &self.stamp_start, &self.runs);
        let start = start.ok_or_else(|| damaged("it does not fit the stamp before it"))?;
        stamp.splice(..stamp.len().saturating_sub(self.stamp_kept), start);
        Ok(())
    }
}

fn damaged(why: impl std::fmt::Display) -> Error {
    Code::Corrupt.because(format!("a record of the chain file: {why}"))
}
