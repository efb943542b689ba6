//! Structured logs on standard error.

mod queue;

use anyhow::{Context, Result, ensure};
use queue::Queue;
use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write, stderr};
use std::sync::OnceLock;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// Set in a server, none of whose threads may wait for standard error.
static QUEUE: OnceLock<Queue> = OnceLock::new();

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
#[group(id = "logging")]
pub struct Args {
    /// What to log: a level, or a list such as `info,forkwood_replica=debug`
    #[arg(long, global = true, env = "FORKWOOD_LOG", value_name = "FILTER")]
    log: Option<String>,
    /// How to write each log line
    #[arg(long, global = true, env = "FORKWOOD_LOG_FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Args {
    pub fn start(&self, default_filter: &str, is_server: bool) -> Result<()> {
        let given = self.log.as_deref().unwrap_or_default();
        let filter = filter(given, default_filter)
            .with_context(|| format!("--log or FORKWOOD_LOG is {given:?}"))?;
        let writer = if is_server { queued_stderr()? } else { BoxMakeWriter::new(stderr) };
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
        // A failed write would be reported on the same stream, and that panics.
        let logs = logs.log_internal_errors(false);
        match self.log_format {
            Format::Text => logs.with_ansi(stderr().is_terminal()).init(),
            Format::Json => logs.json().flatten_event(true).init(),
        }
        Ok(())
    }
}

/// Writes the process's last words, if it has any, and gives the log a moment to be written.
pub fn finish(last_words: &str) {
    match QUEUE.get() {
        Some(queue) => {
            queue.push(last_words.into());
            queue.drain();
        }
        // There is nowhere left to report a failure.
        None => _ = stderr().write_all(last_words.as_bytes()),
    }
}

fn queued_stderr() -> Result<BoxMakeWriter> {
    let report_loss =
        |lines| tracing::warn!(lines, "log lines were lost: they could not be written");
    let queue = Queue::start(stderr(), report_loss)?;
    QUEUE.get_or_init(|| queue.clone());
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let mut words = format!("thread {:?} {panic}\n", thread.name().unwrap_or("unnamed"));
        if trace.status() == BacktraceStatus::Captured {
            words += &trace.to_string();
        }
        finish(&words);
    }));
    Ok(BoxMakeWriter::new(move || queue.clone()))
}

/// Only a level replaces the default. The library would take any other word for the one module to
/// log, and an empty filter for silence.
fn filter(given: &str, default: &str) -> Result<EnvFilter> {
    let mut directives: Vec<_> = given.split(',').map(str::trim).collect();
    directives.retain(|directive| !directive.is_empty());
    let mut has_a_level = false;
    for word in directives.iter().filter(|directive| !directive.contains('=')) {
        ensure!(
            word.parse::<LevelFilter>().is_ok(),
            "{word:?} is not off, error, warn, info, debug, trace or MODULE=LEVEL"
        );
        has_a_level = true;
    }
    if !has_a_level {
        directives.insert(0, default);
    }
    Ok(EnvFilter::try_new(directives.join(","))?)
}

#[test]
fn only_a_level_replaces_the_default_filter() {
    let shown = |given| filter(given, "warn").unwrap().to_string();
    assert_eq!(
        [shown(""), shown(" , "), shown("info "), shown("OFF")],
        ["warn", "warn", "info", "off"]
    );
    assert_eq!(shown("forkwood_replica=debug"), "forkwood_replica=debug,warn");
}
