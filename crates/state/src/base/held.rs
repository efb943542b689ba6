//! The parts in one directory, with their key indexes. A base has them, and so has a holder.

use super::damage::Damage;
use super::index::{Draft, Indexes};
use super::layout::Layout;
use super::part::Part;
use super::parts::PartSet;
use super::{Cut, PartId};
use arc_swap::ArcSwap;
use forkwood_disk::Disk;
use forkwood_trees::{Code, Error, Genesis, Result, TreeHasher, TreeId, TreeSpec};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// All that folding, indexing and answering need, however the parts are cut.
pub struct HeldParts {
    pub(crate) disk: Disk,
    pub(super) dir: PathBuf,
    pub genesis: Genesis,
    /// Sets the directory apart from any that was made anew, as by a copy or a restore.
    pub(super) name: u64,
    /// By tree.
    pub layouts: Arc<[Layout]>,
    /// By tree.
    pub hashers: Vec<TreeHasher>,
    /// The parts that can be read here.
    pub(super) parts: ArcSwap<PartTable>,
    pub(super) indexes: Indexes,
    pub(super) drafts: Mutex<BTreeMap<TreeId, Draft>>,
    /// Held by whoever writes to a part or changes `parts`. Readers never take it.
    pub(super) writer: Mutex<()>,
    pub damage: Mutex<Damage>,
    pub(super) written_bytes: AtomicU64,
    /// Steps that have moved keys to a lower level of an index.
    pub key_merges: AtomicU64,
    /// The entries of the indexes that were built or widened.
    pub keys_indexed: AtomicU64,
    /// Keys searched for as a holder, those of them that its filters stopped, and the leaves that
    /// the index suggested for the rest.
    pub keys_searched: AtomicU64,
    pub keys_filtered: AtomicU64,
    pub leaves_suggested: AtomicU64,
}

/// The parts that can be read at one moment.
#[derive(Default)]
pub(super) struct PartTable {
    /// In the order of their ids.
    parts: Vec<(PartId, Arc<Part>)>,
    pub ids: PartSet,
}

impl PartTable {
    #[inline]
    pub fn get(&self, id: PartId) -> Option<&Arc<Part>> {
        // In a base that is all here, a part's id is its place.
        let in_place = self.parts.get(id.0 as usize).filter(|(found, _)| *found == id);
        let search = || self.parts.get(self.parts.binary_search_by_key(&id, |it| it.0).ok()?);
        in_place.or_else(search).map(|(_, part)| part)
    }

    /// Each part with its id, which is cheaper to read here.
    pub fn entries(&self) -> impl Iterator<Item = &(PartId, Arc<Part>)> {
        self.parts.iter()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Arc<Part>> {
        self.parts.iter().map(|(_, part)| part)
    }
}

impl HeldParts {
    /// It begins with no part and no index.
    pub fn new(disk: &Disk, dir: &Path, genesis: &Genesis, cut: Cut, name: u64) -> Self {
        let layout = |(tree, spec): (_, &TreeSpec)| Layout { tree, kind: spec.kind, cut };
        Self {
            disk: disk.clone(),
            dir: dir.into(),
            genesis: genesis.clone(),
            name,
            layouts: genesis.iter().map(layout).collect(),
            hashers: genesis.trees.iter().map(TreeHasher::new).collect(),
            parts: ArcSwap::default(),
            indexes: genesis.iter().map(|_| Default::default()).collect(),
            drafts: Mutex::default(),
            writer: Mutex::default(),
            damage: Mutex::default(),
            written_bytes: AtomicU64::default(),
            key_merges: AtomicU64::default(),
            keys_indexed: AtomicU64::default(),
            keys_searched: AtomicU64::default(),
            keys_filtered: AtomicU64::default(),
            leaves_suggested: AtomicU64::default(),
        }
    }

    pub fn disk_bytes(&self) -> u64 {
        self.index_bytes() + self.held().iter().map(|part| part.disk_bytes()).sum::<u64>()
    }

    pub fn index_bytes(&self) -> u64 {
        self.all_indexes().map(|index| index.keys.disk_bytes()).sum()
    }

    pub fn filter_bytes(&self) -> u64 {
        self.all_indexes().map(|index| index.keys.filter_bytes()).sum()
    }

    /// The room that is left on their disk.
    pub fn free_bytes(&self) -> Result<u64> {
        Ok(self.disk.free_bytes(&self.dir)?)
    }

    /// The bytes of the pages of records that folds have touched since it was opened.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// The parts that can be read here, any top first.
    pub fn held(&self) -> Vec<Arc<Part>> {
        self.parts.load().iter().cloned().collect()
    }

    /// The ids of those, but for the top.
    pub fn held_parts(&self) -> PartSet {
        self.parts.load().ids.clone()
    }

    /// The held parts that have leaves of `tree`.
    pub(super) fn held_of(&self, tree: TreeId) -> Vec<Arc<Part>> {
        let has_leaves = |part: &&Arc<Part>| part.id != PartId::TOP && part.id.has_tree(tree);
        self.parts.load().iter().filter(has_leaves).cloned().collect()
    }

    pub fn part(&self, id: PartId) -> Result<Arc<Part>> {
        self.parts.load().get(id).cloned().ok_or_else(|| not_held(id))
    }

    #[inline]
    pub fn with_part<T>(&self, id: PartId, read: impl FnOnce(&Part) -> T) -> Option<T> {
        self.parts.load().get(id).map(|part| read(part))
    }

    /// Lets a part be read, or with `None` no longer. Only the one writer calls this.
    pub fn set_part(&self, id: PartId, part: Option<Arc<Part>>) {
        if part.is_none() {
            self.unindex(id);
        }
        let mut parts = self.parts.load().parts.clone();
        let old = parts.partition_point(|it| it.0 < id)..parts.partition_point(|it| it.0 <= id);
        parts.splice(old, part.map(|part| (id, part)));
        let ids = parts.iter().map(|(id, _)| *id).collect();
        self.parts.store(Arc::new(PartTable { parts, ids }));
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub(crate) fn name(&self) -> u64 {
        self.name
    }

    pub(crate) fn part_dir(&self, id: PartId) -> PathBuf {
        self.dir.join(id.to_string())
    }

    pub fn layout(&self, tree: TreeId) -> Result<&Layout> {
        self.genesis.tree(tree).map(|_| &self.layouts[tree.at()])
    }
}

#[cold]
fn not_held(id: PartId) -> Error {
    Code::Unavailable.because(format!("this server does not hold the base's {id}"))
}
