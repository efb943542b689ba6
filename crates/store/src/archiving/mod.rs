//! A store with an archive: reading it, and keeping it sound.

mod announce;
mod backfill;
mod feed;
mod reading;

use crate::{Blocks, Inner, Store};
use arc_swap::ArcSwapOption;
use forkwood_forks::block::{Block, Past};
use forkwood_forks::trail::TrailedBlock;
use forkwood_state::archive::{Archive, ArchiveSummary, Held, Keys, Span};
use forkwood_state::chain::Chain;
use forkwood_state::inventory::BlockSet;
use forkwood_state::layer::Layer;
use forkwood_state::scrub::Throttle;
use forkwood_transfer::repair::pull_layer;
use forkwood_trees::{BlockNumber, Code, Error, Header, Height, Result, TreeId};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// This many past blocks are kept open, so that their forks share work.
const OPEN_BLOCKS: usize = 64;
/// A round of repairs ends after so many blocks that no peer has.
const MAX_UNREPAIRED_BLOCKS: usize = 16;

pub(crate) struct Archived {
    pub archive: Arc<Archive>,
    /// The oldest block that the store could read when it was opened.
    opened_at: BlockNumber,
    present: Arc<ArcSwapOption<Block>>,
    /// The least recently opened comes first.
    open: Mutex<VecDeque<Arc<TrailedBlock>>>,
    /// Why a damaged block could not be written again.
    pub(crate) unrepaired: Mutex<Option<Error>>,
    /// Why a file that has lost its name could not be written again.
    pub(crate) lost_file: Mutex<Option<Error>>,
    /// Why the last round of backfill failed.
    pub(crate) backfill_error: Mutex<Option<Error>>,
    /// Locked to add, index or replace spans.
    pub(crate) changing_spans: Mutex<()>,
    /// New blocks wait for that lock, so backfill ends its round.
    pub(crate) awaits_spans: AtomicBool,
    /// As of the last round of gathering orders.
    pub(crate) unwitnessed: Mutex<BlockSet>,
    pub(crate) announcing: Mutex<announce::Announcing>,
    pub(crate) reading: Mutex<reading::Reading>,
}

impl Archived {
    pub(crate) fn new(archive: Archive, opened_at: BlockNumber) -> Self {
        let (present, open, unrepaired, backfill_error, changing_spans, awaits_spans, unwitnessed) =
            Default::default();
        Self {
            archive: Arc::new(archive),
            opened_at,
            present,
            open,
            unrepaired,
            backfill_error,
            changing_spans,
            awaits_spans,
            unwitnessed,
            lost_file: Mutex::default(),
            announcing: Mutex::default(),
            reading: Mutex::default(),
        }
    }

    /// The store may fold up to this block.
    pub(crate) fn last(&self) -> BlockNumber {
        self.archive.growing().map_or(self.opened_at, |span| span.last())
    }

    /// Whether the store must go on reading a pruned block by itself: the archive lacks the next.
    pub(crate) fn needs(&self, chain: &Chain, block: BlockNumber) -> bool {
        block >= self.last() && chain.is_canonical(block)
    }

    /// Makes past blocks read from the oldest of `blocks`. Call it whenever that may have changed,
    /// before their lock is released.
    pub(crate) fn follow(&self, blocks: &Blocks) {
        self.present.store(blocks.readable.values().next().map(|block| block.bare.clone()));
    }

    pub(crate) fn open_blocks(&self) -> Vec<Arc<TrailedBlock>> {
        self.open.lock().iter().cloned().collect()
    }

    /// The history counts as damaged for as long as such a file cannot be put back. It blocks.
    pub(crate) fn check_for_lost_files(&self) {
        let failure_of = |span: &Arc<Span>| span.put_back().err().filter(|_| !span.is_retired());
        let failure = self.archive.spans().iter().find_map(failure_of);
        *self.lost_file.lock() = failure;
    }

    pub(crate) fn close(&self) {
        self.present.store(None);
    }

    fn opened(&self, number: BlockNumber) -> Option<Arc<TrailedBlock>> {
        self.open.lock().iter().rfind(|block| block.header.number == number).cloned()
    }
}

impl Store {
    /// Whether the store keeps an archive: see [`forkwood_state::options::Options::archive`].
    pub fn is_archive(&self) -> bool {
        self.inner.archived.is_some()
    }

    /// Tells a store which blocks its server may have on any volume. It calls none of them pruned,
    /// since a volume or a span that it lacks may only be late.
    pub fn expect_blocks(&self, blocks: BlockSet) {
        *self.inner.archived_elsewhere.lock() = blocks;
    }

