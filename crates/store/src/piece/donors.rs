//! Getting proved pieces from whichever peers have them.

use super::content::Packed;
use super::{Content, Piece, Proved};
use crate::base::damage::Suspect;
use crate::base::{Cut, PartId};
use crate::peers::{Link, Request};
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
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Holdings(Vec<(Cut, Vec<PartId>)>);

impl Holdings {
    pub fn of(cut: Cut, parts: impl Iterator<Item = PartId>) -> Self {
        Self(vec![(cut, parts.collect())])
    }

    pub fn and(self, other: Self) -> Self {
        Self([self.0, other.0].concat())
    }

    fn has(&self, piece: Piece) -> bool {
        self.0.iter().any(|(cut, parts)| parts.contains(&piece.part(*cut)))
    }
}

/// Why no proved piece came.
pub(crate) enum Unfetched {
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
pub(crate) struct Donors<'a> {
    link: &'a Link,
    /// The donor that is asked first while it does not fail. Without one, the load is shared.
    preferred: Option<ServerId>,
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

struct Donor {
    id: ServerId,
    holdings: Holdings,
    has_answered: bool,
    failures: u64,
    in_flight: u64,
}

impl<'a> Donors<'a> {
    pub fn new(
        link: &'a Link,
        preferred: Option<ServerId>,
        fetched: &'a (dyn Fn(u64) + Sync),
    ) -> Self {
        let peers = preferred.into_iter().chain(link.peers.ids());
        Self { preferred, ..Self::among(link, peers, fetched) }
    }

    /// Donors that are only these `peers`, which need not be among the link's own.
    pub fn among(
        link: &'a Link,
        peers: impl IntoIterator<Item = ServerId>,
        fetched: &'a (dyn Fn(u64) + Sync),
    ) -> Self {
        let unasked = peers.into_iter().unique().map(|id| Unasked { id, was_silent: false });
        let unasked = Mutex::new(unasked.collect());
        Self { link, preferred: None, fetched, unasked, known: Mutex::default() }
    }

    /// Adds holders, which need not be asked what they have, and have no layers.
    pub fn knowing(self, holders: impl IntoIterator<Item = (ServerId, Holdings)>) -> Self {
        let donor =
            |(id, holdings)| Donor { id, holdings, has_answered: false, failures: 0, in_flight: 0 };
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
        let (mut asked, mut is_too_new) = (Vec::new(), false);
        let mut failure = Code::Unavailable.because("no peer that answers has it");
        while let Some(donor) = self.take_next(piece, &asked) {
            asked.push(donor);
            let reply = self.link.ask_blocking(donor, &Request::Piece { piece, block });
            self.update(donor, |donor| donor.in_flight -= 1);
            let theirs = reply.and_then(|packed: Packed| {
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
                            self.tell(donor, Suspect { piece, block: Some(theirs.block) });
                            let gapped = Some(patched.unwrap_or(theirs));
                            patchwork = gapped.filter(|it| !it.is_complete()).or(patchwork);
                            Code::Corrupt.because("its copy is damaged")
                        }
                    }
                }
            };
            self.update(donor, |donor| donor.failures += 1);
            failure = error.code.because(format!("server {donor}: {}", error.message));
        }
        let error = failure.code.because(format!("{piece} cannot be had ({})", failure.message));
        Err(if is_too_new { Unfetched::TooNew(error) } else { Unfetched::Failed(error) })
    }

    /// Has every peer that holds the piece check it.
    pub fn tell_holders(&self, suspect: Suspect) {
        self.answering();
        let known = self.known.lock();
        let holders: Vec<_> =
            known.iter().filter(|it| it.holdings.has(suspect.piece)).map(|it| it.id).collect();
        drop(known);
        holders.into_iter().for_each(|holder| self.tell(holder, suspect));
    }

    /// The peers that answer, the nearest first.
    pub fn answering(&self) -> Vec<ServerId> {
        if !self.known.lock().iter().any(|donor| donor.has_answered) {
            self.survey();
        }
        self.known.lock().iter().filter(|it| it.has_answered).map(|donor| donor.id).collect()
    }

    fn tell(&self, donor: ServerId, suspect: Suspect) {
        tracing::warn!(donor = donor.0, piece = %suspect.piece, "asking a peer to check its copy");
        // If the message is lost, the peer's own scrub finds the damage later.
        let _ = self.link.ask_blocking::<()>(donor, &Request::Suspect(Some(suspect)));
    }

    /// The best holder of the piece that is not among `asked`, with one more request counted.
    fn take_next(&self, piece: Piece, asked: &[ServerId]) -> Option<ServerId> {
        let take = || {
            let mut known = self.known.lock();
            let holders =
                known.iter_mut().filter(|it| it.holdings.has(piece) && !asked.contains(&it.id));
            let best = holders
                .min_by_key(|it| (it.failures, Some(it.id) != self.preferred, it.in_flight))?;
            best.in_flight += 1;
            Some(best.id)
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
                    let earlier = known.extract_if(.., |donor| donor.id == id).next();
                    let (failures, in_flight) =
                        earlier.map_or((0, 0), |it| (it.failures, it.in_flight));
                    known.push(Donor { id, holdings, has_answered: true, failures, in_flight });
                }
                None if was_silent => {}
                None => unasked.push_back(Unasked { id, was_silent: true }),
            }
        }
        count > 0
    }

    fn update(&self, id: ServerId, change: impl FnMut(&mut Donor)) {
        self.known.lock().iter_mut().filter(|donor| donor.id == id).for_each(change);
    }
}
