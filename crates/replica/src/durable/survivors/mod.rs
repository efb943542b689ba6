//! What the stopped servers of a lost cluster still know, for a new cluster to begin with.
//!
//! A commit is acknowledged once it is in a majority's logs, so a survivor's log may have blocks
//! that no survivor's store has. The end of that log may also never have been committed, and the
//! old cluster may live on and give those numbers to other blocks. So all of the log is applied,
//! and the blocks that are in doubt get numbers that the old cluster never will.

mod replay;

pub use replay::Doubts;

use crate::{
    durable::{
        backup::{Decided, LoggedBlocks, is_followed},
        effect::effect,
        log::{self, Unapplied},
        succession,
    },
    schema::{
        codec,
        consensus::{self, Entry, LogId},
        position::Position,
        registry::Renumbered,
        revoked::Revocations,
    },
};
use forkwood_control::Map;
use forkwood_store::{ChainSummary, Command, NoPeers, Store};
use forkwood_trees::{BlockNumber, Code, Result};
use itertools::Itertools;
use replay::{Replay, offers_a_block};
use std::{cmp::Reverse, collections::HashSet, path::Path, sync::Arc};

/// The furthest state among some stopped servers and backups, and the logs that go on from it.
pub struct Survivors {
    /// Which of them has that state. A backup is as far as its own log reaches.
    pub furthest: usize,
    /// The state and the log of each.
    all: Vec<(Position, Option<LoggedBlocks>)>,
    /// Those that are taken only if no other leads as far.
    passed_over: Vec<usize>,
    /// From a voter's log, after all of those.
    committed: Vec<Entry>,
    in_doubt: Vec<Entry>,
    /// If the chain is to end early: what is known of the cluster after the last entry of all.
    newest: Option<Position>,
    /// What any source knows to be revoked. A restored state may know more than a further one.
    revoked: Revocations,
}

