//! The donor's side of a copy. A loan keeps the mappings of files that pruning has deleted, so
//! pruning never waits. It ends when it is idle or too large, and the borrower then starts again.

use super::{CHUNK_BYTES, CopyRequest, Listing, LoanId, Rest, chunk};
use crate::base::part;
use crate::layer::Layer;
use crate::peers::encode;
use crate::store::{CHAIN_DRAFT, Inner};
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

const MAX_LOANS: usize = 16;
/// Long enough for the borrower to restart.
const IDLE_LIMIT: Duration = Duration::from_secs(120);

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
    files: BTreeMap<String, Bytes>,
    /// If it takes folded layers: it has every one after this block.
    layers_after: Option<BlockNumber>,
    layers: BTreeMap<BlockNumber, Bytes>,
}

pub(super) fn layer_name(block: BlockNumber) -> String {
    format!("layers/{block}")
}

pub(super) fn layer_named(name: &str) -> Option<BlockNumber> {
    name.strip_prefix("layers/")?.parse().ok().map(BlockNumber)
}

fn ended(name: &str) -> Error {
    Code::Unavailable.because(format!("the loan of {name} has ended"))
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
            if loan.layers_after.is_some_and(|after| after < layer.number()) {
                loan.layers.insert(layer.number(), layer.file_bytes());
            }
            loan.layers.values().map(|bytes| bytes.len() as u64).sum::<u64>() <= budget_bytes
        });
    }

    pub fn end_idle(&self) {
        self.0.lock().loans.retain(|_, loan| loan.used_at.elapsed() < IDLE_LIMIT);
    }

    fn with<T>(
        &self,
        id: LoanId,
        work: impl FnOnce(&mut Loan, BlockNumber) -> Result<T>,
    ) -> Result<T> {
        let Book { loans, gone, .. } = &mut *self.0.lock();
        if loans.len() >= MAX_LOANS && !loans.contains_key(&id) {
            return Err(Code::Overloaded.because("too many servers are copying from this one"));
        }
        let (files, layers, used_at) = (BTreeMap::new(), BTreeMap::new(), Instant::now());
        let new = Loan { used_at, files, layers_after: None, layers };
        let loan = loans.entry(id).or_insert(new);
        loan.used_at = used_at;
        work(loan, *gone)
    }
}

impl Loan {
    fn lend(&mut self, files: impl IntoIterator<Item = (String, Bytes)>) -> Listing {
        self.files = files.into_iter().collect();
        self.files.iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect()
    }
}

impl Inner {
    /// Blocks.
    pub(crate) fn lend(&self, request: CopyRequest) -> Result<Bytes> {
        let (base, loans) = (&self.forest.base, &self.loans);
        let of_tree = |id, tree| base.layout(tree).and_then(|_| base.part(id));
        let no_such = |what| Err(Code::InvalidArgument.because(format!("the top has no {what}")));
        match request {
            CopyRequest::Manifest(part) => Ok(encode(&base.part(part)?.manifest())),
            CopyRequest::Column { part, column, .. } if !part::columns(part).contains(&column) => {
                no_such("leaves")
            }
            CopyRequest::Column { part, tree, column, offset, salt } => {
                let part = of_tree(part, tree)?;
                let (mut folding, chunk) =
                    (part.folding(), offset..offset.saturating_add(CHUNK_BYTES as u64));
                let bytes = part.export(base.layout(tree)?, column, chunk, salt)?;
                folding.started = part.folding().started;
                Ok(encode(&(folding, Bytes::from(bytes))))
            }
            CopyRequest::FoldedLayers { loan, after } => loans.with(loan, |loan, gone| {
                let (complete_after, after) =
                    (loan.layers_after.unwrap_or(gone), after.unwrap_or(gone));
                if after < complete_after {
                    return Err(
                        Code::BlockPruned.because(format!("the layer after {after} is gone"))
                    );
                }
                loan.layers_after = Some(after);
                loan.layers.retain(|&block, _| block > after);
                let listed =
                    loan.layers.iter().map(|(&block, b)| (layer_name(block), b.len() as u64));
                Ok(encode(&listed.collect::<Listing>()))
            }),
            CopyRequest::Rest { loan } => {
                let (chain, oldest, shelf) = self.at_rest()?;
                let files = [(CHAIN_DRAFT.into(), chain)];
                let layers =
                    shelf.layers.values().map(|l| (layer_name(l.number()), l.file_bytes()));
                let files = loans.with(loan, |loan, _| Ok(loan.lend(layers.chain(files))))?;
                Ok(encode(&Rest { folded: shelf.folded, oldest, files }))
            }
            CopyRequest::File { loan, name, offset } => {
                let file = loans.with(loan, |loan, _| {
                    let layer = layer_named(&name).and_then(|block| loan.layers.get(&block));
                    loan.files.get(&name).or(layer).cloned().ok_or_else(|| ended(&name))
                })?;
                Ok(encode(&chunk([&file[..]], offset)))
            }
            CopyRequest::Return(loan) => {
                loans.0.lock().loans.remove(&loan);
                Ok(encode(&()))
            }
        }
    }
}
