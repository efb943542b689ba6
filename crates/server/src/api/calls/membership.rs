//! Refusing a caller that has seen later voters than this server has.
//!
//! Earlier voters that come back as the machines they then were cannot know that their time is
//! over, but a client can. Its word refuses only its own call, or any reader could stop a server.

use crate::gauges::lag::MaxLag;
use forkwood_proto::wire::MEMBERSHIP_HEADER;
use forkwood_replica::{Phase, Replica};
use forkwood_trees::{Code, Result};
use http::{HeaderMap, Request};
use std::time::Duration;

/// A sound server is behind the others for a moment after each change.
const PATIENCE: Duration = Duration::from_secs(5);

/// The founders' is left out, so a cluster that never changes its voters pays nothing.
pub(crate) fn tell(replica: &Replica, response: &mut HeaderMap) {
    if let membership @ 1.. = replica.membership() {
        response.insert(MEMBERSHIP_HEADER, membership.into());
    }
}

/// The membership that the caller has seen, if its call needs that and this server lacks it.
pub(crate) fn lacked<B>(replica: &Replica, request: &Request<B>) -> Result<Option<u64>> {
    let Some(seen) = request.headers().get(MEMBERSHIP_HEADER) else { return Ok(None) };
    let seen: u64 = (seen.to_str().ok().and_then(|seen| seen.parse().ok())).ok_or_else(|| {
        Code::InvalidArgument.because(format!("`{MEMBERSHIP_HEADER}` is no number"))
    })?;
    let own = match request.uri().path().rsplit('/').next() {
        // An operator must reach a server that waits, or that has been removed.
        Some("Status" | "Overview" | "Administer") => return Ok(None),
        Some("Describe") => replica.listed_membership(),
        _ => replica.membership(),
    };
    Ok((seen > own).then_some(seen))
}

/// Waits for what is [`lacked`], unless that is unlikely to come and the caller can go elsewhere.
pub(crate) async fn reach(replica: &Replica, seen: u64, MaxLag(most): MaxLag) -> Result<()> {
    let status = replica.status();
    let patience = match most {
        Some(_) if status.phase != Phase::Serving => Duration::ZERO,
        most => most.unwrap_or(PATIENCE).min(PATIENCE),
    };
    tokio::time::timeout(patience, replica.reach_membership(seen)).await.map_err(|_| {
        Code::Unavailable.because(format!(
            "server {} has the voters of entry {}, and this client has seen those of entry {seen}",
            status.id,
            replica.membership()
        ))
    })
}
