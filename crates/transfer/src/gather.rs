//! One layer from several donors at once, for a server that catches up.
//!
//! Each donor has only as many bytes under way as fill the way from it, so no link gets a long queue.
//! One that is at work on a slot holds its piece back, and the idle ones then send most of the layer.

use crate::peers::Request;
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;

/// The donors of one layer.
const DONORS: usize = 4;
/// Even from donors that are all busy, layers come this many times as fast as blocks do.
const LEAST_SPEED: u64 = 4;
/// A piece takes 2 ms of a gigabit link. A distant donor's are larger, to fill its way.
const PIECE_BYTES: [u64; 2] = [256 << 10, 8 << 20];
const BYTES_PER_S: f64 = 64e6;
/// When no piece has come for this long, donors that have nothing to do are asked for the late ones.
const HEDGE_AFTER: Duration = Duration::from_millis(250);

/// The size of the pieces from a donor that is this far away.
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

/// The ways from the donors, which the layers that are gathered together share.
#[derive(Default)]
pub struct Ways {
    /// Held until all of a layer is asked for. So layers come in turn, and no way idles between two.
    turn: tokio::sync::Mutex<()>,
    by_donor: Mutex<BTreeMap<ServerId, Way>>,
}

#[derive(Clone)]
struct Way {
    bytes: u64,
    /// A permit for each of those that is not under way.
    room: Arc<Semaphore>,
}

impl Way {
    fn new(bytes: u64) -> Self {
        Self { bytes, room: Semaphore::new(bytes as usize).into() }
    }
}

impl Ways {
    /// Says how large this donor's pieces are from now on.
    pub fn set(&self, donor: ServerId, piece_bytes: u64) {
        let mut by_donor = self.by_donor.lock();
        if by_donor.get(&donor).is_none_or(|way| way.bytes != piece_bytes) {
            by_donor.insert(donor, Way::new(piece_bytes));
        }
    }

    fn of(&self, donor: ServerId, or_bytes: u64) -> Way {
        self.by_donor.lock().entry(donor).or_insert_with(|| Way::new(or_bytes)).clone()
    }
}

pub struct Gathering {
    pub block: BlockNumber,
    /// Of the layer's body, which is the same on every server.
    pub body_bytes: u64,
    /// For the donors that have no size of their own in the [`Ways`].
    pub piece_bytes: u64,
    pub donors: Vec<ServerId>,
    /// False if slots wait for this server.
    pub gives_way: bool,
}

/// A part of the body that has yet to come.
struct Lack {
    end: u64,
    donors_asked: usize,
}

impl Gathering {
    /// The body that begins with `start`, unchecked. It fails once every donor has.
    pub async fn run<F: Future<Output = Result<Bytes>>>(
        self,
        start: &[u8],
        ask: impl Fn(ServerId, Request) -> F,
    ) -> Result<Bytes> {
        self.run_over(&Ways::default(), start, ask).await
    }

