//! Decides which copies get another holder. Growing, healing, draining and balancing are all that.

use super::placement::{Flaws, Load, Placement, Seat};
use crate::entry::Change;
use crate::heartbeat::Capacity;
use crate::map::{CopyId, Stage};
use crate::situation::Situation;
use forkwood_trees::{ExtentId, ServerId, TreeId};
use std::collections::BTreeSet;

/// An extent without its quorum waits only this long for a silent holder: enough for a restart.
const RESCUE_AFTER_MS: u64 = 30_000;
/// How full a disk may get to give an extent its quorum, without which the chain halts.
const RESCUE_PERCENT: u64 = 90;
/// For each holder that fetches, this many serve, so that donors have time left for reads.
const SERVING_PER_TAKER: usize = 10;
const FEWEST_TAKERS: usize = 3;

/// How badly an extent needs a fetch, the worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    NoQuorum,
    Short,
    None,
}

pub(super) fn assign(now: Situation) -> Vec<Change> {
    if now.awaits_old_holders() {
        return Vec::new();
    }
    let wanted = now.wanted_extents();
    let mut moves = Moves::new(now, &wanted, now.extents_at(now.map.floor.drop_to));
    let mut neediest = Vec::from_iter(wanted.iter().copied());
    neediest.sort_by_cached_key(|&extent| now.lasting(extent).count());
    neediest.into_iter().for_each(|extent| moves.fill_seats(extent));
    let changed: BTreeSet<_> = moves.assigned.iter().map(|(seat, _)| seat.extent).collect();
    for &extent in wanted.difference(&changed) {
        match now.is_settled(extent) {
            true => moves.improve(extent),
            false => moves.call_off_fetch(extent),
        }
    }
    moves.into_changes()
}

/// Assigns, or else improves, everything at once, since nothing has to be fetched.
pub(super) fn seed(now: Situation) -> Vec<Change> {
    let wanted = now.wanted_extents();
    let mut moves = Moves::new(now, &wanted, BTreeSet::new());
    wanted.iter().for_each(|&extent| moves.fill_seats(extent));
    if moves.assigned.is_empty() {
        wanted.iter().for_each(|&extent| moves.improve(extent));
    }
    moves.into_changes()
}

/// The extents of which some copy would have no holder that stays, however long the planner went on.
pub(crate) fn unplaceable(now: Situation) -> BTreeSet<ExtentId> {
    let mut wanted = now.wanted_extents();
    let mut moves = Moves::new(now, &wanted, now.extents_at(now.map.floor.drop_to));
    moves.most_takers = usize::MAX;
    wanted.retain(|&extent| {
        moves.fill_seats(extent);
        moves.seats(extent).any(|seat| moves.placement.holder_of(seat).is_none_or(|it| it.is_going))
    });
    wanted
}

struct Moves<'a> {
    now: Situation<'a>,
    placement: Placement<'a>,
    /// The extents that a new holder must fetch. The others start empty.
    filled: BTreeSet<ExtentId>,
    has_whole_base: bool,
    /// By urgency, the holders that fetch something at least that urgent.
    takers: [BTreeSet<ServerId>; 3],
    most_takers: usize,
    /// The kinds of seat whose best holder must wait its turn, and which are not tried again.
    waiting: BTreeSet<(Urgency, CopyId, TreeId)>,
    assigned: Vec<(Seat, ServerId)>,
}

impl<'a> Moves<'a> {
    fn new(now: Situation<'a>, wanted: &BTreeSet<ExtentId>, filled: BTreeSet<ExtentId>) -> Self {
        let serving = wanted.iter().flat_map(|&extent| now.ready(extent)).map(|it| it.holder);
        let mut this = Self {
            now,
            placement: Placement::new(now, wanted),
            filled,
            has_whole_base: now.bases().next().is_some(),
            takers: Default::default(),
            most_takers: FEWEST_TAKERS.max(BTreeSet::from_iter(serving).len() / SERVING_PER_TAKER),
            waiting: BTreeSet::new(),
            assigned: Vec::new(),
        };
        for (extent, it) in now.map.all_holdings() {
            if it.stage == Stage::Filling
                && it.copy.is_some()
                && this.is_well(it.holder)
                && this.filled.contains(&extent)
                && this.can_be_had(extent)
            {
                this.count_taker(it.holder, this.urgency(extent));
            }
        }
        this
    }

    /// Finds a holder for each copy that has none, or whose holder is going.
    fn fill_seats(&mut self, extent: ExtentId) {
        if !self.can_be_had(extent) {
            return;
        }
        let holder = |seat| self.placement.holder_of(seat);
        let stays = |load: &Load| !load.is_going && self.is_well(load.id);
        let mut open =
            Vec::from_iter(self.seats(extent).filter(|&it| !holder(it).is_some_and(stays)));
        open.sort_by_key(|&seat| holder(seat).is_some_and(|load| !load.is_going));
        let mut staying = usize::from(self.now.map.settings.copies) - open.len();
        for seat in open {
            let is_rescue = staying < self.now.map.floor.quorum.into()
                && self.urgency(extent) == Urgency::NoQuorum;
            staying += usize::from(self.try_move(seat, |this| this.successor(seat, is_rescue)));
        }
    }

    fn successor(&self, seat: Seat, is_rescue: bool) -> Option<ServerId> {
        let from = self.placement.holder_of(seat);
        let is_given_up = |load: &Load| {
            load.is_going
                || is_rescue && self.now.heartbeats.holder_silent_ms(load.id) >= RESCUE_AFTER_MS
        };
        if !from.is_none_or(is_given_up) {
            return None;
        }
        let percent = if is_rescue { RESCUE_PERCENT } else { Capacity::PACKED_PERCENT };
        let (flaws, to) = self.placement.best(seat, percent, self.placement.everyone())?;
        // A lost copy is better made up for in a crowded zone than not at all. A sound one waits.
        let sound = from.filter(|load| self.is_well(load.id));
        let is_worse = |from| flaws.crowding > self.placement.flaws(seat, from).crowding;
        (!sound.is_some_and(is_worse)).then_some(to.id)
    }

