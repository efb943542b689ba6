//! The clients that act once a round: builders, validators and replayers.

use super::ahead;
use super::echo::Recording;
use super::execute::{Executed, execute};
use super::late::Claim;
use super::script::ExecutionOptions;
use super::shared::Shared;
use super::verify;
use crate::message::{Entry, News, Progress, Proposal, Round};
use crate::outcome::{Kind, Outcome};
use crate::{WitnessMode, Workload, fork::AnyFork, recipe::Recipe, rng::SeededRng};
use crate::{split::Split, tails::Finish, tally::Hosted};
use forkwood_client::{Client, KeyList};
use forkwood_trees::{Answer, BlockNumber, Code, Header, KeysDigest, Read, Result, SharedKeys};
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// About this many executions a round are sampled, however many clients there are.
const SAMPLED_PER_ROUND: f64 = 48.0;
/// This many validators are also sampled at one common write.
const SAMPLED_IN_COMMON: u32 = 100;

/// One client in one round.
pub struct Turn {
    pub shared: Arc<Shared>,
    pub client: Client,
    /// The client's number among those of its kind.
    pub number: u32,
    pub round: Round,
    /// The validators that race the proposer, once enough of them agree.
    pub racers: watch::Receiver<Option<Vec<u32>>>,
}

impl Turn {
    pub async fn build(mut self, claim: Claim) {
        let shared = &self.shared.clone();
        let workload = &shared.workload;
        let proposes = self.round.proposer(workload) == self.number;
        let (rng, mut options) = self.prepare("builder");
        (options.revert_share, options.sampled) =
            (workload.revert_share(), options.sampled || proposes);
        let content = rng.named("block");
        let recipe_on = |base| Recipe::new(workload, base, &mut content.clone());
        let building = claim.run(|| async {
            let mut rng = rng.clone();
            let building = execute(shared, &self.client, None, recipe_on, options, None, &mut rng);
            Some((measured(shared, Kind::Build, building).await?, rng))
        });
        let Some((mut built, mut rng)) = building.await.flatten() else { return };
        if !proposes {
            let split = built.split(&self.client);
            self.finished(Kind::Build, &mut built, *split).await;
            return shared.retire(built.live, built.roots, &mut rng);
        }

        let has_roots = Instant::now();
        let (mut keys, mut named_keys) = (KeyList::default(), Vec::new());
        match &*built.live.fork {
            AnyFork::View(_) if !workload.prefetch => {}
            AnyFork::View(view) if workload.verify || workload.echo_share > 0.0 => {
                keys = view.publish_keys();
            }
            AnyFork::View(view) => {
                named_keys = view.publish_named_keys().unwrap_or_default();
                if shared.awaits_key_lists {
                    until_all_servers_have(&self.client, built.recipe.base, view.keys_read()).await;
                }
            }
            _ => {}
        }
        let (recipe, roots) = (built.recipe, built.roots.clone());
        let mut sealed = None;
        while workload.ahead > 0 && sealed.is_none() {
            match ahead::propose(shared, &self.client, &built).await {
                Ok(proposal) => sealed = Some(Box::new(proposal)),
                Err(_) if self.rebuild(&mut built, options, &mut rng).await => {}
                Err(_) => return,
            }
        }
        if workload.publish && sealed.is_none() {
            // Without it the validators still get their answers, and a lost fork is rebuilt below.
            _ = shared.meter().measure(Kind::Publish, built.live.fork.publish()).await;
        }
        let (split, publishing) = (built.split(&self.client), has_roots.elapsed());
        let chain = *split;
        let proposal =
            Proposal { recipe, roots, keys, named_keys, split, publishing, sealed: sealed.clone() };
        self.tell(Progress::Proposed(proposal)).await;
        self.finished(Kind::Build, &mut built, chain).await;
        self.agreed_racers().await;
        let due = Instant::now();
        if let Some(sealed) = sealed {
            return self.raced(ahead::commit_due(shared, &self.client, &sealed).await, due).await;
        }
        let outcome = loop {
            match commit(shared, &built).await {
                Err(error) if matches!(error.code, Code::ForkNotFound | Code::NotCommitted) => {
                    if !self.rebuild(&mut built, options, &mut rng).await {
                        break Err(error);
                    }
                }
                outcome => break outcome,
            }
        };
        self.raced(outcome, due).await;
    }

    /// Executes the block of a lost fork again. False if that cannot be done.
    async fn rebuild(
        &self,
        built: &mut Executed,
        options: ExecutionOptions,
        rng: &mut SeededRng,
    ) -> bool {
        let (shared, recipe) = (&self.shared, built.recipe);
        let again =
            execute(shared, &self.client, Some(recipe.base), |_| recipe, options, None, rng);
        let Some(again) = again.await else { return false };
        if again.roots != built.roots {
            shared.found_wrong(format!("a block on {} got new roots when rebuilt", recipe.base));
        }
        *built = again;
        true
    }