    /// What the store's archive has, if it keeps one.
    pub fn archive(&self) -> Option<ArchiveSummary> {
        let archived = self.inner.archived.as_ref()?;
        let fault = (self.inner.failures.pruning.lock().clone())
            .or_else(|| archived.unrepaired.lock().clone())
            .or_else(|| archived.lost_file.lock().clone())
            .or_else(|| archived.archive.lasting_damage())
            .or_else(|| {
                archived.backfill_error.lock().clone().filter(|it| it.code == Code::Storage)
            });
        Some(ArchiveSummary {
            blocks: archived.archive.ranges(self.tip().number),
            reaches_state: archived.archive.growing().is_some(),
            disk_bytes: archived.archive.held().iter().map(Held::disk_bytes).sum(),
            fault,
            damage: archived.archive.damage(),
            unsaved_index: archived.archive.spans().iter().find_map(|span| span.unsaved_index()),
            unwitnessed: archived.unwitnessed.lock().clone(),
        })
    }

    /// Opens a block that only the archive has. That reads the disk, which this does off the
    /// runtime's threads, so that a [`Store::snapshot`] or a [`Store::fork`] soon after need not.
    /// It fails only if that read hangs.
    pub async fn load(&self, block: BlockNumber) -> Result<()> {
        let Some(archived) = &self.inner.archived else { return Ok(()) };
        if !self.inner.blocks.read().readable.contains_key(&block)
            && archived.opened(block).is_none()
        {
            let _the_caller_meets_any_error =
                self.look_up(move |store| store.inner.view(Some(block))).await?;
        }
        Ok(())
    }
}

impl Inner {
    /// A block that has left the window. It may block.
    pub(crate) fn past_block(&self, number: BlockNumber) -> Result<Arc<TrailedBlock>> {
        let pruned =
            |why: &str| Code::BlockPruned.because(format!("block {number} has been pruned{why}"));
        let is_elsewhere = || self.archived_elsewhere.lock().contains(number);
        let Some(archived) = &self.archived else {
            return Err(match is_elsewhere() && number < self.chain.read().oldest().number {
                true => Code::Unavailable.because(format!(
                    "block {number} may be in a history that this server has had, and now runs \
                     without: mount its volume, or give that history up with `forkwood adopt \
                     --no-history`"
                )),
                false => pruned(""),
            });
        };
        if let Some(block) = archived.opened(number) {
            return Ok(block);
        }
        let header = self.look_up(|chain| chain.header(number)).read()?;
        if self.canonical_at(header.height)?.is_none_or(|it| it.number != number) {
            return Err(pruned(
                ": a rewind dropped it, and an archive keeps only the canonical chain",
            ));
        }
        if archived.archive.reader_of(number).is_none() {
            if archived.archive.unopened().first().is_some_and(|origin| *origin <= number) {
                return Err(Code::Unavailable.because(format!(
                    "block {number} may be in a span of this archive that is damaged"
                )));
            }
            if is_elsewhere() {
                return Err(Code::Unavailable.because(format!(
                    "block {number} may be in a history or a span that this archive has had, and \
                     now runs without: put that back, or replace the archive if it is lost. If only its \
                     data directory was lost, see `forkwood adopt --gaps`"
                )));
            }
            let ranges = archived.archive.ranges(self.chain.read().tip().number);
            let ranges: Vec<_> =
                ranges.iter().map(|it| format!("{} to {}", it.start(), it.end())).collect();
            return Err(pruned(&format!(
                ", and this archive has only blocks {}",
                ranges.join(", ")
            )));
        }
        let past = Past { archive: archived.archive.clone(), present: archived.present.clone() };
        let block = Arc::new(TrailedBlock::new(Block::past(self.forest.clone(), header, past)));
        let mut open = archived.open.lock();
        open.push_back(block.clone());
        let _dropped_after_the_lock = (open.len() > OPEN_BLOCKS).then(|| open.pop_front());
        drop(open);
        Ok(block)
    }

