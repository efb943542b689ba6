//! A span: consecutive canonical blocks, as a base that never changes and every layer after it.
//!
//! The layers lie end to end on a tape, with links of their own that reach back to that base. A
//! second tape gives each block's address. Both only grow, and a manifest says how far they hold.

use super::compare::Rest;
use super::lows::Lows;
use super::tape::Tape;
use super::unread::Unread;
use crate::base::Base;
use crate::layer::outline::Outline;
use crate::record::{self, CHECKSUM_BYTES};
use bytes::Bytes;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Genesis, Result, TreeId, TreeSpec};
use futures::executor::block_on;
use parking_lot::{Mutex, MutexGuard};
use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

pub(super) const BASE: &str = "base";
/// A checked base that is to take the place of a damaged one.
pub(super) const NEW_BASE: &str = "base.new";
pub(super) const LAYERS: &str = "layers";
pub(super) const ADDRESSES: &str = "addresses";
/// Begins the name of a tree's tape of lows.
pub(super) const LOWS: &str = "lows-";
/// A layer's address, and the length of its head.
const ADDRESS_BYTES: usize = 8 + 4 + CHECKSUM_BYTES;
/// How many layers' heads are cached, at about a kilobyte each.
const CACHED_LAYERS: usize = 4096;
/// What is left out is found by another reading, once these are repaired.
const MAX_DAMAGED_BLOCKS: usize = 4096;

/// Long work calls this between its steps, and ends with its error.
pub type GoOn<'a> = &'a (dyn Fn() -> Result<()> + Sync);

pub struct Span {
    pub(super) disk: Disk,
    pub(super) dir: PathBuf,
    /// Names the store whose chain it is compared with.
    pub(super) store: u64,
    pub(super) base: Base,
    pub(super) base_dir: PathBuf,
    pub(super) layers: Tape,
    pub(super) addresses: Tape,
    /// By tree, for the indexed ones.
    pub(super) lows: Vec<Option<Lows>>,
    /// Locked by whoever writes to the tapes.
    is_retired: Mutex<bool>,
    /// The serials of the blocks with a record that failed its checksum.
    pub(super) damaged: Mutex<BTreeSet<u32>>,
    base_damage: Mutex<Option<Error>>,
    /// Why a key index that is in use is not among its files.
    pub(super) unsaved_index: Mutex<Option<Error>>,
    /// A damaged block, and a sound body for it that the later blocks leave no place for.
    pub(super) misfit: Mutex<Option<(BlockNumber, Bytes)>>,
    /// The first block whose body is known not to be the one that later blocks link into.
    pub(super) astray_after: Mutex<Option<BlockNumber>>,
    last: AtomicU64,
    rest: Mutex<Rest>,
    pub(super) unread: Mutex<Unread>,
    /// Direct-mapped by serial.
    cached: Vec<Mutex<Option<Arc<Located>>>>,
}

/// A layer on the tape.
pub(super) struct Located {
    pub address: u64,
    pub outline: Outline,
}

impl Located {
    pub fn number(&self) -> BlockNumber {
        self.outline.head().number()
    }

    /// Where a range of the layer is on the tape.
    pub fn on_tape(&self, range: Range<u64>) -> Range<u64> {
        self.address + range.start..self.address + range.end
    }

    pub fn end(&self) -> u64 {
        self.address + self.outline.file_bytes()
    }
}

