//! Tells every server what each of the others offers to clients.
//!
//! Adverts only steer clients, so they stay out of the log. A follower swaps all that it knows with
//! its relay, and a voter with the other voters, which needs no connection that blocks do not.

use crate::{
    Role, ServerId,
    node::Node,
    peer::{Lane, Request},
    relay,
};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

/// The pause between swaps starts short, so that a new cluster knows itself when clients come.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_millis(500);

/// What a server says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Advert {
    /// The cores that it offers to clients. 0 if it takes none.
    pub cores: u32,
    pub is_ready: bool,
    pub is_voter: bool,
    /// The copy of a spread base that it reads first. `None` with a whole base.
    pub copy: Option<u16>,
    /// The clients that bring all their forks to it.
    pub regulars: u32,
}

/// Each advert with its version. The greater pair is the newer.
pub type Board = BTreeMap<ServerId, (u64, Advert)>;

#[derive(Default)]
pub struct Adverts(Mutex<BTreeMap<ServerId, Posted>>);

struct Posted {
    version: u64,
    advert: Advert,
    heard: Instant,
}

impl Adverts {
    pub fn post(&self, me: ServerId, advert: Advert) {
        let mut board = self.0.lock();
        let version = board.get(&me).map_or(0, |own| own.version.saturating_add(1));
        board.insert(me, Posted { version, advert, heard: Instant::now() });
    }

    pub fn board(&self) -> Board {
        self.0.lock().iter().map(|(id, posted)| (*id, (posted.version, posted.advert))).collect()
    }

    pub fn of(&self, id: ServerId, max_age: Duration) -> Option<Advert> {
        self.0.lock().get(&id).filter(|it| it.heard.elapsed() < max_age).map(|it| it.advert)
    }

    pub fn merge(&self, me: ServerId, heard: Board) {
        let mut board = self.0.lock();
        for (id, (version, advert)) in heard {
            match board.get_mut(&id) {
                Some(known) if (known.version, known.advert) >= (version, advert) => {}
                // From before a restart. Outbidding it needs neither a clock nor a file.
                Some(own) if id == me => own.version = version.saturating_add(1),
                None if id == me => {}
                _ => drop(board.insert(id, Posted { version, advert, heard: Instant::now() })),
            }
        }
    }
}

pub async fn run(node: Arc<Node>) {
    let swap = async |peer| {
        let request = Request::Adverts(node.adverts.board());
        if let Ok(heard) = node.links.call(peer, Lane::Control, &request, PATIENCE).await {
            node.adverts.merge(node.me.id, heard);
        }
    };
    let mut pause = FIRST_PAUSE;
    loop {
        tokio::time::sleep(pause).await;
        let peers = if node.me.role == Role::Voter { usize::MAX } else { 1 };
        join_all(relay::upstream(&node).into_iter().take(peers).map(swap)).await;
        pause = PAUSE.min(pause * 5 / 4);
    }
}

pub fn answer(node: &Node, heard: Board) -> Board {
    node.adverts.merge(node.me.id, heard);
    node.adverts.board()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_server_replaces_its_old_advert_whichever_sorts_higher() {
        for (old, new) in [(0, 8), (8, 0)] {
            let advert = |cores| Advert { cores, ..Advert::default() };
            let (before, after, peer) = <(Adverts, Adverts, Adverts)>::default();
            [4, old].into_iter().for_each(|cores| before.post(1, advert(cores)));
            peer.merge(2, before.board());
            after.post(1, advert(new));
            after.merge(1, peer.board());
            peer.merge(2, after.board());
            peer.merge(2, before.board());
            assert_eq!([after.board()[&1].1, peer.board()[&1].1], [advert(new); 2]);
        }
    }
}
