//! Sorting a request's reads into one look-up for each tree and kind, and running those together.

use crate::view::{View, tree::Tree};
use forkwood_sched::TimeSlice;
use forkwood_trees::{Answer, Field, Leaf, LeafIndex, LowLeaf, Result, TreeId};
use futures::future::{BoxFuture, FutureExt, TryFutureExt, try_join_all};
use smallvec::SmallVec;

pub(super) const VALUES_PER_STEP: usize = 128;

/// The reads of one kind in one tree, with the places of their answers.
struct LookUp<'a> {
    tree: TreeId,
    places: SmallVec<[Place; 4]>,
    questions: Questions<'a>,
}

#[derive(Clone, Copy)]
struct Place {
    at: usize,
    /// For a `find` that is answered from its key's low leaf, its first index.
    find_from: Option<LeafIndex>,
}

enum Questions<'a> {
    Leaves(SmallVec<[u64; 4]>),
    Paths(SmallVec<[u64; 4]>),
    LowLeaves(SmallVec<[Field; 4]>),
    /// One `find`.
    Find(&'a [Field], LeafIndex),
}

enum Found {
    Leaves(Vec<Option<Leaf>>),
    Paths(Vec<Vec<Field>>),
    LowLeaves(Vec<LowLeaf>),
    Find(Vec<Option<LeafIndex>>),
}

/// Reads gathered by tree and kind. Each method is given the place of the read's answer.
pub(super) struct Batch<'a>(Vec<LookUp<'a>>);

impl<'a> Batch<'a> {
    pub(crate) fn new() -> Self {
        Self(Vec::with_capacity(8))
    }

    pub(crate) fn leaf(&mut self, at: usize, tree: TreeId, index: LeafIndex) {
        let place = Place { at, find_from: None };
        if let Questions::Leaves(all) = self.add(place, tree, Questions::Leaves(SmallVec::new())) {
            all.push(index.0);
        }
    }

    pub(crate) fn path(&mut self, at: usize, tree: TreeId, index: LeafIndex) {
        let place = Place { at, find_from: None };
        if let Questions::Paths(all) = self.add(place, tree, Questions::Paths(SmallVec::new())) {
            all.push(index.0);
        }
    }

    /// With `find_from`, it is a `find` of one key in an indexed tree.
    pub(crate) fn low_leaf(
        &mut self,
        at: usize,
        tree: TreeId,
        key: Field,
        find_from: Option<LeafIndex>,
    ) {
        let none = Questions::LowLeaves(SmallVec::new());
        if let Questions::LowLeaves(all) = self.add(Place { at, find_from }, tree, none) {
            all.push(key);
        }
    }

    pub(crate) fn find(&mut self, at: usize, tree: TreeId, values: &'a [Field], from: LeafIndex) {
        let places = SmallVec::from_elem(Place { at, find_from: None }, 1);
        self.0.push(LookUp { tree, places, questions: Questions::Find(values, from) });
    }

    /// The look-ups run concurrently, so that their waits for a cold or remote base overlap. The
    /// trees with paths must be hashed.
    pub(crate) async fn answer(&self, view: &View, answers: &mut [Result<Answer>]) -> Result<()> {
        let found = try_join_all(self.0.iter().map(|its| its.start(view.tree(its.tree)))).await?;
        for (look_up, found) in self.0.iter().zip(found) {
            let places = look_up.places.iter();
            let mut put = |place: &Place, answer| answers[place.at] = Ok(answer);
            match found {
                Found::Leaves(all) => {
                    places.zip(all).for_each(|(at, it)| put(at, Answer::Leaf(it)))
                }
                Found::Paths(all) => places.zip(all).for_each(|(at, it)| put(at, Answer::Path(it))),
                Found::LowLeaves(all) => {
                    places.zip(all).for_each(|(at, it)| put(at, answer_from(it, at.find_from)))
                }
                Found::Find(all) => put(&look_up.places[0], Answer::Find(all)),
            }
        }
        Ok(())
    }

    /// Adds the place to the tree's look-up of this kind, which starts with `none` if it is new.
    fn add(&mut self, place: Place, tree: TreeId, none: Questions<'a>) -> &mut Questions<'a> {
        let kind = std::mem::discriminant(&none);
        let is_alike =
            |its: &LookUp<'a>| its.tree == tree && std::mem::discriminant(&its.questions) == kind;
        let at = self.0.iter().position(is_alike).unwrap_or_else(|| {
            self.0.push(LookUp { tree, places: SmallVec::new(), questions: none });
            self.0.len() - 1
        });
        self.0[at].places.push(place);
        &mut self.0[at].questions
    }
}

/// With `find_from`, the read is a `find` of the low leaf's key.
pub(super) fn answer_from(low: LowLeaf, find_from: Option<LeafIndex>) -> Answer {
    match find_from {
        Some(from) => Answer::Find(vec![(low.present && low.index >= from).then_some(low.index)]),
        None => Answer::LowLeaf(low),
    }
}

impl LookUp<'_> {
    /// Each kind has a future of several kilobytes, so only those that are needed are made.
    fn start<'v>(&'v self, tree: Tree<'v>) -> BoxFuture<'v, Result<Found>> {
        match &self.questions {
            Questions::Leaves(indices) => tree.leaves(indices).map_ok(Found::Leaves).boxed(),
            Questions::Paths(indices) => tree.paths(indices).map_ok(Found::Paths).boxed(),
            Questions::LowLeaves(keys) => tree.low_indices(keys).map_ok(Found::LowLeaves).boxed(),
            Questions::Find(values, from) => find(tree, values, *from).boxed(),
        }
    }
}

async fn find(tree: Tree<'_>, values: &[Field], from: LeafIndex) -> Result<Found> {
    let mut found = Vec::with_capacity(values.len());
    let mut time_slice = TimeSlice::new();
    for values in values.chunks(VALUES_PER_STEP) {
        time_slice.yield_if_due().await;
        found.extend(tree.find(values, from.0).await?.into_iter().map(|at| at.map(LeafIndex)));
    }
    Ok(Found::Find(found))
}
