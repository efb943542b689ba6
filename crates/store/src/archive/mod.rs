//! The archive: every canonical block from the one at which it starts, for a store that asks for it.
//!
//! The store goes on folding as any other does, but first appends each layer to the archive's last
//! [span](Span). There is one span, unless the store has had to skip blocks by copying a state.

mod frozen;
mod keys;
mod lows;
mod read;
mod span;
mod tape;
mod verify;
mod write;

pub(crate) use frozen::{BaseFile, Seed, files_of};
pub(crate) use span::Span;

use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Genesis, Header, Result, TreeId};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// In the data directory. It has a directory for each span, named by the span's origin.
pub(crate) const ARCHIVE: &str = "archive";

pub(crate) struct Archive {
    disk: Disk,
    dir: PathBuf,
    /// Oldest first.
    pub spans: Vec<Arc<Span>>,
    /// Why a span could not be opened. Its files stay.
    pub span_fault: Option<Error>,
}

/// What an archive has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveSummary {
    /// The canonical blocks in these ranges can be read. The last ends with the tip, and there are
    /// several only if the store has missed the blocks between them.
    pub blocks: Vec<RangeInclusive<BlockNumber>>,
    /// Its disk space, without the store's base and layers.
    pub disk_bytes: u64,
    /// Damage that is not repaired, or why it cannot take more blocks.
    pub fault: Option<Error>,
}

impl Archive {
    /// Whether the store in `data_dir` has begun an archive.
    pub fn exists(data_dir: &Path) -> bool {
        let entries = std::fs::read_dir(data_dir.join(ARCHIVE)).into_iter().flatten().flatten();
        entries.into_iter().any(|entry| origin_of(&entry.file_name().to_string_lossy()).is_some())
    }

    /// The spans that are there, which may be none. It blocks.
    pub fn open(disk: &Disk, data_dir: &Path, genesis: &Genesis) -> Result<Self> {
        let dir = data_dir.join(ARCHIVE);
        if !disk.is_read_only() {
            disk.create_dir(&dir)?;
            disk.remove_all(&dir.join(frozen::UNFINISHED))?;
        }
        let mut origins: Vec<_> = disk.list(&dir)?.iter().filter_map(|it| origin_of(it)).collect();
        origins.sort_unstable();
        let mut archive = Self { disk: disk.clone(), dir, spans: Vec::new(), span_fault: None };
        for origin in origins {
            let dir = archive.dir.join(origin.to_string());
            match Span::open(disk, &dir, genesis) {
                Ok(span) => archive.spans.push(Arc::new(span)),
                Err(error) if error.code == Code::Corrupt => {
                    let message = format!("{} cannot be opened: {}", dir.display(), error.message);
                    archive.span_fault = Some(Code::Corrupt.because(message));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(archive)
    }

    /// Whether the last span can go on from a store that has folded this block.
    pub fn reaches(&self, folded: BlockNumber) -> Result<bool> {
        let Some(span) = self.spans.last() else { return Ok(false) };
        span.recover_up_to(folded).map(|()| span.last() >= folded)
    }

    /// It blocks.
    pub fn start_span(&mut self, seed: &Seed) -> Result<()> {
        self.spans.push(Arc::new(Span::create(&self.disk, &self.dir, seed)?));
        Ok(())
    }

    /// Refuses an archive of another chain, and readies the spans before the last for look-ups by
    /// key. `header` gives `None` for a block that the store has yet to get. It blocks.
    pub fn attach(
        &self,
        header: impl Fn(BlockNumber) -> Result<Option<Arc<Header>>>,
    ) -> Result<()> {
        for (at, span) in self.spans.iter().enumerate() {
            let (first, last) = (header(*span.blocks().start())?, header(span.last())?);
            if first.iter().chain(&last).any(|header| span.contradicts(header)) {
                return Err(Code::InvalidArgument.because(format!(
                    "{} has the blocks of another chain; move it away",
                    span.dir.display()
                )));
            }
            if let Some(last) = last.filter(|_| at + 1 < self.spans.len()) {
                span.end_at(&last);
            }
        }
        Ok(())
    }

    /// The span that new blocks go to.
    pub fn growing(&self) -> &Arc<Span> {
        self.spans.last().expect("an open store's archive has a span")
    }

    pub fn span_with(&self, block: BlockNumber) -> Option<&Arc<Span>> {
        self.spans.iter().rfind(|span| span.blocks().contains(&block))
    }

    pub fn span_with_layer(&self, block: BlockNumber) -> Option<&Arc<Span>> {
        self.spans.iter().rfind(|span| span.origin() < block && block <= span.last())
    }

    /// Damage that nothing here can repair.
    pub fn lasting_damage(&self) -> Option<Error> {
        let of_span = |span: &Arc<Span>| {
            let of_keys = || span.keys.get()?.as_ref().err().cloned();
            span.base_damage.lock().clone().or_else(of_keys)
        };
        self.span_fault.clone().or_else(|| self.spans.iter().find_map(of_span))
    }
}

impl Span {
    /// The oldest block that is known to be damaged. `filled_by` names the block that added a leaf.
    pub fn next_to_mend(
        &self,
        filled_by: impl Fn(TreeId, u64) -> Option<BlockNumber>,
    ) -> Option<BlockNumber> {
        for lows in self.lows.iter().flatten() {
            let index = lows.damaged.lock().take();
            let block = index.and_then(|index| filled_by(lows.tree, index));
            self.damaged.lock().extend(block);
        }
        self.damaged.lock().first().copied().filter(|block| *block <= self.last())
    }
}

fn origin_of(name: &str) -> Option<u64> {
    name.parse().ok()
}

/// Runs the archive's blocking calls for a caller that may be on a thread of a runtime. Their reads
/// would yield to that runtime, which could never wake them.
pub(crate) fn outside_runtime<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let outcome = std::thread::scope(|scope| scope.spawn(work).join());
    outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
