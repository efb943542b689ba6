//! The names in the members' certificates, so that a removal can revoke that of a dead one, and
//! the keys of those that name no cluster.

use crate::schema::pins::{OldAuthorities, Pins};
use crate::schema::revoked::{Revocations, Revoked};
use forkwood_trees::ServerId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Identities {
    /// Of each member that has shown another name than `init` gives, or was to be removed.
    names: BTreeMap<ServerId, String>,
    /// Those that an operator has removed, with their names, until they are told so. The id may be
    /// back under another.
    pub removed: BTreeSet<(ServerId, String)>,
    /// Those whose names [end](Self::ended) with their membership.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub leavers: BTreeSet<ServerId>,
    #[serde(default)]
    pub authorities: OldAuthorities,
    /// `None` in a cluster of an earlier release, until a leader has listed its members.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pins: Option<Pins>,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum IdentityEntry {
    Name(ServerId, String),
    /// The removal is finished.
    Forget(ServerId, String),
    /// Only release 0.5.0 logged these.
    Authorities(OldAuthorities),
    Pins(Pins),
    /// [`Self::Name`], before a removal and once the log has the names of those who stay. Up to
    /// release 0.5.0 those came after the removal, which therefore revokes nothing without this.
    Leaver(ServerId, String),
}

impl Identities {
    /// Those of a new cluster, all of whose servers' certificates must name it.
    pub fn founding() -> Self {
        Self { pins: Some(Pins::default()), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn name_of(&self, id: ServerId) -> String {
        self.names.get(&id).cloned().unwrap_or_else(|| format!("node-{id}"))
    }

    pub fn apply(&mut self, entry: &IdentityEntry) {
        match entry {
            IdentityEntry::Name(id, name) => drop(self.names.insert(*id, name.clone())),
            IdentityEntry::Authorities(more) => _ = self.authorities.add(more),
            IdentityEntry::Pins(seen) => self.pins.get_or_insert_with(|| seen.clone()).settle(seen),
            IdentityEntry::Leaver(id, name) => {
                self.names.insert(*id, name.clone());
                self.leavers.insert(*id);
            }
            IdentityEntry::Forget(id, name) => {
                self.leavers.remove(id);
                self.names.retain(|at, known| (at, &*known) != (id, name));
                self.removed.remove(&(*id, name.clone()));
            }
        }
    }

    /// The names of removed servers that are to be refused. `members` gives those who need theirs,
    /// once that server is removed.
    pub fn ended(&self, members: impl Fn(ServerId) -> BTreeSet<ServerId>) -> Revocations {
        let ended = |(id, name): &(ServerId, String)| {
            let name = Revoked::of(name).ok().filter(|_| self.leavers.contains(id))?;
            let is_shared = members(*id).into_iter().any(|it| name.names(&self.name_of(it)));
            (!is_shared).then_some(name)
        };
        self.removed.iter().filter_map(ended).collect()
    }

    /// No name is logged before a removal without TLS, nor was one up to release 0.4.0.
    pub fn note_removal(&mut self, id: ServerId) {
        self.removed.extend(self.names.get(&id).map(|name| (id, name.clone())));
    }
}
