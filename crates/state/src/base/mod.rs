//! The base: every block older than the layers, in flat files by position.
//!
//! It holds one version of each record and is changed only by folding. A reader must therefore
//! check, after each read, that its view still descends from the newest block being folded.
//! A whole base is the top and one part. A spread one reads the parts that it lacks remotely.

pub mod ages;
mod answer;
mod at_hand;
pub(crate) mod column;
mod cut;
pub mod damage;
pub mod fetched;
mod file_layout;
mod floor;
mod fold;
mod freshness;
mod gaps;
mod held;
mod held_leaves;
mod holders;
pub mod holdings;
pub mod index;
mod index_build;
pub mod kept;
pub mod layout;
pub mod manifest;
mod ownership;
pub mod part;
mod part_fold;
pub mod parts;
mod patch;
pub mod piece;
pub mod query;
mod read;
mod records;
mod remote_reads;
pub mod short;
mod short_tiles;

pub use cut::{Cut, PartId};
pub use floor::Floor;
pub use held::HeldParts;
pub use holders::{Effort, Holders};
pub use layout::Record;
pub use manifest::Folding;

use fetched::Fetched;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Genesis, Result, TreeId};
use parking_lot::Mutex;
use part::Part;
use std::ops::Deref;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

pub struct Base {
    /// The top is one of them.
    here: HeldParts,
    /// The top part, whose manifest speaks for the whole base: no part is folded less, or read if
    /// started further.
    top: Arc<Part>,
    /// No record of the top is newer than this block. Its manifest's `started` can be much later,
    /// since that speaks for the whole base.
    top_written_to: AtomicU64,
    /// Why an index could not be opened. It is built again, but a check must still report it.
    pub index_fault: Option<Error>,
    /// Why a part of a strided base could not be opened. Its files stay.
    pub part_fault: Option<Error>,
    fetched: Arc<Fetched>,
    /// Set before the first part that is read from them ceases to be here.
    holders: OnceLock<Arc<dyn Holders>>,
    /// Without one, the base folds and deletes whatever its own views allow.
    floor: Mutex<Option<Floor>>,
}

impl Deref for Base {
    type Target = HeldParts;

    #[inline]
    fn deref(&self) -> &HeldParts {
        &self.here
    }
}

impl Base {
    /// Opens the parts that are in `dir`.
    pub fn open(disk: &Disk, dir: &Path, genesis: &Genesis) -> Result<Self> {
        let top_dir = dir.join(PartId::TOP.to_string());
        let top = Arc::new(Part::open(disk, &top_dir, PartId::TOP, genesis)?);
        if top.manifest().cut == Cut::TopOnly
            && let Some(cut) = kept::unread_stride(disk, dir, top.folding())?
        {
            match disk.is_read_only() {
                true => top.assume_cut(cut),
                false => top.set_cut(cut)?,
            }
        }
        let manifest::Manifest { cut, salt, folding, written_to, .. } = top.manifest();
        let here = HeldParts::new(disk, dir, genesis, cut, salt.of_base());
        here.set_part(PartId::TOP, Some(top.clone()));
        let mut base = Self {
            here,
            top_written_to: written_to.unwrap_or(folding.started).0.into(),
            top,
            index_fault: None,
            part_fault: None,
            fetched: Arc::default(),
            holders: OnceLock::new(),
            floor: Mutex::default(),
        };
        let is_whole = cut == Cut::Whole;
        for id in
            cut.ids().filter(|id| is_whole || forkwood_disk::may_exist(&dir.join(id.to_string())))
        {
            match base.take_in(id) {
                Err(error) if !is_whole && error.code == Code::Corrupt => {
                    base.part_fault = Some(error)
                }
                taken => taken?,
            }
        }
        if is_whole && !base.is_complete() {
            return Err(Code::Corrupt.because("the base's part is newer than its top"));
        }
        base.index_fault = base.open_indexes(base.started(), |_| true);
        Ok(base)
    }

    /// Refuses a base that lacks a part. It is damaged if it is known to have been whole.
    pub fn check_is_complete(&self, was_whole: bool) -> Result<()> {
        let are_all_here = self.cut().ids().all(|id| forkwood_disk::may_exist(&self.part_dir(id)));
        if self.is_complete() {
            Ok(())
        } else if was_whole || are_all_here && self.cut() != Cut::TopOnly {
            let lacking = "a part of the base is missing, or newer than its top";
            Err(self.part_fault.clone().unwrap_or_else(|| Code::Corrupt.because(lacking)))
        } else {
            let message = format!("{} is only one share of a spread base", self.dir.display());
            Err(Code::InvalidArgument.because(message))
        }
    }

    /// From now on every search, and each read of a part that is not here, goes to `holders`.
    pub fn read_from(&self, holders: Arc<dyn Holders>) {
        self.holders.get_or_init(|| holders);
    }

    /// Whether every part can be read here.
    pub(crate) fn is_complete(&self) -> bool {
        self.cut() != Cut::TopOnly && self.held_parts().len() == self.cut().parts().into()
    }

    pub fn cut(&self) -> Cut {
        self.top.manifest().cut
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
        match part.id {
            PartId::TOP => self.top_written_to(),
            _ => part.folding().started.max(self.top_written_to()),
        }
    }

    pub fn top_written_to(&self) -> BlockNumber {
        BlockNumber(self.top_written_to.load(SeqCst))
    }

    /// [`Base::folded`], [`Base::started`] and the sizes at one moment.
    pub fn manifest(&self) -> manifest::Manifest {
        self.top.manifest()
    }
}
