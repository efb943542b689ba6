//! One part of the base on this disk: a directory of files that are folded together.

use super::ages::{AgeLog, PageAges, Unsettled, Written};
use super::column::ColumnFile;
use super::file_layout::FileLayout;
use super::layout::{Column, Layout, Record};
use super::manifest::{self, Folding, Manifest, StateDigest};
use super::short_tiles::ShortTiles;
use super::{Cut, PartId, short};
use crate::layer::Layer;
use forkwood_disk::{Disk, File, PAGE_BYTES};
use forkwood_trees::{BlockNumber, Code, Field, Genesis, Result, TreeHasher, TreeId, TreeSpec};
use parking_lot::Mutex;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

/// The files that each tree has in a new part.
pub fn columns(id: PartId) -> &'static [Column] {
    if id == PartId::TOP { &[Column::Nodes] } else { &Column::ALL }
}

/// The ones among a part's [`columns`] that hold records.
pub fn record_columns(id: PartId) -> &'static [Column] {
    if id == PartId::TOP { &[Column::Nodes] } else { &RECORD_COLUMNS }
}

const RECORD_COLUMNS: [Column; 3] = [Column::Leaves, Column::Nodes, Column::Short];

pub struct Part {
    pub id: PartId,
    /// The manifest as it is on disk. A change is synced before it shows here.
    manifest: Mutex<Manifest>,
    manifest_file: Mutex<File>,
    /// Follows from the manifest, and needs no lock.
    unsettled: AtomicU64,
    /// The manifest's `folded` and `started`, each stored just after it.
    folding: [AtomicU64; 2],
    age_log: Mutex<AgeLog>,
    /// Its first tree, from which the lists below count. An extent has no other.
    first_tree: TreeId,
    /// By tree, then as in [`record_columns`].
    files: Vec<ColumnFile>,
    /// By tree.
    short_tiles: Vec<ShortTiles>,
    /// By tree, the hashes of empty subtrees.
    zeros: Vec<Vec<Field>>,
}

impl Part {
    /// Opens the directory `dir`, which holds part `id`.
    pub fn open(disk: &Disk, dir: &Path, id: PartId, genesis: &Genesis) -> Result<Self> {
        let manifest_path = dir.join(manifest::FILE_NAME);
        let manifest_file = open_file(disk, &manifest_path)?;
        let manifest = Manifest::decode(&disk.read(&manifest_path)?, id)?;
        let trees = || genesis.iter().filter(|(tree, _)| id.has_tree(*tree));
        if manifest.sizes.len() != genesis.trees.len() || trees().next().is_none() {
            return Err(Code::Corrupt.because(format!("{} is of another genesis", dir.display())));
        }
        let mut files = Vec::new();
        let short_tiles: Vec<_> = trees().map(|_| ShortTiles::default()).collect();
        for ((tree, spec), short_tiles) in trees().zip(&short_tiles) {
            let layout = Layout { tree, kind: spec.kind, cut: manifest.cut };
            let marks_path = column_path(dir, tree, Column::Marks);
            if manifest.ages.is_empty() && marks_path.try_exists()? {
                let marks = disk.read(&marks_path)?;
                short_tiles.insert_marked(layout, id, manifest.salt, &marks);
            }
            for &column in record_columns(id) {
                let path = column_path(dir, tree, column);
                // Every record of a missing file fails its checksum, and is repaired.
                let file = match path.try_exists()? || disk.is_read_only() {
                    true => open_file(disk, &path)?,
                    false => create(disk, dir, &path)?,
                };
                files.push(ColumnFile::new(
                    file,
                    FileLayout { layout, part: id, column },
                    manifest.salt,
                )?);
            }
        }
        let zeros = |(_, spec): (_, &TreeSpec)| {
            let hasher = TreeHasher::new(spec);
            (0..=spec.height).map(|level| hasher.zero(level)).collect()
        };
        let zeros = trees().map(zeros).collect();
        let age_log = AgeLog::open(disk, dir, manifest.ages, &tables(&files, &short_tiles))?;
        short_tiles.iter().for_each(ShortTiles::note_loaded);
        let unsettled = AtomicU64::new(Unsettled::of(manifest.folding).to_bits());
        if !disk.is_read_only() {
            // The process that wrote it may have died before its sync, or seen that fail.
            manifest_file.write_at(&manifest.encode(), 0)?;
            manifest_file.sync()?;
        }
        let part = Self {
            id,
            folding: [manifest.folding.folded, manifest.folding.started].map(|it| it.0.into()),
            manifest: Mutex::new(manifest),
            manifest_file: Mutex::new(manifest_file),
            unsettled,
            age_log: Mutex::new(age_log),
            first_tree: id.extent().map_or(TreeId(0), |extent| extent.tree),
            files,
            short_tiles,
            zeros,
        };
        part.check_is_of_one_moment().map(|()| part)
    }

