//! Converts one part of the base, record by record.
//!
//! A record that fails its checksum is left out, so it fails afterwards too. A fold that was cut
//! short leaves such records, and repeating it replaces them.
//!
//! A set grows by up to 47%, which is more than the room that an upgrade asks for. So a third of its
//! stripes are *deferred*: the draft holds them as they were, until the old files have gone.

use super::record as old;
use crate::base::ages::{LogEnd, Salt};
use crate::base::column::write_stretch;
use crate::base::layout::{
    self, Column, Layout, PAIR_BYTES, STRIPE_LEVEL, STRIPE_TILES, TILE_LEVEL,
};
use crate::base::manifest::{self, Manifest};
use crate::base::part::{self, column_path};
use crate::base::{Cut, Folding, PartId, Record, short};
use crate::load::stripe::{StripeImage, TopImage};
use crate::record::{self, NODE_BYTES, group_level};
use forkwood_disk::{Disk, File};
use forkwood_trees::{Genesis, Result, TreeHasher, TreeKind};
use rayon::prelude::*;
use serde::Deserialize;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// In a draft, the directory that has the deferred stripes as a part of format 1.
const DEFERRED: &str = "format-1";

type Advance<'a> = &'a (dyn Fn(u64) + Sync);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stripes {
    All,
    Deferred,
    Others,
}

#[derive(Deserialize)]
pub struct OldManifest {
    part: PartId,
    pub cut: Cut,
    folding: Folding,
    sizes: Vec<u64>,
}

impl OldManifest {
    pub fn read(dir: &Path, id: PartId) -> Result<Self> {
        let file = part::open_file(&Disk::read_only(), &dir.join(manifest::FILE_NAME))?.map()?;
        let (version, body) = manifest::open(&file, id)?;
        let found: Option<Self> = postcard::from_bytes(body).ok();
        found.filter(|found| version == 1 && found.part == id).ok_or_else(|| manifest::damaged(id))
    }
}

pub struct OldPart<'a> {
    dir: PathBuf,
    manifest: OldManifest,
    genesis: &'a Genesis,
}

impl<'a> OldPart<'a> {
    pub fn open(dir: &Path, id: PartId, genesis: &'a Genesis) -> Result<Self> {
        let manifest = OldManifest::read(dir, id)?;
        if manifest.sizes.len() != genesis.trees.len() {
            return Err(manifest::damaged(id));
        }
        Ok(Self { dir: dir.into(), manifest, genesis })
    }

    pub fn id(&self) -> PartId {
        self.manifest.part
    }

    pub fn cut(&self) -> Cut {
        self.manifest.cut
    }

    /// What [`OldPart::convert`] reports in all.
    pub fn leaves(&self) -> u64 {
        let of_tree = |(layout, size): (Layout, u64)| {
            let leaves = self.stripes(layout, size).map(|at| layout::stripe_leaves(at, size));
            leaves.map(|leaves| leaves.end - leaves.start).sum::<u64>()
        };
        self.trees().map(of_tree).sum()
    }

    /// How many of a tree's stripes here, from the first, are deferred.
    fn deferred(&self, layout: &Layout) -> u64 {
        let stripes = layout::stripes(self.manifest.sizes[layout.tree.at()]).end;
        let is_set = layout.kind == TreeKind::IndexedSet && self.id() != PartId::TOP;
        if is_set { (stripes / layout.cut.stride() + 1) / 3 } else { 0 }
    }

    pub fn defers_any(&self) -> bool {
        self.trees().any(|(layout, _)| self.deferred(&layout) > 0)
    }

    /// Whether one of this part's stripes is one of `stripes`.
    pub fn is_among(&self, stripes: Stripes, layout: &Layout, stripe: u64) -> bool {
        let is_deferred = stripe / layout.cut.stride() < self.deferred(layout);
        stripes == Stripes::All || is_deferred == (stripes == Stripes::Deferred)
    }

    /// Copies the deferred stripes into the draft `to`, durably, and opens the copy.
    pub fn set_aside(&self, disk: &Disk, to: &Path) -> Result<Self> {
        let copy = to.join(DEFERRED);
        disk.create_dir(&copy)?;
        for (layout, _) in self.trees() {
            for (old, column) in self.files(&layout)?.iter().zip(Column::ALL) {
                let file = disk.create(&column_path(&copy, layout.tree, column))?;
                let len = STRIPE_TILES as usize * tile_bytes(layout.kind, column);
                let end = (self.deferred(&layout) as usize * len).min(old.len()? as usize);
                for start in (0..end).step_by(len) {
                    let bytes = read_or_zeros(old, start..end.min(start + len))?;
                    write_stretch(&file, &bytes, start as u64)?;
                }
                file.sync()?;
            }
        }
        let manifest = Disk::read_only().read(&self.dir.join(manifest::FILE_NAME))?;
        disk.write_atomic(&copy.join(manifest::FILE_NAME), &manifest)?;
        Self::open(&copy, self.id(), self.genesis)
    }

