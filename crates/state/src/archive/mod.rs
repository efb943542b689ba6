//! The archive: every canonical block from the one at which it starts, for a store that asks for
//! it.
//!
//! The store goes on folding as any other does, but first appends each layer to the archive's
//! growing [span](Span). There are other spans only while blocks between them are lacking, while an
//! earlier one cannot grow, or while it is catching up with a later one in order to replace it.

mod compare;
mod frozen;
mod held;
mod inventory;
mod keys;
mod lows;
mod manifest;
mod read;
mod renew;
mod span;
mod strangers;
mod tape;
mod unread;
mod verify;
mod window;
mod write;

pub use frozen::{BaseFile, Seed, files_of};
pub use held::{Held, KeyRoute, Keys};
pub use span::{GoOn, Span};

use crate::chain::Chain;
use crate::disk_state::DiskState;
use crate::inventory::{BlockSet, HistoryId};
use crate::layer::Layer;
use arc_swap::ArcSwap;
use compare::First;
pub(crate) use compare::header_if_had;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Header, Result};
use itertools::Itertools;
use keys::SpanKeys;
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

/// The archive's name in the data directory. It has a directory for each span, named by the span's
/// origin.
pub(crate) const ARCHIVE: &str = crate::superblock::Place::History.name();

/// A store's spans. Any thread may read and append. Only one at a time adds, indexes or replaces
/// spans.
pub struct Archive {
    pub disk: Disk,
    dir: PathBuf,
    id: HistoryId,
    /// See [`Intake::skipped`](crate::inventory::Intake).
    skipped: BlockSet,
    unseen: BlockSet,
    /// Names the store. One that is made anew, as by a copy or a restore, has another name.
    store: u64,
    /// The spans that start with a canonical block, by origin.
    held: ArcSwap<Vec<Held>>,
    /// The spans that start with a block that the chain has yet to reach.
    awaited: Mutex<Vec<Arc<Span>>>,
    /// Locked to append to the growing span, and to put another in its place.
    appending: Mutex<()>,
    /// Why each span that failed to open did so, by its origin. Its files stay.
    unopened: Mutex<BTreeMap<BlockNumber, Error>>,
    /// By origin, replaced spans whose files stay until nothing reads them.
    replaced: Mutex<BTreeMap<BlockNumber, Weak<Span>>>,
}

/// What an archive has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveSummary {
    /// The canonical blocks in these ranges can be read. The last ends with the tip, and there are
    /// several only if the store lacks the blocks between them.
    pub blocks: Vec<RangeInclusive<BlockNumber>>,
    /// Whether the history is joined to the store's state. After a gap that takes a copy of the
    /// base, for which the disk may have no room, or be write-protected.
    pub reaches_state: bool,
    /// The archive's disk space, without the store's base and layers.
    pub disk_bytes: u64,
    /// Damage that is not repaired, or why the archive cannot take more blocks.
    pub fault: Option<Error>,
    /// The part of that which costs a copy blocks. A copy builds its own key indexes.
    pub damage: Option<Error>,
    /// Why it has had to build a key index that ends with this process.
    pub unsaved_index: Option<Error>,
    /// Those of its blocks that have lost their witnesses, or have yet to get them from a peer.
    pub unwitnessed: BlockSet,
}

