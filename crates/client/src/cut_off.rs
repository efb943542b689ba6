//! Telling that a commit waits on a server that has lost its peers while they go on. That server
//! would hold the commit for its whole timeout and still not know the outcome, which they can give.

use crate::{
    Client,
    client::unary,
    connection::Failure,
    proto::{Empty, Header},
    rules::Penalty,
    servers::{Link, Purpose},
    turns::{Turn, first_answer},
};
use forkwood_trees::{Code, Error};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// Gives the fork's loss. A break that is shorter than `borne_ms` loses nothing, and one that is as
/// long as the server's own wait for a leader always does.
pub(crate) async fn until_cut_off(client: &Client, link: &Arc<Link>, borne_ms: u64) -> Error {
    let others = |_| client.links().into_iter().filter(|it| it.server != link.server).collect();
    let tip = |turn| unary::<Header>(turn, "Tip", &Empty {});
    let is_out = async || client.status_of(link.server.id).await.is_ok_and(|it| !it.serves());
    loop {
        sleep(client.cluster.dialer.liveness() / 3).await;
        if let Err(Failure::Refused(refusal)) = Box::pin(tip(Turn::allowing(link, borne_ms))).await
            && refusal.code == Code::Unavailable
            && Box::pin(is_out()).await
            && Box::pin(first_answer(others, Purpose::Call, Duration::ZERO, tip)).await.is_ok()
            // All may have been waiting for an election.
            && Box::pin(is_out()).await
        {
            link.health.penalise(Penalty::Long);
            let why = format!("its server is cut off from the others: {}", refusal.message);
            return Code::ForkNotFound.because(why);
        }
    }
}
