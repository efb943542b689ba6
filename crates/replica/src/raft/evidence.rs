//! What others have seen of the log. They have no vote, but may be the only ones to show that the
//! voters have gone back in time.
//!
//! Servers and backups are believed. A mirror is not, so it shows a voter that voter's own receipt.

use super::{Incarnation, survey::RESTORE};
use crate::{
    peer::{Receipt, Request},
    schema::{codec, consensus::LogId},
    state::node::Node,
    upkeep::learning::learn_members,
};
use forkwood_trees::ServerId;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};
use tokio::time::timeout;

/// How long a server gets to answer, and how long those that cannot be called get to call.
const TIMEOUT: Duration = Duration::from_millis(1500);

/// The newest entry that was seen committed, as its term and the count of entries with it, and who
/// has seen it.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Furthest(Option<((u64, u64), String)>);

impl Furthest {
    pub fn of_server(id: ServerId, entry: Option<LogId>) -> Self {
        Self::at(id, entry.map(place))
    }

    fn at(id: ServerId, place: Option<(u64, u64)>) -> Self {
        Self(place.map(|place| (place, format!("server {id}"))))
    }

    fn raise(&mut self, entry: LogId, who: String) {
        self.0 = self.0.take().max(Some((place(entry), who)));
    }

    /// Answers [`Request::Furthest`].
    pub fn known_to(node: &Node, run: Option<&Incarnation>) -> Self {
        let told =
            run.filter(|run| !run.is_caught_up()).map(|run| run.told.furthest.lock().clone());
        Self::of_server(node.me.id, node.applier.position().last).max(told.unwrap_or_default())
    }

    /// Asks every member and holder but the `lost`.
    pub(super) async fn ask(node: &Node, run: &Incarnation, lost: &BTreeSet<ServerId>) -> Self {
        let answering = Vec::from_iter(run.answers.lock().keys().copied());
        learn_members(node, answering).await;
        let position = node.applier.position();
        let members = node.roster.members(&position, &node.config).into_iter().map(|it| it.id);
        let servers = BTreeSet::from_iter(members.chain(position.map.holders.keys().copied()));
        let ask = |id| async move {
            let reply = match id == node.me.id {
                true => node.links.own.get()?.upgrade()?.answer(id, Request::Furthest).await,
                false => timeout(TIMEOUT, node.links.ask(id, &Request::Furthest)).await.ok()?,
            };
            codec::decode::<Self>("a peer's reply", &reply.ok()?).ok()
        };
        let asked = join_all(servers.difference(lost).copied().map(ask)).await;
        // The voters may have lost the entry that added a follower, but it still calls them.
        let reports = node.load_reports.recent().into_iter();
        let told = reports.map(|(id, it)| Self::at(id, Some(it.applied_term).zip(it.next_entry)));
        let backups = [run.told.by_backups.lock().clone()];
        asked
            .into_iter()
            .flatten()
            .chain(told)
            .chain(backups)
            .fold(Self::known_to(node, Some(run)), Ord::max)
    }

    /// Refuses if that entry is past the `longest` log. It was committed, so a sound majority that
    /// answers later than the others is never refused.
    pub(super) fn check_is_in(&self, longest: Option<LogId>) -> Result<(), String> {
        match &self.0 {
            Some((entry, who)) if Some(*entry) > longest.map(place) => Err(format!(
                "{who} has committed entries that all the voters that answer lack, so those that \
                 are silent or have lost data are no minority. If they cannot be brought back, \
                 {RESTORE}"
            )),
            _ => Ok(()),
        }
    }
}

/// What one run of a voter is told by those that it cannot call, or does not know.
pub struct Told {
    since: Instant,
    furthest: Mutex<Furthest>,
    /// No other voter is told of it, since this one may lack the revocation of that backup's admin.
    by_backups: Mutex<Furthest>,
    /// Seals its receipts. `None` if the disk has refused to make one.
    key: Option<[u8; 32]>,
}

impl Told {
    pub(super) fn new(cluster: &str, key: Option<[u8; 32]>) -> Self {
        // No receipt outlives its cluster, even if the directory does.
        let key = key.map(|key| blake3::keyed_hash(&key, cluster.as_bytes()).into());
        Self {
            since: Instant::now(),
            furthest: Mutex::default(),
            by_backups: Mutex::default(),
            key,
        }
    }

    /// Until all that are in reach have had the time to call.
    pub(super) fn time_left(&self) -> Duration {
        TIMEOUT.saturating_sub(self.since.elapsed())
    }

    /// Only for a caller that is believed.
    pub fn note(&self, entry: LogId, who: String) {
        self.furthest.lock().raise(entry, who);
    }

    pub fn note_backup(&self, entry: LogId, name: &str) {
        self.by_backups.lock().raise(entry, format!("the backup `{name}`"));
    }

    fn seal(&self, entry: LogId) -> Option<blake3::Hash> {
        Some(blake3::keyed_hash(&self.key?, &codec::encode(&entry)))
    }
}

/// Answers [`Request::SwapReceipt`]. A voter that may have gone back gives none, so the mirror keeps
/// the one that it has.
pub fn swap_receipt(
    node: &Node,
    run: &Incarnation,
    mirror: &str,
    shown: Option<Receipt>,
) -> Option<Receipt> {
    let is_own = |it: &Receipt| run.told.seal(it.entry).is_some_and(|seal| seal == it.seal);
    if let Some(Receipt { entry, .. }) = shown.filter(is_own) {
        run.told.note(entry, format!("the mirror `{mirror}`"));
    }
    let entry = node.applier.position().last.filter(|_| run.is_caught_up() && node.in_touch())?;
    Some(Receipt { entry, seal: run.told.seal(entry)?.into() })
}

fn place(entry: LogId) -> (u64, u64) {
    (entry.leader_id.term, entry.index.saturating_add(1))
}

#[tokio::test]
async fn a_mirror_is_believed_only_in_what_the_voter_has_sealed() {
    use crate::{Member, ReplicaConfig, Role, schema::consensus::Leadership};
    let (dir, id) = (tempfile::tempdir().unwrap(), ServerId(1));
    let members = vec![Member { id, address: "a.invalid:1".into(), role: Role::Voter }];
    let config =
        |name| ReplicaConfig::new("test".into(), id, dir.path().join(name), members.clone());
    let node = Node::new(config("own"), tokio::runtime::Handle::current()).unwrap();
    let [entry, later] = [5, 6].map(|index| LogId::new(Leadership { term: 1, node_id: id }, index));
    let seal_of = |name| Incarnation::open(&config(name)).unwrap().told.seal(entry).unwrap().into();
    let (own, foreign) = (seal_of("own"), seal_of("other"));

    let restarted = Incarnation::open(&config("own")).unwrap();
    let halts = |entry, seal| {
        swap_receipt(&node, &restarted, "m", Some(Receipt { entry, seal }));
        Furthest::known_to(&node, Some(&restarted)).check_is_in(None).is_err()
    };
    assert!(!halts(later, own) && !halts(entry, foreign) && !halts(entry, [0; 32]));
    assert!(halts(entry, own));
}
