//! Following the floor: asking fork servers for slices, until one gives a sound one.

use crate::Inner;
use crate::copies::{Entry, ExtentCopy, Standing};
use crate::files::Journal;
use bytes::Bytes;
use forkwood_state::base::Floor;
use forkwood_state::base::manifest::StateDigest;
use forkwood_transfer::peers::{Link, Request, SliceRequest, decode};
use forkwood_transfer::slice::{Blame, Checked, Slice};
use forkwood_trees::{BlockNumber, Code, Error, ExtentId, Header, Result, ServerId};
use itertools::Itertools;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

impl Inner {
    pub(crate) fn follow(&self, link: &Link, floor: Floor) -> Result<()> {
        let journal = &mut self.work.lock();
        self.reopen_the_refused()?;
        let spooled = self.spool_slices(link, floor);
        self.confirm(link, floor)?;
        self.give_up_on_the_missing()?;
        self.finish_fold(journal, Some(link))?;
        let good = || self.copies(|entry| entry.standing == Standing::Good).into_iter();
        let served = good().map(|copy| copy.extent).filter(|&extent| self.is_served(extent));
        self.advance(link, journal, &served.collect_vec(), floor)?;

        let fold_to = self.served_block().map_or(floor.fold_to, |it| it.max(floor.fold_to));
        let aside = good().filter(|copy| !self.is_served(copy.extent));
        let runs = aside.map(|ExtentCopy { extent, part, .. }| {
            let folded = part.folding().folded;
            ((folded, (self.spooled_to(extent, folded) > folded).then_some(extent)), extent)
        });
        let mut followed = spooled;
        for extents in runs.into_group_map().values() {
            followed =
                followed.and(self.advance(link, journal, extents, Floor { fold_to, ..floor }));
        }
        if journal.is_none() {
            self.repair_the_wrong(link);
            followed = followed.and(self.admit_all(floor.fold_to));
        }
        followed.and(self.repair_indexes())
    }