impl Span {
    /// None of its layers counts until it is [compared](Span::compare_from_start). It blocks.
    pub(super) fn open(disk: &Disk, dir: &Path, genesis: &Genesis, store: u64) -> Result<Self> {
        let (mut base_dir, new_base) = (dir.join(BASE), dir.join(NEW_BASE));
        if new_base.try_exists()? && disk.is_read_only() {
            base_dir = new_base;
        } else if new_base.try_exists()? {
            disk.remove_all(&base_dir)?;
            disk.rename(&new_base, &base_dir)?;
            disk.sync_dir(dir)?;
        }
        let base = open_base(disk, &base_dir, genesis)?;
        let tape = |name: String| Tape::new(disk, dir.into(), name);
        let lows = |(tree, spec): (TreeId, &TreeSpec)| {
            spec.kind.is_indexed().then(|| Lows {
                tape: tape(format!("{LOWS}{tree}")),
                tree,
                kind: spec.kind,
                origin: (base.folded(), base.size(tree)),
                damaged: Mutex::default(),
            })
        };
        let span = Self {
            disk: disk.clone(),
            dir: dir.into(),
            store,
            layers: tape(LAYERS.into()),
            addresses: tape(ADDRESSES.into()),
            lows: genesis.iter().map(lows).collect(),
            is_retired: Mutex::default(),
            damaged: Mutex::default(),
            base_damage: Mutex::default(),
            unsaved_index: Mutex::default(),
            misfit: Mutex::default(),
            astray_after: Mutex::default(),
            last: base.folded().0.into(),
            rest: Rest::Nothing.into(),
            unread: Mutex::default(),
            cached: (0..CACHED_LAYERS).map(|_| Mutex::default()).collect(),
            base,
            base_dir,
        };
        span.set_written(match span.read_manifest()? {
            Some(manifest) => manifest.written,
            None => span.recover_after(span.origin())?,
        });
        Ok(span)
    }

    /// The block that the base is of. The first layer is its child's.
    pub fn origin(&self) -> BlockNumber {
        self.base.folded()
    }

    /// The newest block that is durable here, and known to be of the store's chain.
    pub fn last(&self) -> BlockNumber {
        BlockNumber(self.last.load(Ordering::Acquire))
    }

    pub(super) fn set_last(&self, last: BlockNumber) {
        self.last.store(last.0, Ordering::Release);
    }

    pub(super) fn rest(&self) -> Rest {
        *self.rest.lock()
    }

    pub(super) fn set_rest(&self, rest: Rest) {
        *self.rest.lock() = rest;
    }

    /// The newest block that is durable here, of whatever chain.
    pub(super) fn written(&self) -> BlockNumber {
        self.rest().written().unwrap_or(self.last())
    }

    /// Leaves the blocks up to `written` to be compared, and to be read.
    pub(super) fn set_written(&self, written: BlockNumber) {
        if written > self.last() {
            self.unread.lock().found = written;
            self.set_rest(Rest::Ahead(written));
        }
    }

    /// The oldest block that can be read. A base that was frozen in the middle of a fold is whole
    /// only under that fold's layers.
    pub fn first(&self) -> BlockNumber {
        self.base.started()
    }

    /// The canonical blocks among these can be read.
    pub fn blocks(&self) -> RangeInclusive<BlockNumber> {
        self.first()..=self.last()
    }

    /// Whether it has the layer of `block`, if that is canonical.
    pub fn has_layer(&self, block: BlockNumber) -> bool {
        self.origin() < block && block <= self.last()
    }

    pub fn disk_bytes(&self) -> u64 {
        let files = self.disk.list(&self.dir).unwrap_or_default().into_iter();
        let bytes = files.filter_map(|name| {
            self.disk.open(&self.dir.join(name)).and_then(|file| file.allocated_bytes()).ok()
        });
        self.base.disk_bytes() + bytes.sum::<u64>()
    }

    pub fn base_damage(&self) -> Option<Error> {
        self.base_damage.lock().clone()
    }

    /// Why the next open must build some key index again, which takes a disk that it can write.
    pub fn unsaved_index(&self) -> Option<Error> {
        self.unsaved_index.lock().clone()
    }

    /// The block that cannot be repaired in place, and its body. The span must be made again.
    pub fn misfit(&self) -> Option<(BlockNumber, Bytes)> {
        self.misfit.lock().clone()
    }

    /// Whether no damage is known.
    pub fn is_sound(&self) -> bool {
        let mut lows = self.lows.iter().flatten();
        self.base_damage().is_none()
            && self.damaged.lock().is_empty()
            && lows.all(|lows| lows.damaged.lock().is_none())
    }

