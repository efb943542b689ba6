//! Converts one layer. It has the same lists as now, with older groups and no masks.

use super::record as old;
use crate::base::Record;
use crate::layer::write::{self, TreeBody};
use crate::layer::{KEY_BYTES, links, open_head};
use crate::record::{self, CHECKSUM_BYTES, NODE_BYTES, NodeAt, damaged, group_level};
use bytes::Bytes;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Genesis, LeafIndex, Result, TreeHasher, TreeKind, TreeState};
use serde::Deserialize;
use std::path::Path;

#[derive(Deserialize)]
struct OldHead {
    number: BlockNumber,
    parent: BlockNumber,
    trees: Vec<OldCounts>,
}

#[derive(Deserialize)]
struct OldCounts {
    kind: TreeKind,
    state: TreeState,
    parent_size: u64,
    groups: u32,
    nodes: u32,
    keys: u32,
}

/// Writes and syncs the file `to`. Any damage is `Corrupt`.
pub fn convert(disk: &Disk, from: &Path, to: &Path, genesis: &Genesis) -> Result<()> {
    let file = disk.read(from)?;
    let (version, head, head_end) = open_head(&file)?;
    let head = postcard::from_bytes::<OldHead>(head).ok().filter(|head| {
        version == 1
            && head
                .trees
                .iter()
                .map(|tree| tree.kind)
                .eq(genesis.trees.iter().map(|tree| tree.kind))
    });
    let head = head.ok_or_else(|| damaged("a layer's head".into()))?;
    let mut rest = &file[head_end..];
    let bodies = head.trees.iter().zip(&genesis.trees);
    let bodies =
        bodies.map(|(counts, spec)| convert_tree(counts, &TreeHasher::new(spec), &mut rest));
    let mut pieces = write::body_of(head.number, head.parent, &bodies.collect::<Result<Vec<_>>>()?);
    for ((tree, _), counts) in genesis.iter().zip(&head.trees) {
        let mut converted = Vec::new();
        for ordinal in counts.groups..=counts.nodes {
            let body = take_sealed(&mut rest, links::RECORD_BYTES, ordinal.into())?;
            let start = converted.len();
            converted.extend_from_slice(body);
            write::push_checksum(&mut converted, start, links::salt(head.number, tree, ordinal));
        }
        pieces.push(converted.into());
    }
    let file = disk.create(to)?;
    file.write_at(&pieces.concat(), 0)?;
    Ok(file.sync()?)
}

fn convert_tree(counts: &OldCounts, hasher: &TreeHasher, rest: &mut &[u8]) -> Result<TreeBody> {
    let OldCounts { kind, state, parent_size, .. } = *counts;
    let list = take_sealed(rest, counts.groups as usize * 8 + CHECKSUM_BYTES, 0)?;
    let positions: Vec<u64> = list.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
    let mut groups = Vec::new();
    for &position in &positions {
        let bytes = take(rest, old::group_bytes(kind))?;
        if !old::is_sound(kind, Record::Group(position), bytes) {
            return Err(damaged(format!("leaf group {position}")));
        }
        groups.push((position, bytes));
    }
    let groups = vec![Bytes::from(old::convert_groups(hasher, &groups))];

    let mut hashes = Vec::new();
    for (row, level) in
        crate::layer::levels(kind, positions.clone(), state.size).iter().zip(group_level(kind)..)
    {
        let node =
            |&position| record::decode_node(NodeAt { level, position }, take(rest, NODE_BYTES)?);
        hashes.push(row.iter().map(node).collect::<Result<Vec<_>>>()?);
    }
    let mut keys = Vec::new();
    for ordinal in 0..counts.keys {
        let body = take_sealed(rest, KEY_BYTES, ordinal.into())?;
        let index = body.last_chunk().expect("a key record ends with its index");
        keys.push((record::field(body), LeafIndex(u64::from_le_bytes(*index))));
    }
    Ok(TreeBody::new(kind, parent_size, state, positions, groups, |_| hashes, keys))
}

fn take<'a>(rest: &mut &'a [u8], bytes: usize) -> Result<&'a [u8]> {
    rest.split_off(..bytes).ok_or_else(|| damaged("the length of a layer".into()))
}

fn take_sealed<'a>(rest: &mut &'a [u8], bytes: usize, salt: u64) -> Result<&'a [u8]> {
    record::open(take(rest, bytes)?, salt).ok_or_else(|| damaged("a list in a layer".into()))
}
