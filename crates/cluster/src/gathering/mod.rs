//! Seeding a large spread state without hashing it twice.
//!
//! Each holder hashes its own extents as it writes them, and sends their stripes' roots to one
//! gatherer. That waits until copies agree on every extent. It then gives each holder the few nodes
//! above its extents, and each fork server all the stripes' roots.

mod calling;
mod serving;
mod tally;
mod wire;

pub use calling::Gatherer;
pub use serving::gather;
