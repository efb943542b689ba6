//! What a fork server keeps in order to plan for the holders, should it lead.

use crate::peer::{Briefing, HolderFigures, LOG_HOLD};
use forkwood_control::{FloorHistory, Heartbeats, Roll, Silence};
use forkwood_trees::{BlockNumber, ServerId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

#[derive(Default)]
pub struct Oversight {
    pub heartbeats: Heartbeats,
    pub roll: Roll,
    pub callers: Callers,
    /// Of each holder's last heartbeat to this server.
    pub figures: BTreeMap<ServerId, HolderFigures>,
    /// For each holder, as of the last plan.
    pub briefings: BTreeMap<ServerId, Briefing>,
    /// The holders that did not answer then.
    pub silence: Silence,
    pub floor_history: FloorHistory,
    /// The newest canonical block that a holder has folded before the window reached it.
    pub folded_early: BlockNumber,
    /// When a server that copies the state last asked for the log to be kept.
    pub copied_at: Option<Instant>,
    /// When one last said that it had got further, and the voters had room to wait for it.
    pub copy_advanced_at: Option<Instant>,
    /// When a mirror last asked, for which only the log is kept and no fold waits.
    pub mirror_copied_at: Option<Instant>,
    /// When the floor's history began.
    first_noted_at: Option<Instant>,
}

impl Oversight {
    /// From now on it judges the others only by what it hears afresh.
    pub fn take_over(&mut self) {
        self.heartbeats.take_over();
        self.silence = Silence::default();
        self.roll = Roll::default();
        // Those of an earlier term would tell a holder of dues that are long out of date.
        self.briefings.clear();
    }

    pub fn is_being_copied(&self) -> bool {
        self.copied_at.is_some_and(|at| at.elapsed() < LOG_HOLD)
    }

    pub fn has_an_advancing_copy(&self) -> bool {
        self.copy_advanced_at.is_some_and(|at| at.elapsed() < LOG_HOLD)
    }

    pub fn must_keep_log(&self) -> bool {
        self.copied_at.max(self.mirror_copied_at).is_some_and(|at| at.elapsed() < LOG_HOLD)
    }

    pub fn note_floor(&mut self, oldest: BlockNumber, fold_to: BlockNumber, deadline: Duration) {
        let now = self.first_noted_at.get_or_insert_with(Instant::now).elapsed();
        let [now_ms, deadline_ms] = [now, deadline].map(|time| time.as_millis() as u64);
        self.floor_history.note(now_ms, deadline_ms, [oldest, fold_to]);
    }
}

/// The holders that send heartbeats, and whether some voter can call each of them.
#[derive(Default)]
pub struct Callers {
    all: BTreeMap<ServerId, Caller>,
    round: usize,
}

struct Caller {
    address: String,
    /// Whether it has sent a heartbeat since it was last called. The dead are left alone.
    is_heard: bool,
    /// Whether that heartbeat asked for a call.
    awaits_call: bool,
    /// In a row.
    missed_calls: u32,
    /// While a release waits for it: whether it has taken a call since.
    has_answered: Option<bool>,
}

impl Callers {
    const MOST_MISSED_CALLS: u32 = 5;
    /// Of those that took their last call.
    const CALLS_PER_ROUND: usize = 8;

    /// Returns whether its report counts. That of a holder which `is_new` to the map does only
    /// once it has taken a call.
    pub fn hear(&mut self, id: ServerId, address: &str, is_new: bool) -> bool {
        let at_first = if is_new { Self::MOST_MISSED_CALLS } else { 0 };
        let known = self.all.get(&id).filter(|it| it.address == address);
        let missed_calls = known.map_or(at_first, |it| it.missed_calls);
        let (address, has_answered) = (address.into(), known.and_then(|it| it.has_answered));
        let (is_heard, awaits_call) = (true, false);
        self.all.insert(id, Caller { address, is_heard, awaits_call, missed_calls, has_answered });
        !self.is_unreached(id)
    }

    /// Has a holder that was just heard called in the next round.
    pub fn hurry(&mut self, id: ServerId) {
        self.all.entry(id).and_modify(|it| it.awaits_call = true);
    }

    pub fn is_unreached(&self, id: ServerId) -> bool {
        self.all.get(&id).is_some_and(|it| it.missed_calls >= Self::MOST_MISSED_CALLS)
    }

    /// Has these called in every round. Returns those that have answered since they were first needed.
    pub fn rely_on(&mut self, needed: &BTreeSet<ServerId>) -> BTreeSet<ServerId> {
        for (id, it) in &mut self.all {
            it.has_answered = needed.contains(id).then(|| it.has_answered.unwrap_or(false));
        }
        self.all.iter().filter(|(_, it)| it.has_answered == Some(true)).map(|(id, _)| *id).collect()
    }

    /// Whom to call in the next round, and where.
    pub fn due(&mut self) -> Vec<(ServerId, String)> {
        let rounds = self.all.len().div_ceil(Self::CALLS_PER_ROUND);
        self.round += 1;
        let mut due = Vec::new();
        for (turn, (&id, it)) in (self.round..).zip(&mut self.all) {
            let is_pressing = it.awaits_call || it.missed_calls > 0 || it.has_answered.is_some();
            if (is_pressing || turn % rounds == 0) && std::mem::take(&mut it.is_heard) {
                due.push((id, it.address.clone()));
            }
        }
        due
    }

    pub fn note_call(&mut self, id: ServerId, is_reached: bool) {
        let note = |it: &mut Caller| {
            it.missed_calls = if is_reached { 0 } else { it.missed_calls + 1 };
            it.has_answered = it.has_answered.and(Some(is_reached));
        };
        self.all.entry(id).and_modify(note);
    }
}
