//! Structured logs on standard error.

use anyhow::Context;
use std::io::{IsTerminal, stderr};
use tracing_subscriber::EnvFilter;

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
    pub fn start(&self, default_filter: &str) -> anyhow::Result<()> {
        let filter = self.log.as_deref().unwrap_or(default_filter);
        let filter = EnvFilter::try_new(filter).with_context(|| format!("--log {filter:?}"))?;
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
        match self.log_format {
            Format::Text => logs.with_ansi(stderr().is_terminal()).init(),
            Format::Json => logs.json().flatten_event(true).init(),
        }
        Ok(())
    }
}
