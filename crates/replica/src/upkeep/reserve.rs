//! Measures the room on each of a server's volumes, and keeps some back, so that a cluster whose
//! disks fill can still be read and repaired.
//!
//! Elections, `admin history` and the folds that free space all need to write. They get their room
//! from the reserve, which the leader does not count as room for blocks.
//!
//! A logged block must be applied even if another program takes the room. So before the leader logs
//! more than the reserve would hold, it has the voters keep back more for a while.

use crate::{
    durable::watched,
    state::{
        node::{Node, blocking},
        room::Room,
    },
};
use forkwood_disk::{Disk, Reserve, Volume};
use forkwood_store::{Inspected, LAYERS, RAFT};
use std::{
    collections::HashMap,
    io::{
        self,
        ErrorKind::{QuotaExceeded, StorageFull},
    },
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
/// Each layer is a file, and no reserve holds inodes. These are for the blocks that are in the log
/// already, and for folding them.
const LEAST_FREE_FILES: u64 = 64;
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
    /// How much of what was last asked for is set aside.
    reserved_for: u64,
    /// The file system has refused the rest, though it reports that room, as under a quota.
    is_denied: bool,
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
            watched.keep_extra(disk, &dir, wanted, [promised, kept]);
            watched
        });
    }

    let for_blocks = |it: &Watched| it.for_blocks(wanted);
    let spare_under = |dir: &Path| {
        let watched = disk.volume(dir).ok().and_then(|volume| volumes.get(&volume));
        watched.map_or(0, for_blocks).saturating_sub(wanted)
    };
    let room = Room {
        for_blocks: volumes.values().map(for_blocks).min().unwrap_or(0),
        for_log: spare_under(&log_dir),
        reserved_for: volumes.values().map(|it| it.reserved_for).min().unwrap_or(0),
        applied,
    };
    *node.room.lock() = Some(room);
    if let Ok(store) = node.applier.store() {
        // As with the log, a peer gets at most half of the room that there would be without it.
        store.limit_to_spare_room(spare_under(&data_dir.join(LAYERS)));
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
        let held = self.held_bytes();
        let free_bytes = disk.free_bytes(dir).map_or(self.free_bytes, |it| it.saturating_add(held));
        let free_files = disk.free_files(dir).ok().flatten();
        let is_short = free_bytes < if self.is_short { 3 * wanted } else { 2 * wanted }
            || free_files.is_some_and(|free| free < LEAST_FREE_FILES);
        match (self.is_short, is_short) {
            (false, true) => {
                tracing::warn!(free_bytes, free_files, ?dir, "the disk is nearly full")
            }
            (true, false) => tracing::info!(free_bytes, ?dir, "the disk has room again"),
            _ => {}
        }
        (self.free_bytes, self.is_short) = (free_bytes, is_short);
        // Some is left for the files that are written by other means, such as the server's own log.
        let _keep_extra_tries_again =
            grow(&mut self.reserve, disk, dir, wanted.min(free_bytes / 2));
    }

    /// Beside a reserve of `wanted`, keeps what makes `promised` in all if blocks may take that much,
    /// and what makes `kept` as far as half of the free room goes.
    fn keep_extra(&mut self, disk: &Disk, dir: &Path, wanted: u64, [promised, kept]: [u64; 2]) {
        let (asked, usual) = (wanted.max(promised), bytes_in(&self.reserve));
        let to_keep = kept.max(asked).saturating_sub(usual);
        self.extra.iter().for_each(|extra| extra.shrink_to(to_keep));
        if !self.is_short {
            let half = self.free_bytes.saturating_sub(usual) / 2;
            let _less_may_do = grow(&mut self.extra, disk, dir, to_keep.min(half));
        }
        let has_room = !self.is_short && asked <= self.free_bytes - wanted;
        let needed = if has_room { asked.saturating_sub(usual) } else { 0 };
        let refusal = grow(&mut self.extra, disk, dir, needed).err().map(|error| error.kind());
        self.is_denied = matches!(refusal, Some(StorageFull | QuotaExceeded));
        // A file system that cannot set room aside at all still gets the early refusals.
        let is_unable = refusal.is_some() && !self.is_denied;
        self.reserved_for = if is_unable { asked } else { asked.min(self.held_bytes()) };
    }

    fn held_bytes(&self) -> u64 {
        bytes_in(&self.reserve) + bytes_in(&self.extra)
    }

    fn for_blocks(&self, wanted: u64) -> u64 {
        match () {
            () if self.is_short => 0,
            () if self.is_denied => self.reserved_for,
            () => self.free_bytes - wanted,
        }
    }
}

fn bytes_in(reserve: &Option<Arc<Reserve>>) -> u64 {
    reserve.as_ref().map_or(0, |reserve| reserve.bytes())
}

fn grow(reserve: &mut Option<Arc<Reserve>>, disk: &Disk, dir: &Path, to: u64) -> io::Result<()> {
    match reserve {
        Some(reserve) => reserve.grow_to(to),
        None if to == 0 => Ok(()),
        None => reserve.insert(disk.reserve(dir)?).grow_to(to),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// A volume that reports `free_bytes`, once the leader has asked for `promised`.
    fn asked_for(promised: u64, free_bytes: u64) -> Watched {
        let dir = tempfile::tempdir().unwrap();
        let simulator = forkwood_disk::Simulator::new(dir.path()).unwrap();
        simulator.set_capacity(simulator.used_bytes() + free_bytes);
        let (disk, mut watched) = (simulator.disk(), Watched::default());
        watched.adjust(&disk, dir.path(), LEAST_BYTES);
        watched.keep_extra(&disk, dir.path(), LEAST_BYTES, [promised; 2]);
        watched
    }

    #[test]
    fn all_is_reserved_for_a_block_that_has_room() {
        let watched = asked_for(20 * MIB, 24 * MIB);
        assert_eq!(watched.for_blocks(LEAST_BYTES), 20 * MIB);
        assert_eq!([watched.held_bytes(), watched.reserved_for], [20 * MIB; 2]);
    }

    #[test]
    fn a_volume_with_few_inodes_left_has_no_room_for_blocks() {
        let dir = tempfile::tempdir().unwrap();
        let simulator = forkwood_disk::Simulator::new(dir.path()).unwrap();
        simulator.set_capacity(100 * MIB);
        let mut watched = Watched::default();
        for (free_files, has_room) in [(1000, true), (10, false), (1000, true)] {
            simulator.set_free_files(free_files);
            watched.adjust(&simulator.disk(), dir.path(), LEAST_BYTES);
            assert_eq!(watched.for_blocks(LEAST_BYTES) > 0, has_room, "{free_files} files");
        }
    }

    #[test]
    fn no_more_is_reported_than_is_reserved() {
        let watched = asked_for(21 * MIB, 24 * MIB);
        assert_eq!([watched.held_bytes(), watched.reserved_for], [14 * MIB; 2]);
    }
}
