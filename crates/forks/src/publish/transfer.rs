//! Moving a publication's bytes from its origin to any number of servers.
//!
//! The bytes come in slices, and each slice has another server as its *relay*. The relay gets it
//! from the origin and gives it to all who ask. So no server sends much more than one copy, and
//! every byte makes two hops, however large the cluster is. A slice is made when it is asked for,
//! and is used as soon as it has come. A share's slices are made by their relay, which checks it.

use super::gone;
use super::laggards::Laggards;
use super::supply::{step_slices, unseal};
use bytes::Bytes;
use forkwood_transfer::peers::publication::{Announcement, Content, Offer, SliceId};
use forkwood_transfer::peers::{Link, Request, encode};
use forkwood_trees::{Result, ServerId};
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::{sleep, timeout};

/// With one slice for each relay, the origin would idle while those pass them on.
const SLICES_IN_FLIGHT_PER_RELAY: usize = 2;
const MIN_SLICES_IN_FLIGHT: usize = 8;
/// Each takes a few megabytes, and receivers ask for the shares in order.
pub(super) const CHECKS_AT_ONCE: usize = 3;
/// A relay may be down, so after this with no slice at all, the next source is asked too.
const RELAY_TIMEOUT: Duration = Duration::from_millis(750);
/// The second source is asked once the other slices have left one behind for half as long as they
/// took, within these bounds.
const STALL: RangeInclusive<Duration> = Duration::from_millis(20)..=Duration::from_millis(150);
/// The same for a share. Its second source has the origin check it again, so with a short stall the
/// origin's few cores repeat a third of all checks, and every server waits for those.
const SHARE_STALL: Duration = Duration::from_millis(200);
/// While anything is being fetched, the origin is hailed this often.
const HAIL_PERIOD: Duration = Duration::from_millis(200);
/// An origin that has left a hail unanswered for this long counts as silent, until it answers.
const HAIL_TIMEOUT: Duration = Duration::from_millis(700);

pub(super) type Slice = Shared<BoxFuture<'static, Result<Bytes>>>;

/// One publication as a server other than its origin fetches it, and relays it.
pub(super) struct Transfer {
    link: Link,
    me: ServerId,
    publication: u128,
    origin: ServerId,
    relays: Vec<ServerId>,
    shares: u32,
    /// How many slices its steps are likely to have.
    step_slices: u32,
    laggards: Arc<Laggards>,
    /// Has a permit for each share that may be checked here at once.
    pub checking: Arc<Semaphore>,
    /// The slices that this server has asked of the origin, and the shares that it has checked.
    relayed: watch::Sender<HashMap<SliceId, Slice>>,
    /// Held by the one fetch that hails the origin.
    hailing: tokio::sync::Mutex<()>,
    pub is_origin_silent: watch::Sender<bool>,
}

/// A slice that is on its way. It is not fetched once this is dropped.
pub(super) struct Coming(oneshot::Receiver<Result<Bytes>>);

type Arrival = oneshot::Sender<Result<Bytes>>;

impl Coming {
    fn many(count: u32) -> (Vec<Arrival>, Vec<Self>) {
        (0..count).map(|_| oneshot::channel()).map(|(sender, it)| (sender, Self(it))).unzip()
    }

    pub async fn bytes(self) -> Result<Bytes> {
        self.0.await.map_err(|_| gone())?
    }
}

/// How the slices of one content have come so far.
struct Progress {
    began: Instant,
    last_arrival: Option<Instant>,
    /// Stalls count from this. If a slice that was asked elsewhere moved it, those that stall
    /// together would be asked elsewhere one by one.
    last_unaided: Option<Instant>,
    /// How many more must come before the rest can count as left behind.
    to_half: usize,
    /// If they are used in order, when each was first overtaken.
    overtaken: Option<Vec<Instant>>,
    is_in_shares: bool,
}

impl Progress {
    fn of(content: Content, slices: usize) -> Self {
        let is_in_order = matches!(content, Content::Opening | Content::NewOpening);
        Self {
            began: Instant::now(),
            last_arrival: None,
            last_unaided: None,
            to_half: slices / 2,
            overtaken: is_in_order.then(Vec::new),
            is_in_shares: content.is_in_shares(),
        }
    }

