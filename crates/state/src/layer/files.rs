//! The directory of layer files, each named by its block's number.

use super::frame::Records;
use super::write::{TreeBody, TreePlan, head_of};
use super::{Layer, Section, table::LayerTable};
use crate::names::SET_ASIDE;
use bytes::Bytes;
use forkwood_disk::{Disk, File, Map, PAGE_BYTES};
use forkwood_sched::sync_together;
use forkwood_trees::{BlockNumber, Code, Header, Result, TreeId};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, mpsc};
use tokio::sync::OwnedSemaphorePermit;

/// The directory of the layers, within a data directory.
pub const LAYERS: &str = "layers";

/// Staged files are dropped on any thread, which a disk that hangs must not hold up.
static REMOVALS: LazyLock<mpsc::Sender<Removal>> = LazyLock::new(|| {
    let (removals, queue) = mpsc::channel::<Removal>();
    let thread = std::thread::Builder::new().name("unstage".into());
    thread.spawn(|| queue.into_iter().for_each(|run| run())).expect("a thread can be started");
    removals
});

type Removal = Box<dyn FnOnce() + Send>;

#[derive(Clone)]
pub struct LayerFiles {
    disk: Disk,
    dir: PathBuf,
}

/// A layer under a name that no start takes for a block's. Dropping it removes the file.
pub struct StagedFile {
    pub number: BlockNumber,
    disk: Disk,
    path: PathBuf,
    /// The layer and its file, until they are installed.
    opened: Option<(Arc<Layer>, File)>,
    /// Held until the file is installed or removed.
    place: Arc<OwnedSemaphorePermit>,
}

impl StagedFile {
    pub fn layer(&self) -> &Arc<Layer> {
        &self.opened.as_ref().expect("installing a file consumes it").0
    }

    /// Writes some of one tree's groups and nodes.
    pub fn write_records(&self, tree: TreeId, records: &Records) -> Result<()> {
        let (file, section) = self.place_of(tree);
        let write =
            |(at, piece): &(usize, Bytes)| file.write_at(piece, (section.groups + at) as u64);
        Ok(records.0.iter().try_for_each(write)?)
    }

    /// Writes the rest of that tree: its positions, and its keys, which are all that its index reads.
    pub fn write_lists(&self, tree: TreeId, body: &TreeBody) -> Result<()> {
        let (file, section) = self.place_of(tree);
        if section.counts != body.counts {
            return Err(Code::Corrupt.because("a layer differs from its plan"));
        }
        write_pieces(file, section.positions, &body.pieces[..1])?;
        write_pieces(file, section.keys, &body.pieces[body.pieces.len() - 1..])
    }

    fn place_of(&self, tree: TreeId) -> (&File, &Section) {
        let (layer, file) = self.opened.as_ref().expect("installing a file consumes it");
        (file, &layer.sections[tree.at()])
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        let Some(opened) = self.opened.take() else { return };
        let (disk, path, place) = (self.disk.clone(), self.path.clone(), self.place.clone());
        let remove = move || {
            let _the_next_start_removes_it = disk.remove_all(&path);
            drop((opened, place));
        };
        REMOVALS.send(Box::new(remove)).expect("the thread lasts as long as the process");
    }
}

/// A whole layer that is not durable until [`LayerFiles::keep`] has had it.
pub struct Draft {
    pub layer: Arc<Layer>,
    file: File,
}

struct Mapped(Map);

impl AsRef<[u8]> for Mapped {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Layer {
    pub fn parent_number(&self) -> BlockNumber {
        self.parent
    }
}

impl LayerFiles {
    pub fn new(disk: &Disk, data_dir: &Path) -> Self {
        Self::at(disk, &data_dir.join(LAYERS))
    }

    pub fn at(disk: &Disk, dir: &Path) -> Self {
        Self { disk: disk.clone(), dir: dir.into() }
    }

    pub(crate) fn dir(&self) -> &Path {
        &self.dir
    }

    pub(super) fn is_read_only(&self) -> bool {
        self.disk.is_read_only()
    }

    pub fn create_dir(&self) -> Result<()> {
        Ok(self.disk.create_dir(&self.dir)?)
    }