    #[inline]
    pub fn file(&self, tree: TreeId, column: Column) -> &ColumnFile {
        &self.files[self.file_number(tree, column)]
    }

    pub fn files(&self) -> &[ColumnFile] {
        &self.files
    }

    /// A tree's place among the part's own.
    #[inline]
    pub(super) fn place_of(&self, tree: TreeId) -> usize {
        tree.at() - self.first_tree.at()
    }

    #[inline]
    pub(super) fn file_number(&self, tree: TreeId, column: Column) -> usize {
        if self.id == PartId::TOP {
            tree.at()
        } else {
            RECORD_COLUMNS.len() * self.place_of(tree) + column as usize
        }
    }

    #[inline]
    pub(super) fn short_tiles(&self, tree: TreeId) -> &ShortTiles {
        &self.short_tiles[self.place_of(tree)]
    }

    /// What the log of ages stores: each file's ages, and then each tree's short tiles.
    pub(super) fn tables(&self) -> Vec<&PageAges> {
        tables(&self.files, &self.short_tiles)
    }

    /// The ages that pages may have besides those in their files' tables.
    #[inline]
    pub(super) fn unsettled(&self) -> Unsettled {
        Unsettled::from_bits(self.unsettled.load(Ordering::Acquire))
    }

    pub fn zeros(&self, tree: TreeId) -> &[Field] {
        &self.zeros[self.place_of(tree)]
    }

    /// A record as it is over padding.
    pub fn padding(&self, layout: &Layout, record: Record) -> Vec<u8> {
        let mut bytes = vec![0; record.bytes(layout.kind)];
        short::encode_padding(layout.kind, record, self.zeros(layout.tree), &mut bytes);
        bytes
    }

    pub fn manifest(&self) -> Manifest {
        self.manifest.lock().clone()
    }

    /// The tree's size at the last finished fold.
    pub fn size(&self, tree: TreeId) -> u64 {
        self.manifest.lock().sizes[tree.at()]
    }

    pub fn folding(&self) -> Folding {
        self.manifest.lock().folding
    }

    /// It takes no lock, so the cache misses of many parts overlap.
    #[inline]
    pub(super) fn folded_at_least(&self) -> BlockNumber {
        BlockNumber(self.folding[0].load(Ordering::Acquire))
    }

    /// Likewise. No fold past this block has written anything yet.
    #[inline]
    pub(super) fn started_at_least(&self) -> BlockNumber {
        BlockNumber(self.folding[1].load(Ordering::Acquire))
    }

    /// The newest block whose fold began, and its state if that is known.
    pub fn started(&self) -> (BlockNumber, Option<StateDigest>) {
        let manifest = self.manifest.lock();
        (manifest.folding.started, manifest.state)
    }

    /// Changes the manifest on the disk, and returns it. Only the one writer of the part calls
    /// this.
    fn save(&self, change: impl FnOnce(&mut Manifest)) -> Result<Manifest> {
        let mut manifest = self.manifest();
        change(&mut manifest);
        let file = self.manifest_file.lock();
        file.write_at(&manifest.encode(), 0)?;
        file.sync()?;
        Ok(manifest)
    }

    fn show(&self, manifest: Manifest) {
        self.unsettled.store(Unsettled::of(manifest.folding).to_bits(), Ordering::SeqCst);
        let Folding { folded, started } = manifest.folding;
        *self.manifest.lock() = manifest;
        self.folding[0].store(folded.0, Ordering::SeqCst);
        self.folding[1].store(started.0, Ordering::SeqCst);
    }

    pub(super) fn set_written_to(&self, block: Option<BlockNumber>) -> Result<()> {
        if self.manifest().written_to != block {
            self.show(self.save(|manifest| manifest.written_to = block)?);
        }
        Ok(())
    }

    /// Ends a fold whose records are synced, and logs what it has `written`.
    pub(super) fn settle(
        &self,
        written: &Written,
        block: BlockNumber,
        sizes: Vec<u64>,
    ) -> Result<()> {
        let (tables, mut log) = (self.tables(), self.age_log.lock());
        let pages =
            self.files.iter().map(|file| file.map().len().div_ceil(PAGE_BYTES) as u64).sum();
        let extended = log.extended(&tables, pages, written)?;
        let manifest = self.save(|manifest| {
            manifest.folding.folded = block;
            manifest.sizes = sizes;
            manifest.ages = extended.end();
        })?;
        // Until the manifest shows, readers admit the new age in any page.
        for (table, pages) in tables.iter().zip(written) {
            pages.iter().for_each(|&(page, age)| table.set(page, age));
        }
        self.show(manifest);
        self.replace_log(&mut log, extended);
        Ok(())
    }

