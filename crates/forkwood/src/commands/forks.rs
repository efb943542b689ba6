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
        let ask = async |server: u64| (server, client.forks_on(server).await);
        let (mut rows, mut unlisted) = (Vec::new(), Vec::new());
        for (server, forks) in join_all(client.members().await.iter().map(|s| ask(s.id))).await {
            match forks {
                Ok(forks) => rows.extend(forks.into_iter().map(|fork| Row { server, fork })),
                Err(error) => unlisted.push(format!("server {server}: {error}")),
            }
        }
        rows.sort_by_key(|row| (row.fork.base, row.server));
        match (self.json, self.pins) {
            (true, _) => output::json(&rows)?,
            (_, true) => show_pins(&rows)?,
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

fn show_pins(rows: &[Row]) -> Result<()> {
    let mut pins = BTreeMap::<_, (u64, u64)>::new();
    for Row { fork, .. } in rows {
        let (forks, oldest_ms) = pins.entry((fork.base, &fork.owner)).or_default();
        (*forks, *oldest_ms) = (*forks + 1, fork.age_ms.max(*oldest_ms));
    }
    let rows = pins.into_iter().map(|((block, owner), (forks, oldest_ms))| {
        vec![block.to_string(), owner.clone(), forks.to_string(), seconds(oldest_ms)]
    });
    output::table(&["BLOCK", "OWNER", "FORKS", "OLDEST"], rows)
}

fn seconds(ms: u64) -> String {
    format!("{:.1} s", ms as f64 / 1000.0)
}
