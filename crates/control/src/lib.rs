//! Decides which holder keeps each extent of a spread base, and how far all may fold. It has no
//! I/O and reads no clock, so a simulator can drive it through hours of faults.
//!
//! ```text
//! servers ── Heartbeat ──► Heartbeats ─┐               ┌─ plan ───► Entry ── the log ──► Map
//!                                 Map ─┼─► Situation ──┼─ orders ─► what each holder is to do
//!                               Chain ─┘               └─ health ─► what the operator is told
//! ```
//!
//! Data is only ever moved in one way. A copy of an extent is *assigned* to a holder, which fetches
//! and proves it. Once every assigned holder has the extent, all the others *release* it.
//!
//! The same heartbeats decide who has each published proposal, and when one is lost: see [`Custody`].

#![warn(missing_docs)]

// Lowest first.
mod limit;
mod pile;
mod settings;

mod overdue;

mod chain;
mod migration;

mod map;

mod entry;
mod growth;
mod heartbeat;
mod situation;

mod lasting;
mod old_parts;
mod orders;
mod plan;
mod room;

mod custody;
mod departures;
mod dues;
mod first_holders;
mod health;

pub use chain::{Chain, leaf_bytes};
pub use custody::{Custody, CustodyEntry, Fate, Inventory, Roll, RollCall, RollFacts};
pub use dues::Dues;
pub use entry::{Change, Entry};
pub use first_holders::FirstHolders;
pub use health::{ExtentCounts, ExtentState, Health, Warning, ZoneHealth};
pub use heartbeat::{
    Capacity, ForkServerReport, Have, Heartbeat, Heartbeats, HolderReport, Silence,
};
pub use limit::{Limit, LimitValues};
pub use map::{CopyId, Floor, Holder, Holding, Map, Site, Stage, Version};
pub use migration::{Migration, Share};
pub use orders::{Fetch, Orders};
pub use overdue::FloorHistory;
pub use pile::{Folder, Full, IndexedKeys, KeyBudget, Load, Pile};
pub use plan::deal;
pub use settings::{Chosen, Setting, Settings};
pub use situation::Situation;
