//! Previews: running a block ahead of the forks that are about to run it here.
//!
//! A validator sends a block in hundreds of small writes, and the first on each server would wait
//! for every one to be resolved and hashed. But the builder's server has the whole block already.
//! So a server *offers* each long trail whose root is asked for, by its marks. Where a fork starts
//! along an offered trail, the server fetches the steps and takes them all at once, on every core.
//!
//! This only fills trails in the ordinary way, so a lost or mistaken offer changes no answer.

use crate::block::Block;
use crate::peers::{Link, PeerId, Request};
use crate::trail::{Cursor, LINGER};
use crate::view::{decode_steps, encode_steps};
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Result, TreeId};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use tokio::sync::OnceCell;

/// A shorter trail is soon run anyway. A longer one is bulk work, and must wait its turn.
const CHANGES: RangeInclusive<u32> = 1024..=1 << 17;
/// With padding, which takes memory until it is run.
const MAX_COUNT: u32 = 1 << 20;
const MAX_OFFERS: usize = 4096;
/// Trails whose steps are kept for other servers at one time, at up to 8 MB each.
const MAX_FETCHED: usize = 16;
/// Steps spread along a tree of servers, so that none sends them more often than this.
const FAN_OUT: usize = 6;
/// On a spread base every server looks the same keys up at the same time. This keeps ahead of the
/// forks, and leaves the holders room for their reads.
const REMOTE_STEPS_AT_ONCE: usize = 256;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Offer {
    origin: PeerId,
    pub base: BlockNumber,
    tree: TreeId,
    marks: Vec<u64>,
}

#[derive(Default)]
pub(crate) struct Previews {
    link: OnceLock<(PeerId, Link)>,
    /// This server's offers and the others', oldest first.
    known: Mutex<Vec<Arc<Known>>>,
    pub runs: AtomicU64,
}

struct Known {
    offer: Offer,
    since: Instant,
    /// Whether it counts against [`MAX_FETCHED`], as it does from before its steps are here.
    is_fetched: AtomicBool,
    steps: OnceCell<Bytes>,
    /// Whether the trail is here, or is being run.
    is_taken: AtomicBool,
    /// Keeps what was run until the forks have caught up.
    end: OnceLock<Cursor>,
}

impl Previews {
    pub fn connect(&self, me: PeerId, link: &Link) {
        self.link.get_or_init(|| (me, link.clone()));
    }

    /// Tells the other servers of a cursor whose root was asked for, unless they know its trail.
    pub fn offer(&self, block: &Block, cursor: &Cursor) {
        let Some((me, link)) = self.link.get().filter(|_| is_worth_offering(cursor)) else {
            return;
        };
        let (base, tree, marks) = (block.header.number, cursor.tree, cursor.marks());
        let offer = Offer { origin: *me, base, tree, marks };
        let mut known = self.known.lock();
        if known.iter().any(|other| other.offer.continues(&offer)) {
            return;
        }
        remember(&mut known, offer.clone(), true);
        drop(known);
        let (request, asker) = (Request::Offer(offer), link.clone());
        link.runtime.spawn(async move {
            join_all(asker.peers.ids().into_iter().map(|peer| asker.ask::<()>(peer, &request)))
                .await
        });
    }

    pub fn hear(&self, offer: Offer) {
        remember(&mut self.known.lock(), offer, false);
    }

    /// Runs the rest of the trail that `cursor` is making, if just one such was offered.
    pub fn look_ahead(&self, block: &Arc<Block>, cursor: &Cursor) {
        let Some((me, link)) = self.link.get() else { return };
        let (base, tree, marks) = (block.header.number, cursor.tree, cursor.marks());
        let own = Offer { origin: *me, base, tree, marks };
        let known = self.known.lock();
        let matching = || known.iter().filter(|known| known.offer.continues(&own));
        if let Some(longest) = matching().max_by_key(|known| known.offer.marks.len())
            && matching().all(|other| longest.offer.continues(&other.offer))
            && block.forest.has_memory_to_spare()
            && !longest.is_taken.swap(true, Relaxed)
        {
            link.runtime.spawn(run(block.clone(), longest.clone()));
        }
    }

