//! What the servers of a strided base learn from each other's reports, in place of a floor.

use super::{Base, PartId, Spread};
use forkwood_trees::{BlockNumber, ServerId};

/// The other servers of a strided base, as `base` sees them.
pub(crate) trait Reports: Send + Sync {
    /// This server's place among the holders.
    fn spread(&self) -> &Spread;

    /// The servers among `peers` that have been heard from lately.
    fn responsive(&self, peers: Vec<ServerId>) -> Vec<ServerId>;

    /// The parts that are neither here nor on a server whose last report is on time.
    fn unheard_parts(&self, base: &Base) -> Vec<u16>;

    /// How far `base` may fold its parts without failing another server's reads.
    fn horizon(&self, base: &Base) -> BlockNumber;

    /// The newest block that a majority of the copies of every part has folded.
    fn folded_by_majority(&self, base: &Base) -> BlockNumber;

    /// A part of which no majority of the copies has been heard from lately, if there is one.
    fn part_without_majority(&self, base: &Base) -> Option<PartId>;

    /// A view must descend from this block to be read. Holders fold past a pin only if they have
    /// passed its server over.
    fn readable_from(&self, base: &Base) -> BlockNumber;

    /// Every block with a lower number has left the window, on some server and so for good.
    fn pruned_below(&self) -> BlockNumber;
}
