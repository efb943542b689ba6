//! A deadline for work that may take any time on a slow disk, but not wait for one that hangs.

use crate::work::bulk;
use forkwood_disk::{READ_HANG as HANG, longest_stall};
use forkwood_trees::{Code, Result};
use std::time::Duration;

const CHECK_EVERY: Duration = Duration::from_millis(250);

/// Drops `work` and fails once it has lasted as long as a read that hangs. That read may be another
/// request's, since requests share their work.
pub async fn unless_reads_hang<T>(work: impl Future<Output = T>) -> Result<T> {
    let hang = async {
        bulk::rest(HANG - CHECK_EVERY).await;
        // After a pause of the whole process every read looks stuck, until its thread has run.
        let mut seen = 0;
        while seen < 2 {
            bulk::rest(CHECK_EVERY).await;
            seen = if longest_stall() >= HANG { seen + 1 } else { 0 };
        }
        Code::Unavailable.because(format!("a read of this server's disk has hung for {HANG:?}"))
    };
    tokio::select! {
        biased;
        done = work => Ok(done),
        error = hang => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_disk::Reader;

    #[tokio::test]
    async fn work_whose_reads_are_slow_and_get_on_has_no_deadline() {
        let slow = async {
            let reader = Reader::of_thread();
            for _ in 0..10 {
                reader.step();
                tokio::time::sleep(HANG / 8).await;
            }
        };
        assert_eq!(unless_reads_hang(slow).await, Ok(()));
    }
}
