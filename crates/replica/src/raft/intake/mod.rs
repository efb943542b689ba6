//! The rule by which the leader takes a block: a majority of the voters has said that it is close
//! behind, and has room reserved for that block and those before it. Silence is neither. It does no I/O.
//!
//! Raft needs only their logs. But a block that no majority can soon apply leaves the cluster without
//! a tip, at once or when the leader dies.

#[cfg(test)]
mod tests;

use crate::{
    schema::consensus::{Leadership, Voters},
    state::room::Room,
};
use forkwood_trees::{Parent, ServerId};
use itertools::Itertools;
use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    sync::{Arc, OnceLock},
};

/// A voter is close behind while it has fewer blocks than this to apply.
pub const MOST_BLOCKS_BEHIND: u64 = 8;
/// Commits that lose a race make no block, and are soon applied. So many may wait for each block.
const MOST_RIVALS: usize = 32;
/// Twice what a close voter can owe, as its word on its room may be older than that on its store.
const MOST_LAYERS_OWED: u64 = 2 * MOST_BLOCKS_BEHIND;
const MOST_REMEMBERED: usize = 1024;

/// What a voter has lately said of itself.
#[derive(Clone, Copy)]
pub struct Report {
    /// 0 while it copies a state.
    pub applied: u64,
    pub can_write: bool,
    pub room: Room,
}

/// The disk that a commit takes on each voter.
#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub entry_bytes: u64,
    pub layer_bytes: u64,
}

impl Cost {
    /// For a commit whose layer nobody has measured.
    pub fn guessed(entry_bytes: u64) -> Self {
        Self { entry_bytes, layer_bytes: 8 * entry_bytes }
    }

    /// A layer is deleted only once the base has grown by about as much.
    pub fn bytes(self) -> u64 {
        self.entry_bytes.saturating_add(self.layer_bytes.saturating_mul(2))
    }

    /// What it takes to apply the commit.
    fn bytes_to_apply(self) -> u64 {
        self.entry_bytes.saturating_add(self.layer_bytes)
    }

    /// Only one of the commits that race can have a layer.
    fn with_rival(self, rival: Self) -> Self {
        Self {
            entry_bytes: self.entry_bytes + rival.entry_bytes,
            layer_bytes: self.layer_bytes.max(rival.layer_bytes),
        }
    }
}

/// Why a block is not taken, with the voters that are to blame.
#[derive(Debug, PartialEq)]
pub enum Refusal {
    /// This passes as they apply their logs.
    Behind(Vec<ServerId>),
    NoRoom(Vec<ServerId>),
    Unheard,
}

/// A count of entries that includes a commit's. Empty until it has its place in the log.
pub type End = Arc<OnceLock<u64>>;

struct Taken {
    /// Counts up, but for a commit on a base that an earlier one has taken.
    block: u64,
    /// `None` if the tip may have gone back since.
    base: Option<Parent>,
    cost: Cost,
    end: End,
}

/// The newest commits in the log of one leadership.
pub struct Intake {
    pub leader: Leadership,
    taken: VecDeque<Taken>,
    /// Nothing is known of the first this many entries.
    forgotten: u64,
    /// How many entries each voter had yet to apply when the newest block was taken.
    lags: HashMap<ServerId, u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stand {
    Ready,
    /// It is ready once it has applied one more block.
    Near,
    /// It is far behind, but less so than at the block before.
    Gaining,
    Behind,
    NoRoom,
    Unheard,
}

impl Intake {
    /// `newest` are the weights of the last entries of a log that has `logged` in all.
    pub fn new(leader: Leadership, logged: u64, newest: &[u64]) -> Self {
        let forgotten = logged - newest.len() as u64;
        let inherit = |(end, bytes): (u64, &u64)| Taken {
            block: end,
            base: None,
            cost: Cost::guessed(*bytes),
            end: Arc::new(end.into()),
        };
        let taken = (forgotten + 1..).zip(newest).map(inherit).collect();
        Self { leader, taken, forgotten, lags: HashMap::new() }
    }

    /// Takes a commit on `base` into a log of `logged` entries, or says why not.
    pub fn take(
        &mut self,
        (base, cost): (Parent, Cost),
        logged: u64,
        voters: &Voters,
        reports: &HashMap<ServerId, Report>,
    ) -> Result<End, Refusal> {
        let is_rival = self.has_taken_one_on(base);
        let stand = |id| match reports.get(&id) {
            None => Stand::Unheard,
            Some(report) if report.room.for_blocks < cost.bytes() => Stand::NoRoom,
            Some(report) if report.room.for_blocks - cost.bytes() < self.owed(report) => {
                Stand::Behind
            }
            Some(report) if report.room.reserved_for < self.at_stake(cost, report) => Stand::Behind,
            Some(report) if is_rival => self.stand_in_race(report),
            Some(report) => self.stand_by_lag(id, report, logged),
        };
        voters.get_joint_config().iter().try_for_each(|set| judge(set, stand))?;

        if !is_rival {
            let lag = |report: &Report| logged.saturating_sub(report.applied);
            self.lags = reports.iter().map(|(id, report)| (*id, lag(report))).collect();
        }
        let (block, end) = (self.blocks() + u64::from(!is_rival), End::default());
        self.taken.push_back(Taken { block, base: Some(base), cost, end: end.clone() });
        if self.taken.len() > MOST_REMEMBERED {
            let oldest = self.taken.pop_front().and_then(|oldest| oldest.end.get().copied());
            self.forgotten = self.forgotten.max(oldest.unwrap_or(logged));
        }
        Ok(end)
    }

