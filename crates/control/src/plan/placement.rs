//! Chooses the holder for one copy of one extent.
//!
//! A request goes to every holder of a copy, so each copy keeps to few holders of its own, its
//! *members*. A key goes only to the holders of its tree, so each member keeps to few trees.

use crate::heartbeat::{Capacity, Have};
use crate::map::{CopyId, Stage};
use crate::situation::Situation;
use forkwood_trees::{ExtentId, ServerId, TreeId};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// A holder that is fuller than this gives extents away. The gap to [`Capacity::PACKED_PERCENT`]
/// keeps a disk whose free space wavers from passing them back and forth.
const OVERFULL_PERCENT: u64 = 85;

/// One copy of one extent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Seat {
    pub extent: ExtentId,
    pub copy: CopyId,
}

/// What is wrong with a seat's being on some holder, the worst first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Flaws {
    /// By how many copies of the extent its zone passes an even share.
    pub crowding: usize,
    is_overfull: bool,
    /// Whether the holder is a member of another copy.
    is_guest: bool,
}

/// What one holder has been given.
#[derive(Default)]
pub(super) struct Load {
    pub id: ServerId,
    zone: usize,
    /// Whether it has failed or is retiring.
    pub is_going: bool,
    is_draining: bool,
    /// Zero unless it can take extents now.
    capacity: Capacity,
    /// The extents of which it has a [foreign](Have::Foreign) copy, in order.
    foreign: Vec<ExtentId>,
    /// With its surplus, which takes room until it is released.
    held_bytes: u64,
    held_extents: u32,
    assigned: BTreeMap<(CopyId, TreeId), u64>,
    pub assigned_bytes: u64,
    /// The copy of which it has most. A spare has none.
    pub member_of: Option<CopyId>,
}

/// The assignments, as one plan changes them.
pub(super) struct Placement<'a> {
    now: Situation<'a>,
    /// By id.
    loads: Vec<Load>,
    /// Places in `loads`, as are the next two.
    seats: BTreeMap<Seat, usize>,
    /// By copy, without the holders that are going.
    members: Vec<Vec<usize>>,
    spares: Vec<usize>,
    zones: usize,
    copies_per_zone: usize,
    /// What one copy of each tree takes.
    tree_bytes: BTreeMap<TreeId, u64>,
}

impl<'a> Placement<'a> {
    pub fn new(now: Situation<'a>, wanted: &BTreeSet<ExtentId>) -> Self {
        let zones: BTreeSet<_> = now.map.holders.values().map(|it| &it.site.zone).collect();
        let zones: BTreeMap<_, _> = zones.into_iter().zip(0..).collect();
        let loads = now.map.holders.iter().map(|(&id, holder)| {
            let is_going = holder.is_retiring || now.has_failed(id);
            let report = now.report(id).filter(|_| !is_going);
            let capacity = report.map(|it| it.capacity).unwrap_or_default();
            let haves = report.into_iter().flat_map(|it| &it.extents);
            let foreign = haves.filter(|it| *it.1 == Have::Foreign).map(|it| *it.0).collect();
            let zone = zones[&holder.site.zone];
            let is_draining = report.is_some_and(|it| it.is_draining);
            Load { id, zone, is_going, is_draining, capacity, foreign, ..Load::default() }
        });
        let copies = usize::from(now.map.settings.copies);
        let mut this = Self {
            now,
            loads: loads.collect(),
            seats: BTreeMap::new(),
            members: vec![Vec::new(); copies],
            spares: Vec::new(),
            zones: zones.len(),
            // A zone that is down still counts, so that its share goes back to it when it returns.
            copies_per_zone: now.copies_per_zone(|_| true),
            tree_bytes: BTreeMap::new(),
        };
        for extent in wanted {
            *this.tree_bytes.entry(extent.tree).or_default() += now.extent_bytes(extent.tree);
        }
        for (extent, holding) in now.map.all_holdings() {
            let at = this.place_of(holding.holder);
            this.hold(extent, at);
            if let Some(copy) = holding.copy {
                this.seat(Seat { extent, copy }, at);
            }
        }
        (0..this.loads.len()).for_each(|at| this.enrol(at));
        this
    }

    pub fn holder_of(&self, seat: Seat) -> Option<&Load> {
        self.seats.get(&seat).map(|&at| &self.loads[at])
    }

    pub fn width(&self, copy: CopyId) -> usize {
        self.members[usize::from(copy.0)].len()
    }

