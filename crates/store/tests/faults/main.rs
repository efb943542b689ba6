//! The store under power cuts, failing disks, damage and lost servers.
//!
//! Each test replays a seeded history, and compares leaves, paths and look-ups with a store that
//! met no fault and never folded. That one is checked against a naive model in `tests/model`.

#[path = "../fleet/mod.rs"]
mod fleet;
mod history;
mod leaps;
#[path = "../net/mod.rs"]
mod net;

mod archive;
mod batches;
mod extents;
mod failed_look_ups;
mod failed_syncs;
mod failing_disk;
mod header_keys;
mod keys;
mod long_copies;
mod nested_calls;
mod orders;
mod outlived_stores;
mod pacing;
mod padding;
mod past_blocks;
mod peer_requests;
mod power_cuts;
mod proofs;
mod repair;
mod stale;
mod state_copy;
mod unequal_layers;
mod verify;
mod whole_publishing;
