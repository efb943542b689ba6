//! The window's keys in one range: a long run, and a short one that takes each new block.
//!
//! A block with scattered keys touches every bucket, but copies only the short runs.

use super::{
    SortedKeys, Span, Table,
    run::{self, FRAGMENT_BITS, Run, Slot, fragment_of},
};
use crate::keys::{
    Candidates,
    entry::{Entry, KEY_BYTES, shared_bytes, word_after},
    pieces,
};
use forkwood_trees::Result;
use std::ops::Range;

const MAX_SLOTS: usize = 4096;
/// A bucket is not cut further to get rid of ties.
const MIN_SLOTS: usize = 64;
/// Each bucket picks its own limit for the short run, so that one block does not fill them all.
const RECENT_SLOTS: Range<usize> = 64..320;
/// Up to this many ties go to the caller as candidates. More are settled by reading their keys.
const MAX_UNSURE: usize = 3;

/// A key on its way in.
pub type Arrival = (Entry, Slot);

#[derive(Clone)]
pub struct Bucket {
    /// The bucket's lower bound. No slot sorts below it, and none of the bucket before sorts above
    /// it.
    pub fence: Entry,
    /// How many bytes every key has in common with the fence.
    shared: usize,
    pub span: Span,
    /// The table's count of removals when this bucket may first have been left with a stale slot.
    pub stale_since: Option<u64>,
    settled: Run,
    recent: Run,
}

/// What a view can see.
pub trait Sight {
    fn sees(&self, slot: Slot) -> bool;
    /// Whether to read the slot's key. After one `false` the search's result counts for nothing.
    fn may_read(&self, slot: Slot) -> bool;
    /// `false` only if the reader sees no block of the span.
    fn may_see(&self, span: Span) -> bool;
}

impl Bucket {
    fn new<L>(fence: Entry, shared: usize, slots: &[Slot], table: &Table<L>) -> Self {
        let settled = Run::new(slots, table);
        let span = settled.span().expect("no bucket is made empty");
        Self { fence, shared, span, stale_since: None, settled, recent: Run::default() }
    }

    /// Appends buckets that hold just the sorted `arrivals`.
    pub fn build<L>(arrivals: &[Arrival], table: &Table<L>, out: &mut Vec<Self>) {
        for piece in pieces(arrivals, MAX_SLOTS) {
            let (fence, last) = (piece[0].0, piece[piece.len() - 1].0);
            let shared = shared_bytes(&fence.ceiling, &last.ceiling);
            let slots = place(piece, shared);
            if piece.len() > MIN_SLOTS && !is_whole(shared) && has_many_ties(&slots) {
                // Clusters of keys get buckets of their own, with longer shared prefixes.
                let (left, right) = piece.split_at(piece.len() / 2);
                [left, right].into_iter().for_each(|half| Self::build(half, table, out));
            } else {
                out.push(Self::new(fence, shared, &slots, table));
            }
        }
    }

    /// Appends what the bucket becomes with some sorted `arrivals`.
    pub fn insert<L: SortedKeys>(
        &self,
        arrivals: &[Arrival],
        table: &Table<L>,
        out: &mut Vec<Self>,
    ) -> Result<()> {
        let (first, last) = (&arrivals[0].0, &arrivals[arrivals.len() - 1].0);
        let shared = |entry: &Entry| shared_bytes(&self.fence.ceiling, &entry.ceiling);
        let shared = self.shared.min(shared(first)).min(shared(last));
        let fence = self.fence.min(*first);
        let (new, whole) = (place(arrivals, shared), is_whole(shared));
        if shared < self.shared {
            let old = self.widened(self.slots(table)?, shared);
            return Self::settle(fence, shared, &run::merge(&old, &new, whole, table)?, table, out);
        }
        let recent = run::merge(&self.recent.slots, &new, whole, table)?;
        let own_limit = RECENT_SLOTS.start + (out.len() * 97) % RECENT_SLOTS.len();
        if recent.len() > own_limit {
            let slots = run::merge(&self.settled.slots, &recent, whole, table)?;
            return Self::settle(fence, shared, &slots, table, out);
        }
        let span = self.span.join(table.span_of(&new));
        let recent = Run::new(&recent, table);
        out.push(Self { fence, span, recent, settled: self.settled.clone(), ..*self });
        Ok(())
    }

    /// Appends buckets that hold `slots`, of which there is at least one.
    fn settle<L: SortedKeys>(
        fence: Entry,
        shared: usize,
        slots: &[Slot],
        table: &Table<L>,
        out: &mut Vec<Self>,
    ) -> Result<()> {
        for (number, slots) in pieces(slots, MAX_SLOTS).enumerate() {
            // Reading every key again is slow, and pays only if the fragments say too little.
            if slots.len() > MIN_SLOTS && !is_whole(shared) && has_many_ties(slots) {
                let reread = slots.iter().map(|&slot| Ok((table.entry(slot)?, slot)));
                Self::build(&reread.collect::<Result<Vec<_>>>()?, table, out);
            } else {
                let fence = if number == 0 { fence } else { table.entry(slots[0])? };
                out.push(Self::new(fence, shared, slots, table));
            }
        }
        Ok(())
    }

    fn slots<L: SortedKeys>(&self, table: &Table<L>) -> Result<Vec<Slot>> {
        run::merge(&self.settled.slots, &self.recent.slots, is_whole(self.shared), table)
    }

