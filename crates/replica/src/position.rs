//! How far a store has got in the log, and who is in the cluster at that point.

use crate::{
    Member, ReplicaConfig, Role, ServerId, codec,
    consensus::{self, Action, Entry, Leadership, LogId, Voters},
    era::Eras,
};
use forkwood_store::Store;
use forkwood_trees::{Code, Result};
use openraft::{BasicNode, LogIdOptionExt};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Saved as the store's stamp, so it is never ahead of the data or behind it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    /// `None` while the server has no state.
    pub last: Option<LogId>,
    pub cluster: String,
    /// A digest of the state that the cluster was founded on. Empty without a state.
    pub founding: Vec<u8>,
    pub eras: Eras,
    pub voters: Voters,
    pub followers: BTreeMap<ServerId, String>,
}

impl Position {
    /// Where every founder starts: past one entry that names the voters.
    pub fn founding(config: &ReplicaConfig, store: &Store) -> Self {
        let voters: BTreeMap<_, _> = config
            .members
            .iter()
            .filter(|member| member.role == Role::Voter)
            .map(|member| (member.id, BasicNode::new(&member.address)))
            .collect();
        let chain = store.chain();
        let state = (store.genesis().to_toml(), chain.tip, chain.finalized, chain.next_number);
        let agreed = (state, chain.history_blocks, voters.keys().collect::<Vec<_>>());
        let last = Some(LogId::new(Leadership { term: 0, node_id: 0 }, 0));
        Self {
            last,
            cluster: config.cluster.clone(),
            founding: blake3::hash(&codec::encode(&agreed)).as_bytes()[..16].to_vec(),
            eras: Eras::default(),
            voters: Voters::new(last, voters.into()),
            followers: BTreeMap::new(),
        }
    }

    /// Reads a store's stamp, and refuses a store that is not of this cluster.
    pub fn of(store: &Store, config: &ReplicaConfig) -> Result<Self> {
        let (stamp, dir) = (store.stamp(), config.data_dir.display());
        if stamp.is_empty() {
            let message = format!("{dir} holds a store that was never part of a cluster");
            return Err(Code::InvalidArgument.because(message));
        }
        let position: Self = codec::decode("the store's stamp", &stamp)?;
        if position.cluster != config.cluster {
            let (found, wanted) = (&position.cluster, &config.cluster);
            let message = format!("{dir} belongs to the cluster `{found}`, not to `{wanted}`");
            return Err(Code::InvalidArgument.because(message));
        }
        Ok(position)
    }

    /// The number of entries applied, which is also the index of the next one.
    pub fn applied(&self) -> u64 {
        self.last.next_index()
    }

    pub fn after(&self, entry: &Entry) -> Self {
        let mut next = Self { last: Some(entry.log_id), ..self.clone() };
        next.eras.note(entry.log_id);
        if let Some(voters) = consensus::voters(entry) {
            next.voters = voters;
        }
        match consensus::submission(entry).map(|submission| &submission.action) {
            Some(Action::AddFollower { id, address }) => {
                next.followers.insert(*id, address.clone());
            }
            Some(Action::RemoveFollower { id }) => drop(next.followers.remove(id)),
            Some(Action::Chain(_)) | None => {}
        }
        // A follower that is being made a voter is listed once.
        next.followers.retain(|id, _| next.voters.get_node(id).is_none());
        next
    }

    /// The voters, then the followers, each by id.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        let member = |id: &ServerId, address: &String, role| Member {
            id: *id,
            address: address.clone(),
            role,
        };
        let voters = self.voters.nodes().filter(|(id, _)| self.is_voter(**id));
        voters
            .map(move |(id, node)| member(id, &node.addr, Role::Voter))
            .chain(self.followers.iter().map(move |(id, at)| member(id, at, Role::Follower)))
    }

    pub fn is_voter(&self, id: ServerId) -> bool {
        self.voters.voter_ids().any(|voter| voter == id)
    }
}
