//! The samples that wait for the audit, by the view that gave them.

use crate::{recipe::Recipe, rng::SeededRng, sample::Sample};
use forkwood_trees::BlockNumber;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// Taking the kinds in turn keeps the many losing blocks from crowding out the others.
const TURNS: [Kind; 6] =
    [Kind::Won, Kind::Past, Kind::Lost, Kind::Divergent, Kind::Won, Kind::Past];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Won,
    /// A block as it is, with no writes on top.
    Past,
    Lost,
    Divergent,
}

/// A recipe's base, id and detour.
type ViewKey = (BlockNumber, u64, Option<(u64, u64)>);

pub struct Pool {
    views: BTreeMap<ViewKey, Vec<Sample>>,
    /// The recipes that became blocks.
    committed: BTreeSet<ViewKey>,
    /// All the samples that it was ever given.
    pub sampled: u64,
    turn: usize,
    rng: SeededRng,
}

impl Pool {
    pub fn new(rng: SeededRng) -> Self {
        Self { views: BTreeMap::new(), committed: BTreeSet::new(), sampled: 0, turn: 0, rng }
    }

    pub fn add(&mut self, samples: Vec<Sample>) {
        self.sampled += samples.len() as u64;
        for sample in samples {
            self.views.entry(key_of(&sample.recipe)).or_default().push(sample);
        }
    }

    pub fn note_committed(&mut self, recipe: &Recipe) {
        self.committed.insert(key_of(recipe));
    }

    pub fn forget_bases_before(&mut self, oldest: BlockNumber) {
        self.views = self.views.split_off(&(oldest, 0, None));
        self.committed = self.committed.split_off(&(oldest, 0, None));
    }

    /// Takes a random view on one of these bases, of the kind whose turn it is. If its recipe is
    /// not `wanted`, it stays, and so does the turn.
    pub fn take(
        &mut self,
        bases: RangeInclusive<u64>,
        wanted: impl FnOnce(&Recipe) -> bool,
    ) -> Option<Vec<Sample>> {
        for turn in self.turn..self.turn + TURNS.len() {
            let on_bases = self.views.iter().filter(|(key, _)| bases.contains(&key.0.0));
            let recipes = on_bases.map(|(_, samples)| &samples[0].recipe);
            let kind = TURNS[turn % TURNS.len()];
            let recipes: Vec<_> = recipes.filter(|it| self.kind_of(it) == kind).collect();
            if !recipes.is_empty() {
                let recipe = *recipes[self.rng.below(recipes.len() as u64) as usize];
                wanted(&recipe).then(|| self.turn = turn + 1)?;
                return self.views.remove(&key_of(&recipe));
            }
        }
        None
    }

    fn kind_of(&self, recipe: &Recipe) -> Kind {
        match recipe.detour {
            _ if self.committed.contains(&key_of(recipe)) => Kind::Won,
            _ if recipe.txs == 0 => Kind::Past,
            None => Kind::Lost,
            Some(_) => Kind::Divergent,
        }
    }
}

fn key_of(recipe: &Recipe) -> ViewKey {
    (recipe.base, recipe.id, recipe.detour)
}
