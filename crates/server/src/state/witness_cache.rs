//! The witnesses that were made lately, or are being made, so that each is made once for all who ask.
//!
//! While it is here, each counts against the client that asked first. They only save time, so they
//! go as soon as any claim waits for memory.

use crate::admission::{Admission, Holder, Permit, SharedPermit};
use crate::transport::outbox::holding;
use bytes::Bytes;
use forkwood_store::{Making, Weight};
use forkwood_trees::{KeysDigest, Result, WitnessRequest};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// Two slots, as for a publication, and longer for a large one.
const LIFE: Duration = Duration::from_secs(12);
const MAX_KEPT: usize = 64;
/// They take at most this part of what may last, unless the newest alone takes more.
const SHARE_OF_MEMORY: u64 = 16;
/// Each maps its block's file of writes, and Linux gives a process 65,530 mappings by default.
const MAX_IN_PROGRESS: usize = 4096;

pub(crate) type Name = WitnessRequest<KeysDigest>;

type Keep = Box<dyn FnOnce(Vec<u8>) -> Result<Bytes> + Send>;

/// One that is made or being made, at the expense of the client that asked first.
#[derive(Clone)]
pub(crate) struct Witness {
    making: Making,
    memory: Arc<OnceLock<SharedPermit>>,
    work_bytes: u64,
}

impl Witness {
    /// `work` and `turns` are held until it is made.
    pub fn start(
        work: Permit,
        turns: impl Send + 'static,
        make: impl FnOnce(Keep) -> Making,
    ) -> Self {
        let memory = Arc::new(OnceLock::new());
        let (of_result, work_bytes) = (memory.clone(), work.bytes());
        let making = make(Box::new(move |bytes| {
            drop(turns);
            let _it_was_empty = of_result.set(work.into_shared(bytes.capacity() as u64)?);
            Ok(bytes.into())
        }));
        Self { making, memory, work_bytes }
    }

    /// Waits for the bytes, which count against `holder` for as long as any of them exist.
    pub async fn charged_to(self, holder: &Arc<Holder>) -> Result<Bytes> {
        let bytes = self.making.wait().await?;
        Ok(holding(bytes, self.memory.get().expect("it is made").join(holder)?))
    }
}

pub(crate) struct WitnessCache {
    /// Oldest first.
    kept: Mutex<VecDeque<(Name, Witness, Instant)>>,
    /// Held with a block's writes, and never while waiting for a client or for memory.
    pub turns: Arc<Semaphore>,
}

impl Default for WitnessCache {
    fn default() -> Self {
        Self { kept: Mutex::default(), turns: Arc::new(Semaphore::new(MAX_IN_PROGRESS)) }
    }
}

impl WitnessCache {
    /// One that has not failed.
    pub fn find(&self, name: &Name) -> Option<Witness> {
        find_in(&self.kept.lock(), name)
    }

    pub fn find_or_start(&self, name: Name, start: impl FnOnce() -> Witness) -> Witness {
        let mut kept = self.kept.lock();
        find_in(&kept, &name).unwrap_or_else(|| {
            let witness = start();
            if kept.len() == MAX_KEPT {
                kept.pop_front();
            }
            kept.push_back((name, witness.clone(), Instant::now()));
            witness
        })
    }

    pub fn sweep(&self, admission: &Admission) {
        let budget_bytes = admission.sizes().lasting_bytes / SHARE_OF_MEMORY;
        let is_wanted = admission.waiters() > 0;
        let mut kept = self.kept.lock();
        let newest = kept.iter().rev().find_map(|(_, it, _)| it.making.finished()?.ok());
        let newest_bytes = newest.map_or(0, |it| it.len() as u64);
        let mut room_bytes = if is_wanted { 0 } else { budget_bytes.max(newest_bytes) };
        for at in (0..kept.len()).rev() {
            let (_, witness, since) = &kept[at];
            let left_bytes = match witness.making.finished() {
                None => Some(room_bytes),
                Some(made) => made.ok().and_then(|it| room_bytes.checked_sub(it.len() as u64)),
            };
            // Its work takes about four times the memory of its block.
            let life = Weight::of(witness.work_bytes / 4).stretch(LIFE);
            match left_bytes.filter(|_| since.elapsed() < life) {
                Some(left_bytes) => room_bytes = left_bytes,
                None => drop(kept.remove(at)),
            }
        }
    }
}

fn find_in(kept: &VecDeque<(Name, Witness, Instant)>, name: &Name) -> Option<Witness> {
    let (_, witness, _) = kept.iter().rfind(|(other, ..)| other == name)?;
    witness.making.finished().is_none_or(|made| made.is_ok()).then(|| witness.clone())
}
