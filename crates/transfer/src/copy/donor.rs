//! The donor's side of a copy. A session keeps the mappings of files that pruning has deleted, so
//! pruning never waits. It ends when it is idle or too large, and the borrower then starts again.
//! One that is lent slices pins a few blocks instead, within the budget of any pin.

use super::chunk;
use crate::peers::copy::{LentFile, Listing, Rest, SessionId, is_a_mirrors};
use bytes::Bytes;
use forkwood_state::layer::Layer;
use forkwood_state::layer::set::LayerSet;
use forkwood_state::orders::Order;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

const MAX_SESSIONS: usize = 16;
/// Beside those, so that no mirror keeps a member from copying.
const MAX_MIRRORS_SESSIONS: usize = 4;
/// Sessions may always keep this many mappings, which is several batches of folds.
const MIN_MAPPINGS: u64 = 1024;
/// An unused session ends after this, which is long enough for the borrower to restart.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct CopySessions(Mutex<SessionTable>);

#[derive(Default)]
struct SessionTable {
    sessions: HashMap<SessionId, CopySession>,
    /// The newest layer that pruning has let go of.
    gone: BlockNumber,
}

struct CopySession {
    used_at: Instant,
    /// `folded` has the body of every layer that was folded after this block.
    folded_after: BlockNumber,
    folded: BTreeMap<BlockNumber, Bytes>,
    /// The chain, and the layers that were not folded at its moment.
    rest: BTreeMap<LentFile, Bytes>,
    /// The orders of those layers, once pruning has deleted their files.
    orders: BTreeMap<BlockNumber, Result<Bytes>>,
    pins: BTreeMap<BlockNumber, Box<dyn Send + Sync>>,
}

impl CopySessions {
    pub fn new(folded: BlockNumber) -> Self {
        Self(Mutex::new(SessionTable { gone: folded, ..SessionTable::default() }))
    }

    /// Pruning calls this with each folded layer, before it takes the layer off the layer set.
    /// The budgets are those for pins. That of layers is for all sessions together.
    pub fn keep(&self, layer: &Layer, budget_bytes: u64, budget_layers: u64) {
        let mut table = self.0.lock();
        table.gone = layer.number();
        table.sessions.retain(|&id, session| {
            if session.folded_after < layer.number() {
                session.folded.insert(layer.number(), layer.body());
            }
            session.kept_bytes(id) <= budget_bytes
        });
        while table.kept_mappings() as u64 > budget_layers.max(MIN_MAPPINGS) {
            let kept = |(_, it): &(_, &CopySession)| it.folded.len() + it.pruned_of_window();
            let (&largest, _) = table.sessions.iter().max_by_key(kept).expect("one keeps them");
            tracing::warn!("a copy has fallen too far behind the chain, and must start again");
            table.sessions.remove(&largest);
        }
    }

    /// Pruning calls this before it deletes a block's order, which `read` gives.
    pub fn keep_order(&self, block: BlockNumber, read: impl FnOnce() -> Result<Option<Order>>) {
        let was_lent = |session: &CopySession| session.was_lent(block);
        if !self.0.lock().sessions.values().any(was_lent) {
            return;
        }
        let Some(order) = read().map(|it| it.map(|order| order.0)).transpose() else { return };
        for session in self.0.lock().sessions.values_mut().filter(|it| was_lent(it)) {
            session.orders.insert(block, order.clone());
        }
    }

    /// A borrower takes the window's layers and their orders in turn, so it has those before `block`.
    pub fn note_reached(&self, id: SessionId, block: BlockNumber) {
        let mut table = self.0.lock();
        let Some(session) = table.sessions.get_mut(&id) else { return };
        let passed = LentFile::LayerBody(BlockNumber(0))..LentFile::LayerBody(block);
        session.rest.extract_if(passed, |_, _| true).for_each(drop);
        session.orders = session.orders.split_off(&block);
    }

    /// The order of a lent layer that has no file any more. `None` if it had none.
    pub fn order(&self, id: SessionId, block: BlockNumber) -> Result<Option<Bytes>> {
        self.with(id, |session| match session.was_lent(block) {
            true => session.orders.get(&block).cloned().transpose(),
            false => Err(ended(LentFile::LayerBody(block))),
        })?
    }

    pub fn end_larger_than(&self, bytes: u64) {
        self.0.lock().sessions.retain(|&id, session| session.kept_bytes(id) <= bytes);
    }

    pub fn end_idle(&self) {
        self.0.lock().sessions.retain(|_, session| session.used_at.elapsed() < IDLE_TIMEOUT);
    }

