//! An embeddable store of Merkle state trees that many clients fork, change and commit at once.
//!
//! ```text
//! Fork, Snapshot ── view ─► trail    what forks wrote, shared by content; in memory
//!                     └───► block ─► layer   what each recent block changed; one file each
//!                             ├────► base    everything older; flat files by position
//!                             └────► archive every past block, in a store that keeps them
//! Store ─► chain (the rules), and the chain log, pruning and leases around them
//! Holder ─► some extents of the base, for the stores of other servers to read
//! ```

#![warn(missing_docs)]

// The modules are in groups, lowest first. None imports from a later group.

// Scheduling, and the plain data of records and commands.
mod command;
mod names;
#[doc(hidden)]
pub mod record;
mod sched;

// What is on disk. The hidden modules are public only for tests and tools.
mod archive;
#[doc(hidden)]
pub mod base;
mod chain;
mod chain_log;
mod directory;
#[doc(hidden)]
pub mod keys;
#[doc(hidden)]
pub mod layer;
mod orders;
mod stopped;
mod stored;

// Settings, the messages between stores, and what all of a store's views share.
mod budgets;
mod drafts;
mod options;
pub mod peers;
mod storage;

// Reading a block, and writing on top of it.
mod block;
mod owner;
mod trail;
mod view;
mod witness;

// Making a base, and checking, repairing, copying or spreading one.
mod copy;
pub mod load;
mod piece;
mod repair;
mod scrub;
mod slice;
mod spread;
mod verify;

// Turning a view into a block's layer, and sharing that before its commit.
mod adopt;
mod proof;
mod proposal;
mod publish;
mod stage;

// What a caller holds.
mod fork;
mod holder;
mod store;

pub use archive::ArchiveSummary;
pub use base::Floor;
pub use budgets::{Budgets, Revision};
pub use chain::{ChainSummary, DEFAULT_HISTORY_BLOCKS, MAX_HISTORY_BLOCKS};
pub use command::{Candidate, Command, LayerSource, Links, NoPeers, Setting, Verdict};
pub use copy::{
    abandon_copy, back_up_chain, back_up_state, copy_archive, copy_state, finish_copy,
    is_being_copied, lacks_archive, mend_store,
};
pub use directory::{Claim, Contents, EXTENTS, HOW_TO_EMPTY, Inspected, RAFT, RAFT_LOG, Work};
pub use fork::{Fork, ForkWatcher};
pub use forkwood_trees::MAX_INSERT_ITEMS;
pub use holder::{
    BackupShare, Condition, ExtentReport, Fit, Holder, HolderStats, SurvivingLeaves, VerifiedHolder,
};
pub use layer::files::LAYERS;
pub use names::share_named;
pub use options::{AdmitCopy, CopyClaim, CopyRoom, Options, WINDOW_KEY_BYTES, memory_bytes};
pub use owner::Owner;
pub use proposal::ProposalLease;
pub use publish::PublicationId;
pub use sched::{HolderRounds, Share, TimeSlice, TimeSplit, Timeline, use_cores};
pub use spread::Route;
pub use store::{
    CHANGES_PAGE_LEAVES, ChainCheck, EVENTS_PER_PAGE, FloorNeeds, NeedsCopy, OpenError,
    ProposalHandle, ProposalUse, Stats, Store, restore_state,
};
pub use verify::Verified;
pub use view::{ChangeCounts, MAX_WRITE_ITEMS, Snapshot};
pub use witness::{Making, Transition};
