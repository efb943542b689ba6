//! The voters that operators have asked for, and the steps that lead there.
//!
//! A command only edits the goal, in one log entry that is its verdict. Whoever leads then moves
//! Raft towards the goal, so a change outlives the leader that began it and never runs twice.

use crate::schema::consensus::{MemberChange, Voters};
use forkwood_trees::ServerId;
use openraft::{BasicNode, Membership};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Goal {
    voters: BTreeMap<ServerId, String>,
    /// Servers that are to get no more entries, whether or not they ever voted.
    dismissed: BTreeSet<ServerId>,
}

impl Goal {
    /// The goal of keeping these voters, or to finish the change that they are in.
    pub fn of(voters: &Voters) -> Self {
        let is_kept = |id| voters.get_joint_config().last().is_some_and(|set| set.contains(id));
        let kept = voters.nodes().filter(|(id, _)| is_kept(*id));
        let voters = kept.map(|(id, node)| (*id, node.addr.clone())).collect();
        Self { voters, dismissed: BTreeSet::new() }
    }

    /// The goal after `change`, or `None` if no voter would be left.
    pub fn after(mut self, change: &MemberChange) -> Option<Self> {
        if let Some((id, address)) = &change.add {
            self.voters.insert(*id, address.clone());
            self.dismissed.remove(id);
        }
        if let Some(id) = change.remove {
            self.voters.remove(&id);
            self.dismissed.insert(id);
        }
        (!self.voters.is_empty()).then_some(self)
    }

    pub fn voter_ids(&self) -> BTreeSet<ServerId> {
        self.voters.keys().copied().collect()
    }

    pub fn dismisses(&self, id: ServerId) -> bool {
        self.dismissed.contains(&id)
    }

    /// Whether `voters` give server `id` the place that this goal does.
    pub fn is_met_for(&self, id: ServerId, voters: &Voters) -> bool {
        match self.voters.contains_key(&id) {
            true => voters.get_joint_config().iter().all(|set| set.contains(&id)),
            false => !self.dismissed.contains(&id) || voters.get_node(&id).is_none(),
        }
    }

    /// The membership that follows `voters`, or `None` once the goal is met.
    ///
    /// Every change of the set takes a joint step, even where Raft alone needs none. The catch-up
    /// rule relies on it: a majority of the old voters holds each change that was committed.
    pub fn next_step(&self, voters: &Voters) -> Option<Membership<ServerId, BasicNode>> {
        let mut nodes: BTreeMap<_, _> = voters.nodes().map(|(id, at)| (*id, at.clone())).collect();
        let sets = match voters.get_joint_config().as_slice() {
            [] => return None,
            [present] if *present == self.voter_ids() => vec![present.clone()],
            [present] => vec![present.clone(), self.voter_ids()],
            [old, .., new] => {
                nodes.retain(|id, _| new.contains(id) || !old.contains(id));
                vec![new.clone()]
            }
        };
        let votes = |id: &ServerId| sets.iter().any(|set| set.contains(id));
        nodes.retain(|id, _| votes(id) || !self.dismissed.contains(id));
        for (id, address) in self.voters.iter().filter(|(id, _)| votes(id)) {
            nodes.entry(*id).or_insert_with(|| BasicNode::new(address));
        }
        let next = Membership::new(sets, nodes).expect("every voter was given an address");
        (next != *voters.membership()).then_some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sets of voters and the members after each step.
    fn steps(changes: &[MemberChange]) -> Vec<(Vec<Vec<u64>>, Vec<u64>)> {
        let founders =
            Membership::new_with_defaults(vec![[1, 2, 3].map(ServerId).into()], [ServerId(9)]);
        let mut voters = Voters::new(None, founders);
        let goal = changes.iter().try_fold(Goal::of(&voters), Goal::after).unwrap();
        let mut steps = Vec::new();
        while let Some(next) = goal.next_step(&voters) {
            let sets =
                next.get_joint_config().iter().map(|set| set.iter().map(|id| id.0).collect());
            steps.push((sets.collect(), next.nodes().map(|(id, _)| id.0).collect()));
            voters = Voters::new(None, next);
        }
        let mut changed = changes.iter().flat_map(MemberChange::servers);
        assert!(changed.all(|id| goal.is_met_for(id, &voters)));
        steps
    }

    fn add(id: ServerId) -> MemberChange {
        MemberChange { add: Some((id, String::new())), remove: None }
    }

    fn remove(id: ServerId) -> MemberChange {
        MemberChange { add: None, remove: Some(id) }
    }

    #[test]
    fn a_change_of_one_voter_takes_a_joint_step() {
        let joint = (vec![vec![1, 2, 3], vec![1, 2]], vec![1, 2, 3, 9]);
        assert_eq!(steps(&[remove(ServerId(3))]), [joint, (vec![vec![1, 2]], vec![1, 2, 9])]);
        let joint = (vec![vec![1, 2, 3], vec![1, 2, 3, 9]], vec![1, 2, 3, 9]);
        assert_eq!(steps(&[add(ServerId(9))]), [joint, (vec![vec![1, 2, 3, 9]], vec![1, 2, 3, 9])]);
    }

    #[test]
    fn a_server_that_never_voted_leaves_in_one_step() {
        assert_eq!(steps(&[remove(ServerId(9))]), [(vec![vec![1, 2, 3]], vec![1, 2, 3])]);
    }

    #[test]
    fn a_later_command_undoes_one_that_has_not_begun() {
        assert_eq!(steps(&[remove(ServerId(3)), add(ServerId(3))]), []);
    }
}
