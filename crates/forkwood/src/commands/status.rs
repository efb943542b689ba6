//! `forkwood status`.

use crate::{arguments::ClusterArg, output};
use anyhow::Result;
use forkwood_client::{Server, ServerStatus};
use indicatif::HumanBytes;
use serde::Serialize;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// Print one JSON object with everything that the servers report
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    leader: Option<u64>,
    servers: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    address: String,
    voter: bool,
    reachable: bool,
    #[serde(flatten)]
    state: State,
}

#[derive(Serialize)]
#[serde(untagged)]
enum State {
    Known(Box<ServerStatus>),
    Unknown { id: u64, ready: bool, error: String },
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let answers = self.cluster.connect().await?.status().await;
        // A leader that is cut off goes on claiming the role, but in an old term.
        let known = answers.iter().filter_map(|(_, status)| status.as_ref().ok());
        let leader = known.filter(|s| s.role == "leader").max_by_key(|s| s.term).map(|s| s.id);
        if leader.is_none() {
            eprintln!("No leader answered, so the servers listed may be out of date.");
        }
        let report = Report { leader, servers: answers.into_iter().map(Row::new).collect() };
        if self.json {
            return output::json(&report);
        }
        let columns = [
            "SERVER", "ADDRESS", "ROLE", "TIP", "FINAL", "LAG", "FORKS", "PINS", "MEMORY", "DISK",
            "STATE",
        ];
        output::table(&columns, report.servers.into_iter().map(Row::cells))
    }
}

impl Row {
    fn new((server, status): (Server, forkwood_trees::Result<ServerStatus>)) -> Self {
        let Server { id, address, voter } = server;
        let reachable = status.is_ok();
        let state = match status {
            Ok(status) => State::Known(status.into()),
            Err(error) => State::Unknown { id, ready: false, error: error.to_string() },
        };
        Self { address, voter, reachable, state }
    }

    fn cells(self) -> Vec<String> {
        match self.state {
            State::Known(status) => {
                let mut cells = vec![status.id.to_string(), self.address, status.role.clone()];
                let counts = [status.tip, status.finalized, status.lag, status.forks, status.pins];
                cells.extend(counts.map(|count| count.to_string()));
                let sizes = [status.memory_bytes, status.disk_bytes];
                cells.extend(sizes.map(|bytes| HumanBytes(bytes).to_string()));
                let ready = match (status.archived.first(), status.takes_clients) {
                    (Some(blocks), _) => &format!("ready (an archive from block {})", blocks.first),
                    (None, Some(false)) => "ready (takes no clients)",
                    (None, _) => "ready",
                };
                cells.push(match (status.draining, status.ready, status.waiting_for) {
                    (true, ..) => "draining".into(),
                    (_, true, fault) if fault.is_empty() => ready.into(),
                    (_, true, fault) => format!("{ready}, but {fault}"),
                    (_, false, reason) => format!("not ready: {reason}"),
                });
                cells
            }
            State::Unknown { id, error, .. } => {
                let role = if self.voter { "voter" } else { "follower" };
                let mut cells = vec![id.to_string(), self.address, role.into()];
                cells.extend(["-"; 7].map(String::from));
                cells.push(error);
                cells
            }
        }
    }
}
