//! Steps as the bytes that the log has, which are cut and joined without decoding an item.

use bytes::{Buf, BufMut, Bytes};
use forkwood_trees::{Code, Error, Field, Genesis, Item, Result, TreeKind};

/// For each tree, the runs that [`forkwood_witness::steps`] reads. The same steps always make the
/// same runs: only the first may lack items, and only the last padding.
pub(crate) struct Runs(pub Vec<TreeRuns>);

#[derive(Default)]
pub(crate) struct TreeRuns(Vec<Run>);

struct Run {
    items: Vec<u8>,
    padding: u32,
}

impl TreeRuns {
    pub fn push(&mut self, kind: TreeKind, item: Item) {
        self.put_items(item.key.as_bytes());
        if kind == TreeKind::IndexedMap {
            self.put_items(item.value.as_bytes());
        }
    }

    pub fn pad(&mut self, padding: u32) {
        match self.0.last_mut() {
            Some(last) => last.padding += padding,
            None if padding > 0 => self.0.push(Run { items: Vec::new(), padding }),
            None => {}
        }
    }

    fn put_items(&mut self, items: &[u8]) {
        match self.0.last_mut() {
            Some(last) if last.padding == 0 => last.items.extend_from_slice(items),
            _ if items.is_empty() => {}
            _ => self.0.push(Run { items: items.to_vec(), padding: 0 }),
        }
    }

    /// Appends the runs at the front of `bytes`, and takes them off.
    fn take_from(&mut self, kind: TreeKind, bytes: &mut &[u8]) -> Option<()> {
        take_runs(kind, bytes, |items, padding| {
            self.put_items(items);
            self.pad(padding);
        })
    }
}

/// Takes one tree's runs off the front of `bytes`, and shows each one's items and padding.
fn take_runs(kind: TreeKind, bytes: &mut &[u8], mut each: impl FnMut(&[u8], u32)) -> Option<()> {
    for _ in 0..bytes.try_get_u32_le().ok()? {
        let items = bytes.try_get_u32_le().ok()? as usize;
        each(bytes.split_off(..items * item_bytes(kind))?, bytes.try_get_u32_le().ok()?);
    }
    Some(())
}

/// Each tree's part of some encoded steps, unless they are cut short.
pub(crate) fn steps_by_tree<'a>(genesis: &Genesis, mut bytes: &'a [u8]) -> Option<Vec<&'a [u8]>> {
    let take_tree = |kind| {
        let start = bytes;
        take_runs(kind, &mut bytes, |_, _| ())?;
        Some(&start[..start.len() - bytes.len()])
    };
    genesis.trees.iter().map(|spec| spec.kind).map(take_tree).collect()
}

impl Runs {
    /// The steps of all `parts`, each of which is encoded, one after another.
    pub fn join(genesis: &Genesis, parts: &[Bytes]) -> Result<Self> {
        let mut trees = Vec::from_iter(genesis.trees.iter().map(|_| TreeRuns::default()));
        for mut part in parts.iter().map(|part| &part[..]) {
            for (runs, spec) in trees.iter_mut().zip(&genesis.trees) {
                runs.take_from(spec.kind, &mut part).ok_or_else(cut_short)?;
            }
        }
        Ok(Self(trees))
    }

    /// Appends them to `bytes`.
    pub fn encode(&self, genesis: &Genesis, mut bytes: Vec<u8>) -> Bytes {
        let runs = self.0.iter().flat_map(|tree| &tree.0);
        bytes.reserve(4 * self.0.len() + runs.map(|run| 8 + run.items.len()).sum::<usize>());
        for (TreeRuns(runs), spec) in self.0.iter().zip(&genesis.trees) {
            bytes.put_u32_le(runs.len() as u32);
            for run in runs {
                bytes.put_u32_le((run.items.len() / item_bytes(spec.kind)) as u32);
                bytes.put_slice(&run.items);
                bytes.put_u32_le(run.padding);
            }
        }
        bytes.into()
    }
}

fn item_bytes(kind: TreeKind) -> usize {
    size_of::<Field>() * if kind == TreeKind::IndexedMap { 2 } else { 1 }
}

fn cut_short() -> Error {
    Code::Corrupt.because("a block's steps are cut short")
}
