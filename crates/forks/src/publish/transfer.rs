//! Moving a publication's bytes from its origin to any number of servers.
//!
//! The bytes are cut into slices, and each slice has another server as its *relay*. The relay gets
//! it from the origin and gives it to all who ask. So no server sends much more than one copy,
//! and every byte makes two hops, however large the cluster is.

use bytes::Bytes;
use forkwood_transfer::peers::publication::{Content, Offer, SliceId};
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{Code, Result, ServerId};
use futures::future::{BoxFuture, OptionFuture, Shared};
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::ops::Range;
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
    /// Held while a proof's slices come, so that one tree is checked while the next travels.
    proof_turn: tokio::sync::Mutex<()>,
}

/// Some content on its origin, once it is ready. Joining its pieces would delay the first slice.
pub(super) type Offered = Shared<BoxFuture<'static, Result<Arc<[Bytes]>>>>;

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

pub(super) fn offer(pieces: &[Bytes], relays: usize) -> Offer {
    let bytes: usize = pieces.iter().map(Bytes::len).sum();
    if bytes <= MAX_DIRECT_BYTES / relays.max(1) {
        Offer::Whole(cut(pieces, 0..bytes))
    } else {
        Offer::Sliced { bytes: bytes as u64 }
    }
}

/// What the `pieces` have of these bytes.
fn cut(pieces: &[Bytes], wanted: Range<usize>) -> Bytes {
    let mut start = 0;
    let parts = pieces.iter().map(|piece| {
        let within = |at: usize| at.saturating_sub(start).min(piece.len());
        let part = piece.slice(within(wanted.start)..within(wanted.end));
        start += piece.len();
        part
    });
    match &Vec::from_iter(parts.filter(|part| !part.is_empty()))[..] {
        [only] => only.clone(),
        parts => parts.concat().into(),
    }
}

/// One slice of some content, which is empty past the end.
pub(super) fn cut_slice(slice: SliceId, pieces: &[Bytes]) -> Bytes {
    cut(pieces, bytes_of(slice))
}

fn bytes_of(slice: SliceId) -> Range<usize> {
    let start = slice.number as usize * SLICE_BYTES;
    start..start + SLICE_BYTES
}

/// Whom to ask, in order: two relays and then the origin. If every receiver turned to the
/// origin as soon as one relay was slow, it would send a copy to each just when the network is
/// full.
fn sources(slice: SliceId, origin: ServerId, relays: &[ServerId]) -> Vec<ServerId> {
    // Each content starts at another relay, so that short ones do not all fall to the same few.
    let first = xxhash_rust::xxh3::xxh3_64(&forkwood_transfer::peers::encode(&SliceId {
        number: 0,
        ..slice
    }));
    let place = (first as u32) as usize + slice.number as usize;
    let relays = (0..relays.len().min(2)).map(|next| relays[(place + next) % relays.len()]);
    relays.chain([origin]).collect()
}

impl Transfer {
    pub fn has_a_silent_origin(&self) -> bool {
        self.link.peers.has_fallen_silent(self.origin)
    }

    pub fn new(
        (me, link): &(ServerId, Link),
        publication: u128,
        origin: ServerId,
        relays: Vec<ServerId>,
    ) -> Arc<Self> {
        let (relayed, proof_turn) = Default::default();
        Arc::new(Self {
            link: link.clone(),
            me: *me,
            publication,
            origin,
            relays,
            relayed,
            proof_turn,
        })
    }

    /// Waits until the origin has `content`, and fetches it.
    pub async fn fetch(self: Arc<Self>, content: Content) -> Result<Bytes> {
        let runtime = self.link.runtime.clone();
        let fetching = runtime.spawn(async move { self.fetch_slices(content).await });
        fetching.await.map_err(|_| Code::Unavailable.because("the runtime has stopped"))?
    }

    /// A slice from the origin, which is asked for it once.
    pub fn relay(&self, slice: SliceId) -> impl Future<Output = Result<Bytes>> + use<> {
        let ask = || self.link.ask_raw(self.origin, &Request::Slice(slice)).boxed().shared();
        self.relayed.lock().entry(slice).or_insert_with(ask).clone()
    }

    async fn fetch_slices(&self, content: Content) -> Result<Bytes> {
        let publication = self.publication;
        let bytes = match self.link.ask(self.origin, &Request::Offer(publication, content)).await? {
            Offer::Whole(bytes) => return Ok(bytes),
            Offer::Sliced { bytes } => bytes,
        };
        let is_proof = matches!(content, Content::Proof(_));
        let _turn = OptionFuture::from(is_proof.then(|| self.proof_turn.lock())).await;
        // Each receiver starts at another slice, so that all relays are at work from the start.
        let count = bytes.div_ceil(SLICE_BYTES as u64) as u32;
        let first = rand::random_range(0..count.max(1));
        let numbers = stream::iter((first..count).chain(0..first));
        let fetch = |number| {
            let id = SliceId { publication, content, number };
            self.fetch_slice(id).map_ok(move |slice| (bytes_of(id), slice))
        };
        let mut slices = numbers.map(fetch).buffer_unordered(SLICES_IN_FLIGHT);
        let mut whole = vec![0; bytes as usize];
        // Each is put in place while the others travel.
        while let Some((Range { start, end }, slice)) = slices.try_next().await? {
            let place = &mut whole[start..end.min(bytes as usize)];
            if place.len() != slice.len() {
                return Err(Code::Corrupt.because("a slice of a publication has the wrong length"));
            }
            place.copy_from_slice(&slice);
        }
        Ok(whole.into())
    }

    async fn fetch_slice(&self, slice: SliceId) -> Result<Bytes> {
        let ask = |source| match source == self.me {
            true => self.relay(slice).boxed(),
            false => self.link.ask_raw(source, &Request::Slice(slice)).boxed(),
        };
        let mut sources = sources(slice, self.origin, &self.relays).into_iter();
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
    let sources = Vec::from_iter((0..94).map(|number| sources(slice(number), origin, &relays)));
    for relay in &relays {
        assert_eq!(sources.iter().filter(|sources| sources[0] == *relay).count(), 2);
    }
    assert!(sources.iter().all(|it| it.len() == 3 && it[0] != it[1] && it[2] == origin));
}

#[test]
fn a_cut_has_the_same_bytes_wherever_the_pieces_end() {
    let whole = Bytes::from_iter(0..10);
    let pieces = [0..3, 3..3, 3..4, 4..10].map(|piece| whole.slice(piece));
    for (start, end) in (0..12).flat_map(|end| (0..=end).map(move |start| (start, end))) {
        assert_eq!(cut(&pieces, start..end), whole.slice(start.min(10)..end.min(10)));
    }
}

#[test]
fn the_unwell_relay_nothing_unless_they_are_most() {
    let peers = [2, 3, 4, 5].map(ServerId);
    assert_eq!(choose_relays(&peers, |peer| peer.0 % 2 == 0), [3, 5].map(ServerId));
    assert_eq!(choose_relays(&peers, |peer| peer.0 > 2), peers);
}
