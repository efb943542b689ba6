//! How long this server has been behind or cut off from the leader, and how long callers allow.
//!
//! Lag is a time here and not a count of entries: thirty racing commits are thirty entries that
//! take no time, and a server that is cut off cannot count what it lacks.

use forkwood_proto::wire::MAX_LAG_HEADER;
use http::HeaderMap;
use std::time::Duration;
use tokio::{sync::watch, time::Instant};

/// How far behind a caller lets this server be. Unset if it has nowhere else to go.
#[derive(Clone, Copy, Default)]
pub(crate) struct MaxLag(pub Option<Duration>);

impl MaxLag {
    pub fn of(headers: &HeaderMap) -> Self {
        let ms = headers.get(MAX_LAG_HEADER).and_then(|ms| ms.to_str().ok()?.parse::<u32>().ok());
        Self(ms.map(|ms| Duration::from_millis(ms.into())))
    }
}

/// Since when this server is known to be behind, so that only its first callers wait to find out.
#[derive(Default)]
pub(crate) struct Lag(pub watch::Sender<Option<Instant>>);

impl Lag {
    pub fn note(&self, since: Instant) {
        self.0.send_modify(|known| _ = known.get_or_insert(since));
    }

    pub fn since(&self) -> Option<Instant> {
        *self.0.borrow()
    }
}
