//! The memory of one fork, or of one read at a block, as each of its requests goes through.

use super::{Account, Claim, Class, Holder, Permit, Seat, Use};
use forkwood_trees::{Code, Result};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::time::sleep;

/// What a place may hold of messages without asking the account: a write and a dozen reads.
pub(super) const ALLOWANCE_BYTES: u64 = 64 << 10;
/// A request that takes more than this while it arrives is an upload, which has a deadline.
const SMALL_REQUEST_BYTES: u64 = 1 << 20;
/// A client that leaves a ping unanswered for this long loses its place in line, and nothing else.
const SILENCE: Duration = Duration::from_secs(2);

pub(crate) struct Reservation {
    seat: Seat,
    allowance_left: AtomicU64,
}

/// Memory that a place has found for a message, or for the work of making one.
pub(crate) enum Reserved {
    Allowance(Allowance),
    Small(Permit),
    /// Others may be waiting for this.
    Large(Permit),
}

pub(crate) struct Allowance {
    place: Arc<Reservation>,
    bytes: u64,
}

impl Drop for Allowance {
    fn drop(&mut self) {
        self.place.allowance_left.fetch_add(self.bytes, Relaxed);
    }
}

impl Reserved {
    pub fn is_large(&self) -> bool {
        matches!(self, Self::Large(_))
    }
}

impl Reservation {
    pub fn take(account: &Arc<Account>) -> Result<Arc<Self>> {
        let seat = account.admit(Use::Fork)?;
        Ok(Arc::new(Self { seat, allowance_left: ALLOWANCE_BYTES.into() }))
    }

    pub fn holder(&self) -> &Arc<Holder> {
        self.seat.holder()
    }

    /// Memory for a request that has yet to be read.
    pub async fn reserve_request(self: &Arc<Self>, bytes: u64) -> Result<Reserved> {
        self.reserve_request_before(bytes, 0).await
    }

    /// The same, but a large one waits until there is also room for about `work_bytes`, which it
    /// leaves free. So the last that gets in can run, and uploads do not all wait for each other.
    pub async fn reserve_request_before(
        self: &Arc<Self>,
        bytes: u64,
        work_bytes: u64,
    ) -> Result<Reserved> {
        if let Some(own) = self.take_allowance(bytes) {
            return Ok(own);
        }
        self.check_size(bytes)?;
        if bytes <= SMALL_REQUEST_BYTES {
            let claim = || self.holder().reserve(Class::Small, Use::Message, bytes, 0);
            self.while_heard(claim).await.map(Reserved::Small)
        } else {
            let upload = self.holder().claim(Class::Upload, Use::Upload, bytes, 0);
            let claim = || self.holder().wait_for(Claim { later_bytes: work_bytes, ..upload });
            self.while_heard(claim).await.map(Reserved::Large)
        }
    }

    /// Memory for running a request: for its answers, for what it needs only meanwhile, and for
    /// what it may add to its fork.
    pub async fn reserve_work(
        self: &Arc<Self>,
        answers_bytes: u64,
        scratch_bytes: u64,
        growth_bytes: u64,
    ) -> Result<Reserved> {
        let bytes = answers_bytes + scratch_bytes + growth_bytes;
        if growth_bytes == 0
            && let Some(own) = self.take_allowance(bytes)
        {
            return Ok(own);
        }
        self.check_size(answers_bytes)?;
        let permit = self.while_heard(|| self.holder().reserve_work(bytes, growth_bytes)).await?;
        let is_small = bytes <= self.holder().account.sizes().small_claim_bytes();
        Ok(if is_small { Reserved::Small(permit) } else { Reserved::Large(permit) })
    }

    /// Waits for a claim, but out of line while its client is silent. Memory that it got then would
    /// only stick, and hold up those behind it for one more timeout.
    async fn while_heard<F: Future<Output = Result<Permit>>>(
        &self,
        claim: impl Fn() -> F,
    ) -> Result<Permit> {
        loop {
            let fallen_silent = async {
                let connection = self.holder().connection();
                while !connection.pulse.is_silent_for(SILENCE, Instant::now()) {
                    Box::pin(sleep(SILENCE / 4)).await;
                }
                connection
            };
            let connection = tokio::select! {
                biased;
                permit = claim() => return permit,
                connection = fallen_silent => connection,
            };
            connection.pulse.until_heard(SILENCE).await;
        }
    }

    /// Returns once the responses that it has sent have arrived, and never if the link is broken.
    pub async fn until_delivered(&self) {
        let connection = self.holder().connection();
        // The first ping may overtake what is still queued.
        for _ in 0..2 {
            connection.pulse.round_trip().await;
        }
    }

    /// Notes what a request added to the fork, while the memory for its work is still held.
    /// `all_bytes` is what the changes of all forks take now.
    pub fn note_growth(&self, bytes: u64, all_bytes: u64) {
        let holder = self.holder();
        holder.ledger().lock().note_growth(holder.account.id, bytes, all_bytes);
    }

    /// Of the memory in which a response was made, keeps what its encoding takes.
    pub fn keep(self: &Arc<Self>, work: Reserved, bytes: u64) -> Reserved {
        match work {
            Reserved::Allowance(mut own) => {
                let spare_bytes = own.bytes.saturating_sub(bytes);
                own.bytes -= spare_bytes;
                self.allowance_left.fetch_add(spare_bytes, Relaxed);
                Reserved::Allowance(own)
            }
            Reserved::Small(mut permit) | Reserved::Large(mut permit) => {
                self.take_allowance(bytes).unwrap_or_else(|| {
                    permit.turn_into(Use::Message, bytes);
                    match bytes {
                        ..=SMALL_REQUEST_BYTES => Reserved::Small(permit),
                        _ => Reserved::Large(permit),
                    }
                })
            }
        }
    }

    fn take_allowance(self: &Arc<Self>, bytes: u64) -> Option<Reserved> {
        self.allowance_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).ok()?;
        Some(Reserved::Allowance(Allowance { place: self.clone(), bytes }))
    }

    fn check_size(&self, bytes: u64) -> Result<()> {
        let most = self.holder().account.sizes().large_headroom_bytes;
        if bytes <= most {
            return Ok(());
        }
        Err(Code::InvalidArgument.because(format!(
            "a request needs {bytes} bytes of memory and this server gives one {most}; split it"
        )))
    }
}
