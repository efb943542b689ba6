//! Turning a hashed view into the body of a layer, without hashing anything.

use crate::block::{Block, Groups};
use crate::drafts::Draft;
use crate::trail::{Change, Cursor, Overlay};
use crate::view::View;
use forkwood_sched as sched;
use forkwood_state::layer::digest::LayerDigest;
use forkwood_state::layer::write::{TreeBody, TreePlan};
use forkwood_state::layer::{frame::Frame, levels};
use forkwood_state::record::{encode_group, group_bytes, group_leaves, group_level};
use forkwood_trees::{Error, Field, Leaf, Result, TreeKind, TreeState};
use futures::future::try_join_all;
use itertools::Itertools;
use std::convert::Infallible;
use std::iter::repeat_n;
use std::ops::Range;
use std::sync::Arc;

const GROUPS_PER_JOB: usize = 512;

impl View {
    /// Moves the cursors to where local forks have reached `states`. Returns whether all did.
    ///
    /// They then have the hashes for a layer. Their steps are anybody's, and must never be shown.
    pub fn find_content(&mut self, states: &[TreeState]) -> bool {
        let block = &self.block;
        self.cursors.iter_mut().zip(states).all(|(cursor, &state)| {
            let tree = cursor.tree;
            state == block.header.trees[tree.at()]
                || block.trails[tree.at()].with_state(tree, state).map(|at| *cursor = at).is_some()
        })
    }

    /// The layer of a view that is hashed and has these `states`. What this server reads for it
    /// counts only if it gives the digest that the block's origin `proved`, or is proved here.
    pub async fn adopt(self, states: &[TreeState], proved: Option<LayerDigest>) -> Result<Draft> {
        let Some(proved) = proved else { return self.prove(states).await };
        let draft = self.draft(states).await?;
        if draft.digest == proved { Ok(draft) } else { self.prove(states).await }
    }

    /// The same layer, on the word of this server's disk alone.
    pub async fn draft(&self, states: &[TreeState]) -> Result<Draft> {
        let block = &self.block;
        let body = async |(cursor, state): (&Cursor, &TreeState)| {
            let old = block.read_groups(cursor.tree, cursor.touched_groups(block).await).await?;
            Ok::<_, Error>(TreeChange::new(block, cursor, *state, old).await.body().await)
        };
        let bodies = try_join_all(self.cursors.iter().zip(states).map(body)).await;
        Ok(Draft::new(bodies?).await)
    }
}

/// What a hashed cursor has changed in its tree, from which any part of the layer can be made.
pub(crate) struct TreeChange {
    pub kind: TreeKind,
    old_size: u64,
    size: u64,
    /// `None` if nothing has changed.
    hashed: Option<Overlay>,
    /// The groups that it touched, as they are in the block.
    old: Arc<Groups>,
    /// The last change to each leaf, by index, and the hashes of those leaves.
    changes: Vec<Change>,
    hashes: Vec<Field>,
    pub frame: Frame,
}

impl TreeChange {
    /// `cursor` leads to `state`. `old` has the groups that it touched, as they are in `block`.
    pub async fn new(
        block: &Block,
        cursor: &Cursor,
        state: TreeState,
        old: Arc<Groups>,
    ) -> Arc<Self> {
        let (kind, old_size) = (block.hasher(cursor.tree).kind(), block.size(cursor.tree));
        assert_eq!(cursor.size, state.size, "a layer is built from a cursor with its state");
        let changes = cursor.net_changes(0).await;
        let hashed = cursor.overlay().map(Overlay::copy);
        sched::run_by_cost(changes.len(), move || {
            let hashes = hashed.as_ref().map(|it| it.leaf_hashes(&changes)).unwrap_or_default();
            // Leaving out the groups that were written back as they were makes a layer depend on the
            // state alone, and not on the way to it.
            let differs = |it: &&Change| {
                it.index >= old_size
                    || kind != TreeKind::IndexedMap
                    || old_leaf(&old, kind, it.index) != it.leaf
            };
            let groups = changes.iter().filter(differs).map(|it| it.index >> group_level(kind));
            let frame = Frame::new(kind, old_size, state, groups.dedup().collect());
            Arc::new(Self { kind, old_size, size: state.size, hashed, old, changes, hashes, frame })
        })
        .await
    }

