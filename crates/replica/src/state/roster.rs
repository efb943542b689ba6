//! The members as a peer knows them, for a server whose own log has stopped.
//!
//! The leader sends a removed voter no more entries, so that voter's position lists it for ever.

use crate::{
    KnownRevocations, Member, ReplicaConfig, Role,
    peer::Links,
    schema::{codec, known_revocations::Past, position::Position, revoked::Revocations},
};
use forkwood_control::LimitValues;
use forkwood_trees::ServerId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};
use tokio::sync::watch;

/// The voters, then the followers, after `applied` entries.
#[derive(Serialize, Deserialize)]
pub struct Roster {
    applied: u64,
    membership: u64,
    members: Vec<Member>,
    archives: BTreeSet<ServerId>,
    revoked: Revocations,
    past: Past,
    limits: LimitValues,
    /// Whether holders have taken the base over.
    is_spread: bool,
}

impl Roster {
    pub fn of(position: &Position, config: &ReplicaConfig) -> Self {
        let readdress = |member: Member| match position.address_of(member.id, config) {
            Some(address) => Member { address, ..member },
            None => member,
        };
        let mut unnamed = position.unnamed_archives(config);
        unnamed.retain(|it| !position.member_ids().contains(&it.id));
        let mut archives = position.possible_archives();
        archives.extend(unnamed.iter().map(|it| it.id));
        Self {
            applied: position.applied(),
            membership: position.membership(),
            members: position.members().map(readdress).chain(unnamed).collect(),
            archives,
            revoked: position.registry.revoked.clone(),
            past: Past::of(&position.registry),
            limits: position.registry.limits.clone(),
            is_spread: position.map.is_spread(),
        }
    }

    /// Has this server refuse all whom the peer does.
    pub fn enforce(&self, config: &ReplicaConfig) {
        KnownRevocations::learn(&config.revocations, &self.revoked);
        KnownRevocations::inherit(&config.revocations, &self.past);
    }

    /// Whether its voters are earlier than those of `position`, and lack `id`.
    pub fn is_from_before_voter(&self, id: ServerId, position: &Position) -> bool {
        self.membership < position.membership()
            && !self.members.iter().any(|it| it.id == id && it.role == Role::Voter)
    }

    /// Of what a holder uses, which most entries leave as it is.
    pub fn digest(&self) -> [u8; 32] {
        let Self { members, archives, revoked, past, limits, .. } = self;
        blake3::hash(&codec::encode(&(members, archives, revoked, past, limits))).into()
    }
}

/// The newest roster that a peer has sent.
#[derive(Default)]
pub struct HeardRoster {
    newest: Mutex<Option<Arc<Roster>>>,
    /// Changes each time that it gets one with which the leader says that this server is removed.
    pub farewell: watch::Sender<()>,
}

impl HeardRoster {
    /// `links` learns the addresses, since a server without a state knows no follower's.
    pub fn note(&self, roster: Roster, links: &Links) {
        let mut known = self.newest.lock();
        if known.as_ref().is_none_or(|known| known.applied <= roster.applied) {
            roster.members.iter().for_each(|it| links.learn_address(it.id, &it.address));
            *known = Some(Arc::new(roster));
        }
    }

    pub fn limits(&self) -> Option<LimitValues> {
        self.newest.lock().as_ref().map(|roster| roster.limits.clone())
    }

    /// Those of `known` that the log lacked. Without a roster it cannot tell, and gives none.
    pub fn unlogged(&self, known: &Revocations) -> Revocations {
        self.newest.lock().as_ref().map(|roster| known.without(&roster.revoked)).unwrap_or_default()
    }

    pub fn digest(&self) -> Option<[u8; 32]> {
        self.newest.lock().as_ref().map(|roster| roster.digest())
    }

    /// By this roster or by `position`, whichever is newer. With neither, by the config.
    pub fn members(&self, position: &Position, config: &ReplicaConfig) -> Vec<Member> {
        match self.newer_than(position) {
            Some(roster) => roster.members.clone(),
            None if position.last.is_none() => config.members.clone(),
            None => Roster::of(position, config).members,
        }
    }

    /// That of [`Self::members`].
    pub fn membership(&self, position: &Position) -> u64 {
        self.newer_than(position).map_or(position.membership(), |roster| roster.membership)
    }

    /// As of [`Self::members`].
    pub fn is_spread(&self, position: &Position) -> bool {
        self.newer_than(position).map_or(position.map.is_spread(), |roster| roster.is_spread)
    }

    /// Those of [`Self::members`] that may keep an archive.
    pub fn archives(&self, position: &Position, config: &ReplicaConfig) -> BTreeSet<ServerId> {
        match self.newer_than(position) {
            Some(roster) => roster.archives.clone(),
            None => Roster::of(position, config).archives,
        }
    }

    /// Whether [`Self::members`] leaves out `id`. A config always lists its own server.
    pub fn leaves_out(&self, id: ServerId, position: &Position) -> bool {
        match self.newer_than(position) {
            Some(roster) => roster.members.iter().all(|member| member.id != id),
            None if position.last.is_none() => false,
            None => !position.is_voter(id) && !position.followers.contains_key(&id),
        }
    }

    /// The members by a peer's roster, if that is newer than `position`.
    pub fn ids_ahead_of(&self, position: &Position) -> Vec<ServerId> {
        let roster = self.newer_than(position);
        roster.iter().flat_map(|roster| &roster.members).map(|member| member.id).collect()
    }

    /// The voters among [`Self::ids_ahead_of`].
    pub fn voters_ahead_of(&self, position: &Position) -> Vec<ServerId> {
        let roster = self.newer_than(position);
        let members = roster.iter().flat_map(|roster| &roster.members);
        members.filter(|member| member.role == Role::Voter).map(|member| member.id).collect()
    }

    fn newer_than(&self, position: &Position) -> Option<Arc<Roster>> {
        self.newest.lock().clone().filter(|roster| roster.applied > position.applied())
    }
}
