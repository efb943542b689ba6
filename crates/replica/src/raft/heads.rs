//! The heads that clients hold with the leader, so that no guarded rewind drops them.
//!
//! Holds are renewed every few seconds, so they stay out of the log. The leader writes what it
//! knows into each guarded rewind, and so the verdict is still the same on every replica.

use crate::schema::consensus::Leadership;
use forkwood_store::Store;
use forkwood_trees::{BlockNumber, Code, HeadHold, Header, Height, Result};
use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

/// A node that has died or is cut off holds up a reorg for this long.
const LEASE: Duration = Duration::from_secs(10);
/// Holds come every 2 s. A leader that takes none for longer was paused or had no majority, and
/// only this much of that counts against a lease, which leaves each client the time to renew.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);
const MOST_HOLDS_OF_AN_IDENTITY: usize = 1024;

/// The holds that one leadership has heard of.
pub struct Heads {
    pub leader: Leadership,
    since: Instant,
    last_asked: Instant,
    /// No earlier leader knew this block or a later one, so none has heard of a hold on them.
    first_own_block: BlockNumber,
    /// By identity and by the hold's id, each with the time of its last renewal.
    holds: HashMap<String, HashMap<u128, (HeadHold, Instant)>>,
}

impl Heads {
    pub fn new(leader: Leadership, first_own_block: BlockNumber, now: Instant) -> Self {
        Self { leader, since: now, last_asked: now, first_own_block, holds: HashMap::new() }
    }

    /// A hold that is released stays for a lease too, so that a late renewal does not revive it.
    pub fn note(&mut self, identity: String, hold: HeadHold, now: Instant) -> Result<()> {
        self.expire(now);
        let own = self.holds.entry(identity).or_default();
        match own.get(&hold.id) {
            Some((newer, _)) if newer.seq > hold.seq => {}
            None if own.len() >= MOST_HOLDS_OF_AN_IDENTITY => {
                let why = format!("this identity holds {MOST_HOLDS_OF_AN_IDENTITY} heads already");
                return Err(Code::Overloaded.because(why));
            }
            _ => drop(own.insert(hold.id, (hold, now))),
        }
        Ok(())
    }

    /// Each held head with its identity. `None` while a hold that covers `block` may be known only
    /// to an earlier leader.
    pub fn all(&mut self, block: BlockNumber, now: Instant) -> Option<Vec<(String, BlockNumber)>> {
        self.expire(now);
        let heads = self.holds.iter().flat_map(|(identity, own)| {
            own.values().filter_map(|(hold, _)| Some((identity.clone(), hold.head?)))
        });
        (block >= self.first_own_block || now >= self.since + LEASE).then(|| heads.collect())
    }

    fn expire(&mut self, now: Instant) {
        let uncounted = now.saturating_duration_since(self.last_asked + LONGEST_SILENCE);
        self.last_asked = now;
        self.since += uncounted;
        self.holds.retain(|_, own| {
            own.values_mut().for_each(|(_, renewed)| *renewed += uncounted);
            own.retain(|_, (_, renewed)| now < *renewed + LEASE);
            !own.is_empty()
        });
    }
}

/// The oldest block that a rewind to `to` would drop. It may block.
pub fn first_dropped(store: &Store, to: BlockNumber) -> Result<Option<Header>> {
    let Some(kept) = header_if_any(store, to)? else { return Ok(None) };
    Ok(store.canonical_at(Height(kept.height.0 + 1))?.as_deref().cloned())
}

/// Whether `head` or an ancestor has the content of `block`. Numbers do not count, since a client
/// may hold a dropped copy of a block that has been committed again. It may block.
pub fn covers(store: &Store, head: BlockNumber, block: &Header) -> Result<bool> {
    let mut next = head;
    while let Some(held) = header_if_any(store, next)?.filter(|it| it.height >= block.height) {
        let is_twin = |it: &Header| (&it.trees, &it.metadata) == (&held.trees, &held.metadata);
        if store.canonical_at(held.height)?.as_deref().is_some_and(is_twin) {
            return Ok(true);
        }
        next = held.parent;
    }
    Ok(false)
}

fn header_if_any(store: &Store, block: BlockNumber) -> Result<Option<Header>> {
    match store.header(block) {
        Err(error) if matches!(error.code, Code::BlockNotFound | Code::BlockPruned) => Ok(None),
        header => Ok(Some(Header::clone(&*header?))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_trees::ServerId;

    const OLD: BlockNumber = BlockNumber(4);
    const OWN: BlockNumber = BlockNumber(5);

    fn heads(now: Instant) -> Heads {
        Heads::new(Leadership { term: 1, node_id: ServerId(1) }, OWN, now)
    }

    fn hold(id: u128, seq: u64, head: Option<BlockNumber>) -> HeadHold {
        HeadHold { id, seq, head }
    }

    #[test]
    fn a_new_leader_waits_a_lease_only_for_blocks_that_an_earlier_one_knew() {
        let start = Instant::now();
        let mut heads = heads(start);
        assert_eq!(heads.all(OWN, start), Some(vec![]));
        assert_eq!(heads.all(OLD, start + LEASE / 2), None);
        assert_eq!(heads.all(OLD, start + LEASE), Some(vec![]));
    }

    #[test]
    fn a_hold_lasts_for_a_lease_after_its_last_renewal() {
        let start = Instant::now();
        let mut heads = heads(start);
        for (seq, at) in [(1, start), (2, start + LEASE / 2)] {
            heads.note("a".into(), hold(1, seq, Some(OWN)), at).unwrap();
        }
        assert_eq!(heads.all(OWN, start + LEASE), Some(vec![("a".into(), OWN)]));
        assert_eq!(heads.all(OWN, start + LEASE * 3 / 2), Some(vec![]));
    }

    #[test]
    fn an_outage_of_the_leader_ends_neither_a_hold_nor_its_wait_for_holds() {
        let start = Instant::now();
        let (mut heads, back) = (heads(start), start + LEASE * 6);
        heads.note("a".into(), hold(1, 1, Some(OWN)), start).unwrap();
        assert_eq!(heads.all(OWN, back), Some(vec![("a".into(), OWN)]));
        assert_eq!(heads.all(OLD, back), None);
        assert_eq!(heads.all(OLD, back + LEASE / 2), Some(vec![]));
    }

    #[test]
    fn neither_a_late_request_nor_another_identity_moves_a_hold() {
        let now = Instant::now();
        let mut heads = heads(now);
        heads.note("a".into(), hold(1, 2, Some(OWN)), now).unwrap();
        heads.note("a".into(), hold(1, 1, Some(OLD)), now).unwrap();
        heads.note("b".into(), hold(1, 3, None), now).unwrap();
        assert_eq!(heads.all(OWN, now), Some(vec![("a".into(), OWN)]));
        heads.note("a".into(), hold(1, 4, None), now).unwrap();
        heads.note("a".into(), hold(1, 3, Some(OWN)), now).unwrap();
        assert_eq!(heads.all(OWN, now), Some(vec![]));
    }

    #[test]
    fn an_identity_with_too_many_holds_keeps_them_and_crowds_out_no_other() {
        let now = Instant::now();
        let mut heads = heads(now);
        let mut note = |identity: &str, id| heads.note(identity.into(), hold(id, 1, None), now);
        (0..MOST_HOLDS_OF_AN_IDENTITY as u128).for_each(|id| note("a", id).unwrap());
        assert_eq!(note("a", u128::MAX).unwrap_err().code, Code::Overloaded);
        assert_eq!((note("a", 0), note("b", u128::MAX)), (Ok(()), Ok(())));
    }
}