    /// Converts `slots` for a bucket whose keys share only `shared` bytes.
    fn widened(&self, mut slots: Vec<Slot>, shared: usize) -> Vec<Slot> {
        let lower = |word: u64| word.checked_shr(8 * (self.shared - shared) as u32).unwrap_or(0);
        let head = word_after(&self.fence.ceiling, shared) & !lower(u64::MAX);
        slots.iter_mut().for_each(|slot| *slot = slot.with_fragment(head | lower(slot.fragment())));
        slots
    }

    /// The bucket without the slots of removed blocks, if anything is left.
    pub fn swept<L>(&self, table: &Table<L>) -> Option<Self> {
        let [settled, recent] = [&self.settled, &self.recent].map(|run| {
            let held: Vec<Slot> = run.slots.iter().copied().filter(|&s| table.holds(s)).collect();
            Run::new(&held, table)
        });
        let span = settled.span().into_iter().chain(recent.span()).reduce(Span::join)?;
        Some(Self { span, stale_since: None, settled, recent, ..*self })
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.settled.bytes() + self.recent.bytes()
    }

    /// Adds the slots that may be the last below `probe`, which is above the fence. Returns whether
    /// one of them is sure to be below it, so that earlier buckets do not matter.
    #[inline]
    pub fn low<L: SortedKeys>(
        &self,
        probe: &Entry,
        table: &Table<L>,
        sight: &impl Sight,
        found: &mut Candidates,
    ) -> Result<bool> {
        let mut sure = [None; 2];
        for ((run, tied), sure) in self.ties(probe).into_iter().zip(&mut sure) {
            let end = if self.leaves_unsure(&tied) {
                let unsure = run.slots[tied.clone()].iter().rev().filter(|&&slot| sight.sees(slot));
                found.extend(unsure.map(|slot| slot.index()));
                tied.start
            } else {
                self.rank(run, tied, probe, table, sight)?
            };
            let stretches = run.stretches(0..end, |span| sight.may_see(span));
            *sure = stretches.flatten().copied().rfind(|&slot| sight.sees(slot));
        }
        let last = sure.iter().flatten().map(|slot| slot.fragment()).max();
        let sure = sure.iter().flatten().filter(|slot| Some(slot.fragment()) == last);
        found.extend(sure.map(|slot| slot.index()));
        Ok(last.is_some())
    }

    /// Adds the slots that may be the first from `start` up to `end`, two probes with one key.
    /// Returns whether one of them is sure to have the key, so that later buckets do not matter.
    #[inline]
    pub fn find<L: SortedKeys>(
        &self,
        [start, end]: &[Entry; 2],
        table: &Table<L>,
        sight: &impl Sight,
        found: &mut Candidates,
    ) -> Result<bool> {
        let mut any_sure = false;
        for (run, tied) in self.ties(start) {
            let wanted = |slot: &&Slot| slot.index() >= start.index() && sight.sees(**slot);
            if self.leaves_unsure(&tied) {
                found.extend(run.slots[tied].iter().filter(wanted).map(|slot| slot.index()));
                continue;
            }
            let first = self.rank(run, tied.clone(), start, table, sight)?;
            let equal = first..self.rank(run, first..tied.end, end, table, sight)?;
            let sure = run.stretches(equal, |span| sight.may_see(span)).flatten().find(wanted);
            found.extend(sure.map(|slot| slot.index()));
            any_sure |= sure.is_some();
        }
        Ok(any_sure)
    }

    /// Both runs, each with its slots that have the probe's fragment.
    #[inline]
    fn ties(&self, probe: &Entry) -> [(&Run, Range<usize>); 2] {
        let inside = shared_bytes(&self.fence.ceiling, &probe.ceiling) >= self.shared;
        [&self.settled, &self.recent].map(|run| {
            if inside {
                return (run, run.ties(fragment_of(word_after(&probe.ceiling, self.shared))));
            }
            let edge = if *probe < self.fence { 0 } else { run.slots.len() };
            (run, edge..edge)
        })
    }

    #[inline]
    fn leaves_unsure(&self, tied: &Range<usize>) -> bool {
        tied.len() <= MAX_UNSURE && !is_whole(self.shared)
    }

    fn rank<L: SortedKeys>(
        &self,
        run: &Run,
        tied: Range<usize>,
        probe: &Entry,
        table: &Table<L>,
        sight: &impl Sight,
    ) -> Result<usize> {
        run::rank_among(&run.slots, tied, table, |slot| {
            if is_whole(self.shared) {
                Ok(slot.index() < probe.index())
            } else {
                Ok(sight.may_read(slot) && table.entry(slot)? < *probe)
            }
        })
    }
}

/// Whether fragments after this many bytes reach the end of the key.
#[inline]
fn is_whole(shared: usize) -> bool {
    8 * (KEY_BYTES - shared) <= FRAGMENT_BITS as usize
}

/// A key or two may well repeat, in a block that was dropped and in the one that replaced it. So
/// only ties that a look-up cannot leave to its caller count.
fn has_many_ties(slots: &[Slot]) -> bool {
    let long = |tie: &&[Slot]| tie[0].fragment() == tie[MAX_UNSURE].fragment();
    slots.windows(MAX_UNSURE + 1).filter(long).count() > slots.len() / 8
}

fn place(arrivals: &[Arrival], shared: usize) -> Vec<Slot> {
    let place = |(entry, slot): &Arrival| slot.with_fragment(word_after(&entry.ceiling, shared));
    arrivals.iter().map(place).collect()
}
