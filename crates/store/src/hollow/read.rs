//! Reading single records of hollow layers from whichever peer first gives sound ones.

use crate::base::Record;
use crate::forest::Forest;
use crate::layer::Layer;
use crate::peers::{Request, encode};
use crate::record::MAX_GROUP_BYTES;
use crate::store::Inner;
use bytes::Bytes;
use forkwood_disk::Prefetch;
use forkwood_trees::{BlockNumber, Code, Result, TreeId};
use futures::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use std::ops::Range;
use std::time::{Duration, Instant};

/// Tens of microseconds of a peer's time if warm, and at most a quarter of a megabyte.
const SPANS_A_REQUEST: usize = 512;
const REQUESTS_AT_ONCE: usize = 4;
/// The next peer is asked too after this, and each further one after twice as long again.
const HEDGE_AFTER: Duration = Duration::from_millis(25);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const READ_DEADLINE: Duration = Duration::from_secs(5);

/// Bytes of a block's layer.
pub(crate) type Span = (BlockNumber, Range<usize>);

pub(crate) struct Wanted<'a> {
    pub layer: &'a Layer,
    pub ordinal: u32,
    pub record: Record,
}

impl Forest {
    /// The bytes of each record, in order.
    pub async fn hollow_records(&self, tree: TreeId, wants: &[Wanted<'_>]) -> Result<Vec<Bytes>> {
        let mut records = Vec::with_capacity(wants.len());
        for wants in wants.chunks(SPANS_A_REQUEST * REQUESTS_AT_ONCE) {
            let batches = wants.chunks(SPANS_A_REQUEST).map(|wants| self.hollow_batch(tree, wants));
            records.extend(try_join_all(batches).await?.into_iter().flatten());
        }
        Ok(records)
    }

    async fn hollow_batch(&self, tree: TreeId, wants: &[Wanted<'_>]) -> Result<Vec<Bytes>> {
        let alone = || Code::Unavailable.because("a layer is hollow, and the store has no peers");
        let link = self.base.remote.as_ref().ok_or_else(alone)?.link()?;
        let (kind, deadline) = (self.hasher(tree).kind(), Instant::now() + READ_DEADLINE);
        let span = |want: &Wanted| want.layer.span_of(tree, want.record, want.ordinal);
        let mut found: Vec<Option<Bytes>> = vec![None; wants.len()];
        let (mut peers, mut patience) = (self.filling.peers_in_turn(link).into_iter(), HEDGE_AFTER);
        let mut asked = FuturesUnordered::new();
        loop {
            // Once a layer is filled, the peers may let go of it.
            for (want, found) in wants.iter().zip(&mut found) {
                if found.is_none() && !want.layer.is_hollow() {
                    *found = Some(want.layer.bytes_at(span(want)));
                }
            }
            let open: Vec<usize> = (0..wants.len()).filter(|&at| found[at].is_none()).collect();
            let Some(&first) = open.first() else {
                return Ok(found.into_iter().flatten().collect());
            };
            let Some(left) = deadline.checked_duration_since(Instant::now()) else {
                let block = wants[first].layer.number();
                let why = format!("layer {block} is not here yet, and no peer gave what it lacks");
                return Err(Code::Unavailable.because(why));
            };
            if let Some(peer) = peers.next() {
                let spans = open.iter().map(|&at| (wants[at].layer.number(), span(&wants[at])));
                let reply = link.ask::<Vec<Bytes>>(peer, &Request::Spans(spans.collect()));
                asked.push(async move { (peer, open, reply.await) });
            }
            match tokio::time::timeout(patience.min(left), asked.next()).await {
                Ok(Some((peer, open, reply))) => {
                    for (at, bytes) in open.into_iter().zip(reply.unwrap_or_default()) {
                        if wants[at].record.check(kind, &bytes).is_ok() {
                            found[at] = Some(bytes);
                        }
                    }
                    if found.iter().all(Option::is_some) {
                        *self.filling.favourite.lock() = Some(peer);
                    }
                }
                Ok(None) => {
                    tokio::time::sleep(RETRY_PAUSE).await;
                    (peers, patience) = (self.filling.peers_in_turn(link).into_iter(), HEDGE_AFTER);
                }
                Err(_) => patience *= 2,
            }
        }
    }
}

impl Inner {
    /// The reply to [`Request::Spans`].
    pub(crate) async fn answer_spans(&self, spans: Vec<Span>) -> Result<Bytes> {
        let is_too_long = |(_, span): &Span| span.len() > MAX_GROUP_BYTES;
        if spans.len() > SPANS_A_REQUEST || spans.iter().any(is_too_long) {
            return Err(Code::InvalidArgument.because("a request for too much of the layers"));
        }
        let held = |(block, span)| self.whole_layer(block).map(|layer| (layer, span));
        let spans: Vec<_> = spans.into_iter().map(held).collect();
        let mut prefetch = Prefetch::new();
        for (layer, span) in spans.iter().flatten() {
            layer.want_span(&mut prefetch, span.clone());
        }
        prefetch.wait().await?;
        let records = spans.iter().map(|held| {
            held.as_ref().map_or(Bytes::new(), |(layer, span)| layer.bytes_at(span.clone()))
        });
        Ok(encode(&records.collect::<Vec<_>>()))
    }
}
