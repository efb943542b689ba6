//! Folding a checked slice, which is synced first and is the journal until the fold is durable.

use crate::Inner;
use crate::copies::{ExtentCopy, Standing};
use crate::files::{Crowns, Journal};
use forkwood_state::layer::Layer;
use forkwood_transfer::peers::Link;
use forkwood_transfer::slice::{Checked, Crown, Slice, layer_of};
use forkwood_trees::{Code, Result};
use std::{collections::BTreeSet, sync::Arc};

impl Journal {
    pub fn layer(&self) -> Result<Layer> {
        Layer::parse(self.layer.clone())
    }

    /// The crown that `copy` has after this fold, if it takes part. An old journal may have come
    /// back, or the copy may have been replaced.
    pub fn crown_for(&self, copy: &ExtentCopy) -> Option<&Crown> {
        let (layer, folding) = (self.layer().ok()?, copy.folding());
        let is_within = [layer.parent(), layer.number()].contains(&folding.folded)
            && folding.started <= layer.number();
        copy.crown_among(&self.crowns).filter(|_| is_within)
    }
}

impl Inner {
    /// Saves the journal of a fold, unless no extent takes part.
    pub(crate) fn begin_fold(
        &self,
        slice: &Slice,
        sound: Vec<(ExtentCopy, Checked)>,
    ) -> Result<Option<Journal>> {
        let (copies, checked): (Vec<_>, Vec<_>) = sound.into_iter().unzip();
        let Some(first) = copies.first() else { return Ok(None) };
        let layer = layer_of(&self.here, &first.part, slice, &checked);
        let salts = copies.iter().map(|copy| copy.part.manifest().salt);
        let crowns = Crowns(salts.zip(checked.into_iter().map(|it| it.crown)).collect());
        let journal = Journal { crowns, layer };
        self.files.save(&journal).map(|()| Some(journal))
    }

    /// Finishes the fold in `pending`, if there is one. With a `link`, damage does not stop it.
    pub(crate) fn finish_fold(
        &self,
        pending: &mut Option<Journal>,
        link: Option<&Link>,
    ) -> Result<()> {
        let Some(journal) = pending else { return Ok(()) };
        let layer = Arc::new(journal.layer()?);
        let mut may_repair = true;
        while let Err(error) = self.fold(journal, &layer) {
            // Any other error may pass, and is no reason to give anything up.
            let Some(link) = link.filter(|_| error.code == Code::Corrupt) else {
                return Err(error);
            };
            if !self.clear_the_way(link, &layer, std::mem::take(&mut may_repair))? {
                return Err(error);
            }
        }
        self.files.save(&self.crowns())?;
        self.files.remove::<Journal>()?;
        *pending = None;
        Ok(())
    }

    fn fold(&self, journal: &Journal, layer: &Arc<Layer>) -> Result<()> {
        let mut copies = self.copies(|entry| !matches!(entry.standing, Standing::Unusable(_)));
        // An extent whose release waits for this fold misses it, so no index may go on claiming it.
        let kept = BTreeSet::from_iter(copies.iter().map(|copy| copy.part.id));
        let leaving = self.here.held().into_iter().filter(|part| !kept.contains(&part.id));
        leaving.for_each(|part| self.here.set_part(part.id, None));
        copies.retain(|copy| journal.crown_for(copy).is_some());
        let _no_lending = self.folding.write();
        let parts = Vec::from_iter(copies.iter().map(|copy| copy.part.clone()));
        let outcome = self.here.fold_into(&parts, layer);
        // A part and its crown change together, and some parts finish in a fold that fails.
        let has_finished = |copy: &ExtentCopy| {
            copy.folding().folded == layer.number() && copy.part.manifest().state.is_some()
        };
        for copy in copies.into_iter().filter(has_finished) {
            let crown = journal.crown_for(&copy).cloned().map(Arc::new);
            self.update(copy.extent, |entry| entry.copy = Some(ExtentCopy { crown, ..copy }));
        }
        outcome
    }

    /// Gets the damage that may have stopped a fold out of its way, at the cost of the one index or
    /// extent that has it. Returns whether there was any.
    fn clear_the_way(&self, link: &Link, layer: &Layer, is_first_try: bool) -> Result<bool> {
        let trees = Vec::from_iter(layer.trees().map(|tree| layer.state(tree)));
        let repaired = self.repair_suspects(Some(link), Some((layer.number(), &trees)));
        link.check_open()?;
        if repaired > 0 && is_first_try {
            return Ok(true);
        }
        let suspected = self.here.damage.lock().keys.clone();
        if let Some(&tree) = suspected.iter().find(|&&tree| self.here.index(tree).is_some()) {
            return self.here.discard_index(tree).map(|()| true);
        }
        let damaged = self.copies(|it| it.damage.is_some() && it.standing == Standing::Good);
        for ExtentCopy { extent, .. } in &damaged {
            self.entry(*extent).damage.map_or(Ok(()), |why| self.give_up_on(*extent, why))?;
        }
        Ok(!damaged.is_empty())
    }
}