    /// The right to write to the tapes.
    pub(super) fn writer(&self) -> Result<MutexGuard<'_, bool>> {
        let retired = || Code::Unavailable.because("that span of the archive has been replaced");
        Some(self.is_retired.lock()).filter(|is_retired| !**is_retired).ok_or_else(retired)
    }

    /// Whether another span has taken this one's place. It may block.
    pub fn is_retired(&self) -> bool {
        *self.is_retired.lock()
    }

    /// Ends all writing to the tapes. Reads go on.
    pub(super) fn retire(&self) {
        *self.is_retired.lock() = true;
    }

    /// Leaves the tapes to the span that `reopen` opens over them. It blocks.
    pub(super) fn hand_over(&self, reopen: impl FnOnce() -> Result<Self>) -> Result<Self> {
        let mut is_retired = self.writer()?;
        // The manifest may be older than this span.
        self.commit(self.last())?;
        reopen().inspect(|_| *is_retired = true)
    }

    /// Checks what only a start reads: writes a bad manifest again, and notes a base that would not
    /// open. It blocks.
    pub fn scrub_start(&self, genesis: &Genesis) -> Result<()> {
        let put_back = self.put_back();
        if let Err(error) = open_base(&self.disk, &self.base_dir, genesis) {
            self.damaged_base(error);
        }
        let _writer = self.writer()?;
        match self.read_manifest() {
            Ok(Some(manifest)) if manifest == self.manifest_at(self.last()) => put_back,
            _ => self.commit(self.last()).and(put_back),
        }
    }

    /// Writes each open file again that has been deleted or replaced.
    pub fn put_back(&self) -> Result<()> {
        let _writer = self.writer()?;
        self.base.held().iter().try_for_each(|part| part.put_back(&self.disk).map(drop))?;
        let lows = self.lows.iter().flatten().map(|lows| &lows.tape);
        lows.chain([&self.layers, &self.addresses]).try_for_each(Tape::put_back)
    }

    /// The newest block whose address and head are on the tapes. It blocks.
    pub(super) fn last_on_tapes(&self) -> Result<BlockNumber> {
        let count = self.addresses.end()? as usize / ADDRESS_BYTES;
        let mut serials = (self.origin().serial() + 1..u32::MAX).take(count).rev();
        let last = serials.find_map(|serial| match block_on(self.layers_of(&[serial])) {
            Err(error) if error.code == Code::Corrupt => None,
            layers => Some(layers.map(|layers| layers[0].number())),
        });
        self.damaged.lock().clear();
        last.unwrap_or(Ok(self.origin()))
    }

    pub(super) async fn layer(&self, block: BlockNumber) -> Result<Arc<Located>> {
        Ok(self.layers_of(&[block.serial()]).await?.remove(0))
    }

    /// The layers of canonical blocks after the origin.
    pub(super) async fn layers_of(&self, serials: &[u32]) -> Result<Vec<Arc<Located>>> {
        let slot = |serial: u32| &self.cached[serial as usize % CACHED_LAYERS];
        let cached =
            |&serial| slot(serial).lock().clone().filter(|it| it.number().serial() == serial);
        let found: Vec<_> = serials.iter().map(cached).collect();
        let mut missing: Vec<_> =
            serials.iter().zip(&found).filter(|(_, it)| it.is_none()).map(|(it, _)| *it).collect();
        missing.sort_unstable();
        missing.dedup();
        let read = if missing.is_empty() { Vec::new() } else { self.read_heads(&missing).await? };
        read.iter().for_each(|layer| *slot(layer.number().serial()).lock() = Some(layer.clone()));
        let or_read = |(serial, found): (&u32, Option<_>)| {
            found.unwrap_or_else(|| read[missing.partition_point(|it| it < serial)].clone())
        };
        Ok(serials.iter().zip(found).map(or_read).collect())
    }

    /// Reads the blocks' heads from the disk, even those that are cached.
    pub(super) async fn read_heads(&self, serials: &[u32]) -> Result<Vec<Arc<Located>>> {
        let entries: Vec<_> = serials.iter().map(|serial| self.address_range(*serial)).collect();
        let entries = self.addresses.read(entries).await?;
        let head_range = |(serial, entry): (&u32, &[u8])| {
            let range = self.decode_address(*serial, entry);
            range.ok_or_else(|| self.damaged_serial(*serial, record::damaged("an address".into())))
        };
        let ranges = serials.iter().zip(entries.chunks(ADDRESS_BYTES)).map(head_range);
        let ranges = ranges.collect::<Result<Vec<_>>>()?;
        let heads = self.layers.read(ranges.clone()).await?;
        let mut heads = &heads[..];
        let parse = |(serial, range): (&u32, Range<u64>)| {
            let head = heads.split_off(..(range.end - range.start) as usize).unwrap_or_default();
            match Outline::parse(head.to_vec())
                .ok()
                .filter(|it| it.head().number().serial() == *serial)
            {
                Some(outline) => Ok(Arc::new(Located { address: range.start, outline })),
                None => Err(self.damaged_serial(*serial, record::damaged("a layer's head".into()))),
            }
        };
        serials.iter().zip(ranges).map(parse).collect()
    }

    /// Where a block's layer starts, unless that entry is damaged.
    pub(super) async fn address_of(&self, block: BlockNumber) -> Result<Option<u64>> {
        let entry = self.addresses.read_one(self.address_range(block.serial())).await?;
        Ok(self.decode_address(block.serial(), &entry).map(|head| head.start))
    }

    fn decode_address(&self, serial: u32, entry: &[u8]) -> Option<Range<u64>> {
        let (address, length) =
            record::open(entry, self.address_salt(serial))?.split_first_chunk()?;
        let address = u64::from_le_bytes(*address);
        Some(address..address + u64::from(u32::from_le_bytes(*length.first_chunk()?)))
    }

    pub(super) fn write_address(&self, serial: u32, head: Range<u64>) -> Result<()> {
        let mut entry = [0; ADDRESS_BYTES];
        entry[..8].copy_from_slice(&head.start.to_le_bytes());
        entry[8..12].copy_from_slice(&((head.end - head.start) as u32).to_le_bytes());
        record::seal(&mut entry, self.address_salt(serial));
        self.addresses.write(self.address_range(serial).start, &entry)?;
        *self.cached[serial as usize % CACHED_LAYERS].lock() = None;
        Ok(())
    }

    /// A serial that no canonical block has leaves a hole.
    fn address_range(&self, serial: u32) -> Range<u64> {
        assert!(serial > self.origin().serial(), "block {serial} has no layer in this span");
        let end = u64::from(serial - self.origin().serial()) * ADDRESS_BYTES as u64;
        end - ADDRESS_BYTES as u64..end
    }

    fn address_salt(&self, serial: u32) -> u64 {
        self.origin().0.rotate_left(32) ^ u64::from(serial)
    }

    /// Notes that the block must be written again.
    #[cold]
    pub(super) fn damaged_block(&self, block: BlockNumber, error: Error) -> Error {
        self.damaged_serial(block.serial(), error)
    }

    #[cold]
    pub(super) fn damaged_serial(&self, serial: u32, error: Error) -> Error {
        let mut damaged = self.damaged.lock();
        damaged.insert(serial);
        // A repair needs the blocks before it, so the oldest stay.
        if damaged.len() > MAX_DAMAGED_BLOCKS {
            self.note_hidden_damage();
            damaged.pop_last();
        }
        error.code.because(format!("block {serial} of the archive: {}", error.message))
    }

    #[cold]
    pub(super) fn damaged_base(&self, error: Error) -> Error {
        let error = error.code.because(format!("the archive's first state: {}", error.message));
        if error.code == Code::Corrupt {
            *self.base_damage.lock() = Some(error.clone());
        }
        error
    }
}

fn open_base(disk: &Disk, dir: &Path, genesis: &Genesis) -> Result<Base> {
    let base = Base::open(&disk.reader(), dir, genesis)?;
    let lacking = || Code::Corrupt.because(format!("{} lacks a part", dir.display()));
    base.is_complete().then_some(base).ok_or_else(lacking)
}

/// The head of the layer at `address`. It does without the tape of addresses.
pub(super) async fn outline_at(layers: &Tape, address: u64) -> Result<Outline> {
    let read = async |bytes| layers.read_one(address..address + bytes).await;
    let head_bytes = Outline::head_bytes(&read(Outline::PREAMBLE_BYTES).await?);
    Outline::parse(read(head_bytes).await?)
}

/// The head of the first layer of the span in `dir`, even if its base is lost. It blocks.
pub(super) fn first_layer(disk: &Disk, dir: &Path) -> Option<Outline> {
    block_on(outline_at(&Tape::new(disk, dir.into(), LAYERS.into()), 0)).ok()
}
