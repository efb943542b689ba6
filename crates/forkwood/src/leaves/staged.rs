//! One tree's CSV file, checked, linked and in a form that the bulk loader can read in any order.

use super::{columns, rows::for_each_row};
use anyhow::{Context, Result, bail, ensure};
use forkwood_disk::{Disk, Map};
use forkwood_trees::{Field, Leaf, LeafIndex, TreeSpec};
use indicatif::ProgressBar;
use rayon::prelude::*;
use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::Path;

pub struct StagedTree {
    /// 32 bytes a cell, row after row.
    cells: Map,
    row_cells: usize,
    /// In an indexed tree, each leaf's `next_index`.
    next: Vec<u64>,
}

impl StagedTree {
    /// `scratch` is a file to create, which is about half the size of `csv`.
    pub fn read(
        spec: &TreeSpec,
        csv: &Path,
        (disk, scratch): (&Disk, &Path),
        bar: &ProgressBar,
    ) -> Result<Self> {
        let in_csv = || csv.display().to_string();
        let in_scratch = || format!("cannot write {}", scratch.display());
        let mut out = BufWriter::with_capacity(
            1 << 20,
            disk.create_temporary(scratch).with_context(in_scratch)?,
        );
        // A full disk is no fault of the line that was being read.
        let mut written = Ok(());
        let converted = convert(spec, csv, bar, |field| {
            written = out.write_all(field.as_bytes());
            written.is_ok().then_some(()).context("the scratch file failed")
        });
        written.and_then(|()| out.flush()).with_context(in_scratch)?;
        converted.with_context(in_csv)?;
        Self::linked(spec, disk.open(scratch)?.map()?).with_context(in_csv)
    }

    fn linked(spec: &TreeSpec, cells: Map) -> Result<Self> {
        let mut tree = Self { cells, row_cells: columns(spec.kind).len(), next: Vec::new() };
        let (size, capacity) = (tree.size(), spec.capacity());
        ensure!(size <= capacity, "it has {size} leaves, but the tree holds at most {capacity}");
        if spec.kind.is_indexed() {
            tree.next = tree.links()?;
        }
        Ok(tree)
    }

    pub fn size(&self) -> u64 {
        (self.cells.len() / 32 / self.row_cells) as u64
    }

    pub fn leaf(&self, index: u64) -> Leaf {
        let next = self.next.get(index as usize).copied().unwrap_or(0);
        Leaf {
            key: self.key(index),
            value: self.value(index),
            next_key: if next == 0 { Field::ZERO } else { self.key(next) },
            next_index: LeafIndex(next),
        }
    }

    /// Takes 24 bytes of memory a leaf, since only keys that start alike are looked up to sort.
    fn links(&self) -> Result<Vec<u64>> {
        ensure!(self.size() > 0 && self.key(0).is_zero(), "leaf 0 must have the key 0x0");
        let listed = |&i: &u64| i == 0 || !self.key(i).is_zero() || !self.value(i).is_zero();
        let indices = (0..self.size()).into_par_iter().filter(listed);
        let mut order: Vec<(u64, u64)> = indices.map(|i| (self.key(i).word(0), i)).collect();
        ensure!(order.len() > 1, "an indexed tree needs a key besides 0x0");
        let compare = |a: &(u64, u64), b: &(u64, u64)| {
            a.0.cmp(&b.0).then_with(|| self.key(a.1).cmp(&self.key(b.1)))
        };
        order.par_sort_unstable_by(compare);
        let mut next = vec![0; self.size() as usize];
        for pair in order.windows(2) {
            let (low, high) = (pair[0].1, pair[1].1);
            if compare(&pair[0], &pair[1]).is_eq() {
                let (first, second) = (low.min(high), low.max(high));
                bail!("leaves {first} and {second} both have the key {}", self.key(low));
            }
            next[low as usize] = high;
        }
        Ok(next)
    }

    fn key(&self, index: u64) -> Field {
        self.cell(index as usize * self.row_cells)
    }

    fn value(&self, index: u64) -> Field {
        if self.row_cells == 2 { self.cell(index as usize * 2 + 1) } else { Field::ZERO }
    }

    fn cell(&self, at: usize) -> Field {
        Field::new(self.cells.as_chunks().0[at])
    }
}

/// Gives `put` the cells of every leaf, in order.
fn convert(
    spec: &TreeSpec,
    csv: &Path,
    bar: &ProgressBar,
    mut put: impl FnMut(Field) -> Result<()>,
) -> Result<()> {
    let file = BufReader::with_capacity(1 << 20, bar.wrap_read(File::open(csv)?));
    let wanted = columns(spec.kind);
    let mut header = None::<Header>;
    let mut leaves = 0u64;
    for_each_row(file, |cells| {
        let Some(header) = &header else {
            header = Some(Header::new(cells, wanted)?);
            return Ok(());
        };
        let (count, width) = (cells.len(), header.width);
        ensure!(count == width, "it has {count} cells, but the header has {width}");
        if let Some(index) = header.index.map(|place| cells[place]) {
            let is_in_order = index.parse() == Ok(leaves);
            ensure!(is_in_order, "index: this row is leaf {leaves}, not {index:.80?}");
        }
        for (column, &place) in wanted.iter().zip(&header.wanted) {
            let parsed = cells[place].parse::<Field>();
            match parsed.and_then(|field| spec.hash.check([&field]).map(|()| field)) {
                Ok(field) => put(field)?,
                Err(error) => bail!("{column}: {}", error.message),
            }
        }
        leaves += 1;
        Ok(())
    })?;
    header
        .map(drop)
        .with_context(|| format!("line 1: the header `{}` is missing", wanted.join(",")))
}

/// Where the columns are. Those with other names are remarks.
struct Header {
    width: usize,
    wanted: Vec<usize>,
    /// Leaves take their indices from their order, which such a column must confirm.
    index: Option<usize>,
}

impl Header {
    fn new(cells: &[&str], wanted: &[&str]) -> Result<Self> {
        let place = |name: &str| {
            let mut places = (0..cells.len()).filter(|&at| cells[at].eq_ignore_ascii_case(name));
            let first = places.next();
            ensure!(places.next().is_none(), "two columns are named `{name}`");
            Ok(first)
        };
        let (expected, found) = (wanted.join(","), cells.join(","));
        let mut places = Vec::new();
        for name in wanted {
            places.push(place(name)?.with_context(|| {
                format!(
                    "the header must be `{expected}`, but is `{found:.80}`; \
                     cells are separated by commas"
                )
            })?);
        }
        for name in ["key", "value"].into_iter().filter(|name| !wanted.contains(name)) {
            ensure!(place(name)?.is_none(), "this tree's leaves have a {expected} and no {name}");
        }
        Ok(Self { width: cells.len(), wanted: places, index: place("index")? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_not_blamed_on_the_file_that_is_read() {
        let dir = tempfile::tempdir().unwrap();
        let csv = dir.path().join("notes.csv");
        let genesis = forkwood_trees::Genesis::default();
        // The second is longer than the buffer, so it fails in the middle of a row.
        for rows in [1, 40_000] {
            std::fs::write(&csv, format!("value\n{}", "0x1\n".repeat(rows))).unwrap();
            let full = Path::new("/dev/full");
            let read = StagedTree::read(
                &genesis.trees[0],
                &csv,
                (&Disk::default(), full),
                &ProgressBar::hidden(),
            );
            let error = format!("{:#}", read.err().unwrap());
            assert!(error.starts_with("cannot write /dev/full: No space left"), "{error}");
        }
    }
}
