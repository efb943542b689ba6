//! What a restored cluster holds against the certificates of those that it was restored from.
//!
//! Names are given again, so a name alone does not say whose a certificate is. Its authority does,
//! and each cluster logs the authorities that it has had for its successors' sake.

use crate::schema::revoked::Revocations;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const AUTHORITY_PREFIX: &str = "Forkwood ";

/// The common name of the authority that is made for a cluster.
pub fn authority_name(cluster: &str) -> String {
    format!("{AUTHORITY_PREFIX}{cluster}")
}

/// All of a certificate that decides whether it is revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub name: String,
    pub is_a_servers: bool,
    /// The name of the authority that signed it.
    pub issuer: String,
    /// That and the authorities above it. Its holder can add names to these, and can hide none.
    pub issuers: BTreeSet<String>,
    /// The cluster that it says it is for.
    pub cluster: Option<String>,
}

/// One of an unknown authority.
impl From<&str> for Credential {
    fn from(name: &str) -> Self {
        Self { name: name.into(), ..Self::default() }
    }
}

impl Credential {
    /// Whether no cluster before this one can have known it.
    fn was_made_for(&self, cluster: &str) -> bool {
        self.issuer == authority_name(cluster) || self.cluster.as_deref() == Some(cluster)
    }

    /// Its issuers, if it is a server's and only they tell its cluster.
    pub fn server_issuers(&self) -> BTreeSet<String> {
        let is_anonymous = self.is_a_servers && self.cluster.is_none();
        if is_anonymous { self.issuers.clone() } else { BTreeSet::new() }
    }
}

/// The names of all authorities that a cluster has had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authorities {
    /// Empty if they are not known, as up to release 0.4.0.
    pub trusted: BTreeSet<String>,
    /// The [`Credential::server_issuers`] of its servers.
    pub of_servers: BTreeSet<String>,
}

impl Authorities {
    /// Says whether any of `more` was new.
    pub fn add(&mut self, more: &Self) -> bool {
        let is_news =
            !more.trusted.is_subset(&self.trusted) || !more.of_servers.is_subset(&self.of_servers);
        if is_news {
            self.trusted.extend(more.trusted.clone());
            self.of_servers.extend(more.of_servers.clone());
        }
        is_news
    }
}

/// What one cluster has left to the next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Bequest {
    heir: String,
    revoked: Revocations,
    #[serde(default)]
    authorities: Authorities,
}

impl Bequest {
    /// An authority of the user's own may have known a client for long, whoever has trusted it.
    fn is_older_than(&self, it: &Credential) -> bool {
        let trusted = &self.authorities.trusted;
        (it.is_a_servers || it.issuer.starts_with(AUTHORITY_PREFIX))
            && !trusted.is_empty()
            && trusted.is_disjoint(&it.issuers)
    }

    /// A cluster that logged no authority may have had any. Then only the heir's own is good, unless
    /// that is a user's, whose intermediate ones need not all be known.
    fn had_server(&self, it: &Credential, own: &BTreeSet<String>) -> bool {
        let (Authorities { trusted, of_servers }, issuers) =
            (&self.authorities, it.server_issuers());
        if trusted.is_empty() && own.iter().all(|name| name.starts_with(AUTHORITY_PREFIX)) {
            return !issuers.is_empty()
                && !own.contains(&it.issuer)
                && !it.was_made_for(&self.heir);
        }
        !of_servers.is_disjoint(&issuers) && of_servers.is_disjoint(own)
    }
}

/// What the clusters that this one was restored from have left, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inherited(Vec<Bequest>);

impl Inherited {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What `heir` inherits from `cluster`, which has inherited these and has itself had the rest.
    pub fn passed_on(
        mut self,
        [cluster, heir]: [&str; 2],
        revoked: Revocations,
        mut authorities: Authorities,
    ) -> Self {
        authorities.of_servers.insert(authority_name(cluster));
        if !authorities.trusted.is_empty() {
            let all = self.0.iter().map(|it| &it.authorities).chain([&authorities]);
            authorities.trusted = all.flat_map(|it| &it.trusted | &it.of_servers).collect();
        }
        self.0.push(Bequest { heir: heir.into(), revoked, authorities });
        self
    }

    /// The revocations that bind a certificate. One that is younger may have a name in them.
    pub fn binding(&self, it: &Credential) -> impl Iterator<Item = &Revocations> {
        let later = self.0.iter().rev().take_while(|left| !it.was_made_for(&left.heir));
        later.filter(|left| !left.is_older_than(it)).map(|left| &left.revoked)
    }

    /// Whether it is a server's of an earlier cluster. None can be told from this one's, which have
    /// the issuers `own`, if the two clusters share one.
    pub fn had_server(&self, it: &Credential, own: &BTreeSet<String>) -> bool {
        self.0.iter().any(|left| left.had_server(it, own))
    }
}
