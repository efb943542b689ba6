//! Finding damage in a holder's extents and indexes, and repairing it while they are served.

use crate::copies::{ExtentCopy, Standing};
use crate::{Holder, Inner};
use forkwood_sched::rest;
use forkwood_state::base::PartId;
use forkwood_state::base::damage::Suspect;
use forkwood_state::base::layout::STRIPE_LEAVES;
use forkwood_state::base::manifest::StateDigest;
use forkwood_state::budgets::rest_for;
use forkwood_state::layer::table::LayerTable;
use forkwood_state::piece::{Piece, Proved};
use forkwood_state::record::Record;
use forkwood_state::scrub::AUDIT_BYTES_PER_LEAF;
use forkwood_transfer::donors::Donors;
use forkwood_transfer::peers::Link;
use forkwood_transfer::repair::PIECES_PER_ROUND;
use forkwood_trees::{BlockNumber, Code, Result, TreeState};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

/// The pause before each pass of the scrub or the audit, as the bytes that the scrub could have read
/// meanwhile. By default that is a minute, so that a holder with little to check is idle.
const PAUSE_BYTES: u64 = 512 << 20;

/// The block that is being folded, and its trees.
pub(crate) type Coming<'a> = Option<(BlockNumber, &'a [TreeState])>;

/// A round waits for its slowest holder, and at the full rate the scrub reads as many bytes as the
/// peak load does.
const BUSY_SCRUB_SLOWDOWN: u64 = 4;

impl Holder {
    /// Does at once one turn of what its threads do: the scrub, the audit and the repairs. It blocks.
    pub fn scrub(&self) {
        let open = &AtomicBool::new(true);
        self.inner.scrub(open);
        self.inner.audit(open);
        self.inner.keep_repairing(open);
    }
}

