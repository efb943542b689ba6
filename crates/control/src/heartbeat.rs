//! What each server tells the leader once a second, and the leader's table of it.

use crate::growth::Growth;
use crate::map::{Site, Version};
use crate::migration::{Migration, Share};
use crate::pile::Load;
use forkwood_trees::{BlockNumber, ExtentId, ExtentLevel, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// One server's report on each role that it has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// If it keeps the window.
    pub fork_server: Option<ForkServerReport>,
    /// If it keeps extents.
    pub holder: Option<HolderReport>,
}

/// What a fork server needs of the floor. Both blocks are final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkServerReport {
    /// The newest block from which its window and all its pins descend.
    pub pinned: BlockNumber,
    /// The newest final block that it has on disk. It may need others' layers after that.
    pub synced: BlockNumber,
    /// The map on its disk has every holding as of this version.
    pub routed: Version,
    /// Whether it still has a base of its own, or parts of one, from which holders can fetch.
    pub has_base: bool,
    /// Whether it has folded layers away that the floor keeps, as an archive does.
    pub lacks_layers: bool,
    /// Which parts those are, if it lacks others.
    pub share: Option<Share>,
    /// From its config.
    pub migration: Option<Migration>,
    /// Its budget for pins, by which it also refuses blocks.
    pub budget: Load,
}

/// What a holder has, and has room for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderReport {
    /// Where it is.
    pub site: Site,
    /// Of the newest orders that it has taken. This is on its disk, and it obeys no older ones.
    pub version: Version,
    /// The most that it could keep.
    pub capacity: Capacity,
    /// The longest time for which its folding, a release or its present fetch has made no progress.
    pub stalled_ms: u64,
    /// Whether the operator has been told that it can be stopped for a while.
    pub is_draining: bool,
    /// Each extent that takes room on its disk.
    pub extents: BTreeMap<ExtentId, Have>,
}

impl HolderReport {
    /// A fold shows its progress only at its end, and a fetch may wait for it. No sound one stands
    /// still for this long.
    pub const LONGEST_STEP_MS: u64 = 60_000;
}

/// The size of a holder's machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    /// What is free, plus what its extents take, unless they are [`Have::Foreign`].
    pub disk_bytes: u64,
    /// How many extents' key indexes fit in its memory.
    pub extents: u32,
}

impl Capacity {
    /// How full a disk is packed. The rest is for slices, for fetching a damaged extent again
    /// beside itself, and for the time that an operator needs to add machines.
    pub(crate) const PACKED_PERCENT: u64 = 75;

    /// The memory that an extent is given. A key index takes 12.5 bytes a leaf, and its filters 1.2.
    pub fn memory_per_extent(level: ExtentLevel) -> u64 {
        level.leaves() * 137 / 10
    }

    /// The quarters of a holder's memory that are for its extents.
    pub fn memory_quarters(only_holds: bool) -> u64 {
        if only_holds { 3 } else { 2 }
    }

    /// The disk on which extents of this size fit.
    pub fn disk_for(extent_bytes: u64) -> u64 {
        extent_bytes / Self::PACKED_PERCENT * 100
    }

    pub(crate) fn percent(self, percent: u64) -> u64 {
        self.disk_bytes / 100 * percent
    }
}

/// The state of an extent on a holder's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Have {
    /// It is proved against the chain, synced and indexed.
    Whole {
        /// The block whose state it has.
        folded: BlockNumber,
    },
    /// It is being fetched. The holder keeps its slices meanwhile, so a fetch may take any time.
    Partial {
        /// The newest block whose slice it has.
        pulled: BlockNumber,
    },
    /// It is damaged or half deleted.
    Unusable,
    /// It is not known to be of this chain, as after a restore. It may be the only trace of later
    /// blocks, so it is neither deleted nor replaced.
    Foreign,
}

impl Have {
    /// Whether a fork server with the layers after `drop_to` can read through it.
    pub fn is_usable(self, drop_to: BlockNumber) -> bool {
        matches!(self, Self::Whole { folded } if folded >= drop_to)
    }

    /// The block after which it needs every slice.
    pub fn reached(self) -> Option<BlockNumber> {
        match self {
            Self::Whole { folded: block } | Self::Partial { pulled: block } => Some(block),
            Self::Unusable | Self::Foreign => None,
        }
    }
}

/// Each server's last heartbeat.
///
/// Its time passes only while a leader listens, so that neither a pause of the leader nor an
/// election counts as the others' silence. Voters keep a copy of the leader's, and the next leader
/// goes on from that. So a holder is found dead however often the leader changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heartbeats {
    now_ms: u64,
    led_since_ms: u64,
    last: BTreeMap<ServerId, (u64, Heartbeat)>,
    /// When each server last reported as a holder. One with both roles may give that one up.
    held_ms: BTreeMap<ServerId, u64>,
    growth: Growth,
}

impl Heartbeats {
    /// A server that has been silent for this long no longer *answers*.
    pub(crate) const ANSWER_MS: u64 = 5_000;

    /// Call it when this server begins to lead.
    pub fn take_over(&mut self) {
        self.led_since_ms = self.now_ms;
    }

    /// Call it once a period with the period's length, however late the call is.
    pub fn tick(&mut self, period_ms: u64) {
        self.now_ms += period_ms;
    }

