//! A spread base: several servers hold one copy of the base between them.
//!
//! A [`Reader`] gets queries answered by whoever holds the leaves. The store is told who that is,
//! and the floor, which only keeps replies usable. Safety rests on the reader, which checks each
//! reply's [`Folding`], and its state against the chain.
//!
//! [`Folding`]: forkwood_state::base::Folding

// Messages, and their way to a holder and back.
pub mod connection;
mod line;
mod message;

// Rounds: whom they ask, when they leave, and what their replies settle.
mod batcher;
mod beat;
mod convoy;
mod laggards;
mod lateness;
mod pace;
mod read;
mod reader;
mod round;
mod routes;
mod short_keys;
mod turns;

pub use line::Network;
pub use message::answer;
pub use reader::{Reader, Route};