    pub fn members(&self, copy: CopyId) -> impl Iterator<Item = &Load> {
        self.members[usize::from(copy.0)].iter().map(|&at| &self.loads[at])
    }

    pub fn spares(&self) -> impl Iterator<Item = &Load> {
        self.spares.iter().map(|&at| &self.loads[at])
    }

    pub fn everyone(&self) -> impl Iterator<Item = &Load> {
        self.loads.iter()
    }

    /// What each member has if a copy is spread evenly over the width that is asked for.
    pub fn share_bytes(&self) -> u64 {
        self.tree_bytes.values().sum::<u64>() / u64::from(self.now.map.settings.width)
    }

    pub fn assign(&mut self, seat: Seat, holder: ServerId) {
        let at = self.place_of(holder);
        if self.stage(seat.extent, holder).is_none() {
            self.hold(seat.extent, at);
        }
        let before = self.seat(seat, at);
        for at in before.into_iter().chain([at]) {
            for places in self.members.iter_mut().chain([&mut self.spares]) {
                places.retain(|&it| it != at);
            }
            self.enrol(at);
        }
    }

    /// Of a seat where it is.
    pub fn flaws(&self, seat: Seat, load: &Load) -> Flaws {
        let is_overfull = load.assigned_bytes > load.capacity.percent(OVERFULL_PERCENT);
        self.flaws_with(seat, load, self.others_by_zone(seat)[load.zone], is_overfull)
    }

