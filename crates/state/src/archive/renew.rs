//! Making a span again: one that goes on with another chain's blocks, or has a block that cannot be
//! repaired in place.
//!
//! Both have the same origin, and so the same name. The new one is therefore made aside until it has
//! every block that the old one serves, and only then takes its place. The old one's files stay if
//! they have other blocks too.

use super::compare::First;
use super::{Archive, Held, Seed, Span, frozen::UNFINISHED, number_in};
use forkwood_trees::{BlockNumber, Code, Result};

/// After an origin, this names a span that is complete, and is to take that origin's place.
const RENEWED: &str = ".new";

impl Archive {
    /// `seed` has the base of `old`, and `extend` must take its copy at least to the last block of
    /// `old`, and hash each on the way. No block is appended from its second call on. It blocks.
    pub fn renew_span(
        &self,
        old: &Held,
        seed: &Seed,
        extend: impl Fn(&Span) -> Result<()>,
    ) -> Result<Held> {
        let (disk, origin, unfinished) = (&self.disk, old.span.origin(), self.dir.join(UNFINISHED));
        let draft = Span::draft(disk, &self.dir, self.store, seed)?;
        let short = || Code::Unavailable.because("a span of the archive has yet to catch up");
        let extended = extend(&draft).and_then(|()| {
            let no_append = self.appending.lock();
            extend(&draft)?;
            (draft.last() >= old.span.last()).then_some(no_append).ok_or_else(short)
        });
        drop(draft);
        let no_append = extended.inspect_err(|_| drop(disk.remove_all(&unfinished)))?;

        old.span.retire();
        let renewed = self.dir.join(format!("{origin}{RENEWED}"));
        disk.remove_all(&renewed)?;
        disk.rename(&unfinished, &renewed)?;
        if old.span.can_grow() {
            disk.sync_dir(&self.dir)?;
            disk.rename(&self.dir_of(origin), &unfinished)?;
        }
        self.install_renewed(origin)?;
        let genesis = seed.chain.read().genesis()?.clone();
        let span = Span::open(disk, &self.dir_of(origin), &genesis, self.store)?;
        if span.compare_from_start(seed.chain)? != First::Canonical || span.last() < old.span.last()
        {
            return Err(short());
        }
        // An index serves its block and the older ones, which are the same in both.
        let held = Held { span: span.into(), keys: old.keys.clone() };
        self.put(held.clone(), &[]);
        drop(no_append);
        let _or_else_the_next_start_does = disk.remove_all(&unfinished);
        Ok(held)
    }

    /// Ends what a crash has interrupted.
    pub(super) fn install_all_renewed(&self) -> Result<()> {
        let names = self.disk.list(&self.dir)?;
        let mut origins = names.iter().filter_map(|name| number_in(name.strip_suffix(RENEWED)?));
        origins.try_for_each(|origin| self.install_renewed(origin))
    }

    fn install_renewed(&self, origin: BlockNumber) -> Result<()> {
        self.disk.sync_dir(&self.dir)?;
        if self.dir_of(origin).try_exists()? {
            self.set_aside(origin)?;
        }
        self.disk.rename(&self.dir.join(format!("{origin}{RENEWED}")), &self.dir_of(origin))?;
        Ok(self.disk.sync_dir(&self.dir)?)
    }
}