    /// Call it after each tick with the trees' sizes at the tip.
    pub fn note_sizes(&mut self, sizes: Vec<u64>) {
        self.growth.note(self.now_ms, sizes);
    }

    pub(crate) fn leaves_an_hour(&self, sizes: &[u64]) -> Option<Vec<f64>> {
        self.growth.leaves_an_hour(self.now_ms, sizes)
    }

    /// Takes a heartbeat that has just come.
    pub fn hear(&mut self, server: ServerId, heartbeat: Heartbeat) {
        self.held_ms.extend(heartbeat.holder.is_some().then_some((server, self.now_ms)));
        self.last.insert(server, (self.now_ms, heartbeat));
    }

    /// How long leaders have listened at all.
    pub(crate) fn listened_ms(&self) -> u64 {
        self.now_ms
    }

    /// How long leaders have listened in vain for this server.
    pub fn silent_ms(&self, server: ServerId) -> u64 {
        self.now_ms - self.last.get(&server).map_or(0, |(at_ms, _)| *at_ms)
    }

    /// [`Heartbeats::silent_ms`] of a server as a holder.
    pub(crate) fn holder_silent_ms(&self, server: ServerId) -> u64 {
        self.now_ms - self.held_ms.get(&server).unwrap_or(&0)
    }

    /// The last heartbeat of a server, if it answers.
    pub fn fresh(&self, server: ServerId) -> Option<&Heartbeat> {
        let (at_ms, heartbeat) = self.last.get(&server)?;
        (self.now_ms - at_ms < Self::ANSWER_MS).then_some(heartbeat)
    }

    /// Whether the live servers have had time to find this leader. By then, nothing that an earlier
    /// one heard is fresh.
    pub fn is_complete(&self) -> bool {
        self.now_ms - self.led_since_ms >= Self::ANSWER_MS
    }

    /// [`Heartbeats::silent_ms`], as far as this leader can vouch for it. Its copy of the table may
    /// lack the last heartbeats of a server that has yet to find it.
    pub fn surely_silent_ms(&self, server: ServerId) -> u64 {
        let led_ms = self.now_ms - self.led_since_ms;
        self.silent_ms(server).min(if self.is_complete() { u64::MAX } else { led_ms })
    }

    /// Which of these servers do not answer, as far as this leader can tell yet.
    pub fn silence(&self, servers: impl Iterator<Item = ServerId>) -> Silence {
        let led_ms = self.now_ms - self.led_since_ms;
        match self.is_complete() {
            true => Silence::Of(servers.filter(|&id| self.fresh(id).is_none()).collect()),
            false => {
                Silence::AsBeforeExcept(servers.filter(|&id| self.silent_ms(id) < led_ms).collect())
            }
        }
    }

    pub(crate) fn last(&self, server: ServerId) -> Option<&Heartbeat> {
        self.last.get(&server).map(|(_, heartbeat)| heartbeat)
    }

    pub(crate) fn fresh_holders(&self) -> impl Iterator<Item = (ServerId, &HolderReport)> {
        self.last.keys().filter_map(|&id| Some((id, self.fresh(id)?.holder.as_ref()?)))
    }
}

/// A leader's word on which servers are silent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Silence {
    /// These, and no others.
    Of(BTreeSet<ServerId>),
    /// A new leader knows only whom it has heard itself.
    AsBeforeExcept(BTreeSet<ServerId>),
}

impl Default for Silence {
    fn default() -> Self {
        Self::AsBeforeExcept(BTreeSet::new())
    }
}

impl Silence {
    /// The silent servers, for one that was last told of `before`.
    pub fn after(&self, before: &BTreeSet<ServerId>) -> BTreeSet<ServerId> {
        match self {
            Self::Of(silent) => silent.clone(),
            Self::AsBeforeExcept(heard) => before - heard,
        }
    }

    /// Those that this leader vouches for.
    pub fn certain(&self) -> BTreeSet<ServerId> {
        self.after(&BTreeSet::new())
    }
}

#[test]
fn a_silent_server_stays_so_until_a_new_leader_has_heard_it() {
    let all @ [dead, back, late] = [1, 2, 3].map(ServerId);
    let (mut heartbeats, before) = (Heartbeats::default(), BTreeSet::from([dead, back]));
    let silent = |heartbeats: &Heartbeats| heartbeats.silence(all.into_iter()).after(&before);
    // Its copy of the table is from before they fell silent.
    all.into_iter().for_each(|id| heartbeats.hear(id, Heartbeat::default()));
    heartbeats.take_over();
    assert_eq!(silent(&heartbeats), before);
    heartbeats.tick(1000);
    heartbeats.hear(back, Heartbeat::default());
    assert_eq!(silent(&heartbeats), [dead].into());
    heartbeats.tick(4000);
    assert_eq!(silent(&heartbeats), [dead, late].into());
}

#[test]
fn a_new_leader_counts_the_silence_before_it_only_once_the_live_have_had_time_to_find_it() {
    let mut heartbeats = Heartbeats::default();
    heartbeats.tick(100_000);
    heartbeats.take_over();
    heartbeats.tick(1000);
    assert_eq!(heartbeats.surely_silent_ms(ServerId(1)), 1000);
    heartbeats.tick(4000);
    assert_eq!(heartbeats.surely_silent_ms(ServerId(1)), 105_000);
}
