//! Making a new part of the base from proved pieces, several at a time.

use super::room::Replaced;
use crate::donors::Donors;
use forkwood_disk::{Disk, File};
use forkwood_state::base::layout::{Column, Layout, STRIPE_TILES};
use forkwood_state::base::manifest::{self, Manifest};
use forkwood_state::base::{Cut, PartId, Record, part, short};
use forkwood_state::load::stripe::{StripeImage, TopImage};
use forkwood_state::piece::{Piece, Proved};
use forkwood_trees::{BlockNumber, Code, Genesis, Header, Leaf, Result, TreeHasher, TreeId};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

/// The most work that a crash undoes, besides the batch in hand.
const SAVE_PERIOD: Duration = Duration::from_millis(500);
const PIECES_PER_WORKER: usize = 8;
/// How far a serving store's workers stand back for its other threads, as in `nice`.
const BACKGROUND_NICENESS: i32 = 10;

/// Threads that each fetch, hash and write one piece at a time.
pub struct Workers(ThreadPool);

impl Workers {
    /// Workers for a process that has nothing else to do.
    pub(crate) fn at_full_speed() -> Result<Self> {
        Self::start(rayon::current_num_threads().clamp(4, 32), || ())
    }

    /// Workers for a store that is serving.
    pub fn in_background() -> Result<Self> {
        Self::start(rayon::current_num_threads().div_ceil(2).clamp(4, 16), || {
            // Only on Linux does a thread have a niceness of its own.
            if cfg!(target_os = "linux")
                && let Err(error) = rustix::process::nice(BACKGROUND_NICENESS)
            {
                tracing::debug!(%error, "the threads that fetch a part keep their priority");
            }
        })
    }

    fn start(threads: usize, prepare: fn()) -> Result<Self> {
        let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "copy".into());
        let pool = pool.start_handler(move |_| prepare()).build();
        pool.map(Self).map_err(|error| Code::Overloaded.because(error.to_string()))
    }
}

/// How far the copy of one part has got. All that this counts as done is durable.
#[derive(Clone, Serialize, Deserialize)]
pub struct PartProgress {
    /// The part's manifest, folded as at the start of the copy. `started` is the newest block that
    /// any piece is of.
    pub manifest: Manifest,
    trees_done: u8,
    /// The finished pieces of the next tree. They are fetched from the right.
    pieces_done: usize,
    /// Its finished stripes to the left of one that failed, by their indices.
    done_ahead: BTreeSet<u64>,
}

impl PartProgress {
    pub fn new(part: PartId, cut: Cut, folded: &Header) -> Self {
        let sizes = folded.trees.iter().map(|tree| tree.size).collect();
        let manifest = Manifest::new(part, cut, folded.number, sizes);
        Self { manifest, trees_done: 0, pieces_done: 0, done_ahead: BTreeSet::new() }
    }

    pub(crate) fn is_complete(&self) -> bool {
        usize::from(self.trees_done) == self.manifest.sizes.len()
    }
}

/// Copies one part, piece by piece. Every call blocks.
pub struct PartCopy<'a> {
    pub disk: &'a Disk,
    pub genesis: &'a Genesis,
    pub donors: &'a Donors<'a>,
    pub workers: &'a Workers,
    /// Whether the block that a piece is of lies on this copy's chain.
    pub is_usable: &'a (dyn Fn(&Proved) -> bool + Sync),
    /// Called before the first of an old part's pieces is given up for want of room.
    pub give_up_old: &'a (dyn Fn() -> Result<()> + Sync),
}

