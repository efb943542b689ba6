//! Replicas in one process, talking over loopback. One module for each behaviour.

mod catch_up;
mod commits;
mod failover;
mod handover;
mod harness;
mod strangers;
