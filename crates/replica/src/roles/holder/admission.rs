//! Whom a holder serves while it may have missed a revocation.
//!
//! After a start it serves nobody but voters, until one of them has given it a current roster. A voter
//! may need leaves to become current, so the voters cannot be made to wait for that too. They are
//! served once a majority of them has said who they are, which takes no leader and no leaf.

use super::{beating::ask, node::HolderNode};
use crate::{
    peer::{HEARTBEAT_PERIOD, Request},
    schema::{
        consensus::{Voters, are_majority},
        known_revocations::KnownRevocations,
    },
    state::roster::Roster,
};
use forkwood_trees::{Code, Result, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{
            AtomicBool,
            Ordering::{Acquire, Release},
        },
    },
    time::Duration,
};
use tokio::time::sleep;

const RETRY_PAUSE: Duration = Duration::from_millis(50);

const AWAITED: &str = "no voter has yet confirmed who is revoked";

#[derive(Default)]
pub struct Admission {
    /// Whether it has every revocation that was acknowledged before its start.
    is_open: AtomicBool,
    heard: Mutex<Heard>,
}

#[derive(Default)]
struct Heard {
    /// The newest in any log of those that have answered.
    voters: Voters,
    from: BTreeSet<ServerId>,
}

impl Admission {
    pub fn obstacle(&self) -> Option<String> {
        (!self.is_open.load(Acquire)).then(|| AWAITED.into())
    }

    pub fn check(&self, caller: ServerId) -> Result<()> {
        match self.is_open.load(Acquire) || self.heard.lock().vouch_for(caller) {
            true => Ok(()),
            false => Err(Code::Unavailable.because(format!("this holder waits: {AWAITED}"))),
        }
    }
}

impl Heard {
    fn note(&mut self, from: ServerId, voters: Voters) {
        self.from.insert(from);
        if voters.log_id() > self.voters.log_id() {
            self.voters = voters;
        }
    }

    /// The entry that ended a voter's membership is in the log of one of any such majority.
    fn vouch_for(&self, caller: ServerId) -> bool {
        self.voters.voter_ids().any(|id| id == caller)
            && are_majority(&self.voters, |id| self.from.contains(id))
    }
}

/// Asks each voter that it comes to know of, until one is current.
pub async fn open(node: Arc<HolderNode>) {
    let (mut asked, mut asking) = (BTreeSet::new(), FuturesUnordered::new());
    loop {
        let logged = Vec::from_iter(node.admission.heard.lock().voters.voter_ids());
        let known = node.voters().into_iter().chain(logged).chain(*node.leader.lock());
        asking.extend(known.filter(|id| asked.insert(*id)).map(|id| hear(&node, id)));
        tokio::select! {
            Some(roster) = asking.next() => {
                roster.enforce(&node.config);
                return node.admission.is_open.store(true, Release);
            }
            () = sleep(RETRY_PAUSE) => {}
        }
    }
}

async fn hear(node: &HolderNode, voter: ServerId) -> Roster {
    loop {
        if let Ok(voters) = ask::<Voters>(node, voter, Request::LoggedVoters).await {
            node.links.learn(&voters);
            node.admission.heard.lock().note(voter, voters);
            if let Ok(roster) = ask(node, voter, Request::CurrentRoster).await {
                return roster;
            }
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// A server may have been revoked while this holder was cut off. Any voter can tell, also with no leader.
/// Each is heard once in an outage that outlasts an election, since a roster is large.
pub async fn learn_revocations(node: Arc<HolderNode>, voter: ServerId) {
    let mut heard_after = None;
    loop {
        let briefed = *node.briefed.lock();
        // Without the pins, a new holder takes no call from a member whose certificate is nameless.
        let lacks_pins =
            node.config.tls.is_some() && node.config.revocations.borrow().past.pins.is_none();
        let is_due = lacks_pins
            || heard_after != Some(briefed)
                && briefed.is_none_or(|at| at.elapsed() > 5 * HEARTBEAT_PERIOD)
                && !node.stamp.lock().founding.is_empty();
        if is_due && let Ok(roster) = ask::<Roster>(&node, voter, Request::Roster).await {
            roster.enforce(&node.config);
            heard_after = Some(briefed);
            let _the_next_briefing_saves_them_too = save_revocations(&node).await;
        }
        sleep(HEARTBEAT_PERIOD).await;
    }
}

pub async fn save_revocations(node: &HolderNode) -> Result<()> {
    node.save(|stamp| {
        let KnownRevocations { revoked, past, .. } = node.config.revocations.borrow().clone();
        stamp.revoked = revoked;
        stamp.set_past(past);
    })
    .await
}

#[test]
fn a_voter_is_served_only_on_the_word_of_a_majority_of_the_newest_voters() {
    use crate::schema::consensus::{Leadership, LogId};
    let voters = |index, sets: &[[u64; 3]]| {
        let sets = sets.iter().map(|set| set.map(ServerId).into()).collect();
        let entry = LogId::new(Leadership { term: 1, node_id: ServerId(2) }, index);
        Voters::new(Some(entry), openraft::Membership::new_with_defaults(sets, []))
    };
    let mut heard = Heard::default();
    let mut served_after = |from, voters| {
        heard.note(ServerId(from), voters);
        Vec::from_iter((1..=5).filter(|id| heard.vouch_for(ServerId(*id))))
    };
    // Server 4 has replaced 1, which never got the last entry. Server 3 got neither.
    assert!(served_after(1, voters(5, &[[1, 2, 3], [2, 3, 4]])).is_empty());
    assert!(served_after(3, voters(0, &[[1, 2, 3]])).is_empty());
    assert_eq!(served_after(4, voters(6, &[[2, 3, 4]])), [2, 3, 4]);
}
