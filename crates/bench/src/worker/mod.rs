//! One process's share of the clients, which act on the coordinator's notices.

mod execute;
mod neighbours;
mod roles;
mod script;
mod stage;
mod transfers;

use crate::deal::{Identity, Role};
use crate::message::{Assignment, News, Notice, Round};
use crate::{Execution, Options, Workload, history::History, recipe::Origin, tally::process_cpu};
use anyhow::{Context, Result};
use forkwood_client::{Client, ClientConfig};
use forkwood_trees::Code;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roles::Turn;
use stage::Stage;
use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

const CONNECTING_AT_ONCE: usize = 32;
/// A new client dials several servers to find room, which spreads a few validators well. More than
/// this many are spread well by chance, and their handshakes would time each other out.
const CROWD: u32 = 1000;
/// How long the clients get to finish their turns when the run ends.
const LAST_TURNS: Duration = Duration::from_secs(10);

pub struct Worker {
    stage: Arc<Stage>,
    /// Each has its own connections.
    clients: Vec<(Role, u32, Client)>,
    rounds: HashMap<Round, OpenRound>,
    slot: Option<u32>,
    records: bool,
    _ends_on_drop: DropGuard,
}

/// Dropping it stops the round's clients.
struct OpenRound {
    since: Instant,
    racers: watch::Sender<Option<Vec<u32>>>,
    stop: CancellationToken,
}

impl Drop for OpenRound {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

impl Worker {
    /// Connects the clients that are dealt to this process.
    pub async fn connect(
        workload: &Workload,
        config: &ClientConfig,
        origin: Arc<Origin>,
        history: Arc<History>,
        options: &Options,
        Assignment { actors, pause, records }: Assignment,
        news: mpsc::Sender<News>,
    ) -> Result<Self> {
        sleep(pause).await;
        let connect = |(role, number)| async move {
            let mut config = config.clone();
            if let Some(issue) = &options.identities {
                config.tls = Some(issue(&Identity::of((role, number), workload))?);
            }
            let client = connect_patiently(&config).await?;
            let is_in_a_crowd = role == Role::Validator && workload.validators > CROWD;
            if is_in_a_crowd || role == Role::HistoryReader {
                client.expect_no_building();
            }
            // Dials its favourite, which all validators would otherwise do in the same instant.
            _ = client.tip().await;
            anyhow::Ok((role, number, client))
        };
        let clients = stream::iter(actors).map(connect).buffered(CONNECTING_AT_ONCE);
        let clients = clients.try_collect().await.context("connecting the workload's clients")?;
        let stage = Arc::new(Stage {
            workload: workload.clone(),
            origin,
            history,
            tamper: options.tamper.clone(),
            chain: Default::default(),
            proposed_transfers: Default::default(),
            updates: Default::default(),
            news,
            ending: CancellationToken::new(),
            turns: Default::default(),
            background: Default::default(),
            live_forks: Default::default(),
            cpu_tallied: process_cpu().into(),
        });
        let _ends_on_drop = stage.ending.clone().drop_guard();
        Ok(Self { stage, clients, rounds: HashMap::new(), slot: None, records, _ends_on_drop })
    }

    pub async fn follow(mut self, batches: impl Stream<Item = Result<Vec<Notice>>>) -> Result<()> {
        let process = self.stage.history.recorder.host();
        self.stage.tell(News::Ready(process)).await;
        let notices = batches.map_ok(|batch| stream::iter(batch).map(anyhow::Ok)).try_flatten();
        let mut notices = pin!(notices);
        loop {
            match notices.next().await.context("the coordinator left before the run ended")?? {
                Notice::Chain(advance) => self.stage.advance(&advance),
                Notice::Slot(slot) => self.start_slot(slot).await,
                Notice::Build(round) => self.open(round),
                Notice::Proposed(round, recipe, keys) => {
                    if self.stage.workload.execution == Execution::Transfers {
                        let transfers = self.stage.transfers(recipe);
                        *self.stage.proposed_transfers.lock() = Some((recipe, transfers));
                    }
                    self.take_turns(round, Role::Validator, |turn| {
                        turn.validate(recipe, keys.clone())
                    });
                }
                Notice::Agreed(round, racers) => {
                    self.rounds.get(&round).map(|open| open.racers.send_replace(Some(racers)));
                }
                Notice::Dropped(round) => _ = self.rounds.remove(&round),
                Notice::End => break,
            }
        }
        // Losing builders may still be at work. What is cancelled is counted as it is dropped.
        let Stage { turns, background, ending, .. } = &*self.stage;
        turns.close();
        _ = timeout(LAST_TURNS, turns.wait()).await;
        ending.cancel();
        background.close();
        turns.wait().await;
        background.wait().await;
        self.send_tally().await;
        self.stage.tell(News::Done(process)).await;
        Ok(())
    }

    async fn start_slot(&mut self, slot: u32) {
        if self.slot.is_none() {
            for (role, number, client) in &self.clients {
                let (stage, client) = (self.stage.clone(), client.clone());
                let Stage { background, ending, .. } = &*self.stage;
                match role {
                    Role::BulkWriter => {
                        spawn(background, ending, neighbours::write_in_bulk(stage, client, *number))
                    }
                    Role::HistoryReader => {
                        spawn(background, ending, neighbours::read_history(stage, client, *number))
                    }
                    _ => {}
                }
            }
        }
        self.send_tally().await;
        self.slot = Some(slot);
        let patience = self.stage.workload.patience();
        self.rounds.retain(|_, open| open.since.elapsed() < patience);
    }

    async fn send_tally(&self) {
        let lines = self.stage.history.recorder.take();
        if self.records && !lines.is_empty() {
            self.stage.tell(News::Recorded(lines)).await;
        }
        // What was counted before the first slot stays for that slot's tally, in the warm-up.
        if let Some(slot) = self.slot {
            self.stage.tell(News::Tally(slot, Box::new(self.stage.take_tally()))).await;
        }
    }

    fn open(&mut self, round: Round) {
        let (racers, stop) = (watch::Sender::new(None), self.stage.ending.child_token());
        self.rounds.insert(round, OpenRound { since: Instant::now(), racers, stop });
        self.take_turns(round, Role::Builder, Turn::build);
        if round.attempt == 0 {
            self.take_turns(round, Role::Replayer, Turn::replay);
        }
    }

    fn take_turns<F>(&self, round: Round, role: Role, act: impl Fn(Turn) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let Some(open) = self.rounds.get(&round) else { return };
        for (_, number, client) in self.clients.iter().filter(|(plays, ..)| *plays == role) {
            let (stage, client, racers) =
                (self.stage.clone(), client.clone(), open.racers.subscribe());
            let turn = Turn { stage, client, number: *number, round, racers };
            spawn(&self.stage.turns, &open.stop, act(turn));
        }
    }
}

/// A thousand processes start at once, which can take longer than a client keeps trying.
pub async fn connect_patiently(config: &ClientConfig) -> forkwood_trees::Result<Client> {
    for pause_s in [2, 4, 8, 16, 32] {
        match Client::connect(config).await {
            Err(error) if matches!(error.code, Code::Unavailable | Code::Overloaded) => {
                sleep(Duration::from_secs(pause_s)).await;
            }
            connected => return connected,
        }
    }
    Client::connect(config).await
}

fn spawn(
    tracker: &TaskTracker,
    until: &CancellationToken,
    work: impl Future<Output = ()> + Send + 'static,
) {
    tracker.spawn(until.clone().run_until_cancelled_owned(work));
}
