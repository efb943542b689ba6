//! Opens the store and lends it the links, for its copies, its repairs and a spread base.

use crate::{
    Member, Role,
    applier::Applier,
    node::{Node, blocking},
    peer::{Lane, Links, Request},
    position::Position,
    relay,
    roster::Roster,
};
use bytes::Bytes;
use forkwood_store::{
    Floor, OpenError, Options, Store, lacks_archive,
    peers::{self, Peers},
};
use forkwood_trees::{Code, Error, Result, ServerId};
use futures::future::{BoxFuture, join_all};
use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

const ROSTER_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest that news of a server which is well takes to go round.
const NEWS_DELAY: Duration = Duration::from_secs(10);
/// Long enough to tell a server that has stopped from a link that refuses connections, and short
/// enough for a client's call to last.
const STOPPED_SILENCE: Duration = Duration::from_secs(3);

pub async fn open_store(node: &Arc<Node>) -> Result<(), OpenError> {
    if lacks_history(node).await {
        node.progress.lock().copying = Some("it is starting its archive".into());
    }
    let config = node.config.clone();
    // It must delete no layer before its map is read.
    let floor = config.store.spread.is_none().then(Floor::default);
    let options = Options { floor, ..config.store.clone() };
    let opened = blocking(move || Store::open_if_sound(&config.data_dir, options));
    let store = opened.await.map_err(OpenError::Refused)??;
    let position = Position::of(&store, &node.config).map_err(OpenError::Refused)?;
    store.connect(node.me.id, StorePeers::new(node));
    node.applier.install(store, position);
    node.progress.lock().copying = None;
    Ok(())
}

/// Whether opening the store would begin its archive, or leave a gap in it.
pub async fn lacks_history(node: &Node) -> bool {
    let config = node.config.clone();
    // A store that cannot be read says so when it is opened.
    let lacks = blocking(move || lacks_archive(&config.data_dir, &config.store)).await;
    lacks.flatten().unwrap_or(false)
}

/// Only the store knows the followers, so a server whose store is not open must ask for them.
pub async fn learn_members(node: &Node, from: impl IntoIterator<Item = ServerId>) {
    let ask = |id| node.links.call::<Roster>(id, Lane::Control, &Request::Roster, ROSTER_TIMEOUT);
    let rosters = join_all(from.into_iter().map(ask)).await;
    rosters.into_iter().flatten().for_each(|roster| node.note_roster(roster));
}

/// The store's way to its peers. The pointer is weak, because the node owns the store that owns
/// this.
pub struct StorePeers {
    node: Weak<Node>,
    since: Instant,
}

impl StorePeers {
    pub fn new(node: &Arc<Node>) -> Arc<Self> {
        Arc::new(Self { node: Arc::downgrade(node), since: Instant::now() })
    }

    fn other_members(&self) -> impl Iterator<Item = Member> {
        self.node.upgrade().into_iter().flat_map(|node| {
            let members = node.roster.members_for_store(&node.applier.position(), &node.config);
            members.into_iter().filter(move |member| member.id != node.me.id)
        })
    }
}

impl Peers for StorePeers {
    /// The nearest come first.
    fn ids(&self) -> Vec<ServerId> {
        let Some(node) = self.node.upgrade() else { return Vec::new() };
        let mut ids = relay::upstream(&node);
        let configured = node.config.members.iter().map(|member| member.id);
        let mut rest: BTreeSet<_> = node.applier.position().followers.keys().copied().collect();
        rest.extend(configured);
        rest.extend(node.roster.ids_ahead_of(&node.applier.position()));
        rest.retain(|id| *id != node.me.id && !ids.contains(id));
        ids.extend(rest);
        ids
    }

    fn members(&self) -> Vec<ServerId> {
        self.other_members().map(|member| member.id).collect()
    }

    fn removed_voters(&self) -> Vec<ServerId> {
        let node = self.node.upgrade();
        node.map_or(Vec::new(), |node| node.applier.position().removed_voters().collect())
    }

    fn is_voter(&self, peer: ServerId) -> bool {
        self.other_members().any(|member| member.id == peer && member.role == Role::Voter)
    }

    fn ask(
        &self,
        to: ServerId,
        lane: peers::Lane,
        body: Bytes,
    ) -> BoxFuture<'static, Result<Bytes>> {
        let node = self.node.upgrade();
        Box::pin(async move {
            let node = node.ok_or_else(|| Code::Unavailable.because("this server has stopped"))?;
            node.unless_stopped(node.links.ask_store(to, lane, body)).await
        })
    }

    /// A firewall can refuse connections too, so for a member that proves nothing.
    fn runs_no_store(&self, peer: ServerId, failure: &Error) -> bool {
        *failure == Applier::no_store()
            || (*failure == Links::refused_by(peer) && !self.members().contains(&peer))
    }

    /// Load reports come by way of any server, so one broken link is no silence. Nor is this
    /// server's own being cut off, after which its reports are old until its next swap.
    fn is_away(&self, peer: ServerId, failure: &Error, lease: Duration) -> bool {
        let has_stopped = *failure == Links::refused_by(peer);
        let silence = if has_stopped { STOPPED_SILENCE } else { lease.saturating_add(NEWS_DELAY) };
        let is_gone = |node: Arc<Node>| {
            let is_silent = || {
                let back_in_touch = node.progress.lock().back_in_touch;
                back_in_touch.is_none_or(|since| since.elapsed() > STOPPED_SILENCE)
                    && self.since.elapsed() > silence
                    && node.load_reports.of(peer, silence).is_none()
            };
            node.in_touch() && (is_silent() || !self.members().contains(&peer))
        };
        self.node.upgrade().is_some_and(is_gone)
    }
}

#[tokio::test]
async fn a_server_that_is_just_back_in_touch_takes_nobody_for_away() {
    use crate::consensus::{Leadership, LogId};
    let (me, peer) = (ServerId(1), ServerId(2));
    let members = vec![Member { id: me, address: "a:1".into(), role: Role::Voter }];
    let config = crate::ReplicaConfig::new("test".into(), me, "unused".into(), members);
    let node = Arc::new(Node::new(config, tokio::runtime::Handle::current()).unwrap());
    node.applier.position.send_modify(|position| {
        let position = Arc::make_mut(position);
        position.last = Some(LogId::new(Leadership { term: 1, node_id: me }, 1));
        position.followers.insert(peer, "b:1".into());
    });
    let peers = StorePeers { node: Arc::downgrade(&node), since: Instant::now() - NEWS_DELAY };
    let back = Instant::now();
    while !peers.is_away(peer, &Links::refused_by(peer), Duration::MAX) {
        assert!(back.elapsed() < Duration::from_secs(600), "it is never away");
        tokio::time::sleep(Duration::from_millis(10)).await;
        node.touch();
    }
    assert!(back.elapsed() > STOPPED_SILENCE, "it went by the reports from before the cut");
}