    /// `place` is that of the last source that was asked.
    fn note_arrival(&mut self, number: u32, place: usize) {
        let now = *self.last_arrival.insert(Instant::now());
        self.last_unaided = self.last_unaided.filter(|_| place > 0).or(Some(now));
        self.to_half = self.to_half.saturating_sub(1);
        if let Some(overtaken) = &mut self.overtaken {
            overtaken.resize(overtaken.len().max(number as usize), now);
        }
    }

    /// When to ask another source for a slice, having last asked the one at `place` at `asked`.
    fn due(&self, number: u32, place: usize, asked: Instant) -> Instant {
        let timed_out = asked.max(self.last_arrival.unwrap_or(asked)) + RELAY_TIMEOUT;
        if self.is_in_shares {
            return match self.last_unaided.filter(|_| place == 0 && self.to_half == 0) {
                Some(last) => last.max(asked) + SHARE_STALL,
                None => timed_out + RELAY_TIMEOUT * place as u32,
            };
        }
        let overtaken = self.overtaken.as_ref().and_then(|it| it.get(number as usize).copied());
        let Some(left) = overtaken.or(self.last_unaided).filter(|_| place == 0) else {
            return timed_out;
        };
        let is_behind = overtaken.is_some() || self.to_half == 0;
        let stall = if is_behind { (left - self.began) / 2 } else { Duration::MAX };
        left.max(asked) + stall.clamp(*STALL.start(), *STALL.end())
    }
}

/// Those of `peers` that are to pass a publication on. Every receiver waits for the slowest of them.
///
/// If over two thirds seem unwell, it is more likely this server that hears badly.
pub(super) fn choose_relays(
    peers: &[ServerId],
    is_unwell: impl Fn(ServerId) -> bool,
) -> Vec<ServerId> {
    let well = Vec::from_iter(peers.iter().copied().filter(|&peer| !is_unwell(peer)));
    if 3 * well.len() >= peers.len() { well } else { peers.to_vec() }
}

/// Whom to ask, in order: two relays and then the origin. If every receiver turned to the
/// origin as soon as one relay was slow, it would send a copy to each just when the network is
/// full.
pub(super) fn sources(slice: SliceId, origin: ServerId, relays: &[ServerId]) -> Vec<ServerId> {
    // Each content starts at another relay, so that short ones do not all fall to the same few.
    let content = if slice.content.is_in_shares() { Content::Layer } else { slice.content };
    let first = xxhash_rust::xxh3::xxh3_64(&encode(&SliceId { content, number: 0, ..slice }));
    let place = (first as u32) as usize + slice.number as usize;
    let count = relays.len().min(2);
    (0..count).map(|next| relays[(place + next) % relays.len()]).chain([origin]).collect()
}

impl Transfer {
    pub fn new(
        (me, link): &(ServerId, Link),
        announcement: &Announcement,
        laggards: &Arc<Laggards>,
    ) -> Arc<Self> {
        laggards.note_publication(announcement.id);
        Arc::new(Self {
            link: link.clone(),
            me: *me,
            publication: announcement.id,
            origin: announcement.origin,
            relays: announcement.relays.clone(),
            shares: announcement.shares,
            step_slices: step_slices(announcement).unwrap_or(0) as u32,
            laggards: laggards.clone(),
            checking: Semaphore::new(CHECKS_AT_ONCE).into(),
            relayed: watch::Sender::default(),
            hailing: tokio::sync::Mutex::default(),
            is_origin_silent: watch::Sender::default(),
        })
    }

    pub fn has_a_silent_origin(&self) -> bool {
        *self.is_origin_silent.borrow() || self.link.peers.has_fallen_silent(self.origin)
    }

