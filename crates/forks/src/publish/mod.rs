//! Publishing: a builder makes its block known before the commit, so that all servers are ready.
//!
//! The builder's server opens a copy of the fork's trails to every fork, starts their proof, and
//! announces them. Each other server fetches the steps and runs them: on its own base if that is
//! whole, and otherwise from a multiproof of all that they need, which it checks against the base's
//! roots. Its validators then only follow, and it has the block's layer when the commit comes. On a
//! spread base most servers have no validators, and those fetch the origin's layer instead.
//!
//! All of this runs at the publisher's expense, and a publication that is lost changes no answer.

mod abridge;
mod compare;
mod copies;
mod extension;
mod find;
mod follow;
mod mirrors;
mod origin;
mod payload;
mod receive;
mod room;
mod run;
mod sketch;
mod timing;
mod transfer;

pub use abridge::PublicationId;
pub use copies::PublishedCopy;
pub(crate) use follow::Patience;
pub(crate) use room::check_size;

use crate::drafts::{Draft, Drafting};
use crate::forest::Forest;
use crate::forest::charge::Charge;
use crate::trail::{Cursor, Holding};
use crate::view::View;
use crate::weight::Weight;
use bytes::Bytes;
use forkwood_sched::{self as sched, Background, Share};
use forkwood_transfer::peers::Link;
use forkwood_transfer::peers::publication::{Announcement, Content, Offer, SliceId};
use forkwood_trees::{BlockNumber, Code, Error, Header, Parent, Result, ServerId};
use parking_lot::Mutex;
use room::{admit, is_in_the_way};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};
use timing::{Part, Step, Timing, Totals};
use tokio::sync::watch;
use transfer::{Offered, Transfer};

/// An ordinary publication is kept for two slots. A segment that forks are on lives for as long as they do.
const LIFETIME: Duration = Duration::from_secs(12);

#[derive(Default)]
pub struct Publications {
    link: OnceLock<(ServerId, Link)>,
    /// The publications of this server and of others, oldest first.
    live: Mutex<Vec<Arc<Publication>>>,
    /// Told after each addition to those.
    admitted: tokio::sync::Notify,
    copies: Mutex<Vec<Weak<PublishedCopy>>>,
    /// Has a clone for each run that an extension waits for.
    awaited: Arc<()>,
    /// The last tip on which a publication was given priority.
    hurried: Mutex<Option<BlockNumber>>,
    /// How many more publications a server of a spread base runs before any fork here needs them.
    runs_in_demand: AtomicU32,
    /// How many publications of other servers have been run here.
    pub runs: Arc<AtomicU64>,
    /// How many there was no memory for.
    pub refusals: AtomicU64,
    times: Totals,
}

struct Publication {
    announcement: Announcement,
    timing: Arc<Timing>,
    share: Share,
    source: Source,
    /// The steps of every tree, as a log entry has them. `None` on a store without peers.
    steps: Option<Encoded>,
    /// [`Content::NewSteps`], if it extends a publication that is here.
    new_steps: OnceLock<Encoded>,
    /// The ends of its open segments, which keep them alive. They are hashed once `is_checked`.
    ends: watch::Sender<Vec<Cursor>>,
    /// Whether those have been proved here, or have been found to give the announced roots.
    is_checked: watch::Sender<bool>,
    /// Has a clone for each reader's fork that seemed to retrace it before it was open.
    early_readers: Arc<()>,
    /// Set once this server has started to prove or run the block, and to make its layer.
    running: Mutex<Weak<Drafting>>,
    /// Set once this server has started to fetch the origin's layer.
    fetching_layer: OnceLock<Weak<Drafting>>,
    /// When its block or a rival was committed. Only late validators need it after that.
    spent: OnceLock<Instant>,
    charge: Charge,
}

type Encoded = Background<Result<Bytes>>;

enum Source {
    /// What other servers can fetch, which is nothing on a store without peers.
    Here(HashMap<Content, Offered>),
    Elsewhere(Arc<Transfer>),
}

impl Publication {
    fn new(
        forest: &Forest,
        announcement: Announcement,
        share: Share,
        source: Source,
        steps: Option<Encoded>,
        timing: Arc<Timing>,
    ) -> Arc<Self> {
        Arc::new(Self {
            charge: forest.charge(announcement.bytes),
            announcement,
            timing,
            share,
            source,
            steps,
            new_steps: OnceLock::new(),
            ends: watch::Sender::default(),
            is_checked: watch::Sender::default(),
            early_readers: Arc::default(),
            running: Mutex::default(),
            fetching_layer: OnceLock::new(),
            spent: OnceLock::new(),
        })
    }

    fn weight(&self) -> Weight {
        Weight::of(self.announcement.segments_bytes)
    }

