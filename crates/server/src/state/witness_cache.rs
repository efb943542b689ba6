//! The witnesses that were made lately, or are being made, so that each is made once for all who ask.
//!
//! Each counts against the client that asked first. They only save time, so they go as soon as any
//! claim waits for memory.

use crate::admission::Admission;
use forkwood_store::Making;
use forkwood_trees::{KeysDigest, WitnessRequest};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Two slots, as for a publication.
const LIFE: Duration = Duration::from_secs(12);
const MAX_KEPT: usize = 64;
/// They take at most this part of what may last.
const SHARE_OF_MEMORY: u64 = 16;

pub(crate) type Name = WitnessRequest<KeysDigest>;

/// Oldest first.
#[derive(Default)]
pub(crate) struct WitnessCache(Mutex<VecDeque<(Name, Making, Instant)>>);

impl WitnessCache {
    /// One that has not failed.
    pub fn find(&self, name: &Name) -> Option<Making> {
        find_in(&self.0.lock(), name)
    }

    pub fn find_or_start(&self, name: Name, start: impl FnOnce() -> Making) -> Making {
        let mut kept = self.0.lock();
        find_in(&kept, &name).unwrap_or_else(|| {
            let making = start();
            if kept.len() == MAX_KEPT {
                kept.pop_front();
            }
            kept.push_back((name, making.clone(), Instant::now()));
            making
        })
    }

    pub fn sweep(&self, admission: &Admission) {
        let budget_bytes = admission.sizes().lasting_bytes / SHARE_OF_MEMORY;
        let mut room_bytes = if admission.waiters() > 0 { 0 } else { budget_bytes };
        let mut kept = self.0.lock();
        for at in (0..kept.len()).rev() {
            let (_, making, since) = &kept[at];
            let left_bytes = match making.finished() {
                None => Some(room_bytes),
                Some(made) => made.ok().and_then(|it| room_bytes.checked_sub(it.len() as u64)),
            };
            match left_bytes.filter(|_| since.elapsed() < LIFE) {
                Some(left_bytes) => room_bytes = left_bytes,
                None => drop(kept.remove(at)),
            }
        }
    }
}

fn find_in(kept: &VecDeque<(Name, Making, Instant)>, name: &Name) -> Option<Making> {
    let (_, making, _) = kept.iter().rfind(|(other, ..)| other == name)?;
    making.finished().is_none_or(|made| made.is_ok()).then(|| making.clone())
}
