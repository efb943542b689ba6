//! A store among others: answering their requests, and the background work that needs them.

use super::{Inner, Store};
use crate::base::query::Query;
use crate::copy::chunk;
use crate::forest::Shelf;
use crate::layer::Layer;
use crate::pace;
use crate::peers::{Link, PeerId, Peers, Request, decode, encode};
use crate::repair::Repair;
use crate::spread::report_period;
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Error, Result};
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;

const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long a publication waits for this server to apply its base.
const BASE_TIMEOUT: Duration = Duration::from_millis(500);
const BLOCKS_BEFORE_DUE: u64 = 8;
const SCRUB_PAUSE: Duration = Duration::from_secs(1);
/// A batcher never puts this many in one request.
const MAX_REQUEST_QUERIES: usize = 4096;

impl Store {
    /// Gives the store its peers, to repair damage from and to read a spread base from. Call it
    /// once, inside the runtime that is to carry the requests. `me` is this server's id.
    pub fn connect(&self, me: PeerId, peers: Arc<dyn Peers>) {
        let link = self.inner.link.get_or_init(|| Link::new(peers));
        self.inner.forest.publications.connect(me, link);
        if let Some(remote) = &self.inner.forest.base.remote {
            remote.connect(me, link);
            tokio::spawn(trade_reports(Arc::downgrade(&self.inner), link.clone()));
        }
    }

    /// Answers what another store gave to its [`Peers::ask`]. Only trusted servers may be let in.
    pub async fn answer(&self, request: Bytes) -> Result<Bytes> {
        let inner = self.inner.clone();
        let base = &self.inner.forest.base;
        match decode(&request)? {
            Request::Report(report) => {
                let whole = || Code::InvalidArgument.because("this server's base is not spread");
                let remote = base.remote.as_ref().ok_or_else(whole)?;
                remote.hear(report).map(|()| encode(&remote.own_report(base)))
            }
            Request::Read(lists) => {
                let mut queries = Vec::new();
                for list in lists {
                    queries.append(&mut decode::<Vec<Query>>(&list)?);
                }
                if queries.len() > MAX_REQUEST_QUERIES {
                    return Err(Code::InvalidArgument.because("a request for too many records"));
                }
                Ok(encode(&base.answer(&queries).await?))
            }
            Request::Record { tree, record, as_of } => {
                pace::off_thread(move || {
                    inner.record_for_repair(tree, record, as_of).map(|r| encode(&r))
                })
                .await
            }
            Request::Layer { block, offset } => {
                let body = inner.layer_for_peers(block)?.body();
                Ok(pace::off_thread(move || encode(&chunk([&body[..]], offset))).await)
            }
            Request::Copy(request) => pace::off_thread(move || inner.lend(request)).await,
            Request::Announce(announcement) => {
                // A server that is catching up has no time for it, and no use.
                let (mut tips, base) = (inner.tip.subscribe(), announcement.base);
                let has_base = async { tips.wait_for(|tip| tip.number >= base).await.is_ok() };
                if tokio::time::timeout(BASE_TIMEOUT, has_base).await.is_ok() {
                    inner.forest.run_publication(inner.view(Some(base))?.block, announcement)?;
                }
                Ok(encode(&()))
            }
            Request::Payload(announcement, tree) => inner.forest.payload(announcement, tree).await,
        }
    }

    /// [`Store::answer`] for one who may copy this store, but is no server and has no say in it.
    pub async fn answer_backup(&self, request: Bytes) -> Result<Bytes> {
        match decode(&request)? {
            Request::Copy(_) | Request::Record { .. } | Request::Layer { .. } => {
                self.answer(request).await
            }
            _ => Err(Code::PermissionDenied.because("that request is no part of a backup")),
        }
    }

    /// Damage that has been found and could not be repaired so far. It is tried again each second.
    pub fn damage(&self) -> Option<Error> {
        let of_chain = self.inner.archiving_error.lock().clone();
        let of_chain = of_chain.filter(|error| error.code == Code::Corrupt);
        of_chain.or_else(|| self.inner.unrepaired.lock().clone())
    }
}

async fn trade_reports(inner: Weak<Inner>, link: Link) {
    let mut trades = HashMap::<PeerId, JoinHandle<Result<()>>>::new();
    while link.check_open().is_ok() {
        let peers = link.peers.ids();
        if let Some(inner) = inner.upgrade()
            && let Some(remote) = &inner.forest.base.remote
        {
            trades.retain(|_, trade| !trade.is_finished());
            let own = remote.own_report(&inner.forest.base);
            for peer in remote.due_for_reports(&own, &peers) {
                let (remote, own) = (remote.clone(), own.clone());
                let trade = async move { remote.trade_reports(peer, own).await };
                trades.entry(peer).or_insert_with(|| tokio::spawn(trade));
            }
        }
        tokio::time::sleep(report_period(peers.len())).await;
    }
}

