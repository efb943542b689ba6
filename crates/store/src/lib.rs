//! An embeddable store of Merkle state trees that many clients fork, change and commit at once.
//!
//! ```text
//! Fork, Snapshot ── view ─► trail    what forks wrote, shared by content; in memory
//!                     └───► block ─► layer   what each recent block changed; one file each
//!                             ├────► base    everything older; flat files by position
//!                             └────► archive every past block, in a store that keeps them
//! Store ─► chain (the rules), and the chain log, pruning and leases around them
//! ```

#![warn(missing_docs)]

// The hidden modules are the on-disk structures, public only for tests and tools.
mod adopt;
mod archive;
#[doc(hidden)]
pub mod base;
mod block;
mod chain;
mod command;
mod copy;
mod drafts;
mod fork;
#[doc(hidden)]
pub mod keys;
#[doc(hidden)]
pub mod layer;
pub mod load;
mod options;
mod owner;
pub mod peers;
mod piece;
mod proof;
mod proposal;
mod publish;
#[doc(hidden)]
pub mod record;
mod repair;
mod sched;
mod scrub;
mod spread;
mod stage;
mod storage;
mod store;
mod stored;
mod trail;
mod verify;
mod view;

pub use archive::ArchiveSummary;
pub use base::Spread;
pub use chain::{ChainSummary, DEFAULT_HISTORY_BLOCKS, MAX_HISTORY_BLOCKS};
pub use command::{Candidate, Command, LayerSource, Links, NoPeers, Setting, Verdict};
pub use copy::{
    CopyError, abandon_copy, copy_archive, copy_state, finish_copy, is_being_copied, lacks_archive,
    mend_store, restore_state,
};
pub use fork::{Fork, ForkWatcher};
pub use options::{Options, WINDOW_KEY_BYTES, memory_bytes};
pub use owner::Owner;
pub use proposal::ProposalLease;
pub use publish::PublicationId;
pub use sched::{HolderRounds, Share, TimeSlice, TimeSplit, Timeline, use_cores};
pub use store::{
    CHANGES_PAGE_LEAVES, ChainCheck, NeedsCopy, OpenError, ProposalHandle, Stats, Store,
};
pub use verify::Verified;
pub use view::{Extent, MAX_INSERT_ITEMS, MAX_WRITE_ITEMS, Snapshot};
