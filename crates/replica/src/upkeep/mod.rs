//! The work that needs no Raft: exchanging news, steps and layers with peers, and checking this
//! server's disk and chain.

pub mod abridge;
pub mod agreement;
pub mod disk_watch;
pub mod expulsion;
pub mod gossip;
pub mod layers;
pub mod learning;
pub mod pulls;
pub mod relay;
pub mod reserve;
pub mod returning;
pub mod scrub;
