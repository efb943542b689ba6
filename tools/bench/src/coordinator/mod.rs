//! The one process that keeps the clock: it starts slots, counts votes and gathers the results.

mod ahead;
mod fill;
mod reorg;
mod settle;
mod slot;
mod tip;
mod workers;

use crate::assignment::{Actor, Role};
use crate::history::History;
use crate::message::{News, Notice, Progress, Round};
use crate::recipe::Origin;
use crate::report::{Report, Run, cost::Reading};
use crate::results::Results;
use crate::workload::WARM_UP_SLOTS;
use crate::{Options, Pace, Workload, audit::Auditor, chain::Chain, rng::SeededRng};
use anyhow::{Context, Result, ensure};
use forkwood_chaos::history::Call;
use forkwood_client::Client;
use forkwood_trees::BlockNumber;
use futures::{StreamExt, stream::FuturesOrdered};
use parking_lot::Mutex;
use std::sync::{Arc, atomic::AtomicU64};
use std::{collections::HashMap, fs::File, io::Write, time::Duration};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::{AbortOnDropHandle, TaskTracker};
use workers::Workers;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(300);
const LAST_TALLY_TIMEOUT: Duration = Duration::from_secs(30);
const SPOT_CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// The `chain` lock is taken first; the others are never held together or across an await.
pub struct Coordinator {
    workload: Workload,
    options: Options,
    client: Client,
    history_blocks: u64,
    origin: Arc<Origin>,
    history: Arc<History>,
    /// Where the histories of all processes go.
    record: Option<File>,
    pub workers: Workers,
    chain: tokio::sync::Mutex<Chain>,
    /// What the next block builds on: the tip, or the newest proposal's number to be.
    tip: watch::Sender<BlockNumber>,
    ahead: Mutex<ahead::Ahead>,
    /// Odd while a rewind is under way.
    rewind_epoch: AtomicU64,
    /// Where each open round takes its news, stamped on arrival.
    rounds: Mutex<HashMap<Round, mpsc::Sender<(Instant, Progress)>>>,
    results: Mutex<Results>,
    auditor: Arc<Auditor>,
    spot_checks: TaskTracker,
}

impl Coordinator {
    pub async fn new(
        workload: &Workload,
        options: &Options,
        client: Client,
        origin: Arc<Origin>,
        history: Arc<History>,
    ) -> Result<Self> {
        let create =
            |path| File::create_new(path).with_context(|| format!("cannot create {path:?}"));
        let mut statuses = client.status().await.into_iter().flat_map(|(_, status)| status);
        let history_blocks = statuses.next().context("no server gave its status")?.history_blocks;
        Ok(Self {
            auditor: Auditor::new(client.clone(), workload.clone(), origin.clone(), history_blocks),
            history_blocks,
            workload: workload.clone(),
            options: options.clone(),
            client,
            origin,
            history,
            record: options.record.as_ref().map(create).transpose()?,
            workers: Workers::default(),
            chain: Default::default(),
            tip: Default::default(),
            ahead: Default::default(),
            rewind_epoch: Default::default(),
            rounds: Default::default(),
            results: Default::default(),
            spot_checks: Default::default(),
        })
    }

    /// Takes in the news of all processes.
    pub async fn listen(self: Arc<Self>, mut news: mpsc::Receiver<News>) {
        let membership = &self.workers.membership;
        while let Some(news) = news.recv().await {
            match news {
                News::Ready(process) => {
                    membership.send_modify(|all| _ = all.connecting.remove(&process))
                }
                News::Done(process) => {
                    membership.send_modify(|all| _ = all.working.remove(&process))
                }
                News::Tally(slot, tally) => {
                    self.results.lock().add(slot, &tally);
                    self.auditor.add(tally.samples);
                }
                News::Recorded(lines) => {
                    if let Some(Err(why)) = self.record.as_ref().map(|mut to| to.write_all(&lines))
                    {
                        self.note(format!("the recorded history has a gap: {why}"));
                    }
                }
                News::Round(round, progress) => {
                    // A round's queue has room for all that its clients can say.
                    if let Some(open) = self.rounds.lock().get(&round) {
                        _ = open.try_send((Instant::now(), progress));
                    }
                }
            }
        }
    }

    /// The run goes on without that process's clients, and the report says so.
    pub fn lost(&self, process: u32, actors: &[Actor], why: &anyhow::Error) {
        self.note(format!("generator process {process} was lost, with its clients: {why:#}"));
        self.workers.membership.send_modify(|all| {
            all.connecting.remove(&process);
            all.working.remove(&process);
            all.lost.extend(actors);
        });
    }

