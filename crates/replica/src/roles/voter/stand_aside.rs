//! A leader whose heartbeats arrive, and whose entries do not, lets the others elect another.
//!
//! It cannot hand over, since no successor has its last entry. So it sends no more heartbeats.

use super::quorum::{self, Change};
use crate::raft::{Host, Incarnation, Raft};
use forkwood_trees::Result;
use std::time::{Duration, Instant};

const CHECK_EVERY: Duration = Duration::from_millis(250);

/// Never returns.
pub async fn run(node: &Host, run: &Incarnation, raft: &Raft) -> Result<()> {
    let cannot_send = || raft.is_leader() && run.cannot_send(node);
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let own = run.log.index().vote.map(|vote| vote.leader_id);
        let is_in_the_way = cannot_send()
            && quorum::check(node, run, Change::StandAside).await.is_ok()
            && cannot_send();
        let aside = own.filter(|_| is_in_the_way);
        if std::mem::replace(&mut run.deliveries.lock().stands_aside, aside) < aside {
            run.deliveries.lock().stood_aside_at = Some(Instant::now());
            tracing::warn!("this leader cannot send its entries; letting the others elect another");
        }
    }
}