impl PartCopy<'_> {
    /// Fetches the rest of a part into `dir`, and calls `save` with its progress now and then. It
    /// is to replace what is in `old_dir`, if anything is. The manifest is left to the caller.
    pub fn run(
        &self,
        (dir, old_dir): (&Path, &Path),
        progress: &mut PartProgress,
        save: &dyn Fn(&PartProgress) -> Result<()>,
    ) -> Result<()> {
        self.disk.create_dir(dir)?;
        let (id, cut) = (progress.manifest.part, progress.manifest.cut);
        let replaced = Replaced { disk: self.disk, dir: old_dir, part: id, cut };
        let mut saved_at = Instant::now();
        while !progress.is_complete() {
            let tree = TreeId(progress.trees_done);
            if !id.has_tree(tree) {
                progress.trees_done += 1;
                continue;
            }
            let spec = self.genesis.tree(tree)?;
            let layout = Layout { tree, kind: spec.kind, cut };
            let hasher = TreeHasher::new(spec);
            let files = self.open_files(dir, tree, progress)?;
            let mut left = Piece::all_in(&layout, id, progress.manifest.sizes[tree.at()]);
            left.truncate(left.len() - progress.pieces_done);
            if id == PartId::TOP {
                self.fetch_top(&layout, &hasher, &files[0], &left, &mut progress.manifest)?;
                left.clear();
            }
            while !left.is_empty() {
                let room = replaced.room(dir, &layout, left.len())?;
                let count =
                    room.stripes.min(PIECES_PER_WORKER * self.workers.0.current_num_threads());
                let batch = left.split_off(left.len().saturating_sub(count));
                let fetched = self.fetch_stripes(&layout, &hasher, &files, &batch, progress);
                if fetched.is_err() || room.is_short || saved_at.elapsed() >= SAVE_PERIOD {
                    files.iter().try_for_each(File::sync)?;
                    save(progress)?;
                    saved_at = Instant::now();
                }
                fetched?;
                if room.is_short {
                    (self.give_up_old)()?;
                    replaced.release(self.genesis, batch[0])?;
                }
            }
            files.iter().try_for_each(File::sync)?;
            progress.trees_done += 1;
            progress.pieces_done = 0;
        }
        save(progress)
    }

    /// Makes `dir` a part that can be opened.
    pub fn finish(disk: &Disk, dir: &Path, manifest: &Manifest) -> Result<()> {
        Ok(disk.write_atomic(&dir.join(manifest::FILE_NAME), &manifest.encode())?)
    }

    /// A tree's files, by column. They are new unless some of its pieces are done, and none is if a
    /// file has been lost.
    fn open_files(
        &self,
        dir: &Path,
        tree: TreeId,
        progress: &mut PartProgress,
    ) -> Result<Vec<File>> {
        for &column in part::columns(progress.manifest.part) {
            if !self.disk.exists(&part::column_path(dir, tree, column))? {
                (progress.pieces_done, progress.done_ahead) = (0, BTreeSet::new());
            }
        }
        let is_new = progress.pieces_done == 0 && progress.done_ahead.is_empty();
        let open = |&column: &Column| {
            let path = part::column_path(dir, tree, column);
            if is_new { self.disk.create(&path) } else { self.disk.open(&path) }
        };
        let files = part::columns(progress.manifest.part).iter().map(open);
        let files = files.collect::<std::io::Result<_>>()?;
        self.disk.sync_dir(dir)?;
        Ok(files)
    }

    fn fetch(&self, piece: Piece, hasher: &TreeHasher, manifest: &Manifest) -> Result<Proved> {
        let folded = manifest.folding.folded;
        let is_usable = |proved: &Proved| proved.block >= folded && (self.is_usable)(proved);
        Ok(self.donors.fetch((piece, folded), hasher, None, &is_usable)?)
    }

    fn fetch_top(
        &self,
        layout: &Layout,
        hasher: &TreeHasher,
        file: &File,
        pieces: &[Piece],
        manifest: &mut Manifest,
    ) -> Result<()> {
        let fetch = |&piece: &Piece| self.fetch(piece, hasher, manifest);
        let all: Vec<Proved> =
            self.workers.0.install(|| pieces.par_iter().map(fetch).collect::<Result<_>>())?;
        let mut image = TopImage::new(layout, manifest.salt);
        for proved in all {
            let size = manifest.sizes[layout.tree.at()];
            proved.for_each_record(size, |record, bytes| image.put(record, bytes));
            manifest.folding.started = manifest.folding.started.max(proved.block);
        }
        image.write(file)
    }

    /// After an error, the stripes that did arrive count as done.
    fn fetch_stripes(
        &self,
        layout: &Layout,
        hasher: &TreeHasher,
        files: &[File],
        pieces: &[Piece],
        progress: &mut PartProgress,
    ) -> Result<()> {
        let manifest = &mut progress.manifest;
        let copy = |&piece: &Piece| {
            let proved = self.fetch(piece, hasher, manifest)?;
            stripe_image(layout, &proved, manifest).write(files).map(|()| proved.block)
        };
        let wanted = pieces.iter().filter(|it| !progress.done_ahead.contains(&it.index));
        let wanted = Vec::from_iter(wanted.copied());
        let copy_all = || wanted.par_iter().with_max_len(1).map(copy).collect();
        let blocks: Vec<Result<BlockNumber>> = self.workers.0.install(copy_all);
        for (piece, block) in wanted.iter().zip(&blocks) {
            if let &Ok(block) = block {
                manifest.folding.started = manifest.folding.started.max(block);
                progress.done_ahead.insert(piece.index);
            }
        }
        let in_a_row = pieces.iter().rev().take_while(|it| progress.done_ahead.remove(&it.index));
        progress.pieces_done += in_a_row.count();
        blocks.into_iter().rev().try_for_each(|block| block.map(drop))
    }
}

/// Leaves out what the manifest's block did not have yet, since folding will write that.
fn stripe_image<'a>(layout: &'a Layout, proved: &Proved, manifest: &Manifest) -> StripeImage<'a> {
    let stripe = proved.piece.index;
    let size = manifest.sizes[layout.tree.at()];
    let mut image = StripeImage::new(layout, manifest.salt, stripe);
    let tiles = proved.leaves.chunks_exact(short::TILE_LEAVES as usize);
    for (tile, leaves) in (stripe * STRIPE_TILES..size / short::TILE_LEAVES).zip(tiles) {
        if leaves[short::kept_leaves(layout.kind) as usize..].iter().all(Leaf::is_empty) {
            image.shorten(tile);
        }
    }
    proved.for_each_record(size, |record: Record, bytes| {
        if layout.locate(record).part != PartId::TOP {
            image.put(record, |place| place.copy_from_slice(bytes));
        }
    });
    image
}
