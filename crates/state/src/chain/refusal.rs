//! Why the chain refused an attempt. Every one is kept for good, so it is small and holds no text.

use forkwood_trees::{AttemptId, BlockNumber, Code, Error};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Refusal {
    StaleBase { tip: BlockNumber, base: BlockNumber },
    NoBlock(BlockNumber),
    Dropped(BlockNumber),
    BelowFinalized { to: BlockNumber, finalized: BlockNumber },
    Fenced,
    BadHistory { blocks: u64 },
    Skipped(BlockNumber),
    ParentUncommitted { tip: BlockNumber },
    ProposalDropped(BlockNumber),
    GivenUp,
    StaleVersion { tip: BlockNumber },
    Held(BlockNumber),
    OutOfSerials,
    Absorbed(BlockNumber),
    AncestorAbsorbed(BlockNumber),
    AncestorGivenUp,
}

// Recent verdicts stay in memory, however many commits are refused, so each must be small.
const _: () = assert!(size_of::<(AttemptId, Result<BlockNumber, Refusal>)>() <= 48);

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::StaleBase { tip, base } => {
                Code::StaleBase.because(format!("the tip is block {tip}, not block {base}"))
            }
            Refusal::NoBlock(block) => {
                Code::BlockNotFound.because(format!("there is no block {block}"))
            }
            Refusal::Dropped(block) => {
                Code::InvalidArgument.because(format!("block {block} was dropped by a rewind"))
            }
            Refusal::BelowFinalized { to, finalized } => Code::Finalized
                .because(format!("block {to} is below the finalized block {finalized}")),
            Refusal::Skipped(block) => Code::BlockPruned.because(format!(
                "if there was a block {block}, it was lost before a restore or an `admin lost`"
            )),
            Refusal::ParentUncommitted { tip } => Code::StaleBase
                .because(format!("the tip is block {tip}, and the parent is not committed")),
            Refusal::ProposalDropped(block) => Code::StaleBase.because(format!(
                "the proposal became block {block}, which a rewind dropped; write it again"
            )),
            Refusal::GivenUp => Code::ForkNotFound
                .because("the proposal was given up while no server that had it could be reached"),
            Refusal::StaleVersion { tip } => Code::StaleBase
                .because(format!("the chain has another version now, and its tip is block {tip}")),
            Refusal::Held(head) => Code::NotCommitted
                .because(format!("a client holds block {head}, which the rewind would drop")),
            Refusal::OutOfSerials => Code::InvalidArgument
                .because("the chain has used all its block numbers; export and import its state"),
            Refusal::Absorbed(block) => Code::StaleBase.because(format!(
                "the proposal was squashed into block {block}, which its descendant's id names"
            )),
            Refusal::AncestorAbsorbed(block) => Code::StaleBase.because(format!(
                "it builds on a proposal that was squashed into block {block}; write it again"
            )),
            Refusal::AncestorGivenUp => Code::ForkNotFound
                .because("an ancestor was given up while no server that had it could be reached"),
            Refusal::Fenced => Code::NotCommitted.because("the attempt did not happen"),
            Refusal::BadHistory { blocks } => {
                let most = crate::chain::MAX_HISTORY_BLOCKS;
                Code::InvalidArgument
                    .because(format!("history_blocks is {blocks}, and must be 1 to {most}"))
            }
        }
    }
}
