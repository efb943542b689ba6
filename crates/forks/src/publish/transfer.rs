//! Moving a publication's bytes from its origin to any number of servers.
//!
//! The bytes come in slices, and each slice has another server as its *relay*. The relay gets it
//! from the origin and gives it to all who ask. So no server sends much more than one copy, and
//! every byte makes two hops, however large the cluster is. A slice is made when it is asked for,
//! and is used as soon as it has come.

use super::gone;
use super::supply::unseal;
use bytes::Bytes;
use forkwood_transfer::peers::publication::{Content, Offer, SliceId};
use forkwood_transfer::peers::{Link, Request, encode};
use forkwood_trees::{Result, ServerId};
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

/// With one slice for each relay, the origin would idle while those pass them on.
const SLICES_IN_FLIGHT_PER_RELAY: usize = 2;
const MIN_SLICES_IN_FLIGHT: usize = 8;
/// A relay may be down, so after this the next source is asked too.
const RELAY_TIMEOUT: Duration = Duration::from_millis(750);
/// The second source is asked as soon as the other slices have stopped coming for this long.
const STALL: Duration = Duration::from_millis(150);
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
    /// The slices that this server has asked of the origin, and the shares that it has checked.
    relayed: watch::Sender<HashMap<SliceId, Slice>>,
    /// Held by the one fetch that hails the origin.
    hailing: tokio::sync::Mutex<()>,
    pub is_origin_silent: watch::Sender<bool>,
}

/// A slice that is on its way. It is not fetched once this is dropped.
pub(super) struct Coming(oneshot::Receiver<Result<Bytes>>);

impl Coming {
    pub async fn bytes(self) -> Result<Bytes> {
        self.0.await.map_err(|_| gone())?
    }
}

/// Those of `peers` that are to pass a publication on. Every receiver waits for the slowest of them.
///
/// If most seem unwell, it is more likely this server that hears badly.
pub(super) fn choose_relays(
    peers: &[ServerId],
    is_unwell: impl Fn(ServerId) -> bool,
) -> Vec<ServerId> {
    let well = Vec::from_iter(peers.iter().copied().filter(|&peer| !is_unwell(peer)));
    if 2 * well.len() >= peers.len() { well } else { peers.to_vec() }
}

/// Whom to ask, in order: two relays and then the origin. If every receiver turned to the
/// origin as soon as one relay was slow, it would send a copy to each just when the network is
/// full. A share is only at the relay that was asked to check it.
pub(super) fn sources(slice: SliceId, origin: ServerId, relays: &[ServerId]) -> Vec<ServerId> {
    // Each content starts at another relay, so that short ones do not all fall to the same few.
    let first = xxhash_rust::xxh3::xxh3_64(&encode(&SliceId { number: 0, ..slice }));
    let place = (first as u32) as usize + slice.number as usize;
    let count = relays.len().min(if matches!(slice.content, Content::Shares(_)) { 1 } else { 2 });
    (0..count).map(|next| relays[(place + next) % relays.len()]).chain([origin]).collect()
}

impl Transfer {
    pub fn new(
        (me, link): &(ServerId, Link),
        publication: u128,
        origin: ServerId,
        relays: Vec<ServerId>,
    ) -> Arc<Self> {
        let (link, me, (relayed, hailing, is_origin_silent)) =
            (link.clone(), *me, Default::default());
        Arc::new(Self { link, me, publication, origin, relays, relayed, hailing, is_origin_silent })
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
        self.link.runtime.clone().spawn(async move {
            tokio::select! {
                biased;
                () = self.fetch_slices(content, offered) => {}
                never = self.hail_origin() => match never {},
            }
        });
        async { coming.await.map_err(|_| gone())? }
    }

    /// A slice from the origin, which is asked for it once, or a share that is checked here.
    pub async fn relay(&self, slice: SliceId) -> Result<Bytes> {
        let mut relayed = self.relayed.subscribe();
        if !matches!(slice.content, Content::Shares(_)) {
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

    async fn fetch_slices(
        &self,
        content: Content,
        mut offered: oneshot::Sender<Result<Vec<Coming>>>,
    ) {
        let publication = self.publication;
        let offer = tokio::select! {
            offer = self.link.ask(self.origin, &Request::Offer(publication, content)) => offer,
            () = offered.closed() => return,
        };
        let (content, count) = match offer {
            Ok(Offer::Sliced(content, count)) => (content, count),
            Ok(Offer::Whole(bytes)) => {
                let (arrived, whole) = oneshot::channel();
                _ = arrived.send(unseal(SliceId { publication, content, number: 0 }, bytes));
                self.is_origin_silent.send_replace(false);
                return drop(offered.send(Ok(vec![Coming(whole)])));
            }
            Err(error) => return drop(offered.send(Err(error))),
        };
        self.is_origin_silent.send_replace(false);
        let (arrivals, coming): (Vec<_>, Vec<_>) = (0..count).map(|_| oneshot::channel()).unzip();
        drop(offered.send(Ok(coming.into_iter().map(Coming).collect())));
        let last_arrival = Mutex::new(None);
        let fetch = |(number, mut arrived): (u32, oneshot::Sender<Result<Bytes>>)| {
            let fetching =
                self.fetch_slice(SliceId { publication, content, number }, &last_arrival);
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

    /// `last_arrival` is that of any slice of the same content.
    async fn fetch_slice(
        &self,
        slice: SliceId,
        last_arrival: &Mutex<Option<Instant>>,
    ) -> Result<Bytes> {
        let ask = async |source| match source == self.me {
            true => unseal(slice, self.relay(slice).await?),
            false => unseal(slice, self.link.ask_raw(source, &Request::Slice(slice)).await?),
        };
        let sources = sources(slice, self.origin, &self.relays);
        let (mut asked, mut failure) = (FuturesUnordered::new(), gone());
        for (tried, &source) in sources.iter().enumerate() {
            asked.push(ask(source));
            let (since, is_last) = (Instant::now(), tried + 1 == sources.len());
            let has_stalled = || last_arrival.lock().is_some_and(|at| at.elapsed() >= STALL);
            while !asked.is_empty() {
                match timeout(STALL, asked.next()).await {
                    Ok(Some(Ok(bytes))) => {
                        *last_arrival.lock() = Some(Instant::now());
                        return Ok(bytes);
                    }
                    Ok(Some(Err(error))) if is_last => failure = error,
                    Ok(_) => break,
                    Err(_) if is_last => {}
                    Err(_) if since.elapsed() >= RELAY_TIMEOUT || tried == 0 && has_stalled() => {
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
fn the_unwell_relay_nothing_unless_they_are_most() {
    let peers = [2, 3, 4, 5].map(ServerId);
    assert_eq!(choose_relays(&peers, |peer| peer.0 % 2 == 0), [3, 5].map(ServerId));
    assert_eq!(choose_relays(&peers, |peer| peer.0 > 2), peers);
}
