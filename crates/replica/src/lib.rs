//! Keeps a store in step with its cluster: Raft among the voters, a relayed feed for followers,
//! and recovery for both. [`Replica`] is the way in; `docs/replication.md` gives the design.
//!
//! Each module imports only those on the lines below it, or to its right:
//!
//! ```text
//! replica, lifecycle, service, backup_service, founding     the way in, and the answers to peers
//! mirror                                    what a mirror may ask, and its own task
//! admin, enlist, revoke, voter, submit, confirm, feed   what needs Raft
//! copy, store_peers                         getting a store, and its way to the peers
//! control, holder                           planning for the holders, and a server that is one
//! raft                                      one run of Raft, and the survey before it
//! abridge, scrub, agreement, reserve, gossip, learning, pulls, layers, relay
//! survivors, succession                     a new cluster from an old one's data
//! directory                                 whose the data directory is
//! node                                      the state that all tasks share
//! backup, peer, applier, log, read_index, roster, position, consensus, and the plain types
//! ```

mod abridge;
mod admin;
mod agreement;
mod applier;
pub mod backup;
mod backup_service;
mod codec;
mod config;
mod confirm;
mod consensus;
mod control;
mod copy;
mod directory;
mod disk_watch;
mod enlist;
mod feed;
mod founding;
#[cfg(test)]
mod fuzz;
mod goal;
#[cfg(test)]
mod golden;
mod gossip;
mod holder;
mod layers;
mod learning;
mod lifecycle;
mod load_reports;
mod log;
mod mirror;
mod node;
mod oversight;
mod pace;
mod peer;
mod position;
mod pulls;
mod raft;
mod read_index;
mod recent;
mod registry;
mod relay;
mod replica;
mod reserve;
mod revoke;
mod revoked;
mod room;
mod roster;
mod round_trips;
mod scrub;
mod service;
mod status;
mod store_peers;
mod strangers;
mod submit;
mod succession;
mod survivors;
mod unsettled;
mod voter;
mod voter_sets;
mod watched;

pub use config::{
    AdmitPeer, HolderConfig, Member, ReplicaConfig, Role, StatusSource, TakeLimits,
    default_voters_file,
};
pub use founding::{found, found_with};
pub use holder::{HolderServer, KeptExtents};
pub use load_reports::LoadReport;
pub use peer::{ENTRY_BYTES_HEADER, PeerService, RPC_MARK};
pub use raft::verify_log;
pub use registry::Renumbered;
pub use replica::Replica;
pub use revoked::{KnownRevocations, Revocations, Revoked};
pub use status::{AdminCommand, Losses, Phase, ReplicaStatus};
pub use survivors::Survivors;
