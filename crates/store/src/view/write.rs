//! Turning writes into steps, and a view's steps into the bytes that a proposal carries.

use super::View;
use crate::pace::{self, Pace};
use crate::trail::Change;
use bytes::{Buf, BufMut, Bytes};
use forkwood_trees::{Code, Field, Genesis, Item, Result, TreeId, TreeKind, TreeSpec, Write};
use futures::future::try_join_all;
use std::borrow::Cow;

pub const MAX_WRITE_ITEMS: usize = 1 << 22;
/// In one tree of one fork. It keeps a layer's ordinals within 32 bits.
pub(crate) const MAX_CHANGES: u32 = 1 << 25;
const ITEMS_A_STEP: usize = 16_384;

impl View {
    /// After an error the view is part of the way, and must be thrown away.
    pub async fn write(&mut self, write: &Write) -> Result<()> {
        if write.item_count() > MAX_WRITE_ITEMS {
            let message = format!("a write holds at most {MAX_WRITE_ITEMS} items");
            return Err(Code::InvalidArgument.because(message));
        }
        let mut steps = vec![Cow::Borrowed(&[][..]); self.cursors.len()];
        let mut pace = Pace::new();
        for (tree, items) in &write.trees {
            let spec = self.spec(*tree)?;
            let mut skips = false;
            for items in items.chunks(ITEMS_A_STEP) {
                pace.breathe().await;
                check_items(spec, items)?;
                // A map follows the sequential rule, and the other trees keep their padding.
                skips |= spec.kind == TreeKind::IndexedMap && items.contains(&Item::EMPTY);
            }
            let steps = &mut steps[tree.at()];
            if steps.is_empty() && !skips {
                *steps = Cow::Borrowed(items);
            } else {
                steps.to_mut().extend(items.iter().filter(|item| !(skips && item.is_empty())));
            }
        }
        self.take_steps(&steps).await
    }

    /// One list for each tree. After an error the view must be thrown away.
    pub async fn take_steps(&mut self, steps: &[impl AsRef<[Item]> + Sync]) -> Result<()> {
        let mut extending = Vec::with_capacity(steps.len());
        for (cursor, steps) in self.cursors.iter_mut().zip(steps) {
            if !steps.as_ref().is_empty() {
                extending.push(cursor.extend(&self.block, steps.as_ref()));
            }
        }
        let extended = try_join_all(extending).await.map(drop);
        self.block.if_still_valid(extended)
    }

    /// For each tree a count, then each step's key, and in a map its value.
    pub async fn encode_steps(&self) -> Bytes {
        let mut trees = Vec::new();
        for cursor in &self.cursors {
            trees.push((self.block.hasher(cursor.tree).kind(), cursor.changes(0).await));
        }
        let changes = trees.iter().map(|(_, changes)| changes.len()).sum();
        pace::sized(changes, move || {
            let mut bytes = Vec::with_capacity(changes * 32);
            for (kind, changes) in trees {
                bytes.put_u32_le(changes.iter().filter_map(Change::step).count() as u32);
                for step in changes.iter().filter_map(Change::step) {
                    bytes.put_slice(step.key.as_bytes());
                    if kind == TreeKind::IndexedMap {
                        bytes.put_slice(step.value.as_bytes());
                    }
                }
            }
            bytes.into()
        })
        .await
    }

    pub(super) async fn take_steps_in(&mut self, tree: TreeId, steps: &[Item]) -> Result<()> {
        self.cursors[tree.at()].extend(&self.block, steps).await
    }
}

pub(super) fn check_items(spec: &TreeSpec, items: &[Item]) -> Result<()> {
    if spec.kind == TreeKind::IndexedMap || items.iter().all(|item| item.value.is_zero()) {
        return Ok(());
    }
    Err(Code::InvalidArgument.because(format!("the items of {} have no values", spec.name)))
}

pub(crate) fn decode_steps(genesis: &Genesis, mut bytes: &[u8]) -> Result<Vec<Vec<Item>>> {
    let cut_short = |_| Code::Corrupt.because("a proposal's steps are cut short");
    let field = |bytes: &mut &[u8]| {
        let mut field = [0; 32];
        bytes.try_copy_to_slice(&mut field).map_err(cut_short)?;
        Field::from_bytes(field)
    };
    let mut trees = Vec::new();
    for spec in &genesis.trees {
        let has_values = spec.kind == TreeKind::IndexedMap;
        let steps = (0..bytes.try_get_u32_le().map_err(cut_short)?).map(|_| {
            let key = field(&mut bytes)?;
            Ok(Item { key, value: if has_values { field(&mut bytes)? } else { Field::ZERO } })
        });
        trees.push(steps.collect::<Result<_>>()?);
    }
    Ok(trees)
}
