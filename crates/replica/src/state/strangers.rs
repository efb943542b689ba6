//! What a voter is told by servers that it does not know as members, and whether it heeds them.
//!
//! It may only lag. Or it has gone back in time with all its voters, and its log has other entries
//! under the ids of the true ones. Raft must not hear the later voters until it is known which.

use crate::{
    peer::Request,
    schema::{
        consensus::{LogId, Voters},
        position::Position,
    },
};
use forkwood_trees::{Code, Result, ServerId};
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use tokio::sync::watch;

#[derive(Default)]
pub struct Strangers {
    /// Voters that are later than this server's, each time that it is told of them.
    pub news: watch::Sender<Voters>,
    /// The entry of the newest such voters that it has checked itself against.
    pub checked: Mutex<Option<LogId>>,
    /// Those that have said who their voters are, and had no news that is yet to be checked.
    admitted: Mutex<BTreeSet<ServerId>>,
}

impl Strangers {
    /// Notes the news in a peer's request, and refuses the request if it must wait for a check.
    pub fn admit(&self, own: &Position, from: ServerId, request: &Request) -> Result<()> {
        if own.last.is_none() || own.voters.get_node(&from).is_some() {
            return Ok(());
        }
        let must_wait = match request {
            Request::LoadReports { voters, .. } => {
                self.hear(own, voters);
                false
            }
            Request::Probe { voters, .. } => {
                let is_unchecked =
                    self.hear(own, voters) && *voters.log_id() > *self.checked.lock();
                self.admitted.lock().extend((!is_unchecked).then_some(from));
                is_unchecked
            }
            Request::Abridged(whole) => return self.admit(own, from, &whole.request),
            Request::Append(_)
            | Request::PreVote(_)
            | Request::Vote { .. }
            | Request::HandOver(_)
            | Request::SkipTo { .. } => !self.admitted.lock().contains(&from),
            _ => false,
        };
        match must_wait {
            true => Err(Code::Unavailable.because(format!("it does not know server {from} yet"))),
            false => Ok(()),
        }
    }

    /// Whether these voters are news. One that was removed may have been restored and given new
    /// peers, and those must not stop the true cluster.
    fn hear(&self, own: &Position, voters: &Voters) -> bool {
        let is_news = voters.log_id() > own.voters.log_id()
            && voters.log_id().index() > Some(own.membership())
            && own.removed_voters().all(|id| voters.get_node(&id).is_none());
        if is_news {
            self.news.send_replace(voters.clone());
        }
        is_news
    }
}
