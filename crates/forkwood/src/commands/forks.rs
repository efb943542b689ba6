//! `forkwood forks`.

use crate::{arguments::ClusterArg, output};
use anyhow::{Result, ensure};
use forkwood_client::ForkInfo;
use futures::future::join_all;
use indicatif::HumanBytes;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Show who pins which block: one row for each block and owner
    #[arg(long, conflicts_with = "json")]
    pins: bool,
    /// Print one JSON list
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Row {
    server: u64,
    #[serde(flatten)]
    fork: ForkInfo,
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let client = self.cluster.connect().await?;
        let ask = async |server: u64| (server, client.pins_on(server).await);
        let (mut rows, mut proposals, mut unlisted) = (Vec::new(), Vec::new(), Vec::new());
        for (server, pins) in join_all(client.members().await.iter().map(|s| ask(s.id))).await {
            match pins {
                Ok(pins) => {
                    rows.extend(pins.forks.into_iter().map(|fork| Row { server, fork }));
                    proposals.extend(pins.proposals);
                }
                Err(error) => unlisted.push(format!("server {server}: {error}")),
            }
        }
        rows.sort_by_key(|row| (row.fork.base, row.server));
        match (self.json, self.pins) {
            (true, _) => output::json(&rows)?,
            (_, true) => show_pins(&rows, &proposals)?,
            _ => show_forks(rows)?,
        }
        ensure!(unlisted.is_empty(), "the list is not complete: {}", unlisted.join("; "));
        Ok(())
    }
}

fn show_forks(rows: Vec<Row>) -> Result<()> {
    let cells = |Row { server, fork }| {
        let memory = HumanBytes(fork.bytes).to_string();
        let base = fork.base.to_string();
        let (age, idle) = (seconds(fork.age_ms), seconds(fork.idle_ms));
        vec![base, server.to_string(), fork.owner, memory, age, idle, fork.id]
    };
    let columns = ["BASE", "SERVER", "OWNER", "MEMORY", "AGE", "IDLE", "FORK"];
    output::table(&columns, rows.into_iter().map(cells))
}

fn show_pins(rows: &[Row], proposals: &[ForkInfo]) -> Result<()> {
    let mut pins = BTreeMap::<_, (u64, u64, u64)>::new();
    let forks = rows.iter().map(|row| (&row.fork, true));
    for (held, is_fork) in forks.chain(proposals.iter().map(|lease| (lease, false))) {
        let (forks, proposals, oldest_ms) = pins.entry((held.base, &held.owner)).or_default();
        *if is_fork { forks } else { proposals } += 1;
        *oldest_ms = held.age_ms.max(*oldest_ms);
    }
    let rows = pins.into_iter().map(|((block, owner), (forks, proposals, oldest_ms))| {
        let [block, forks, proposals] = [block, forks, proposals].map(|count| count.to_string());
        vec![block, owner.clone(), forks, proposals, seconds(oldest_ms)]
    });
    output::table(&["BLOCK", "OWNER", "FORKS", "PROPOSALS", "OLDEST"], rows)
}

fn seconds(ms: u64) -> String {
    format!("{:.1} s", ms as f64 / 1000.0)
}