    /// Moves at most one copy of a settled extent to a better place.
    fn improve(&mut self, extent: ExtentId) {
        for seat in self.seats(extent) {
            if self.try_move(seat, |this| this.better_holder(seat)) {
                return;
            }
        }
    }

    /// Makes at once a move that would follow a fetch, if it is to a holder that has the extent
    /// still. So one that returns just after it was given up costs no copy there and another back.
    fn call_off_fetch(&mut self, extent: ExtentId) {
        let now = self.now;
        let former = || now.ready(extent).filter(|it| it.copy.is_none()).map(|it| it.holder);
        if former().next().is_none() {
            return;
        }
        let filling = now.map.holdings(extent).iter().filter(|it| it.stage == Stage::Filling);
        for seat in filling.filter_map(|it| Some(Seat { extent, copy: it.copy? })) {
            let has_it = |to: &ServerId| former().any(|holder| holder == *to);
            self.try_move(seat, |this| this.better_holder(seat).filter(has_it));
        }
    }

    /// Each such move lessens the flaws, or adds none and brings its copy nearer to the width that
    /// is asked for. So they come to an end.
    fn better_holder(&self, seat: Seat) -> Option<ServerId> {
        let placement = &self.placement;
        let from = placement.holder_of(seat).filter(|load| !load.is_going)?;
        let flaws = placement.flaws(seat, from);
        if flaws != Flaws::default()
            && let Some((fewer, to)) =
                placement.best(seat, Capacity::PACKED_PERCENT, placement.everyone())
            && fewer < flaws
        {
            return Some(to.id);
        }
        let is_wide = placement.width(seat.copy) > self.now.map.settings.width.into();
        let (after, to) =
            if is_wide { self.packed(seat, from) } else { self.levelled(seat, from) }?;
        (after <= flaws).then_some(to.id)
    }

    /// A fuller member, unless a new extent of this kind would rather go to a spare.
    fn packed(&self, seat: Seat, from: &Load) -> Option<(Flaws, &Load)> {
        let (placement, percent) = (&self.placement, Capacity::PACKED_PERCENT);
        let is_fuller = |to: &&Load| to.assigned_bytes >= from.assigned_bytes;
        let (_, to) =
            placement.best(seat, percent, placement.members(seat.copy).filter(is_fuller))?;
        let best = placement.best(seat, percent, placement.spares().chain([to]));
        best.filter(|(_, best)| best.id == to.id)
    }

    /// A much emptier member, or a spare if the copy is too narrow.
    fn levelled(&self, seat: Seat, from: &Load) -> Option<(Flaws, &Load)> {
        let placement = &self.placement;
        let most_bytes =
            from.assigned_bytes.checked_sub(2 * self.now.extent_bytes(seat.extent.tree))?;
        let is_narrow = placement.width(seat.copy) < self.now.map.settings.width.into();
        let is_over_share = from.assigned_bytes > placement.share_bytes();
        let members = is_over_share.then(|| placement.members(seat.copy)).into_iter().flatten();
        let spares = is_narrow.then(|| placement.spares()).into_iter().flatten();
        let emptier = members.chain(spares).filter(|to| to.assigned_bytes <= most_bytes);
        placement.best(seat, Capacity::PACKED_PERCENT, emptier)
    }

    /// Gives the seat to the holder that `choose` names, unless too many are fetching already.
    fn try_move(&mut self, seat: Seat, choose: impl Fn(&Self) -> Option<ServerId>) -> bool {
        let urgency = self.urgency(seat.extent);
        let kind = (urgency, seat.copy, seat.extent.tree);
        let is_filled = self.filled.contains(&seat.extent);
        if is_filled && self.waiting.contains(&kind) {
            return false;
        }
        let Some(to) = choose(self) else { return false };
        if is_filled && self.now.ready(seat.extent).all(|it| it.holder != to) {
            let takers = &self.takers[urgency as usize];
            if takers.len() >= self.most_takers && !takers.contains(&to) {
                self.waiting.insert(kind);
                return false;
            }
            self.count_taker(to, urgency);
        }
        self.placement.assign(seat, to);
        self.assigned.push((seat, to));
        true
    }

    fn count_taker(&mut self, holder: ServerId, urgency: Urgency) {
        self.takers[urgency as usize..].iter_mut().for_each(|takers| _ = takers.insert(holder));
    }

    fn urgency(&self, extent: ExtentId) -> Urgency {
        match self.now.lasting(extent).count() {
            ready if ready < self.now.map.floor.quorum.into() => Urgency::NoQuorum,
            ready if ready < self.now.map.settings.copies.into() => Urgency::Short,
            _ => Urgency::None,
        }
    }

    fn can_be_had(&self, extent: ExtentId) -> bool {
        self.has_whole_base
            || !self.filled.contains(&extent)
            || self.now.ready(extent).next().is_some()
    }

    fn is_well(&self, holder: ServerId) -> bool {
        self.now.report(holder).is_some() && !self.now.has_failed(holder)
    }

    fn seats(&self, extent: ExtentId) -> impl Iterator<Item = Seat> + use<> {
        (0..self.now.map.settings.copies).map(move |copy| Seat { extent, copy: CopyId(copy) })
    }

    fn into_changes(self) -> Vec<Change> {
        let change = |(seat, to): (Seat, _)| Change::Assign(seat.extent, to, seat.copy);
        self.assigned.into_iter().map(change).collect()
    }
}
