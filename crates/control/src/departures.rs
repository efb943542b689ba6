//! Whether the operator may stop or retire a server that has leaves or layers.

use crate::entry::Entry;
use crate::heartbeat::Have;
use crate::map::{Holding, Stage};
use crate::plan::unplaceable;
use crate::situation::Situation;
use forkwood_trees::{Code, ExtentId, Result, ServerId};
use std::collections::{BTreeMap, BTreeSet};

impl Situation<'_> {
    /// Refuses if the chain would halt without this holder and those that are `stopping` too.
    pub fn check_may_stop(self, holder: ServerId, stopping: &BTreeSet<ServerId>) -> Result<()> {
        let (quorum, needed) = (self.map.floor.quorum, self.extents_at(self.map.floor.fold_to));
        // The map may have yet to drop a copy of another chain, which never counted.
        let counts = |it: &ExtentId| needed.contains(it) && !self.is_foreign(*it, holder);
        for extent in self.map.extents_of(holder).filter(counts) {
            let others = self.lasting(extent).map(|(it, _)| it.holder);
            let others = others.filter(|id| *id != holder && !stopping.contains(id)).count();
            // A surplus may be released for this holder's copy before the planner hears of the stop.
            let is_seat = |(it, _): (&Holding, _)| it.holder == holder && it.copy.is_some();
            let own = usize::from(self.lasting(extent).any(is_seat));
            let others = others.min(usize::from(self.map.settings.copies) - own);
            if others < quorum.into() {
                return self.refuse(format!(
                    "without server {holder}, {extent} has {others} of the {quorum} copies that the \
                     chain needs; wait until its other holders are ready, or move the data off \
                     with `admin remove {holder}`"
                ));
            }
        }
        Ok(())
    }

    /// Refuses if some part of a strided base would have no copy without this fork server and those
    /// that are `stopping` too.
    pub fn check_parts_outlast(self, id: ServerId, stopping: &BTreeSet<ServerId>) -> Result<()> {
        if self.may_have_parts(id) && self.copies_in_bases(&(stopping | &[id].into())) == 0 {
            return self.refuse(format!(
                "without server {id}, some part of the base has no copy that is ready; start or \
                 undrain the others, or wait until the holders have taken the base over"
            ));
        }
        Ok(())
    }

    /// Refuses to let a fork server go with a copy of such a part.
    pub fn check_has_no_parts(self, id: ServerId) -> Result<()> {
        if !self.may_have_parts(id) {
            return Ok(());
        }
        self.refuse(format!(
            "server {id} may have parts of the base that the holders have yet to take over; wait \
             until they have, or give those up with --drop-copies"
        ))
    }

    /// Refuses a retirement that could not end, or that takes the room which another one needs. A
    /// retiring holder gets no new extents, so these would start with a copy too few.
    pub fn check_may_retire(self, holder: ServerId) -> Result<()> {
        let report = self.heartbeats.last(holder).and_then(|it| it.holder.as_ref());
        let is_foreign =
            |extent| report.is_some_and(|it| it.extents.get(&extent) == Some(&Have::Foreign));
        let mut needed = self.extents_at(self.map.floor.fold_to).into_iter();
        if let Some(extent) = needed.find(|&it| is_foreign(it) && self.ready(it).next().is_none()) {
            return self.refuse(format!(
                "no copy of {extent} can be read, and server {holder} has one of a later block, \
                 which a restore from a later survivor could use; to give that up, add --drop-copies"
            ));
        }
        let mut map = self.map.clone();
        map.apply(&Entry::Retire(holder), self.chain.oldest());
        let after = Situation { map: &map, ..self }.stranded();
        let zone = &map.holders[&holder].site.zone;
        if let Some(count) = after.get(&holder) {
            let filled = self.extents_at(self.map.floor.drop_to);
            let mut own = self.map.extents_of(holder).filter(|it| filled.contains(it));
            return self.refuse(match own.find(|&it| self.ready(it).next().is_none()) {
                Some(extent) => {
                    format!("no copy of {extent} answers; start server {holder} or another of its holders")
                }
                None => format!(
                    "without server {holder} there is no room for {} copies of {count} of its \
                     extents; start another holder in zone {zone:?}, and repeat this",
                    map.settings.copies
                ),
            });
        }
        if after.values().sum::<usize>() > self.stranded().values().sum() {
            return self.refuse(format!(
                "without server {holder} there is no room for the extents of servers {:?}, which \
                 are being removed",
                Vec::from_iter(after.keys())
            ));
        }
        self.check_all_can_be_read(holder)?;
        self.check_is_no_former_holder(holder)
    }

    /// A removal ends when the map lists nothing on the leaver. A restored cluster's map lists only
    /// what it has heard of, so a holder whose disk is missing passes for a spare. Neither may go
    /// until the copies that it may have had are made.
    fn check_is_no_former_holder(self, holder: ServerId) -> Result<()> {
        if self.map.is_unassigned() {
            return self.refuse(format!(
                "the restored cluster has yet to assign its extents, and server {holder} may be \
                 needed for them; start the holders with their disks, or end the wait for those \
                 with a lower `dead_after_ms`"
            ));
        }
        let is_being_made_up = |&extent: &ExtentId| {
            let all = self.map.holdings(extent);
            all.iter().any(|it| it.copy.is_some() && it.stage == Stage::Filling)
                && self.ready(extent).count() < self.map.settings.copies.into()
        };
        let is_empty = self.map.is_spread() && self.map.extents_of(holder).next().is_none();
        let short = self.extents_at(self.map.floor.drop_to).into_iter().find(is_being_made_up);
        short.filter(|_| is_empty).map_or(Ok(()), |extent| {
            self.refuse(format!(
                "{extent} has yet to get all its copies, and server {holder} may have one on a disk \
                 that is not mounted; repeat this once no extent is short, or give up what it has \
                 with --drop-copies"
            ))
        })
    }

    /// Refuses to let any server go while an extent has no copy that can be read. The map does not
    /// list extents of a later block, and a report cannot show what is on a disk that is not mounted.
    pub fn check_all_can_be_read(self, leaver: ServerId) -> Result<()> {
        if !self.map.is_spread() || self.map.has_removed(leaver) {
            return Ok(());
        }
        let mut needed = self.extents_at(self.map.floor.fold_to).into_iter();
        let Some(extent) = needed.find(|&it| self.ready(it).next().is_none()) else {
            return Ok(());
        };
        self.refuse(format!(
            "no copy of {extent} can be read, and server {leaver} may have one, perhaps on a disk \
             that is not mounted; start the holders with their disks, or give up what it has with \
             --drop-copies"
        ))
    }

    /// Refuses to let a fork server go unless `needed` of the `next` have the layers that the holders
    /// have yet to fold. If it `may_shed` a copy, that must only not be the last one that answers.
    pub fn check_layers_outlast(
        self,
        leaver: ServerId,
        (next, needed): (&BTreeSet<ServerId>, usize),
        may_shed: bool,
    ) -> Result<()> {
        let has_layers = |id| Some(!self.heartbeats.fresh(id)?.fork_server?.lacks_layers);
        let needed = match has_layers(leaver) {
            Some(false) => 0,
            known if may_shed => usize::from(known.is_some()),
            _ => needed,
        };
        let lacking = Vec::from_iter(next.iter().filter(|&&id| has_layers(id) != Some(true)));
        if !self.map.is_spread() || next.len() - lacking.len() >= needed {
            return Ok(());
        }
        self.refuse(format!(
            "servers {lacking:?} are not known to have the layers after block {}, which the holders \
             need, so server {leaver} must stay; start them, or if one was an archive, repeat this \
             once `status` shows server {leaver} or another voter folded as far",
            self.map.floor.drop_to
        ))
    }

    /// For each retiring holder that has any, how many of its extents it will never be rid of.
    pub(crate) fn stranded(self) -> BTreeMap<ServerId, usize> {
        let waits = |id| self.map.holders[&id].is_retiring && !self.may_just_leave(id);
        let mut counts = BTreeMap::new();
        if self.map.holders.keys().any(|&id| waits(id)) {
            let holdings = unplaceable(self).into_iter().flat_map(|it| self.map.holdings(it));
            for holding in holdings.filter(|it| waits(it.holder)) {
                *counts.entry(holding.holder).or_default() += 1;
            }
        }
        counts
    }

    /// A new leader's refusal is not final, since it may have yet to hear of a holder. Nor is any while
    /// a new holder has yet to say how much room it has.
    fn refuse(self, why: String) -> Result<()> {
        let is_new = |&id| self.report(id).is_some_and(|it| it.capacity == Default::default());
        let is_final = self.heartbeats.is_complete() && !self.map.holders.keys().any(is_new);
        Err(if is_final { Code::InvalidArgument } else { Code::Unavailable }.because(why))
    }
}
