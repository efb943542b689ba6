//! Choosing a server for a new fork.
//!
//! A fork that re-executes a block shares its work with all the others on its server, so it stays
//! with its client's random favourite. A fork that builds needs a core of its own, so it first asks
//! a few servers for an idle one, and the server that takes it becomes the favourite.

use crate::{
    Client, Fork,
    connection::Failure,
    pipeline::{Pipeline, attach},
    proto,
    servers::{self, Link, Purpose, Seat},
    wire::ResponseBody,
};
use forkwood_trees::{BlockNumber, Code, Result};
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// Servers that are asked for an idle core. Each costs a round trip.
const CANDIDATES: usize = 3;

enum Offer {
    Taken(Fork),
    Busy { load_percent: u64 },
}

impl Client {
    /// Forks a block, or the tip. An unwritten fork is also how to pin a snapshot.
    pub async fn fork(&self, block: Option<BlockNumber>) -> Result<Fork> {
        self.refresh_servers_if_due();
        if self.cluster.builds.load(Relaxed)
            && let Some(fork) = self.fork_where_there_is_room(block).await
        {
            return Ok(fork);
        }
        let open = async |link: Arc<Link>| match self.offer(&link, block, false).await? {
            Offer::Taken(fork) => Ok(fork),
            Offer::Busy { .. } => Err(Failure::Refused(Code::Overloaded.because("it is busy"))),
        };
        self.on_first(Purpose::Fork, open).await.map_err(|failed| failed.0)
    }

    async fn fork_where_there_is_room(&self, block: Option<BlockNumber>) -> Option<Fork> {
        let mut links = self.links();
        if links.len() < 2 {
            return None;
        }
        servers::rank(&mut links, Purpose::Fork);
        let mut least_busy: Option<(u64, &Arc<Link>)> = None;
        for link in links.iter().filter(|link| !link.is_shunned()).take(CANDIDATES) {
            match self.offer(link, block, true).await {
                Ok(Offer::Taken(fork)) => {
                    link.favour();
                    return Some(fork);
                }
                Ok(Offer::Busy { load_percent }) => {
                    // Only a clear gap is worth a move, or all would herd to the same server.
                    if least_busy.is_none_or(|(least, _)| load_percent * 5 < least * 4) {
                        least_busy = Some((load_percent, link));
                    }
                }
                Err(Failure::Refused(error))
                    if matches!(error.code, Code::BlockNotFound | Code::BlockPruned) =>
                {
                    return None;
                }
                Err(_) => link.shun(),
            }
        }
        least_busy?.1.favour();
        None
    }

    async fn offer(
        &self,
        link: &Arc<Link>,
        block: Option<BlockNumber>,
        needs_idle_core: bool,
    ) -> Result<Offer, Failure> {
        let seat = Seat::take(link);
        let open = Some(proto::Open { block: block.map(|block| block.0), needs_idle_core });
        let (call, response) = attach(link, proto::ForkRequest { open, ..<_>::default() }).await?;
        Ok(match response.body {
            ResponseBody::Opened { fork, base } => {
                Offer::Taken(Pipeline::spawn(self.on_any(), seat, call, fork, base))
            }
            ResponseBody::Busy { load_percent } => Offer::Busy { load_percent },
            _ => return Err(Failure::Refused(Code::Unavailable.because("the fork did not open"))),
        })
    }
}