impl Survivors {
    /// Takes the directory and the stamp of each, and reads their logs. It blocks.
    pub fn read(stores: &[(&Path, Vec<u8>)]) -> Result<Self> {
        let read = |(dir, stamp): &(&Path, Vec<u8>)| {
            if stamp.is_empty() {
                return Ok((Position::default(), None));
            }
            let log = is_followed(dir).then(|| LoggedBlocks::of(dir, stamp));
            Ok((Position::from_stamp(stamp)?, log.transpose()?))
        };
        let all = stores.iter().map(read).collect::<Result<Vec<_>>>()?;
        let furthest = (0..all.len()).rev().max_by_key(|&at| {
            let end = end(&all[at]);
            (end.last, end.registry.renumbered.is_none(), all[at].0.last)
        });
        let furthest = furthest.ok_or_else(|| Code::InvalidArgument.because("nothing survives"))?;
        let position = end(&all[furthest]);
        let mut logs = Vec::new();
        for ((dir, _), (other, _)) in stores.iter().zip(&all) {
            let is_alike =
                (&other.cluster, &other.founding) == (&position.cluster, &position.founding);
            if !is_alike || (other.last.is_none() && *dir != stores[furthest].0) {
                let (one, other) = (stores[furthest].0.display(), dir.display());
                let why = format!("{one} and {other} are not of one cluster");
                return Err(Code::InvalidArgument.because(why));
            }
            if let Some((applied, log)) = position.last.zip(log::place_in(dir)?) {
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
        if position.registry.renumbered.is_some() && !committed.is_empty() {
            return Err(Code::InvalidArgument.because(format!(
                "an earlier restore has renumbered blocks in {}, so the log that goes on from them \
                 does not fit; name the directories that it was restored from in its place",
                stores[furthest].0.display()
            )));
        }
        let count = committed.iter().position(|entry| Some(entry.log_id) == known);
        let in_doubt = committed.split_off(count.map_or(0, |last| last + 1));
        let (passed_over, newest, mut revoked): (_, _, Revocations) = Default::default();
        all.iter().for_each(|source| _ = revoked.add(&end(source).registry.revoked));
        Ok(Self { furthest, all, passed_over, committed, in_doubt, newest, revoked })
    }

    /// Keeps these revocations too. A holder may have outlived every state and log.
    pub fn revoke(&mut self, revoked: &Revocations) {
        self.revoked.add(revoked);
    }

    /// The followed backup whose log reaches furthest.
    pub fn backup(&self) -> Option<usize> {
        let backups = (0..self.all.len()).filter(|&at| self.all[at].1.is_some());
        backups.max_by_key(|&at| end(&self.all[at]).last)
    }

    /// Starts from [`Self::backup`] in place of any of these states, if the logs lead as far: its
    /// own, and then that of a voter in `dirs`. It blocks.
    pub fn pass_over(&mut self, states: &[usize], dirs: &[&Path]) {
        self.passed_over = states.into();
        let Some(backup) = self.backup().filter(|_| states.contains(&self.furthest)) else {
            return;
        };
        let (from, to) = (end(&self.all[backup]).last, end(&self.all[self.furthest]).last);
        // A log that is damaged has been refused already, so this one has only been purged.
        let log_in = |dir: &&Path| Unapplied::read(&log::place_in(dir).ok()??, from?).ok();
        let logs = Vec::from_iter(dirs.iter().filter(|_| from < to).filter_map(log_in));
        // What an earlier restore has renumbered is as much in doubt as it was then.
        let certain = self.all.iter().map(end).filter(|it| it.registry.renumbered.is_none());
        let known = certain.map(|it| it.last).chain(logs.iter().map(|log| log.committed)).max();
        let stretch_of = |Unapplied { mut entries, .. }| {
            entries.truncate(entries.iter().position(|entry| Some(entry.log_id) == to)? + 1);
            Some(entries)
        };
        let stretch = (from == to).then(Vec::new).or_else(|| logs.into_iter().find_map(stretch_of));
        if let Some(mut stretch) = stretch {
            let count = stretch.partition_point(|entry| Some(entry.log_id) <= known.flatten());
            self.in_doubt.splice(..0, stretch.split_off(count));
            self.committed.splice(..0, stretch);
            self.furthest = backup;
        }
    }

    /// Has the chain end with the commit of `block`, and chooses the state that is nearest to that.
    /// `stores` are those whose stamps were read. It blocks.
    pub async fn stop_at(&mut self, block: BlockNumber, stores: &[Store]) -> Result<()> {
        let chains = &Vec::from_iter(stores.iter().map(Store::chain));
        let count_for = |at: usize| match &self.all[at] {
            (position, _) if chains[at].tip.number == block => Some(position.applied()),
            (_, log) => log.as_ref().filter(|_| block >= chains[at].next_number)?.count_for(block),
        };
        let able = (0..self.all.len()).rev().filter_map(|at| Some((at, count_for(at)?)));
        // A state with that tip may have applied any number of entries since the commit.
        let nearness = |&(at, count): &(usize, u64)| {
            (!self.passed_over.contains(&at), Reverse(count), self.all[at].0.last)
        };
        let Some((nearest, count)) = able.max_by_key(nearness) else {
            let covered = |((_, log), chain): (&(_, Option<LoggedBlocks>), &ChainSummary)| {
                log.as_ref().map_or(format!("block {}", chain.tip.number), |it| it.covered(chain))
            };
            let covered = self.all.iter().zip(chains).map(covered).unique().join(", and ");
            return Err(Code::BlockNotFound.because(format!(
                "block {block} is not covered: it can be restored at {covered}. For an earlier \
                 block that is not final, restore the first of those, and use `forkwood rewind`"
            )));
        };
        self.newest = Some(self.after_the_logs(&stores[self.furthest]).await?);
        self.committed.clear();
        self.in_doubt.clear();
        self.furthest = nearest;
        self.all[nearest].1.iter_mut().for_each(|log| log.truncate(count));
        Ok(())
    }

    /// Where the logs lead from the furthest state, whose store this is. Nothing is applied to it,
    /// so it knows only the attempts from before them.
    async fn after_the_logs(&self, store: &Store) -> Result<Position> {
        let (mut position, mut decided) = (self.position().clone(), HashSet::new());
        let mut pass = async |entry: &Entry| -> Result<()> {
            let is_new = match *position.after(entry, true).1 {
                Command::Administer { attempt, .. } | Command::Fence { attempt } => {
                    decided.insert(attempt)
                }
                _ => true,
            };
            let is_repeat = !is_new || consensus::is_repeat(entry, store).await?;
            position = effect(&position, entry, is_repeat, store).await?.0;
            Ok(())
        };
        for segment in self.logged().into_iter().flat_map(LoggedBlocks::read) {
            for Decided { entry, .. } in segment? {
                pass(&entry).await?;
            }
        }
        for entry in self.committed.iter().chain(&self.in_doubt) {
            pass(entry).await?;
        }
        Ok(position)
    }

    fn position(&self) -> &Position {
        &self.all[self.furthest].0
    }

    fn logged(&self) -> Option<&LoggedBlocks> {
        self.all[self.furthest].1.as_ref()
    }

    /// What an earlier restore has renumbered in the furthest state.
    pub fn renumbered(&self) -> Option<Renumbered> {
        self.position().registry.renumbered
    }

    /// The lost cluster's name.
    pub fn cluster(&self) -> &str {
        &self.position().cluster
    }

    /// The lost cluster's map, as of the furthest state.
    pub fn map(&self) -> &Map {
        &self.position().map
    }

    /// Whether an earlier restore has [marked](Self::mark) the furthest state to keep its holders.
    pub fn keeps_holders(&self) -> bool {
        succession::keeps_holders(self.position())
    }

    /// Records in a copy whether the cluster that is founded on it takes the old holders over.
    /// `lost` is the [map](Self::map) from before the logs.
    pub async fn mark(copy: &Store, keeps_holders: bool, lost: &Map) -> Result<()> {
        if let Some(stamp) = succession::marked(&copy.stamp(), keeps_holders, lost)? {
            copy.apply(stamp, &Command::Nothing, &NoPeers).await??;
        }
        copy.sync().await
    }

    /// The bytes of each block that the logs offer. It takes the base's leaves to work those out.
    pub fn blocks_to_apply(&self) -> Vec<u64> {
        let of_voter = self.committed.iter().chain(&self.in_doubt).filter(|it| offers_a_block(it));
        let of_backup = self.logged().into_iter().flat_map(LoggedBlocks::block_bytes);
        of_backup.chain(of_voter.map(consensus::weight_bytes)).collect()
    }

    /// Whether the furthest state is that of a backup with a log.
    pub fn is_followed(&self) -> bool {
        self.logged().is_some()
    }

    /// How many entries go on from the furthest state.
    pub fn entries_to_apply(&self) -> u64 {
        let of_voter = self.committed.len() + self.in_doubt.len();
        of_voter as u64 + self.logged().map_or(0, LoggedBlocks::entries)
    }

    /// Whether a copy of the furthest state needs [`Survivors::apply_to`].
    pub fn knows_more(&self) -> bool {
        let revoked = self.revoked.without(&self.position().registry.revoked);
        self.entries_to_apply() > 0
            || self.newest.is_some()
            || !revoked.is_empty()
            || self.later_limits(self.position()).is_some()
    }

    /// The source that an earlier restore has cut, if it has later limits than `position`.
    fn later_limits(&self, position: &Position) -> Option<&Position> {
        let cut = self.all.iter().map(end).filter(|it| it.registry.limits_as_of.is_some());
        let latest = cut.max_by_key(|it| it.registry.limits_as_of);
        latest.filter(|it| it.registry.limits_as_of >= limits_as_of(position)).filter(|it| {
            (&it.registry.limits, it.map.settings)
                != (&position.registry.limits, position.map.settings)
        })
    }

    /// Applies the logs to a copy of the furthest state, and calls `progress` for each entry.
    pub async fn apply_to(self, store: &Store, progress: &(dyn Fn() + Sync)) -> Result<Doubts> {
        let mut replay = Replay { store, position: self.position().clone(), progress };
        for segment in self.logged().into_iter().flat_map(LoggedBlocks::read) {
            for Decided { entry, block, .. } in segment? {
                let next = store.chain().next_number;
                let made = replay.apply(&entry).await?.ok().map(|header| header.number);
                // A loser may be told of the block that an earlier entry of its attempt has made.
                let fits = made == block || (block.is_none() && made < Some(next));
                if offers_a_block(&entry) && !fits {
                    return Err(Code::Corrupt.because(format!(
                        "entry {} of the backup's log does not fit its copy of the state",
                        entry.log_id.index
                    )));
                }
            }
        }
        replay.apply_all(&self.committed).await?;
        if self.in_doubt.iter().any(offers_a_block) {
            let (first, position) = (store.chain().next_number, &mut replay.position);
            let last = self.in_doubt.last().map(|last| last.log_id);
            let leap =
                succession::leap(first, &codec::encode(&(&position.cluster, position.last, last)))?;
            position.registry.renumbered = Some(Renumbered { first, leap });
            store
                .apply(position.stamp(), &Command::SkipNumbers { count: leap }, &NoPeers)
                .await??;
        }
        let doubts = replay.apply_in_doubt(&self.in_doubt).await?;
        let (mut end, mut is_altered) = (replay.position.clone(), !self.in_doubt.is_empty());
        let Position { last, mut map, registry, .. } = replay.position;
        if let Some(mut newest) = self.newest.clone().filter(|newest| newest.last != last) {
            newest.registry.limits_as_of = limits_as_of(&newest);
            Arc::make_mut(&mut map).settings = newest.map.settings;
            // Whoever was revoked later, or was made a server later, must be refused all the same.
            (newest.last, newest.map, newest.registry.renumbered) =
                (last, map, registry.renumbered);
            newest.registry.held_heads = registry.held_heads;
            (end, is_altered) = (newest, true);
        }
        if let Some(Position { registry, map, .. }) = self.later_limits(&end) {
            end.registry.limits = registry.limits.clone();
            end.registry.limits_as_of = registry.limits_as_of;
            Arc::make_mut(&mut end.map).settings = map.settings;
            is_altered = true;
        }
        is_altered |= end.registry.revoked.add(&self.revoked);
        if is_altered {
            end.registry.is_altered = true;
            store.apply(end.stamp(), &Command::Nothing, &NoPeers).await??;
        }
        store.sync().await.map(|()| doubts)
    }
}

/// Where a state gets with its own log.
fn end((position, log): &(Position, Option<LoggedBlocks>)) -> &Position {
    log.as_ref().map_or(position, |log| &log.end)
}

fn limits_as_of(position: &Position) -> Option<LogId> {
    position.last.max(position.registry.limits_as_of)
}

#[cfg(test)]
mod tests;