    /// The manifest must have the end of `next`.
    fn replace_log(&self, log: &mut AgeLog, next: AgeLog) {
        if log.end().is_empty() && !next.end().is_empty() {
            for tree in (self.first_tree.0..).map(TreeId).take(self.short_tiles.len()) {
                log.remove_superseded(&column_path(Path::new(""), tree, Column::Marks));
            }
        }
        log.replace_by(next);
    }

    /// Writes each open file again that has been deleted or replaced, and returns whether any had.
    pub(crate) fn put_back(&self, disk: &Disk) -> Result<bool> {
        let mut manifest = self.manifest_file.lock();
        let dir = manifest.path().parent().expect("it is in the part's directory");
        // Any directory further up may be a volume that is gone.
        if !disk.exists(dir)? && dir.parent().map_or(Ok(false), |it| disk.exists(it))? {
            disk.create_dir(dir)?;
        }
        let mut was_lost = manifest.put_back(disk)?.map(|copy| *manifest = copy).is_some();
        for file in &self.files {
            was_lost |= file.put_back(disk)?;
        }
        Ok(was_lost)
    }

    /// Writes the manifest and the log of ages again if the disk no longer has them as they are
    /// here, and returns whether it did. Otherwise only the next start would read them.
    pub(super) fn repair_manifest(&self) -> Result<bool> {
        let mut log = self.age_log.lock();
        let mut sector = self.manifest().encode();
        let expected = sector;
        let is_sound =
            self.manifest_file.lock().read_at(&mut sector, 0).is_ok() && sector == expected;
        if is_sound && log.is_sound() {
            return Ok(false);
        }
        let (compacted, file) = log.compacted(&self.tables())?;
        file.sync()?;
        self.show(self.save(|manifest| manifest.ages = compacted.end())?);
        self.replace_log(&mut log, compacted);
        Ok(true)
    }

    /// Notes that the fold of `layer` has begun. Call it before any of its records is written.
    pub fn start(&self, layer: &Layer) -> Result<()> {
        self.start_at(layer.number(), digest_of(layer))
    }

    /// [`Part::start`] for the block that has this `state`.
    pub fn start_at(&self, block: BlockNumber, state: StateDigest) -> Result<()> {
        let known = self.manifest();
        if (known.folding.started, known.state.is_some()) >= (block, true) {
            return Ok(());
        }
        let start = |it: &mut Manifest| (it.folding.started, it.state) = (block, Some(state));
        self.save(start).map(|saved| self.show(saved))
    }

    /// Notes the state of the block at which it has started, in a manifest that has none.
    pub(super) fn set_state(&self, state: StateDigest) -> Result<()> {
        self.save(|manifest| manifest.state = Some(state)).map(|saved| self.show(saved))
    }

    /// The top's files are the same however the rest is cut.
    pub(super) fn set_cut(&self, cut: Cut) -> Result<()> {
        assert_eq!(self.id, PartId::TOP);
        self.save(|manifest| manifest.cut = cut).map(|saved| self.show(saved))
    }

    /// [`Part::set_cut`] for a disk that is only read.
    pub(super) fn assume_cut(&self, cut: Cut) {
        assert_eq!(self.id, PartId::TOP);
        self.show(Manifest { cut, ..self.manifest() });
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self
            .files
            .iter()
            .filter(|c| !c.is_empty())
            .try_for_each(|column| column.file().sync())?)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.files.iter().map(ColumnFile::disk_bytes).sum()
    }
}

pub(super) fn digest_of(layer: &Layer) -> StateDigest {
    StateDigest::of(layer.trees().map(|tree| layer.state(tree)))
}

fn tables<'a>(files: &'a [ColumnFile], short_tiles: &'a [ShortTiles]) -> Vec<&'a PageAges> {
    let ages = files.iter().map(|file| &file.ages);
    ages.chain(short_tiles.iter().map(|tiles| &tiles.words)).collect()
}

fn create(disk: &Disk, dir: &Path, path: &Path) -> io::Result<File> {
    tracing::error!(path = %path.display(), "a file of the base is missing");
    disk.create(path).and_then(|file| disk.sync_dir(dir).map(|()| file))
}

/// Opens a file of the base, whose absence is damage.
pub fn open_file(disk: &Disk, path: &Path) -> Result<File> {
    disk.open(path).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => Code::Corrupt.because(error.to_string()),
        _ => error.into(),
    })
}

pub fn column_path(dir: &Path, tree: TreeId, column: Column) -> PathBuf {
    dir.join(format!("{tree}.{column:?}").to_lowercase())
}
