//! The fetched groups of one stripe, and finding a record among their paths.
//!
//! In a large state a stripe has one. In a small one it has hundreds, so their order is kept apart,
//! in a few cache lines.

use crate::base::layout::STRIPE_LEVEL;
use crate::record::{NODE_BYTES, NodeAt, Record, group_bytes, group_level};
use forkwood_disk::Prefetch;
use forkwood_trees::{BlockNumber, TreeKind};
use smallvec::SmallVec;

const CACHE_LINE_BYTES: usize = 64;
const _: () = assert!(STRIPE_LEVEL as u32 <= u16::BITS, "a position's low bits tell it apart");

#[derive(Default)]
pub(super) struct Stripe {
    /// The low bits of each group's position, ascending, with its place in `groups`.
    order: SmallVec<[(u16, u16); 4]>,
    groups: SmallVec<[FetchedGroup; 1]>,
}

struct FetchedGroup {
    position: u64,
    folded: BlockNumber,
    /// The first or all of `path_records`.
    records: Box<[u8]>,
    handles: u32,
}

/// Finds records of one stripe. It first tries the path that had the last.
pub(super) struct Finder<'a> {
    stripe: &'a Stripe,
    kind: TreeKind,
    own_folded: BlockNumber,
    last: Option<&'a FetchedGroup>,
}

impl FetchedGroup {
    /// Starts loading its records, since whoever reads one of a path mostly reads the next.
    fn hint_from(&self, offset: usize) {
        self.records[offset..].chunks(CACHE_LINE_BYTES).for_each(|it| Prefetch::hint(it.as_ptr()));
    }
}

impl Stripe {
    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// Where the group is, or would go, in `order`.
    fn rank(&self, position: u64) -> Result<usize, usize> {
        self.order.binary_search_by_key(&(position as u16), |it| it.0)
    }

    fn at_rank(&mut self, rank: usize) -> &mut FetchedGroup {
        &mut self.groups[usize::from(self.order[rank].1)]
    }

    /// Adds a handle to the group, which keeps the longer of its records and these.
    pub fn add(&mut self, position: u64, folded: BlockNumber, records: Box<[u8]>) {
        match self.rank(position) {
            Ok(rank) => {
                let group = self.at_rank(rank);
                group.handles += 1;
                if records.len() >= group.records.len() {
                    (group.folded, group.records) = (folded, records);
                }
            }
            Err(rank) => {
                self.order.insert(rank, (position as u16, self.groups.len() as u16));
                self.groups.push(FetchedGroup { position, folded, records, handles: 1 });
            }
        }
    }

    /// Adds a handle to the group if it is here, and gives the length of its records.
    pub fn retain(&mut self, position: u64) -> Option<usize> {
        let group = self.at_rank(self.rank(position).ok()?);
        group.handles += 1;
        Some(group.records.len())
    }

    pub fn release(&mut self, position: u64) {
        let rank = self.rank(position).expect("a group stays while a handle keeps it");
        let group = self.at_rank(rank);
        group.handles -= 1;
        if group.handles == 0 {
            let (_, place) = self.order.remove(rank);
            self.groups.swap_remove(place.into());
            if let Some(moved) = self.groups.get(usize::from(place)) {
                let rank = self.rank(moved.position).expect("each group is in the order");
                self.order[rank].1 = place;
            }
        }
    }

    /// It passes over what was fetched as of a fold before `own_folded`.
    pub fn finder(&self, kind: TreeKind, own_folded: BlockNumber) -> Finder<'_> {
        Finder { stripe: self, kind, own_folded, last: None }
    }
}

impl<'a> Finder<'a> {
    /// The unchecked bytes of a record of this stripe.
    pub fn find(&mut self, record: Record) -> Option<&'a [u8]> {
        let (at, lowest) = (record.subtree(self.kind), group_level(self.kind));
        let (bytes, root) = (record.bytes(self.kind), group_bytes(self.kind));
        let Record::Node(_) = record else { return self.below(at, 0, bytes) };
        let beside = root + NODE_BYTES * usize::from(1 + at.level - lowest);
        let as_sibling = self.below(NodeAt { position: at.position ^ 1, ..at }, beside, bytes);
        as_sibling.or_else(|| (at.level == lowest).then(|| self.below(at, root, bytes))?)
    }

    /// These bytes of the records of any usable group under `at`.
    fn below(&mut self, at: NodeAt, offset: usize, bytes: usize) -> Option<&'a [u8]> {
        let (Stripe { order, groups }, levels) = (self.stripe, at.level - group_level(self.kind));
        let is_below = |group: &&FetchedGroup| group.position >> levels == at.position;
        let has_bytes = |group: &&FetchedGroup| {
            group.folded >= self.own_folded && group.records.len() >= offset + bytes
        };
        let group = self.last.filter(is_below).filter(has_bytes).or_else(|| {
            let (Ok(first) | Err(first)) = self.stripe.rank(at.position << levels);
            let from_first = order[first..].iter().map(|it| &groups[usize::from(it.1)]);
            from_first.take_while(is_below).find(has_bytes).inspect(|it| it.hint_from(offset))
        })?;
        self.last = Some(group);
        Some(&group.records[offset..][..bytes])
    }
}