    /// Compares with the fork servers' chain each copy that is not known to be of it.
    fn confirm(&self, link: &Link, floor: Floor) -> Result<()> {
        let open = self.copies(Entry::is_in_doubt);
        for (block, copies) in open.into_iter().into_group_map_by(|copy| copy.folding().started) {
            let header = match self.final_header(link, block) {
                // Up to the floor, a server that lacks a block only lags.
                Err(error) if error.code == Code::BlockNotFound && block > floor.fold_to => None,
                header => header?,
            };
            let right = header.map(|header| StateDigest::of(header.trees));
            for copy in copies {
                if copy.part.manifest().state == right {
                    self.update(copy.extent, |entry| entry.standing = Standing::Good);
                } else if self.entry(copy.extent).standing != Standing::Foreign {
                    tracing::warn!(extent = %copy.extent, %block, "the chain lacks an extent's block");
                    self.set_aside(copy.extent, Standing::Foreign)?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn final_header(&self, link: &Link, block: BlockNumber) -> Result<Option<Header>> {
        self.ask_in_turn(link, |server| link.ask_blocking(server, &Request::FinalHeader(block)))
    }

    /// Folds extents that are at one block together, until they are proved at the floor.
    fn advance(
        &self,
        link: &Link,
        journal: &mut Option<Journal>,
        extents: &[ExtentId],
        floor: Floor,
    ) -> Result<()> {
        loop {
            self.finish_fold(journal, Some(link))?;
            let entries = extents.iter().map(|&extent| self.entry(extent));
            let copies =
                entries.filter(|it| it.standing == Standing::Good).filter_map(|it| it.copy);
            let is_due = |copy: &ExtentCopy| {
                let is_done = copy.crown.is_some() && copy.folding().folded == floor.fold_to;
                copy.folding().started <= floor.fold_to && !is_done
            };
            let copies = copies.filter(is_due).collect_vec();
            let Some(folded) = copies.first().map(|copy| copy.folding().folded) else {
                return Ok(());
            };
            let mut doubted = Vec::new();
            let pull =
                |server| self.pull_checked(link, server, &copies, floor.fold_to, &mut doubted);
            let error = match self.ask_in_turn(link, pull) {
                Ok((slice, checked)) => {
                    *journal = self.begin_fold(&slice, checked)?;
                    continue;
                }
                Err(error) => error,
            };
            if error.code == Code::BlockPruned && folded < floor.drop_to {
                doubted = copies.iter().map(|copy| copy.extent).collect();
            }
            link.check_open()?;
            if doubted.is_empty() {
                return Err(error);
            }
            doubted.into_iter().try_for_each(|extent| self.give_up_on(extent, error.clone()))?;
        }
    }

    /// The next slice of `copies`, from one server, with what it makes of each that is not too
    /// damaged to go on. If that fails and a copy may be to blame, it is added to `doubted`.
    fn pull_checked(
        &self,
        link: &Link,
        server: ServerId,
        copies: &[ExtentCopy],
        to: BlockNumber,
        doubted: &mut Vec<ExtentId>,
    ) -> Result<(Slice, Vec<(ExtentCopy, Checked)>)> {
        let extents = copies.iter().map(|copy| copy.extent).collect_vec();
        let next = |after| match self.spooled(&extents, after).filter(|it| it.block <= to) {
            Some(slice) => Ok(slice),
            None => Ok::<_, Error>(self.pull(link, server, &extents, after, to)?.0),
        };
        let mut slice = next(copies[0].folding().folded)?;
        while copies.iter().any(|copy| copy.folding().started > slice.block) {
            slice.extend(next(slice.block)?);
        }
        let (mut sound, mut refused) = (Vec::new(), None);
        for copy in copies {
            match self.check_repairing(link, &slice, copy) {
                Ok(checked) => sound.push((copy.clone(), checked)),
                Err(Blame::Stripes(stripes)) => {
                    link.check_open()?;
                    let why = format!(
                        "{} of its stripes are damaged, and no peer repairs them",
                        stripes.len()
                    );
                    self.give_up_on(copy.extent, Code::Corrupt.because(why))?;
                }
                Err(blame) => {
                    doubted.extend(matches!(blame, Blame::Either).then_some(copy.extent));
                    refused = Some(copy.extent);
                }
            }
        }
        let Some(extent) = refused else { return Ok((slice, sound)) };
        self.slices_refused.fetch_add(1, Relaxed);
        link.suspect_layers_of(server);
        let why = format!("its slice of {extent} does not give the root of block {}", slice.block);
        tracing::warn!(%server, "{why}");
        Err(Code::Corrupt.because(why))
    }

    fn check_repairing(
        &self,
        link: &Link,
        slice: &Slice,
        copy: &ExtentCopy,
    ) -> Result<Checked, Blame> {
        let mut tried = BTreeSet::new();
        loop {
            let checked = slice.check(&self.here, &copy.part, copy.crown.as_deref());
            let Err(Blame::Stripes(stripes)) = &checked else { return checked };
            let (donors, coming) = (self.twins(link), Some((slice.block, &slice.trees[..])));
            let mut repair = |&stripe: &u64| {
                tried.insert(stripe)
                    && self.repair_stripe(copy, stripe, Some(&donors), coming).is_ok()
            };
            if !stripes.iter().all(&mut repair) {
                return checked;
            }
        }
    }

    /// A slice of a run from `after` towards `to`, and its bytes.
    pub(crate) fn pull(
        &self,
        link: &Link,
        server: ServerId,
        extents: &[ExtentId],
        after: BlockNumber,
        to: BlockNumber,
    ) -> Result<(Slice, Bytes)> {
        let request = SliceRequest { level: self.level, extents: extents.into(), after, to };
        let bytes = link.wait(link.ask_raw(server, &Request::CutSlice(request)))?;
        self.slice_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let slice: Slice = decode(&bytes)?;
        if slice.block != to && (slice.block <= after || slice.block > to) {
            return Err(Code::Corrupt.because("its slice is of another run than was asked for"));
        }
        Ok((slice, bytes))
    }

    /// Tries each fork server until one succeeds. Of their errors it keeps one that is an answer.
    pub(crate) fn ask_in_turn<T>(
        &self,
        link: &Link,
        mut ask: impl FnMut(ServerId) -> Result<T>,
    ) -> Result<T> {
        let (mut servers, last) = (link.peers.ids(), *self.last_server.lock());
        let rank = |&server: &ServerId| (link.peers.is_unwell(server), Some(server) != last);
        let mut failure = Code::Unavailable.because("no fork server is known");
        // While one server keeps it waiting, it may hear of others that failed with that one.
        while let Some(best) = servers.iter().map(rank).position_min() {
            let server = servers.remove(best);
            link.check_open()?;
            match ask(server) {
                Ok(answer) => {
                    *self.last_server.lock() = Some(server);
                    return Ok(answer);
                }
                Err(error) if error.code == Code::Unavailable && failure.code != error.code => {}
                Err(error) => {
                    failure = error.code.because(format!("server {server}: {}", error.message))
                }
            }
        }
        Err(failure)
    }
}