    /// How many leaves it adds that are not padding.
    pub fn key_count(&self) -> usize {
        let old = self.changes.partition_point(|it| it.index < self.old_size);
        self.changes[old..].iter().filter(|it| !it.leaf.is_empty()).count()
    }

    pub fn plan(&self) -> TreePlan {
        self.frame.plan(self.key_count())
    }

    /// The block's leaves that it changes, as they were.
    pub fn old_leaves(&self) -> impl Iterator<Item = (u64, Leaf)> {
        let indices = self.changes.iter().map(|it| it.index).take_while(|&it| it < self.old_size);
        indices.map(|index| (index, old_leaf(&self.old, self.kind, index)))
    }

    /// The portable records of the frame's groups in `span`, and for each a bit for every leaf that
    /// was written.
    pub fn groups(&self, span: Range<usize>) -> (Vec<u8>, Vec<u16>) {
        let (kind, positions) = (self.kind, &self.frame.positions()[span]);
        let (level, width) = (group_level(kind), group_leaves(kind));
        let mut records = vec![0; positions.len() * group_bytes(kind)];
        let (mut leaves, mut hashes) = (vec![Leaf::EMPTY; width], vec![Field::ZERO; width]);
        let first = self.changes.partition_point(|it| it.index >> level < positions[0]);
        let mut changes = self.changes[first..].iter().zip(&self.hashes[first..]).peekable();
        let fill = |(&position, record): (&u64, &mut [u8])| {
            if position << level < self.old_size {
                let old = self.old.get(position, width).expect("touched groups were read");
                leaves.copy_from_slice(old.0);
                hashes.copy_from_slice(old.1);
            } else {
                leaves.fill(Leaf::EMPTY);
                hashes.fill(Field::ZERO);
            }
            let mut written = 0;
            while let Some((change, hash)) = changes.next_if(|it| it.0.index >> level <= position) {
                if change.index >> level == position {
                    let place = change.index as usize % width;
                    (leaves[place], hashes[place]) = (change.leaf, *hash);
                    written |= 1 << place;
                }
            }
            encode_group(kind, position, &leaves, &hashes, record);
            written
        };
        let written =
            positions.iter().zip(records.chunks_mut(group_bytes(kind))).map(fill).collect();
        (records, written)
    }

    /// The hashes of [`Frame::nodes_of`] these groups.
    pub fn nodes(&self, span: Range<usize>) -> impl Iterator<Item = Field> {
        let rows = levels(self.kind, self.frame.positions()[span.clone()].to_vec(), self.size);
        let rows = self.hashed.as_ref().expect("a cursor with changes is hashed").rows(&rows);
        // A row's first node may be above an earlier group too.
        let own = |(row, own): (Vec<Field>, &[u64])| {
            let shared = row.len() - own.len();
            row.into_iter().skip(shared)
        };
        rows.into_iter().zip(self.frame.nodes_of(span)).flat_map(own)
    }

    /// The tree's part of the layer.
    pub async fn body(self: Arc<Self>) -> TreeBody {
        let make = |span: Range<usize>| {
            let change = self.clone();
            async move {
                let (groups, nodes) = (change.groups(span.clone()).0, change.nodes(span.clone()));
                Ok::<_, Infallible>(change.frame.part(span, groups, nodes))
            }
        };
        let Ok(parts) =
            sched::in_parallel(self.frame.spans(GROUPS_PER_JOB).map(make).collect()).await;
        sched::run_by_cost(self.changes.len(), move || {
            let mut body = self.frame.join(parts);
            if self.kind == TreeKind::IndexedMap {
                let width = group_leaves(self.kind);
                for &position in self.frame.positions() {
                    let is_old = position * (width as u64) < self.old_size;
                    match self.old.get(position, width).filter(|_| is_old) {
                        Some((_, hashes)) => body.old_hashes.extend_from_slice(hashes),
                        None => body.old_hashes.extend(repeat_n(Field::ZERO, width)),
                    }
                }
            }
            body
        })
        .await
    }
}

fn old_leaf(old: &Groups, kind: TreeKind, index: u64) -> Leaf {
    let width = group_leaves(kind);
    let (leaves, _) = old.get(index / width as u64, width).expect("touched groups were read");
    leaves[index as usize % width]
}
