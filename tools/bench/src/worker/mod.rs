//! One process's share of the clients, which act on the coordinator's notices.

mod ahead;
mod echo;
mod execute;
mod late;
mod neighbours;
mod roles;
mod script;
mod shared;
mod transfers;
mod verify;
mod writes;

use crate::assignment::{Identity, Role};
use crate::distance::Distance;
use crate::message::{Assignment, News, Notice, Round};
use crate::{Execution, Options, Workload, history::History, recipe::Origin, tally::process_cpu};
use anyhow::{Context, Result};
use forkwood_client::{Client, ClientConfig};
use forkwood_trees::{BlockNumber, Code};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use roles::Turn;
use shared::Shared;
use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

const CONNECTING_AT_ONCE: usize = 32;
/// A new client dials several servers to find room, which spreads a few validators well. More than
/// this many are spread well by chance, and their handshakes would time each other out.
const CROWD: u32 = 1000;
/// How long the clients get to finish their turns when the run ends.
const LAST_TURNS_TIMEOUT: Duration = Duration::from_secs(10);

pub struct Worker {
    shared: Arc<Shared>,
    /// Each has its own connections.
    clients: Vec<(Role, u32, Client)>,
    rounds: HashMap<Round, OpenRound>,
    undecided: late::Undecided,
    slot: Option<u32>,
    records: bool,
    _ends_on_drop: DropGuard,
    _relays: Vec<JoinSet<()>>,
}

