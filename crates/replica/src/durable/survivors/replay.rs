//! Applies a lost cluster's entries to a copy of its state.

use crate::{
    durable::effect::effect,
    schema::{
        consensus::{self, Action, Entry},
        position::Position,
        registry::Renumbered,
    },
};
use forkwood_store::{Command, NoPeers, Setting, Store, Verdict};
use forkwood_trees::{BlockNumber, Code, Result};
use openraft::EntryPayload;

/// A store gives up on its leaves as soon as a server would, and these may be on a slow mount.
const LEAF_READS: usize = 8;

/// What the entries have done that the old cluster may or may not have acknowledged.
#[derive(Debug, Default)]
pub struct Doubts {
    /// Their blocks.
    pub renumbered: Option<Renumbered>,
    /// The tip before and after each of their rewinds.
    pub rewinds: Vec<[BlockNumber; 2]>,
    /// The last block that they have made final on request.
    pub finalized: Option<BlockNumber>,
}

pub(super) fn offers_a_block(entry: &Entry) -> bool {
    consensus::submission(entry).is_some_and(|submission| submission.action.candidate().is_some())
}

pub(super) struct Replay<'a> {
    pub store: &'a Store,
    pub position: Position,
    pub progress: &'a (dyn Fn() + Sync),
}

impl Replay<'_> {
    pub async fn apply(&mut self, entry: &Entry) -> Result<Verdict> {
        let is_repeat = consensus::is_repeat(entry, self.store).await?;
        let mut entry = entry.clone();
        if let (Some(renumbered), EntryPayload::Normal(submission)) =
            (self.position.registry.renumbered, &mut entry.payload)
        {
            renumbered.change(&mut submission.action);
        }
        let (next, command) = effect(&self.position, &entry, is_repeat, self.store).await?;
        let mut tries = 0..LEAF_READS;
        let verdict = loop {
            match self.store.apply(next.stamp(), &command, &NoPeers).await {
                Err(error) if error.code == Code::Unavailable && tries.next().is_some() => {}
                applied => break applied?,
            }
        };
        self.position = next;
        (self.progress)();
        Ok(verdict)
    }

    pub async fn apply_in_doubt(&mut self, entries: &[Entry]) -> Result<Doubts> {
        let mut doubts =
            Doubts { renumbered: self.position.registry.renumbered, ..Doubts::default() };
        for entry in entries {
            let before = self.store.chain();
            let _any_verdict = self.apply(entry).await?;
            let after = self.store.chain();
            if after.tip.number < before.tip.number {
                doubts.rewinds.push([before.tip.number, after.tip.number]);
            }
            if after.finalized.number > before.finalized.number && !offers_a_block(entry) {
                doubts.finalized = Some(after.finalized.number);
            }
        }
        Ok(doubts)
    }

    pub async fn apply_all(&mut self, entries: &[Entry]) -> Result<()> {
        for entry in entries {
            let _any_verdict = self.apply(entry).await?;
        }
        Ok(())
    }
}

impl Renumbered {
    /// Gives an action the effect that it would have had without the leap.
    fn change(self, action: &mut Action) {
        match action {
            Action::Chain(command) => self.change_command(command),
            Action::HoldHead(asked) => self.change_blocks(&mut asked.hold.head),
            _ => {}
        }
    }

    fn change_command(self, command: &mut Command) {
        let version = match command {
            Command::CommitIf(.., version) | Command::RewindIf { version, .. } => Some(version),
            Command::Squash(_, squash) | Command::CommitProposalIf(_, squash) => {
                squash.version.as_mut()
            }
            _ => None,
        };
        if let Some(version) = version {
            version.0 = version.0.saturating_add(self.leap);
        }
        let blocks = match command {
            Command::Commit(candidate)
            | Command::CommitLinked(candidate, _)
            | Command::CommitIf(candidate, ..)
            | Command::Squash(candidate, _)
            | Command::CommitProposalIf(candidate, _) => vec![&mut candidate.base],
            Command::Rewind { from, to, .. } | Command::RewindIf { from, to, .. } => vec![from, to],
            Command::Finalize { block }
            | Command::Administer {
                setting: Setting::Finalize(block) | Setting::Oldest(block),
                ..
            } => vec![block],
            Command::Administer { .. }
            | Command::Fence { .. }
            | Command::SetHistory { .. }
            | Command::SkipNumbers { .. }
            | Command::SkipSeries { .. }
            | Command::Nothing
            | Command::Recommit { .. }
            | Command::GiveUp { .. } => Vec::new(),
        };
        self.change_blocks(blocks);
    }

    fn change_blocks<'a>(self, blocks: impl IntoIterator<Item = &'a mut BlockNumber>) {
        for block in blocks.into_iter().filter(|block| **block >= self.first) {
            block.0 = block.0.saturating_add(self.leap);
        }
    }
}