impl Inner {
    /// The chain file, the oldest readable block and the layers, as of one moment between two
    /// commands. It blocks.
    pub(crate) fn at_rest(&self) -> Result<(Bytes, BlockNumber, Arc<Shelf>)> {
        let _no_command = self.writer.blocking_lock();
        let oldest = self.chain.read().oldest().number;
        Ok((self.ledger.snapshot()?, oldest, self.forest.shelf.load_full()))
    }

    /// `BlockPruned` only if this store will never have the layer again.
    fn layer_for_peers(&self, block: BlockNumber) -> Result<Arc<Layer>> {
        let has_had = self.chain.read().check_exists(block).is_ok();
        match self.forest.shelf.load().layers.get(&block) {
            Some(layer) => Ok(layer.clone()),
            None if has_had => Err(Code::BlockPruned.because(format!("layer {block} is pruned"))),
            None => Err(Code::Unavailable.because(format!("layer {block} is not here yet"))),
        }
    }

    pub(super) fn repair(&self, open: &AtomicBool) {
        let outcome = Repair::of_running(self).all_noted();
        self.repairs.fetch_add(outcome.repaired, Relaxed);
        let before = std::mem::replace(&mut *self.unrepaired.lock(), outcome.failure.clone());
        if let Some(error) = outcome.failure {
            if before.is_none() {
                tracing::error!(%error, "damage could not be repaired, and will be tried again");
            }
            drop(rest(RETRY_PAUSE, open));
        }
    }

    pub(super) fn settle_parts(&self, open: &AtomicBool) {
        let (base, disk) = (&self.forest.base, &self.forest.options.disk);
        let Some(remote) = &base.remote else { return };
        let settled = remote.settle_parts(base, disk);
        if let Err(error) = settled.and(base.index_all_parts(&self.forest.shelf.load_full().layers))
        {
            tracing::warn!(%error, "a part of the base could not be moved, and will be tried again");
            drop(rest(RETRY_PAUSE, open));
        }
    }

    /// Runs until the store closes.
    pub(super) fn scrub(&self, open: &AtomicBool) {
        let bytes_per_s = self.forest.options.scrub_bytes_per_s as f64;
        let mut checked = BlockNumber(0);
        let mut pace = |bytes| {
            self.scrub_next_to_fold(&mut checked);
            rest(Duration::from_secs_f64(bytes as f64 / bytes_per_s), open)
        };
        while rest(SCRUB_PAUSE, open).is_ok() {
            let archive = self.chain.read().archive().clone();
            let of_chain = archive.scrub(&mut pace);
            drop(archive);
            match self.forest.scrub(&mut pace).and(of_chain) {
                Ok(()) => drop(self.scrubs.fetch_add(1, Relaxed)),
                Err(error) if open.load(Relaxed) => tracing::warn!(%error, "a scrub failed"),
                Err(_) => {}
            }
        }
    }

    /// A layer can be repaired only until the peers fold it, and one pass over a large base
    /// outlasts many layers. So each is also checked a little before it is due.
    fn scrub_next_to_fold(&self, checked: &mut BlockNumber) {
        let near_due = {
            let chain = self.chain.read();
            let history = chain.summary().history_blocks;
            let height = (chain.tip().height.0 + BLOCKS_BEFORE_DUE).saturating_sub(history);
            let mut blocks = chain.lineage(chain.tip().number);
            blocks.find(|block| block.height.0 <= height).unwrap_or(chain.oldest()).number
        };
        let after = std::mem::replace(checked, near_due);
        let shelf = self.forest.shelf.load_full();
        let newly_near =
            shelf.layers.values().filter(|l| after < l.number() && l.number() <= near_due);
        newly_near.for_each(|layer| self.forest.scrub_layer(layer));
    }
}

/// Sleeps, and fails as soon as the store closes.
fn rest(duration: Duration, open: &AtomicBool) -> Result<()> {
    let end = Instant::now() + duration;
    while open.load(Relaxed) {
        match end.checked_duration_since(Instant::now()) {
            Some(left) => std::thread::park_timeout(left),
            None => return Ok(()),
        }
    }
    Err(Code::Unavailable.because("the store was closed"))
}