    /// The steps of an offered trail, for a server further down the tree.
    pub async fn answer(&self, block: &Block, offer: &Offer) -> Result<Bytes> {
        let known = self.known.lock().iter().find(|known| known.offer == *offer).cloned();
        self.steps(block, &*known.ok_or_else(gone)?).await
    }

    async fn steps(&self, block: &Block, known: &Known) -> Result<Bytes> {
        let ((me, link), offer) = (self.link.get().ok_or_else(gone)?, &known.offer);
        let fetched = self.known.lock().iter().filter(|k| k.is_fetched.load(Relaxed)).count();
        if !known.is_fetched.fetch_or(fetched < MAX_FETCHED, Relaxed) && fetched >= MAX_FETCHED {
            return Err(Code::Overloaded.because("too many trails are being passed on"));
        }
        let fetch = async || {
            if offer.origin != *me {
                let source = source(offer.origin, *me, link.peers.ids());
                return link.ask(source, &Request::Steps(offer.clone())).await;
            }
            let rooted = block.trails[offer.tree.at()].rooted(offer.tree).into_iter();
            let rooted = rooted.filter(is_worth_offering);
            let same = rooted.filter(|cursor| cursor.marks().starts_with(&offer.marks));
            let end = same.max_by_key(|cursor| cursor.count).ok_or_else(gone)?;
            let mut cursors: Vec<_> =
                block.forest.trees().map(|t| Cursor::start(block, t)).collect();
            cursors[offer.tree.at()] = end;
            Ok(encode_steps(block, &cursors).await)
        };
        known.steps.get_or_try_init(fetch).await.cloned()
    }

    pub fn sweep(&self) {
        let mut known = self.known.lock();
        let old = known.partition_point(|known| known.since.elapsed() >= LINGER);
        let _freed_unlocked: Vec<_> = known.drain(..old).collect();
        drop(known);
    }
}

impl Offer {
    fn continues(&self, start: &Self) -> bool {
        (self.base, self.tree) == (start.base, start.tree) && self.marks.starts_with(&start.marks)
    }
}

fn is_worth_offering(cursor: &Cursor) -> bool {
    CHANGES.contains(&cursor.change_count()) && cursor.count <= MAX_COUNT
}

fn remember(known: &mut Vec<Arc<Known>>, offer: Offer, is_here: bool) {
    if known.len() < MAX_OFFERS {
        let (is_fetched, steps, end) = Default::default();
        let (since, is_taken) = (Instant::now(), is_here.into());
        known.push(Arc::new(Known { offer, since, is_fetched, steps, is_taken, end }));
    }
}

async fn run(block: Arc<Block>, known: Arc<Known>) -> Result<()> {
    let (forest, tree) = (&block.forest, known.offer.tree);
    let steps = forest.previews.steps(&block, &known).await?;
    let mut cursor = Cursor::start(&block, tree);
    cursor.is_budgeted = true;
    let at_once = if forest.base.remote.is_some() { REMOTE_STEPS_AT_ONCE } else { usize::MAX };
    for steps in decode_steps(&forest.genesis, &steps)?[tree.at()].chunks(at_once) {
        cursor.extend(&block, steps).await?;
    }
    cursor.state(&block).await?;
    known.end.get_or_init(|| cursor);
    forest.previews.runs.fetch_add(1, Relaxed);
    Ok(())
}

/// The server above `me` in a tree that has `origin` at its top.
fn source(origin: PeerId, me: PeerId, mut others: Vec<PeerId>) -> PeerId {
    let distance = |id: &PeerId| id.wrapping_sub(origin);
    others.sort_unstable_by_key(distance);
    let place = others.partition_point(|id| distance(id) < distance(&me));
    if place <= FAN_OUT { origin } else { others[(place - 1) / FAN_OUT] }
}

fn gone() -> forkwood_trees::Error {
    Code::Unavailable.because("that trail is no longer on offer")
}

#[test]
fn steps_reach_every_server_and_none_sends_them_often() {
    let source_of = |me| source(17, me, (1..=200).filter(|&id| id != me).collect());
    let receivers = || (1..=200).filter(|&id| id != 17);
    for server in receivers() {
        let mut way = std::iter::successors(Some(server), |&at| Some(source_of(at)));
        assert!(way.position(|at| at == 17).unwrap() <= 3);
        assert!(receivers().filter(|&other| source_of(other) == server).count() <= FAN_OUT);
    }
}