    /// Fails `work` if the origin falls silent first.
    pub async fn while_origin_answers<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut is_silent = self.is_origin_silent.subscribe();
        tokio::select! {
            biased;
            done = work => done,
            _ = is_silent.wait_for(|is_silent| *is_silent) => Err(gone()),
        }
    }

    /// Waits until the origin has `content`, and fetches all of it.
    pub async fn fetch(self: Arc<Self>, content: Content) -> Result<Bytes> {
        let slices =
            try_join_all(self.slices(content).await?.into_iter().map(Coming::bytes)).await?;
        Ok(if let [only] = &slices[..] { only.clone() } else { slices.concat().into() })
    }

    /// Starts to fetch `content` at once, and gives its slices as soon as the origin has it.
    pub fn slices(self: Arc<Self>, content: Content) -> impl Future<Output = Result<Vec<Coming>>> {
        let (offered, coming) = oneshot::channel();
        let fetching = self.clone();
        let (arrivals, early) =
            Coming::many(if content == Content::Steps { self.step_slices } else { 0 });
        self.start(async move {
            futures::join!(
                fetching.fetch_offered(content, early, offered),
                fetching.fetch_slices(content, arrivals)
            );
        });
        async { coming.await.map_err(|_| gone())? }
    }

    /// Starts to fetch the slices of `content`, which is in shares and so needs no offer.
    pub fn shares(self: Arc<Self>, content: Content) -> Vec<Coming> {
        let ((arrivals, coming), fetching) = (Coming::many(self.shares), self.clone());
        self.start(async move { fetching.fetch_slices(content, arrivals).await });
        coming
    }

    fn start(self: Arc<Self>, fetching: impl Future<Output = ()> + Send + 'static) {
        self.link.runtime.clone().spawn(async move {
            tokio::select! {
                biased;
                () = fetching => {}
                never = self.hail_origin() => match never {},
            }
        });
    }

    /// A slice from the origin, which is asked for it once, or of a share that is checked here.
    pub async fn relay(&self, slice: SliceId) -> Result<Bytes> {
        let mut relayed = self.relayed.subscribe();
        if !slice.content.is_in_shares() || sources(slice, self.origin, &self.relays)[0] != self.me
        {
            let ask = || self.link.ask_raw(self.origin, &Request::Slice(slice)).boxed().shared();
            self.relayed.send_if_modified(|relayed| {
                relayed.entry(slice).or_insert_with(ask);
                false
            });
        }
        // A request for a share may overtake the claim.
        let found =
            relayed.wait_for(|it| it.contains_key(&slice)).map(|it| Some(it.ok()?[&slice].clone()));
        timeout(RELAY_TIMEOUT, found).await.ok().flatten().ok_or_else(gone)?.await
    }

    pub fn keep_share(&self, share: SliceId, bytes: Slice) {
        self.relayed.send_modify(|relayed| drop(relayed.insert(share, bytes)));
    }

    /// A frozen origin looks like one that is slow to make its content, but for this.
    async fn hail_origin(&self) -> Infallible {
        let _turn = self.hailing.lock().await;
        loop {
            sleep(HAIL_PERIOD).await;
            let mut answer = self.link.ask_raw(self.origin, &Request::Hail).boxed();
            if timeout(HAIL_TIMEOUT, &mut answer).await.is_err() {
                self.is_origin_silent.send_replace(true);
                if answer.await.is_err() {
                    continue;
                }
            }
            self.is_origin_silent.send_replace(false);
        }
    }

    /// The `early` slices are on their way already, and are dropped if the offer has another count.
    async fn fetch_offered(
        &self,
        content: Content,
        early: Vec<Coming>,
        mut offered: oneshot::Sender<Result<Vec<Coming>>>,
    ) {
        let publication = self.publication;
        let offer = tokio::select! {
            offer = self.link.ask(self.origin, &Request::Offer(publication, content)) => offer,
            () = offered.closed() => return,
        };
        let count = match offer {
            Ok(Offer::Sliced(count)) => count,
            Ok(Offer::Whole(bytes)) => {
                let (arrived, whole) = oneshot::channel();
                _ = arrived.send(unseal(SliceId { publication, content, number: 0 }, bytes));
                self.is_origin_silent.send_replace(false);
                return drop(offered.send(Ok(vec![Coming(whole)])));
            }
            Err(error) => return drop(offered.send(Err(error))),
        };
        self.is_origin_silent.send_replace(false);
        if early.len() == count as usize {
            return drop(offered.send(Ok(early)));
        }
        drop(early);
        let (arrivals, coming) = Coming::many(count);
        drop(offered.send(Ok(coming)));
        self.fetch_slices(content, arrivals).await;
    }

    async fn fetch_slices(&self, content: Content, arrivals: Vec<Arrival>) {
        let (publication, progress) =
            (self.publication, Mutex::new(Progress::of(content, arrivals.len())));
        let fetch = |(number, mut arrived): (u32, Arrival)| {
            let fetching = self.fetch_slice(SliceId { publication, content, number }, &progress);
            async move {
                tokio::select! {
                    biased;
                    () = arrived.closed() => {}
                    slice = fetching => drop(arrived.send(slice)),
                }
            }
        };
        let in_flight = MIN_SLICES_IN_FLIGHT.max(SLICES_IN_FLIGHT_PER_RELAY * self.relays.len());
        stream::iter((0..).zip(arrivals)).for_each_concurrent(in_flight, fetch).await;
    }

    async fn fetch_slice(&self, slice: SliceId, progress: &Mutex<Progress>) -> Result<Bytes> {
        let ask = async |source| match source == self.me {
            true => unseal(slice, self.relay(slice).await?),
            false => unseal(slice, self.link.ask_raw(source, &Request::Slice(slice)).await?),
        };
        let sources = sources(slice, self.origin, &self.relays);
        let (mut asked, mut failure) = (FuturesUnordered::new(), gone());
        for (tried, &source) in sources.iter().enumerate() {
            asked.push(ask(source));
            let (since, is_last) = (Instant::now(), tried + 1 == sources.len());
            let due = || progress.lock().due(slice.number, tried, since);
            while !asked.is_empty() {
                // An arrival may bring the time forward.
                let wait = due().saturating_duration_since(Instant::now()).min(*STALL.start());
                match timeout(if is_last { RELAY_TIMEOUT } else { wait }, asked.next()).await {
                    Ok(Some(Ok(bytes))) => {
                        progress.lock().note_arrival(slice.number, tried);
                        return Ok(bytes);
                    }
                    Ok(Some(Err(error))) if is_last => failure = error,
                    Ok(_) => break,
                    Err(_) if !is_last && due() <= Instant::now() => {
                        if tried == 0 && slice.content.is_in_shares() {
                            self.laggards.note_late(self.publication, source);
                        }
                        break;
                    }
                    Err(_) => {}
                }
            }
        }
        Err(failure)
    }
}

