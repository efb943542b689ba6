//! Some content of a publication on its origin: how it is cut into slices, and their checksums.

use bytes::Bytes;
use forkwood_transfer::peers::encode;
use forkwood_transfer::peers::publication::{Announcement, Content, Offer, SliceId};
use forkwood_trees::{Code, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, ready};
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A relay sends each of its slices to every server, and the last only once the origin has sent all.
/// So with this many each, relaying adds a quarter to the origin's time.
const SLICES_PER_RELAY: usize = 4;
/// A smaller slice costs more as a message than as bytes.
const MIN_SLICE_BYTES: usize = 64 << 10;
const MAX_SLICE_BYTES: usize = 512 << 10;
/// The origin sends the bytes itself if that takes no more than this for all servers together.
const MAX_DIRECT_BYTES: usize = 1 << 20;

/// A key, and in a map its value.
const USUAL_STEP_BYTES: usize = 40;

/// It is made when it is first asked for.
pub(super) type Offered = Shared<BoxFuture<'static, Result<Arc<Supply>>>>;

pub(super) struct Supply {
    slices: usize,
    /// Whether its one slice goes with the offer.
    is_direct: bool,
    make: Box<dyn Fn(usize) -> BoxFuture<'static, Result<Bytes>> + Send + Sync>,
}

/// The slices of content that has about this many `bytes`, or `None` if the origin sends it itself.
pub(super) fn slice_count(bytes: usize, relays: usize) -> Option<usize> {
    let each = (bytes / (SLICES_PER_RELAY * relays.max(1))).clamp(MIN_SLICE_BYTES, MAX_SLICE_BYTES);
    (bytes * relays > MAX_DIRECT_BYTES).then(|| bytes.div_ceil(each))
}

/// The slices of [`Content::Steps`], if the announcement tells. They are then fetched beside their
/// offer, and not after it.
pub(super) fn step_slices(announcement: &Announcement) -> Option<usize> {
    let steps: u64 = announcement.digests.iter().map(|digest| digest.steps).sum();
    slice_count(steps as usize * USUAL_STEP_BYTES, announcement.relays.len())
}

impl Supply {
    pub fn of_bytes(bytes: Bytes, relays: usize) -> Self {
        let count = slice_count(bytes.len(), relays);
        Self::of_bytes_in(bytes, count)
    }

    /// `count` is as [`slice_count`] gives it.
    pub fn of_bytes_in(bytes: Bytes, count: Option<usize>) -> Self {
        let (is_direct, slices, length) = (count.is_none(), count.unwrap_or(1), bytes.len());
        let cut =
            move |nth| ready(Ok(bytes.slice(nth * length / slices..(nth + 1) * length / slices)));
        Self { is_direct, ..Self::of_slices(slices, cut) }
    }

    /// `make` is given a number below `slices`.
    pub fn of_slices<Making>(
        slices: usize,
        make: impl Fn(usize) -> Making + Send + Sync + 'static,
    ) -> Self
    where
        Making: Future<Output = Result<Bytes>> + Send + 'static,
    {
        Self { slices, is_direct: false, make: Box::new(move |nth| make(nth).boxed()) }
    }

    pub async fn offer(&self, publication: u128, content: Content) -> Result<Offer> {
        if self.is_direct {
            return self.slice(SliceId { publication, content, number: 0 }).await.map(Offer::Whole);
        }
        Ok(Offer::Sliced(self.slices as u32))
    }

    pub async fn slice(&self, slice: SliceId) -> Result<Bytes> {
        if slice.number as usize >= self.slices {
            return Err(Code::InvalidArgument.because("the publication has no such slice"));
        }
        Ok(seal(slice, &(self.make)(slice.number as usize).await?))
    }
}

/// Nobody hashes what a server has vouched for again, so a relay must not be able to spoil it.
pub(super) fn seal(slice: SliceId, bytes: &[u8]) -> Bytes {
    [bytes, &checksum(slice, bytes)].concat().into()
}

pub(super) fn unseal(slice: SliceId, sealed: Bytes) -> Result<Bytes> {
    match sealed.split_last_chunk() {
        Some((bytes, sum)) if *sum == checksum(slice, bytes) => Ok(sealed.slice_ref(bytes)),
        _ => Err(Code::Corrupt.because("a slice of a publication fails its checksum")),
    }
}

fn checksum(slice: SliceId, bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64(&encode(&slice))).to_le_bytes()
}

#[tokio::test]
async fn the_slices_are_the_bytes_and_none_passes_for_another() {
    for (length, relays) in
        [(0, 9), (100, 9), (200_000, 9), (4 * MIN_SLICE_BYTES, 60), (3 << 20, 1)]
    {
        let bytes = Bytes::from_iter((0..length).map(|at| (at / 251) as u8));
        let (supply, mut joined) = (Supply::of_bytes(bytes.clone(), relays), Vec::new());
        let id = |number| SliceId { publication: 7, content: Content::Steps, number };
        for number in 0..supply.slices as u32 {
            let sealed = supply.slice(id(number)).await.unwrap();
            assert!(unseal(id(number + 1), sealed.clone()).is_err());
            joined.extend(unseal(id(number), sealed).unwrap());
        }
        assert!(joined == bytes && supply.slice(id(supply.slices as u32)).await.is_err());
    }
}
