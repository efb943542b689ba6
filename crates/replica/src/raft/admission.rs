//! To whom a server of any role gives state and blocks while it may have missed a revocation.
//!
//! After a start it serves nobody but voters, until it has a current roster. A voter may need leaves or
//! a copy to become current, so the voters cannot be made to wait for that too. They are served once
//! sound logs show who they are. That takes no leader, and no more than a voter's own survey does.

use super::survey::{self, Heard, Standing};
use crate::{
    ReplicaConfig,
    peer::{HEARTBEAT_PERIOD, Links, Request},
    schema::codec,
    state::roster::Roster,
};
use forkwood_trees::{Code, Result, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::{
    collections::BTreeSet,
    sync::atomic::{
        AtomicBool,
        Ordering::{Acquire, Release},
    },
    time::Duration,
};
use tokio::time::{sleep, timeout};

const RETRY_PAUSE: Duration = Duration::from_millis(50);

const AWAITED: &str = "no voter has yet confirmed who is revoked";

#[derive(Default)]
pub struct Admission {
    /// Whether it has every revocation that was acknowledged before its start.
    is_open: AtomicBool,
    /// Each voter's last answer.
    heard: Mutex<Heard>,
    /// Those that an answer has named, or that have introduced themselves. They are only asked.
    named: Mutex<BTreeSet<ServerId>>,
}

impl Admission {
    pub fn is_open(&self) -> bool {
        self.is_open.load(Acquire)
    }

    pub fn obstacle(&self) -> Option<String> {
        (!self.is_open()).then(|| AWAITED.into())
    }

    /// `current` has all that was acknowledged before this server's start.
    pub fn open(&self, current: &Roster, config: &ReplicaConfig) {
        current.enforce(config);
        self.is_open.store(true, Release);
    }

    pub fn check(&self, caller: ServerId) -> Result<()> {
        match self.is_open() || survey::shows_member(&self.heard.lock(), caller) {
            true => Ok(()),
            false => Err(Code::Unavailable.because(format!("that server waits: {AWAITED}"))),
        }
    }

    pub fn meet(&self, links: &Links, voter: ServerId, address: &str) {
        if !self.is_open() {
            links.learn_address(voter, address);
            self.named.lock().insert(voter);
        }
    }

    pub(super) fn note(&self, from: ServerId, standing: Standing) {
        self.heard.lock().insert(from, standing.with_voters_from_its_file());
    }

    /// Takes earlier answers, for the voters that have given no other.
    pub(super) fn fill_in(&self, earlier: &Heard) {
        let mut heard = self.heard.lock();
        for (id, standing) in earlier {
            heard.entry(*id).or_insert_with(|| standing.clone().with_voters_from_its_file());
        }
    }

    /// Asks the voters that are `known`, and each that it comes to know of, until it is open.
    pub async fn ask_around(
        &self,
        links: &Links,
        config: &ReplicaConfig,
        known: impl Fn() -> Vec<ServerId>,
    ) {
        let (mut asked, mut asking) = (BTreeSet::from([config.id]), FuturesUnordered::new());
        while !self.is_open() {
            let voters = known().into_iter().chain(self.named.lock().clone());
            asking.extend(voters.filter(|id| asked.insert(*id)).map(|id| self.hear(links, id)));
            tokio::select! {
                Some(roster) = asking.next() => self.open(&roster, config),
                () = sleep(RETRY_PAUSE) => {}
            }
        }
    }

    async fn hear(&self, links: &Links, voter: ServerId) -> Roster {
        loop {
            if let Ok(standing) = ask::<Standing>(links, voter, Request::Standing).await {
                for voters in [&standing.recorded, &standing.voters] {
                    links.learn(voters);
                    self.named.lock().extend(voters.voter_ids());
                }
                self.note(voter, standing);
                if let Ok(roster) = ask(links, voter, Request::CurrentRoster).await {
                    return roster;
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

pub async fn ask<T: DeserializeOwned>(links: &Links, to: ServerId, request: Request) -> Result<T> {
    let late = |_| Code::Unavailable.because(format!("server {to} does not answer"));
    let reply = timeout(2 * HEARTBEAT_PERIOD, links.ask(to, &request)).await.map_err(late)?;
    codec::decode("a peer's reply", &reply?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schema::consensus::{Leadership, LogId, Voters};

    /// Of a sound voter whose last entry names these voters.
    fn log(index: u64, sets: &[&[u64]]) -> Standing {
        let sets = sets.iter().map(|set| set.iter().copied().map(ServerId).collect()).collect();
        let last = Some(LogId::new(Leadership { term: 1, node_id: ServerId(2) }, index));
        let voters = Voters::new(last, openraft::Membership::new_with_defaults(sets, []));
        Standing { intact: true, last, recorded: voters.clone(), voters, ..Standing::default() }
    }

    fn served_after(admission: &Admission, from: u64, standing: Standing) -> Vec<u64> {
        admission.note(ServerId(from), standing);
        (1..=5).filter(|id| admission.check(ServerId(*id)).is_ok()).collect()
    }

    #[test]
    fn a_voter_is_served_only_on_the_word_of_a_majority_of_the_newest_voters() {
        let it = Admission::default();
        // Server 4 has replaced 1, which never got the last entry. Server 3 got neither.
        assert!(served_after(&it, 1, log(5, &[&[1, 2, 3], &[2, 3, 4]])).is_empty());
        assert!(served_after(&it, 3, log(0, &[&[1, 2, 3]])).is_empty());
        assert_eq!(served_after(&it, 4, log(6, &[&[2, 3, 4]])), [2, 3, 4]);
    }

    #[test]
    fn a_voter_with_an_empty_or_old_disk_vouches_for_nobody() {
        let (it, old) = (Admission::default(), log(0, &[&[1, 2, 3]]));
        let put_back = Standing { reached: log(9, &[&[2]]).last, ..old.clone() };
        for standing in [Standing::default(), put_back] {
            assert!(served_after(&it, 2, standing).is_empty());
            assert!(served_after(&it, 1, old.clone()).is_empty());
        }
        assert_eq!(served_after(&it, 3, old), [1, 2, 3]);
    }

    #[test]
    fn a_voter_that_must_copy_or_repair_before_there_is_a_majority_is_served() {
        let of_two = Admission::default();
        assert_eq!(served_after(&of_two, 1, log(0, &[&[1, 2]])), [1, 2]);
        let stateless = Standing { voters: Voters::default(), ..log(0, &[&[1]]) };
        assert_eq!(served_after(&Admission::default(), 1, stateless), [1]);
    }

    #[test]
    #[should_panic(expected = "a forged answer was believed")]
    fn a_revoked_key_that_forges_a_voters_answer_is_not_served() {
        let it = Admission::default();
        served_after(&it, 1, log(0, &[&[1, 2, 3]]));
        assert!(served_after(&it, 5, log(9, &[&[5]])).is_empty(), "a forged answer was believed");
    }
}