    /// Writes again the archive's blocks that were found damaged. It blocks.
    pub(crate) fn repair_spans(&self, go_on: impl Fn() -> bool) -> Result<()> {
        let Some(archived) = &self.archived else { return Ok(()) };
        let filled_by = |tree: TreeId, index| {
            let filler = |chain: &Chain| {
                chain.leaf_blocks(chain.tip().number, tree.at(), [index].into_iter())
            };
            self.look_up(filler).read().ok()?[0]
        };
        let mut outcome = Ok(());
        for span in archived.archive.spans() {
            let mut failed = Vec::new();
            while let Some(serial) = span.next_to_repair(&failed, filled_by)
                && failed.len() < MAX_UNREPAIRED_BLOCKS
                && go_on()
            {
                let block = self.chain.read().number_of(serial);
                let repaired = self.repair_block(&span, block);
                // It may have met damage in an older block, which then comes first.
                if repaired.is_err() && span.next_to_repair(&failed, filled_by) >= Some(serial) {
                    outcome = outcome.and(repaired);
                    failed.push(serial);
                }
            }
        }
        *archived.unrepaired.lock() = outcome.clone().err();
        outcome
    }

    fn repair_block(&self, span: &Span, block: BlockNumber) -> Result<()> {
        let header = self.look_up(|chain| chain.header(block)).read()?;
        let next = self.canonical_at(Height(header.height.0 + 1))?.map(|next| next.number);
        let own = self.forest.layer_set.load().layers.get(&block).map(|layer| layer.body());
        let own = own.into_iter().flat_map(Layer::parse_checked);
        let pulled = self.link.get().into_iter().flat_map(|link| {
            link.peers.ids().into_iter().flat_map(|peer| pull_layer(link, peer, block))
        });
        span.repair(&header, next, own.chain(pulled))?;
        tracing::warn!("repaired block {block} of the archive");
        self.counters.repairs.fetch_add(1, Relaxed);
        Ok(())
    }

    /// One pass over the archive's checksums, which notes any damage. It blocks.
    pub(crate) fn scrub_archive(&self, throttle: Throttle) -> Result<()> {
        self.for_each_span(throttle, |held, throttle| self.scrub_span(held, throttle).map(drop))
    }

    /// Calls `read` on the spans that are held now, each until it is replaced.
    fn for_each_span(
        &self,
        throttle: Throttle,
        read: impl Fn(&Held, Throttle) -> Result<()>,
    ) -> Result<()> {
        let Some(Archived { archive, .. }) = &self.archived else { return Ok(()) };
        // A pass can take days, and a replaced span's files stay for as long as it is held.
        let origins = Vec::from_iter(archive.spans().iter().map(|span| span.origin()));
        let with_origin = |origin| archive.held().into_iter().find(|it| it.span.origin() == origin);
        for held in origins.into_iter().filter_map(with_origin) {
            let replaced = || Code::Unavailable.because("the span has been replaced");
            let outcome = read(&held, &mut |bytes| match held.span.is_retired() {
                true => Err(replaced()),
                false => throttle(bytes),
            });
            outcome.or_else(|error| if held.span.is_retired() { Ok(()) } else { Err(error) })?;
        }
        Ok(())
    }

    /// Returns the last block that it has read. It fails only if it has left something unread.
    fn scrub_span(&self, held: &Held, throttle: Throttle) -> Result<BlockNumber> {
        let span = &held.span;
        if let Err(error) = span.scrub_start(&self.forest.genesis) {
            tracing::warn!(%error, "a file of the archive could not be written again");
            self.archived.iter().for_each(Archived::check_for_lost_files);
        }
        let last = self.scrub_blocks(held, span.origin(), throttle)?;
        span.scrub_first(&*self.look_up(|it| it.header(span.first())).read()?, throttle)?;
        if let Keys::Own(keys) = &held.keys {
            unless_damaged(keys.scrub(throttle))?;
        }
        Ok(last)
    }

    /// The part of that for the blocks `after` one.
    fn scrub_blocks(
        &self,
        held: &Held,
        after: BlockNumber,
        throttle: Throttle,
    ) -> Result<BlockNumber> {
        let height_of = |block| self.look_up(|it| it.header(block)).read().map(|it| it.height.0);
        let last = held.span.last();
        let (low, high) = (height_of(after)?, height_of(last)?);
        // It starts anywhere, so that a server that restarts often still covers all.
        let start = rand::random_range(low..=high);
        for height in (start + 1..=high).chain(low + 1..=start) {
            let Some(block) = self.canonical_at(Height(height))? else { continue };
            throttle(unless_damaged(held.scrub_block(block.number))?)?;
        }
        Ok(last)
    }

    pub(crate) fn canonical_at(&self, height: Height) -> Result<Option<Arc<Header>>> {
        self.look_up(|chain| chain.canonical_at(height)).read()
    }
}

/// For a read that notes the damage which it meets.
fn unless_damaged<T: Default>(read: Result<T>) -> Result<T> {
    read.or_else(|error| if error.code == Code::Corrupt { Ok(T::default()) } else { Err(error) })
}
