//! The base: every block older than the layers, in flat files by position.
//!
//! It holds one version of each record and is changed only by folding. A reader must therefore
//! check, after each read, that its view still descends from the newest block being folded.
//! A whole base is the top and one part. A spread one reads the parts that it lacks remotely.

pub(crate) mod ages;
pub(crate) mod column;
pub(crate) mod damage;
pub(crate) mod fetched;
mod file_layout;
mod fold;
mod freshness;
mod holders;
pub(crate) mod holdings;
pub(crate) mod index;
pub mod layout;
pub(crate) mod manifest;
mod ownership;
pub(crate) mod part;
mod part_fold;
pub(crate) mod parts;
mod patch;
pub(crate) mod piece;
mod placement;
pub(crate) mod query;
mod read;
mod records;
mod remote_reads;
pub(crate) mod short;
mod short_tiles;
mod whole;

pub(crate) use holders::{Effort, Holders};
pub use layout::{PartId, Record};
pub use manifest::Folding;
pub use placement::Spread;

use arc_swap::ArcSwap;
use damage::Damage;
use fetched::Fetched;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Genesis, Result, TreeHasher, TreeId};
use index::Indexes;
use layout::Layout;
use ownership::Joining;
use parking_lot::Mutex;
use part::Part;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed, Ordering::SeqCst};

pub struct Base {
    disk: Disk,
    dir: PathBuf,
    genesis: Genesis,
    /// By tree.
    pub(crate) layouts: Arc<[Layout]>,
    /// By tree.
    pub(crate) hashers: Vec<TreeHasher>,
    /// The top part, whose manifest speaks for the whole base: no part is folded less, or read if
    /// started further.
    top: Arc<Part>,
    /// No record of the top is newer than this block. Its manifest's `started` can be much later,
    /// since that speaks for the whole base.
    top_written_to: AtomicU64,
    /// By id, the parts that can be read here, the top included.
    parts: ArcSwap<Vec<Option<Arc<Part>>>>,
    indexes: Indexes,
    /// Why an index could not be opened. It is built again, but a check must still report it.
    pub(crate) index_fault: Option<Error>,
    /// Why a part of a spread base could not be opened. Its files stay until it is fetched again.
    pub(crate) part_fault: Option<Error>,
    fetched: Arc<Fetched>,
    /// Held by whoever writes to a part or changes `parts`. Readers never take it.
    writer: Mutex<Joining>,
    pub(crate) holders: Option<Arc<dyn Holders>>,
    pub(crate) damage: Mutex<Damage>,
    written_bytes: AtomicU64,
    /// Steps that have moved keys to a lower level of an index.
    pub(crate) key_merges: AtomicU64,
    /// Keys searched for as a holder, and the leaves that the index suggested for them.
    pub(crate) keys_searched: AtomicU64,
    pub(crate) leaves_suggested: AtomicU64,
}

impl Base {
    /// Opens the parts that are in `dir`.
    pub fn open(disk: &Disk, dir: &Path, genesis: &Genesis) -> Result<Self> {
        let top_dir = dir.join(PartId::TOP.to_string());
        let top = Arc::new(Part::open(disk, &top_dir, PartId::TOP, genesis)?);
        let parts = top.manifest().parts;
        let mut slots = vec![None; usize::from(parts) + 1];
        slots[PartId::TOP.at()] = Some(top.clone());
        let layout =
            |(tree, spec): (_, &forkwood_trees::TreeSpec)| Layout { tree, kind: spec.kind, parts };
        let mut base = Self {
            disk: disk.clone(),
            dir: dir.into(),
            genesis: genesis.clone(),
            layouts: genesis.iter().map(layout).collect(),
            hashers: genesis.trees.iter().map(TreeHasher::new).collect(),
            top_written_to: top.folding().started.0.into(),
            top,
            parts: ArcSwap::from_pointee(slots),
            indexes: genesis.iter().map(|_| Default::default()).collect(),
            index_fault: None,
            part_fault: None,
            fetched: Arc::default(),
            key_merges: AtomicU64::default(),
            keys_searched: AtomicU64::default(),
            leaves_suggested: AtomicU64::default(),
            writer: Mutex::default(),
            holders: None,
            damage: Mutex::default(),
            written_bytes: AtomicU64::default(),
        };
        for id in
            (1..=parts).map(PartId).filter(|id| parts == 1 || dir.join(id.to_string()).exists())
        {
            match base.take_in(id) {
                Err(error) if parts > 1 && error.code == Code::Corrupt => {
                    base.part_fault = Some(error)
                }
                taken => taken?,
            }
        }
        if parts == 1 && base.part(PartId(1)).is_err() {
            return Err(Code::Corrupt.because("the base's part is newer than its top"));
        }
        base.index_fault = base.open_indexes();
        Ok(base)
    }