impl Archive {
    /// Whether the store in `data_dir` has begun an archive.
    pub fn exists(data_dir: &Path) -> Result<bool> {
        match Disk::read_only().list(&data_dir.join(ARCHIVE)) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(false),
            names => Ok(names?.iter().any(|name| is_a_span(name))),
        }
    }

    /// The spans that are there, which may be none, as far as they are of the store's chain. None is
    /// read or grows yet. An archive that is wholly of another chain is refused. It blocks.
    pub fn open(disk: &Disk, data_dir: &Path, state: DiskState) -> Result<Self> {
        let mut archive = Self {
            disk: disk.clone(),
            dir: data_dir.join(ARCHIVE),
            id: HistoryId::default(),
            skipped: BlockSet::default(),
            unseen: BlockSet::default(),
            store: state.base.name(),
            held: ArcSwap::default(),
            awaited: Mutex::default(),
            appending: Mutex::default(),
            unopened: Mutex::default(),
            replaced: Mutex::default(),
        };
        Self::check_has_no_strangers(data_dir)?;
        if !disk.is_read_only() {
            disk.create_dir(&archive.dir)?;
            // Opening and comparing write, so the refusal must come from a pass that cannot.
            Self::open(&disk.reader(), data_dir, state)?;
            disk.remove_all(&archive.dir.join(frozen::UNFINISHED))?;
            archive.install_all_renewed()?;
        }
        archive.id = Self::identify(disk, data_dir)?;
        archive.end_replacement(data_dir, state.base.started())?;
        let spans = archive.open_spans(state)?;
        let mut strangers = archive.admit(spans, state.chain)?;
        for origin in archive.unopened() {
            if let Some(layer) = span::first_layer(disk, &archive.dir_of(origin))
                && let Some(header) = header_if_had(state.chain, layer.head().number())?
                && layer.head().check_belongs_to(&header).is_err()
            {
                strangers.push((origin, First::Foreign));
            }
        }
        // Any two chains of one genesis share block 0.
        let spans = archive.spans();
        let has_foreign_blocks = spans.iter().any(|span| span.has_foreign_blocks())
            || strangers.iter().any(|(_, first)| *first == First::Foreign);
        if has_foreign_blocks && spans.iter().all(|span| span.last().0 == 0) {
            let dir = archive.dir.canonicalize()?;
            let why = format!("{} has the blocks of another chain; move it away", dir.display());
            return Err(Code::InvalidArgument.because(why));
        }
        strangers.into_iter().try_for_each(|(origin, _)| archive.set_aside(origin))?;
        archive.note_spans().map(|()| archive)
    }

    fn open_spans(&self, state: DiskState) -> Result<Vec<Arc<Span>>> {
        let (genesis, mut spans) = (state.chain.read().genesis()?.clone(), Vec::new());
        for origin in self.disk.list(&self.dir)?.iter().filter_map(|it| number_in(it)).sorted() {
            let dir = self.dir_of(origin);
            let opened = Span::open(&self.disk, &dir, &genesis, self.store);
            let opened = opened.and_then(|span| match span.origin() {
                found if found == origin => Ok(span),
                found => Err(Code::Corrupt.because(format!("its base is that of block {found}"))),
            });
            match opened {
                Ok(span) => spans.push(Arc::new(span)),
                Err(error) if error.code == Code::Corrupt => {
                    let message = format!("{} cannot be opened: {}", dir.display(), error.message);
                    self.unopened.lock().insert(origin, Code::Corrupt.because(message));
                }
                Err(error) => return Err(error),
            }
        }
        // A store folds only what is durable here, so a manifest may have lost its last write.
        if spans.iter().all(|span| span.written() < state.base.folded()) {
            for span in &spans {
                // A store that was replaced before it had folded the next block has left its layers.
                let has_layers = self.skipped.contains(BlockNumber(span.written().0 + 1));
                match span.recover_after(span.written()) {
                    Err(full) if full.code == Code::Storage && has_layers => {}
                    written => span.set_written(written?),
                }
            }
        }
        Ok(spans)
    }

    /// Holds those of `spans` that start with a canonical block, and awaits those that yet may.
    /// Returns the origins of the others.
    fn admit(
        &self,
        spans: Vec<Arc<Span>>,
        chain: &RwLock<Chain>,
    ) -> Result<Vec<(BlockNumber, First)>> {
        let firsts: Vec<_> =
            spans.iter().map(|span| span.compare_from_start(chain)).try_collect()?;
        let (mut awaited, mut strangers) = (Vec::new(), Vec::new());
        for (span, first) in spans.into_iter().zip(firsts) {
            match first {
                First::Canonical => self.put(Held { span, keys: Keys::Unbuilt }, &[]),
                First::Unknown => awaited.push(span),
                First::Dropped | First::Foreign => strangers.push((span.origin(), first)),
            }
        }
        *self.awaited.lock() = awaited;
        Ok(strangers)
    }

    /// Compares the spans that do not grow with the blocks that the chain has made final since. It
    /// blocks.
    pub fn compare(&self, chain: &RwLock<Chain>) -> Result<()> {
        let resting = self.held().into_iter().filter(|held| !held.is_growing());
        resting.into_iter().try_for_each(|held| held.span.compare(chain))?;
        let awaited = self.awaited.lock().clone();
        self.admit(awaited, chain)?.into_iter().try_for_each(|(origin, _)| self.set_aside(origin))
    }

    /// Gives a span that has nothing for this chain a name under which it is never read.
    fn set_aside(&self, origin: BlockNumber) -> Result<()> {
        self.unopened.lock().remove(&origin);
        if self.disk.is_read_only() {
            return Ok(());
        }
        self.note_leaving(origin)?;
        self.rename_aside(&self.dir_of(origin))
    }

    /// The open spans with their key indexes, by origin.
    pub fn held(&self) -> Vec<Held> {
        self.held.load().to_vec()
    }

    /// The open spans, by origin.
    pub fn spans(&self) -> Vec<Arc<Span>> {
        self.held.load().iter().map(|held| held.span.clone()).collect()
    }

    /// The span that can serve a store that has folded this block.
    pub fn span_reaching(&self, folded: BlockNumber) -> Option<Arc<Span>> {
        let reaching = self.spans().into_iter().filter(|span| span.last() >= folded);
        reaching.max_by_key(|span| (span.last(), !span.has_foreign_blocks()))
    }

    /// Adds a span. One with the same origin keeps its layers, and gets the new base, unless it
    /// can never have the seed's. It blocks.
    pub fn start_span(&self, seed: &Seed) -> Result<Held> {
        let draft = Span::draft(&self.disk, &self.dir, self.store, seed)?;
        let (_no_append, origin) = (self.appending.lock(), draft.origin());
        self.replaced.lock().remove(&origin);
        let old = self.held().into_iter().find(|held| held.span.origin() == origin);
        let is_in_the_way = |old: &Held| !old.span.can_grow() && old.span.last() < draft.last();
        let is_in_the_way = old.as_ref().is_some_and(is_in_the_way);
        let install = || {
            if is_in_the_way {
                self.set_aside(origin)?;
            }
            draft.install(&self.dir_of(origin), seed)
        };
        let span = Arc::new(match &old {
            Some(old) => old.span.hand_over(install)?,
            None => install()?,
        });
        let held = Held { span, keys: old.map_or(Keys::Unbuilt, |old| old.keys) };
        self.put(held.clone(), &[]);
        self.unopened.lock().remove(&origin);
        self.awaited.lock().retain(|span| span.origin() != origin);
        self.note_spans().map(|()| held)
    }

    /// Makes `span`, which is held, the one that new blocks go to. It must go on from the one that
    /// they went to so far, if any.
    pub fn grow(&self, span: Arc<Span>) {
        let _they_only_take_room = span.remove_keys();
        let (_no_append, mut all) = (self.appending.lock(), self.held());
        for held in &mut all {
            if held.span.origin() == span.origin() {
                held.keys = Keys::OfStore;
            } else if held.is_growing() {
                assert!(span.origin() <= held.span.last(), "the store has every block between");
                held.keys = Keys::OfNext;
            }
        }
        self.held.store(Arc::new(all));
    }

    /// The span that new blocks go to. There is none while no span reaches the store, and the disk
    /// has no room for another.
    pub fn growing(&self) -> Option<Arc<Span>> {
        self.held.load().iter().find(|held| held.is_growing()).map(|held| held.span.clone())
    }

    /// Whether `span` has blocks that the growing one lacks, and so needs indexes of its own.
    pub fn is_before_growing(&self, span: &Span) -> bool {
        self.growing().is_none_or(|growing| span.first() < growing.first())
    }

    /// Adds those of the consecutive canonical `layers` that are new to the growing span. It blocks,
    /// and is durable on return.
    pub fn append(&self, chain: &RwLock<Chain>, layers: &[&Layer]) -> Result<()> {
        let _appending = self.appending.lock();
        let growing = self.growing().expect("once a span grows, one always does");
        growing.compare(chain)?;
        growing.append(layers, |_| Ok(()))
    }

    /// Lets a span that does not grow be searched up to `last`, its last block. If that fails, it
    /// keeps the indexes that it had. It blocks.
    pub fn index(&self, held: &Held, last: &Header, go_on: GoOn) -> Result<()> {
        assert!(!held.is_growing(), "the store's indexes serve the growing span");
        let built = SpanKeys::open_or_build(&held.span, last, go_on);
        let keys = match (&built, &held.keys) {
            (Ok(keys), _) => Keys::Own(keys.clone()),
            (Err(_), Keys::Own(_)) => held.keys.clone(),
            (Err(error), _) => Keys::Failed(error.clone()),
        };
        self.put(Held { span: held.span.clone(), keys }, &[]);
        built.map(drop)
    }

    /// Gives up `old` for `heir`, which the caller has checked. No block is appended from the start
    /// of `catch_up`, after which `heir` must have all that `old` has. It blocks.
    pub fn replace(
        &self,
        old: &Held,
        heir: &Held,
        catch_up: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let _no_append = self.appending.lock();
        catch_up()?;
        let keys = if old.is_growing() { Keys::OfStore } else { heir.keys.clone() };
        let heir = Held { span: heir.span.clone(), keys };
        assert!(old.span.can_grow(), "no heir has the blocks that were never compared");
        if !heir.reads(old.span.first()) || !heir.reads(old.span.last()) {
            return Err(Code::Unavailable.because("a span of the archive has yet to catch up"));
        }
        if heir.is_growing() {
            heir.span.remove_keys()?;
        }
        self.put(heir, &[old.span.origin()]);
        old.span.retire();
        self.replaced.lock().insert(old.span.origin(), Arc::downgrade(&old.span));
        Ok(())
    }

    /// The origins of the spans that could not be opened.
    pub fn unopened(&self) -> Vec<BlockNumber> {
        self.unopened.lock().keys().copied().collect()
    }

    /// Gives up a span that could not be opened, for another that the caller has checked.
    pub fn replace_unopened(&self, origin: BlockNumber) {
        self.unopened.lock().remove(&origin);
        self.replaced.lock().insert(origin, Weak::new());
    }

    /// Deletes the files of replaced spans that nothing reads any more. It blocks.
    pub fn delete_replaced(&self) -> Result<()> {
        let mut replaced = self.replaced.lock();
        while let Some((&origin, _)) = replaced.iter().find(|(_, span)| span.strong_count() == 0) {
            // A crash must not leave half a span under a span's name.
            let unfinished = self.dir.join(frozen::UNFINISHED);
            self.disk.remove_all(&unfinished)?;
            self.disk.rename(&self.dir_of(origin), &unfinished)?;
            replaced.remove(&origin);
            self.disk.sync_dir(&self.dir)?;
            self.disk.remove_all(&unfinished)?;
        }
        Ok(())
    }

    /// The blocks that can be read, ascending. The growing span's go on to `tip`.
    pub fn ranges(&self, tip: BlockNumber) -> Vec<RangeInclusive<BlockNumber>> {
        let ends = |held: &Held| {
            let (first, last) = held.readable()?.into_inner();
            Some((first, if held.is_growing() { tip } else { last }))
        };
        let join = |a: (BlockNumber, BlockNumber), b: (BlockNumber, BlockNumber)| {
            if b.0 <= a.1 { Ok((a.0, a.1.max(b.1))) } else { Err((a, b)) }
        };
        let all = self.held.load().iter().filter_map(ends).sorted();
        all.coalesce(join).map(|(first, last)| first..=last).collect()
    }

    /// The span that `block` is read from. A block that had one always has one.
    pub fn reader_of(&self, block: BlockNumber) -> Option<Held> {
        reader_among(&self.held.load(), block).cloned()
    }

    /// How keys are looked up at a block that has a [reader](Archive::reader_of).
    pub fn key_route(&self, block: BlockNumber) -> Result<KeyRoute> {
        let held = self.held.load();
        KeyRoute::of(reader_among(&held, block).expect("an archive never gives up a block"), &held)
    }

    pub fn span_with_layer(&self, block: BlockNumber) -> Option<Arc<Span>> {
        self.spans().into_iter().rfind(|span| span.has_layer(block))
    }

    /// Damage that only another archive's first state can repair, or why keys were not indexed.
    pub fn lasting_damage(&self) -> Option<Error> {
        self.damage().or_else(|| self.held.load().iter().find_map(Held::lasting_damage))
    }

    /// Damage that only another archive's first state can repair.
    pub fn damage(&self) -> Option<Error> {
        let of_unopened = self.unopened.lock().values().next().cloned();
        of_unopened.or_else(|| self.spans().iter().find_map(|span| span.base_damage()))
    }

    /// Whether no other archive could have anything that this one lacks, except single layers.
    pub fn is_whole(&self) -> bool {
        matches!(&self.held.load()[..], [held] if held.is_growing() && held.span.first().0 == 0)
            && self.awaited.lock().is_empty()
            && self.lasting_damage().is_none()
    }

    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.disk.free_bytes(&self.dir)?)
    }

    /// Holds `new` in place of any span with the same origin, and of those with the origins `gone`.
    fn put(&self, new: Held, gone: &[BlockNumber]) {
        let mut held = self.held();
        held.retain(|it| {
            it.span.origin() != new.span.origin() && !gone.contains(&it.span.origin())
        });
        held.push(new);
        held.sort_by_key(|held| held.span.origin());
        self.held.store(Arc::new(held));
    }

    fn dir_of(&self, origin: BlockNumber) -> PathBuf {
        self.dir.join(origin.to_string())
    }
}

fn reader_among(held: &[Held], block: BlockNumber) -> Option<&Held> {
    let readers = held.iter().filter(|held| held.reads(block));
    readers.max_by_key(|held| (held.lasting_damage().is_none(), held.span.is_sound()))
}

/// One that is renewed counts from before the old one is set aside.
fn is_a_span(name: &str) -> bool {
    number_in(name.trim_end_matches(".new")).is_some()
}

fn number_in(name: &str) -> Option<BlockNumber> {
    name.parse().ok().map(BlockNumber)
}

/// Runs the archive's blocking calls for a caller that may be on a thread of a runtime. Their reads
/// would yield to that runtime, which could never wake them.
pub fn outside_runtime<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let outcome = std::thread::scope(|scope| scope.spawn(work).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
