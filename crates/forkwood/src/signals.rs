//! Ctrl-C, SIGTERM and SIGHUP.

use anyhow::{Result, bail};
use std::sync::{LazyLock, Once};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// True once a stop was requested. It has a receiver while a command wants to clean up first.
static STOP: LazyLock<watch::Sender<bool>> = LazyLock::new(watch::Sender::default);

/// Process 1, as in a container, gets only the signals that it handles.
pub fn handle_if_process_one() -> Result<()> {
    if std::process::id() == 1 { handle_stop_signals() } else { Ok(()) }
}

/// Resolves at Ctrl-C or SIGTERM. While it lives, they do not end the process.
pub fn stop_request() -> Result<impl Future<Output = ()> + use<>> {
    let mut stop = STOP.subscribe();
    handle_stop_signals()?;
    Ok(async move { _ = stop.wait_for(|is_requested| *is_requested).await })
}

/// Turns a signal into an error, so that the caller's temporary files and servers are dropped.
pub async fn until_stopped<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        () = stop_request()? => bail!("interrupted"),
        result = work => result,
    }
}

/// A closed terminal sends SIGHUP, and so do tools that rotate logs. Neither should stop a server.
pub fn outlive_hangups() -> Result<()> {
    let mut hangups = signal(SignalKind::hangup())?;
    tokio::spawn(async move {
        while hangups.recv().await.is_some() {
            tracing::info!("got SIGHUP, and goes on serving; SIGTERM stops the server");
        }
    });
    Ok(())
}

fn handle_stop_signals() -> Result<()> {
    static STARTED: Once = Once::new();
    let interrupt = SignalKind::interrupt();
    let terminate = SignalKind::terminate();
    let mut interrupts = signal(interrupt)?;
    let mut terminations = signal(terminate)?;
    STARTED.call_once(|| {
        tokio::spawn(async move {
            let kind = tokio::select! {
                _ = interrupts.recv() => interrupt,
                _ = terminations.recv() => terminate,
            };
            if STOP.send(true).is_err() {
                // The status that a shell shows for a process that the signal killed.
                std::process::exit(128 + kind.as_raw_value());
            }
        });
    });
    Ok(())
}
