//! Waiting for the disk to sync many files at once.

use std::panic::resume_unwind;
use std::{io, thread};

const MOST_SYNCS_AT_ONCE: usize = 16;

/// Runs many syncs side by side. In turn, each layer's would cost a server that lags as much as
/// the block's commit cost the cluster, and it would never catch up.
pub fn sync_together<T: Sync, E: From<io::Error> + Send>(
    files: &[T],
    sync: impl Fn(&T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let mut shares = files.chunks(files.len().div_ceil(MOST_SYNCS_AT_ONCE).max(1));
    let (own, sync) = (shares.next().unwrap_or_default(), &sync);
    thread::scope(|scope| {
        let in_turn = |share: &[T]| share.iter().try_for_each(sync);
        let others =
            shares.map(|it| thread::Builder::new().spawn_scoped(scope, move || in_turn(it)));
        let others = others.collect::<io::Result<Vec<_>>>()?;
        in_turn(own)?;
        others.into_iter().try_for_each(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use parking_lot::{Condvar, Mutex};
    use std::time::Duration;

    #[test]
    fn a_backlog_of_layers_is_synced_side_by_side_and_no_failure_is_lost() {
        let files = Vec::from_iter(0..4 * MOST_SYNCS_AT_ONCE);
        let (begun, another) = (Mutex::new(Vec::new()), Condvar::new());
        let wait_for_the_others = |file: &usize| {
            let mut begun = begun.lock();
            begun.push(*file);
            another.notify_all();
            let too_few = |begun: &mut Vec<_>| begun.len() < MOST_SYNCS_AT_ONCE;
            assert!(
                !another.wait_while_for(&mut begun, too_few, Duration::from_secs(60)).timed_out()
            );
            io::Result::Ok(())
        };
        sync_together(&files, wait_for_the_others).unwrap();
        begun.lock().sort_unstable();
        assert_eq!(*begun.lock(), files);

        for bad in &files {
            let sync =
                |file: &usize| if file == bad { Err(io::Error::other("lost")) } else { Ok(()) };
            assert_eq!(sync_together(&files, sync).unwrap_err().to_string(), "lost");
        }
    }
}