    pub(crate) fn open(&self, header: &Header) -> Result<Arc<Layer>> {
        let file =
            self.disk.open(&self.path(header.number)).map_err(|error| match error.kind() {
                std::io::ErrorKind::NotFound => Code::Corrupt.because(error.to_string()),
                _ => error.into(),
            })?;
        let layer = map(&file)?;
        layer.check_belongs_to(header).map(|()| Arc::new(layer))
    }

    /// The layer is durable once the file, and then the directory, are synced.
    pub fn write(&self, header: &Header, pieces: &[Bytes]) -> Result<(Arc<Layer>, File)> {
        let (layer, file) = self.write_at(&self.path(header.number), &[(0, pieces)])?;
        layer.check_belongs_to(header).map(|()| (Arc::new(layer), file))
    }

    /// Begins a layer that may become that of block `number`, with its head and its `links`. If it
    /// does not, another program may get its room, so none of that comes from a reserve.
    pub fn stage(
        &self,
        (number, parent): (BlockNumber, BlockNumber),
        trees: &[TreePlan],
        links: &[Bytes],
        place: Arc<OwnedSemaphorePermit>,
    ) -> Result<StagedFile> {
        let path = self.dir.join(format!("{number}.staged-{:x}", rand::random::<u64>()));
        let head = head_of(number, parent, trees.iter().map(|tree| tree.counts).collect());
        let links_at = Layer::parse_head(head.clone())?.body_bytes;
        let files = Self::at(&self.disk.without_reserves(), &self.dir);
        let (layer, file) = files.write_at(&path, &[(0, &[head]), (links_at, links)])?;
        let opened = Some((Arc::new(layer), file));
        Ok(StagedFile { number, disk: self.disk.clone(), path, opened, place })
    }

    /// [`LayerFiles::write`] for a layer that is written already.
    pub fn install(&self, header: &Header, mut staged: StagedFile) -> Result<(Arc<Layer>, File)> {
        staged.layer().check_belongs_to(header)?;
        self.disk.rename(&staged.path, &self.path(header.number))?;
        Ok(staged.opened.take().expect("it was there just now"))
    }

    /// Each of `runs` is some pieces, and where they start.
    fn write_at(&self, path: &Path, runs: &[(usize, &[Bytes])]) -> Result<(Layer, File)> {
        let write = || {
            let file = self.disk.create(path)?;
            runs.iter().try_for_each(|&(start, pieces)| write_pieces(&file, start, pieces))?;
            Ok((map(&file)?, file))
        };
        // Half a layer would keep a full disk full.
        write().inspect_err(|_| drop(self.disk.remove_all(path)))
    }

    /// Makes a layer's file, in place of any other. A crash leaves one or the other.
    pub fn write_durably(&self, block: BlockNumber, pieces: &[Bytes]) -> Result<Arc<Layer>> {
        self.disk.write_atomic(&self.path(block), &pieces.concat())?;
        map(&self.disk.open(&self.path(block))?).map(Arc::new)
    }

    pub fn draft(&self, block: BlockNumber, pieces: &[Bytes]) -> Result<Draft> {
        let path = self.path(block).with_extension("tmp");
        let (layer, file) = self.write_at(&path, &[(0, pieces)])?;
        Ok(Draft { layer: Arc::new(layer), file })
    }

    /// [`LayerFiles::write_durably`] for many layers, at the cost of one. A crash may leave any of
    /// them. Those before the first error are kept, and then that is returned.
    pub fn keep(&self, mut drafts: impl Iterator<Item = Result<Draft>>) -> Result<()> {
        let mut made = Vec::new();
        let outcome = drafts.try_for_each(|draft| draft.map(|draft| made.push(draft)));
        sync_together(&made, |draft| draft.file.sync())?;
        for Draft { layer, file } in &made {
            self.disk.rename(file.path(), &self.path(layer.number))?;
        }
        self.disk.sync_dir(&self.dir)?;
        outcome
    }

    /// Whether the file under the layer's name has what its mapping shows. That outlives the name.
    pub fn has(&self, layer: &Layer) -> bool {
        self.disk.open(&self.path(layer.number)).is_ok_and(|file| {
            // One that a reader has mended in memory has no mapping.
            layer.map.as_ref().is_none_or(|map| file.is_behind(map))
                || file.map().is_ok_and(|found| *found == layer.bytes[..])
        })
    }

