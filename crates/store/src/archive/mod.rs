//! The archive: every canonical block from the one at which it starts, for a store that asks for
//! it.
//!
//! The store goes on folding as any other does, but first appends each layer to the archive's
//! growing [span](Span). There are other spans only while blocks between them are lacking, or while
//! an earlier span is catching up with a later one in order to replace it.

mod frozen;
mod held;
mod keys;
mod lows;
mod read;
mod span;
mod tape;
mod verify;
mod write;

pub(crate) use frozen::{BaseFile, Seed, files_of};
pub(crate) use held::{Held, Keys};
pub(crate) use span::{GoOn, Span};

use crate::layer::Layer;
use arc_swap::ArcSwap;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Genesis, Header, Result};
use itertools::Itertools;
use keys::SpanKeys;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

/// The archive's name in the data directory. It has a directory for each span, named by the span's
/// origin.
pub(crate) const ARCHIVE: &str = "archive";

/// A store's spans. Any thread may read and append. Only one at a time adds, indexes or replaces
/// spans.
pub(crate) struct Archive {
    disk: Disk,
    dir: PathBuf,
    /// The spans that are open, by origin.
    held: ArcSwap<Vec<Held>>,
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
    /// The archive's disk space, without the store's base and layers.
    pub disk_bytes: u64,
    /// Damage that is not repaired, or why the archive cannot take more blocks.
    pub fault: Option<Error>,
}

impl Archive {
    /// Whether the store in `data_dir` has begun an archive.
    pub fn exists(data_dir: &Path) -> bool {
        let entries = std::fs::read_dir(data_dir.join(ARCHIVE)).into_iter().flatten().flatten();
        entries.into_iter().any(|entry| origin_of(&entry.file_name().to_string_lossy()).is_some())
    }

