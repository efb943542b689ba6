//! To whom a server of any role gives state and blocks while it may have missed a revocation.
//!
//! After a start it serves nobody but voters, until it has a current roster. A voter may need leaves or
//! a copy to become current, so the voters cannot be made to wait for that too. They are served once
//! sound logs show who they are. That takes no leader, and no more than a voter's own survey does.
//!
//! A revoked key can say anything, so a server that has data is *wary* until then. It asks only the
//! voters on its disk and in its config, and those whom they name, and knows each by the name that it
//! gave at its own address.

use super::survey::{self, Heard, Standing};
use crate::{
    ReplicaConfig, Role,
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

/// A voter, and an address at which it may be.
pub type Contact = (ServerId, String);

#[derive(Default)]
pub struct Admission {
    /// Whether it has every revocation that was acknowledged before its start.
    is_open: AtomicBool,
    has_data: AtomicBool,
    /// Each voter's last answer.
    heard: Mutex<Heard>,
    /// Whom it asks.
    contacts: Mutex<BTreeSet<Contact>>,
    /// Of the certificates of those that have answered.
    names: Mutex<BTreeSet<String>>,
    /// The last caller that has called itself a voter, and was not believed.
    stranger: Mutex<Option<Contact>>,
}

impl Admission {
    /// For a server that starts with data. It takes the voters that are `saved` there, of which there
    /// are none before its first contact. Without TLS nobody is revoked.
    pub fn start_from(&self, saved: impl IntoIterator<Item = Contact>, config: &ReplicaConfig) {
        let mut contacts = self.contacts.lock();
        contacts.extend(saved);
        if contacts.is_empty() {
            contacts.extend(listed_voters(config));
        }
        let can_ask = config.tls.is_some() && !config.store.mirror && !contacts.is_empty();
        self.has_data.store(can_ask, Release);
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(Acquire)
    }

    pub fn is_wary(&self) -> bool {
        !self.is_open() && self.has_data.load(Acquire)
    }

    pub async fn until_not_wary(&self) {
        while self.is_wary() {
            sleep(RETRY_PAUSE / 5).await;
        }
    }

    /// Whom it takes for voters, while it is wary.
    pub fn voters(&self) -> Vec<ServerId> {
        self.contacts.lock().iter().map(|(id, _)| *id).collect()
    }

    pub fn obstacle(&self) -> Option<String> {
        (!self.is_open()).then(|| self.doubt().unwrap_or_else(|| AWAITED.into()))
    }

    /// What an operator can do for a server whose voters were all replaced while it was down.
    pub fn doubt(&self) -> Option<String> {
        let stranger = self.stranger.lock().clone().filter(|_| self.is_wary());
        let (id, address) = stranger.filter(|(id, _)| !self.heard.lock().contains_key(id))?;
        Some(format!(
            "{AWAITED}. Server {id} at {address} calls itself a voter, but none that this server \
             knows has said so. If those were replaced, put a live voter in this server's \
             `members` and restart it"
        ))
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

    /// [`Self::check`] goes by the id that a caller gives, and this by the name in its certificate.
    pub fn check_name(&self, name: Option<&str>) -> Result<()> {
        match self.is_wary() && name.is_none_or(|name| !self.names.lock().contains(name)) {
            true => Err(Code::Unavailable.because(format!("that server waits: {AWAITED}"))),
            false => Ok(()),
        }
    }

    /// Sees each request first. `name` is that of the caller's certificate.
    pub fn screen(&self, from: ServerId, name: Option<&str>, request: &Request) -> Result<()> {
        use Request::*;
        match request {
            // A voter's name does not show that the address is its own.
            Hail { address } | Introduce { address } if self.is_wary() => {
                let is_new = self.stranger.lock().replace((from, address.clone())).is_none();
                if let Some(doubt) = self.doubt().filter(|_| is_new) {
                    tracing::warn!("{doubt}");
                }
                Err(Code::Unavailable.because(format!("that server waits: {AWAITED}")))
            }
            Abridged(whole) => self.screen(from, name, &whole.request),
            // These give out state or blocks.
            Store(_) | StoreAfter { .. } | ChainRecords { .. } | Entries { .. } | LogTail { .. }
            // These change its log, its vote or its duties.
            | Append(_) | Chosen(_) | Vote { .. } | HandOver(_) | SkipTo { .. } | Fence { .. }
            | Cut { .. } | Resume { .. } | Drain { .. } | Revoke(_) => self.check_name(name),
            _ => Ok(()),
        }
    }

    /// Takes a voter to ask, on a caller's word.
    pub fn meet(&self, voter: ServerId, address: &str) {
        if !self.is_open() {
            self.contacts.lock().insert((voter, address.into()));
        }
    }

    /// Takes the voters that its own log names, or that of a voter which it has asked.
    pub fn learn(&self, standing: &Standing) {
        let voters = standing.recorded.nodes().chain(standing.voters.nodes());
        self.contacts.lock().extend(voters.map(|(id, node)| (*id, node.addr.clone())));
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

    /// Asks each voter that it comes to know of, until it is open. `hearsay` gives more of them.
    pub async fn ask_around(
        &self,
        links: &Links,
        config: &ReplicaConfig,
        hearsay: impl Fn() -> Vec<ServerId>,
    ) {
        self.contacts.lock().extend(listed_voters(config));
        let (mut asked, mut asking) = (BTreeSet::new(), FuturesUnordered::new());
        while !self.is_open() {
            let more = hearsay().into_iter().filter(|_| !self.is_wary());
            let more = more.filter_map(|id| Some((id, links.address(id)?)));
            let contacts = self.contacts.lock().clone().into_iter().chain(more);
            let new = contacts.filter(|it| it.0 != config.id && asked.insert(it.clone()));
            asking.extend(new.map(|contact| self.hear(links, contact)));
            tokio::select! {
                Some(roster) = asking.next() => self.open(&roster, config),
                () = sleep(RETRY_PAUSE) => {}
            }
        }
    }

    async fn hear(&self, shared: &Links, (voter, address): Contact) -> Roster {
        // Any caller can tell the shared links an address.
        let links = shared.dialling(voter, &address);
        loop {
            if let Ok((standing, name)) = ask(&links, voter, Request::Standing).await {
                shared.learn_address(voter, &address);
                self.take_answer(voter, standing, name);
                if let Ok(roster) = ask(&links, voter, Request::CurrentRoster).await {
                    return roster;
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    fn take_answer(&self, voter: ServerId, standing: Standing, name: Option<String>) {
        self.learn(&standing);
        self.names.lock().extend(name);
        self.note(voter, standing);
    }
}

fn listed_voters(config: &ReplicaConfig) -> impl Iterator<Item = Contact> {
    let listed = config.members.iter().filter(|it| it.role == Role::Voter);
    listed.map(|it| (it.id, it.address.clone()))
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
    fn a_wary_server_knows_a_voter_by_its_certificate_and_takes_no_strangers_word() {
        let it = Admission { has_data: true.into(), ..Admission::default() };
        it.take_answer(ServerId(1), log(0, &[&[1]]), Some("node-1".into()));
        let passes = |name, request| it.screen(ServerId(1), Some(name), &request).is_ok();
        let hail = || Request::Hail { address: "forger:1".into() };
        for request in
            [Request::Store(<_>::default()), Request::Entries { from: 0, may_restore: true }]
        {
            assert!(passes("node-1", request.clone()) && !passes("node-5", request));
        }
        assert!(!passes("node-5", Request::Chosen(log(9, &[&[5]]).last.unwrap())));
        assert!(!passes("node-1", hail()) && passes("node-5", Request::Ping));
        it.is_open.store(true, Release);
        assert!(
            passes("node-5", hail())
                && passes("node-5", Request::Entries { from: 0, may_restore: true })
        );
    }

    #[test]
    #[should_panic(expected = "a forged answer was believed")]
    fn a_revoked_voter_that_forges_its_answer_at_its_old_address_is_not_served() {
        let it = Admission { has_data: true.into(), ..Admission::default() };
        it.take_answer(ServerId(1), log(0, &[&[1]]), Some("node-1".into()));
        let is_served = it.check(ServerId(1)).and(it.check_name(Some("node-1"))).is_ok();
        assert!(!is_served, "a forged answer was believed");
    }
}
