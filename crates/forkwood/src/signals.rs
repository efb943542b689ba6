//! Ctrl-C, SIGTERM and SIGHUP.

use crate::logging;
use anyhow::{Result, bail};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

/// A signal within this time of the first is its echo, as from a parent that passes Ctrl-C on.
const ECHO: Duration = Duration::from_secs(1);

/// True once a stop was requested. It has a receiver while a command wants to clean up first.
static STOP: LazyLock<watch::Sender<bool>> = LazyLock::new(watch::Sender::default);

/// How long the process may outlive a request to stop, and its last words after that.
static TIME_LIMIT: OnceLock<(Duration, String)> = OnceLock::new();

/// Process 1, as in a container, gets only the signals that it handles.
pub fn handle_if_process_one() -> Result<()> {
    if std::process::id() == 1 { handle_stop_signals() } else { Ok(()) }
}

/// Resolves at Ctrl-C or SIGTERM. While it lives, only a second one ends the process.
pub fn stop_request() -> Result<impl Future<Output = ()> + use<>> {
    let mut stop = STOP.subscribe();
    handle_stop_signals()?;
    Ok(async move { _ = stop.wait_for(|is_requested| *is_requested).await })
}

/// Has the process fail with `error` if it outlives a signal by `limit`, whatever it waits for.
pub fn limit_stop(limit: Duration, error: impl std::fmt::Display) {
    TIME_LIMIT.get_or_init(|| (limit, format!("error: {error}\n")));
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

/// On a thread of its own, since a disk that hangs may hold all the others.
fn handle_stop_signals() -> Result<()> {
    static IS_STARTED: AtomicBool = AtomicBool::new(false);
    if IS_STARTED.swap(true, Relaxed) {
        return Ok(());
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // It may not be dropped within the caller's.
    let runtime = &*Box::leak(Box::new(runtime));
    let _for_the_signals = runtime.enter();
    let (interrupt, terminate) = (SignalKind::interrupt(), SignalKind::terminate());
    let (mut interrupts, mut terminations) = (signal(interrupt)?, signal(terminate)?);
    let listen = async move {
        let mut first = None;
        loop {
            let kind = tokio::select! {
                _ = interrupts.recv() => interrupt,
                _ = terminations.recv() => terminate,
            };
            let ends_now = match first {
                None => STOP.send(true).is_err(),
                Some(first) => Instant::now() >= first + ECHO,
            };
            first.get_or_insert_with(|| {
                tokio::spawn(fail_when_overdue());
                Instant::now()
            });
            if ends_now {
                // The status that a shell shows for a process that the signal killed.
                std::process::exit(128 + kind.as_raw_value());
            }
        }
    };
    std::thread::Builder::new().name("signals".into()).spawn(|| runtime.block_on(listen))?;
    Ok(())
}

async fn fail_when_overdue() {
    let Some((limit, last_words)) = TIME_LIMIT.get() else { return };
    tokio::time::sleep(*limit).await;
    logging::finish(last_words);
    std::process::exit(1);
}
