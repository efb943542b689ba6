//! Opens the store and lends it the links, for its copies, its repairs and a spread base.

use crate::{
    ReplicaConfig, Role,
    durable::{directory::history_place, version},
    schema::position::Position,
    state::node::{Node, blocking},
    upkeep::relay,
};
use bytes::Bytes;
use forkwood_spread::{
    Network,
    connection::{Connection, RoundSize},
};
use forkwood_store::{
    BlockSet, Floor, OpenError, Options, Store, lacks_archive,
    peers::{self, Peers},
};
use forkwood_trees::{Code, Denials, ProposalId, Result, ServerId};
use futures::future::BoxFuture;
use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
};

pub async fn open_store(node: &Arc<Node>) -> Result<(), OpenError> {
    if lacks_history(node).await {
        let config = node.config.clone();
        blocking(move || check_may_begin_history(&config))
            .await
            .flatten()
            .map_err(OpenError::Refused)?;
        node.progress.lock().copying = Some("it is starting its archive".into());
    }
    let config = node.config.clone();
    // A member must delete no layer before its map is read. No holder waits for a mirror's.
    let floor = (!config.store.mirror).then(Floor::default);
    let (votes, announces) = (node.me.role == Role::Voter, !config.store.mirror);
    let options = Options { floor, votes, announces, ..config.store.clone() };
    let opened = blocking(move || {
        let store = Store::open_if_sound(&config.data_dir, options)?;
        let position = Position::of(&store, &config).map_err(OpenError::Refused)?;
        // Once the state is spread, the blocks after the floor are saved only as those layers.
        let needs_layers = floor.is_some() && position.map.is_spread() && !store.is_archive();
        if let Some(lacked) = position.lacked_layers(&store).filter(|_| needs_layers) {
            return Err(OpenError::Damaged(Code::Corrupt.because(format!(
                "this state lacks the layers of {lacked}, which the holders need. It may have come \
                 from an archive"
            ))));
        }
        // Until it has heard the present log, an archive cannot tell what it has had on other disks.
        store.expect_blocks(match store.is_archive() && !config.store.mirror {
            true => BlockSet::since(Default::default()),
            false => position.may_have(config.id, None).blocks,
        });
        Ok((store, position))
    });
    let (store, position) = opened.await.map_err(OpenError::Refused)??;
    version::hear(&node.config, position.registry.version).await.map_err(OpenError::Refused)?;
    let carrier = node.links.reads_runtimes[RoundSize::Large as usize].enter();
    let peers = StorePeers::new(node);
    store.connect_over(Some(peers.clone()), node.me.id, peers);
    drop(carrier);
    node.applier.install(store, position);
    node.progress.lock().copying = None;
    Ok(())
}

/// An emptied directory has forgotten that it had a history, but the log has not.
fn check_may_begin_history(config: &ReplicaConfig) -> Result<()> {
    let position = Position::of_stamp(&Store::stamp_in(&config.data_dir, &config.store)?, config)?;
    match position.archives.contains(&config.id) {
        true => history_place(config)?.check_awaits_no_volume(),
        false => Ok(()),
    }
}

/// Whether opening the store would begin its archive, or leave a gap in it.
pub async fn lacks_history(node: &Node) -> bool {
    let config = node.config.clone();
    // A store that cannot be read says so when it is opened.
    let lacks = blocking(move || lacks_archive(&config.data_dir, &config.store)).await;
    lacks.flatten().unwrap_or(false)
}

/// The store's way to its peers. The pointer is weak, because the node owns the store that owns
/// this.
pub struct StorePeers {
    node: Weak<Node>,
}

impl StorePeers {
    pub fn new(node: &Arc<Node>) -> Arc<Self> {
        Arc::new(Self { node: Arc::downgrade(node) })
    }
}

impl Network for StorePeers {
    fn connection(&self, holder: ServerId, size: RoundSize) -> Option<Result<Connection>> {
        let node =
            self.node.upgrade().filter(|it| holder != it.me.id && !it.stop.is_cancelled())?;
        Some(node.links.bare(holder, size))
    }
}

impl Peers for StorePeers {
    /// The fork servers, the nearest first.
    fn ids(&self) -> Vec<ServerId> {
        let Some(node) = self.node.upgrade() else { return Vec::new() };
        let mut ids = relay::upstream(&node);
        let configured = node.config.members.iter();
        let mut rest: BTreeSet<_> = node.applier.position().followers.keys().copied().collect();
        rest.extend(
            configured.filter(|it| matches!(it.role, Role::Voter | Role::Follower)).map(|it| it.id),
        );
        rest.extend(node.roster.ids_ahead_of(&node.applier.position()));
        rest.retain(|id| *id != node.me.id && !ids.contains(id));
        ids.extend(rest);
        ids
    }

    fn members(&self) -> Vec<ServerId> {
        let Some(node) = self.node.upgrade() else { return Vec::new() };
        let position = node.applier.position();
        let mut members = position.member_ids();
        members.extend(node.roster.ids_ahead_of(&position));
        self.ids().into_iter().filter(|id| members.is_empty() || members.contains(id)).collect()
    }

    fn is_unwell(&self, peer: ServerId) -> bool {
        let says_so = |it: Arc<Node>| {
            let reports = &it.load_reports;
            it.links.is_suspect(peer) || reports.is_unwell(peer) || reports.is_stolen_from(peer)
        };
        self.node.upgrade().is_some_and(says_so)
    }

    fn has_fallen_silent(&self, peer: ServerId) -> bool {
        self.node.upgrade().is_some_and(|node| node.load_reports.has_fallen_silent(peer))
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

    fn keepers(&self, id: ProposalId, denials: &Denials) -> Vec<ServerId> {
        let Some(node) = self.node.upgrade() else { return Vec::new() };
        let position = node.applier.position();
        let asked = position.custody.whom_to_ask(id, &position.member_ids(), denials);
        asked.into_iter().filter(|&server| server != node.me.id).collect()
    }

    fn roll_calls_without(&self, id: ProposalId) -> Option<u64> {
        self.node.upgrade()?.applier.position().custody.roll_calls_without(id)
    }
}
