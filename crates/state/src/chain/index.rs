//! The chain's past: the `chain` file up to some event, and an index that finds its records.

use super::run::{ENTRY_BYTES, Entry, Key, SortedRun};
use super::{Event, Record};
use crate::command::Verdict;
use bytes::Bytes;
use forkwood_disk::Journal;
use forkwood_sched as sched;
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Error, Header, HeaderKey, Height, ProposalId, Result,
};
use itertools::Itertools;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The table from an attempt to the offset of the record with its verdict.
const BY_ATTEMPT: u8 = 0;
/// The table from a block's number to the offset of the record that made it.
const BY_NUMBER: u8 = 1;
/// The table from a height to the number of the final block there.
const BY_HEIGHT: u8 = 2;
/// The table from a tree, its size after a final block and that block's height, to the block's
/// number.
const BY_SIZE: u8 = 3;
/// The table from a proposal to the offset of the record that made a block of it.
const BY_PROPOSAL: u8 = 4;
/// The table from a [`HeaderKey`] to the numbers of the final blocks that have it, newest first.
const BY_KEY: u8 = 5;
/// The table from a proposal to the number of the block that absorbed it.
const BY_ABSORBED: u8 = 6;
const SCRUBBED_PER_STEP: usize = 1024;

/// An answer that may need the disk. Let go of the chain's lock before you take it.
#[must_use]
pub enum Lookup<T> {
    Held(Result<T>),
    OnDisk(Box<dyn FnOnce() -> Result<T> + Send>),
}

impl<T: Send + 'static> Lookup<T> {
    /// Finishes the look-up. It may block.
    pub fn read(self) -> Result<T> {
        match self {
            Self::Held(answer) => answer,
            Self::OnDisk(read) => read(),
        }
    }

    pub async fn fetch(self) -> Result<T> {
        match self {
            Self::Held(answer) => answer,
            Self::OnDisk(read) => sched::read_off_thread(read).await,
        }
    }
}

/// The index has every event, block and final height below these.
#[derive(Clone, Copy, Default)]
pub(super) struct Reach {
    pub events: u64,
    pub number: BlockNumber,
    pub height: Height,
}

#[derive(Default)]
pub struct ChainIndex {
    pub(super) reach: Reach,
    pub(super) journal: Bytes,
    /// Oldest first, each at least twice the size of the next.
    pub(super) runs: Vec<Arc<SortedRun>>,
    /// Shared with the indexes before and after this one.
    pub(super) is_damaged: Arc<AtomicBool>,
}

pub(super) fn entries_of_event(event: &Event, offset: u64) -> impl Iterator<Item = Entry> + use<> {
    let attempt = event.attempt().map(|attempt| (BY_ATTEMPT, attempt.0));
    let block = event.new_block().map(|header| (BY_NUMBER, header.number.0.into()));
    let proposal = event.proposal().map(|proposal| (BY_PROPOSAL, proposal.0));
    let absorbed_by = |id: &ProposalId| Some(((BY_ABSORBED, id.0), event.new_block()?.number.0));
    let absorbed = Vec::from_iter(event.absorbed().iter().filter_map(absorbed_by));
    attempt.into_iter().chain(block).chain(proposal).map(move |key| (key, offset)).chain(absorbed)
}

pub(super) fn entries_of_final(header: &Header) -> impl Iterator<Item = Entry> {
    let trees = header.trees.iter().enumerate();
    let sizes = trees.map(|(tree, state)| size_key(tree, state.size, header.height));
    let keys = header.keys().map(|key| header_key(&key, header.height.0 as u32));
    sizes.chain(keys).chain([(BY_HEIGHT, header.height.0.into())]).map(|key| (key, header.number.0))
}

/// Heights fit 32 bits, as blocks' serials do. Committers choose the keys, so the hash is a strong one.
fn header_key(key: &HeaderKey, height: u32) -> Key {
    let hash = blake3::hash(&postcard::to_stdvec(key).expect("it is plain data"));
    let hash = u128::from_le_bytes(hash.as_bytes().as_chunks().0[0]);
    (BY_KEY, hash << 32 | u128::from(!height))
}

/// A tree is at most 52 levels high, so its size leaves room for its id.
fn size_key(tree: usize, size: u64, height: Height) -> Key {
    (BY_SIZE, (tree as u128) << 120 | u128::from(size) << 64 | u128::from(height.0))
}

