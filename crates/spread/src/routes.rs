//! Which holders to ask for which parts: the first that is well, and then the others.
//!
//! A holder is slow only beside its *rivals*, the next four copies of its parts. So what
//! delays all alike moves nothing, and the servers of different copies turn to different ones.

#[cfg(test)]
mod tests;

use super::batcher::{Batcher, Health};
use super::round::{Errand, Trees};
use forkwood_state::base::Cut;
use forkwood_state::base::parts::PartSet;
use forkwood_trees::ServerId;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

const RIVALS: usize = 4;
/// With more holders than this, sending to a second copy takes longer than it saves.
const MOST_TWINNED: usize = 30;

pub(super) struct Routes {
    pub cut: Cut,
    /// The best first.
    pub holders: Vec<Holder>,
}

pub(super) struct Holder {
    pub batcher: Arc<Batcher>,
    pub parts: PartSet,
    pub is_silent: bool,
    trees: Trees,
    /// Each is some holders that have all its parts between them.
    rivals: OnceLock<Vec<Vec<Arc<Batcher>>>>,
}

type Chosen<'a> = Vec<(&'a Arc<Batcher>, Errand)>;

fn has(chosen: &Chosen, holder: &Holder) -> bool {
    chosen.iter().any(|(batcher, _)| batcher.holder == holder.batcher.holder)
}

impl Holder {
    pub fn new(batcher: Arc<Batcher>, parts: PartSet, is_silent: bool) -> Self {
        Self { trees: Trees::of(&parts), batcher, parts, is_silent, rivals: OnceLock::new() }
    }

    fn is_sound(&self, now: Instant) -> bool {
        self.batcher.health(now) == Health::Sound
    }
}

impl Routes {
    /// For each of `parts`, the best holder that is not among `asked` and is no worse than
    /// `worst`. Each holder comes once, with all its parts. While the first copy is well, the time
    /// does not grow with the others.
    pub fn choose(
        &self,
        parts: &PartSet,
        asked: &[ServerId],
        worst: Health,
        is_large: bool,
        now: Instant,
    ) -> Chosen<'_> {
        let (mut left, is_new) = (parts.clone(), |it: &Holder| !asked.contains(&it.batcher.holder));
        let is_slow =
            |at, it: &Holder| self.is_slow(at, now) || is_large && it.batcher.is_slow_in_bulk(now);
        let is_well = |at, it: &Holder| is_new(it) && it.is_sound(now) && !is_slow(at, it);
        let mut chosen = self.cover(&mut left, is_well);
        let healths = [Health::Sound, Health::Doubtful, Health::Down];
        for health in healths.into_iter().filter(|&health| health <= worst) {
            chosen.extend(
                self.cover(&mut left, |_, it| is_new(it) && it.batcher.health(now) <= health),
            );
        }
        chosen
    }

    /// Adds another copy beside a holder for its trials, and the best other one while `is_calm`.
    pub fn add_seconds<'a>(&'a self, chosen: &mut Chosen<'a>, is_calm: bool, now: Instant) {
        let is_calm = is_calm && chosen.len() <= MOST_TWINNED;
        let (mut tried, mut twinned) = (<[PartSet; RIVALS]>::default(), PartSet::default());
        for (batcher, errand) in &*chosen {
            let mut pace = batcher.pace();
            let has_twin = is_calm && pace.is_worth_a_twin();
            let wanted = match pace.take_trial(has_twin, now) {
                Some(turn) => &mut tried[turn % RIVALS],
                None if has_twin => &mut twinned,
                None => continue,
            };
            *wanted = wanted.union(&errand.parts);
        }
        let is_free =
            |chosen: &Chosen, it: &Holder| !it.is_silent && !has(chosen, it) && it.is_sound(now);
        for (nth, parts) in tried.iter().enumerate().filter(|(_, parts)| !parts.is_empty()) {
            let others = self.copies(parts, |_, it| is_free(chosen, it));
            let mut others = Vec::from_iter(others.take(nth + 1));
            let second = nth.checked_rem(others.len()).map(|at| others.swap_remove(at));
            chosen.extend(second.into_iter().flatten());
        }
        for may_be_slow in [false, true] {
            let fits =
                |at, it: &Holder| is_free(chosen, it) && (may_be_slow || !self.is_slow(at, now));
            let twins = self.cover(&mut twinned, fits);
            chosen.extend(twins);
        }
    }

    fn is_slow(&self, place: usize, now: Instant) -> bool {
        let holder = &self.holders[place];
        let Some(to_beat) = holder.batcher.pace().to_beat(now) else { return false };
        let rivals = holder.rivals.get_or_init(|| {
            let later = self.copies(&holder.parts, |at, _| at > place).take(RIVALS);
            later.map(|copy| copy.into_iter().map(|(it, _)| it.clone()).collect()).collect()
        });
        let beats_it = |it: &Arc<Batcher>| it.pace().mean(now).is_some_and(|it| it < to_beat);
        rivals.iter().any(|rival| rival.iter().all(beats_it))
    }

    /// Whole copies of `parts`, which are not empty, on holders that are heard and that `fit`.
    fn copies<'a>(
        &'a self,
        parts: &PartSet,
        fit: impl Fn(usize, &Holder) -> bool,
    ) -> impl Iterator<Item = Chosen<'a>> {
        let mut used = Vec::new();
        std::iter::from_fn(move || {
            let is_free = |it: &Holder| !it.is_silent && !used.contains(&it.batcher.holder);
            let mut left = parts.clone();
            let copy = self.cover(&mut left, |at, it| is_free(it) && fit(at, it));
            used.extend(copy.iter().map(|(batcher, _)| batcher.holder));
            left.is_empty().then_some(copy)
        })
    }

    /// Takes each of the parts out of `left` for the first of its holders that `fits` at its place.
    fn cover(&self, left: &mut PartSet, fits: impl Fn(usize, &Holder) -> bool) -> Chosen<'_> {
        let mut chosen = Chosen::new();
        for (place, holder) in self.holders.iter().enumerate() {
            if left.is_empty() {
                break;
            }
            let parts = left.intersection(&holder.parts);
            if !parts.is_empty() && fits(place, holder) {
                *left = left.difference(&parts);
                chosen.push((&holder.batcher, Errand { parts, trees: holder.trees }));
            }
        }
        chosen
    }
}
