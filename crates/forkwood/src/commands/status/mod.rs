//! `forkwood status`.

mod json;
mod programs;
mod text;

pub use programs::Versions;

use crate::{arguments::ClusterArg, output};
use anyhow::Result;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Print one JSON object with everything that the servers report
    #[arg(long)]
    json: bool,
    /// List every holder, however many there are
    #[arg(long, conflicts_with = "json")]
    all: bool,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let overview = self.cluster.connect().await?.overview().await;
        if overview.leader.is_none() {
            eprintln!(
                "No leader answered, so the servers listed may be out of date. If voters wait for \
                 others that cannot be started, `forkwood admin lost ID...` ends the wait."
            );
        }
        match self.json {
            true => output::json(&json::Report::of(overview)),
            false => text::print(&overview, self.all),
        }
    }
}
