//! Telling that a commit waits on a server that has lost its peers while they go on. That server
//! would hold the commit for its whole timeout and still not know the outcome, which they can give.

use crate::{
    Client,
    client::unary,
    connection::Failure,
    proto::{Empty, Header},
    rules::{FailureKind, Penalty},
    servers::{Link, Purpose},
    turns::{Turn, first_answer},
};
use forkwood_trees::{Code, Error};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// How long a break a commit sits out.
#[derive(Clone, Copy)]
pub(crate) enum Break {
    /// The 5 s that the server waits for a leader, so that a shorter break loses no fork.
    Long,
    /// What a call allows its first server. It is for a fork that can be rebuilt.
    Brief,
}

/// Gives the fork's loss.
pub(crate) async fn until_cut_off(client: &Client, link: &Arc<Link>, borne: Break) -> Error {
    let others = |_| client.links().into_iter().filter(|it| it.server != link.server).collect();
    let tip = |turn| unary::<Header>(turn, "Tip", &Empty {});
    let is_out = async || client.status_of(link.server.id).await.is_ok_and(|it| !it.serves());
    loop {
        sleep(client.cluster.dialer.liveness()).await;
        if let Some(refusal) = Box::pin(refusal_of_tip(client, link, borne)).await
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

async fn refusal_of_tip(client: &Client, link: &Arc<Link>, borne: Break) -> Option<Error> {
    let (kind, error) = match borne {
        Break::Long => {
            let failed = client.on(link.server.id).send::<Header>("Tip", &Empty {}).await.err()?;
            (failed.kind, failed.error)
        }
        Break::Brief => {
            let turn = Turn::after_detours(link, 0);
            let failure: Failure = unary::<Header>(turn, "Tip", &Empty {}).await.err()?;
            (failure.kind(), failure.into())
        }
    };
    (kind == FailureKind::Refused(Code::Unavailable)).then_some(error)
}
