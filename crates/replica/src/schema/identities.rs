//! The names in the members' certificates, so that a removal can revoke that of a dead one, and
//! the keys of those that name no cluster.

use crate::schema::pins::{OldAuthorities, Pins};
use forkwood_trees::ServerId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Identities {
    /// Of each member that has shown another name than `init` gives, or was to be removed.
    names: BTreeMap<ServerId, String>,
    /// Those that an operator has removed, with the names that are yet to be revoked. The id may be
    /// back under another.
    pub removed: BTreeSet<(ServerId, String)>,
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
            IdentityEntry::Forget(id, name) => {
                self.names.retain(|at, known| (at, &*known) != (id, name));
                self.removed.remove(&(*id, name.clone()));
            }
        }
    }

    /// No name is logged before a removal without TLS, nor was one up to release 0.4.0.
    pub fn note_removal(&mut self, id: ServerId) {
        self.removed.extend(self.names.get(&id).map(|name| (id, name.clone())));
    }
}
