//! Bounds what a leader has taken into its log and not dealt with. An entry counts until then,
//! whether or not anybody still waits for it.

use super::Incarnation;
use crate::{
    schema::consensus::{Action, Leadership, Voters, are_majority},
    state::node::Node,
};
use forkwood_trees::ServerId;
use openraft::LogIdOptionExt;
use std::{pin::pin, sync::Arc, time::Duration};
use tokio::sync::OwnedSemaphorePermit;

/// Entries stay in memory until they are written.
const MOST_UNWRITTEN_BYTES: u64 = 64 << 20;
/// Commands without a block cost their sender nothing, and are logged far faster than applied.
pub const MOST_UNAPPLIED_COMMANDS: usize = 16;
const CHECK_PEERS_EVERY: Duration = Duration::from_millis(100);

/// An entry's part of the backlog.
pub struct Charge(Option<OwnedSemaphorePermit>);

impl Incarnation {
    /// Waits until there is room for `action`. `None` if `leader` has a successor by then.
    pub(super) async fn charge(
        &self,
        node: &Node,
        leader: Leadership,
        action: &Action,
    ) -> Option<Charge> {
        let room = async {
            let command = match action {
                Action::Chain(_) | Action::HoldHead(_) if action.candidate().is_none() => {
                    self.unapplied_commands.clone().acquire_owned().await.ok()
                }
                _ => None,
            };
            self.log.until_unwritten_within(MOST_UNWRITTEN_BYTES).await;
            Charge(command)
        };
        let mut leaders = node.leader.subscribe();
        tokio::select! {
            biased;
            _ = leaders.wait_for(|newest| *newest > Some(leader)) => None,
            charge = room => Some(charge),
        }
    }

    /// Keeps the charge of an entry that was just offered to Raft until it is `settled` here, or a
    /// majority has applied it elsewhere: a leader whose own store lags holds nobody up.
    pub(super) async fn keep<T>(
        self: Arc<Self>,
        charge: Charge,
        voters: Voters,
        settled: impl Future<Output = T>,
    ) -> T {
        let mut settled = pin!(settled);
        if let Charge(Some(_command)) = charge {
            tokio::select! {
                outcome = &mut settled => return outcome,
                () = self.until_peers_apply_the_log(&voters) => {}
            }
        }
        settled.await
    }

    async fn until_peers_apply_the_log(&self, voters: &Voters) {
        tokio::time::sleep(CHECK_PEERS_EVERY).await;
        let logged = self.log.index().last().next_index();
        let has_applied = |id: &ServerId| {
            self.answers.lock().get(id).is_some_and(|answer| answer.standing.applied >= logged)
        };
        while !are_majority(voters, has_applied) {
            tokio::time::sleep(CHECK_PEERS_EVERY).await;
        }
    }
}