    /// The spans that are there, which may be none. None is read or grows yet. It blocks.
    pub fn open(disk: &Disk, data_dir: &Path, genesis: &Genesis) -> Result<Self> {
        let dir = data_dir.join(ARCHIVE);
        if !disk.is_read_only() {
            disk.create_dir(&dir)?;
            disk.remove_all(&dir.join(frozen::UNFINISHED))?;
        }
        let (mut held, mut unopened) = (Vec::new(), BTreeMap::new());
        for origin in disk.list(&dir)?.iter().filter_map(|it| origin_of(it)).sorted() {
            let dir = dir.join(origin.to_string());
            let opened = Span::open(disk, &dir, genesis).and_then(|span| match span.origin() {
                found if found == origin => Ok(span),
                found => Err(Code::Corrupt.because(format!("its base is that of block {found}"))),
            });
            match opened {
                Ok(span) => held.push(Held { span: Arc::new(span), keys: Keys::Unbuilt }),
                Err(error) if error.code == Code::Corrupt => {
                    let message = format!("{} cannot be opened: {}", dir.display(), error.message);
                    unopened.insert(origin, Code::Corrupt.because(message));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(Self {
            disk: disk.clone(),
            dir,
            held: ArcSwap::from_pointee(held),
            appending: Mutex::default(),
            unopened: unopened.into(),
            replaced: Mutex::default(),
        })
    }

    /// The open spans with their key indexes, by origin.
    pub fn held(&self) -> Vec<Held> {
        self.held.load().to_vec()
    }

    /// The open spans, by origin.
    pub fn spans(&self) -> Vec<Arc<Span>> {
        self.held.load().iter().map(|held| held.span.clone()).collect()
    }

    /// The span that can go on from a store that has folded this block. It blocks.
    pub fn span_reaching(&self, folded: BlockNumber) -> Result<Option<Arc<Span>>> {
        let spans = self.spans();
        if spans.iter().all(|span| span.last() < folded) {
            spans.iter().try_for_each(|span| span.recover_up_to(folded))?;
        }
        Ok(spans.into_iter().filter(|span| span.last() >= folded).max_by_key(|span| span.last()))
    }

    /// Refuses an archive of another chain. `header` gives `None` for a block that the store has
    /// yet to get. It blocks.
    pub fn check_is_of_chain(
        &self,
        header: impl Fn(BlockNumber) -> Result<Option<Arc<Header>>>,
    ) -> Result<()> {
        let foreign = |dir: &Path| {
            let why = format!("{} has the blocks of another chain; move it away", dir.display());
            Err(Code::InvalidArgument.because(why))
        };
        for span in self.spans() {
            let (first, last) = (header(span.first())?, header(span.last())?);
            if first.iter().chain(&last).any(|header| span.contradicts(header)) {
                return foreign(&span.dir);
            }
        }
        for dir in self.unopened.lock().keys().map(|origin| self.dir_of(*origin)) {
            if let Some(layer) = span::first_layer(&self.disk, &dir)
                && let Some(header) = header(layer.head().number())?
                && layer.head().check_belongs_to(&header).is_err()
            {
                return foreign(&dir);
            }
        }
        Ok(())
    }

    /// Adds a span. One with the same origin keeps its layers, and gets the new base. It blocks.
    pub fn start_span(&self, seed: &Seed) -> Result<Held> {
        let draft = Span::draft(&self.disk, &self.dir, seed)?;
        let (_no_append, origin) = (self.appending.lock(), draft.origin());
        self.replaced.lock().remove(&origin);
        let old = self.held().into_iter().find(|held| held.span.origin() == origin);
        let install = || draft.install(&self.dir_of(origin), seed);
        let span = Arc::new(match &old {
            Some(old) => old.span.hand_over(install)?,
            None => install()?,
        });
        let held = Held { span, keys: old.map_or(Keys::Unbuilt, |old| old.keys) };
        self.put(held.clone(), &[]);
        self.unopened.lock().remove(&origin);
        Ok(held)
    }

    /// Makes `span` the one that new blocks go to, in an archive that has none yet.
    pub fn grow(&self, span: Arc<Span>) {
        assert!(!self.held.load().iter().any(Held::is_growing), "only one span grows");
        self.put(Held { span, keys: Keys::OfStore }, &[]);
    }

    /// The span that new blocks go to.
    pub fn growing(&self) -> Arc<Span> {
        let held = self.held.load();
        let growing = held.iter().find(|held| held.is_growing());
        growing.expect("an open store's archive has a growing span").span.clone()
    }

    /// Adds those of the consecutive canonical `layers` that are new. It blocks, and is durable on
    /// return.
    pub fn append(&self, layers: &[&Layer]) -> Result<()> {
        let _appending = self.appending.lock();
        self.growing().append(layers, || Ok(()))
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
        let held = self.held.load();
        let readers = held.iter().filter(|held| held.reads(block));
        readers.max_by_key(|held| held.lasting_damage().is_none()).cloned()
    }

    pub fn span_with_layer(&self, block: BlockNumber) -> Option<Arc<Span>> {
        self.spans().into_iter().rfind(|span| span.has_layer(block))
    }

    /// Damage that only another archive's first state can repair, or why keys were not indexed.
    pub fn lasting_damage(&self) -> Option<Error> {
        let of_unopened = self.unopened.lock().values().next().cloned();
        of_unopened.or_else(|| self.held.load().iter().find_map(Held::lasting_damage))
    }

    /// Whether no other archive could have anything that this one lacks, except single layers.
    pub fn is_whole(&self) -> bool {
        matches!(&self.held.load()[..], [held] if held.span.first().0 == 0)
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

fn origin_of(name: &str) -> Option<BlockNumber> {
    name.parse().ok().map(BlockNumber)
}

/// Runs the archive's blocking calls for a caller that may be on a thread of a runtime. Their reads
/// would yield to that runtime, which could never wake them.
pub(crate) fn outside_runtime<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let outcome = std::thread::scope(|scope| scope.spawn(work).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
