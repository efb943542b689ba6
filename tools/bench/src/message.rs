//! What the processes of a run tell each other: slots, proposals, votes and results.
//!
//! Only a history carries points in time, and those are by the coordinator's clock.

use crate::chain::{Advance, Pending};
use crate::{assignment::Actor, recipe::Recipe, split::Split, tally::Tally};
use forkwood_client::KeyList;
use forkwood_trees::{BlockNumber, Code, TreeState};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// One try at a slot. A slot starts again when the tip moves under it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Round {
    pub slot: u32,
    pub attempt: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub recipe: Recipe,
    pub roots: Vec<TreeState>,
    /// The keys that the block's builder read, if it executed transfers and some validators have no
    /// view of a fork.
    pub keys: KeyList,
    /// Otherwise their name.
    pub named_keys: Vec<u8>,
    /// The sealed proposal, in a run that works ahead.
    pub sealed: Option<Box<Pending>>,
    pub split: Box<Split>,
    /// From its roots until it proposed.
    pub publishing: Duration,
}

/// The coordinator's first word to a process, once it knows who has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub actors: Vec<Actor>,
    /// How long to wait before connecting them.
    pub pause: Duration,
    /// Whether to send its history.
    pub records: bool,
}

/// From the coordinator to the processes that need it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    Chain(Advance),
    /// This proposal is agreed on, and the next block builds on it.
    Ahead(Pending),
    /// This slot's time has come, and the last one's tally is due.
    Slot(u32),
    Build(Round),
    Proposed(Round, Box<Proposal>),
    /// As much of that as builders need: this slot's block on `base` waits for its votes.
    Undecided {
        slot: u32,
        base: BlockNumber,
    },
    /// Enough validators agree. The proposer and these validators send the commit.
    Agreed(Round, Vec<u32>),
    Dropped(Round),
    /// The last slot's tally is due.
    End,
}

/// From a process to the coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    /// All of this process's clients are connected.
    Ready(u32),
    Round(Round, Progress),
    Tally(u32, Box<Tally>),
    /// More lines of its history.
    Recorded(Vec<u8>),
    /// This process's last tally has been sent.
    Done(u32),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Progress {
    Proposed(Proposal),
    Voted {
        validator: u32,
        roots: Vec<TreeState>,
        split: Box<Split>,
    },
    Raced(Entry),
    /// It will not vote, as when its base has left the window before it could fork that.
    GaveUp {
        validator: u32,
    },
}

/// How one commit of a race ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub outcome: Result<BlockNumber, Code>,
    pub took: Duration,
}
