//! Whom a running server refuses.

use crate::schema::{
    credential::Credential,
    pins::{OldAuthorities, Pins},
    registry::Registry,
    revoked::{Inherited, Revocations},
};
use forkwood_trees::{Result, ServerId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// What a cluster has from before its founding, or from before its upgrade.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Past {
    pub inherited: Inherited,
    pub authorities: OldAuthorities,
    /// `None` until they are logged, or until this server has heard of them.
    pub pins: Option<Pins>,
}

impl Past {
    pub fn of(Registry { inherited, identities, .. }: &Registry) -> Self {
        let (authorities, pins) = (identities.authorities.clone(), identities.pins.clone());
        Self { inherited: inherited.clone(), authorities, pins }
    }

    /// Says whether any of `more` was new.
    fn add(&mut self, more: &Self) -> bool {
        let mut is_news = self.authorities.add(&more.authorities);
        // What is inherited is fixed when the cluster is founded.
        if self.inherited.is_empty() && !more.inherited.is_empty() {
            (self.inherited, is_news) = (more.inherited.clone(), true);
        }
        if let Some(pins) = &more.pins {
            is_news |= self.pins.is_none() | self.pins.get_or_insert_default().merge(pins);
        }
        is_news
    }
}

/// How a server has come to see a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shown {
    ByACaller,
    /// It has seen that key where it dialled this server, or is that server itself.
    AtAddressOf(ServerId),
}

/// What one run of a server has learned of the cluster's revocations.
#[derive(Clone, Debug, Default)]
pub struct KnownRevocations {
    pub revoked: Revocations,
    /// Those of them that its own config has listed in this run.
    pub listed: Revocations,
    pub past: Past,
    /// Whether it has all that were acknowledged before this run began, and can hear of later ones.
    pub is_caught_up: bool,
}

impl KnownRevocations {
    pub fn learn(known: &watch::Sender<Self>, revoked: &Revocations) {
        known.send_if_modified(|known| known.revoked.add(revoked));
    }

    /// [`Self::learn`], for the names in this server's config.
    pub fn list(known: &watch::Sender<Self>, names: &Revocations) {
        known.send_if_modified(|known| known.listed.add(names) | known.revoked.add(names));
    }

    pub fn inherit(known: &watch::Sender<Self>, past: &Past) {
        known.send_if_modified(|known| known.past.add(past));
    }

    /// The names that such a certificate must not have. An earlier cluster's bind no server of this one.
    pub fn binding(&self, it: &Credential) -> impl Iterator<Item = &Revocations> {
        let inherited = self.past.inherited.since(it).filter(|_| !it.is_a_servers);
        inherited.map(|left| &left.revoked).chain([&self.revoked])
    }

    /// Fails with `PermissionDenied` if it is revoked.
    pub fn check(&self, it: &Credential) -> Result<()> {
        self.binding(it).try_for_each(|names| names.check(&it.name))
    }

    /// Whether the server of `cluster` that has `own` takes it for revoked, or for no server of that
    /// cluster. A server's certificate must name the cluster, or have a member's pinned key.
    pub fn refuses(&self, it: &Credential, shown: Shown, cluster: &str, own: &Credential) -> bool {
        let is_of_this_cluster = || match &it.cluster {
            Some(named) => named == cluster,
            None => {
                self.past.pins.as_ref().is_some_and(|pins| pins.has_key(&it.key))
                    || self.awaits(shown) && self.was_admitted(it, cluster, own)
            }
        };
        self.check(it).is_err() || it.is_a_servers && !is_of_this_cluster()
    }

    /// Whether it is at the address of a member that is not pinned yet. Servers must meet before they
    /// can log any pin. A name shows nothing, since every cluster gives the same ones.
    fn awaits(&self, shown: Shown) -> bool {
        let Shown::AtAddressOf(member) = shown else { return false };
        self.past.pins.as_ref().is_none_or(|pins| pins.awaited().any(|(id, _)| id == member))
    }

