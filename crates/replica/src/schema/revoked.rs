//! The identities that a cluster refuses.
//!
//! No revocation is ever undone. So a server may take them from any source, in any order, and no
//! old state or late message can let an identity in again.

use crate::schema::{credential::Credential, pins::OldAuthorities};
use forkwood_trees::{Code, Error, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// These suggest a list or a pattern.
const SIGNS: [char; 4] = [',', ';', '=', '*'];

/// The name of one identity. What looks like a slip is refused, since it would revoke nobody.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Revoked(String);

impl Revoked {
    /// The entry for the name in a certificate.
    pub fn of(identity: &str) -> Result<Self, String> {
        let escape = |name: String, sign| name.replace(sign, &format!("\\{sign}"));
        SIGNS.into_iter().fold(identity.trim().to_owned(), escape).try_into()
    }

    /// Names are compared as in X.500, without regard to case, outer spaces, or how Unicode
    /// composes their letters.
    pub fn names(&self, identity: &str) -> bool {
        let [entry, identity] = [&self.0, identity].map(|name| name.replace('\\', ""));
        caseless::compatibility_caseless_match_str(&entry, identity.trim())
    }
}

impl From<Revoked> for String {
    fn from(entry: Revoked) -> Self {
        entry.0
    }
}

impl TryFrom<String> for Revoked {
    type Error = String;

    fn try_from(entry: String) -> Result<Self, String> {
        let is_escaped = |at: usize| entry[..at].ends_with('\\');
        let fault = if entry.is_empty() || entry.trim() != entry {
            "is empty or has a space at one end"
        } else if entry.contains(|c: char| c.is_control() || "\u{200b}\u{feff}".contains(c)) {
            "has an invisible character"
        } else if entry.match_indices(SIGNS).any(|(at, _)| !is_escaped(at)) {
            "must be one whole name, such as \"validator-17\"; \
             if that has one of , ; = * then put a backslash before it"
        } else {
            return Ok(Self(entry));
        };
        Err(format!("the revoked identity {entry:?} {fault}"))
    }
}

/// A set of revoked identities.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations(BTreeSet<Revoked>);

impl Revocations {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails with `PermissionDenied` if `identity` is among them.
    pub fn check(&self, identity: &str) -> Result<()> {
        match self.0.iter().any(|entry| entry.names(identity)) {
            true => Err(Self::refusal(identity)),
            false => Ok(()),
        }
    }

    /// What a revoked identity is told.
    pub fn refusal(identity: &str) -> Error {
        Code::PermissionDenied.because(format!("{identity:?} is revoked"))
    }

    /// How a refused server's calls to its peers end. Another cluster may have a peer's address.
    pub fn expulsion(cluster: &str) -> String {
        format!("is revoked by the cluster `{cluster}`")
    }

    /// Says whether any of `more` was new.
    pub fn add(&mut self, more: &Self) -> bool {
        let before = self.0.len();
        self.0.extend(more.without(self));
        self.0.len() > before
    }

    pub fn without(&self, others: &Self) -> Self {
        self.0.difference(&others.0).cloned().collect()
    }
}

impl FromIterator<Revoked> for Revocations {
    fn from_iter<I: IntoIterator<Item = Revoked>>(names: I) -> Self {
        Self(names.into_iter().collect())
    }
}

impl IntoIterator for Revocations {
    type Item = Revoked;
    type IntoIter = std::collections::btree_set::IntoIter<Revoked>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

/// What one cluster has left to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bequest {
    heir: String,
    pub revoked: Revocations,
    #[serde(default)]
    pub authorities: OldAuthorities,
}

/// What the clusters that this one was restored from had revoked, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inherited(Vec<Bequest>);

impl Inherited {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What `heir` inherits from a cluster that has inherited these, and has itself `revoked` more.
    pub fn passed_on(mut self, heir: &str, revoked: Revocations) -> Self {
        self.0.push(Bequest { heir: heir.into(), revoked, authorities: <_>::default() });
        self
    }

    /// Those of the clusters that may have known this certificate. Every `init` gives the name
    /// `admin` again, which an earlier cluster may have revoked.
    pub fn since(&self, it: &Credential) -> impl Iterator<Item = &Bequest> {
        self.0.iter().rev().take_while(|left| !it.was_made_for(&left.heir))
    }
}

#[test]
fn an_entry_is_one_whole_name() {
    let entry = |text: &str| Revoked::try_from(text.to_owned());
    for slip in ["", "v-17 ", "v-17, v-18", "v-17;v-18", "CN=v-17", "v-*", "v-17\u{200b}"] {
        assert!(entry(slip).is_err(), "{slip:?}");
    }
    assert!(entry("V-17").unwrap().names("v-17"));
    assert!(entry("électricité").unwrap().names("ÉLECTRICITÉ"));
    assert!(entry("e\u{301}-strasse").unwrap().names("É-Straße"));
    assert!(!entry("v-1").unwrap().names("v-17"));
    assert!(entry(r"Acme\, Inc.").unwrap().names("Acme, Inc."));
    assert!(Revoked::of("*.db, Inc.").unwrap().names("*.db, Inc."));
}
