//! Merging the bodies of consecutive layers into that of one, without hashing or reading a block.
//!
//! The result is byte for byte what one fork with all their writes would have made.

use super::Layer;
use super::write::TreeBody;
use crate::record::{Group, Masked, field, group_leaves, group_level};
use forkwood_trees::{Field, Result, TreeId, TreeKind};
use itertools::Itertools;

/// The only tree of a [`Piece`]'s layer.
const TREE: TreeId = TreeId(0);

/// One of the bodies to merge, as a layer that can be read.
struct Piece<'a> {
    layer: Layer,
    old_hashes: &'a [Field],
}

/// A group as one of the layers left it.
struct Written<'a> {
    position: u64,
    record: Masked<'a>,
    /// The hashes that its leaves had before that layer, if they are known.
    old_hashes: Option<&'a [Field]>,
}

impl TreeBody {
    /// The old groups that may have been written back, of which `bodies` cannot tell: a body that
    /// came from a peer has no old hashes.
    pub fn groups_in_doubt(bodies: &[&Self]) -> Vec<u64> {
        let (kind, old_size) = (bodies[0].counts.kind, bodies[0].counts.parent_size);
        if kind != TreeKind::IndexedMap {
            return Vec::new();
        }
        let writes = bodies.iter().flat_map(|body| {
            let old = body.positions.iter().filter(|&&it| it << group_level(kind) < old_size);
            old.map(|&position| (position, body.old_hashes.is_empty()))
        });
        let writes = Vec::from_iter(writes.sorted_by_key(|(position, _)| *position));
        let in_doubt = writes.chunk_by(|a, b| a.0 == b.0).filter(|it| it.len() > 1 && it[0].1);
        in_doubt.map(|same| same[0].0).collect()
    }

    /// Each of `bodies` starts from the state that the one before it ends in. `old_hashes` gives
    /// those of the [groups in doubt](Self::groups_in_doubt). One that it lacks is kept, and the
    /// result is then only a guess. It blocks.
    pub fn merge<'a>(
        bodies: &[&Self],
        old_hashes: impl Fn(u64) -> Option<&'a [Field]>,
    ) -> Result<Self> {
        let (first, last) = bodies.first().zip(bodies.last()).expect("there is a body to merge");
        let (kind, old_size, state) =
            (first.counts.kind, first.transition().0, last.transition().1);
        let mut neighbours = bodies.iter().map(|body| body.transition()).tuple_windows();
        assert!(neighbours.all(|((_, end), (start, _))| end.size == start), "the bodies adjoin");
        let pieces: Vec<_> = bodies.iter().map(|body| Piece::of(body)).try_collect()?;

        let (positions, groups) = net_groups(kind, &pieces, old_size, state.size, old_hashes)?;
        let nodes = pieces.iter().flat_map(|piece| piece.layer.nodes(TREE));
        let nodes: Vec<_> = nodes.try_collect()?;
        let newest_hashes = |rows: &[Vec<u64>]| {
            let mut hashes = Vec::from_iter(rows.iter().map(|row| vec![None; row.len()]));
            for (at, record) in nodes {
                let row = usize::from(at.level - group_level(kind));
                if let Ok(place) = rows[row].binary_search(&at.position) {
                    hashes[row][place] = Some(field(record.bytes));
                }
            }
            let whole =
                |row: Vec<_>| Option::from_iter(row).expect("a layer has each changed node");
            hashes.into_iter().map(whole).collect()
        };
        let keys = pieces.iter().map(|piece| piece.layer.keys(TREE)).flatten_ok().try_collect()?;
        Ok(Self::new(kind, old_size, state, positions, vec![groups.into()], newest_hashes, keys))
    }
}

impl<'a> Piece<'a> {
    fn of(body: &'a TreeBody) -> Result<Self> {
        Ok(Self { layer: body.to_layer()?, old_hashes: &body.old_hashes })
    }

    fn groups(&self, kind: TreeKind) -> impl Iterator<Item = Result<Written<'_>>> {
        let mut old_hashes = self.old_hashes.chunks(group_leaves(kind));
        self.layer.groups(TREE).map_ok(move |(position, record)| Written {
            position,
            record,
            old_hashes: old_hashes.next(),
        })
    }
}

/// The positions and portable records of the groups that the pieces change in all.
fn net_groups<'a>(
    kind: TreeKind,
    pieces: &[Piece],
    old_size: u64,
    size: u64,
    old_hashes: impl Fn(u64) -> Option<&'a [Field]>,
) -> Result<(Vec<u64>, Vec<u8>)> {
    let mut written: Vec<_> = pieces.iter().flat_map(|piece| piece.groups(kind)).try_collect()?;
    // The sort is stable, so each group's records stay oldest first.
    written.sort_by_key(|group| group.position);
    let first_new = (size > old_size).then_some(old_size >> group_level(kind));
    let (mut positions, mut records) = (Vec::new(), Vec::new());
    for same in written.chunk_by(|a, b| a.position == b.position) {
        let Written { position, record, .. } = same[same.len() - 1];
        let group = record.group(kind, position)?;
        let is_unchanged = match position << group_level(kind) < old_size {
            true => same[0]
                .old_hashes
                .or_else(|| old_hashes(position))
                .is_some_and(|old| has_hashes(&group, old)),
            false => (0..group_leaves(kind) as u64).all(|offset| group.leaf(offset).is_empty()),
        };
        if !is_unchanged || Some(position) == first_new {
            positions.push(position);
            records.extend(record.to_portable());
        }
    }
    Ok((positions, records))
}

fn has_hashes(group: &Group, hashes: &[Field]) -> bool {
    hashes.iter().zip(0..).all(|(hash, offset)| group.leaf_hash(offset) == *hash)
}
