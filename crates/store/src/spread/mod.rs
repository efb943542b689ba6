//! A spread base: several servers hold one copy of the base between them.
//!
//! A [`Reader`] gets queries answered by whoever holds the parts. If those are extents, the store is
//! told their holders and the floor.
//!
//! With strided parts, servers tell each other how far they have folded and how far they *permit*
//! folding: every view of a server descends from the block that it permits. Holders fold no further
//! than all permit, and a server keeps each layer until a majority of every part's copies has
//! folded it.
//!
//! Either way only keeps replies usable. Safety rests on the reader, which checks each reply's
//! [`Folding`], and its state against the chain.
//!
//! [`Folding`]: crate::base::Folding

mod batcher;
mod claims;
mod growing;
mod laggards;
mod notice;
mod peer_table;
mod read;
mod reader;
mod rebuild;
mod remote;
mod round;
mod routes;

pub(crate) use growing::{Successors, give_up_whole_base, is_to_be_spread};
pub(crate) use notice::while_layers_are_kept;
pub(crate) use peer_table::report_period;
pub(crate) use reader::Reader;
pub use reader::Route;
pub(crate) use rebuild::PartMover;
pub(crate) use remote::Remote;

use crate::base::Spread;
use crate::peers::Cut;

impl Spread {
    fn cut(&self) -> Cut {
        Cut { parts: self.parts, copies: self.copies }
    }
}
