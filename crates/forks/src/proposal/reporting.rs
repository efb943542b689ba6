//! What a store owes the log: word of each published proposal that has been here.

use super::Sealed;
use forkwood_trees::{Denial, ProposalId, RunId};
use parking_lot::Mutex;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// With more dropped proposals waiting for the log, a store forgets them and begins a new run. The
/// leader then looks for their copies as it does after a restart.
const MAX_DROPPED: usize = 4096;

#[derive(Default)]
pub struct Reporting {
    run: Mutex<Run>,
    is_in_use: AtomicBool,
    reports: AtomicU64,
}

struct Run {
    id: RunId,
    /// They stay here even once they are dropped. Another server may have taken a copy, so this one
    /// cannot say that there is none.
    unlogged: HashSet<ProposalId>,
}

impl Default for Run {
    fn default() -> Self {
        Self { id: RunId(rand::random()), unlogged: HashSet::new() }
    }
}

/// What a store reports of its proposals, so that the log can list them.
#[derive(Clone, Debug)]
pub struct PublishedProposals {
    /// It is new whenever the store may have forgotten a proposal.
    pub run: RunId,
    /// Whether it has sealed a proposal in this run, or been asked for one.
    pub is_in_use: bool,
    /// Those that it has, and that are not committed.
    pub kept: Vec<ProposalId>,
    /// Those that it has had, and of which the log may not know.
    pub dropped: Vec<ProposalId>,
}

impl Reporting {
    pub fn run(&self) -> RunId {
        self.run.lock().id
    }

    pub fn note_use(&self) {
        self.is_in_use.store(true, Relaxed);
    }

    /// Call it before any peer can get the proposal from here.
    pub fn add(&self, id: ProposalId) {
        self.run.lock().unlogged.insert(id);
    }

    /// After [`Self::add`], this counts every report that lacks that id.
    pub fn reports(&self) -> u64 {
        self.reports.load(Relaxed)
    }

    pub fn unlogged(&self) -> HashSet<ProposalId> {
        self.run.lock().unlogged.clone()
    }

    pub fn note_logged(&self, id: ProposalId) {
        self.run.lock().unlogged.remove(&id);
    }

    /// What this server says of a proposal that it does not have.
    pub fn denial(&self, id: ProposalId) -> Denial {
        let run = self.run.lock();
        if run.unlogged.contains(&id) { Denial::Dropped } else { Denial::Lacks(run.id) }
    }

    /// A proposal that is just being published must not pass for dropped, or it would be given up. So
    /// `held` is called second, and its secrets count.
    pub(super) fn report(&self, held: impl FnOnce() -> Vec<Arc<Sealed>>) -> PublishedProposals {
        self.reports.fetch_add(1, Relaxed);
        let (mut dropped, mut held) = (self.unlogged(), held());
        held.retain(|sealed| !sealed.is_committed() && sealed.check_alive().is_ok());
        held.iter().for_each(|sealed| _ = dropped.remove(&sealed.id()));
        if dropped.len() > MAX_DROPPED {
            let mut run = self.run.lock();
            *run =
                Run { unlogged: &run.unlogged - &std::mem::take(&mut dropped), ..Run::default() };
        }
        PublishedProposals {
            run: self.run(),
            is_in_use: self.is_in_use.load(Relaxed),
            kept: held.iter().filter(|it| it.is_published()).map(|it| it.id()).collect(),
            dropped: dropped.into_iter().collect(),
        }
    }
}