    /// The best of the `candidates` that would be at most `percent` full with the seat.
    pub fn best<'l>(
        &self,
        seat: Seat,
        percent: u64,
        candidates: impl Iterator<Item = &'l Load>,
    ) -> Option<(Flaws, &'l Load)> {
        let Seat { extent, copy } = seat;
        let bytes = self.now.extent_bytes(extent.tree);
        let seated = Vec::from_iter(self.seated(extent).map(|(_, load)| load.id));
        let unseated =
            self.now.map.holdings(extent).iter().filter(|it| !seated.contains(&it.holder));
        let holdings = Vec::from_iter(unseated);
        let stage =
            |load: &Load| holdings.iter().find(|it| it.holder == load.id).map(|it| it.stage);
        let fits = |load: &Load, percent| {
            let more = u32::from(stage(load).is_none());
            load.held_bytes + u64::from(more) * bytes <= load.capacity.percent(percent)
                && load.held_extents + more <= load.capacity.extents
        };
        // A holder that has the extent gets no fuller by keeping it.
        let limit = |load: &Load| if stage(load) == Some(Stage::Serving) { 100 } else { percent };
        let mut candidates = candidates.filter(|load| fits(load, limit(load))).peekable();
        candidates.peek()?;
        let others = self.others_by_zone(seat);
        let members = self.count_by_zone(self.members(copy));
        let is_free = |load: &&Load| {
            !seated.contains(&load.id)
                && stage(load) != Some(Stage::Leaving)
                && load.foreign.binary_search(&extent).is_err()
        };
        let judged = candidates.filter(is_free).map(|load| {
            let is_overfull = !fits(load, Capacity::PACKED_PERCENT);
            (self.flaws_with(seat, load, others[load.zone], is_overfull), load)
        });
        let (share_bytes, tree_bytes) = (self.share_bytes(), self.tree_bytes[&extent.tree]);
        judged.min_by_key(|&(flaws, load)| {
            let must_fetch = stage(load) != Some(Stage::Serving);
            let is_under_share = load.assigned_bytes + bytes / 2 <= share_bytes;
            let rank = self.rank(seat, load, is_under_share, tree_bytes);
            let by_zone = (Reverse(members[load.zone]), others[load.zone]);
            let by_size = (load.assigned_bytes, Reverse(load.capacity.disk_bytes));
            (flaws, must_fetch, rank, load.is_draining, by_zone, by_size, load.id)
        })
    }

    /// If the extent's copies crowd a zone, and no holder has room to ease that: the zones that have
    /// less than their share of them.
    pub fn zones_without_room(&self, extent: ExtentId) -> Vec<&'a str> {
        let seats = self.seated(extent).filter(|(_, load)| !load.is_going);
        let seats = Vec::from_iter(seats.map(|(copy, load)| (Seat { extent, copy }, load)));
        let counts = self.count_by_zone(seats.iter().map(|(_, load)| *load));
        let is_stuck = |&(seat, from): &(Seat, &Load)| {
            let best = || self.best(seat, Capacity::PACKED_PERCENT, self.everyone());
            counts[from.zone] > self.copies_per_zone
                && best().is_none_or(|(it, _)| it.crowding >= self.flaws(seat, from).crowding)
        };
        if !seats.iter().any(is_stuck) {
            return Vec::new();
        }
        let all = self.now.map.holders.values().zip(&self.loads);
        let short =
            all.filter(|(it, load)| !it.is_retiring && counts[load.zone] < self.copies_per_zone);
        short.map(|(it, _)| it.site.zone.as_str()).collect()
    }

    /// How well a holder suits a seat, from 0 for the best.
    fn rank(
        &self,
        Seat { extent, copy }: Seat,
        load: &Load,
        is_under_share: bool,
        tree_bytes: u64,
    ) -> u8 {
        let is_narrow = self.width(copy) < self.now.map.settings.width.into();
        // A tree that can fill a holder gets its own, unless another copy may need that spare.
        let is_worth_a_spare =
            || self.spares.len() >= self.members.len() && tree_bytes >= load.capacity.disk_bytes;
        match load.member_of {
            Some(_) if is_under_share && load.assigned.contains_key(&(copy, extent.tree)) => 0,
            None if is_narrow => 1,
            Some(_) if is_worth_a_spare() && load.assigned.contains_key(&(copy, extent.tree)) => 2,
            None if is_worth_a_spare() => 3,
            Some(_) => 4,
            None => 5,
        }
    }

    fn flaws_with(&self, seat: Seat, load: &Load, others: usize, is_overfull: bool) -> Flaws {
        let crowding = (others + 1).saturating_sub(self.copies_per_zone);
        Flaws { crowding, is_overfull, is_guest: load.member_of.is_some_and(|it| it != seat.copy) }
    }

    fn seated(&self, extent: ExtentId) -> impl Iterator<Item = (CopyId, &Load)> {
        let all = Seat { extent, copy: CopyId(0) }..=Seat { extent, copy: CopyId(u8::MAX) };
        self.seats.range(all).map(|(seat, &at)| (seat.copy, &self.loads[at]))
    }

    /// Where the extent's other copies are to stay.
    fn others_by_zone(&self, seat: Seat) -> Vec<usize> {
        let others =
            self.seated(seat.extent).filter(|(it, load)| *it != seat.copy && !load.is_going);
        self.count_by_zone(others.map(|(_, load)| load))
    }

    fn count_by_zone<'l>(&self, loads: impl Iterator<Item = &'l Load>) -> Vec<usize> {
        let mut counts = vec![0; self.zones];
        loads.for_each(|load| counts[load.zone] += 1);
        counts
    }

    fn stage(&self, extent: ExtentId, holder: ServerId) -> Option<Stage> {
        self.now.map.holdings(extent).iter().find(|it| it.holder == holder).map(|it| it.stage)
    }

    fn place_of(&self, holder: ServerId) -> usize {
        self.loads.binary_search_by_key(&holder, |load| load.id).expect("it is in the map")
    }

    fn hold(&mut self, extent: ExtentId, at: usize) {
        self.loads[at].held_bytes += self.now.extent_bytes(extent.tree);
        self.loads[at].held_extents += 1;
    }

    /// Returns who had the seat.
    fn seat(&mut self, seat: Seat, at: usize) -> Option<usize> {
        let (kind, bytes) =
            ((seat.copy, seat.extent.tree), self.now.extent_bytes(seat.extent.tree));
        *self.loads[at].assigned.entry(kind).or_default() += bytes;
        let before = self.seats.insert(seat, at)?;
        let assigned = &mut self.loads[before].assigned;
        assigned.entry(kind).and_modify(|left| *left -= bytes);
        assigned.retain(|_, left| *left > 0);
        Some(before)
    }

    /// Works out whose member a holder is, and lists it there.
    fn enrol(&mut self, at: usize) {
        let load = &mut self.loads[at];
        let mut by_copy: BTreeMap<CopyId, u64> = BTreeMap::new();
        load.assigned
            .iter()
            .for_each(|((copy, _), bytes)| *by_copy.entry(*copy).or_default() += bytes);
        load.assigned_bytes = by_copy.values().sum();
        load.member_of = by_copy.into_iter().max_by_key(|&(_, bytes)| bytes).map(|(copy, _)| copy);
        match load.member_of {
            Some(copy) if !load.is_going => self.members[usize::from(copy.0)].push(at),
            None if load.capacity.extents > 0 => self.spares.push(at),
            _ => {}
        }
    }
}
