//! Keeps calls that wait for other calls from taking all the places on a connection.
//!
//! A server works on only so many of one peer's requests at once. If each of those waited for a
//! call back to that peer, whose own places were taken likewise, neither would get on.

use super::Request;
use forkwood_trees::ServerId;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// Each kind has its own, so that a burst of proposals delays no block.
const PLACES_PER_KIND: usize = 24;
/// The most requests to one peer that may be waiting for calls of that peer's own.
pub const MAX_NESTED_CALLS: usize = 2 * PLACES_PER_KIND;

type Kind = Discriminant<Request>;

#[derive(Default)]
pub(super) struct Places(Mutex<HashMap<(ServerId, Kind), Arc<Semaphore>>>);

impl Places {
    /// Those of which `request` must hold one while it is under way, if any.
    pub fn of(&self, peer: ServerId, request: &Request) -> Option<Arc<Semaphore>> {
        // Either may have the peer fetch a proposal.
        let is_nested = matches!(request, Request::KeepProposal(..) | Request::Announce(_));
        let new = || Arc::new(Semaphore::new(PLACES_PER_KIND));
        let key = (peer, discriminant(request));
        is_nested.then(|| self.0.lock().entry(key).or_insert_with(new).clone())
    }
}