impl ChainIndex {
    pub(super) fn later<T>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> Result<T> + Send + 'static,
    ) -> Lookup<T> {
        let chain_index = self.clone();
        Lookup::OnDisk(Box::new(move || {
            read(&chain_index).map_err(|error| chain_index.record_corruption(error))
        }))
    }

    pub(super) fn record_corruption(&self, error: Error) -> Error {
        self.is_damaged.fetch_or(error.code == Code::Corrupt, Relaxed);
        error
    }

    pub(super) fn header(&self, block: BlockNumber) -> Result<Arc<Header>> {
        let event = self.event((BY_NUMBER, block.0.into()))?;
        event.and_then(|event| event.new_block()).ok_or_else(|| lacks(format!("block {block}")))
    }

    pub(super) fn final_at(&self, height: Height) -> Result<Arc<Header>> {
        let number = self.get((BY_HEIGHT, height.0.into()))?;
        self.header(BlockNumber(number.ok_or_else(|| lacks(format!("height {height}")))?))
    }

    /// The newest final block that has `key`.
    pub(super) fn final_with(&self, key: &HeaderKey) -> Result<Option<Arc<Header>>> {
        let (newest, oldest) = (header_key(key, u32::MAX), header_key(key, 0));
        for run in self.runs.iter().rev() {
            let mut from = newest;
            while let Some((found, number)) = run.seek(from)?.filter(|(it, _)| *it <= oldest) {
                match self.header(BlockNumber(number))? {
                    header if header.has(key) => return Ok(Some(header)),
                    _with_the_same_hash => from.1 = found.1 + 1,
                }
            }
        }
        Ok(None)
    }

    pub(super) fn verdict(&self, attempt: AttemptId) -> Result<Option<Verdict>> {
        Ok(match self.event((BY_ATTEMPT, attempt.0))? {
            None => None,
            Some(
                Event::Committed { header, .. }
                | Event::ProposalCommitted { header, .. }
                | Event::Squashed { header, .. }
                | Event::Recommitted { header, .. },
            ) => Some(Ok(header)),
            Some(Event::Rewound { to, .. } | Event::Administered { tip: to, .. }) => {
                Some(Ok(self.header(to)?))
            }
            Some(Event::Refused { refusal, .. }) => Some(Err(refusal.into())),
            Some(_) => return Err(lacks(format!("attempt {attempt}"))),
        })
    }

    pub(super) fn block_of(&self, proposal: ProposalId) -> Result<Option<Arc<Header>>> {
        Ok(self.event((BY_PROPOSAL, proposal.0))?.and_then(|event| event.new_block()))
    }

    pub(super) fn absorbed_into(&self, proposal: ProposalId) -> Result<Option<BlockNumber>> {
        Ok(self.get((BY_ABSORBED, proposal.0))?.map(BlockNumber))
    }

    /// The first final block after which the tree's size is past `index`.
    pub(super) fn filled_by(&self, tree: usize, index: u64) -> Result<Option<BlockNumber>> {
        let start = size_key(tree, index + 1, Height(0));
        let end = size_key(tree, 1 << 53, Height(0));
        Ok(self.first_in(start, |key| key < end)?.map(BlockNumber))
    }

    fn event(&self, key: Key) -> Result<Option<Event>> {
        let read = |offset| Ok(Record::decode(Journal::record(&self.journal, offset)?)?.event);
        self.get(key)?.map(read).transpose()
    }

    fn get(&self, key: Key) -> Result<Option<u64>> {
        self.first_in(key, |found| found == key)
    }

    /// The value of the oldest run whose first key from `start` on `fits`.
    fn first_in(&self, start: Key, fits: impl Fn(Key) -> bool) -> Result<Option<u64>> {
        let found = self.runs.iter().filter_map(|run| run.seek(start).transpose());
        found.filter_ok(|(key, _)| fits(*key)).map_ok(|(_, value)| value).next().transpose()
    }

    /// Checks every checksum. `throttle` is told the bytes read, and its error ends the pass.
    pub fn scrub(&self, throttle: &mut dyn FnMut(u64) -> Result<()>) -> Result<()> {
        let records = Journal::records(&self.journal, 0);
        let records = records.map(|record| Ok(record?.1.len() as u64));
        let entries = self.runs.iter().flat_map(|run| run.entries());
        for step in &records.chain(entries.map_ok(|_| ENTRY_BYTES as u64)).chunks(SCRUBBED_PER_STEP)
        {
            throttle(step.sum::<Result<u64>>().map_err(|error| self.record_corruption(error))?)?;
        }
        Ok(())
    }
}

fn lacks(what: String) -> Error {
    Code::Corrupt.because(format!("the chain's index lacks {what}"))
}
