//! Publishing: a builder makes its block known before the commit, so that all servers are ready.
//!
//! The builder's server, the *origin*, opens a copy of the fork's trails to every fork, starts their
//! proof, and announces them. A server with a whole base fetches the steps, and runs and hashes them
//! from its own disk. On a spread base the relays each hash a share of the block again, and a server
//! does only as much as its forks have lately needed:
//!
//! | Its forks | It fetches, besides the steps | It hashes |
//! |---|---|---|
//! | Retrace no published block | The layer | Nothing |
//! | Ask only for a block's last roots | That, and the leaves that the steps change | Nothing |
//! | Ask for paths, or build on the block | The opening: proved groups and siblings | The new roots |
//!
//! All of this runs at the publisher's expense, and a publication that is lost changes no answer.

mod abridge;
mod checking;
mod compare;
mod copies;
mod extension;
mod find;
mod follow;
mod laggards;
mod layer;
mod mirrors;
mod opening;
mod origin;
mod payload;
mod proving;
mod receive;
mod room;
mod run;
mod seconding;
mod sketch;
mod supply;
mod timing;
mod transfer;

pub use abridge::PublicationId;
pub use copies::PublishedCopy;
pub(crate) use follow::Patience;
pub(crate) use room::check_size;

use crate::drafts::{Draft, Drafting};
use crate::forest::Forest;
use crate::forest::charge::Charge;
use crate::forest::coming_leaves::Bringer;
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
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};
use supply::Offered;
use timing::{Part, Step, Timing, Totals};
use tokio::sync::watch;
use transfer::Transfer;

/// An ordinary publication is kept for two slots. A segment that forks are on lives for as long as they do.
const LIFETIME: Duration = Duration::from_secs(12);
/// A request about a publication may overtake its announcement by this much.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(50);
/// A server does what its forks have needed of one publication for this many more, unasked.
const RUNS_PER_DEMAND: u32 = 4;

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
    /// How many more it hashes, of those that it runs.
    hashes_in_demand: AtomicU32,
    /// How many publications of other servers have been run here.
    pub runs: Arc<AtomicU64>,
    /// How many there was no memory for.
    pub refusals: AtomicU64,
    laggards: Arc<laggards::Laggards>,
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
    /// The ends of the last stage of its opening that is open here, until it has `ends`.
    stage: watch::Sender<Vec<Cursor>>,
    /// Whether `ends` have been proved here, or have been found to give the announced roots.
    is_checked: watch::Sender<bool>,
    /// Has a clone for each reader's fork that seemed to retrace it before it was open.
    early_readers: Arc<()>,
    /// Set once this server has started to prove or run the block, and to make its layer.
    running: Mutex<Weak<Drafting>>,
    /// Set once this server has started to fetch the origin's layer.
    fetching_layer: OnceLock<Weak<Drafting>>,
    /// Of the old leaves that its run here brings. The run has it until those are proved.
    bringer: Mutex<Option<Arc<Bringer>>>,
    /// Whether its run here is to hash it.
    is_to_be_hashed: AtomicBool,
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
            stage: watch::Sender::default(),
            is_checked: watch::Sender::default(),
            early_readers: Arc::default(),
            running: Mutex::default(),
            fetching_layer: OnceLock::new(),
            bringer: Mutex::default(),
            is_to_be_hashed: AtomicBool::new(false),
            spent: OnceLock::new(),
        })
    }

    fn open_stage(&self, ends: Vec<Cursor>) {
        if self.stage.send_replace(ends).is_empty() {
            self.timing.ended(Step::FirstOpened);
        }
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

    /// Whether other stores may take a layer from this one on its digest.
    pub(crate) fn has_peers(&self) -> bool {
        self.link.get().is_some()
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
        contents.get(&content).ok_or_else(gone)?.clone().await?.offer(id, content).await
    }

    /// Answers as the slice's origin, or as its relay.
    pub async fn slice(&self, slice: SliceId) -> Result<Bytes> {
        match &self.find_soon(slice.publication).await?.source {
            Source::Here(contents) => {
                contents.get(&slice.content).ok_or_else(gone)?.clone().await?.slice(slice).await
            }
            Source::Elsewhere(transfer) => transfer.relay(slice).await,
        }
    }

    /// What a peer has announced under this id.
    pub async fn announcement(&self, id: u128) -> Result<Announcement> {
        Ok(self.find_soon(id).await?.announcement.clone())
    }

    async fn find_soon(&self, id: u128) -> Result<Arc<Publication>> {
        let until_admitted = async {
            loop {
                let admitted = self.admitted.notified();
                match self.find(id) {
                    Ok(publication) => return publication,
                    Err(_) => admitted.await,
                }
            }
        };
        sched::timeout(ANNOUNCEMENT_TIMEOUT, until_admitted).await.ok_or_else(gone)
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
            Source::Elsewhere(_) if publication.ends.borrow().is_empty() => Part::Fetcher,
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