    /// Makes the base read the parts that it lacks from `holders`. Without any it must lack none,
    /// and it is damaged if it does though it is known to have been whole.
    pub(crate) fn placed(
        mut self,
        holders: Option<Arc<dyn Holders>>,
        was_whole: bool,
    ) -> Result<Self> {
        let mut ids = (1..=self.top.manifest().parts).map(PartId);
        match &holders {
            Some(holders) => holders.spread().check_fits(self.top.manifest().parts)?,
            None if self.is_complete() => {}
            None if was_whole || ids.all(|id| self.part_dir(id).exists()) => {
                let lacking = "a part of the base is missing, or newer than its top";
                return Err(self.part_fault.unwrap_or_else(|| Code::Corrupt.because(lacking)));
            }
            None => {
                let message = format!("{} is only one share of a spread base", self.dir.display());
                return Err(Code::InvalidArgument.because(message));
            }
        }
        self.holders = holders;
        Ok(self)
    }

    /// Whether every part can be read here.
    pub(crate) fn is_complete(&self) -> bool {
        self.parts.load().iter().all(Option::is_some)
    }

    /// The last durably folded block. Its layer and older ones are no longer needed.
    pub fn folded(&self) -> BlockNumber {
        self.top.folding().folded
    }

    /// A tree's size as of [`Base::folded`].
    pub fn size(&self, tree: TreeId) -> u64 {
        self.top.manifest().sizes[tree.at()]
    }

    /// The newest block whose fold may have begun. A view must descend from it.
    pub fn started(&self) -> BlockNumber {
        self.top.folding().started
    }

    /// The oldest block whose records in `part`, and above it, have not been folded over.
    pub(crate) fn intact_from(&self, part: &Part) -> BlockNumber {
        part.folding().started.max(BlockNumber(self.top_written_to.load(SeqCst)))
    }

    /// [`Base::folded`] and [`Base::started`] at one moment.
    pub(crate) fn folding(&self) -> Folding {
        self.top.folding()
    }

    pub fn disk_bytes(&self) -> u64 {
        let indexes = self.layouts.iter().filter_map(|layout| self.index(layout.tree));
        let keys: u64 = indexes.map(|index| index.keys.disk_bytes()).sum();
        keys + self.held().iter().map(|part| part.disk_bytes()).sum::<u64>()
    }

    /// The bytes of the pages of records that folds have touched since the base was opened.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// The parts that can be read here, the top first.
    pub(crate) fn held(&self) -> Vec<Arc<Part>> {
        self.parts.load().iter().flatten().cloned().collect()
    }

    pub(crate) fn part(&self, id: PartId) -> Result<Arc<Part>> {
        self.parts.load().get(id.at()).cloned().flatten().ok_or_else(|| not_held(id))
    }

    #[inline]
    pub(crate) fn with_part<T>(&self, id: PartId, read: impl FnOnce(&Part) -> T) -> Option<T> {
        self.parts.load()[id.at()].as_deref().map(read)
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.dir
    }

    /// Sets it apart from any base that was made anew, as by a copy or a restore.
    pub(crate) fn name(&self) -> u64 {
        self.top.manifest().salt.of_base()
    }

    pub(crate) fn part_dir(&self, id: PartId) -> PathBuf {
        self.dir.join(id.to_string())
    }

    pub(crate) fn layout(&self, tree: TreeId) -> Result<&Layout> {
        self.genesis.tree(tree).map(|_| &self.layouts[tree.at()])
    }
}

#[cold]
fn not_held(id: PartId) -> Error {
    Code::Unavailable.because(format!("this server does not hold the base's {id}"))
}
