//! Getting proved pieces from whichever peers have them.
//!
//! A stripe that no peer has is *relayed*: a fork server gets it from a holder. So the asker needs
//! neither the map nor a way to the holders, and extents may move while it fetches.

use crate::peers::{Link, Request};
use forkwood_state::base::damage::Suspect;
use forkwood_state::base::{Base, Cut, PartId, parts::PartSet};
use forkwood_state::piece::{Content, Packed, Piece, Proved, Tier};
use forkwood_trees::{BlockNumber, Code, Error, Result, ServerId, TreeHasher};
use futures::stream::{FuturesUnordered, StreamExt};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, VecDeque};
use std::time::Duration;

const PEERS_PER_SURVEY: usize = 48;
/// How long a survey waits for more peers once one has answered. The others are asked again, with
/// no such limit, when nobody else has a piece.
const SURVEY_GRACE: Duration = Duration::from_millis(250);

/// What a peer has of the base: the parts of each of its directories, any top included.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Holdings(Vec<(Cut, Vec<PartId>)>);

impl Holdings {
    pub fn of_base(base: &Base) -> Self {
        Self::of(base.cut(), base.held().iter().map(|part| part.id))
    }

    pub fn of(cut: Cut, parts: impl Iterator<Item = PartId>) -> Self {
        Self(vec![(cut, parts.collect())])
    }

    /// What it has that is not cut by extent, if anything.
    pub fn into_parts(self) -> Option<(Cut, PartSet)> {
        let (cut, parts) = self.0.into_iter().find(|(cut, _)| cut.parts() > 0)?;
        Some((cut, parts.into_iter().collect()))
    }

    pub fn and(self, other: Self) -> Self {
        Self([self.0, other.0].concat())
    }

    fn has(&self, piece: Piece) -> bool {
        self.0.iter().any(|(cut, parts)| parts.contains(&piece.part(*cut)))
    }
}

/// What a fork server has got from one holder, or from its own layers alone.
#[derive(Serialize, Deserialize)]
pub struct Relayed {
    pub holder: Option<ServerId>,
    pub piece: Result<Packed>,
}

/// Why no proved piece came.
pub enum Unfetched {
    /// A sound peer has it, but only as of a block that the asker cannot use.
    TooNew(Error),
    Failed(Error),
}

impl From<Unfetched> for Error {
    fn from(unfetched: Unfetched) -> Self {
        let (Unfetched::TooNew(error) | Unfetched::Failed(error)) = unfetched;
        error
    }
}

/// The peers that pieces are fetched from. Several threads may fetch at once, and every call
/// blocks.
pub struct Donors<'a> {
    link: &'a Link,
    /// The donor that is asked first while it does not fail. Without one, the load is shared.
    preferred: Option<ServerId>,
    /// Whether each peer is a relay too.
    has_relays: bool,
    /// Told the bytes of each reply.
    fetched: &'a (dyn Fn(u64) + Sync),
    /// Locked before `known`, and held during a survey.
    unasked: Mutex<VecDeque<Unasked>>,
    known: Mutex<Vec<Donor>>,
}

#[derive(Clone, Copy)]
struct Unasked {
    id: ServerId,
    was_silent: bool,
}

/// A server, for what it has itself or as a relay.
#[derive(Clone, Copy, PartialEq)]
struct Way {
    id: ServerId,
    is_relay: bool,
}

struct Donor {
    way: Way,
    holdings: Holdings,
    has_answered: bool,
    failures: u64,
    in_flight: u64,
}

impl Donor {
    fn new(way: Way, holdings: Holdings) -> Self {
        Self { way, holdings, has_answered: false, failures: 0, in_flight: 0 }
    }

    fn offers(&self, piece: Piece) -> bool {
        self.holdings.has(piece) || self.way.is_relay && piece.tier == Tier::Stripe
    }
}

impl<'a> Donors<'a> {
    pub fn new(
        link: &'a Link,
        preferred: Option<ServerId>,
        fetched: &'a (dyn Fn(u64) + Sync),
    ) -> Self {
        let peers = preferred.into_iter().chain(link.peers.ids());
        Self { preferred, ..Self::among(link, peers, fetched) }.with_relays()
    }

