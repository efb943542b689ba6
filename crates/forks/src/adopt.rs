//! Turning a hashed view into the body of a layer, without hashing anything.

use crate::block::{Block, Groups};
use crate::digests::Digests;
use crate::drafts::Draft;
use crate::trail::{Change, Cursor, Overlay};
use crate::view::View;
use forkwood_sched as sched;
use forkwood_state::layer::digest::LayerDigest;
use forkwood_state::layer::frame::{Frame, Part, Records};
use forkwood_state::layer::levels;
use forkwood_state::layer::write::{TreeBody, TreePlan};
use forkwood_state::record::{encode_group, group_bytes, group_leaves, group_level};
use forkwood_trees::{Error, Field, Leaf, Result, TreeKind, TreeState};
use futures::channel::mpsc;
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
            Ok::<_, Error>(TreeChange::new(block, cursor, *state, old).await.body(None).await)
        };
        let bodies = try_join_all(self.cursors.iter().zip(states).map(body)).await;
        Ok(Draft::new(bodies?).await)
    }
}

/// Takes a tree's records to its staged file while the rest of it is being made.
#[derive(Clone)]
pub(crate) struct Written(pub mpsc::UnboundedSender<Records>);

impl Written {
    pub fn add(&self, part: &Part) {
        let _it_may_not_be_staged = self.0.unbounded_send(part.records.clone());
    }
}

/// What a hashed cursor has changed in its tree, from which any part of the layer can be made.
pub(crate) struct TreeChange {
    kind: TreeKind,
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
                    || old.leaf(kind, it.index) != it.leaf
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

    /// The portable records of the frame's groups in `span`.
    fn groups(&self, span: Range<usize>) -> Vec<u8> {
        let (kind, positions) = (self.kind, &self.frame.positions()[span]);
        let (level, width) = (group_level(kind), group_leaves(kind));
        let mut records = vec![0; positions.len() * group_bytes(kind)];
        let (mut leaves, mut hashes) = (vec![Leaf::EMPTY; width], vec![Field::ZERO; width]);
        let first = self.changes.partition_point(|it| it.index >> level < positions[0]);
        let mut changes = self.changes[first..].iter().zip(&self.hashes[first..]).peekable();
        for (&position, record) in positions.iter().zip(records.chunks_mut(group_bytes(kind))) {
            if position << level < self.old_size {
                let old = self.old.get(position, width).expect("touched groups were read");
                leaves.copy_from_slice(old.0);
                hashes.copy_from_slice(old.1);
            } else {
                leaves.fill(Leaf::EMPTY);
                hashes.fill(Field::ZERO);
            }
            while let Some((change, hash)) = changes.next_if(|it| it.0.index >> level <= position) {
                if change.index >> level == position {
                    let place = change.index as usize % width;
                    (leaves[place], hashes[place]) = (change.leaf, *hash);
                }
            }
            encode_group(kind, position, &leaves, &hashes, record);
        }
        records
    }

    fn part(&self, span: Range<usize>, written: Option<&Written>) -> Part {
        let rows = levels(self.kind, self.frame.positions()[span.clone()].to_vec(), self.size);
        let rows = self.hashed.as_ref().expect("a cursor with changes is hashed").rows(&rows);
        let part = self.frame.part(span.clone(), self.groups(span), rows.into_iter().flatten());
        written.inspect(|written| written.add(&part));
        part
    }

    /// The tree's part of the layer.
    pub async fn body(self: Arc<Self>, written: Option<Written>) -> TreeBody {
        let make = |span: Range<usize>| {
            let (change, written) = (self.clone(), written.clone());
            async move { Ok::<_, Infallible>(change.part(span, written.as_ref())) }
        };
        let Ok(parts) =
            sched::in_parallel(self.frame.spans(GROUPS_PER_JOB).map(make).collect()).await;
        self.join(parts).await
    }

    /// [`TreeChange::body`], and what a check of each claim must find if that is right. The claims
    /// start at these indices, and lead to `state`.
    pub async fn body_of_claims(
        self: Arc<Self>,
        starts: Vec<u64>,
        state: TreeState,
        written: Option<Written>,
    ) -> (TreeBody, Vec<Digests>) {
        let make = |(start, end): (u64, u64)| {
            let (it, written) = (self.clone(), written.clone());
            async move {
                let level = group_level(it.kind);
                let place = |index| it.changes.partition_point(|change| change.index < index);
                let leaves =
                    it.changes[place(start)..place(end)].iter().map(|it| (it.index, it.leaf));
                let old = leaves.clone().take_while(|(index, _)| *index < it.old_size);
                let old =
                    Digests::of_old(old.map(|(index, _)| (index, it.old.leaf(it.kind, index))));
                let place =
                    |index: u64| it.frame.positions().partition_point(|&at| at < index >> level);
                let span = Some(place(start)..place(end)).filter(|span| !span.is_empty());
                let part = span.map(|span| it.part(span, written.as_ref()));
                let records = part.as_ref().map_or(0, |part| part.digest);
                Ok::<_, Infallible>((
                    part,
                    Digests { old, new: Digests::of_new(leaves, state), records },
                ))
            }
        };
        // Together they cover the tree, whatever the claims say.
        let ends = starts.iter().copied().skip(1).chain([u64::MAX]).take(starts.len());
        let spans = [0].into_iter().chain(ends).tuple_windows();
        let Ok(made) = sched::in_parallel(spans.map(make).collect()).await;
        let (parts, digests): (Vec<_>, _) = made.into_iter().unzip();
        (self.join(parts.into_iter().flatten().collect()).await, digests)
    }

    async fn join(self: Arc<Self>, parts: Vec<Part>) -> TreeBody {
        sched::run_by_cost(self.changes.len(), move || {
            let mut body = self.frame.join(parts).expect("the parts have all the groups");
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
