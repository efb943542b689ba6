//! Brings a client's hold to the leader's [heads](super::heads), and checks rewinds against them.

use super::{
    Host, Incarnation,
    heads::{self, Heads},
};
use crate::{
    Role,
    peer::{Lane, Request},
    schema::consensus::Leadership,
    state::node::{Node, blocking},
    upkeep::relay,
};
use forkwood_store::Store;
use forkwood_trees::{BlockNumber, ChainMarks, ChainVersion, Code, HeadHold, Result};
use parking_lot::{MappedMutexGuard, MutexGuard};
use std::time::{Duration, Instant};

/// Short, so that a client can try several servers within a lease.
const TIMEOUT: Duration = Duration::from_secs(2);

/// What the leader knows of the blocks that a rewind would drop.
pub(super) enum Dropped {
    Unheld,
    HeldAs(BlockNumber),
    /// The clients of an earlier leader may have yet to renew their holds.
    Unknown,
}

impl Host {
    /// A follower passes the hold to its relay, and a voter to the leader. With `leader_only` it
    /// goes no further, or two voters that each took the other for the leader would pass it around.
    pub async fn hold_head(
        &self,
        identity: String,
        hold: HeadHold,
        leader_only: bool,
    ) -> Result<ChainMarks> {
        let pass_on = async |to, leader_only| {
            let request = Request::HoldHead { identity: identity.clone(), hold, leader_only };
            self.links.call(to, Lane::Control, &request, TIMEOUT).await
        };
        let held = async {
            if self.me.role == Role::Follower {
                return pass_on(relay::choose(self)?, false).await;
            }
            match self.leader_other_than(None).await {
                leader if leader.node_id == self.me.id => {
                    let run = self.run()?;
                    let store = run.confirmed_store(self).await?;
                    run.heads(leader, &store).note(identity.clone(), hold, Instant::now())?;
                    Ok(store.chain().marks())
                }
                _ if leader_only => Err(Code::Unavailable.because("the leader has changed")),
                leader => pass_on(leader.node_id, true).await,
            }
        };
        self.within(TIMEOUT, held).await
    }
}

impl Incarnation {
    pub(super) async fn dropped_by_rewind(
        &self,
        node: &Node,
        leader: Leadership,
        to: BlockNumber,
        version: ChainVersion,
    ) -> Result<Dropped> {
        let store = node.within(TIMEOUT, self.confirmed_store(node)).await?;
        if version.0 < store.chain().version.0 {
            // The rules refuse it whatever is held, so it need not wait.
            return Ok(Dropped::Unheld);
        }
        let reader = store.clone();
        let Some(first) = blocking(move || heads::first_dropped(&reader, to)).await?? else {
            return Ok(Dropped::Unheld);
        };
        let Some(held) = self.heads(leader, &store).all(first.number, Instant::now()) else {
            return Ok(Dropped::Unknown);
        };
        blocking(move || {
            for (identity, head) in held {
                if heads::covers(&store, head, &first)? {
                    tracing::info!(identity, head = head.0, to = to.0, "a hold refuses a rewind");
                    return Ok(Dropped::HeldAs(head));
                }
            }
            Ok(Dropped::Unheld)
        })
        .await?
    }

    /// Fails unless this voter still leads. A hold that a deposed leader took would protect nothing.
    async fn confirmed_store(&self, node: &Node) -> Result<Store> {
        let count = self.confirmed_count().await?;
        node.applier.reach(count).await;
        node.applier.store_with(count)
    }

    /// Those of `leader`, or of a later leadership.
    fn heads(&self, leader: Leadership, confirmed: &Store) -> MappedMutexGuard<'_, Heads> {
        let next_number = confirmed.chain().next_number;
        MutexGuard::map(self.heads.lock(), |heads| {
            heads.take_if(|it| it.leader < leader);
            heads.get_or_insert_with(|| Heads::new(leader, next_number, Instant::now()))
        })
    }
}
