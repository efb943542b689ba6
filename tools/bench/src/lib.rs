//! Forkwood's load generator: a rollup's slots, run on the clock through the public client.
//!
//! A coordinator keeps the clock and counts votes. Workers, in its own process and in any number of
//! others, play the builders, validators and readers. Every answer is held to what the generator
//! knows of it, and a sample from the whole run is checked against an independent reference.

mod assignment;
mod audit;
mod chain;
mod connection;
mod coordinator;
mod distance;
mod expected;
mod fork;
mod history;
mod latencies;
mod message;
mod meter;
mod outcome;
mod recipe;
mod rendezvous;
mod report;
mod results;
mod rng;
mod round;
mod sample;
mod split;
mod steps;
mod tails;
mod tally;
mod targets;
mod transfers;
mod updates;
mod worker;
mod workload;

/// The generator's blocks and choices, for other benchmarks.
pub mod data {
    pub use crate::recipe::{Origin, Recipe};
    pub use crate::rng::SeededRng;
    pub use crate::tally::process_cpu;
}

pub use assignment::Identity;
pub use audit::Audited;
pub use distance::Distance;
pub use latencies::Percentiles;
pub use outcome::Kind;
pub use rendezvous::Team;
pub use report::{Operations, Report, SlotRow};
pub use results::Excuse;
pub use split::{Chains, Split};
pub use tails::{Finish, Tail, Tails};
pub use tally::Fetched;
pub use workload::{Execution, KeyShape, Pace, Span, WARM_UP_SLOTS, WitnessMode, Workload};

use anyhow::{Context, Result, ensure};
use coordinator::Coordinator;
use forkwood_chaos::history::Recorder;
use forkwood_client::{Client, ClientConfig, TlsFiles};
use forkwood_trees::Answer;
use history::History;
use message::Assignment;
use recipe::Origin;
use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};
use tokio::{sync::mpsc, task::JoinSet};
use worker::{Worker, connect_with_retries};

/// News that waits for the coordinator, or for the connection to it, before its sender does.
const NEWS_BACKLOG: usize = 4096;
/// The processes connect their clients in turn. Thousands of handshakes at once would all time out
/// in the servers' queues, and so would their repeats.
const CONNECT_GAP: Duration = Duration::from_millis(3);
const MOST_GAPS: u32 = 30_000;

/// Changes a fork's answer before the generator sees it, to show that the checks notice.
pub type Tamper = Arc<dyn Fn(&mut Answer) + Send + Sync>;

/// Gives the certificate of one of the workload's clients.
pub type Identities = Arc<dyn Fn(&Identity) -> Result<TlsFiles> + Send + Sync>;

/// How to run a workload.
#[derive(Clone)]
pub struct Options {
    /// Commit full blocks first, until the history window is full and blocks are being folded.
    pub fill_window: bool,
    /// `None` if this process is the only one.
    pub team: Option<Team>,
    /// Gets a line for each slot and each phase.
    pub progress: Arc<dyn Fn(&str) + Send + Sync>,
    pub tamper: Option<Tamper>,
    /// For tests that count round trips: a proposal waits until every server has its key list.
    pub awaits_key_lists: bool,
    /// Without it all clients have the config's identity, and the report says so.
    pub identities: Option<Identities>,
    /// The file in which process 0 records all processes' calls about the chain.
    pub record: Option<PathBuf>,
}

impl Default for Options {
    fn default() -> Self {
        let progress = Arc::new(|_: &str| {});
        Self {
            fill_window: false,
            team: None,
            progress,
            tamper: None,
            awaits_key_lists: false,
            identities: None,
            record: None,
        }
    }
}

impl Options {
    fn validate(&self, workload: &Workload) -> Result<()> {
        workload.validate()?;
        self.team.iter().try_for_each(Team::validate)
    }
}

/// Runs the workload, alone or as process 0 of a team, and reports on the whole run.
pub async fn run(workload: &Workload, config: &ClientConfig, options: &Options) -> Result<Report> {
    options.validate(workload)?;
    let client = Client::connect(config).await.context("connecting to the cluster")?;
    let origin = Arc::new(Origin::new(client.genesis())?);
    let history = History::new(Recorder::in_memory(0)?, workload.period());
    let coordinator = Coordinator::new(workload, options, client, origin.clone(), history.clone());
    let coordinator = Arc::new(coordinator.await?);
    let mut connections = BTreeMap::new();
    if let Some(team) = &options.team {
        ensure!(team.process == 0, "only process 0 coordinates; the others call `assist`");
        (options.progress)(&format!("waiting for {} processes at {}", team.processes, team.meet));
        connections = team.gather(workload, options).await?;
        if let Some(absent) = team.absent(&connections) {
            coordinator.note(format!("{absent}, so the others played their clients"));
        }
    }

    let (news, heard) = mpsc::channel(NEWS_BACKLOG);
    let mut tasks = JoinSet::new();
    tasks.spawn(coordinator.clone().listen(heard));
    let processes = 1 + connections.len();
    let mut assignments = assignment::assign(workload, processes);
    let mut clients_before = 0;
    let mut assign = |actors: &Vec<_>| {
        let pause = CONNECT_GAP * clients_before.min(MOST_GAPS);
        clients_before += actors.len() as u32;
        Assignment { actors: actors.clone(), pause, records: options.record.is_some() }
    };
    let own = assignments.remove(0);
    let own_assignment = assign(&own);
    let mut own_notices = coordinator.workers.register(0, own.clone());
    for ((process, connection), actors) in connections.into_iter().zip(assignments) {
        let notices = coordinator.workers.register(process, actors.clone());
        let relayed =
            connection.relay(assign(&actors), history.recorder.clone(), notices, news.clone());
        let coordinator = coordinator.clone();
        tasks.spawn(async move {
            relayed.await.unwrap_or_else(|why| coordinator.lost(process, &actors, &why))
        });
    }
    let worker =
        Worker::connect(workload, config, origin, history, options, own_assignment, news).await?;
    let notices = futures::stream::poll_fn(move |cx| own_notices.poll_recv(cx).map(|n| n.map(Ok)));
    let this = coordinator.clone();
    tasks.spawn(async move {
        worker.follow(notices).await.unwrap_or_else(|why| this.lost(0, &own, &why))
    });
    coordinator.run(processes as u32, config.digests).await
}

/// Plays one process's clients in a team's run. Process 0 has the report.
pub async fn assist(workload: &Workload, config: &ClientConfig, options: &Options) -> Result<()> {
    options.validate(workload)?;
    let team = options.team.as_ref().filter(|team| team.process > 0);
    let team = team.context("only a team's processes after the first assist")?;
    let client = connect_with_retries(config).await.context("connecting to the cluster")?;
    let origin = Arc::new(Origin::new(client.genesis())?);
    drop(client);
    let (mut connection, assignment) = team.join(workload, options).await?;
    let clock = connection.read_clock().await.context("reading the coordinator's clock")?;
    let recorder = Recorder::in_memory(team.process)?.with_clock(clock);
    let history = History::new(recorder, workload.period());
    let clients = assignment.actors.len();
    (options.progress)(&format!(
        "process {} has joined the run with {clients} clients",
        team.process
    ));
    let (news, to_send) = mpsc::channel(NEWS_BACKLOG);
    let worker =
        Worker::connect(workload, config, origin, history, options, assignment, news).await?;
    let (notices, sending) = connection.split(to_send);
    tokio::try_join!(worker.follow(notices), sending).map(drop)
}