    pub async fn run(self: &Arc<Self>, processes: u32, digests: bool) -> Result<Report> {
        let mut membership = self.workers.membership.subscribe();
        let ready = membership.wait_for(|all| all.connecting.is_empty());
        timeout(CONNECT_TIMEOUT, ready)
            .await
            .context("the generator's clients did not connect")??;
        let lost = membership.borrow().lost.iter().filter(|of| of.0 == Role::Validator).count();
        ensure!(3 * lost <= self.workload.validators as usize, "{lost} validators did not connect");
        let genesis = self.origin.genesis.clone();
        let header = self.client.tip().await?;
        let history_blocks = self.history_blocks;
        self.history.recorder.note(Call::Start { genesis, history_blocks, header, leaves: None });
        self.follow_tip().await.context("reading the chain")?;
        if self.options.fill_window {
            self.fill_window(history_blocks).await.context("filling the history window")?;
        }
        if self.workload.ahead > 0 {
            self.get_ahead().await.context("sealing the first proposals")?;
        }
        let first_tip = self.follow_tip().await.context("reading the chain")?;
        let window_full = self.full_blocks().await + u64::from(WARM_UP_SLOTS) >= history_blocks;

        let auditing = AbortOnDropHandle::new(tokio::spawn(self.auditor.clone().gather_early()));
        let (readings, measured) = self.run_slots().await?;
        self.auditor.note_slots_ended();
        if self.workload.ahead > 0
            && let Err(error) = self.commit_the_rest().await
        {
            self.results.lock().broke_off = Some(format!("{error:#}"));
        }
        self.spot_checks.close();
        self.spot_checks.wait().await;
        self.announce(Notice::End);
        let done = membership.wait_for(|all| all.working.is_empty());
        if timeout(LAST_TALLY_TIMEOUT, done).await.is_err() {
            self.note("some generator processes sent no last tally".into());
        }

        self.say("checking sampled answers against the reference");
        let mut results = std::mem::take(&mut *self.results.lock());
        let oldest = readings.last().map_or(0, |last| last.max(|status| status.oldest_readable));
        let (early, tally) = (auditing.await?, &mut results.unmeasured);
        let mut audited = self.auditor.finish(early, BlockNumber(oldest), tally).await;
        audited.spot_checked_leaves = results.spot_checked;
        let run = Run {
            processes,
            first_tip,
            window_full,
            own_identities: self.options.identities.is_some(),
            digests,
            measured,
            readings,
            audited,
        };
        Ok(Report::new(&self.workload, &self.client, run, results).await)
    }

    /// Gives the servers' status at the edges of the measured slots, and how long those took.
    async fn run_slots(self: &Arc<Self>) -> Result<(Vec<Reading>, Duration)> {
        let workload = &self.workload;
        let mut slots = FuturesOrdered::new();
        let mut readings = FuturesOrdered::new();
        let read_status =
            || AbortOnDropHandle::new(tokio::spawn(Reading::take(self.client.clone())));
        let mut due = Instant::now();
        let (mut measured_from, mut expected_length) = (due, Duration::ZERO);
        for slot in 0..WARM_UP_SLOTS + workload.slots {
            if workload.ahead > 0 && self.check_proposals().await.is_err() {
                break;
            }
            self.announce(Notice::Slot(slot));
            if slot >= WARM_UP_SLOTS {
                readings.push_back(read_status());
            }
            if slot == WARM_UP_SLOTS {
                measured_from = due;
            }
            let mut attempt = 0;
            let mut rng = SeededRng::new(workload.seed).named("reorg").numbered(slot);
            if workload.reorg_every > 0.0 && rng.chance(1.0 / workload.reorg_every) {
                let length =
                    if workload.pace == Pace::Clock { workload.period() } else { expected_length };
                let moment = due + length.mul_f64(rng.unit());
                attempt = self.run_until_rewind(slot, due, moment, rng).await;
                due = Instant::now();
            }
            let this = self.clone();
            let running = async move { this.run_and_record(Round { slot, attempt }, due).await };
            slots.push_back(AbortOnDropHandle::new(tokio::spawn(running)));
            if workload.pace == Pace::Clock {
                due += workload.period();
                sleep_until(due).await;
            } else {
                slots.next().await.transpose()?;
                (expected_length, due) = (due.elapsed(), Instant::now());
            }
        }
        while slots.next().await.transpose()?.is_some() {}
        readings.push_back(read_status());
        let measured = measured_from.elapsed();
        let readings: Vec<_> = readings.collect().await;
        Ok((readings.into_iter().collect::<Result<_, _>>()?, measured))
    }

    async fn run_and_record(self: Arc<Self>, first: Round, due: Instant) {
        let times = self.run_slot(first, due).await;
        let label = match first.slot.checked_sub(WARM_UP_SLOTS) {
            Some(measured) => format!("slot {}/{}", measured + 1, self.workload.slots),
            None => format!("warm-up {}/{WARM_UP_SLOTS}", first.slot + 1),
        };
        self.say(&format!("{label}: {times}"));
        self.auditor.note_slot(times.block);
        if let Some(block) = times.block {
            let this = self.clone();
            let check = async move { timeout(SPOT_CHECK_TIMEOUT, this.spot_check(block)).await };
            self.spot_checks.spawn(check);
        }
        self.results.lock().times.insert(first.slot, times);
    }

    fn announce(&self, notice: Notice) {
        self.workers.announce(&self.workload, &notice);
    }

    fn say(&self, line: &str) {
        (self.options.progress)(line);
    }

    pub fn note(&self, note: String) {
        self.say(&note);
        self.results.lock().notes.push(note);
    }

    fn found_wrong(&self, what: String) {
        self.history.meter.tally().found_wrong(what);
    }
}
