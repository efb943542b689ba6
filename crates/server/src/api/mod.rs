//! The calls of the protocol. [`calls`] admits each, and starts the module that serves it.

pub mod blocks;
pub mod calls;
pub mod commands;
pub mod cursors;
mod effects;
pub mod events;
pub mod key_lists;
pub mod mirrors;
pub mod proposals;
pub mod reads;
pub mod service;
pub mod session;
pub mod tips;
pub mod witnesses;
