//! One layer from several donors at once, for a server that catches up.
//!
//! Each donor has one small piece under way, so no link gets a long queue. One that is at work on a
//! slot holds its piece back, and the idle ones then send most of the layer.

use crate::peers::Request;
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::BTreeMap;
use std::time::Duration;

/// The donors of one layer.
const DONORS: usize = 4;
/// Even from donors that are all busy, layers come this many times as fast as blocks do.
const LEAST_SPEED: u64 = 4;
/// A piece takes 2 ms of a gigabit link. A distant server's are larger, to fill its way.
const PIECE_BYTES: [u64; 2] = [256 << 10, 8 << 20];
const BYTES_PER_S: f64 = 64e6;
/// When no piece has come for this long, donors that have nothing to do are asked for the late ones.
const HEDGE_AFTER: Duration = Duration::from_millis(250);

/// The size of the pieces for a server that is this far from its peers.
pub fn piece_bytes(round_trip: Duration) -> u64 {
    ((round_trip.as_secs_f64() * BYTES_PER_S) as u64).clamp(PIECE_BYTES[0], PIECE_BYTES[1])
}

/// The length of the body that begins with this piece.
pub fn body_bytes(start: &Bytes) -> Result<u64> {
    forkwood_state::layer::Layer::length_of_body(start)
}

/// A few of `well`. Servers that return together, and their blocks, are spread over all of them.
pub fn some_donors(mut well: Vec<ServerId>) -> Vec<ServerId> {
    rand::seq::SliceRandom::shuffle(&mut well[..], &mut rand::rng());
    well.truncate(DONORS);
    well
}

pub struct Gathering {
    pub block: BlockNumber,
    /// Of the layer's body, which is the same on every server.
    pub body_bytes: u64,
    pub piece_bytes: u64,
    pub donors: Vec<ServerId>,
    /// False if slots wait for this server.
    pub gives_way: bool,
}

impl Gathering {
    /// The body that begins with `start`, unchecked. It fails once every donor has.
    pub async fn run<F: Future<Output = Result<Bytes>>>(
        self,
        start: &[u8],
        ask: impl Fn(ServerId, Request) -> F,
    ) -> Result<Bytes> {
        let Self { block, body_bytes, piece_bytes, mut donors, gives_way } = self;
        let mut body = vec![0; (body_bytes as usize).max(start.len())];
        body[..start.len()].copy_from_slice(start);
        let range_at = |offset: u64| offset..body_bytes.min(offset + piece_bytes);
        // Each piece that it lacks, with the number of donors that are asked for it.
        let offsets = (start.len() as u64..body_bytes).step_by(piece_bytes as usize);
        let mut lacking = BTreeMap::from_iter(offsets.map(|offset| (offset, 0usize)));
        let (mut asked, mut may_hedge) = (FuturesUnordered::new(), false);
        let mut failure = Code::Unavailable.because("there is no donor");
        while !lacking.is_empty() {
            while let Some((&offset, count)) = lacking.iter_mut().min_by_key(|(_, count)| **count)
                && (*count == 0 || may_hedge)
                && let Some(donor) = donors.pop()
            {
                (*count, may_hedge) = (*count + 1, may_hedge && *count == 0);
                let bytes = range_at(offset);
                let shares = if gives_way { (1 + donors.len() + asked.len()) as u64 } else { 0 };
                let periods =
                    ((bytes.end - offset) * shares) as f32 / (body_bytes * LEAST_SPEED) as f32;
                let piece = ask(donor, Request::LayerInSpareTime { block, bytes, periods });
                asked.push(async move { (donor, offset, piece.await) });
            }
            let Ok(next) = tokio::time::timeout(HEDGE_AFTER, asked.next()).await else {
                may_hedge = true;
                continue;
            };
            let (donor, offset, piece) = next.ok_or_else(|| failure.clone())?;
            let place = &mut body[offset as usize..range_at(offset).end as usize];
            match piece {
                Ok(piece) if piece.len() == place.len() => {
                    place.copy_from_slice(&piece);
                    lacking.remove(&offset);
                    donors.insert(0, donor);
                }
                refused => {
                    lacking.entry(offset).and_modify(|count| *count -= 1);
                    let amiss =
                        || Code::Corrupt.because(format!("layer {block} has another length"));
                    failure = refused.err().unwrap_or_else(amiss);
                }
            }
        }
        Ok(body.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::RefCell;

    const SOUND: u64 = 0;
    const BUSY: u64 = 1;
    const SILENT: u64 = 2;
    const LACKS_IT: u64 = 3;
    const SHORT: u64 = 4;

    /// What comes of donors of these kinds, and how many periods each may have waited in all.
    async fn gather(kinds: &[u64]) -> (Result<()>, Vec<f32>) {
        let body = Bytes::from_iter((0..10_050u32).map(|at| (at % 251) as u8));
        let waits = RefCell::new(vec![0.0; kinds.len()]);
        let ask = async |donor: ServerId, request| {
            let Request::LayerInSpareTime { bytes, periods, .. } = request else { unreachable!() };
            waits.borrow_mut()[donor.0 as usize] += periods;
            let piece = body.slice(bytes.start as usize..bytes.end as usize);
            match kinds[donor.0 as usize] {
                BUSY => tokio::time::sleep(Duration::from_millis(20)).await,
                SILENT => std::future::pending().await,
                LACKS_IT => return Err(Code::BlockPruned.because("a test")),
                SHORT => return Ok(piece.slice(1..)),
                _ => {}
            }
            Ok(piece)
        };
        let donors = (0..kinds.len() as u64).map(ServerId).collect();
        let (block, body_bytes) = (BlockNumber(7), body.len() as u64);
        let gathering = Gathering { block, body_bytes, piece_bytes: 100, donors, gives_way: true };
        let gathered = gathering.run(&body[..30], ask).await;
        (gathered.map(|it| assert_eq!(it, body)), waits.into_inner())
    }

    #[tokio::test]
    async fn one_sound_donor_is_enough_and_none_is_an_error() {
        assert_eq!(gather(&[SILENT, SOUND, LACKS_IT, SHORT, SILENT]).await.0, Ok(()));
        assert_eq!(gather(&[SHORT, LACKS_IT]).await.0.map_err(drop), Err(()));
    }

    #[tokio::test]
    async fn idle_donors_send_nearly_all_and_busy_ones_take_a_quarter_of_a_period() {
        let (_, waits) = gather(&[BUSY, SOUND]).await;
        assert!(waits[0] * 10.0 < waits[1], "{waits:?}");
        let (_, waits) = gather(&[BUSY; 4]).await;
        assert!(waits.iter().all(|periods| (0.2..0.3).contains(periods)), "{waits:?}");
    }
}
