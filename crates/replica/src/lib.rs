//! Keeps a store in step with its cluster: Raft among the voters, a relayed feed for followers,
//! and recovery for both. [`Replica`] is the way in; `docs/replication.md` gives the design.

mod admin;
mod adverts;
mod agreement;
mod barrier;
mod codec;
mod config;
mod consensus;
mod copy;
mod era;
mod feed;
mod founding;
#[cfg(test)]
mod fuzz;
mod goal;
#[cfg(test)]
mod golden;
mod layers;
mod lifecycle;
mod log;
mod machine;
mod node;
mod peer;
mod position;
mod recent;
mod relay;
mod replica;
mod reserve;
mod scrub;
mod status;
mod submit;
mod voter;

pub use adverts::Advert;
pub use config::{Member, ReplicaConfig, Role, ServerId};
pub use founding::found;
pub use peer::ENTRY_BYTES_HEADER;
pub use peer::{CONVERSATION_MARK, Conversations};
pub use replica::Replica;
pub use status::{AdminCommand, Phase, ReplicaStatus};
pub use voter::verify_log;
