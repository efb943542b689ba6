//! The replicated record of who holds what.

use crate::settings::Settings;
use forkwood_trees::{BlockNumber, ExtentId, ExtentLevel, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Counts the entries that have changed a [`Map`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u64);

/// One copy of the whole base, from 0. A fork server that keeps to one asks the fewest holders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CopyId(pub u8);

/// The holders, their extents and the floor. Only [`Map::apply`] changes it, in log order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    /// A plan takes effect only at the version that it was made from.
    pub version: Version,
    /// How far all may fold.
    pub floor: Floor,
    /// What the operator asks for.
    pub settings: Settings,
    /// The size of the extents, which is fixed once there is a holder.
    pub level: ExtentLevel,
    /// Every holder. One to which nothing is assigned is a *spare*.
    pub holders: BTreeMap<ServerId, Holder>,
    /// Who has each extent, or is to have it.
    pub extents: BTreeMap<ExtentId, Vec<Holding>>,
    /// The holders that have retired and stopped. Only [`crate::Entry::Reinstate`] lets one join
    /// again. Earlier releases stored the map without it, so whoever stores a map adds it.
    #[serde(skip)]
    pub removed: BTreeSet<ServerId>,
}

/// The border between the fork servers' layers and the holders' base. Both blocks are final.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// Holders fold up to here, and fork servers end each view that does not descend from it.
    pub fold_to: BlockNumber,
    /// Fork servers may delete the layers up to here, so an extent that is folded less is useless.
    pub drop_to: BlockNumber,
    /// How many holders of each extent must have folded a block before its layer goes. It is a
    /// majority of the most copies that the base has had, or of the setting if that is less.
    /// It is 0 while the fork servers keep whole bases.
    pub quorum: u8,
}

/// Where a holder is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Names the machines that may fail together.
    pub zone: String,
    /// Where other servers reach it.
    pub address: String,
}

/// A server that keeps extents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    /// As it last reported.
    pub site: Site,
    /// Whether the operator has asked for its removal.
    pub is_retiring: bool,
    /// Whether the operator has been told that it can be stopped, whatever it still has.
    pub is_given_up: bool,
    /// When its holdings last changed, which is the version of its orders.
    pub version: Version,
}

/// One extent on one holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// Whose it is.
    pub holder: ServerId,
    /// The copy that it is assigned for. With `None` it is *surplus*, and is kept only until the
    /// assigned holders all have the extent. It stays listed so long even if it is lost.
    pub copy: Option<CopyId>,
    /// Whether it can be read.
    pub stage: Stage,
    /// When it entered the map, or `copies` last fell. A holder that has saved no version this new
    /// may yet obey an earlier order to release the extent, or be dead, so its word does not count.
    pub since: Version,
}

/// Where a [`Holding`] is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It is missing, incomplete, damaged or below the floor.
    Filling,
    /// It is proved, synced and indexed.
    Serving,
    /// Its holder is to delete it. Nothing else lets a holder delete an extent.
    Leaving,
}

impl Map {
    /// The map of a cluster whose fork servers have whole bases.
    pub fn new(settings: Settings, level: ExtentLevel) -> Self {
        Self { settings, level, ..Self::default() }
    }

    /// Whether the holders have taken the base over, so that fork servers delete theirs.
    pub fn is_spread(&self) -> bool {
        self.floor.quorum > 0
    }

    /// Whether servers obey the floor. Until there are holders, each folds by itself.
    pub fn has_floor(&self) -> bool {
        self.is_spread() || !self.holders.is_empty()
    }

    /// The holdings of one extent.
    pub fn holdings(&self, extent: ExtentId) -> &[Holding] {
        self.extents.get(&extent).map_or(&[], Vec::as_slice)
    }

    /// Every holding, in the order of the extents.
    pub fn all_holdings(&self) -> impl Iterator<Item = (ExtentId, &Holding)> {
        self.extents.iter().flat_map(|(&extent, all)| all.iter().map(move |it| (extent, it)))
    }

    /// The extents that a server has, or is to have.
    pub fn extents_of(&self, id: ServerId) -> impl Iterator<Item = ExtentId> {
        self.all_holdings().filter(move |(_, it)| it.holder == id).map(|(extent, _)| extent)
    }

    /// Whether a server has extents, or may be given some. If not, its disk can be destroyed.
    pub fn counts_on(&self, id: ServerId) -> bool {
        let holder = self.holders.get(&id);
        holder.is_some_and(|it| !it.is_retiring || self.extents_of(id).next().is_some())
    }

    /// Whether the operator may have destroyed this holder, or may do so at any time.
    pub fn has_removed(&self, id: ServerId) -> bool {
        self.removed.contains(&id) || self.holders.get(&id).is_some_and(|it| it.is_given_up)
    }

    /// Whether the base is spread, or there is a holder to spread it over.
    pub fn is_in_use(&self) -> bool {
        self.is_spread() || self.holders.keys().any(|&id| self.counts_on(id))
    }

    /// Whether it is [refounded](Map::refounded), and the planner has yet to assign anything.
    pub fn is_unassigned(&self) -> bool {
        self.is_spread() && self.all_holdings().all(|(_, holding)| holding.copy.is_none())
    }

    /// The first map of a cluster that is restored from a survivor with this one, and keeps the old
    /// holders' disks. Those get other ids, and the survivor may have lagged. So it lists none, and
    /// they report what they have.
    pub fn refounded(&self) -> Self {
        let floor = Floor { quorum: self.floor.quorum.max(1), ..self.floor };
        Self { floor, ..Self::new(self.settings, self.level) }
    }
}
