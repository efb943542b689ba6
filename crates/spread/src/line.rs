//! The way of messages to one holder: a bare connection, or a call if it is in this process.

use crate::connection::{Connection, OnReply, Recipient, RoundSize};
use forkwood_state::base::Cut;
use forkwood_transfer::peers::{Link, READS_TIMEOUT, Request};
use forkwood_trees::{Result, ServerId};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A line asks the network again after this long, since the holder may have a new address.
const RECHECK_AFTER: Duration = Duration::from_millis(500);

/// A server's connections to the others.
pub trait Network: Send + Sync {
    /// `None` for a holder that is to be asked through the store's peers, as this server is.
    fn connection(&self, holder: ServerId, size: RoundSize) -> Option<Result<Connection>>;
}

/// What the lines of one store share.
pub(crate) struct Exchange {
    pub link: Link,
    pub network: Option<Arc<dyn Network>>,
}

pub(crate) struct Line {
    holder: ServerId,
    recipient: Recipient,
    /// By [`RoundSize`], each with the time until which it is used.
    connections: [Mutex<Option<(Connection, Instant)>>; 2],
}

impl Line {
    pub fn new(holder: ServerId, cut: Cut) -> Self {
        let is_extents = matches!(cut, Cut::Extents(_));
        let recipient = if is_extents { Recipient::Extents } else { Recipient::Base };
        Self { holder, recipient, connections: Default::default() }
    }

    /// Sends these lists of queries as one message. `then` is called within [`READS_TIMEOUT`] of
    /// `now` or soon after, and never from inside this call.
    pub fn post<'a>(
        &self,
        exchange: &Exchange,
        size: RoundSize,
        lists: impl Iterator<Item = &'a [u8]>,
        now: Instant,
        then: OnReply,
    ) {
        let Exchange { link, network } = exchange;
        let mut known = self.connections[size as usize].lock();
        let (connection, _) = match &mut *known {
            Some(known) if now < known.1 && known.0.renew() => known,
            stale => match network.as_ref().and_then(|it| it.connection(self.holder, size)) {
                Some(Ok(connection)) => stale.insert((connection, now + RECHECK_AFTER)),
                Some(Err(error)) => return drop(link.runtime.spawn(async { then(Err(error)) })),
                None => {
                    let reply = link.ask_raw(self.holder, &self.request(lists));
                    return drop(link.runtime.spawn(async { then(reply.await) }));
                }
            },
        };
        connection.post(self.recipient, lists, Some((now + READS_TIMEOUT).into()), then);
    }

    fn request<'a>(&self, lists: impl Iterator<Item = &'a [u8]>) -> Request {
        let message = Vec::from_iter(lists).concat().into();
        match self.recipient {
            Recipient::Extents => Request::Read(message),
            _ => Request::ReadParts(message),
        }
    }
}
