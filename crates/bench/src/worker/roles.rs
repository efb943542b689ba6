//! The clients that act once a round: builders, validators and replayers.

use super::execute::{Executed, execute};
use super::script::Manner;
use super::stage::Stage;
use crate::message::{Entry, News, Progress, Proposal, Round};
use crate::outcome::{Kind, Outcome};
use crate::{WitnessMode, Workload, dice::Dice, fork::AnyFork, recipe::Recipe};
use forkwood_client::{Client, KeyList};
use forkwood_trees::{Code, Header, Result};
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// About this many executions a round are sampled, however many clients there are.
const SAMPLED_A_ROUND: f64 = 48.0;
/// This many validators are also sampled at one common write.
const SAMPLED_IN_COMMON: u32 = 100;

/// One client in one round.
pub struct Turn {
    pub stage: Arc<Stage>,
    pub client: Client,
    /// Among the clients of its kind.
    pub number: u32,
    pub round: Round,
    /// The validators that race the proposer, once enough of them agree.
    pub racers: watch::Receiver<Option<Vec<u32>>>,
}

impl Turn {
    pub async fn build(mut self) {
        let stage = &self.stage.clone();
        let workload = &stage.workload;
        let proposes = self.round.proposer(workload) == self.number;
        let (mut dice, mut manner) = self.prepare("builder");
        (manner.revert_share, manner.sampled) =
            (workload.revert_share(), manner.sampled || proposes);
        let content = dice.named("block");
        let recipe_on = |base| Recipe::new(workload, base, &mut content.clone());
        let building = execute(stage, &self.client, None, recipe_on, manner, None, &mut dice);
        let Some(mut built) = measured(stage, Kind::Build, building).await else { return };
        if !proposes {
            return stage.retire(built.live, built.roots, &mut dice);
        }

        let keys = match &*built.live.fork {
            AnyFork::View(view) if workload.prefetch => view.publish_keys(),
            _ => KeyList::default(),
        };
        if workload.publish {
            // Without it the validators still get their answers, and a lost fork is rebuilt below.
            _ = stage.meter().measure(Kind::Publish, built.live.fork.publish()).await;
        }
        let (recipe, roots) = (built.recipe, built.roots.clone());
        let split = built.split(&self.client);
        self.tell(Progress::Proposed(Proposal { recipe, roots: roots.clone(), keys, split })).await;
        self.agreed_racers().await;
        let due = Instant::now();
        let outcome = loop {
            match commit(stage, &built).await {
                Err(error) if matches!(error.code, Code::ForkNotFound | Code::NotCommitted) => {
                    let base = Some(recipe.base);
                    match execute(stage, &self.client, base, |_| recipe, manner, None, &mut dice)
                        .await
                    {
                        Some(again) => built = again,
                        None => break Err(error),
                    }
                    if built.roots != roots {
                        let what = format!("a block on {} got new roots when rebuilt", recipe.base);
                        stage.found_wrong(what);
                    }
                }
                outcome => break outcome,
            }
        };
        self.raced(outcome, due).await;
    }

    pub async fn validate(mut self, proposed: Recipe, keys: KeyList) {
        let stage = &self.stage.clone();
        let workload = &stage.workload;
        let (mut dice, manner) = self.prepare("validator");
        let revert_share = if workload.replay_reverts { workload.revert_share() } else { 0.0 };
        let sampled_in_common = self.number < SAMPLED_IN_COMMON;
        let manner = Manner {
            revert_share,
            witness: WitnessMode::None,
            timed: true,
            sampled_in_common,
            ..manner
        };
        if workload.start_spread_ms > 0 {
            sleep(Duration::from_millis(workload.start_spread_ms).mul_f64(dice.unit())).await;
        }
        let recipe = self.round.block_of(workload, self.number, &proposed);
        let base = Some(recipe.base);
        let validating =
            execute(stage, &self.client, base, |_| recipe, manner, Some(&keys), &mut dice);
        let Some(done) = measured(stage, Kind::Validation, validating).await else { return };
        let (roots, split) = (done.roots.clone(), done.split(&self.client));
        self.tell(Progress::Voted { validator: self.number, roots, split }).await;
        if workload.racers > 1 && self.agreed_racers().await.contains(&self.number) {
            let due = Instant::now();
            return self.raced(commit(stage, &done).await, due).await;
        }
        stage.retire(done.live, done.roots, &mut dice);
    }

    pub async fn replay(self) {
        let stage = &self.stage;
        let (mut dice, manner) = self.prepare("replayer");
        let chain = stage.chain();
        let replayable = chain.unfinalized().iter().filter_map(|l| Some((l.number, l.recipe?)));
        let replayable: Vec<_> = replayable.collect();
        let place = dice.below(replayable.len() as u64) as usize;
        let Some(&(block, recipe)) = replayable.get(place) else { return };
        let base = Some(recipe.base);
        let Some(done) =
            execute(stage, &self.client, base, |_| recipe, manner, None, &mut dice).await
        else {
            return;
        };
        match stage.history.header(&self.client, block).await {
            Ok(header) if header.trees == done.roots => stage.meter().tally().replays += 1,
            Ok(_) => stage.found_wrong(format!("block {block} replays to other roots")),
            Err(_counted) => {}
        }
        stage.retire(done.live, done.roots, &mut dice);
    }

    fn prepare(&self, role: &str) -> (Dice, Manner) {
        let workload: &Workload = &self.stage.workload;
        let mut dice = self.round.dice(workload).named(role).numbered(self.number);
        let clients = workload.builders + workload.validators + workload.replayers;
        let sizes = &workload.txs_per_write;
        let manner = Manner {
            txs_per_write: sizes[self.number as usize % sizes.len()],
            reads_per_write: workload.reads_per_write,
            witness: workload.witness,
            revert_share: 0.0,
            execution: workload.execution,
            timed: false,
            sampled_in_common: false,
            sampled: dice.chance(SAMPLED_A_ROUND / f64::from(clients)),
        };
        (dice, manner)
    }

    async fn agreed_racers(&mut self) -> Vec<u32> {
        let agreed = self.racers.wait_for(Option::is_some).await.map(|racers| racers.clone());
        match agreed {
            Ok(racers) => racers.unwrap_or_default(),
            // The round was dropped, which also cancels this task.
            Err(_) => std::future::pending().await,
        }
    }

    async fn raced(&self, outcome: Result<Header>, due: Instant) {
        let outcome = outcome.map(|header| header.number).map_err(|error| error.code);
        self.tell(Progress::Raced(Entry { outcome, took: due.elapsed() })).await;
    }

    async fn tell(&self, progress: Progress) {
        self.stage.tell(News::Round(self.round, progress)).await;
    }
}

async fn measured<T>(
    stage: &Stage,
    kind: Kind,
    execution: impl Future<Output = Option<T>>,
) -> Option<T> {
    let operation = stage.meter().begin(kind, Instant::now());
    let executed = execution.await;
    operation.end_as(if executed.is_some() { Outcome::Answered } else { Outcome::Refused });
    executed
}

/// Commits the executed block, and checks that the new block is that one.
async fn commit(stage: &Stage, done: &Executed) -> Result<Header> {
    let metadata = done.recipe.to_metadata(stage.workload.execution);
    let header = done.live.fork.commit_to_verdict(metadata).await?;
    if header.trees != done.roots || header.parent != done.recipe.base {
        stage.found_wrong(format!("block {} is not its fork's", header.number));
    }
    Ok(header)
}
