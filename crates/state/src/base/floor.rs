//! A base whose leaves holders keep: obeying their floor, and leaving the leaves to them.

use super::holdings::HOLDS;
use super::index::KEYS;
use super::{Base, Cut, PartId};
use forkwood_trees::{BlockNumber, Result};

/// The border between the fork servers' layers and the holders' extents. Both blocks are final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Floor {
    /// Leaves are folded up to here, so every view must descend from it.
    pub fold_to: BlockNumber,
    /// Layers may be deleted up to here, so an extent that is folded less is of no use.
    pub drop_to: BlockNumber,
}

impl Base {
    pub fn floor(&self) -> Option<Floor> {
        *self.floor.lock()
    }

    /// How far it may fold its own records. A share of a strided base stands still until it is
    /// dropped, since the floor does not know how far the other shares are.
    pub(super) fn own_floor(&self) -> Option<Floor> {
        self.floor().map(|floor| if self.is_a_share() { Floor::default() } else { floor })
    }

    /// Whether it is strided, and other servers have some of its parts.
    pub fn is_a_share(&self) -> bool {
        matches!(self.cut(), Cut::Strided(_)) && !self.is_complete()
    }

    /// A base that reads extents always has one, since their holders need its layers.
    pub fn set_floor(&self, floor: Option<Floor>) {
        let mut own = self.floor.lock();
        *own = floor.or((!self.searches_alone()).then(|| own.unwrap_or_default()));
    }

    /// The names of the directories of its parts but the top, whether they are read or left over.
    pub fn part_names(&self) -> Result<Vec<String>> {
        let mut names = self.disk.list(&self.dir)?;
        // Releases up to 0.3.0 fetched a part under the longer name.
        let is_a_part = |name: &str| PartId::is_name(name.trim_end_matches(".incoming"));
        names.retain(|name| is_a_part(name) && *name != PartId::TOP.to_string());
        Ok(names)
    }

    /// Deletes all but the top. It blocks, and may be repeated.
    pub fn drop_parts(&self) -> Result<()> {
        assert!(!self.searches_alone(), "a base drops parts that it cannot read elsewhere");
        let _writer = self.writer.lock();
        self.top.set_cut(Cut::TopOnly)?;
        self.held_parts().iter().for_each(|id| self.set_part(id, None));
        // A check misses the parts that these name, so they go first.
        self.layouts.iter().try_for_each(|layout| self.discard_index(layout.tree))?;
        for name in [KEYS, HOLDS].map(String::from).into_iter().chain(self.part_names()?) {
            self.disk.remove_all(&self.dir.join(name))?;
            self.disk.sync_dir(&self.dir)?;
        }
        Ok(())
    }
}
