//! Real clusters under faults. Besides its own assertions, each test ends by auditing every server
//! and checking all that its clients saw against the guarantees.

mod archives;
mod backups;
mod bad_disks;
mod disk_faults;
mod flipped_bits;
mod forgetful_voter;
mod growth;
mod joining;
mod lagging_follower;
mod large_blocks;
mod losing_fork;
mod lost_holders;
mod lost_replies;
mod mirrors;
mod paused_leader;
mod pins;
mod power_cuts;
mod pruning;
mod racing_commits;
mod random_faults;
mod returning;
mod rig;
mod sending_on;
mod set_apart;
mod sick_links;
mod simulated;
mod slow_machines;
