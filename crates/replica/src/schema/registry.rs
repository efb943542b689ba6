//! What the log has decided about the cluster, beyond who its members are.

use crate::schema::{
    consensus::LogId,
    held_heads::HeldHeads,
    histories::Histories,
    identities::Identities,
    revoked::{Inherited, Revocations},
    voter_sets::VoterSets,
};
use forkwood_control::{Chosen, LimitValues};
use forkwood_store::ClusterVersion;
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// It ends a stamp as JSON, so a new field needs no migration: older stamps give it its default.
/// A stamp is saved again from its start to its last changed byte, so fields should change seldom.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Registry {
    /// What an entry does depends on this, and never on the program.
    #[serde(skip_serializing_if = "ClusterVersion::is_first")]
    pub version: ClusterVersion,
    /// Up to the last change of members. `Position::voter_sets` adds the present ones.
    pub voter_sets: VoterSets,
    pub revoked: Revocations,
    #[serde(skip_serializing_if = "Inherited::is_empty")]
    pub inherited: Inherited,
    #[serde(skip_serializing_if = "Identities::is_empty")]
    pub identities: Identities,
    /// The oldest block that each archive had logged before release 0.5.0, until it logs more.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub archived_from: BTreeMap<ServerId, BlockNumber>,
    /// The followers that have said whether they keep an archive. Those of release 0.2.0 never did.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub enlisted: BTreeSet<ServerId>,
    /// Every archive that has enlisted or been expected, so that none is expected after its removal.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub named_archives: BTreeSet<ServerId>,
    /// Every archive whose restored history has been expected, so that none is expected twice.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub expected_histories: BTreeSet<ServerId>,
    /// See `Position::unheard_voters`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unheard_voters: Option<BTreeSet<ServerId>>,
    /// The blocks that a restore has given other numbers than the log knows them by.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub renumbered: Option<Renumbered>,
    /// Whether a restore has made it other than the cluster's own state at this position may be.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_altered: bool,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub limits: LimitValues,
    /// In a state that a restore has cut: the later entry whose limits and settings it has.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limits_as_of: Option<LogId>,
    /// What the operator set before the base was spread.
    #[serde(skip_serializing_if = "Chosen::is_empty")]
    pub chosen: Chosen,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub histories: BTreeMap<ServerId, Histories>,
    #[serde(skip_serializing_if = "HeldHeads::is_empty")]
    pub held_heads: HeldHeads,
}

/// Blocks that the old cluster may or may not have acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renumbered {
    /// The number that the first has there, if it has one.
    pub first: BlockNumber,
    /// What is added to the number of each.
    pub leap: u64,
}

impl Registry {
    /// `None` unless that server is an archive that has said what it has.
    pub fn histories_of(&self, id: ServerId) -> Option<Histories> {
        let of_older_entries = || self.archived_from.get(&id).copied().map(Histories::since);
        self.histories.get(&id).cloned().or_else(of_older_entries)
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }

    pub fn from_json(text: &str) -> Result<Self> {
        #[derive(Deserialize)]
        struct Head {
            version: ClusterVersion,
        }
        // A later version's fields are no damage.
        if let Ok(Head { version }) = serde_json::from_str(text) {
            version.check_is_known("this state")?;
        }
        serde_json::from_str(text).map_err(|error| {
            Code::Corrupt.because(format!("the store's stamp cannot be decoded: {error}"))
        })
    }
}

#[test]
fn the_stamp_of_a_later_version_is_not_called_corrupt() {
    let refusal = Registry::from_json(r#"{"unknown":1,"version":99}"#).unwrap_err();
    assert!(refusal.message.contains("needs Forkwood 0.99") && refusal.code != Code::Corrupt);
    assert_eq!(Registry::from_json(r#"{"unknown":1}"#).unwrap_err().code, Code::Corrupt);
}
