//! Which holders to ask for which parts: the first that is well, and then the others.

use super::batcher::{Batcher, Health};
use super::round::{Errand, Trees};
use crate::base::Cut;
use crate::base::parts::PartSet;
use forkwood_trees::ServerId;
use std::sync::Arc;
use std::time::Instant;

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
}

impl Holder {
    pub fn new(batcher: Arc<Batcher>, parts: PartSet, is_silent: bool) -> Self {
        Self { trees: Trees::of(&parts), batcher, parts, is_silent }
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
        now: Instant,
    ) -> Vec<(&Arc<Batcher>, Errand)> {
        let (mut left, mut chosen) = (parts.clone(), Vec::new());
        let healths = [Health::Sound, Health::Doubtful, Health::Down];
        for health in healths.into_iter().filter(|&health| health <= worst) {
            for Holder { batcher, parts, trees, .. } in &self.holders {
                if left.is_empty() {
                    return chosen;
                }
                let parts = left.intersection(parts);
                if !parts.is_empty()
                    && !asked.contains(&batcher.holder)
                    && batcher.health(now) <= health
                {
                    left = left.difference(&parts);
                    chosen.push((batcher, Errand { parts, trees: *trees }));
                }
            }
        }
        chosen
    }
}
