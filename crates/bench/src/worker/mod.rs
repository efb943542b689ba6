//! One process's share of the clients, which act on the coordinator's notices.

mod execute;
mod neighbours;
mod roles;
mod script;
mod stage;

pub use stage::RETRY_PAUSE;

use crate::message::{News, Notice, Round};
use crate::{Options, Workload, history::History, recipe::Origin, tally::process_cpu};
use anyhow::{Context, Result};
use forkwood_client::{Client, ClientConfig};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roles::Turn;
use stage::Stage;
use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

const CONNECTING_AT_ONCE: usize = 32;
/// How long the held forks get for their last read when the run ends.
const LAST_READS: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Builder,
    Validator,
    Replayer,
    BulkWriter,
    HistoryReader,
}

pub struct Worker {
    stage: Arc<Stage>,
    /// Each has its own connections.
    clients: Vec<(Role, u32, Client)>,
    rounds: HashMap<Round, OpenRound>,
    slot: Option<u32>,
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
        news: mpsc::Sender<News>,
    ) -> Result<Self> {
        let (process, processes) =
            options.team.as_ref().map_or((0, 1), |t| (t.process, t.processes));
        let cast = [
            (Role::Builder, workload.builders),
            (Role::Validator, workload.validators),
            (Role::Replayer, workload.replayers),
            (Role::BulkWriter, workload.bulk_forks),
            (Role::HistoryReader, workload.history_readers),
        ];
        let cast = cast.into_iter().flat_map(|(role, count)| (0..count).map(move |n| (role, n)));
        // Dealing starts after the coordinator, which so gets the fewest.
        let dealt = cast.zip(1..).filter(|(_, place)| place % processes == process);
        let dealt: Vec<_> = dealt.map(|(part, _)| part).collect();
        let connect = |(role, number)| async move {
            anyhow::Ok((role, number, Client::connect(config).await?))
        };
        let clients = stream::iter(dealt).map(connect).buffered(CONNECTING_AT_ONCE);
        let clients = clients.try_collect().await.context("connecting the workload's clients")?;
        let stage = Arc::new(Stage {
            workload: workload.clone(),
            origin,
            history,
            tamper: options.tamper.clone(),
            chain: Default::default(),
            tally: Default::default(),
            news,
            ending: CancellationToken::new(),
            holds: Default::default(),
            live_forks: Default::default(),
            cpu_tallied: process_cpu().into(),
        });
        let _ends_on_drop = stage.ending.clone().drop_guard();
        Ok(Self { stage, clients, rounds: HashMap::new(), slot: None, _ends_on_drop })
    }

    pub async fn follow(mut self, notices: impl Stream<Item = Result<Notice>>) -> Result<()> {
        self.stage.tell(News::Ready).await;
        let mut notices = pin!(notices);
        loop {
            match notices.next().await.context("the coordinator left before the run ended")?? {
                Notice::Chain(advance) => {
                    let mut chain = self.stage.chain.lock();
                    Arc::make_mut(&mut chain).advance(&advance, self.stage.workload.chain_links());
                }
                Notice::Slot(slot) => self.start_slot(slot).await,
                Notice::Build(round) => self.open(round),
                Notice::Proposed(round, recipe) => {
                    self.take_turns(round, Role::Validator, |turn| turn.validate(recipe));
                }
                Notice::Agreed(round, racers) => {
                    self.rounds.get(&round).map(|open| open.racers.send_replace(Some(racers)));
                }
                Notice::Dropped(round) => _ = self.rounds.remove(&round),
                Notice::End => break,
            }
        }
        self.stage.ending.cancel();
        self.stage.holds.close();
        _ = timeout(LAST_READS, self.stage.holds.wait()).await;
        self.send_tally().await;
        self.stage.tell(News::Done).await;
        Ok(())
    }

    async fn start_slot(&mut self, slot: u32) {
        if self.slot.is_none() {
            for (role, number, client) in &self.clients {
                let (stage, client, ending) =
                    (self.stage.clone(), client.clone(), &self.stage.ending);
                match role {
                    Role::BulkWriter => {
                        spawn(ending, neighbours::write_in_bulk(stage, client, *number))
                    }
                    Role::HistoryReader => {
                        spawn(ending, neighbours::read_history(stage, client, *number))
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
        self.stage.tell(News::Recorded(self.stage.history.recorder.take())).await;
        let tally = Box::new(self.stage.take_tally());
        if let Some(slot) = self.slot {
            self.stage.tell(News::Tally(slot, tally)).await;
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
            spawn(&open.stop, act(Turn { stage, client, number: *number, round, racers }));
        }
    }
}

fn spawn(until: &CancellationToken, work: impl Future<Output = ()> + Send + 'static) {
    tokio::spawn(until.clone().run_until_cancelled_owned(work));
}
