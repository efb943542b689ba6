//! Every set of voters that the cluster has had, and the rule that none becomes a minority. Pure.
//!
//! A minority of the voters may come back with any machines. If it was once all the voters, and has
//! the machines of that time, it is the cluster as it then was, and leads a second chain.

use forkwood_trees::ServerId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

type VoterSet = BTreeSet<ServerId>;

/// A set stays when one of its voters is removed, since that id may be added again.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VoterSets(BTreeSet<VoterSet>);

impl VoterSets {
    /// For a cluster that has changed its members under a release that kept no sets. Ids are issued
    /// in rising order, so an earlier set that is still whole has the lowest ones.
    pub fn possible_before(present: &VoterSet) -> Self {
        let lowest = |count| present.iter().copied().take(count).collect();
        Self((1..present.len()).map(lowest).collect())
    }

    /// The servers that may have been voters before any sets were kept: [`Self::possible_before`]
    /// has left all the lowest parts of their set. Of fewer than three, each has had to run since.
    pub fn maybe_from_before(&self) -> VoterSet {
        let is_it =
            |set: &&VoterSet| set.len() > 2 && Self::possible_before(set).0.is_subset(&self.0);
        self.0.iter().filter(is_it).flatten().copied().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn with(mut self, sets: impl IntoIterator<Item = VoterSet>) -> Self {
        self.0.extend(sets);
        self
    }

    /// Whether the voters may go from `present` to `next`, which adds `newcomer`. Otherwise why not,
    /// and what to do. A set that is a minority already bars nothing, or no voter could be replaced.
    pub fn allow(
        &self,
        present: &VoterSet,
        next: &VoterSet,
        (newcomer, address): &(ServerId, String),
    ) -> Result<(), String> {
        let is_minority =
            |set: &VoterSet, of: &VoterSet| set.is_subset(of) && 2 * set.len() < of.len();
        let newly = |set: &&VoterSet| is_minority(set, next) && !is_minority(set, present);
        let Some(set) = self.0.iter().find(newly).map(Vec::from_iter) else { return Ok(()) };
        let cure = match set.contains(&newcomer) {
            true => "Give the new server an id that has never voted".to_owned(),
            false => format!(
                "Let server {newcomer} take the place of one of them, with `forkwood admin \
                 replace-voter {} {newcomer} {address}`, and then add a voter on another host",
                set[0]
            ),
        };
        Err(format!(
            "servers {set:?} may once have been all the voters, and would be under half of {}; \
             with their machines of that time they would lead a second chain. {cure}",
            next.len()
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Goes through these sets of voters, each written as its digits, up to the first refusal.
    fn go_through(sets: &str) -> Result<(), String> {
        let id = |digit: char| ServerId(digit.to_digit(10).unwrap().into());
        let sets =
            Vec::<VoterSet>::from_iter(sets.split(' ').map(|it| it.chars().map(id).collect()));
        let mut had = VoterSets::default();
        for (present, next) in sets.iter().zip(&sets[1..]) {
            had = had.with([present.clone()]);
            for newcomer in next.difference(present) {
                had.allow(present, next, &(*newcomer, "host:1".into()))?;
            }
        }
        Ok(())
    }

    #[test]
    fn a_set_may_double_and_then_one_of_it_must_go() {
        for (sets, cure) in [
            ("1 12 123", "replace-voter 1 3 host:1"),
            ("1 2 23 234", "replace-voter 2 4 host:1"),
            ("1 12 23 234 2345 23456", "replace-voter 2 6 host:1"),
            ("123 1234 12345 123456 1234567", "replace-voter 1 7 host:1"),
            ("123 23 3 34 345", "replace-voter 3 5 host:1"),
            ("1 12 23 123", "an id that has never voted"),
        ] {
            assert!(go_through(sets).unwrap_err().contains(cure), "{sets}");
        }
        go_through("1 12 23 234 2345 3456 34567").unwrap();
        go_through("123 1234 12345 123456 234567 2345678").unwrap();
    }

    #[test]
    fn only_sets_that_were_guessed_show_an_old_release() {
        let set = |ids: &[u64]| VoterSet::from_iter(ids.iter().copied().map(ServerId));
        let kept = [set(&[1, 2, 4]), set(&[1, 2]), set(&[1, 4, 5])];
        assert_eq!(VoterSets::default().with(kept.clone()).maybe_from_before(), set(&[]));
        let guessed = VoterSets::possible_before(&kept[0]).with(kept.clone());
        assert_eq!(guessed.maybe_from_before(), kept[0]);
    }

    #[test]
    fn one_of_three_or_five_is_replaced_in_either_order_and_may_return() {
        go_through("123 12 124 1234 234 34 134 124").unwrap();
        go_through("12345 1234 12346 123456 23456 2345 12345").unwrap();
    }
}