    pub async fn validate(mut self, proposal: Arc<Proposal>, recording: Arc<Recording>) {
        let shared = &self.shared.clone();
        let workload = &shared.workload;
        let (mut rng, options) = self.prepare("validator");
        let revert_share = if workload.replay_reverts { workload.revert_share() } else { 0.0 };
        let sampled_in_common = self.number < SAMPLED_IN_COMMON;
        let options = ExecutionOptions {
            revert_share,
            witness: WitnessMode::None,
            timed: true,
            sampled_in_common,
            ..options
        };
        if workload.start_spread_ms > 0 {
            sleep(Duration::from_millis(workload.start_spread_ms).mul_f64(rng.unit())).await;
        }
        let recipe = self.round.block_of(workload, self.number, &proposal.recipe);
        // A block of the validator's own has no witness.
        let checks = workload.checks_witness(self.number).filter(|_| recipe == proposal.recipe);
        if let Some(checks) = checks {
            let operation = shared.meter().begin(Kind::Validation, Instant::now());
            let done = verify::validate(shared, &self.client, &proposal, options, checks).await;
            operation.end_as(if done.is_some() { Outcome::Answered } else { Outcome::Refused });
            let Some((roots, split)) = done else { return self.give_up().await };
            return self.tell(Progress::Voted { validator: self.number, roots, split }).await;
        }
        let base = Some(recipe.base);
        let echoes = recipe == proposal.recipe && workload.echoes(self.number);
        let options = ExecutionOptions { echoes, ..options };
        let validating =
            execute(shared, &self.client, base, |_| recipe, options, Some(&recording), &mut rng);
        let Some(mut done) = measured(shared, Kind::Validation, validating).await else {
            return self.give_up().await;
        };
        let (roots, split) = (done.roots.clone(), done.split(&self.client));
        self.tell(Progress::Voted { validator: self.number, roots, split: split.clone() }).await;
        self.finished(Kind::Validation, &mut done, *split).await;
        if workload.racers > 1 && self.agreed_racers().await.contains(&self.number) {
            let due = Instant::now();
            return self.raced(commit(shared, &done).await, due).await;
        }
        shared.retire(done.live, done.roots, &mut rng);
    }

    async fn finished(&self, kind: Kind, done: &mut Executed, split: Split) {
        let (server, moves) = (done.live.fork.server().await, done.live.fork.rebuilds());
        let (slot, client) = (self.round.slot, self.number);
        let finish = Finish { slot, kind, client, server, moves, split };
        self.shared.meter().tally().finishes.push(finish);
    }

    async fn give_up(&self) {
        self.tell(Progress::GaveUp { validator: self.number }).await;
    }

    pub async fn replay(self) {
        let shared = &self.shared;
        let (mut rng, options) = self.prepare("replayer");
        let chain = shared.chain();
        let replayable = chain.unfinalized().iter().filter_map(|l| Some((l.number, l.recipe?)));
        let replayable: Vec<_> = replayable.collect();
        let place = rng.below(replayable.len() as u64) as usize;
        let Some(&(block, recipe)) = replayable.get(place) else { return };
        let base = Some(recipe.base);
        let Some(done) =
            execute(shared, &self.client, base, |_| recipe, options, None, &mut rng).await
        else {
            return;
        };
        match shared.history.header(&self.client, block).await {
            Ok(header) if header.trees == done.roots => shared.meter().tally().replays += 1,
            Ok(_) => shared.found_wrong(format!("block {block} replays to other roots")),
            Err(_counted) => {}
        }
        shared.retire(done.live, done.roots, &mut rng);
    }

    fn prepare(&self, role: &str) -> (SeededRng, ExecutionOptions) {
        let workload: &Workload = &self.shared.workload;
        let mut rng = self.round.rng(workload).named(role).numbered(self.number);
        let clients = workload.builders + workload.validators + workload.replayers;
        let sizes = &workload.txs_per_write;
        let options = ExecutionOptions {
            txs_per_write: sizes[self.number as usize % sizes.len()],
            reads_per_write: workload.reads_per_write,
            witness: workload.witness,
            revert_share: 0.0,
            execution: workload.execution,
            echoes: false,
            timed: false,
            sampled_in_common: false,
            sampled: rng.chance(SAMPLED_PER_ROUND / f64::from(clients)),
        };
        (rng, options)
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
        self.shared.tell(News::Round(self.round, progress)).await;
    }
}

async fn measured(
    shared: &Shared,
    kind: Kind,
    execution: impl Future<Output = Option<Executed>>,
) -> Option<Executed> {
    let started = Instant::now();
    let operation = shared.meter().begin(kind, started);
    let executed = execution.await;
    operation.end_as(if executed.is_some() { Outcome::Answered } else { Outcome::Refused });
    if let Some(server) = executed.as_ref()?.live.fork.server().await {
        let hosted = Hosted { executions: 1, time: started.elapsed() };
        shared.meter().tally().add_hosted(server, kind, hosted);
    }
    executed
}

/// Commits the executed block, and checks that the new block is that one.
async fn commit(shared: &Shared, done: &Executed) -> Result<Header> {
    let metadata = done.recipe.to_metadata(shared.workload.execution);
    let header = done.live.fork.commit_to_verdict(metadata).await?;
    if header.trees != done.roots || header.parent != done.recipe.base {
        shared.found_wrong(format!("block {} is not its fork's", header.number));
    }
    Ok(header)
}

async fn until_all_servers_have(client: &Client, base: BlockNumber, keys: KeyList) {
    for (tree, keys) in &keys.0 {
        let read =
            Read::SharedValues { tree: *tree, keys: SharedKeys::Named(KeysDigest::of(keys)) };
        for server in client.servers().iter().map(|server| client.on(server.id)) {
            while server.read(base, vec![read.clone()]).await == [Ok(Answer::KeysUnknown)] {
                sleep(Duration::from_millis(5)).await;
            }
        }
    }
}