    /// Makes the directory `to` with some of the stripes, durably but for its own name. `advance` is
    /// told each stripe's leaves.
    pub fn convert(
        &self,
        disk: &Disk,
        to: &Path,
        stripes: Stripes,
        advance: Advance,
    ) -> Result<()> {
        let (id, salt) = (self.id(), Salt::random());
        disk.create_dir(to)?;
        for (layout, size) in self.trees() {
            let files = columns(to, id, &layout, |path| Ok(disk.create(path)?))?;
            match id {
                PartId::TOP => {
                    convert_top(&layout, size, salt, &self.files(&layout)?[0])?.write(&files[0])?
                }
                _ => self.convert_tree(&layout, stripes, salt, &files, advance)?,
            }
        }
        let OldManifest { part, cut, folding, ref sizes } = self.manifest;
        let manifest = Manifest {
            written_to: None,
            part,
            cut,
            folding,
            sizes: sizes.clone(),
            salt,
            ages: LogEnd::default(),
            state: None,
        };
        Ok(disk.write_atomic(&to.join(manifest::FILE_NAME), &manifest.encode())?)
    }

    fn convert_tree(
        &self,
        layout: &Layout,
        stripes: Stripes,
        salt: Salt,
        files: &[File],
        advance: Advance,
    ) -> Result<()> {
        let (size, old_files) = (self.manifest.sizes[layout.tree.at()], self.files(layout)?);
        let hasher = TreeHasher::new(self.genesis.tree(layout.tree)?);
        let wanted = self.stripes(*layout, size).filter(|&at| self.is_among(stripes, layout, at));
        Vec::from_iter(wanted).into_par_iter().try_for_each(|stripe| {
            let old_stripe = OldStripe::read(layout, stripe, &old_files)?;
            old_stripe.convert(&hasher, size, salt).write(files)?;
            let leaves = layout::stripe_leaves(stripe, size);
            advance(leaves.end - leaves.start);
            Ok::<_, forkwood_trees::Error>(())
        })?;
        Ok(files.iter().try_for_each(File::sync)?)
    }

    fn files(&self, layout: &Layout) -> Result<Vec<File>> {
        columns(&self.dir, self.id(), layout, |path| part::open_file(&Disk::read_only(), path))
    }

    fn trees(&self) -> impl Iterator<Item = (Layout, u64)> {
        self.genesis.iter().map(|(tree, spec)| {
            (Layout { tree, kind: spec.kind, cut: self.cut() }, self.manifest.sizes[tree.at()])
        })
    }

    fn stripes(&self, layout: Layout, size: u64) -> impl Iterator<Item = u64> {
        layout.stripes_in(self.id(), size)
    }
}

/// Converts the deferred stripes of the part in `dir`, if it has any. After a crash, call it again.
pub fn finish(disk: &Disk, dir: &Path, id: PartId, genesis: &Genesis) -> Result<()> {
    let copy = dir.join(DEFERRED);
    if copy.join(manifest::FILE_NAME).try_exists()? {
        let old = OldPart::open(&copy, id, genesis)?;
        let salt = Manifest::decode(&disk.read(&dir.join(manifest::FILE_NAME))?, id)?.salt;
        for (layout, _) in old.trees().filter(|(layout, _)| old.deferred(layout) > 0) {
            let files = columns(dir, id, &layout, |path| part::open_file(disk, path))?;
            old.convert_tree(&layout, Stripes::Deferred, salt, &files, &|_| ())?;
        }
        disk.remove(&copy.join(manifest::FILE_NAME))?;
    }
    if copy.try_exists()? {
        // Its manifest must not come back without its other files.
        disk.sync_dir(&copy)?;
        disk.remove_all(&copy)?;
    }
    Ok(disk.sync_dir(dir)?)
}

fn columns(
    dir: &Path,
    id: PartId,
    layout: &Layout,
    open: impl Fn(&Path) -> Result<File>,
) -> Result<Vec<File>> {
    part::columns(id).iter().map(|&column| open(&column_path(dir, layout.tree, column))).collect()
}

/// The top's records lie where they did.
fn convert_top<'l>(layout: &'l Layout, size: u64, salt: Salt, file: &File) -> Result<TopImage<'l>> {
    let bytes = read_or_zeros(file, 0..file.len()? as usize)?;
    let mut image = TopImage::new(layout, salt);
    for record in layout::top_records(size) {
        let found = bytes.get(layout.locate(record).bytes).unwrap_or_default();
        if old::is_sound(layout.kind, record, found) {
            image.put(record, found);
        }
    }
    Ok(image)
}

/// One stripe's share of each file. Format 1 had all nodes below a tile's root among the leaves.
struct OldStripe<'a> {
    layout: &'a Layout,
    stripe: u64,
    /// By column.
    bytes: Vec<Vec<u8>>,
}

impl<'a> OldStripe<'a> {
    fn read(layout: &'a Layout, stripe: u64, files: &[File]) -> Result<Self> {
        let read = |(file, column)| {
            let len = STRIPE_TILES as usize * tile_bytes(layout.kind, column);
            let start = (stripe / layout.cut.stride()) as usize * len;
            read_or_zeros(file, start..start + len)
        };
        let bytes = files.iter().zip(Column::ALL).map(read).collect::<Result<_>>()?;
        Ok(Self { layout, stripe, bytes })
    }