impl Inner {
    /// Whoever may have the same leaves: the twins, and fork servers that keep a base.
    pub(crate) fn twins<'a>(&self, link: &'a Link) -> Donors<'a> {
        let twins = self.twins.lock().clone();
        Donors::among(link, twins.into_iter().chain(link.peers.ids()), &|_| ())
    }

    /// Overwrites what differs from a proved copy of the stripe, and returns how many records that
    /// was. Twins have only the block that they have folded, which may be the `coming` one by now.
    pub(crate) fn repair_stripe(
        &self,
        copy: &ExtentCopy,
        stripe: u64,
        donors: Option<&Donors>,
        coming: Coming,
    ) -> Result<u64> {
        let tree = copy.extent.tree;
        let (piece, hasher) = (Piece::stripe(tree, stripe), &self.here.hashers[tree.at()]);
        if piece.row(copy.part.size(tree)).is_empty() {
            return Ok(0);
        }
        self.here.put_back(copy.part.id)?;
        let (own, folded) = (self.content(copy, piece), copy.folding().folded);
        let known = [
            copy.crown.as_ref().map(|crown| (crown.block, crown.state)),
            coming.map(|(block, trees)| (block, trees[tree.at()])),
        ];
        let is_usable = |it: &Proved| known.contains(&Some((it.block, it.state)));
        let alone = || Code::Corrupt.because(format!("{piece} is damaged, and there is no peer"));
        let proved = match own.as_ref().and_then(|own| own.prove(hasher)) {
            Some(proved) => proved,
            None => donors.ok_or_else(alone)?.fetch((piece, folded), hasher, own, &is_usable)?,
        };
        assert!(proved.block >= folded, "a repair would put {piece} back to an older block");
        if let Some((block, trees)) = coming.filter(|_| proved.block > folded) {
            copy.part.start_at(block, StateDigest::of(trees.iter().copied()))?;
        }
        let faults = self.faults(copy, &proved, |_| true);
        if !faults.is_empty() {
            let records =
                Vec::from_iter(faults.iter().map(|(record, bytes)| (*record, &bytes[..])));
            copy.part.write(&self.here.layouts[tree.at()], &records)?;
            copy.part.sync()?;
            tracing::warn!(records = records.len(), "repaired {piece}");
            self.repairs.fetch_add(records.len() as u64, Relaxed);
        }
        Ok(faults.len() as u64)
    }

    /// The right bytes of each record that `matters`, and that the copy does not have as `proved`.
    pub(crate) fn faults(
        &self,
        copy: &ExtentCopy,
        proved: &Proved,
        matters: impl Fn(Record) -> bool,
    ) -> Vec<(Record, Vec<u8>)> {
        let (layout, mut faults) = (&self.here.layouts[copy.extent.tree.at()], Vec::new());
        proved.for_each_record(copy.part.size(layout.tree), |record, right| {
            if layout.locate(record).part != PartId::TOP
                && matters(record)
                && copy.part.with_record(layout, record, |stored| stored != right)
            {
                faults.push((record, right.to_vec()));
            }
        });
        faults
    }

    /// Works on some of the pieces that are noted, and returns the records that it has replaced.
    /// The caller holds `work`.
    pub(crate) fn repair_suspects(&self, link: Option<&Link>, coming: Coming) -> u64 {
        let suspects = self.here.damage.lock().take_suspects(PIECES_PER_ROUND);
        let donors = link.filter(|_| !suspects.is_empty()).map(|link| self.twins(link));
        let (mut repaired, mut failures) = (0, BTreeMap::new());
        for suspect in suspects {
            let copy = self.lendable(suspect.piece).ok();
            let Some(copy) = copy.filter(|copy| self.is_served(copy.extent)) else { continue };
            let failure = failures.entry(copy.extent).or_default();
            match self.repair_stripe(&copy, suspect.piece.index, donors.as_ref(), coming) {
                Ok(records) => repaired += records,
                Err(error) => {
                    self.here.suspect(suspect);
                    *failure = Some(error);
                }
            }
        }
        for (extent, failure) in failures {
            self.update(extent, |entry| entry.damage = failure);
        }
        repaired
    }

    /// Sets aside each extent with stripes that are wrong under sound checksums, since no read would
    /// refuse those. The caller holds `work`.
    pub(crate) fn set_aside_the_wrong(&self, copies: Vec<ExtentCopy>) -> Result<()> {
        let check = |copy: ExtentCopy| {
            let crown = copy.crown.as_ref().filter(|_| !copy.folding().is_under_way())?;
            let mut stripes = crown.contradicted(&self.here, &copy.part);
            if copy.extent.number == 0 && !stripes.contains(&0) && self.begins_wrongly(&copy) {
                stripes.push(0);
            }
            (!stripes.is_empty()).then_some((copy.extent, stripes))
        };
        let set_aside = |(extent, stripes)| {
            tracing::error!(%extent, ?stripes, "an extent has wrong stripes, and waits for a twin's");
            self.update(extent, |entry| entry.wrong_stripes = stripes);
            self.set_aside(extent, self.entry(extent).standing)
        };
        let wrong: Vec<_> = copies.into_par_iter().filter_map(check).collect();
        wrong.into_iter().map(set_aside).fold(Ok(()), Result::and)
    }

    /// Whether the tree's first stripe has a wrong record with a sound checksum. Its topmost nodes
    /// do not show what was written for a smaller tree, which had no such nodes.
    fn begins_wrongly(&self, copy: &ExtentCopy) -> bool {
        let tree = copy.extent.tree;
        let (layout, own) =
            (&self.here.layouts[tree.at()], self.content(copy, Piece::stripe(tree, 0)));
        let Some(own) = own.filter(|it| it.row.iter().all(Option::is_some)) else { return false };
        let is_readable = |record: Record| {
            copy.part
                .with_record(layout, record, |stored| record.check(layout.kind, stored).is_ok())
        };
        let proved = own.prove(&self.here.hashers[tree.at()]);
        proved.is_none_or(|proved| !self.faults(copy, &proved, is_readable).is_empty())
    }

    /// Repairs the wrong stripes, as far as twins have them. The caller holds `work`.
    pub(crate) fn repair_the_wrong(&self, link: &Link) {
        for copy in self.copies(|it| it.standing == Standing::Good && !it.wrong_stripes.is_empty())
        {
            let (mut left, mut damage) = (self.entry(copy.extent).wrong_stripes, None);
            let twins = self.twins(link);
            left.retain(|&stripe| {
                let repaired = self.repair_stripe(&copy, stripe, Some(&twins), None);
                repaired.map_err(|error| damage = Some(error)).is_err()
            });
            self.update(copy.extent, |entry| (entry.wrong_stripes, entry.damage) = (left, damage));
        }
    }

    /// Builds each damaged index again, and widens each that lacks an extent. The caller holds
    /// `work`.
    pub(crate) fn repair_indexes(&self) -> Result<()> {
        let (here, no_layers) = (&self.here, LayerTable::default());
        let suspected = std::mem::take(&mut here.damage.lock().keys);
        let coming = self.coming.lock().clone();
        let repair = |tree| {
            let repaired = here.repair_keys(tree, &no_layers);
            let is_new = repaired.inspect_err(|_| here.damage.lock().keys.extend([tree]))?;
            self.repairs.fetch_add(is_new.into(), Relaxed);
            Ok(())
        };
        suspected
            .into_iter()
            .map(repair)
            .fold(Ok(()), Result::and)
            .and_then(|()| here.index_arrivals(&no_layers, &coming))
    }

    pub(crate) fn keep_repairing(&self, open: &AtomicBool) {
        self.options.choose_reads(|| self.here.disk_bytes());
        self.here.load_resident(&|| open.load(Relaxed));
        self.here.make_filters(&|| open.load(Relaxed));
        while open.load(Relaxed)
            && (!self.here.damage.lock().is_empty() || !self.here.unindexed_trees().is_empty())
        {
            let (work, began) = (self.work.lock(), Instant::now());
            if work.is_some() {
                // Half-folded stripes fit no crown. The fold itself repairs what is in its way.
                return;
            }
            let repaired = self.repair_suspects(self.link.get(), None);
            let indexed = self.repair_indexes();
            drop(work);
            if let Err(error) = indexed {
                tracing::warn!(%error, "a key index could not be built, and will be tried again");
            }
            if repaired == 0 {
                // A round that fails late must not take most of the time.
                return drop(rest(began.elapsed(), open));
            }
        }
    }

    /// One pass over the checksums.
    pub(crate) fn scrub(&self, open: &AtomicBool) {
        let pass = || {
            self.pace(PAUSE_BYTES, open)?;
            self.repair_own_files()?;
            self.here.scrub(&mut |bytes| self.pace(bytes, open))
        };
        match pass() {
            Ok(()) => drop(self.scrubs.fetch_add(1, Relaxed)),
            Err(error) if open.load(Relaxed) && self.options.scrubs() => {
                tracing::warn!(%error, "a scrub failed")
            }
            Err(_) => {}
        }
    }

    /// Writes again from memory what only the next start would read, if it is damaged.
    fn repair_own_files(&self) -> Result<()> {
        let identity = self.files.repair(&*self.identity.lock())?;
        let _work = self.work.lock();
        self.here.repair_manifests();
        let crowns = self.files.repair(&self.crowns())?;
        self.repairs.fetch_add(u64::from(identity) + u64::from(crowns), Relaxed);
        Ok(())
    }

    /// One pass that hashes each stripe up to its crown's root.
    pub(crate) fn audit(&self, open: &AtomicBool) {
        let _ends_when_closed = self.pace(PAUSE_BYTES, open).and_then(|()| {
            self.here.pieces_from_anywhere(|_| true).into_iter().try_for_each(|(layout, piece)| {
                let no_fold = self.folding.read();
                let copy = self.lendable(piece).ok().filter(|it| !it.folding().is_under_way());
                let Some(copy) = copy else { return Ok(()) };
                let own = self.content(&copy, piece);
                let proved = own.and_then(|own| own.prove(&self.here.hashers[layout.tree.at()]));
                if proved.is_none_or(|proved| !self.faults(&copy, &proved, |_| true).is_empty()) {
                    self.here.suspect(Suspect { piece, block: None });
                }
                drop((no_fold, copy));
                self.pace(STRIPE_LEAVES * AUDIT_BYTES_PER_LEAF, open)
            })
        });
    }

    /// Sleeps for as long as `bytes` take at the scrub's rate, which is lower while it answers.
    fn pace(&self, bytes: u64, open: &AtomicBool) -> Result<()> {
        let slowdown = || if forkwood_sched::is_serving() { BUSY_SCRUB_SLOWDOWN } else { 1 };
        rest_for(|| self.options.budgets().time_to_scrub(bytes.saturating_mul(slowdown())), open)
    }
}