#[test]
fn slices_are_dealt_evenly_and_each_has_two_relays_before_the_origin() {
    let origin = ServerId(1);
    let relays = Vec::from_iter((2..=48).map(ServerId));
    let slice = |number| SliceId { publication: 7, content: Content::Layer, number };
    let sources = Vec::from_iter((0..94).map(|number| sources(slice(number), origin, &relays)));
    for relay in &relays {
        assert_eq!(sources.iter().filter(|sources| sources[0] == *relay).count(), 2);
    }
    assert!(sources.iter().all(|it| it.len() == 3 && it[0] != it[1] && it[2] == origin));
}

#[test]
fn a_share_is_asked_elsewhere_only_once_half_of_the_others_have_come() {
    for content in [Content::OldLeaves, Content::Layer] {
        let mut progress = Progress::of(content, 60);
        let asked = progress.began;
        (0..29).for_each(|number| progress.note_arrival(number, 0));
        assert!(progress.due(59, 0, asked) >= asked + RELAY_TIMEOUT);
        progress.note_arrival(29, 0);
        assert_eq!(progress.due(59, 0, asked), progress.last_arrival.unwrap() + SHARE_STALL);
        let slice = SliceId { publication: 7, content, number: 59 };
        assert_ne!(sources(slice, ServerId(1), &[2, 3].map(ServerId))[1], ServerId(1));
    }
}

#[test]
fn slices_that_stall_together_are_asked_elsewhere_together() {
    for content in [Content::Layer, Content::Steps] {
        let mut progress = Progress::of(content, 28);
        let asked = progress.began;
        (0..21).for_each(|number| progress.note_arrival(number, 0));
        let due = progress.due(27, 0, asked);
        std::thread::sleep(Duration::from_millis(1));
        progress.note_arrival(21, 1);
        assert_eq!(progress.due(27, 0, asked), due);
        progress.note_arrival(22, 0);
        assert!(progress.due(27, 0, asked) > due);
    }
}

#[test]
fn the_unwell_relay_nothing_unless_they_are_most() {
    let peers = [2, 3, 4, 5].map(ServerId);
    assert_eq!(choose_relays(&peers, |peer| peer.0 % 2 == 0), [3, 5].map(ServerId));
    assert_eq!(choose_relays(&peers, |peer| peer.0 > 2), peers);
}