/// A round that is under way. Dropping it stops its clients.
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
    /// Connects the clients that are assigned to this process.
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
        let distance = Distance::of(workload);
        let mut servers = Vec::new();
        if distance.is_some() {
            let described = connect_with_retries(config).await?.servers();
            servers.extend(described.into_iter().map(|server| server.address));
        }
        let servers = &servers;
        let connect = |(role, number)| async move {
            let mut config = config.clone();
            if let Some(issue) = &options.identities {
                config.tls = Some(issue(&Identity::of((role, number), workload))?);
            }
            let relays = match distance {
                Some(distance) => distance.impose_on(&mut config, servers).await?,
                None => JoinSet::new(),
            };
            let client = connect_with_retries(&config).await?;
            let is_in_a_crowd = role == Role::Validator && workload.validators > CROWD;
            // Its role would have it taken for a builder.
            let races = role == Role::Validator && workload.racers > 1;
            if is_in_a_crowd || races || role == Role::HistoryReader {
                client.expect_no_building();
            }
            // Dials its favourite, which all validators would otherwise do in the same instant.
            _ = client.tip().await;
            anyhow::Ok(((role, number, client), relays))
        };
        let clients = stream::iter(actors).map(connect).buffered(CONNECTING_AT_ONCE);
        let (clients, _relays) =
            clients.try_collect().await.context("connecting the workload's clients")?;
        let shared = Arc::new(Shared {
            workload: workload.clone(),
            origin,
            history,
            tamper: options.tamper.clone(),
            awaits_key_lists: options.awaits_key_lists,
            chain: Default::default(),
            proposed_transfers: Default::default(),
            proposed_writes: Default::default(),
            updates: Default::default(),
            news,
            ending: CancellationToken::new(),
            turns: Default::default(),
            background: Default::default(),
            live_forks: Default::default(),
            cpu_tallied: process_cpu().into(),
        });
        let _ends_on_drop = shared.ending.clone().drop_guard();
        Ok(Self {
            shared,
            clients,
            rounds: HashMap::new(),
            undecided: <_>::default(),
            slot: None,
            records,
            _ends_on_drop,
            _relays,
        })
    }

    pub async fn follow(mut self, batches: impl Stream<Item = Result<Vec<Notice>>>) -> Result<()> {
        let process = self.shared.history.recorder.host();
        self.shared.tell(News::Ready(process)).await;
        let notices = batches.map_ok(|batch| stream::iter(batch).map(anyhow::Ok)).try_flatten();
        let mut notices = pin!(notices);
        loop {
            match notices.next().await.context("the coordinator left before the run ended")?? {
                Notice::Chain(advance) => self.shared.advance(advance),
                Notice::Ahead(proposal) => self.shared.extend(proposal),
                Notice::Slot(slot) => self.start_slot(slot).await,
                Notice::Build(round) => self.open(round),
                Notice::Proposed(round, proposal) => {
                    let (recipe, proposal) =
                        (proposal.recipe, Arc::<crate::message::Proposal>::from(proposal));
                    if self.shared.workload.execution == Execution::Transfers {
                        let transfers = self.shared.transfers(recipe);
                        *self.shared.proposed_transfers.lock() = Some((recipe, transfers));
                    }
                    *self.shared.proposed_writes.lock() = Some(self.shared.writes(recipe));
                    let recording = echo::Recording::new(&proposal);
                    self.take_turns(round, Role::Validator, |turn| {
                        turn.validate(proposal.clone(), recording.clone())
                    });
                }
                Notice::Undecided { slot, base } => self.undecided.note_proposal(slot, base),
                Notice::Agreed(round, racers) => {
                    self.rounds.get(&round).map(|open| open.racers.send_replace(Some(racers)));
                }
                Notice::Dropped(round) => _ = self.rounds.remove(&round),
                Notice::End => break,
            }
        }
        // Losing builders may still be at work. What is cancelled is counted as it is dropped.
        let Shared { turns, background, ending, .. } = &*self.shared;
        turns.close();
        _ = timeout(LAST_TURNS_TIMEOUT, turns.wait()).await;
        ending.cancel();
        background.close();
        turns.wait().await;
        background.wait().await;
        self.send_tally().await;
        self.shared.tell(News::Done(process)).await;
        Ok(())
    }

    async fn start_slot(&mut self, slot: u32) {
        if self.slot.is_none() {
            for (role, number, client) in &self.clients {
                let (shared, client) = (self.shared.clone(), client.clone());
                let Shared { background, ending, .. } = &*self.shared;
                match role {
                    Role::BulkWriter => spawn(
                        background,
                        ending,
                        neighbours::write_in_bulk(shared, client, *number),
                    ),
                    Role::HistoryReader => {
                        spawn(background, ending, neighbours::read_history(shared, client, *number))
                    }
                    _ => {}
                }
            }
        }
        self.send_tally().await;
        self.slot = Some(slot);
        let slot_timeout = self.shared.workload.slot_timeout();
        self.rounds.retain(|_, open| open.since.elapsed() < slot_timeout);
    }

    async fn send_tally(&self) {
        let lines = self.shared.history.recorder.take();
        if self.records && !lines.is_empty() {
            self.shared.tell(News::Recorded(lines)).await;
        }
        // What was counted before the first slot stays for that slot's tally, in the warm-up.
        if let Some(slot) = self.slot {
            self.shared.tell(News::Tally(slot, Box::new(self.shared.take_tally()))).await;
        }
    }

    /// The tip, or the newest proposal's number to be.
    fn newest_block(&self) -> Option<BlockNumber> {
        self.shared.chain().links.last().map(|link| link.number)
    }

    fn open(&mut self, round: Round) {
        let racers = watch::Sender::new(None);
        let stop = self.shared.ending.child_token();
        self.rounds.insert(round, OpenRound { since: Instant::now(), racers, stop });
        let (mut undecided, tip) = (std::mem::take(&mut self.undecided), self.newest_block());
        self.take_turns(round, Role::Builder, |turn| {
            let claim = undecided.claim(&turn.shared.workload, turn.number, round.slot, tip);
            turn.build(claim)
        });
        self.undecided = undecided;
        if round.attempt == 0 {
            self.take_turns(round, Role::Replayer, Turn::replay);
        }
    }

    fn take_turns<F>(&self, round: Round, role: Role, mut act: impl FnMut(Turn) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let Some(open) = self.rounds.get(&round) else { return };
        for (_, number, client) in self.clients.iter().filter(|(plays, ..)| *plays == role) {
            let shared = self.shared.clone();
            let client = client.clone();
            let racers = open.racers.subscribe();
            let turn = Turn { shared, client, number: *number, round, racers };
            spawn(&self.shared.turns, &open.stop, act(turn));
        }
    }
}

/// A thousand processes start at once, which can take longer than a client keeps trying.
pub async fn connect_with_retries(config: &ClientConfig) -> forkwood_trees::Result<Client> {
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
