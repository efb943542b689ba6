//! What the holders have said of each extent, and whether enough of them agree.

use anyhow::{Result, bail, ensure};
use forkwood_control::Map;
use forkwood_store::load::ExtentRoots;
use forkwood_trees::{ExtentId, Field, ServerId};
use std::collections::{BTreeMap, BTreeSet};

/// One machine may hash wrongly. Two do not do so alike.
const AGREEING_COPIES: u8 = 2;

pub(super) struct Tally {
    map: Map,
    versions: BTreeMap<ExtentId, Vec<Version>>,
}

/// An extent's roots, with the holders that gave just those.
type Version = (Vec<Field>, BTreeSet<ServerId>);

impl Tally {
    pub fn new(map: Map) -> Self {
        Self { versions: map.extents.keys().map(|&it| (it, Vec::new())).collect(), map }
    }

    /// A holder's word replaces its last, and must be of just the extents that it was dealt.
    pub fn hear(&mut self, holder: ServerId, own: ExtentRoots) -> Result<()> {
        ensure!(
            self.map.extents_of(holder).eq(own.keys().copied()),
            "server {holder} has hashed other extents than the gatherer deals to it"
        );
        for (extent, roots) in own {
            let versions = self.versions.get_mut(&extent).expect("it is in the map");
            versions.retain_mut(|(_, holders)| !holders.remove(&holder) || !holders.is_empty());
            match versions.iter_mut().find(|(known, _)| *known == roots) {
                Some((_, holders)) => _ = holders.insert(holder),
                None => versions.push((roots, [holder].into())),
            }
        }
        Ok(())
    }

    /// How many extents are agreed on, and how many there are.
    pub fn progress(&self) -> (usize, usize) {
        (self.versions.keys().filter_map(|&it| self.agreed(it)).count(), self.versions.len())
    }

    /// The roots of all extents, once they are agreed on. It fails if one never will be.
    pub fn outcome(&self) -> Result<Option<ExtentRoots>> {
        for (&extent, versions) in &self.versions {
            let holders = Vec::from_iter(versions.iter().flat_map(|it| &it.1).map(|it| it.0));
            if self.agreed(extent).is_none() && holders.len() == self.map.holdings(extent).len() {
                bail!(
                    "servers {holders:?} have each hashed {extent} to other roots. Check that they \
                     run the same program on sound machines, and found them again"
                );
            }
        }
        let (agreed, all) = self.progress();
        let roots = self.versions.keys().filter_map(|&it| Some((it, self.agreed(it)?.clone())));
        Ok((agreed == all).then(|| roots.collect()))
    }

    fn agreed(&self, extent: ExtentId) -> Option<&Vec<Field>> {
        let needed = usize::from(AGREEING_COPIES.min(self.map.settings.copies));
        self.versions[&extent].iter().find(|it| it.1.len() >= needed).map(|it| &it.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_control::{FirstHolders, Site};
    use forkwood_trees::{BlockNumber, Genesis};

    /// Three holders, which each have every extent.
    fn tally() -> Tally {
        let site = |id: u64| (ServerId(id), Site { zone: id.to_string(), address: id.to_string() });
        let first = FirstHolders { holders: (1..=3).map(site).collect(), ..<_>::default() };
        let genesis = Genesis::default();
        Tally::new(first.map(&genesis, BlockNumber(0), &vec![1; genesis.trees.len()]).unwrap())
    }

    fn roots(tally: &Tally, noise: u64) -> ExtentRoots {
        tally.map.extents.keys().map(|&it| (it, vec![Field::from_noise(noise)])).collect()
    }

    fn after(words: &[(u64, u64)]) -> Result<Option<ExtentRoots>> {
        let mut tally = tally();
        for &(holder, noise) in words {
            tally.hear(ServerId(holder), roots(&tally, noise))?;
        }
        tally.outcome()
    }

    #[test]
    fn roots_count_once_two_holders_have_given_the_same() {
        let right = Some(roots(&tally(), 7));
        for too_few in
            [&[(1, 7)][..], &[(1, 7), (1, 7)], &[(1, 7), (2, 8)], &[(1, 7), (1, 8), (2, 7)]]
        {
            assert_eq!(after(too_few).unwrap(), None, "{too_few:?}");
        }
        assert_eq!(after(&[(1, 7), (3, 7)]).unwrap(), right);
        assert_eq!(after(&[(1, 8), (2, 7), (3, 7)]).unwrap(), right);
        let stuck = after(&[(1, 7), (2, 8), (3, 9)]).unwrap_err().to_string();
        assert!(stuck.starts_with("servers [1, 2, 3] have each hashed"), "{stuck}");
        assert!(after(&[(4, 7)]).unwrap_err().to_string().contains("other extents"));
    }
}