    fn convert(&self, hasher: &TreeHasher, size: u64, salt: Salt) -> StripeImage<'a> {
        let kind = self.layout.kind;
        let mut image = StripeImage::new(self.layout, salt, self.stripe);
        let tiles = self.stripe * STRIPE_TILES..(self.stripe + 1) * STRIPE_TILES;
        tiles.filter(|&tile| self.is_short(tile)).for_each(|tile| image.shorten(tile));
        let zeros: Vec<_> = (0..=hasher.height()).map(|level| hasher.zero(level)).collect();
        let mut groups = Vec::new();
        for record in layout::stripe_records(kind, self.stripe, size) {
            match (record, self.find(record)) {
                (_, None) => {
                    image.put(record, |to| short::encode_padding(kind, record, &zeros, to))
                }
                (_, Some(found)) if !old::is_sound(kind, record, found) => {}
                (Record::Group(position), Some(found)) => groups.push((position, found)),
                (Record::Node(_), Some(found)) => image.put(record, |to| to.copy_from_slice(found)),
            }
        }
        let records = old::convert_groups(hasher, &groups);
        for ((position, _), bytes) in groups.iter().zip(records.chunks(record::group_bytes(kind))) {
            image.put(Record::Group(*position), |to| to.copy_from_slice(bytes));
        }
        image
    }

    fn is_short(&self, tile: u64) -> bool {
        let mark = xxhash_rust::xxh3::xxh3_64(&tile.to_le_bytes()) as u32 | 0x0101_0101;
        self.tile(tile, Column::Marks) == mark.to_le_bytes()
    }

    fn tile(&self, tile: u64, column: Column) -> &[u8] {
        let len = tile_bytes(self.layout.kind, column);
        &self.bytes[column as usize][(tile % STRIPE_TILES) as usize * len..][..len]
    }

    /// A record's old bytes, or `None` for the padding of a short tile.
    fn find(&self, record: Record) -> Option<&[u8]> {
        let (kind, at) = (self.layout.kind, record.subtree(self.layout.kind));
        let (tile, lowest) = (short::tile_of(kind, record), group_level(kind));
        let pair = |lowest: u8| (((at.position | 1) << (at.level - lowest)) - 1) as usize;
        let side = (at.position & 1) as usize * NODE_BYTES;
        let group_bytes = old::group_bytes(kind);
        let is_group = matches!(record, Record::Group(_));
        let (bytes, offset) = if at.level >= TILE_LEVEL {
            assert!(at.level < STRIPE_LEVEL, "{record:?} is not in a stripe");
            let slot = pair(TILE_LEVEL) % STRIPE_TILES as usize;
            (&self.bytes[Column::Nodes as usize][..], slot * PAIR_BYTES as usize + side)
        } else if self.is_short(tile) {
            let first = at.first_leaf() % short::TILE_LEAVES;
            if first >= short::kept_leaves(kind) {
                return None;
            }
            let in_row = (first >> at.level) as usize;
            let offset = match is_group {
                true => in_row * group_bytes,
                false => short_bytes_below(kind, at.level) + in_row * NODE_BYTES,
            };
            (self.tile(tile, Column::Short), offset)
        } else {
            let cell_bytes = group_bytes + PAIR_BYTES as usize;
            let cells = 1 << (TILE_LEVEL - lowest);
            let offset = match is_group {
                true => at.position as usize % cells * cell_bytes,
                false => pair(lowest) % cells * cell_bytes + group_bytes + side,
            };
            (self.tile(tile, Column::Leaves), offset)
        };
        Some(&bytes[offset..][..old::bytes(kind, record)])
    }
}

/// A tile's share of a column.
fn tile_bytes(kind: TreeKind, column: Column) -> usize {
    let groups = 1 << (TILE_LEVEL - group_level(kind));
    let pair_bytes = PAIR_BYTES as usize;
    match column {
        Column::Leaves => groups * (old::group_bytes(kind) + pair_bytes) - pair_bytes,
        Column::Nodes => pair_bytes,
        Column::Short => short_bytes_below(kind, TILE_LEVEL),
        Column::Marks => short::MARK_BYTES,
    }
}

/// What a short tile keeps below this level: its groups, and then its nodes from the bottom.
fn short_bytes_below(kind: TreeKind, level: u8) -> usize {
    let row = |level: u8| short::kept_leaves(kind).div_ceil(1_u64 << level) as usize;
    let nodes: usize = (group_level(kind)..level).map(row).sum();
    row(group_level(kind)) * old::group_bytes(kind) + nodes * NODE_BYTES
}

fn read_or_zeros(file: &File, range: Range<usize>) -> Result<Vec<u8>> {
    let mut bytes = vec![0; range.len()];
    let held = (file.len()? as usize).saturating_sub(range.start).min(range.len());
    file.read_at(&mut bytes[..held], range.start as u64)?;
    Ok(bytes)
}
