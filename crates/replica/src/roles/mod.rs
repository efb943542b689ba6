//! What a voter, a follower, a holder and a mirror each do, and the ways from any of them to the
//! leader.

pub mod admin;
pub mod admission;
pub mod backup_service;
pub mod confirm;
pub mod control;
pub mod enlist;
pub mod feed;
pub mod held_heads;
pub mod holder;
pub mod identities;
pub mod lasting;
pub mod mirror;
pub mod receipts;
pub mod revoke;
pub mod stopping;
pub mod submit;
pub mod voter;
