//! How long the holders' room lasts.

use crate::heartbeat::Capacity;
use crate::situation::Situation;
use forkwood_trees::TreeId;
use std::collections::BTreeMap;

/// Ten years stand for any longer time.
const MOST_HOURS: u32 = 3650 * 24;

impl Situation<'_> {
    /// The hours until some copy of a new extent has nowhere to go, if the trees go on growing as in
    /// the last hour. It counts only room that an extent of any growing tree could take.
    pub(crate) fn hours_of_room(self) -> Option<u32> {
        let sizes = self.chain.sizes(self.chain.tip());
        let rates = self.heartbeats.leaves_an_hour(&sizes)?;
        let trees = || (0..).map(TreeId).zip(sizes.iter().zip(&rates));
        let growing =
            || trees().filter(|it| *it.1.1 > 0.0).map(|it| (self.extent_bytes(it.0), it.1.1));
        let largest_bytes = growing().map(|it| it.0).max()?;
        let mean_bytes =
            growing().map(|it| it.0 as f64 * it.1).sum::<f64>() / rates.iter().sum::<f64>();

        let stays = |id| !self.map.holders[&id].is_retiring && !self.has_failed(id);
        let (mut loads, mut placed) = (BTreeMap::<_, (u32, u64)>::new(), 0.0);
        for (extent, it) in self.map.all_holdings().filter(|it| it.1.copy.is_some()) {
            let (count, bytes) = loads.entry(it.holder).or_default();
            (*count, *bytes) = (*count + 1, *bytes + self.extent_bytes(extent.tree));
            placed += f64::from(u8::from(stays(it.holder)));
        }
        let room_in_extents = |id| {
            let capacity = self.heartbeats.last(id)?.holder.as_ref()?.capacity;
            let (count, bytes) = loads.get(&id).copied().unwrap_or_default();
            let free_bytes = capacity.percent(Capacity::PACKED_PERCENT).saturating_sub(bytes);
            let on_disk = (free_bytes / largest_bytes * largest_bytes) as f64 / mean_bytes;
            Some(on_disk.min(capacity.extents.saturating_sub(count).into()))
        };
        let staying = self.map.holders.keys().copied().filter(|&id| stays(id));
        let rooms = Vec::from_iter(staying.filter_map(room_in_extents));

        let (copies, wanted) = (f64::from(self.map.settings.copies), self.wanted_extents());
        let homeless = (wanted.len() as f64 * copies - placed).max(0.0);
        let (leaves, counts) = (self.map.level.leaves() as f64, |tree| {
            wanted.iter().filter(|it| it.tree == tree).count()
        });
        let counts = Vec::from_iter(trees().map(|it| counts(it.0) as f64));
        let lasts = |hours: u32| {
            let more = |(tree, (&size, rate)): (TreeId, (&u64, &f64))| {
                let extents = ((size as f64 + rate * f64::from(hours)) / leaves + 0.5).ceil();
                (extents - counts[tree.at()]).max(0.0)
            };
            let new: f64 = trees().map(more).sum();
            // However large a holder is, it keeps one copy of each.
            rooms.iter().map(|room| room.min(new + homeless)).sum::<f64>()
                >= new * copies + homeless
        };
        let bits = (0..=MOST_HOURS.ilog2()).rev().map(|bit| 1 << bit);
        Some(
            bits.fold(0, |hours, bit| if lasts(hours + bit) { hours + bit } else { hours })
                .min(MOST_HOURS),
        )
    }
}