    /// Writes a layer again from its mapping, if only that is sound, and returns whether it did.
    pub fn put_back(&self, layer: &Layer) -> Result<bool> {
        if self.has(layer) || layer.check_body().is_err() {
            return Ok(false);
        }
        let path = self.path(layer.number);
        let is_in_doubt = |error: std::io::Error| error.kind() != std::io::ErrorKind::NotFound;
        match self.disk.write_atomic(&path, &layer.bytes) {
            // With no descriptor left, nothing shows that the file is lost.
            Err(_) if self.disk.open(&path).is_err_and(is_in_doubt) => Ok(false),
            written => Ok(written.map(|()| true)?),
        }
    }

    /// The block's layer, if it is here and can be opened, with no header to check it by.
    pub fn open_unmatched(&self, block: BlockNumber) -> Option<Arc<Layer>> {
        map(&self.disk.open(&self.path(block)).ok()?).ok().map(Arc::new)
    }

    /// [`LayerFiles::open_unmatched`] for every layer.
    pub fn open_all(&self) -> Result<LayerTable> {
        let open = |name: String| {
            let block = BlockNumber(name.parse().ok()?);
            Some((block, self.open_unmatched(block)?))
        };
        Ok(self.disk.list(&self.dir)?.into_iter().filter_map(open).collect())
    }

    /// Writes a sound body over a damaged one, touching only the pages that differ.
    pub fn restore_body(&self, layer: &Layer, body: &[u8]) -> Result<()> {
        let pages = body.chunks(PAGE_BYTES).zip(layer.bytes.chunks(PAGE_BYTES));
        let pages =
            (0..).step_by(PAGE_BYTES).zip(pages).filter(|(_, (new, old))| !old.starts_with(new));
        self.overwrite(layer, pages.map(|(offset, (new, _))| (offset, new)))
    }

    pub(super) fn overwrite<'a>(
        &self,
        layer: &Layer,
        mut patches: impl Iterator<Item = (usize, &'a [u8])>,
    ) -> Result<()> {
        let file = self.disk.open(&self.path(layer.number))?;
        patches.try_for_each(|(offset, bytes)| file.write_at(bytes, offset as u64))?;
        Ok(file.sync()?)
    }

    pub fn remove(&self, block: BlockNumber) -> Result<()> {
        Ok(self.disk.remove_all(&self.path(block))?)
    }

    /// Moves the layers of `first` and later blocks to where nothing reads or deletes them.
    pub fn set_aside_from(&self, first: BlockNumber) -> Result<()> {
        let aside = self.dir.join(SET_ASIDE);
        for name in self.disk.list(&self.dir)? {
            if name.parse().is_ok_and(|block| BlockNumber(block) >= first) {
                tracing::warn!(
                    "the chain has no block {name}; its layer goes to {}",
                    aside.display()
                );
                self.disk.create_dir(&aside)?;
                self.disk.rename(&self.dir.join(&name), &aside.join(&name))?;
                self.disk.sync_dir(&aside)?;
            }
        }
        Ok(())
    }

    /// Removes what a crash left behind.
    pub fn retain(&self, keep: impl Fn(BlockNumber) -> bool) -> Result<()> {
        for name in self.disk.list(&self.dir)? {
            let (number, is_draft) =
                name.split_once('.').map_or((&*name, false), |it| (it.0, true));
            if number.parse().is_ok_and(|block| is_draft || !keep(BlockNumber(block))) {
                self.disk.remove_all(&self.dir.join(name))?;
            }
        }
        Ok(())
    }

    fn path(&self, block: BlockNumber) -> PathBuf {
        self.dir.join(block.to_string())
    }
}

fn write_pieces(file: &File, start: usize, pieces: &[Bytes]) -> Result<()> {
    let write =
        |offset, piece: &Bytes| file.write_at(piece, offset).map(|()| offset + piece.len() as u64);
    Ok(pieces.iter().try_fold(start as u64, write).map(drop)?)
}

fn map(file: &File) -> Result<Layer> {
    let map = file.map()?;
    let mut layer = Layer::parse(Bytes::from_owner(Mapped(map.clone())))?;
    if !layer.has_links() {
        return Err(layer.damaged("the end"));
    }
    layer.map = Some(map);
    Ok(layer)
}
