//! The layers that have left the window: when they must go, and when they refuse blocks.
//!
//! Both are measured here, in quarters of the budget for pins. Whatever refuses a block is past the
//! mark at which layers must go, so no refusal waits for what only a new block would bring.

use forkwood_trees::BlockNumber;
use serde::{Deserialize, Serialize};

/// Holders no longer put their folds off.
pub(crate) const HALF_QUARTERS: u64 = 2;
/// No fork server keeps the floor from rising.
pub(crate) const PINS_QUARTERS: u64 = 4;
/// No holder does, however long fork servers have kept it from folding.
pub(crate) const HOLDERS_QUARTERS: u64 = 7;
/// A majority fails to fold, even if it answers.
const REFUSED_QUARTERS: u64 = 8;
const _: () = assert!(PINS_QUARTERS < HOLDERS_QUARTERS && HOLDERS_QUARTERS < REFUSED_QUARTERS);

/// So many layers may be only a backlog, whatever their size.
const BACKLOG_LAYERS: usize = 64;
/// Backlogs and batches stay below this, so fewer layers never refuse blocks by their number alone.
const MIN_PILE_LAYERS: u64 = 1024;

/// What some layers take, or may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// Of disk.
    pub bytes: u64,
    /// In the index, which is in memory.
    pub keys: u64,
    /// Each is a memory mapping.
    pub layers: u64,
}

impl Load {
    /// A budget that nothing passes.
    pub const UNLIMITED: Self = Self { bytes: u64::MAX, keys: u64::MAX, layers: u64::MAX };

    /// Names the part of `budget` that this is over, if any.
    pub fn passes(self, budget: Self) -> Option<String> {
        let (_, most, unit) = self.against(budget).find(|(used, most, _)| used > most)?;
        Some(format!("the budget of {most} {unit}"))
    }

    /// So many quarters of this budget.
    pub fn quarters(self, count: u64) -> Self {
        let share = |most| (u128::from(most) * u128::from(count) / 4).min(u64::MAX.into()) as u64;
        self.zip(self, |most, _| share(most))
    }

    pub(crate) fn least(self, other: Self) -> Self {
        self.zip(other, u64::min)
    }

    fn zip(self, other: Self, join: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            bytes: join(self.bytes, other.bytes),
            keys: join(self.keys, other.keys),
            layers: join(self.layers, other.layers),
        }
    }

    fn against(self, budget: Self) -> impl Iterator<Item = (u64, u64, &'static str)> {
        let (bytes, keys) = ((self.bytes, budget.bytes, "bytes"), (self.keys, budget.keys, "keys"));
        [bytes, keys, (self.layers, budget.layers, "layers")].into_iter()
    }
}

impl std::iter::Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), |sum, load| sum.zip(load, u64::saturating_add))
    }
}

/// Who folds a fork server's layers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Folder {
    /// The server, which slows its commits while it is behind.
    Itself,
    /// A majority of each extent's holders.
    Holders,
    /// The same, but some extent has no majority that answers.
    TooFewHolders,
}

/// The final canonical blocks whose layers a server keeps, oldest first.
#[derive(Clone, Debug, Default)]
pub struct Pile(pub Vec<(BlockNumber, Load)>);

impl Pile {
    /// The block up to which layers must go, if the rest are to fit `budget`.
    pub fn past(&self, budget: Load) -> BlockNumber {
        let mut kept = Load::default();
        let last_to_go = self.0.iter().rev().find(|(_, load)| {
            kept = kept.zip(*load, u64::saturating_add);
            kept.against(budget).any(|(used, most, _)| used > most)
        });
        last_to_go.map_or(BlockNumber(0), |(block, _)| *block)
    }

    /// The limit for which a server with this `budget` refuses all blocks, if any. The layers up to
    /// `kept_for_a_copy` are there on purpose, and their bytes do not count.
    pub fn refusal(
        &self,
        budget: Load,
        folder: Folder,
        kept_for_a_copy: BlockNumber,
    ) -> Option<String> {
        let (all, twice) = (&self.0[..], budget.quarters(REFUSED_QUARTERS));
        let load = |layers: &[(_, Load)]| layers.iter().map(|it| it.1).sum::<Load>();
        let passed = match folder {
            Folder::TooFewHolders if all.len() > BACKLOG_LAYERS => load(all).passes(budget),
            Folder::Holders if all.len() > 2 * BACKLOG_LAYERS => {
                let unexcused = &all[all.partition_point(|it| it.0 <= kept_for_a_copy)..];
                let keys = Load { keys: load(all).keys, ..Load::default() };
                let is_long = unexcused.len() > 2 * BACKLOG_LAYERS;
                keys.passes(twice).or_else(|| load(unexcused).passes(twice).filter(|_| is_long))
            }
            _ => None,
        };
        let most = twice.layers.max(MIN_PILE_LAYERS);
        passed.or_else(|| (all.len() as u64 > most).then(|| format!("the limit of {most}")))
    }
}

/// The keys in a fork server's index, by what frees them.
#[derive(Clone, Copy, Debug, Default)]
pub struct IndexedKeys {
    /// Of the canonical blocks after the oldest. With the next block, they make a window.
    pub window: u64,
    /// Of dropped blocks. Only new blocks make those unreadable.
    pub dropped: u64,
    /// Of the [`Pile`].
    pub piled: u64,
}

/// How many keys a server may index once it has taken some block.
#[derive(Clone, Copy, Debug)]
pub struct KeyBudget {
    /// For the window.
    pub window: u64,
    /// For that and the dropped blocks, which are never more than a second window.
    pub with_dropped: u64,
    /// For pins.
    pub pins: u64,
}

/// Which keys leave no room for a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Full {
    /// The window would not fit.
    Window,
    /// Nor would a window of blocks like those that were dropped.
    Dropped,
    /// They are overdue, and go with no further block.
    Pile,
}

impl IndexedKeys {
    /// Why a block with `new` keys is refused, if it is.
    pub fn refusal(self, new: u64, budget: KeyBudget) -> Option<Full> {
        let Self { window, dropped, piled } = self;
        let most_piled = Load { keys: budget.pins, ..Load::default() }.quarters(REFUSED_QUARTERS);
        if window + new > budget.window {
            Some(Full::Window)
        } else if window + dropped + new > budget.with_dropped.saturating_add(budget.pins) {
            // Pins may keep dropped blocks too.
            Some(Full::Dropped)
        } else if piled > most_piled.keys && window + dropped + piled + new > budget.window {
            Some(Full::Pile)
        } else {
            None
        }
    }
}
