//! A holder: what is on its disk, and how it carries out orders.

use crate::world::STEP;
use forkwood_control::{Capacity, Fetch, Have, HolderReport, Orders, Site, Version};
use forkwood_trees::{BlockNumber, ExtentId};
use std::collections::BTreeMap;

#[derive(Clone, Default)]
pub struct Disk {
    pub version: Version,
    pub extents: BTreeMap<ExtentId, Have>,
    /// The time spent on each partial extent.
    fetched_ms: BTreeMap<ExtentId, u64>,
}

pub struct SimHolder {
    pub site: Site,
    pub capacity: Capacity,
    pub disk: Disk,
    /// How long one extent takes.
    pub fetch_ms: u64,
    /// Stopped, paused or cut off. `u64::MAX` if it is gone for good.
    pub down_until: u64,
    /// It sends heartbeats meanwhile, but its disk does nothing.
    pub hung_until: u64,
    /// It folds less quickly than blocks come meanwhile.
    pub slow_until: u64,
    pub is_fetching: bool,
    pub is_draining: bool,
    /// How many extents it has fetched from others.
    pub fetched: usize,
    orders: Option<Orders>,
    /// Released, but still there if it crashes now.
    deleting: BTreeMap<ExtentId, Have>,
    stalled_ms: u64,
}

impl SimHolder {
    pub fn new(site: Site, capacity: Capacity, fetch_ms: u64) -> Self {
        Self {
            site,
            capacity,
            disk: Disk::default(),
            fetch_ms,
            down_until: 0,
            hung_until: 0,
            slow_until: 0,
            is_fetching: false,
            is_draining: false,
            fetched: 0,
            orders: None,
            deleting: BTreeMap::new(),
            stalled_ms: 0,
        }
    }

    pub fn report(&self) -> HolderReport {
        let mut extents = self.disk.extents.clone();
        extents.extend(self.deleting.keys().map(|&extent| (extent, Have::Unusable)));
        let (site, version) = (self.site.clone(), self.disk.version);
        HolderReport {
            site,
            version,
            capacity: self.capacity,
            stalled_ms: self.stalled_ms,
            is_draining: self.is_draining,
            extents,
        }
    }

    pub fn works(&self, now: u64) -> bool {
        self.down_until.max(self.hung_until) <= now
    }

    pub fn has(&self, extent: ExtentId, drop_to: BlockNumber) -> bool {
        matches!(self.disk.extents.get(&extent), Some(&Have::Whole { folded }) if folded >= drop_to)
    }

    pub fn take(&mut self, orders: Orders) {
        if orders.version >= self.disk.version {
            let released = orders.release.iter();
            self.deleting.extend(released.filter_map(|it| self.disk.extents.remove_entry(it)));
            self.disk.version = orders.version;
            self.orders = Some(orders);
        }
    }

    pub fn crash(&mut self) {
        self.disk.extents.append(&mut self.deleting);
        (self.orders, self.stalled_ms) = (None, 0);
    }

    pub fn next_fetch(&self) -> Option<Fetch> {
        self.orders.as_ref()?.next_fetch(&self.disk.extents).cloned()
    }

    /// `drop_to` is the true one, after which slices can be had. `fetch` comes with whether a
    /// donor truly gives it.
    pub fn work(&mut self, now: u64, drop_to: BlockNumber, fetch: Option<(Fetch, bool)>) {
        self.is_fetching = false;
        if now < self.down_until {
            return;
        }
        let is_stalled = now < self.hung_until || matches!(fetch, Some((_, false)));
        self.stalled_ms = if is_stalled { self.stalled_ms + STEP } else { 0 };
        if now < self.hung_until {
            return;
        }
        self.deleting.clear();
        if let Some((fetch, true)) = fetch {
            self.fetch(fetch, drop_to);
        }
        let fold_to = self.orders.as_ref().map_or(0, |it| it.floor.fold_to.0);
        let blocks =
            if now < self.slow_until { u64::from(now.is_multiple_of(4 * STEP)) } else { 8 };
        for have in self.disk.extents.values_mut() {
            if let Have::Whole { folded: block } | Have::Partial { pulled: block } = have
                && (drop_to.0..fold_to).contains(&block.0)
            {
                block.0 = fold_to.min(block.0 + blocks);
            }
        }
    }

    fn fetch(&mut self, Fetch { extent, donors }: Fetch, drop_to: BlockNumber) {
        let spent_ms = self.disk.fetched_ms.entry(extent).or_default();
        let pulled = match self.disk.extents.get(&extent) {
            Some(&Have::Partial { pulled }) if pulled >= drop_to => pulled,
            _ => {
                *spent_ms = 0;
                drop_to
            }
        };
        *spent_ms += STEP;
        self.is_fetching = !donors.is_empty();
        let is_done = donors.is_empty() || *spent_ms >= self.fetch_ms;
        self.fetched += usize::from(is_done && self.is_fetching);
        let have = if is_done { Have::Whole { folded: pulled } } else { Have::Partial { pulled } };
        self.disk.extents.insert(extent, have);
    }
}
