//! Who has each published proposal, and when one is lost.
//!
//! ```text
//! fork servers ── Inventory ──► Roll ── plan ──► CustodyEntry ── the log ──► Custody ──► Fate
//! ```
//!
//! No publish waits for the log, so the table runs a second or two behind the servers. Whatever
//! rests on its being complete therefore waits for a *roll call*: an entry raises a number, and a
//! later one says that every server which counts has sent its inventory since.

mod table;

mod fate;
mod roll;

pub use fate::Fate;
pub use roll::{Inventory, Roll, RollFacts};
pub use table::{Custody, CustodyEntry, RollCall};
