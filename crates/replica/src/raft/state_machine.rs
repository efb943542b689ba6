//! Raft's view of the applier.
//!
//! A snapshot is only a log position that is durable in the store. Raft purges its log up to a
//! snapshot and no further, so the log always covers what a power loss could take from the store.

use super::Incarnation;
use crate::{
    schema::{
        consensus::{self, Entry, LogId, Types, Voters},
        position::Position,
    },
    state::node::Node,
    upkeep::pulls::Pulls,
};
use futures::{Stream, TryStreamExt};
use openraft::{
    LogIdOptionExt, RaftSnapshotBuilder, Snapshot,
    alias::{SnapshotMetaOf, SnapshotOf},
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    io,
    sync::{Arc, atomic::Ordering},
};

type Meta = SnapshotMetaOf<Types>;

#[derive(Clone)]
pub struct StateMachine {
    node: Arc<Node>,
    run: Arc<Incarnation>,
    /// What Raft has applied. The applier may be further, through the feed.
    applied: Meta,
    snapshot: Arc<Mutex<Meta>>,
}

impl StateMachine {
    /// `durable` is a position that is on disk, and that the log reaches.
    pub fn new(node: Arc<Node>, run: Arc<Incarnation>, durable: &Position) -> Self {
        run.committed.store(durable.applied(), Ordering::SeqCst);
        let applied = Meta { last_log_id: durable.last, last_membership: durable.voters.clone() };
        Self { node, run, snapshot: Arc::new(Mutex::new(applied.clone())), applied }
    }

    /// The whole entry, from those that were `loaded` with the one before or else from the log. `None`
    /// if the log has skipped it since, for a state that has it.
    async fn load(&self, id: LogId, loaded: &mut VecDeque<Entry>) -> io::Result<Option<Entry>> {
        if loaded.front().is_none_or(|entry| entry.log_id != id) {
            *loaded = self.run.log.message(id.index..u64::MAX).await?.into();
        }
        Ok(loaded.pop_front().filter(|entry| entry.log_id == id))
    }

    async fn unless_stopped(&self, work: impl Future<Output = ()>) -> io::Result<()> {
        let done = self.node.stop.run_until_cancelled(work).await;
        done.ok_or_else(|| io::Error::other("the server has stopped"))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, ()>> {
        let meta = self.applied.clone();
        self.unless_stopped(self.node.applier.make_durable(meta.last_log_id.next_index())).await?;
        let mut newest = self.snapshot.lock();
        if newest.last_log_id < meta.last_log_id {
            *newest = meta.clone();
        }
        Ok(Snapshot { meta, snapshot: () })
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = ();
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Voters)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (mut loaded, pulls) = (VecDeque::new(), Pulls::new(&self.node, None));
        while let Some((hollow, responder)) = entries.try_next().await? {
            let (applier, count) = (&self.node.applier, hollow.log_id.index + 1);
            self.run.committed.store(count, Ordering::SeqCst);
            match self.load(hollow.log_id, &mut loaded).await? {
                Some(entry) => {
                    self.unless_stopped(pulls.apply(&entry, loaded.make_contiguous())).await?;
                }
                None => {
                    applier.want(count);
                    self.unless_stopped(applier.reach(count)).await?;
                }
            }
            consensus::advance(&mut self.applied, &hollow);
            responder.into_iter().for_each(|responder| responder.send(()));
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &Meta, _: ()) -> io::Result<()> {
        self.applied = meta.clone();
        self.build_snapshot().await.map(drop)
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, ()>>> {
        Ok(Some(Snapshot { meta: self.snapshot.lock().clone(), snapshot: () }))
    }
}