    pub fn with_relays(self) -> Self {
        Self { has_relays: true, ..self }
    }

    /// Donors that are only these `peers`, which need not be among the link's own.
    pub fn among(
        link: &'a Link,
        peers: impl IntoIterator<Item = ServerId>,
        fetched: &'a (dyn Fn(u64) + Sync),
    ) -> Self {
        let unasked = peers.into_iter().unique().map(|id| Unasked { id, was_silent: false });
        let unasked = Mutex::new(unasked.collect());
        Self { link, preferred: None, has_relays: false, fetched, unasked, known: Mutex::default() }
    }

    /// Adds holders, which need not be asked what they have, and have no layers.
    pub fn knowing(self, holders: impl IntoIterator<Item = (ServerId, Holdings)>) -> Self {
        let donor = |(id, holdings)| Donor::new(Way { id, is_relay: false }, holdings);
        self.known.lock().extend(holders.into_iter().map(donor));
        self
    }

    /// The piece as at `block`, or at a later one that `is_usable` accepts. `own` is a damaged copy
    /// at `block`, whose gaps a peer's may fill. A donor whose copy is wrong is told.
    pub fn fetch(
        &self,
        (piece, block): (Piece, BlockNumber),
        hasher: &TreeHasher,
        own: Option<Content>,
        is_usable: &dyn Fn(&Proved) -> bool,
    ) -> Result<Proved, Unfetched> {
        let mut patchwork = own.filter(|own| !own.is_complete());
        let (mut asked, mut holders_asked, mut is_too_new) = (Vec::new(), Vec::new(), false);
        let mut failure = Code::Unavailable.because("no peer that answers has it");
        while let Some(way) = self.take_next(piece, &asked) {
            let Ok(Relayed { holder, piece: reply }) =
                self.ask(way, (piece, block), &holders_asked)
            else {
                asked.push(way);
                self.update(way, |relay| relay.failures += 1);
                continue;
            };
            match holder.filter(|holder| !holders_asked.contains(holder)) {
                Some(holder) => holders_asked.push(holder),
                None => asked.push(way),
            }
            let theirs = reply.and_then(|packed| {
                (self.fetched)(packed.row.len() as u64);
                Content::unpack(piece, hasher.kind(), packed)
            });
            let error = match theirs {
                Err(error) => error,
                Ok(theirs) => {
                    let patched = patchwork.as_ref().map(|gapped| gapped.filled_from(&theirs));
                    let proved = patched.as_ref().and_then(|patched| patched.prove(hasher));
                    if let Some(proved) = proved.filter(is_usable) {
                        return Ok(proved);
                    }
                    match theirs.prove(hasher) {
                        Some(proved) if is_usable(&proved) => return Ok(proved),
                        Some(proved) => {
                            is_too_new = true;
                            let why = format!("it is at block {} by now", proved.block);
                            Code::Unavailable.because(why)
                        }
                        None => {
                            self.tell(way.id, holder, Suspect { piece, block: Some(theirs.block) });
                            let gapped = Some(patched.unwrap_or(theirs));
                            patchwork = gapped.filter(|it| !it.is_complete()).or(patchwork);
                            Code::Corrupt.because("its copy is damaged")
                        }
                    }
                }
            };
            self.update(way, |donor| donor.failures += u64::from(holder.is_none()));
            let donor = holder.unwrap_or(way.id);
            failure = error.code.because(format!("server {donor}: {}", error.message));
        }
        let error = failure.code.because(format!("{piece} cannot be had ({})", failure.message));
        Err(if is_too_new { Unfetched::TooNew(error) } else { Unfetched::Failed(error) })
    }

    /// It fails only for a relay that has nothing more to offer.
    fn ask(
        &self,
        way: Way,
        (piece, block): (Piece, BlockNumber),
        holders_asked: &[ServerId],
    ) -> Result<Relayed> {
        let reply = if way.is_relay {
            let request = Request::RelayPiece { piece, block, asked: holders_asked.into() };
            self.link.ask_blocking(way.id, &request)
        } else {
            let piece = self.link.ask_blocking(way.id, &Request::Piece { piece, block });
            Ok(Relayed { holder: None, piece })
        };
        self.update(way, |donor| donor.in_flight -= 1);
        reply
    }

