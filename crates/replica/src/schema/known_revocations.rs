//! Whom a running server refuses.

use crate::schema::{
    inherited::{Authorities, Credential, Inherited},
    revoked::Revocations,
};
use forkwood_trees::Result;
use tokio::sync::watch;

/// What one run of a server has learned of the cluster's revocations.
#[derive(Clone, Debug, Default)]
pub struct KnownRevocations {
    pub revoked: Revocations,
    pub inherited: Inherited,
    /// This cluster's.
    pub authorities: Authorities,
    /// Whether it has all that were acknowledged before this run began, and can hear of later ones.
    pub is_caught_up: bool,
}

impl KnownRevocations {
    pub fn learn(known: &watch::Sender<Self>, revoked: &Revocations) {
        known.send_if_modified(|known| known.revoked.add(revoked));
    }

    /// What is `inherited` is fixed when the cluster is founded, and its `authorities` only grow.
    pub fn inherit(known: &watch::Sender<Self>, inherited: &Inherited, authorities: &Authorities) {
        known.send_if_modified(|known| {
            let is_first = known.inherited.is_empty() && !inherited.is_empty();
            if is_first {
                known.inherited = inherited.clone();
            }
            known.authorities.add(authorities) || is_first
        });
    }

    /// The names that such a certificate must not have.
    pub fn binding(&self, it: &Credential) -> impl Iterator<Item = &Revocations> {
        self.inherited.binding(it).chain([&self.revoked])
    }

    /// Fails with `PermissionDenied` if it is revoked.
    pub fn check(&self, it: &Credential) -> Result<()> {
        self.binding(it).try_for_each(|names| names.check(&it.name))
    }

    /// Whether the server of `cluster` that has `own` takes it for revoked, or for another cluster's
    /// server. A second authority is trusted on purpose, and need not name the cluster.
    pub fn refuses(&self, it: &Credential, cluster: &str, own: &Credential) -> bool {
        let is_foreign = || match &it.cluster {
            Some(named) => named != cluster,
            // Unless this cluster's own servers have had such certificates, and are being renewed.
            None if own.cluster.is_some()
                && own.issuer == it.issuer
                && !self.authorities.of_servers.contains(&it.issuer) =>
            {
                true
            }
            // The founders must meet before they can log theirs.
            None if self.authorities.trusted.is_empty() => {
                self.inherited.had_server(it, &own.server_issuers())
            }
            None => self.inherited.had_server(it, &self.authorities.of_servers),
        };
        self.check(it).is_err() || it.is_a_servers && is_foreign()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn server(name: &str, issuer: &str) -> Credential {
        let (issuers, issuer) = ([issuer.into()].into(), issuer.into());
        Credential { is_a_servers: true, issuer, issuers, ..name.into() }
    }

    fn authority(name: &str) -> Authorities {
        Authorities { trusted: [name.into()].into(), of_servers: [name.into()].into() }
    }

    fn restored(from: Authorities, authorities: Authorities) -> KnownRevocations {
        let revoked = ["node-2", "thief"].map(|it| it.to_owned().try_into().unwrap());
        let inherited =
            Inherited::default().passed_on(["old", "new"], Revocations::from_iter(revoked), from);
        KnownRevocations { inherited, authorities, ..<_>::default() }
    }

    #[test]
    fn a_cluster_that_was_restored_under_its_users_own_authority_can_leave_that() {
        let [old, next] = ["Acme", "Acme 2"].map(|issuer| server("node-3", issuer));
        for (logged, own) in [(Authorities::default(), &old), (authority("Acme"), &next)] {
            let known = restored(authority("Acme"), logged);
            let refuses = |it| known.refuses(&it, "new", own);
            assert!(!refuses(server("node-4", "Acme")) && !refuses(server("node-2", "Acme 2")));
            assert!(refuses(server("node-2", "Acme")));
            assert!(refuses(Credential { is_a_servers: false, ..server("thief", "Acme 2") }));
        }
    }

    #[test]
    fn a_cluster_that_logged_no_authority_may_have_had_any() {
        let known = restored(Authorities::default(), authority("Forkwood new"));
        let refuses = |it| known.refuses(&it, "new", &server("node-1", "Forkwood new"));
        assert!(refuses(server("node-1", "Forkwood old")) && refuses(server("node-2", "Acme")));
        assert!(!refuses(server("node-2", "Forkwood new")));
        assert!(!refuses(Credential { cluster: Some("new".into()), ..server("node-2", "Acme") }));
    }

    #[test]
    fn but_not_the_one_that_was_made_for_its_heir() {
        let own = Credential { cluster: Some("new".into()), ..server("node-1", "Acme") };
        let known = restored(Authorities::default(), Authorities::default());
        assert!(!known.refuses(&server("node-2", "Forkwood new"), "new", &own));
    }

    #[test]
    fn no_name_that_is_added_to_a_chain_lets_its_holder_in() {
        let known = restored(authority("Acme"), authority("Forkwood new"));
        for name in ["node-1", "node-2"] {
            let mut old = server(name, "Acme");
            old.issuers.insert("Forkwood new".into());
            assert!(known.refuses(&old, "new", &server("node-1", "Forkwood new")));
        }
    }
}
