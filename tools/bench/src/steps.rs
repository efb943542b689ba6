//! The steps of a slot on the coordinator's clock, which leave none of its time out.

use crate::latencies::millis;
use serde::Serialize;
use std::time::Duration;
use tokio::time::Instant;

/// These add up to the slot's time.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Steps {
    /// Until the proposer had its roots.
    pub build_ms: f64,
    /// With `ahead`, sealing too.
    pub publish_ms: f64,
    /// The generator's own messages: the proposal, the deciding vote, the word to commit and the
    /// word that it is done.
    pub gossip_ms: f64,
    /// The execution of the validator whose vote decided.
    pub quorum_ms: f64,
    pub commit_ms: f64,
    /// From there until the last live server could fork the block.
    pub forkable_ms: f64,
    /// From there until 99% of the validators had voted, if that came later.
    pub last_votes_ms: f64,
}

/// What the coordinator saw of a slot that ran to its end.
pub(crate) struct Seen {
    pub due: Instant,
    pub proposed: Instant,
    pub committed: Instant,
    pub forkable: Instant,
    pub most_voted: Instant,
    /// These three are by the clocks of the clients.
    pub publishing: Duration,
    pub deciding_validation: Duration,
    pub committing: Duration,
}

impl Steps {
    pub(crate) fn of(seen: &Seen) -> Self {
        let clients = seen.deciding_validation + seen.committing;
        Self {
            build_ms: millis((seen.proposed - seen.due).saturating_sub(seen.publishing)),
            publish_ms: millis(seen.publishing),
            gossip_ms: millis((seen.committed - seen.proposed).saturating_sub(clients)),
            quorum_ms: millis(seen.deciding_validation),
            commit_ms: millis(seen.committing),
            forkable_ms: millis(seen.forkable - seen.committed),
            last_votes_ms: millis(seen.most_voted.saturating_duration_since(seen.forkable)),
        }
    }

    pub(crate) fn mean(slots: &[Self]) -> Self {
        let mean = |of: fn(&Self) -> f64| crate::split::mean(slots.iter().map(of));
        Self {
            build_ms: mean(|slot| slot.build_ms),
            publish_ms: mean(|slot| slot.publish_ms),
            gossip_ms: mean(|slot| slot.gossip_ms),
            quorum_ms: mean(|slot| slot.quorum_ms),
            commit_ms: mean(|slot| slot.commit_ms),
            forkable_ms: mean(|slot| slot.forkable_ms),
            last_votes_ms: mean(|slot| slot.last_votes_ms),
        }
    }

    /// Each figure with its name for people.
    pub(crate) fn rows(&self) -> [(&'static str, f64); 7] {
        [
            ("building", self.build_ms),
            ("publishing", self.publish_ms),
            ("the generator's gossip", self.gossip_ms),
            ("validating, to a quorum", self.quorum_ms),
            ("committing", self.commit_ms),
            ("until forkable everywhere", self.forkable_ms),
            ("the last votes", self.last_votes_ms),
        ]
    }
}
