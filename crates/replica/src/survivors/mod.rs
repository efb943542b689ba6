//! What the stopped servers of a lost cluster still know, for a new cluster to begin with.
//!
//! A commit is acknowledged once it is in a majority's logs, so a survivor's log may have blocks
//! that no survivor's store has. The end of that log may also never have been committed, and the
//! old cluster may live on and give those numbers to other blocks. So all of the log is applied,
//! and the blocks that are in doubt get numbers that the old cluster never will.

use crate::{
    codec,
    consensus::{self, Entry},
    log::Unapplied,
    position::Position,
    succession,
};
use forkwood_control::Map;
use forkwood_store::{Command, NoPeers, RAFT, RAFT_LOG, Setting, Store};
use forkwood_trees::{BlockNumber, Code, Result};
use std::path::Path;

/// The furthest state among some stopped servers and backups, and the log that goes on from it.
pub struct Survivors {
    /// Which of them has that state.
    pub furthest: usize,
    position: Position,
    committed: Vec<Entry>,
    in_doubt: Vec<Entry>,
}

/// Blocks that the old cluster may or may not have acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Renumbered {
    /// The number that the first has there, if it has one.
    pub first: BlockNumber,
    /// What is added to the number of each.
    pub leap: u64,
}

impl Survivors {
    /// Takes the directory and the stamp of each, and reads their logs. It blocks.
    pub fn read(stores: &[(&Path, Vec<u8>)]) -> Result<Self> {
        let position = |(_, stamp): &(_, Vec<u8>)| match stamp.is_empty() {
            true => Ok(Position::default()),
            false => Position::from_stamp(stamp),
        };
        let positions = stores.iter().map(position).collect::<Result<Vec<_>>>()?;
        let furthest = (0..stores.len()).rev().max_by_key(|at| positions[*at].last);
        let furthest = furthest.ok_or_else(|| Code::InvalidArgument.because("nothing survives"))?;
        let position = positions[furthest].clone();
        let mut logs = Vec::new();
        for ((dir, _), other) in stores.iter().zip(&positions) {
            let is_alike =
                (&other.cluster, &other.founding) == (&position.cluster, &position.founding);
            if !is_alike || (other.last.is_none() && *dir != stores[furthest].0) {
                let (one, other) = (stores[furthest].0.display(), dir.display());
                let why = format!("{one} and {other} are not of one cluster");
                return Err(Code::InvalidArgument.because(why));
            }
            let log = dir.join(RAFT).join(RAFT_LOG);
            if let (Some(applied), true) = (position.last, log.try_exists()?) {
                logs.push(Unapplied::read(&log, applied).map_err(|error| {
                    Code::Corrupt.because(format!(
                        "{} may have acknowledged blocks, and cannot be read: {error}. To go on \
                         without it, move it out of its directory",
                        log.display()
                    ))
                })?);
            }
        }
        let known = logs.iter().filter_map(|log| log.committed).max();
        // As in an election: no other log has a committed entry that this one lacks.
        let newest = logs.into_iter().max_by_key(|log| log.entries.last().map(|last| last.log_id));
        let mut committed = newest.map_or_else(Vec::new, |log| log.entries);
        if position.registry.is_renumbered && !committed.is_empty() {
            return Err(Code::InvalidArgument.because(format!(
                "an earlier restore has renumbered blocks in {}, so the log that goes on from them \
                 does not fit; name the directories that it was restored from in its place",
                stores[furthest].0.display()
            )));
        }
        let count = committed.iter().position(|entry| Some(entry.log_id) == known);
        let in_doubt = committed.split_off(count.map_or(0, |last| last + 1));
        Ok(Self { furthest, position, committed, in_doubt })
    }

    /// The lost cluster's name.
    pub fn cluster(&self) -> &str {
        &self.position.cluster
    }

    /// The lost cluster's map, as of the furthest state.
    pub fn map(&self) -> &Map {
        &self.position.map
    }

    /// Records in a copy whether the cluster that is founded on it takes the old holders over.
    pub async fn mark(copy: &Store, keeps_holders: bool) -> Result<()> {
        if let Some(stamp) = succession::marked(&copy.stamp(), keeps_holders)? {
            copy.apply(stamp, &Command::Nothing, &NoPeers).await??;
        }
        copy.sync().await
    }

    /// Whether the log offers a block, which takes the base's leaves to work out.
    pub fn has_blocks_to_apply(&self) -> bool {
        self.committed.iter().chain(&self.in_doubt).any(offers_a_block)
    }

    /// Whether the log goes on from the furthest state at all.
    pub fn has_entries_to_apply(&self) -> bool {
        self.committed.len() + self.in_doubt.len() > 0
    }

    /// Applies the log to a copy of the furthest state.
    pub async fn apply_to(self, store: &Store) -> Result<Option<Renumbered>> {
        let Self { mut position, committed, in_doubt, .. } = self;
        apply(store, &mut position, &committed, None).await?;
        let mut renumbered = None;
        if in_doubt.iter().any(offers_a_block) {
            let first = store.chain().next_number;
            let ends = (&position.cluster, position.last, in_doubt.last().map(|last| last.log_id));
            let leap = succession::leap(first, &codec::encode(&ends))?;
            position.registry.is_renumbered = true;
            store
                .apply(position.stamp(), &Command::SkipNumbers { count: leap }, &NoPeers)
                .await??;
            renumbered = Some(Renumbered { first, leap });
        }
        apply(store, &mut position, &in_doubt, renumbered).await?;
        store.sync().await.map(|()| renumbered)
    }
}

fn offers_a_block(entry: &Entry) -> bool {
    consensus::submission(entry).is_some_and(|submission| submission.action.candidate().is_some())
}

async fn apply(
    store: &Store,
    position: &mut Position,
    entries: &[Entry],
    renumbered: Option<Renumbered>,
) -> Result<()> {
    for entry in entries {
        // Whether a change of members is a repeat matters only to the old cluster's members.
        let (next, mut command) = position.after(entry, false);
        renumbered.inspect(|renumbered| renumbered.change(command.to_mut()));
        let _any_verdict = store.apply(next.stamp(), &command, &NoPeers).await?;
        *position = next;
    }
    Ok(())
}

impl Renumbered {
    /// Gives a command the verdict that it would have had without the leap.
    fn change(self, command: &mut Command) {
        if let Command::CommitIf(.., version) | Command::RewindIf { version, .. } = command {
            version.0 = version.0.saturating_add(self.leap);
        }
        let blocks = match command {
            Command::Commit(candidate)
            | Command::CommitLinked(candidate, _)
            | Command::CommitIf(candidate, ..) => vec![&mut candidate.base],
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
            | Command::Nothing
            | Command::Recommit { .. }
            | Command::GiveUp { .. } => Vec::new(),
        };
        for block in blocks.into_iter().filter(|block| **block >= self.first) {
            block.0 = block.0.saturating_add(self.leap);
        }
    }
}

#[cfg(test)]
mod tests;
