//! Whose a holder's extents are. Only a restore passes them to another server.

use crate::{
    ReplicaConfig,
    raft::admission::Contact,
    schema::{
        codec,
        consensus::LogId,
        known_revocations::Past,
        pins::{OldAuthorities, Pins},
        revoked::{Inherited, Revocations},
    },
};
use forkwood_control::Version;
use forkwood_store::Holder;
use forkwood_trees::{Code, Result, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What is saved with the extents.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    cluster: String,
    id: ServerId,
    /// As in a position.
    pub founding: Vec<u8>,
    /// Of the newest orders whose releases are done.
    pub version: Version,
    /// A revoked voter may still be in the config, and must not be obeyed after a restart.
    pub revoked: Revocations,
    /// The clusters that have had the extents before. A better survivor of one may yet turn up.
    former: BTreeSet<String>,
    inherited: Inherited,
    /// What each former cluster had revoked. Hosts that are restored after this one read it too.
    revoked_in_former: BTreeMap<String, Revocations>,
    authorities: OldAuthorities,
    /// An entry of the log that is as new as any that has made it fold or release.
    pub obeyed: Option<LogId>,
    pins: Option<Pins>,
    /// Whom it asks after a start who has been revoked.
    pub voters: Vec<Contact>,
}

impl Stamp {
    pub fn new(config: &ReplicaConfig) -> Self {
        Self { cluster: config.cluster.clone(), id: config.id, ..Self::default() }
    }

    /// `None` for extents that are only seeded or restored.
    pub fn of(holder: &Holder) -> Result<Option<Self>> {
        let stamp = Some(holder.stamp()).filter(|stamp| !stamp.is_empty());
        // One of release 0.4.0 ends before `inherited`, and a zero is an empty list or no entry.
        stamp
            .map(|stamp| codec::decode("the holder's stamp", &[&stamp[..], &[0; 7]].concat()))
            .transpose()
    }

    pub fn past(&self) -> Past {
        let Self { inherited, authorities, pins, .. } = self.clone();
        Past { inherited, authorities, pins }
    }

    pub fn set_past(&mut self, Past { inherited, authorities, pins }: Past) {
        (self.inherited, self.authorities, self.pins) = (inherited, authorities, pins);
    }

    fn revoked_in_each(&self) -> BTreeMap<String, Revocations> {
        let mut each = self.revoked_in_former.clone();
        each.insert(self.cluster.clone(), self.revoked.clone());
        each
    }

    pub fn check_is_own(&self, config: &ReplicaConfig) -> Result<()> {
        let ReplicaConfig { cluster, id, data_dir, .. } = config;
        if (&self.cluster, &self.id) == (cluster, id) {
            return Ok(());
        }
        Err(Code::InvalidArgument.because(format!(
            "{} belongs to server {} of the cluster `{}`, not to server {id} of `{cluster}`",
            data_dir.display(),
            self.id,
            self.cluster
        )))
    }
}

/// What a stopped holder knows to be revoked in that cluster.
pub fn revoked_on(holder: &Holder, cluster: &str) -> Result<Revocations> {
    Ok(Stamp::of(holder)?.unwrap_or_default().revoked_in_each().remove(cluster).unwrap_or_default())
}

/// The extents of a lost cluster's holder, on their way to a server of its successor.
pub struct KeptExtents {
    holder: Holder,
    next: Stamp,
}

impl KeptExtents {
    /// Refuses extents that the `lost` cluster has never had. It changes nothing.
    pub fn new(holder: &Holder, lost: &str, (cluster, id): (&str, ServerId)) -> Result<Self> {
        let stamp = Stamp::of(holder)?.unwrap_or_default();
        let revoked_in_former = stamp.revoked_in_each();
        let Stamp { cluster: present, founding, mut former, .. } = stamp;
        // It may have been down for all of the lost cluster's life.
        if !founding.is_empty() || present == lost {
            former.insert(present.clone());
        }
        let why = if former.contains(cluster) {
            format!(
                "its extents have served the cluster `{cluster}`, and a restored cluster needs a \
                 new name, as `forkwood init` gives it"
            )
        } else if !former.contains(lost) {
            format!("its extents are of the cluster `{present}`, and --from is of `{lost}`")
        } else {
            let next = Stamp {
                cluster: cluster.into(),
                id,
                former,
                revoked_in_former,
                ..Stamp::default()
            };
            return Ok(Self { holder: holder.clone(), next });
        };
        Err(Code::InvalidArgument.because(why))
    }

    /// From now on only the new server starts on them.
    pub async fn pass_on(self) -> Result<()> {
        self.holder.abandon_fetches()?;
        self.holder.save_stamp(codec::encode(&self.next)).await
    }
}
