//! Reading a spread base: who holds what, and the way to them.

use super::batcher::{Batcher, Wire};
use super::line::{Exchange, Network};
use super::routes::{Holder, Routes};
use super::short_keys::ShortKeys;
use arc_swap::ArcSwap;
use forkwood_state::base::parts::PartSet;
use forkwood_state::base::{Base, Cut, Effort, Holders, PartId, fetched::Answers, query::Query};
use forkwood_state::chain::Chain;
use forkwood_state::piece::Piece;
use forkwood_transfer::donors::Holdings;
use forkwood_transfer::peers::Link;
use forkwood_trees::{Code, ExtentId, ExtentLevel, Result, ServerId};
use futures::future::BoxFuture;
use parking_lot::RwLock;
use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use tokio::sync::mpsc::UnboundedSender;

/// The sizes of rounds and messages were chosen for a copy of this many holders.
const USUAL_WIDTH: usize = 13;
/// Bounds a message, and its reply if one holder has all the answers.
const MOST_WIDENING: usize = 16;

/// One holder, and the extents that it serves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    /// It may be the asking server itself.
    pub holder: ServerId,
    /// In any order.
    pub extents: Vec<ExtentId>,
    /// Whether nothing has been heard from it lately. It is then asked last.
    pub is_silent: bool,
}

pub struct Reader {
    pub(super) routes: ArcSwap<Routes>,
    /// How often a request has waited for holders.
    pub rounds: AtomicU64,
    /// The reads under way that have run out of holders to turn to.
    pub stranded_reads: AtomicUsize,
    /// How many holders the best copy has.
    width: AtomicUsize,
    pub(super) short_keys: ShortKeys,
    wire: OnceLock<Arc<Wire>>,
}

impl Default for Reader {
    /// It knows of no holder yet.
    fn default() -> Self {
        let cut = Cut::Extents(ExtentLevel::MAX);
        let (rounds, stranded_reads, width, short_keys, wire) = Default::default();
        Self {
            routes: ArcSwap::from_pointee(Routes { cut, holders: Vec::new() }),
            rounds,
            stranded_reads,
            width,
            short_keys,
            wire,
        }
    }
}

impl Reader {
    pub fn connect(
        &self,
        link: &Link,
        network: Option<Arc<dyn Network>>,
        chain: &Arc<RwLock<Chain>>,
    ) {
        let exchange = Exchange { link: link.clone(), network };
        self.wire.get_or_init(|| Arc::new(Wire::new(exchange, chain.clone())));
    }

    pub(super) fn wire(&self) -> Result<&Arc<Wire>> {
        self.wire.get().ok_or_else(|| Code::Unavailable.because("the store has no peers yet"))
    }

    pub fn route_extents(&self, level: ExtentLevel, mut routes: Vec<Route>) {
        routes.sort_by_key(|route| route.is_silent);
        let holder = |it: Route| (it.holder, it.extents.into_iter().collect(), it.is_silent);
        self.route(Cut::Extents(level), routes.into_iter().map(holder));
    }

    /// Each holder comes with its parts and whether it is silent, the best first. One that stays
    /// keeps its queue, and what has been observed of it.
    pub fn route(&self, cut: Cut, holders: impl Iterator<Item = (ServerId, PartSet, bool)>) {
        let old = self.routes.load();
        let staying = old.holders.iter().filter(|_| old.cut == cut);
        let batchers: HashMap<_, _> = staying.map(|it| (it.batcher.holder, &it.batcher)).collect();
        let holder = |(id, parts, is_silent)| {
            let batcher = batchers.get(&id).copied().cloned();
            Holder::new(
                batcher.unwrap_or_else(|| Arc::new(Batcher::new(id, cut))),
                parts,
                is_silent,
            )
        };
        let holders = Vec::from_iter(holders.map(holder).filter(|it| !it.parts.is_empty()));
        let mut covered = PartSet::default();
        let adds_a_part = |it: &&Holder| {
            let is_new = !it.parts.is_subset(&covered);
            covered = covered.union(&it.parts);
            is_new
        };
        self.width.store(holders.iter().filter(adds_a_part).count(), Relaxed);
        self.routes.store(Arc::new(Routes { cut, holders }));
    }

    /// What each holder of extents can lend.
    pub fn holdings(&self) -> Vec<(ServerId, Holdings)> {
        let routes = self.routes.load();
        let holders = routes.holders.iter().filter(|_| matches!(routes.cut, Cut::Extents(_)));
        holders.map(|it| (it.batcher.holder, Holdings::of(routes.cut, it.parts.iter()))).collect()
    }

    /// The holders of a piece in a random order, but the silent ones last.
    pub fn holders_of(&self, piece: Piece) -> Vec<ServerId> {
        let routes = self.routes.load();
        let has_it = |holder: &&Holder| holder.parts.contains(piece.part(routes.cut));
        let mut holders = Vec::from_iter(routes.holders.iter().filter(has_it));
        holders.sort_by_cached_key(|holder| (holder.is_silent, rand::random::<u32>()));
        holders.into_iter().map(|holder| holder.batcher.holder).collect()
    }

    /// An extent that `base` would have to read, and whose holders are all silent or unknown.
    pub fn unheard_extent(&self, base: &Base) -> Option<PartId> {
        let routes = self.routes.load();
        let heard = routes.holders.iter().filter(|holder| !holder.is_silent);
        let needed = PartSet::with_leaves(routes.cut, &base.manifest().sizes);
        let unheard = heard.fold(needed, |left, holder| left.difference(&holder.parts));
        unheard.iter().find(|part| part.extent().is_some())
    }

    /// An extent of whose holders at least half are silent, if `base` reads extents.
    pub fn extent_without_majority(&self, base: &Base) -> Option<PartId> {
        let routes = self.routes.load();
        if base.searches_alone() || routes.holders.iter().all(|holder| !holder.is_silent) {
            return None;
        }
        let mut leads = BTreeMap::<PartId, i32>::new();
        for holder in &routes.holders {
            for part in holder.parts.iter().filter(|part| part.extent().is_some()) {
                *leads.entry(part).or_default() += if holder.is_silent { -1 } else { 1 };
            }
        }
        leads.into_iter().find(|&(_, lead)| lead <= 0).map(|(part, _)| part)
    }
}

impl Holders for Reader {
    fn read<'a>(
        &'a self,
        base: &'a Base,
        queries: &'a [Query],
        effort: Effort,
        early: Option<UnboundedSender<Answers>>,
    ) -> BoxFuture<'a, Result<Answers>> {
        Box::pin(self.settle(base, queries, effort, early, true))
    }

    fn widening(&self) -> usize {
        (self.width.load(Relaxed) / USUAL_WIDTH).clamp(1, MOST_WIDENING)
    }

    fn are_heard(&self, base: &Base) -> bool {
        self.unheard_extent(base).is_none()
    }
}
