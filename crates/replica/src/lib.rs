//! Keeps a store in step with its cluster: Raft among the voters, a relayed feed for followers,
//! and recovery for both. [`Replica`] is the way in; `docs/cluster.md` gives the design.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

// The modules are listed lowest first. None imports from a later one.

mod schema;

mod durable;

mod peer;

mod state;

mod upkeep;

mod raft;

mod roles;

mod running;

#[cfg(test)]
mod fuzz;
#[cfg(test)]
mod golden;

pub use durable::backup;
pub use durable::listed_history::{ListedHistory, listed_history, listed_witnesses};
pub use durable::missing_history::missing_history;
pub use durable::survivors::{Doubts, Survivors};
pub use peer::{ENTRY_BYTES_HEADER, PeerName, PeerService};
pub use raft::voters_file::{check_voters_file, newest_voters};
pub use raft::{notes_in, verify_log};
pub use roles::holder::{HolderServer, KeptExtents, revoked_on};
pub use roles::mirror::only_swaps_receipts;
pub use running::founding::{found, found_with};
pub use running::replica::Replica;
pub use schema::config::{
    AdmitPeer, HolderConfig, Member, ReplicaConfig, Role, StatusSource, TakeLimits,
    default_voters_file,
};
pub use schema::credential::{Credential, authority_name};
pub use schema::known_revocations::{KnownRevocations, Shown};
pub use schema::load_reports::LoadReport;
pub use schema::pins::Pin;
pub use schema::registry::Renumbered;
pub use schema::revoked::{Revocations, Revoked};
pub use schema::status::{AdminCommand, Losses, Phase, ReplicaStatus};
