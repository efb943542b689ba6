//! What the operator is told of a finished restore.

use crate::{left_out::tell_left_out, output};
use anyhow::Result;
use forkwood_replica::Doubts;
use forkwood_store::{ChainSummary, Fit, Stock};
use forkwood_trees::{BlockNumber, ExtentId};
use std::collections::BTreeMap;

pub struct Report {
    /// `None` for a server that only holds.
    pub chain: Option<ChainSummary>,
    pub doubts: Doubts,
    pub end: End,
    pub keeps_holders: bool,
    pub extents: Extents,
    pub left_out: Stock,
}

/// Where the restored chain ends.
pub enum End {
    OfAll,
    /// A log has the commit of the block that the operator has named.
    AtACommit,
    /// That block is only the tip of a state, which may have applied more since its commit.
    OfAState,
}

pub enum Extents {
    None,
    /// It is to be a holder, and neither it nor a source has any.
    Lacking,
    Restored(usize),
    Kept(BTreeMap<ExtentId, Fit>),
}

impl Report {
    pub fn tell(&self, dir: &str) -> Result<()> {
        match &self.extents {
            Extents::None => {}
            Extents::Lacking => output::line(format_args!(
                "{dir} has no extents, since it had none to keep and --from lacks leaves. Unless \
                 other hosts keep every extent, restore again with the old holders in --from."
            ))?,
            Extents::Restored(count) => {
                output::line(format_args!("Restored {count} extent(s) in {dir}, and verified."))?
            }
            Extents::Kept(fits) => tell_kept(fits, dir)?,
        }
        let Some(chain) = &self.chain else { return Ok(()) };
        let tip = chain.tip.number;
        output::line(format_args!("Restored up to block {tip} in {dir}, and verified."))?;
        tell_left_out(&self.left_out)?;
        if self.keeps_holders {
            output::line(
                "The new cluster takes the leaves from its holders' disks, and keeps the old one's \
                 `copies` until `admin set` changes that. Restore each holder, and let clients in \
                 once no extent is unreadable.",
            )?;
        }
        let later = match self.end {
            End::OfAll => return tell_doubts(chain, &self.doubts),
            End::AtACommit => "Later blocks, rewinds and finalizations are left out.".into(),
            End::OfAState => format!(
                "No log in --from has that block's commit, so the chain is as the earliest source \
                 with that tip has it: readable from block {}, and final up to block {}.",
                chain.oldest.number, chain.finalized.number
            ),
        };
        output::line(format_args!("{later} Every revocation and limit that --from has is kept."))
    }
}

fn tell_kept(fits: &BTreeMap<ExtentId, Fit>, dir: &str) -> Result<()> {
    output::line(format_args!("Kept {} extent(s) in {dir}.", fits.len()))?;
    let behind = fits.values().filter(|fit| **fit == Fit::Behind).count();
    if behind > 0 {
        output::line(format_args!(
            "{behind} of them are older than the survivors' layers, and need another holder's copy."
        ))?;
    }
    let foreign = fits.values().filter_map(|fit| match fit {
        Fit::Foreign(block) => Some(block),
        _ => None,
    });
    let Some(block) = foreign.clone().max() else { return Ok(()) };
    output::line(format_args!(
        "{} of them have blocks up to {block}, which no survivor has applied. Unless the new chain \
         has those, they stay on this disk and are not served.",
        foreign.count()
    ))
}

fn tell_doubts(chain: &ChainSummary, doubts: &Doubts) -> Result<()> {
    let renumbered = doubts.renumbered;
    let leap = renumbered.map_or(0, |renumbered| renumbered.leap);
    let next = chain.next_number.0 - leap;
    let (first, end) = (renumbered.map_or(BlockNumber(next), |it| it.first), BlockNumber(next));
    let count = end.serial().saturating_sub(first.serial());
    if count > 0 && first.series() != end.series() {
        output::line(format_args!(
            "The last {count} block(s), from about the time of an `admin lost`, were only in a log, \
             and may or may not have been acknowledged. They are kept under numbers that are {leap} \
             higher, since the old cluster may give theirs to others."
        ))?;
    } else if count > 0 {
        let (first, last) = (first.0, next - 1);
        output::line(format_args!(
            "Blocks {first} to {last} were only in a log, and may or may not have been \
             acknowledged. They are kept as blocks {} to {}, since the old cluster may give their \
             numbers to others.",
            first + leap,
            last + leap
        ))?;
    }
    let doubt = "was only in a log, and may or may not have been acknowledged. It is applied.";
    for [from, to] in &doubts.rewinds {
        output::line(format_args!("A rewind from block {from} to {to} {doubt}"))?;
    }
    if let Some(block) = doubts.finalized {
        output::line(format_args!("The finalization of block {block} {doubt}"))?;
    }
    output::line(format_args!(
        "Blocks from {next} on may be missing, and so may any rewind, finalization or revocation \
         that the old cluster acknowledged after this data was written."
    ))
}