    pub fn has_taken_one_on(&self, base: Parent) -> bool {
        self.taken.iter().any(|taken| taken.base == Some(base))
    }

    /// The room that each voter must reserve to count for a commit, if it has room for that at all.
    pub fn to_reserve(
        &self,
        cost: Cost,
        reports: &HashMap<ServerId, Report>,
    ) -> HashMap<ServerId, u64> {
        let with_room = reports.iter().filter(|(_, it)| it.room.for_blocks >= cost.bytes());
        with_room.map(|(id, report)| (*id, self.at_stake(cost, report))).collect()
    }

    /// The next commit is a block of its own, whatever its base.
    pub fn note_rewind(&mut self) {
        self.taken.iter_mut().for_each(|taken| taken.base = None);
    }

    /// Rises by one with each block that is taken.
    pub fn blocks(&self) -> u64 {
        self.taken.back().map_or(0, |newest| newest.block)
    }

    /// How many blocks follow the first `applied` entries. `None` if too many to remember.
    fn blocks_after(&self, applied: u64) -> Option<u64> {
        let blocks = || self.after(applied).map(|taken| taken.block).dedup().count() as u64;
        (applied >= self.forgotten).then(blocks)
    }

    fn after(&self, applied: u64) -> impl Iterator<Item = &Taken> {
        self.taken.iter().filter(move |taken| taken.end.get().is_none_or(|end| *end > applied))
    }

    /// The room that the voter had yet to give to earlier commits when it measured. Of a long
    /// backlog only the newest layers count: it folds the others as it goes, and measures again.
    fn owed(&self, report: &Report) -> u64 {
        if report.applied == 0 {
            // It takes room for a state, of which most of those are part.
            return 0;
        }
        let costs = self.costs_after(report.room.applied).into_iter().map(|(block, cost)| {
            let is_far_back = block + MOST_LAYERS_OWED <= self.blocks();
            if is_far_back { Cost { layer_bytes: 0, ..cost } } else { cost }
        });
        costs.map(Cost::bytes).fold(0, u64::saturating_add)
    }

    /// What the voter must write before it has the tip, once this commit is logged. One that is far
    /// behind has no tip for long in any case.
    fn at_stake(&self, cost: Cost, report: &Report) -> u64 {
        let earlier = self.costs_after(report.applied).into_iter().rev().map(|(_, cost)| cost);
        let close = earlier.take(MOST_BLOCKS_BEHIND as usize);
        close.chain([cost]).map(Cost::bytes_to_apply).fold(0, u64::saturating_add)
    }

    /// By block, oldest first.
    fn costs_after(&self, applied: u64) -> Vec<(u64, Cost)> {
        let blocks = self.after(applied).chunk_by(|taken| taken.block);
        let costs = blocks.into_iter().map(|(block, rivals)| {
            (block, rivals.map(|taken| taken.cost).fold(Cost::default(), Cost::with_rival))
        });
        costs.collect()
    }

    fn stand_in_race(&self, report: &Report) -> Stand {
        let rivals = self.after(report.applied).filter(|taken| taken.block == self.blocks());
        if report.applied == 0 || rivals.count() < MOST_RIVALS {
            Stand::Ready
        } else {
            Stand::Behind
        }
    }

    fn stand_by_lag(&self, id: ServerId, report: &Report, logged: u64) -> Stand {
        let lag = logged.saturating_sub(report.applied);
        match self.blocks_after(report.applied) {
            // The copy will bring it close, and commits must not wait that long.
            _ if report.applied == 0 => Stand::Gaining,
            Some(..MOST_BLOCKS_BEHIND) => Stand::Ready,
            Some(MOST_BLOCKS_BEHIND) if report.can_write => Stand::Near,
            _ if self.lags.get(&id).is_none_or(|before| lag < *before) => Stand::Gaining,
            _ => Stand::Behind,
        }
    }
}

/// A voter that fell far behind while it was not needed may be needed now. To wait until it is close
/// would take without bound, so blocks then go on at a pace that lets it gain.
fn judge(set: &BTreeSet<ServerId>, stand: impl Fn(ServerId) -> Stand) -> Result<(), Refusal> {
    use Stand::*;
    let stands = Vec::from_iter(set.iter().map(|id| (*id, stand(*id))));
    let with = |any: &[Stand]| {
        Vec::from_iter(stands.iter().filter(|(_, it)| any.contains(it)).map(|(id, _)| *id))
    };
    let are_most = |any: &[Stand]| with(any).len() > set.len() / 2;
    if are_most(&[Ready]) || (are_most(&[Ready, Gaining]) && !are_most(&[Ready, Near])) {
        Ok(())
    } else if are_most(&[Ready, Near, Gaining, Behind]) {
        Err(Refusal::Behind(with(&[Near, Behind])))
    } else if with(&[NoRoom]).is_empty() {
        Err(Refusal::Unheard)
    } else {
        Err(Refusal::NoRoom(with(&[NoRoom])))
    }
}
