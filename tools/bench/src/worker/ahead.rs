//! The proposer's turn in a run that works ahead: it seals its block, and commits an older one.

use super::{execute::Executed, shared::Shared};
use crate::chain::Pending;
use forkwood_client::Client;
use forkwood_trees::{BlockNumber, Header, Result};

/// Seals and publishes the executed block, and checks that the proposal is that one.
pub async fn propose(shared: &Shared, client: &Client, built: &Executed) -> Result<Pending> {
    let metadata = built.recipe.to_metadata(shared.workload.execution);
    let sealed = built.live.fork.propose(client, metadata).await?;
    if sealed.header.trees != built.roots {
        shared.found_wrong(format!("proposal {} is not its fork's", sealed.id));
    }
    Ok(sealed)
}

/// Commits the proposal that `newest` makes due. A late slot may have left its parents as well.
pub async fn commit_due(shared: &Shared, client: &Client, newest: &Pending) -> Result<Header> {
    let due = BlockNumber(newest.header.number.0 - u64::from(shared.workload.ahead));
    for proposal in shared.chain().pending.iter().take_while(|it| it.header.number <= due) {
        let header = shared.history.commit_proposal(client, proposal).await?;
        if header.number == due {
            return Ok(header);
        }
    }
    shared.history.header(client, due).await
}
