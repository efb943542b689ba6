//! Serving with hollow layers, which a copy leaves so that a new follower is of use sooner.
//!
//! A read gets the records that it needs from a peer, and keeps none. A thread fills the layers
//! one by one. Folding stops at a hollow layer, so this server permits no holder to fold it, and
//! so every peer keeps it.

mod fill;
mod read;

pub(crate) use read::{Span, Wanted};

use crate::peers::{Link, PeerId};
use forkwood_trees::Error;
use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Filling {
    /// The peer that last had what was wanted.
    favourite: Mutex<Option<PeerId>>,
    /// Why the layer in hand could not be filled.
    failure: Mutex<Option<Error>>,
}

impl Filling {
    fn peers_in_turn(&self, link: &Link) -> Vec<PeerId> {
        let (mut peers, favourite) = (link.peers.ids(), *self.favourite.lock());
        peers.sort_by_key(|&peer| Some(peer) != favourite);
        peers
    }
}