    fn has_expired(&self) -> bool {
        self.timing.age() >= self.weight().stretch(LIFETIME)
            || self.spent.get().is_some_and(|since| since.elapsed() >= LIFETIME)
    }
}

impl Publications {
    pub fn connect(&self, me: ServerId, link: &Link) {
        self.link.get_or_init(|| (me, link.clone()));
    }

    /// Starts the proving and running of a publication whose base `view` is at.
    ///
    /// Validators and the commit will need the first one on each tip, so it does not wait for idle
    /// cores. Any others do, or a publisher could take every server's cores from their clients.
    fn start(
        &self,
        view: &View,
        share: Share,
        job: impl Future<Output = Result<Arc<Draft>>> + Send + 'static,
    ) -> Background<Result<Arc<Draft>>> {
        let job = Background::start(Some(share), job);
        if view.ground_if_tip().is_some_and(|tip| self.hurried.lock().replace(tip) != Some(tip)) {
            job.hurry();
        }
        job
    }

    /// Answers a server that wants some content of a block that was published here.
    pub async fn offer(&self, id: u128, content: Content) -> Result<Offer> {
        let publication = self.find(id)?;
        let Source::Here(contents) = &publication.source else { return Err(gone()) };
        let pieces = contents.get(&content).ok_or_else(gone)?.clone().await?;
        Ok(transfer::offer(&pieces, publication.announcement.relays.len()))
    }

    /// Answers as the slice's origin, or as its relay.
    pub async fn slice(&self, slice: SliceId) -> Result<Bytes> {
        match &self.find(slice.publication)?.source {
            Source::Here(contents) => {
                let content = contents.get(&slice.content).ok_or_else(gone)?.clone();
                Ok(transfer::cut_slice(slice, &content.await?))
            }
            Source::Elsewhere(transfer) => transfer.relay(slice).await,
        }
    }

    fn find(&self, id: u128) -> Result<Arc<Publication>> {
        self.live.lock().iter().find(|it| it.announcement.id == id).cloned().ok_or_else(gone)
    }

    /// Each publication's id and publisher, and the memory that it keeps alive. The oldest is first.
    pub fn holdings(&self) -> Vec<(u128, String, Vec<Holding>)> {
        let describe = |it: &Arc<Publication>| {
            let mut holdings = Vec::from_iter(it.ends.borrow().iter().flat_map(Cursor::holdings));
            holdings.push(Holding { id: Arc::as_ptr(it).addr(), bytes: it.charge.bytes() });
            (it.announcement.id, it.announcement.publisher.clone(), holdings)
        };
        self.live.lock().iter().map(describe).collect()
    }

    /// Ends a publication before its time, and returns its drafts.
    pub fn remove(&self, id: u128) -> Vec<Arc<Drafting>> {
        let removed = self.live.lock().extract_if(.., |it| it.announcement.id == id).next();
        removed.map(discard).unwrap_or_default()
    }

    /// Call it once the block `tip` is visible. `base` is its parent, as it was forked.
    pub fn note_commit(&self, base: Parent, tip: &Header) {
        let (live, trees) = (self.live.lock(), &tip.trees[..]);
        for Publication { announcement: it, spent, .. } in live.iter().map(|it| &**it) {
            let is_passed = matches!(it.base, Parent::Block(block) if block < tip.number);
            if is_passed || it.base == base || it.trees == trees {
                spent.get_or_init(Instant::now);
            }
        }
        let same =
            |it: &&Arc<Publication>| it.announcement.base == base && it.announcement.trees == trees;
        let Some(publication) = live.iter().find(same).cloned() else { return };
        drop(live);
        let part = match publication.source {
            Source::Here(_) => Part::Origin,
            Source::Elsewhere(_) if publication.fetching_layer.get().is_some() => Part::Fetcher,
            Source::Elsewhere(_) => Part::Runner,
        };
        publication.timing.ended(Step::Committed);
        self.times.add(part, &publication.timing);
    }

    /// `Store::publication_times`.
    pub fn times(&self) -> Vec<(String, u64)> {
        self.times.counters()
    }

    pub fn sweep(&self, forest: &Forest) {
        let goes = |it: &mut Arc<Publication>| it.has_expired() || is_in_the_way(it, forest);
        let old = Vec::from_iter(self.live.lock().extract_if(.., goes));
        if !old.is_empty() {
            sched::discard(old);
        }
    }
}

/// Lets go of a publication, and returns its drafts.
fn discard(publication: Arc<Publication>) -> Vec<Arc<Drafting>> {
    let fetching_layer = publication.fetching_layer.get().and_then(Weak::upgrade);
    let drafts = publication.running.lock().upgrade().into_iter().chain(fetching_layer).collect();
    sched::discard(publication);
    drafts
}

fn gone() -> Error {
    Code::Unavailable.because("that publication is not here")
}
