//! The borrower's side of a copy: fetching one part's files, and noting how far it has got.

use super::{CopyRequest, Listing, LoanId};
use crate::base::column::write_stretch;
use crate::base::manifest::{self, Manifest};
use crate::base::part;
use crate::base::{Folding, PartId, layout::Column};
use crate::peers::{Link, PeerId, Request, decode, encode};
use crate::record;
use bytes::Bytes;
use forkwood_disk::Disk;
use forkwood_trees::{Code, Result, TreeId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::cell::Cell;
use std::path::{Component, Path};
use std::time::{Duration, Instant};

/// The most work that a crash or a broken connection undoes.
const SAVE_EVERY: Duration = Duration::from_millis(500);

/// All before this point is durable.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PartProgress {
    /// The donor's at the start, with the newest fold that any donor has started since.
    pub manifest: Manifest,
    pieces: Vec<(TreeId, Column)>,
    pieces_done: usize,
    offset: u64,
}

/// Every call blocks.
pub(crate) struct Fetcher<'a> {
    pub link: &'a Link,
    pub donor: PeerId,
    pub disk: &'a Disk,
    pub loan: LoanId,
    /// Told the bytes of each chunk.
    pub fetched: &'a dyn Fn(u64),
}

impl Fetcher<'_> {
    pub fn ask<R: DeserializeOwned + Send + 'static>(&self, request: CopyRequest) -> Result<R> {
        self.link.ask_blocking(self.donor, &Request::Copy(request))
    }

    pub fn start_part(&self, part: PartId) -> Result<PartProgress> {
        let manifest: Manifest = self.ask(CopyRequest::Manifest(part)).map(Manifest::for_a_copy)?;
        let columns = part::columns(part).iter().copied();
        let trees = (0..manifest.sizes.len() as u8).map(TreeId);
        let pieces = columns.flat_map(|column| trees.clone().map(move |tree| (tree, column)));
        Ok(PartProgress { pieces: pieces.collect(), manifest, pieces_done: 0, offset: 0 })
    }

    /// Fetches the rest of a part into `dir`, and calls `save` with its progress now and then.
    pub fn part(
        &self,
        dir: &Path,
        mut progress: PartProgress,
        save: &dyn Fn(&PartProgress) -> Result<()>,
    ) -> Result<()> {
        let part = progress.manifest.part;
        self.disk.create_dir(dir)?;
        let saved_at = Cell::new(Instant::now());
        let save_if_due = |progress: &PartProgress, sync: &dyn Fn() -> std::io::Result<()>| {
            if saved_at.get().elapsed() >= SAVE_EVERY {
                sync()?;
                save(progress)?;
                saved_at.set(Instant::now());
            }
            Result::<()>::Ok(())
        };
        while let Some(&(tree, column)) = progress.pieces.get(progress.pieces_done) {
            let path = part::column_path(dir, tree, column);
            let file =
                if progress.offset == 0 { self.disk.create(&path) } else { self.disk.open(&path) }?;
            // Zeros are not written, so nothing of an earlier try may lie ahead.
            file.set_len(progress.offset)?;
            self.disk.sync_dir(dir)?;
            loop {
                let request = CopyRequest::Column {
                    part,
                    tree,
                    column,
                    offset: progress.offset,
                    salt: progress.manifest.salt,
                };
                let (folding, bytes): (Folding, Bytes) = self.ask(request)?;
                progress.saw(folding)?;
                if bytes.is_empty() {
                    break;
                }
                write_stretch(&file, &bytes, progress.offset)?;
                progress.offset += bytes.len() as u64;
                (self.fetched)(bytes.len() as u64);
                save_if_due(&progress, &|| file.sync())?;
            }
            file.sync()?;
            (progress.pieces_done, progress.offset) = (progress.pieces_done + 1, 0);
            save_if_due(&progress, &|| Ok(()))?;
        }
        self.disk.write_atomic(&dir.join(manifest::FILE_NAME), &progress.manifest.encode())?;
        save(&progress)
    }

    /// Fetches lent files into `dir` and syncs them, calling `meanwhile` after each chunk. A file
    /// gets its name only once it is complete.
    pub fn files(
        &self,
        dir: &Path,
        listing: Listing,
        meanwhile: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        for (name, len) in listing {
            if !Path::new(&name).components().all(|part| matches!(part, Component::Normal(_))) {
                return Err(
                    Code::InvalidArgument.because(format!("a donor lent the file {name:?}"))
                );
            }
            let path = dir.join(&name);
            let partial = path.with_file_name("partial");
            let (file, mut offset) = (self.disk.create(&partial)?, 0);
            while offset < len {
                let bytes: Bytes =
                    self.ask(CopyRequest::File { loan: self.loan, name: name.clone(), offset })?;
                if bytes.is_empty() {
                    return Err(Code::Unavailable.because(format!("the lent {name} was cut short")));
                }
                file.write_at(&bytes, offset)?;
                offset += bytes.len() as u64;
                (self.fetched)(bytes.len() as u64);
                meanwhile()?;
            }
            file.sync()?;
            self.disk.rename(&partial, &path)?;
        }
        Ok(())
    }

    pub fn save(&self, path: &Path, progress: &impl Serialize) -> Result<()> {
        Ok(self.disk.write_atomic(path, &record::sealed(&encode(progress)))?)
    }

    pub fn end_loan(&self) {
        // Otherwise it ends when it has been idle.
        let _ = self.ask::<()>(CopyRequest::Return(self.loan));
    }
}

/// What [`Fetcher::save`] wrote. Without it a copy starts again, so any failure is `None`.
pub(crate) fn read_progress<T: DeserializeOwned>(disk: &Disk, path: &Path) -> Option<T> {
    decode(record::open(&disk.read(path).ok()?, 0)?).ok()
}

impl PartProgress {
    fn saw(&mut self, donors: Folding) -> Result<()> {
        let folding = &mut self.manifest.folding;
        if donors.folded < folding.folded {
            return Err(Code::Unavailable.because("the donor is behind the start of this copy"));
        }
        folding.started = folding.started.max(donors.started);
        Ok(())
    }
}
