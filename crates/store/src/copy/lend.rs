//! The donor's side of a copy. A loan keeps the mappings of files that pruning has deleted, so
//! pruning never waits. It ends when it is idle or too large, and the borrower then starts again.

use super::{CopyRequest, LentFile, Listing, LoanId, Rest, Start, chunk};
use crate::layer::Layer;
use crate::peers::encode;
use crate::store::Inner;
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Header, Result};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

const MAX_LOANS: usize = 16;
/// Long enough for the borrower to restart.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct Loans(Mutex<Book>);

#[derive(Default)]
struct Book {
    loans: HashMap<LoanId, Loan>,
    /// The newest layer that pruning has let go of.
    gone: BlockNumber,
}

struct Loan {
    used_at: Instant,
    /// `folded` has the body of every layer that was folded after this block.
    folded_after: BlockNumber,
    folded: BTreeMap<BlockNumber, Bytes>,
    /// The chain, and the layers that were not folded at its moment.
    rest: BTreeMap<LentFile, Bytes>,
}

impl Loans {
    pub fn new(folded: BlockNumber) -> Self {
        Self(Mutex::new(Book { gone: folded, ..Book::default() }))
    }

    /// Pruning calls this with each folded layer, before it takes the layer off the shelf.
    pub fn keep(&self, layer: &Layer, budget_bytes: u64) {
        let mut book = self.0.lock();
        book.gone = layer.number();
        book.loans.retain(|_, loan| {
            if loan.folded_after < layer.number() {
                loan.folded.insert(layer.number(), layer.body());
            }
            loan.folded.values().map(|bytes| bytes.len() as u64).sum::<u64>() <= budget_bytes
        });
    }

    pub fn end_idle(&self) {
        self.0.lock().loans.retain(|_, loan| loan.used_at.elapsed() < IDLE_TIMEOUT);
    }

    fn with<T>(&self, id: LoanId, work: impl FnOnce(&mut Loan) -> T) -> Result<T> {
        let Book { loans, gone } = &mut *self.0.lock();
        if loans.len() >= MAX_LOANS && !loans.contains_key(&id) {
            return Err(Code::Overloaded.because("too many servers are copying from this one"));
        }
        let loan = loans.entry(id).or_insert_with(|| Loan {
            used_at: Instant::now(),
            folded_after: *gone,
            folded: BTreeMap::new(),
            rest: BTreeMap::new(),
        });
        loan.used_at = Instant::now();
        Ok(work(loan))
    }

    fn end(&self, id: LoanId) {
        self.0.lock().loans.remove(&id);
    }
}

impl Loan {
    fn folded_after(&mut self, block: BlockNumber) -> Option<Listing> {
        if block < self.folded_after {
            return None;
        }
        self.folded_after = block;
        self.folded.retain(|&folded, _| folded > block);
        Some(self.folded.iter().map(|(&block, body)| (block, body.len() as u64)).collect())
    }

    fn file(&self, file: LentFile) -> Option<Bytes> {
        let folded = match file {
            LentFile::LayerBody(block) => self.folded.get(&block),
            LentFile::Chain => None,
        };
        self.rest.get(&file).or(folded).cloned()
    }
}

impl Inner {
    /// Blocks.
    pub(crate) fn lend(&self, request: CopyRequest) -> Result<Bytes> {
        let loans = &self.loans;
        Ok(match request {
            CopyRequest::Start(loan) => {
                loans.end(loan);
                let folded = loans.with(loan, |loan| loan.folded_after)?;
                let lookup = self.chain.read().header(folded);
                encode(&Start {
                    genesis: self.forest.genesis.clone(),
                    folded: Header::clone(&*lookup.read()?),
                    parts: self.forest.base.layouts[0].parts,
                })
            }
            CopyRequest::FoldedLayers { loan, after } => {
                encode(&loans.with(loan, |loan| loan.folded_after(after))?)
            }
            CopyRequest::Rest(loan) => {
                let (chain, oldest, shelf) = self.at_rest()?;
                let bodies: BTreeMap<_, _> =
                    shelf.layers.iter().map(|(&block, layer)| (block, layer.body())).collect();
                let layers =
                    bodies.iter().map(|(&block, body)| (block, body.len() as u64)).collect();
                let rest = Rest { oldest, chain_bytes: chain.len() as u64, layers };
                let files =
                    bodies.into_iter().map(|(block, body)| (LentFile::LayerBody(block), body));
                loans.with(loan, |loan| {
                    loan.rest = files.chain([(LentFile::Chain, chain)]).collect()
                })?;
                encode(&rest)
            }
            CopyRequest::File { loan, file, offset } => {
                let ended = || Code::Unavailable.because(format!("the loan of {file:?} has ended"));
                encode(&chunk(
                    &loans.with(loan, |loan| loan.file(file))?.ok_or_else(ended)?,
                    offset,
                ))
            }
            CopyRequest::Return(loan) => {
                loans.end(loan);
                encode(&())
            }
        })
    }
}
