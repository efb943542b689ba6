//! Keeps chosen mappings in memory, within a budget, so that pages read once cannot push them out.
#![allow(unsafe_code)]

use parking_lot::Mutex;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};

/// The bytes that may still be locked. Clones share them.
#[derive(Clone, Debug, Default)]
pub(crate) struct ResidentBudget(Arc<AtomicU64>);

impl ResidentBudget {
    pub fn new(bytes: u64) -> Self {
        Self(Arc::new(bytes.into()))
    }

    pub fn left_bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

/// How much of one mapping is locked. Dropping it gives that back to the budget.
#[derive(Debug, Default)]
pub(crate) struct Locked(Mutex<(usize, ResidentBudget)>);

impl Locked {
    pub fn bytes(&self) -> usize {
        self.0.lock().0
    }

    /// Locks as much more of `mapped` as the budget allows. Each page stays from its first use on.
    pub fn extend(&self, mapped: &[u8], budget: &ResidentBudget) {
        let (bytes, charged_to) = &mut *self.0.lock();
        let wanted = mapped.len().saturating_sub(*bytes) as u64;
        let left = budget.0.fetch_update(Relaxed, Relaxed, |left| Some(left - wanted.min(left)));
        let granted = wanted.min(left.expect("the update always succeeds"));
        if granted == 0 {
            return;
        }
        match lock_on_fault(&mapped[..*bytes + granted as usize]) {
            Ok(()) => {
                *bytes += granted as usize;
                *charged_to = budget.clone();
            }
            Err(error) => {
                budget.0.fetch_add(granted, Relaxed);
                static TOLD: Once = Once::new();
                TOLD.call_once(|| {
                    tracing::info!(
                        %error,
                        "the key index cannot be locked in memory, which slows a state that is \
                         larger than memory; raise `ulimit -l`"
                    );
                });
            }
        }
    }

    /// Locks `pieces` if the budget has room for all, unless something is locked already.
    /// Returns whether it did.
    pub fn lock_pieces(&self, pieces: &[&[u8]], budget: &ResidentBudget, spare_bytes: u64) -> bool {
        let (bytes, charged_to) = &mut *self.0.lock();
        let wanted: usize = pieces.iter().map(|piece| piece.len()).sum();
        let take = |left: u64| left.checked_sub(wanted as u64).filter(|&left| left >= spare_bytes);
        if *bytes > 0 || budget.0.fetch_update(Relaxed, Relaxed, take).is_err() {
            return false;
        }
        // After a refusal some pieces may be locked, so all stay charged.
        (*bytes, *charged_to) = (wanted, budget.clone());
        pieces.iter().all(|piece| lock_on_fault(piece).is_ok())
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        let (bytes, budget) = self.0.get_mut();
        budget.0.fetch_add(*bytes as u64, Relaxed);
    }
}

#[cfg(target_os = "linux")]
fn lock_on_fault(mapped: &[u8]) -> io::Result<()> {
    // SAFETY: locking changes no memory, and unmapping the range undoes it.
    match unsafe { libc::mlock2(mapped.as_ptr().cast(), mapped.len(), libc::MLOCK_ONFAULT) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(not(target_os = "linux"))]
fn lock_on_fault(_: &[u8]) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
