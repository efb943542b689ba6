//! Hashing every version of a tree's nodes that some moment of a request observes.
//!
//! Each edit of a leaf gives all its ancestors a new version. Within a level those do not depend on
//! each other, so a level is one batch however many moments there are.

use forkwood_sched::TimeSlice;
use forkwood_state::record::NodeAt;
use forkwood_trees::Field;
use itertools::Itertools;

const EVENTS_PER_STEP: usize = 2048;

/// A moment of a request: even while leaves are edited, and odd while they are observed. Edits of
/// one time share versions.
pub(super) type Time = u32;

/// An edit or an observation of a leaf, on its way up the tree.
#[derive(Clone, Copy)]
pub(super) struct Event {
    /// The position of the leaf's ancestor at the level that the event has reached.
    pub position: u64,
    pub time: Time,
    /// For an edit, its place among the level's hashes. Otherwise the number of its path.
    pub place: u32,
}

impl Event {
    #[inline]
    pub fn is_edit(&self) -> bool {
        self.time.is_multiple_of(2)
    }
}

/// One level of the tree through a request.
pub(super) struct Level {
    pub level: u8,
    /// By position, and then by time.
    pub events: Vec<Event>,
    pub hashes: Vec<Field>,
}

/// The last version of each edited node with its sibling: by level, and then by their parent.
#[derive(Default)]
pub(super) struct LastVersions(Vec<Vec<(u64, [Field; 2])>>);

impl Level {
    /// Puts this level's sibling in each of `paths`. Returns the parents' events, and the children
    /// of each of their versions. `old_siblings` has one hash for each position with events.
    pub async fn pair_up(
        &self,
        old_siblings: Vec<Field>,
        paths: &mut [Vec<Field>],
        last_versions: &mut LastVersions,
    ) -> (Vec<Event>, Vec<[Field; 2]>) {
        let mut above: Vec<Event> = Vec::with_capacity(self.events.len());
        let mut pairs = Vec::with_capacity(self.hashes.len());
        let mut last_pairs = Vec::with_capacity(old_siblings.len());
        let mut old_siblings = old_siblings.into_iter();
        let (mut time_slice, mut visited) = (TimeSlice::new(), 0_usize);
        for family in self.events.chunk_by(|a, b| a.position >> 1 == b.position >> 1) {
            let position = family[0].position >> 1;
            let (left, right) = family.split_at(family.partition_point(|it| it.position & 1 == 0));
            let mut pair = [Field::ZERO; 2];
            for (other_side, events) in [(1, left), (0, right)] {
                if !events.is_empty() {
                    pair[other_side] = old_siblings.next().expect("each position has a sibling");
                }
            }
            let mut edited_at = None;
            for event in left.iter().merge_by(right, |a, b| a.time <= b.time) {
                visited += 1;
                if visited.is_multiple_of(EVENTS_PER_STEP) {
                    time_slice.yield_if_due().await;
                }
                let side = (event.position & 1) as usize;
                if !event.is_edit() {
                    paths[event.place as usize][usize::from(self.level)] = pair[1 - side];
                    above.push(Event { position, ..*event });
                    continue;
                }
                pair[side] = self.hashes[event.place as usize];
                if edited_at.replace(event.time) == Some(event.time) {
                    pairs.pop();
                } else {
                    above.push(Event { position, time: event.time, place: pairs.len() as u32 });
                }
                pairs.push(pair);
            }
            if edited_at.is_some() {
                last_pairs.push((position, pair));
            }
        }
        last_versions.0.push(last_pairs);
        (above, pairs)
    }
}

impl LastVersions {
    /// Ends the levels with the one node that is above them all.
    pub fn crown(&mut self, top: Field) {
        self.0.push(vec![(0, [top, Field::ZERO])]);
    }

    /// An edited node and its sibling, the left one first.
    #[inline]
    pub fn pair(&self, at: NodeAt) -> [Field; 2] {
        let row = &self.0[usize::from(at.level)];
        let place = row.binary_search_by_key(&(at.position >> 1), |(parent, _)| *parent);
        row[place.expect("the node is above an edited leaf")].1
    }
}
