//! What a fork server keeps in order to plan for the holders, should it lead.

use crate::peer::{Briefing, HolderFigures, LOG_HOLD};
use forkwood_control::Heartbeats;
use forkwood_trees::{BlockNumber, ServerId};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::{Duration, Instant},
};

#[derive(Default)]
pub struct Oversight {
    pub heartbeats: Heartbeats,
    /// Of each holder's last heartbeat to this server.
    pub figures: BTreeMap<ServerId, HolderFigures>,
    /// For each holder, as of the last plan.
    pub briefings: BTreeMap<ServerId, Briefing>,
    /// The holders that did not answer then.
    pub silent: BTreeSet<ServerId>,
    /// The window's oldest block as it was one deadline for pins ago.
    pub expired: BlockNumber,
    /// The newest canonical block that a holder has folded before the window reached it.
    pub folded_early: BlockNumber,
    /// When a server that copies the state last asked for the log to be kept.
    pub copied_at: Option<Instant>,
    /// Each oldest block that there has been since, and from when.
    windows: VecDeque<(Instant, BlockNumber)>,
}

impl Oversight {
    pub fn is_being_copied(&self) -> bool {
        self.copied_at.is_some_and(|at| at.elapsed() < LOG_HOLD)
    }

    pub fn note_window(&mut self, oldest: BlockNumber, pin_deadline: Duration) {
        if self.windows.back().map_or(self.expired, |(_, block)| *block) < oldest {
            self.windows.push_back((Instant::now(), oldest));
        }
        while let Some((_, block)) =
            self.windows.pop_front_if(|(at, _)| at.elapsed() > pin_deadline)
        {
            self.expired = block;
        }
    }
}
