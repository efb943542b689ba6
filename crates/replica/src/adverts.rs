//! What each server offers to clients, as last heard. The newer advert of a server wins.

use forkwood_trees::ServerId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

/// What a server says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Advert {
    /// The cores that it offers to clients. 0 if it takes none.
    pub cores: u32,
    pub is_ready: bool,
    pub is_voter: bool,
    pub is_archive: bool,
    /// The copy of a spread base that it reads first. `None` with a whole base.
    pub copy: Option<u16>,
    /// The clients that bring all their forks to it.
    pub regulars: u32,
    /// The time that its host has lately taken from it, for every 100 that it ran.
    pub stolen_percent: u32,
    /// That is much more than the other servers lose.
    pub is_slow: bool,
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_server_replaces_its_old_advert_whichever_sorts_higher() {
        for (old, new) in [(0, 8), (8, 0)] {
            let advert = |cores| Advert { cores, ..Advert::default() };
            let (before, after, peer) = <(Adverts, Adverts, Adverts)>::default();
            [4, old].into_iter().for_each(|cores| before.post(ServerId(1), advert(cores)));
            peer.merge(ServerId(2), before.board());
            after.post(ServerId(1), advert(new));
            after.merge(ServerId(1), peer.board());
            peer.merge(ServerId(2), after.board());
            peer.merge(ServerId(2), before.board());
            assert_eq!(
                [after.board()[&ServerId(1)].1, peer.board()[&ServerId(1)].1],
                [advert(new); 2]
            );
        }
    }
}
