//! Making an open store's archive one sound span from the oldest block that any archive has.
//!
//! A span is given up only for an earlier one that has caught up with it, and has been checked.

use crate::Inner;
use crate::archiving::Archived;
use forkwood_state::archive::{Archive, GoOn, Held, Span};
use forkwood_transfer::copy::{ArchiveCopy, Offer};
use forkwood_trees::{BlockNumber, Code, Height, Result};
use std::sync::atomic::Ordering::Relaxed;

/// Backfill leaves this much of the disk to the new blocks, which no peer may have yet.
const SPARE_BYTES: u64 = 256 << 20;

impl Archived {
    pub(crate) fn check_has_room(&self) -> Result<()> {
        match self.archive.free_bytes()? {
            SPARE_BYTES.. => Ok(()),
            _ => Err(Code::Storage.because("the archive's disk has no room for what it lacks")),
        }
    }
}

impl Inner {
    /// One round, with whichever peers answer. It blocks.
    pub(crate) fn backfill(&self, archived: &Archived, go_on: GoOn) -> Result<()> {
        let (archive, _changing) = (&*archived.archive, archived.changing_spans.lock());
        let go_on: GoOn = &|| match archived.awaits_spans.load(Relaxed) {
            true => Err(Code::Unavailable.because("the archive is beginning another span")),
            false => go_on(),
        };
        archive.delete_replaced()?;
        archive.compare(&self.chain)?;
        archive.delete_taken(&self.chain)?;
        if archive.is_whole() && archive.spans().iter().all(|span| span.misfit().is_none()) {
            return Ok(());
        }
        let while_there_is_room = || archived.check_has_room().and_then(|()| go_on());
        let offers = self.link.get().and_then(|link| Offer::ask_all(link).ok()).unwrap_or_default();
        let fetched = &|_| ();
        let copy = ArchiveCopy {
            archive,
            chain: &self.chain,
            offers,
            fetched,
            go_on: &while_there_is_room,
        };
        let was_damaged = archive.lasting_damage().is_some();
        let free_bytes = archive.free_bytes()?;
        let last_wanted = |first| self.last_wanted(archive, first, free_bytes);

        let mut outcome = copy.fill(&last_wanted);
        // This comes first, since the growing span's heir needs no indexes of its own.
        outcome = outcome.and(self.merge_into_growing(&copy, &last_wanted));
        let is_early = |held: &&Held| archive.is_before_growing(&held.span);
        for held in archive.held().iter().filter(is_early).filter(|held| held.needs_indexing()) {
            let last = copy.header(held.span.last());
            outcome = outcome.and(last.and_then(|last| archive.index(held, &last, go_on)));
        }
        outcome = outcome.and(self.drop_covered_spans(archive, go_on));
        if was_damaged && archive.lasting_damage().is_none() {
            tracing::warn!("repaired a first state or a key index of the archive");
            self.counters.repairs.fetch_add(1, Relaxed);
        }
        outcome.and(archive.delete_replaced())
    }

    /// A span that starts with `first` is taken past the start of a later one only if the disk has
    /// room for that one twice.
    fn last_wanted(&self, archive: &Archive, first: BlockNumber, free_bytes: u64) -> BlockNumber {
        let mut too_large = archive.spans();
        too_large.retain(|span| span.first() > first && span.disk_bytes() > free_bytes / 2);
        let oldest = self.chain.read().oldest().number;
        let last = archive.growing().map_or(oldest, |growing| growing.last().min(oldest));
        too_large.iter().map(|span| span.first()).fold(last, BlockNumber::min)
    }

    /// Lets the earliest span that has reached the growing one grow in its place.
    fn merge_into_growing(
        &self,
        copy: &ArchiveCopy,
        last_wanted: &dyn Fn(BlockNumber) -> BlockNumber,
    ) -> Result<()> {
        let Some(growing) = copy.archive.growing() else { return Ok(()) };
        let held = copy.archive.held();
        let can_replace = |Held { span, .. }: &&Held| {
            span.first() < growing.first()
                && span.last() >= growing.first()
                && span.is_sound()
                && span.can_grow()
                && growing.can_grow()
                && last_wanted(growing.first()) <= last_wanted(span.first())
        };
        let Some(heir) = held.iter().find(can_replace) else { return Ok(()) };
        self.check_heir(&heir.span, growing.first(), copy.go_on)?;
        let catch_up = || copy.extend(&heir.span, last_wanted(growing.first()));
        catch_up()?;
        let old = held.iter().find(|held| held.is_growing()).expect("it was there just now");
        copy.archive.replace(old, heir, catch_up)?;
        tracing::info!("the archive has every block from {} on", heir.span.first());
        Ok(())
    }

    /// Gives up the spans whose blocks are all read from another.
    fn drop_covered_spans(&self, archive: &Archive, go_on: GoOn) -> Result<()> {
        for old in archive.held().iter().rev().filter(|it| !it.is_growing() && it.span.can_grow()) {
            let covers = |heir: &Held| {
                heir.span.origin() != old.span.origin()
                    && heir.span.is_sound()
                    && heir.has_indexes()
                    && heir.reads(old.span.first())
                    && heir.reads(old.span.last())
            };
            if let Some(heir) = archive.held().into_iter().find(covers) {
                self.check_heir(&heir.span, old.span.first(), go_on)?;
                archive.replace(old, &heir, || Ok(()))?;
            }
        }
        // Where such a span ends is not known, so only the growing one is sure to cover it.
        for origin in archive.unopened() {
            if let Some(growing) = archive.growing()
                && growing.is_sound()
                && growing.can_grow()
                && growing.blocks().contains(&origin)
            {
                self.check_heir(&growing, origin, go_on)?;
                archive.replace_unopened(origin);
            }
        }
        Ok(())
    }

    /// Checks all that a read of `heir` can meet at block `from` or later. Its blocks were hashed
    /// as they came, so their checksums will do.
    fn check_heir(&self, heir: &Span, from: BlockNumber, go_on: GoOn) -> Result<()> {
        let from = self.look_up(|chain| chain.header(from)).read()?;
        heir.verify_state(&from, go_on)?;
        let last = heir.last();
        for height in (from.height.0 + 1..).map(Height) {
            go_on()?;
            match self.canonical_at(height)?.filter(|header| header.number <= last) {
                Some(header) => drop(heir.scrub_block(header.number)?),
                None => break,
            }
        }
        Ok(())
    }
}
