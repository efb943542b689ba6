//! Replicas in one process, talking over loopback. One module for each behaviour.

// The replica's futures nest deeper than the default allows.
#![recursion_limit = "256"]

mod backups;
mod catch_up;
mod commits;
mod copies;
mod custody;
mod disks;
mod distance;
mod failover;
mod floor;
mod followers;
mod former_voters;
mod gone_back;
mod handover;
mod hangs;
mod harness;
mod holders;
mod lag;
mod later_voters;
mod lost;
mod membership;
mod quorum;
mod revocation;
mod room;
mod silent_peers;
mod slow_voters;
mod strangers;
mod tenure;
