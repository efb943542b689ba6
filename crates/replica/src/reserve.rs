//! Measures the room on each of a server's volumes, and keeps some back, so that a cluster whose
//! disks fill can still be read and repaired.
//!
//! Elections, `admin history` and the folds that free space all need to write. They get their room
//! from the reserve, which the leader does not count as room for blocks.
//!
//! A logged block must be applied even if another program takes the room. So before the leader logs
//! more than the reserve would hold, it has the voters keep back more for a while.

use crate::{
    node::{Node, blocking},
    room::Room,
    watched,
};
use forkwood_disk::{Disk, Reserve, Volume};
use forkwood_store::{Inspected, LAYERS, RAFT};
use std::{
    collections::HashMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// Room is kept for this many layers: for the blocks that are in the log already, and for folding
/// one.
const RESERVED_LAYERS: u64 = 4;
const LEAST_BYTES: u64 = 4 << 20;
const MOST_BYTES: u64 = 256 << 20;
/// The leader may log blocks for this long on room that it has asked for.
const PROMISED_FOR: Duration = Duration::from_secs(5);
/// They are applied by this time, and the room is given back.
const KEPT_FOR: Duration = Duration::from_secs(30);

/// What the leader has lately asked to have reserved, and when.
#[derive(Default)]
struct Asked(Vec<(Instant, u64)>);

#[derive(Default)]
struct Watched {
    reserve: Option<Arc<Reserve>>,
    /// What the leader has asked for beyond that.
    extra: Option<Arc<Reserve>>,
    is_short: bool,
    /// With the reserve.
    free_bytes: u64,
}

type Volumes = HashMap<Volume, Watched>;

pub async fn run(node: Arc<Node>) {
    let (mut volumes, mut asked) = (Volumes::new(), Asked::default());
    loop {
        asked.note(node.to_reserve.send_replace(0));
        let (checking, [promised, kept]) =
            (node.clone(), [PROMISED_FOR, KEPT_FOR].map(|age| asked.most_within(age)));
        let measured = blocking(move || measure(&checking, volumes, promised, kept));
        let Ok(found) = measured.await else { return };
        volumes = found;
        let reserved_for = node.room.lock().map_or(0, |room| room.reserved_for);
        let is_too_little = watched::until(&node.to_reserve, |bytes| *bytes > reserved_for);
        let _usually_late = tokio::time::timeout(CHECK_EVERY, is_too_little).await;
    }
}

fn measure(node: &Node, mut before: Volumes, promised: u64, kept: u64) -> Volumes {
    let (options, data_dir) = (&node.config.store, &node.config.data_dir);
    let (disk, applied) = (&options.disk, node.applier.applied());
    let stats = node.applier.store().map(|store| store.stats());
    let layer_bytes = stats.map_or(0, |stats| stats.layer_bytes / stats.layers.max(1));
    let wanted = (RESERVED_LAYERS * layer_bytes).next_power_of_two().clamp(LEAST_BYTES, MOST_BYTES);

    let log_dir = data_dir.join(RAFT);
    let dirs = Inspected::volumes(data_dir, options.archive).into_iter().chain([log_dir.clone()]);
    // A directory that is not there yet will be on the data directory's volume.
    let on_volume = |dir: PathBuf| Some((disk.volume(&dir).ok()?, dir));
    let mut volumes = Volumes::new();
    for (volume, dir) in dirs.filter_map(on_volume) {
        volumes.entry(volume).or_insert_with(|| {
            let mut watched = before.remove(&volume).unwrap_or_default();
            watched.adjust(disk, &dir, wanted);
            watched.keep_extra(disk, &dir, kept.saturating_sub(wanted));
            watched
        });
    }

    let for_blocks = |it: &Watched| if it.is_short { 0 } else { it.free_bytes - wanted };
    let spare_under = |dir: &Path| {
        let watched = disk.volume(dir).ok().and_then(|volume| volumes.get(&volume));
        watched.map_or(0, for_blocks).saturating_sub(wanted)
    };
    let room = Room {
        for_blocks: volumes.values().map(for_blocks).min().unwrap_or(0),
        for_log: spare_under(&log_dir),
        reserved_for: wanted.max(promised),
        applied,
    };
    *node.room.lock() = Some(room);
    if let Ok(store) = node.applier.store() {
        // As with the log, a peer gets at most half of the room that there would be without it.
        store.limit_lending(spare_under(&data_dir.join(LAYERS)));
    }
    volumes
}

impl Asked {
    fn note(&mut self, bytes: u64) {
        self.0.retain(|(at, _)| at.elapsed() < KEPT_FOR);
        self.0.push((Instant::now(), bytes));
    }

    fn most_within(&self, age: Duration) -> u64 {
        self.0.iter().filter(|(at, _)| at.elapsed() < age).map(|it| it.1).max().unwrap_or(0)
    }
}

impl Watched {
    fn adjust(&mut self, disk: &Disk, dir: &Path, wanted: u64) {
        let held = bytes_in(&self.reserve) + bytes_in(&self.extra);
        let free_bytes = disk.free_bytes(dir).map_or(self.free_bytes, |it| it.saturating_add(held));
        let is_short = free_bytes < if self.is_short { 3 * wanted } else { 2 * wanted };
        match (self.is_short, is_short) {
            (false, true) => tracing::warn!(free_bytes, ?dir, "the disk is nearly full"),
            (true, false) => tracing::info!(free_bytes, ?dir, "the disk has room again"),
            _ => {}
        }
        (self.free_bytes, self.is_short) = (free_bytes, is_short);
        // Some is left for the files that are written by other means, such as the server's own log.
        grow(&mut self.reserve, disk, dir, wanted.min(free_bytes / 2));
    }

    fn keep_extra(&mut self, disk: &Disk, dir: &Path, bytes: u64) {
        self.extra.iter().for_each(|extra| extra.shrink_to(bytes));
        let unreserved = self.free_bytes.saturating_sub(bytes_in(&self.reserve));
        grow(&mut self.extra, disk, dir, bytes.min(unreserved / 2));
    }
}

fn bytes_in(reserve: &Option<Arc<Reserve>>) -> u64 {
    reserve.as_ref().map_or(0, |reserve| reserve.bytes())
}

fn grow(reserve: &mut Option<Arc<Reserve>>, disk: &Disk, dir: &Path, target: u64) {
    if target > bytes_in(reserve) {
        *reserve = reserve.take().or_else(|| disk.reserve(dir).ok());
        // A file system that cannot set room aside still gets the early refusals.
        let _ = reserve.as_ref().map(|reserve| reserve.grow_to(target));
    }
}
