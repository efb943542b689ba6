//! A voter: learns what it may have forgotten, then runs Raft until something breaks.

mod admin;
mod departures;
mod handover;
mod hang;
mod last_history;
mod later_voters;
mod quorum;
mod raise;
mod reconfigure;
mod stand_aside;
mod upkeep;

pub use admin::administer;
pub use handover::hand_over_for_good;
pub use last_history::{archived, inventory_of};
pub use later_voters::{give_way_to_later_voters, has_had};

use crate::{
    raft::{self, Host, Incarnation, probe},
    state::node::blocking,
};
use forkwood_trees::{Code, Error, Result};
use std::{convert::Infallible, sync::Arc, time::Duration};

const RESTART_PAUSE: Duration = Duration::from_millis(500);
const REREAD_EVERY: Duration = Duration::from_secs(5);

/// Runs Raft until the replica stops. After a failure it starts again, as if from a crash.
pub async fn supervise(node: Arc<Host>) {
    while !node.stop.is_cancelled() {
        let Err(error) = node.unless_stopped(one_run(&node)).await;
        if let Some(run) = node.replace_run(None) {
            if node.progress.lock().leaving && run.is_caught_up() {
                upkeep::record_at_a_stop(&node, &run).await;
            }
            run.close().await;
        }
        if node.stop.is_cancelled() {
            return;
        }
        tracing::error!(%error, "Raft stopped; starting it again");
        node.leader.send_replace(None);
        node.progress.lock().waiting = Some(error.message);
        node.stop.run_until_cancelled(tokio::time::sleep(RESTART_PAUSE)).await;
    }
}

async fn one_run(node: &Arc<Host>) -> Result<Infallible> {
    let config = node.config.clone();
    let run = Arc::new(blocking(move || Incarnation::open(&config)).await??);
    node.replace_run(Some(run.clone()));
    let work = async {
        let raft = raft::start(&node.shared, &run).await?;
        upkeep::run(node, &run, raft).await
    };
    tokio::select! {
        failure = work => failure,
        never = probe::run(node, &run) => never,
        Some(reason) = until_its_log_reads_again(&run) => Err(reason),
    }
}

/// `None` once the voter has no more use for a log that it has set aside.
async fn until_its_log_reads_again(run: &Incarnation) -> Option<Error> {
    while !run.is_caught_up() {
        tokio::time::sleep(REREAD_EVERY).await;
        let files = run.files.clone();
        if blocking(move || files.may_take_log_back()).await.ok()? {
            return Some(Code::Unavailable.because("it is taking its own log back"));
        }
    }
    None
}