    /// Whether release 0.5.0 would surely have admitted this nameless certificate. There is one
    /// exception: a server that knows nothing yet must ask those that its config names, if their
    /// authority was made for this cluster.
    fn was_admitted(&self, it: &Credential, cluster: &str, own: &Credential) -> bool {
        let Past { inherited, authorities: OldAuthorities { trusted, of_servers }, .. } =
            &self.past;
        let needs_no_name = own.is_nameless() || trusted.is_empty() && it.was_made_for(cluster);
        let has_own_issuer = of_servers.contains(&it.issuer)
            || needs_no_name && (inherited.is_empty() || it.was_made_for(cluster));
        // A name could be given again by an authority that the earlier cluster had not known.
        let is_young =
            |old: &OldAuthorities| !old.trusted.is_empty() && old.trusted.is_disjoint(of_servers);
        has_own_issuer
            && inherited
                .since(it)
                .all(|left| is_young(&left.authorities) || left.revoked.check(&it.name).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::{Shown::*, *};
    use crate::schema::pins::Pin;

    fn nameless(name: &str, issuer: &str) -> Credential {
        let key = format!("{name} of {issuer}");
        Credential { is_a_servers: true, issuer: issuer.into(), key, ..name.into() }
    }

    fn named(name: &str, cluster: &str) -> Credential {
        Credential { cluster: Some(cluster.into()), ..nameless(name, "Acme") }
    }

    /// As release 0.5.0 saved a cluster that it had restored, and whose servers have `own`.
    fn restored(old: &[&str], own: &str) -> KnownRevocations {
        let authorities =
            |names: &[&str]| serde_json::json!({"trusted": names, "of_servers": names});
        let left = serde_json::json!(
            {"heir": "new", "revoked": ["node-2", "thief"], "authorities": authorities(old)}
        );
        let registry = serde_json::json!({
            "inherited": [left],
            "identities": {"names": {}, "removed": [], "authorities": authorities(&[own])},
        });
        let past = Past::of(&Registry::from_json(&registry.to_string()).unwrap());
        KnownRevocations { past, ..<_>::default() }
    }

    /// From a caller, and at the address of server 2.
    fn admits(known: &KnownRevocations, it: Credential, own: &Credential) -> [bool; 2] {
        [ByACaller, AtAddressOf(ServerId(2))].map(|shown| !known.refuses(&it, shown, "new", own))
    }

    #[test]
    fn a_new_cluster_admits_only_the_servers_that_name_it() {
        let (mut known, own) = (restored(&[], "Acme"), named("node-1", "new"));
        known.past.pins = Some(Pins::default());
        assert_eq!(admits(&known, named("node-2", "new"), &own), [true; 2]);
        let thief = Credential { is_a_servers: false, ..nameless("thief", "Acme 2") };
        let others = ["Acme", "Forkwood new"].map(|issuer| nameless("node-3", issuer));
        for it in others.into_iter().chain([named("node-3", "old"), thief]) {
            assert_eq!(admits(&known, it, &own), [false; 2]);
        }
    }

    #[test]
    fn a_pin_admits_one_key_and_an_awaited_member_only_what_its_own_address_shows() {
        let (mut known, own) = (restored(&["Old"], "Acme"), nameless("node-1", "Acme"));
        let pins = [Pin::of(own.clone()), Pin::Awaited("node-2".into())];
        known.past.pins = Some(Pins((1..).map(ServerId).zip(pins).collect()));
        assert_eq!(admits(&known, own.clone(), &own), [true; 2]);
        let awaited = nameless("node-2", "Acme");
        assert_eq!(admits(&known, awaited.clone(), &own), [false, true]);
        assert!(known.refuses(&awaited, AtAddressOf(ServerId(1)), "new", &own));
        assert_eq!(admits(&known, nameless("node-2", "Old"), &own), [false; 2]);
        let twin = Credential { key: "another".into(), ..own.clone() };
        assert_eq!(admits(&known, twin.clone(), &own), [false, true]);
        known.past.pins.as_mut().unwrap().close(ServerId(2));
        assert_eq!(admits(&known, twin, &own), [false; 2]);
    }

    #[test]
    fn an_upgrade_admits_no_server_that_was_refused_before() {
        for old in [&[][..], &["Old"]] {
            let (known, own) = (restored(old, "Forkwood new"), nameless("node-1", "Forkwood new"));
            assert_eq!(admits(&known, nameless("node-2", "Forkwood new"), &own), [false, true]);
            assert_eq!(admits(&known, nameless("node-1", "Old"), &own), [false; 2]);
        }
        // Release 0.4.0 restored this one, and logged no authority.
        let (mut known, own) = (restored(&[], "Acme"), nameless("node-3", "Forkwood new"));
        known.past.authorities = OldAuthorities::default();
        assert_eq!(admits(&known, nameless("node-4", "Forkwood new"), &own), [false, true]);
        assert_eq!(admits(&known, nameless("node-4", "Old"), &own), [false; 2]);

        let known = restored(&["Old"], "Acme");
        assert_eq!(
            admits(&known, nameless("node-4", "Acme"), &named("node-3", "new")),
            [false, true]
        );

        let (known, own) = (restored(&["Acme"], "Acme"), nameless("node-3", "Acme"));
        assert_eq!(admits(&known, nameless("node-4", "Acme"), &own), [false, true]);
        assert_eq!(admits(&known, nameless("node-2", "Acme"), &own), [false; 2]);

        let mut all_named = KnownRevocations::default();
        all_named.past.authorities.trusted.insert("Acme".into());
        assert_eq!(admits(&all_named, own, &named("node-1", "new")), [false; 2]);
    }

    #[test]
    fn an_empty_server_that_names_its_cluster_asks_nameless_peers_and_answers_none() {
        let (empty, own) = (KnownRevocations::default(), named("node-3", "new"));
        assert_eq!(admits(&empty, nameless("node-1", "Forkwood new"), &own), [false, true]);
        for issuer in ["Acme", "Forkwood old"] {
            assert_eq!(admits(&empty, nameless("db-1", issuer), &own), [false; 2]);
        }
    }
}
