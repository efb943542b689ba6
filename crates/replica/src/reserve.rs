//! Keeps some disk back, so that a cluster whose disks fill can still be read and repaired.
//!
//! Elections, `admin history` and the folds that free space all need to write. So when room runs
//! short a server gives up its reserve, and the leader takes no more blocks until a majority of
//! the voters has a reserve again.

use crate::node::{Node, blocking};
use std::{
    fs::File,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// Room is kept for this many layers: for the blocks that are in the log already, and for folding
/// one.
const RESERVED_LAYERS: u64 = 4;
const LEAST_BYTES: u64 = 4 << 20;
const MOST_BYTES: u64 = 256 << 20;

pub async fn run(node: Arc<Node>) {
    let mut held = None;
    loop {
        let checking = node.clone();
        let Ok(kept) = blocking(move || adjust(&checking, held)).await else { return };
        held = kept;
        tokio::time::sleep(CHECK_EVERY).await;
    }
}

fn adjust(node: &Node, held: Option<(File, u64)>) -> Option<(File, u64)> {
    let (disk, dir) = (&node.config.store.disk, &node.config.data_dir);
    let Ok(free_bytes) = disk.free_bytes(dir) else { return held };
    let stats = node.applier.store().map(|store| store.stats());
    let layer_bytes = stats.map_or(0, |stats| stats.layer_bytes / stats.layers.max(1));
    let wanted = (RESERVED_LAYERS * layer_bytes).next_power_of_two().clamp(LEAST_BYTES, MOST_BYTES);
    let was_short = node.is_short_of_disk.load(Ordering::SeqCst);
    // Giving up the reserve frees as much again, which must not end the shortage.
    let is_short = free_bytes < if was_short { 3 * wanted } else { wanted };
    node.is_short_of_disk.store(is_short, Ordering::SeqCst);
    match (was_short, is_short) {
        (false, true) => tracing::warn!(free_bytes, "the disk is nearly full"),
        (true, false) => tracing::info!(free_bytes, "the disk has room again"),
        _ => {}
    }
    match held {
        _ if is_short => None,
        Some((file, bytes)) if bytes >= wanted || free_bytes < 2 * wanted => Some((file, bytes)),
        // A file system that cannot set room aside still gets the early refusals.
        _ => disk.reserve(dir, wanted).ok().map(|file| (file, wanted)),
    }
}
