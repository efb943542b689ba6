//! Ctrl-C and SIGTERM, for commands that have something to clean up.

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};

/// Takes both signals over from now on, and resolves at the first.
pub fn stop_request() -> Result<impl Future<Output = ()> + use<>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Turns a signal into an error, so that the caller's temporary files and servers are dropped.
pub async fn until_stopped<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        () = stop_request()? => bail!("interrupted"),
        result = work => result,
    }
}