    /// Starts a session afresh, and gives the newest block whose layer is gone.
    pub fn start(&self, id: SessionId) -> Result<BlockNumber> {
        self.end(id);
        self.with(id, |session| session.folded_after)
    }

    /// The layers that were folded after `block`, or `None` if one of those is gone.
    pub fn folded_after(&self, id: SessionId, block: BlockNumber) -> Result<Option<Listing>> {
        self.with(id, |session| session.folded_after(block))
    }

    /// Lends the chain file and the layers of a moment at which `oldest` could still be read.
    pub fn lend_rest(
        &self,
        id: SessionId,
        chain: Bytes,
        oldest: BlockNumber,
        layer_set: &LayerSet,
    ) -> Result<Rest> {
        let bodies: BTreeMap<_, _> =
            layer_set.layers.values().map(|layer| (layer.number(), layer.body())).collect();
        let layers = bodies.iter().map(|(&block, body)| (block, body.len() as u64)).collect();
        let rest = Rest { oldest, chain_bytes: chain.len() as u64, layers };
        let files = bodies.into_iter().map(|(block, body)| (LentFile::LayerBody(block), body));
        self.with(id, |session| session.rest = files.chain([(LentFile::Chain, chain)]).collect())?;
        Ok(rest)
    }

    /// Keeps `pin`, which holds `block`, and lets go of the session's pins before `keep_from`.
    pub fn pin(
        &self,
        id: SessionId,
        block: BlockNumber,
        pin: Box<dyn Send + Sync>,
        keep_from: BlockNumber,
    ) -> Result<()> {
        self.with(id, |session| {
            session.folded_after = BlockNumber(u64::MAX);
            session.pins.retain(|&block, _| block >= keep_from);
            session.pins.insert(block, pin);
        })
    }

    /// The chunk of a lent file at `offset`. It blocks.
    pub fn read(&self, id: SessionId, file: LentFile, offset: u64) -> Result<Bytes> {
        let bytes = self.with(id, |session| session.file(file))?.ok_or_else(|| ended(file))?;
        Ok(chunk(&bytes, offset))
    }

    fn with<T>(&self, id: SessionId, work: impl FnOnce(&mut CopySession) -> T) -> Result<T> {
        let SessionTable { sessions, gone } = &mut *self.0.lock();
        let alike = sessions.keys().filter(|other| is_a_mirrors(**other) == is_a_mirrors(id));
        let most = if is_a_mirrors(id) { MAX_MIRRORS_SESSIONS } else { MAX_SESSIONS };
        if alike.count() >= most && !sessions.contains_key(&id) {
            return Err(Code::Overloaded.because("too many servers are copying from this one"));
        }
        let session = sessions.entry(id).or_insert_with(|| CopySession {
            used_at: Instant::now(),
            folded_after: *gone,
            folded: BTreeMap::new(),
            rest: BTreeMap::new(),
            orders: BTreeMap::new(),
            pins: BTreeMap::new(),
        });
        session.used_at = Instant::now();
        Ok(work(session))
    }

    pub fn end(&self, id: SessionId) {
        self.0.lock().sessions.remove(&id);
    }
}

fn ended(file: LentFile) -> Error {
    Code::Unavailable.because(format!("the session that lent {file:?} has ended"))
}

impl SessionTable {
    /// Linux allows a process 65,530, and aborts it at the next. Sessions share the folded layers.
    fn kept_mappings(&self) -> usize {
        let folded = self.sessions.values().map(|session| session.folded.len()).max();
        self.sessions.values().map(CopySession::pruned_of_window).sum::<usize>()
            + folded.unwrap_or(0)
    }
}

impl CopySession {
    /// The lent bodies that are pruned, and are not among the folded ones.
    fn pruned_bodies(&self) -> impl Iterator<Item = &Bytes> {
        let pruned = LentFile::LayerBody(BlockNumber(0))..=LentFile::LayerBody(self.folded_after);
        self.rest.range(pruned).map(|(_, body)| body)
    }

    fn pruned_of_window(&self) -> usize {
        self.pruned_bodies().count() + self.orders.len()
    }

    fn was_lent(&self, block: BlockNumber) -> bool {
        self.rest.contains_key(&LentFile::LayerBody(block))
    }

    /// A member soon ends the session in which it was lent the window. A mirror need not.
    fn kept_bytes(&self, id: SessionId) -> u64 {
        let of_window = self.pruned_bodies().chain(self.orders.values().flatten());
        let of_window = of_window.filter(|_| is_a_mirrors(id));
        self.folded.values().chain(of_window).map(|bytes| bytes.len() as u64).sum()
    }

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
