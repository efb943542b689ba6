//! A fork's attempts to commit, and the id that its caller has saved.
//!
//! A refusal uses an id up. But a caller that has read it, and missed the refusal, knows no other.
//! So its commits get that refusal until it has heard it, and none wins under an id that it lacks.

use crate::ids::fresh_id;
use forkwood_trees::{AttemptId, Error};
use parking_lot::Mutex;
use std::sync::{Arc, OnceLock};

pub(crate) struct Attempt {
    id: AttemptId,
    refusal: OnceLock<Error>,
}

impl Default for Attempt {
    fn default() -> Self {
        Self { id: AttemptId(fresh_id()), refusal: OnceLock::new() }
    }
}

#[derive(Clone, Default)]
pub(crate) struct Attempts(Arc<Mutex<Ledger>>);

#[derive(Default)]
struct Ledger {
    current: Arc<Attempt>,
    saved: Option<Arc<Attempt>>,
}

impl Attempts {
    /// The id of the commit that is in doubt, or else of the next to be sent.
    pub fn current(&self) -> AttemptId {
        self.0.lock().current.id
    }

    /// The id for the caller. It stays until the caller has [heard](Self::hear) its refusal.
    pub fn save(&self) -> AttemptId {
        let Ledger { current, saved } = &mut *self.0.lock();
        saved.get_or_insert_with(|| current.clone()).id
    }

    /// What a commit that is called now is bound to.
    pub fn saved(&self) -> Option<Arc<Attempt>> {
        self.0.lock().saved.clone()
    }

    /// The verdict on a commit that was called under this attempt, if that has had its own.
    pub fn refusal_under(&self, bound_to: Option<&Arc<Attempt>>) -> Option<Error> {
        bound_to.cloned().or_else(|| self.saved())?.refusal.get().cloned()
    }

    pub fn refuse_current(&self, refusal: &Error) {
        let refused = std::mem::take(&mut self.0.lock().current);
        refused.refusal.get_or_init(|| refusal.clone());
    }

    /// Call it only as a commit's failure passes to the caller.
    pub fn hear(&self, failure: &Error) {
        self.0.lock().saved.take_if(|saved| saved.refusal.get() == Some(failure));
    }
}