    /// Has every peer that holds the piece check it.
    pub(crate) fn tell_holders(&self, suspect: Suspect) {
        self.answering();
        let known = self.known.lock();
        let holders: Vec<_> =
            known.iter().filter(|it| it.holdings.has(suspect.piece)).map(|it| it.way.id).collect();
        drop(known);
        holders.into_iter().for_each(|holder| self.tell(holder, None, suspect));
    }

    /// The peers that answer, the nearest first.
    pub(crate) fn answering(&self) -> Vec<ServerId> {
        if !self.known.lock().iter().any(|donor| donor.has_answered) {
            self.survey();
        }
        self.known.lock().iter().filter(|it| it.has_answered).map(|donor| donor.way.id).collect()
    }

    /// Tells `donor`, or the `holder` whose piece it has relayed.
    fn tell(&self, donor: ServerId, holder: Option<ServerId>, suspect: Suspect) {
        tracing::warn!(donor = donor.0, piece = %suspect.piece, "asking a peer to check its copy");
        let relayed = holder.map(|holder| Request::RelaySuspect(holder, suspect));
        // If the message is lost, the peer's own scrub finds the damage later.
        let _ = self
            .link
            .ask_blocking::<()>(donor, &relayed.unwrap_or(Request::Suspect(Some(suspect))));
    }

    /// The best holder of the piece that is not among `asked`, with one more request counted.
    fn take_next(&self, piece: Piece, asked: &[Way]) -> Option<Way> {
        let take = || {
            let mut known = self.known.lock();
            let donors = known.iter_mut().filter(|it| it.offers(piece) && !asked.contains(&it.way));
            let best = donors.min_by_key(|it| {
                let Way { id, is_relay } = it.way;
                (it.failures, is_relay, is_relay || Some(id) != self.preferred, it.in_flight)
            })?;
            best.in_flight += 1;
            Some(best.way)
        };
        loop {
            if let Some(donor) = take() {
                return Some(donor);
            }
            if !self.survey() {
                // Another thread's survey may just have ended.
                return take();
            }
        }
    }

    /// Asks some more peers what they hold. Returns false if all have been asked.
    fn survey(&self) -> bool {
        let mut unasked = self.unasked.lock();
        let count = unasked.len().min(PEERS_PER_SURVEY);
        let peers: Vec<Unasked> = unasked.drain(..count).collect();
        let ask = |&Unasked { id, .. }: &Unasked| {
            let reply = self.link.ask::<Holdings>(id, &Request::Holdings);
            async move { Some((id, reply.await.ok()?)) }
        };
        let replies: FuturesUnordered<_> = peers.iter().map(ask).collect();
        let is_last_chance = peers.iter().any(|peer| peer.was_silent);
        let gather = async move {
            let mut replies = replies.filter_map(std::future::ready);
            let mut gathered: HashMap<_, _> = replies.next().await.into_iter().collect();
            let grace =
                tokio::time::sleep(if is_last_chance { Duration::MAX } else { SURVEY_GRACE });
            gathered.extend(replies.take_until(grace).collect::<Vec<_>>().await);
            Ok(gathered)
        };
        let mut replies = self.link.wait(gather).unwrap_or_default();
        for Unasked { id, was_silent } in peers {
            match replies.remove(&id) {
                Some(holdings) => {
                    let mut known = self.known.lock();
                    let [way, relay] = [false, true].map(|is_relay| Way { id, is_relay });
                    let earlier = known.extract_if(.., |donor| donor.way == way).next();
                    let blank = |way| Donor::new(way, Holdings::default());
                    let donor = earlier.unwrap_or_else(|| blank(way));
                    known.push(Donor { holdings, has_answered: true, ..donor });
                    known.extend(self.has_relays.then(|| blank(relay)));
                }
                None if was_silent => {}
                None => unasked.push_back(Unasked { id, was_silent: true }),
            }
        }
        count > 0
    }

    fn update(&self, way: Way, change: impl FnMut(&mut Donor)) {
        self.known.lock().iter_mut().filter(|donor| donor.way == way).for_each(change);
    }
}
