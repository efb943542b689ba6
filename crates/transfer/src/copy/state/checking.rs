//! Checking a fetched store against its roots, and folding it until it is whole.

use super::{Progress, StateCopy};
use crate::repair::check_repairing;
use forkwood_state::base::Floor;
use forkwood_state::base::manifest::{self, Manifest};
use forkwood_state::chain::ChainSummary;
use forkwood_state::disk_state::DiskState;
use forkwood_state::offline::OfflineStore;
use forkwood_state::record::read_sealed;
use forkwood_trees::{BlockNumber, Code, Result};

impl StateCopy<'_> {
    /// Returns the layers that the copy keeps, and its chain.
    pub(super) fn check_and_fold(
        &self,
        mut progress: Progress,
    ) -> Result<(Vec<BlockNumber>, ChainSummary)> {
        let store = match self.check(&progress) {
            Ok(store) => store,
            Err(error) => {
                self.borrower.link.check_open()?;
                self.borrower.link.suspect_layers_of(self.borrower.donor);
                // The next donor's chain may be sound. If that does not help, nothing here is kept.
                if std::mem::replace(&mut progress.has_failed, true) {
                    self.staging.start_afresh()?;
                } else {
                    progress.has_window = false;
                    self.save(&progress)?;
                }
                return Err(error);
            }
        };
        let oldest = store.chain.read().oldest().number;
        let mut layers: Vec<_> = store.layer_set.layers.values().cloned().collect();
        layers.sort_by_key(|layer| layer.number());
        // No further than the donor: on a spread base, holders may still need the later layers.
        let through = |last| {
            let is_due = |block| block <= last && store.chain.read().is_canonical(block);
            Vec::from_iter(layers.iter().filter(|layer| is_due(layer.number())).cloned())
        };
        let due = through(progress.layers_through.min(progress.oldest_share.unwrap_or(oldest)));
        while due.last().is_some_and(|last| store.base.folded() < last.number()) {
            self.borrower.link.check_open()?;
            store.base.fold(&due)?;
        }
        if store.base.is_a_share() {
            // The parts that it keeps may be folded further than the donor's. This writes no record.
            store.base.set_floor(Some(Floor::default()));
            store.base.fold(&through(oldest))?;
        }
        // An index takes about an eighth of the records' bytes, and as much again to sort.
        self.make_room(store.base.disk_bytes() / 4)?;
        for tree in store.base.unindexed_trees() {
            self.borrower.link.check_open()?;
            store.base.rebuild_keys(store.base.layout(tree)?, &store.layer_set.layers)?;
        }
        self.disown_nameless_parts(&store)?;
        let kept = layers.iter().map(|layer| layer.number());
        let summary = store.chain.read().summary();
        Ok((kept.filter(|&block| block > store.base.folded()).collect(), summary))
    }

    /// A layer that fails costs one repair, not another copy.
    fn check(&self, progress: &Progress) -> Result<OfflineStore> {
        let link = self.borrower.link;
        let (disk, paths, go_on) = (&self.options.disk, &self.staging.new, || link.check_open());
        let is_long = progress.is_long(self.options);
        let early = (progress.layers_through, self.options.pin_budget_layers);
        let store = match is_long {
            true => OfflineStore::open_folding(disk, paths, early, &go_on)?,
            false => OfflineStore::open_at(disk, paths)?,
        };
        store.verify_chain()?;
        for (&(block, tree), &state) in &progress.roots {
            let header = store.chain.read().if_canonical(block)?;
            if !header.is_ok_and(|header| header.trees[tree.at()] == state) {
                return Err(Code::Corrupt.because(format!("the donors differ on block {block}")));
            }
        }
        let check = |state: DiskState| {
            state.verify_window(&go_on)?;
            if is_long { store.verify_folded(progress.origin(), &go_on) } else { Ok(()) }
        };
        check_repairing(&store, (link, &self.donors), check).map(|()| store)
    }

    /// A holder's parts stay where they are, and each is compared with the chain before it is read.
    /// One that does not say whose it is loses its manifest, so that it is fetched again.
    fn disown_nameless_parts(&self, store: &OfflineStore) -> Result<()> {
        let disk = &self.options.disk;
        for id in store.base.cut().ids().filter(|&id| store.base.part(id).is_err()) {
            let path = self.staging.old.base.join(id.to_string()).join(manifest::FILE_NAME);
            let old = Manifest::decode(&read_sealed(disk, &path)?, id);
            if old.is_ok_and(|old| old.state.is_none()) {
                disk.remove(&path)?;
            }
        }
        Ok(())
    }
}
