//! Keeps chosen mappings in memory, within a budget, so that pages read once cannot push them out.
#![allow(unsafe_code)]

use parking_lot::Mutex;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};

/// What all of a disk's mappings may lock.
#[derive(Debug, Default)]
pub(crate) struct ResidentBudget {
    pub limit_bytes: AtomicU64,
    /// It is above the limit from the moment that this is lowered until the mappings follow.
    pub used_bytes: AtomicU64,
}

impl ResidentBudget {
    /// Takes as much as `choose` wants of what is left.
    fn take(&self, choose: impl Fn(u64) -> u64) -> u64 {
        let limit_bytes = self.limit_bytes.load(Relaxed);
        let taken = |used: u64| choose(limit_bytes.saturating_sub(used));
        let before = self.used_bytes.fetch_update(Relaxed, Relaxed, |it| Some(it + taken(it)));
        taken(before.expect("the update always succeeds"))
    }

    fn give_back(&self, bytes: u64) {
        self.used_bytes.fetch_sub(bytes, Relaxed);
    }
}

/// How much of one mapping is locked. Dropping it gives that back to the budget.
#[derive(Debug, Default)]
pub(crate) struct Locked(Mutex<Charge>);

#[derive(Debug, Default)]
struct Charge {
    bytes: usize,
    /// With the limit that the budget had at the time.
    to: Option<(Arc<ResidentBudget>, u64)>,
}

impl Locked {
    pub fn bytes(&self) -> usize {
        self.0.lock().bytes
    }

    /// Locks less or more of `mapped`, if the limit has changed since [`Self::extend`].
    pub fn follow_limit(&self, mapped: &[u8]) {
        let mut charge = self.0.lock();
        let Some((budget, limit_before)) = charge.to.clone() else { return };
        let limit_bytes = budget.limit_bytes.load(Relaxed);
        if limit_bytes == limit_before {
            return;
        }
        let excess_bytes = budget.used_bytes.load(Relaxed).saturating_sub(limit_bytes);
        let kept = charge.bytes.saturating_sub(excess_bytes as usize);
        if kept < charge.bytes {
            unlock(&mapped[kept.min(mapped.len())..]);
            budget.give_back((std::mem::replace(&mut charge.bytes, kept) - kept) as u64);
        }
        drop(charge);
        self.extend(mapped, &budget);
    }

    /// Locks as much more of `mapped` as the budget allows. Each page stays from its first use on.
    pub fn extend(&self, mapped: &[u8], budget: &Arc<ResidentBudget>) {
        let Charge { bytes, to } = &mut *self.0.lock();
        let (limit_bytes, used_bytes) =
            (budget.limit_bytes.load(Relaxed), budget.used_bytes.load(Relaxed));
        // Otherwise it may have yet to follow a lower limit.
        if used_bytes <= limit_bytes || *bytes == 0 {
            *to = Some((budget.clone(), limit_bytes));
        }
        let granted = budget.take(|left| left.min(mapped.len().saturating_sub(*bytes) as u64));
        if granted == 0 {
            return;
        }
        match lock_on_fault(&mapped[..*bytes + granted as usize]) {
            Ok(()) => *bytes += granted as usize,
            Err(error) => {
                budget.give_back(granted);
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
    pub fn lock_pieces(
        &self,
        pieces: &[&[u8]],
        budget: &Arc<ResidentBudget>,
        spare_bytes: u64,
    ) -> bool {
        let Charge { bytes, to } = &mut *self.0.lock();
        let wanted: u64 = pieces.iter().map(|piece| piece.len() as u64).sum();
        let all_or_none = |left: u64| if left >= wanted + spare_bytes { wanted } else { 0 };
        if *bytes > 0 || budget.take(all_or_none) < wanted {
            return false;
        }
        // After a refusal some pieces may be locked, so all stay charged.
        (*bytes, *to) = (wanted as usize, Some((budget.clone(), budget.limit_bytes.load(Relaxed))));
        pieces.iter().all(|piece| lock_on_fault(piece).is_ok())
    }
}

impl Drop for Locked {
    fn drop(&mut self) {
        let Charge { bytes, to } = self.0.get_mut();
        to.iter().for_each(|(budget, _)| budget.give_back(*bytes as u64));
    }
}

fn unlock(mapped: &[u8]) {
    // SAFETY: unlocking changes no memory. If it fails, the pages only stay for longer.
    unsafe { libc::munlock(mapped.as_ptr().cast(), mapped.len()) };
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
