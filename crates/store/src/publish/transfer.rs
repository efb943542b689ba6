//! Moving a publication's bytes from its origin to any number of servers.
//!
//! The bytes are cut into slices, and each slice has another server as its *relay*. The relay gets
//! it from the origin and gives it to all who ask. So no server sends much more than one copy,
//! and every byte makes two hops, however large the cluster is.

use crate::peers::publication::{Content, Offer, SliceId};
use crate::peers::{Link, Request};
use bytes::Bytes;
use forkwood_trees::{Code, Result, ServerId};
use futures::future::{BoxFuture, Shared};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

const SLICE_BYTES: usize = 512 << 10;
/// The slices fetched at once. More would only queue in the receiver's network, in front of its
/// clients' requests.
const SLICES_IN_FLIGHT: usize = 8;
/// The origin sends the bytes itself if that takes no more than this for all servers together.
const MAX_DIRECT_BYTES: usize = 4 << 20;
/// A relay may be down, so after this the next source is asked too.
const RELAY_TIMEOUT: Duration = Duration::from_millis(750);

/// One publication as a server other than its origin fetches it, and relays it.
pub(super) struct Transfer {
    link: Link,
    me: ServerId,
    publication: u128,
    origin: ServerId,
    relays: Vec<ServerId>,
    /// The slices that this server has asked of the origin.
    relayed: Mutex<HashMap<SliceId, Shared<BoxFuture<'static, Result<Bytes>>>>>,
}

impl Offer {
    pub(super) fn of(content: Bytes, relays: usize) -> Self {
        if relays < 2 || content.len() * relays <= MAX_DIRECT_BYTES {
            Self::Whole(content)
        } else {
            Self::Sliced { bytes: content.len() as u64 }
        }
    }
}

impl SliceId {
    /// This slice of `content`, which is empty past the end.
    pub(super) fn cut_from(&self, content: &Bytes) -> Bytes {
        let start = content.len().min(self.number as usize * SLICE_BYTES);
        content.slice(start..content.len().min(start + SLICE_BYTES))
    }

    /// Whom to ask, in order: two relays and then the origin. If every receiver turned to the
    /// origin as soon as one relay was slow, it would send a copy to each just when the network is
    /// full.
    fn sources(&self, origin: ServerId, relays: &[ServerId]) -> Vec<ServerId> {
        // Each content starts at another relay, so that short ones do not all fall to the same few.
        let first = xxhash_rust::xxh3::xxh3_64(&crate::peers::encode(&Self { number: 0, ..*self }));
        let place = (first as u32) as usize + self.number as usize;
        let relays = (0..relays.len().min(2)).map(|next| relays[(place + next) % relays.len()]);
        relays.chain([origin]).collect()
    }
}

impl Transfer {
    pub fn new(
        (me, link): &(ServerId, Link),
        publication: u128,
        origin: ServerId,
        relays: Vec<ServerId>,
    ) -> Arc<Self> {
        let relayed = Mutex::default();
        Arc::new(Self { link: link.clone(), me: *me, publication, origin, relays, relayed })
    }

    /// Waits until the origin has `content`, and fetches it.
    pub async fn fetch(self: Arc<Self>, content: Content) -> Result<Bytes> {
        // The link's threads carry the bytes, and the caller's put them together.
        let runtime = self.link.runtime.clone();
        let fetching = runtime.spawn(async move { self.fetch_slices(content).await });
        let stopped = |_| Code::Unavailable.because("the runtime has stopped");
        let mut slices = fetching.await.map_err(stopped)??;
        if slices.len() == 1 {
            return Ok(slices.remove(0));
        }
        Ok(crate::sched::off_thread(move || slices.concat().into()).await)
    }

    /// A slice from the origin, which is asked for it once.
    pub fn relay(&self, slice: SliceId) -> impl Future<Output = Result<Bytes>> + use<> {
        let ask = || self.link.ask_raw(self.origin, &Request::Slice(slice)).boxed().shared();
        self.relayed.lock().entry(slice).or_insert_with(ask).clone()
    }

    async fn fetch_slices(&self, content: Content) -> Result<Vec<Bytes>> {
        let publication = self.publication;
        let bytes = match self.link.ask(self.origin, &Request::Offer(publication, content)).await? {
            Offer::Whole(bytes) => return Ok(vec![bytes]),
            Offer::Sliced { bytes } => bytes,
        };
        // Each receiver starts at another slice, so that all relays are at work from the start.
        let count = bytes.div_ceil(SLICE_BYTES as u64) as u32;
        let first = rand::random_range(0..count.max(1));
        let numbers = stream::iter((first..count).chain(0..first));
        let fetch = |number| {
            let slice = self.fetch_slice(SliceId { publication, content, number });
            async move { slice.await.map(|slice| (number, slice)) }
        };
        let mut slices: Vec<(u32, Bytes)> =
            numbers.map(fetch).buffer_unordered(SLICES_IN_FLIGHT).try_collect().await?;
        slices.sort_unstable_by_key(|(number, _)| *number);
        Ok(slices.into_iter().map(|(_, slice)| slice).collect())
    }

    async fn fetch_slice(&self, slice: SliceId) -> Result<Bytes> {
        let ask = |source| match source == self.me {
            true => self.relay(slice).boxed(),
            false => self.link.ask_raw(source, &Request::Slice(slice)).boxed(),
        };
        let mut sources = slice.sources(self.origin, &self.relays).into_iter();
        let mut asked = FuturesUnordered::new();
        loop {
            asked.extend(sources.next().map(ask));
            match tokio::time::timeout(RELAY_TIMEOUT, asked.next()).await {
                Ok(Some(Ok(bytes))) => return Ok(bytes),
                Ok(Some(Err(error))) if asked.is_empty() && sources.len() == 0 => {
                    return Err(error);
                }
                Ok(None) => unreachable!("the last failure is returned"),
                Ok(Some(Err(_))) | Err(_) => {}
            }
        }
    }
}

#[test]
fn slices_are_dealt_evenly_and_each_has_two_relays_before_the_origin() {
    let origin = ServerId(1);
    let relays = Vec::from_iter((2..=48).map(ServerId));
    let slice = |number| SliceId { publication: 7, content: Content::Layer, number };
    let sources = Vec::from_iter((0..94).map(|number| slice(number).sources(origin, &relays)));
    for relay in &relays {
        assert_eq!(sources.iter().filter(|sources| sources[0] == *relay).count(), 2);
    }
    assert!(sources.iter().all(|it| it.len() == 3 && it[0] != it[1] && it[2] == origin));
}