    /// [`Self::run`] beside other layers.
    pub async fn run_over<F: Future<Output = Result<Bytes>>>(
        self,
        ways: &Ways,
        start: &[u8],
        ask: impl Fn(ServerId, Request) -> F,
    ) -> Result<Bytes> {
        let Self { block, body_bytes, piece_bytes, mut donors, gives_way } = self;
        let mut turn = Some(ways.turn.lock().await);
        let mut body = vec![0; (body_bytes as usize).max(start.len())];
        body[..start.len()].copy_from_slice(start);
        // The nearest is asked first, since a distant one's piece may be all the rest.
        donors.sort_by_cached_key(|&donor| std::cmp::Reverse(ways.of(donor, piece_bytes).bytes));
        let unasked =
            |offset, end| (offset < end).then_some((offset, Lack { end, donors_asked: 0 }));
        let mut lacking = BTreeMap::from_iter(unasked(start.len() as u64, body_bytes));
        let (mut asked, mut may_hedge) = (FuturesUnordered::new(), false);
        let mut failure = Code::Unavailable.because("there is no donor");
        while !lacking.is_empty() {
            while let Some((&offset, lack)) = lacking.iter_mut().min_by_key(|it| it.1.donors_asked)
                && (lack.donors_asked == 0 || may_hedge)
                && let Some(donor) = donors.pop()
            {
                let (way, is_hedge) = (ways.of(donor, piece_bytes), lack.donors_asked > 0);
                let end = if is_hedge { lack.end } else { lack.end.min(offset + way.bytes) };
                let rest = unasked(end, lack.end);
                *lack = Lack { end, donors_asked: lack.donors_asked + 1 };
                lacking.extend(rest);
                may_hedge &= !is_hedge;
                let shares = if gives_way { (1 + donors.len() + asked.len()) as u64 } else { 0 };
                let periods = ((end - offset) * shares) as f32 / (body_bytes * LEAST_SPEED) as f32;
                let piece =
                    ask(donor, Request::LayerInSpareTime { block, bytes: offset..end, periods });
                asked.push(async move {
                    let _room = way.room.acquire_many((end - offset).min(way.bytes) as u32).await;
                    (donor, offset, end, piece.await)
                });
            }
            turn.take_if(|_| lacking.values().all(|lack| lack.donors_asked > 0));
            let Ok(next) = tokio::time::timeout(HEDGE_AFTER, asked.next()).await else {
                may_hedge = true;
                continue;
            };
            let (donor, offset, end, piece) = next.ok_or_else(|| failure.clone())?;
            let place = &mut body[offset as usize..end as usize];
            match piece {
                Ok(piece) if piece.len() == place.len() => {
                    place.copy_from_slice(&piece);
                    lacking.remove(&offset);
                    donors.insert(0, donor);
                }
                refused => {
                    lacking.entry(offset).and_modify(|lack| lack.donors_asked -= 1);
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
    use futures::{FutureExt, future::join_all};
    use std::{cell::RefCell, pin::pin};
    use tokio::task::unconstrained;

    const SOUND: u64 = 0;
    const BUSY: u64 = 1;
    const SILENT: u64 = 2;
    const LACKS_IT: u64 = 3;
    const SHORT: u64 = 4;
    const NEAR: u64 = 10;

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

    /// How many round trips it takes to gather eight layers of 1,000 bytes from donors with pieces of
    /// these sizes, and the most bytes that any had under way. One with `NEAR` lacks the layers.
    async fn round_trips(piece_bytes: &[u64]) -> (usize, u64) {
        let (ways, donors) = (Ways::default(), (0..piece_bytes.len() as u64).map(ServerId));
        donors.clone().zip(piece_bytes).for_each(|(donor, bytes)| ways.set(donor, *bytes));
        let (body, under_way) =
            (Bytes::from_iter((0..1000).map(|at| at as u8)), RefCell::new(vec![]));
        let ask = async |donor: ServerId, request| {
            let Request::LayerInSpareTime { bytes, .. } = request else { unreachable!() };
            if piece_bytes[donor.0 as usize] == NEAR {
                return Err(Code::Unavailable.because("a test"));
            }
            let (arrive, arrival) = futures::channel::oneshot::channel::<()>();
            under_way.borrow_mut().push((donor, bytes.end - bytes.start, arrive));
            let _once_it_is_dropped = arrival.await;
            Ok(body.slice(bytes.start as usize..bytes.end as usize))
        };
        let layer = |block| {
            let (block, donors) = (BlockNumber(block), donors.clone().collect());
            Gathering { block, body_bytes: 1000, piece_bytes: NEAR, donors, gives_way: true }
                .run_over(&ways, &[], &ask)
        };
        let (mut all, mut most) = (pin!(unconstrained(join_all((0..8).map(layer)))), 0);
        for round_trips in 0.. {
            // Each poll hands the turn on at least once.
            if let Some(bodies) = (0..20).find_map(|_| all.as_mut().now_or_never()) {
                assert_eq!(bodies, vec![Ok(body.clone()); 8]);
                return (round_trips, most);
            }
            let arrived = under_way.take();
            let of = |donor| arrived.iter().filter(|it| it.0 == donor).map(|it| it.1).sum::<u64>();
            most = donors.clone().map(of).fold(most, u64::max);
        }
        unreachable!()
    }

    #[tokio::test]
    async fn a_distant_donors_way_is_filled_with_several_layers_though_another_donor_is_near() {
        assert_eq!(round_trips(&[NEAR, 4000]).await, (3, 4000));
    }

    #[tokio::test]
    async fn no_way_idles_between_layers_and_none_gets_more_than_fills_it() {
        let (round_trips, most) = round_trips(&[200; 4]).await;
        // Five pieces on four ways would take each layer two.
        assert!(round_trips <= 11 && most == 200, "{round_trips}, {most}");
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
