//! Executing a block on a fork: sending its script through the pipeline, and checking the answers.

use super::script::{Check, Manner, Script};
use super::stage::{LiveFork, RETRY_PAUSE, Stage};
use crate::{audit::Sample, dice::Dice, recipe::Recipe, tally::Tally, targets::Targets};
use forkwood_client::{Client, Fork};
use forkwood_trees::{Answer, BlockNumber, Code, Op, Read, Result, TreeState};
use futures::{FutureExt, StreamExt, stream::FuturesOrdered};
use tokio::time::{Instant, sleep};

pub struct Executed {
    pub live: LiveFork,
    pub recipe: Recipe,
    pub roots: Vec<TreeState>,
}

/// Forks and executes, and starts again when the fork is lost. `None` if that cannot help.
pub async fn execute(
    stage: &Stage,
    client: &Client,
    base: Option<BlockNumber>,
    recipe_on: impl Fn(BlockNumber) -> Recipe,
    manner: Manner,
    dice: &mut Dice,
) -> Option<Executed> {
    loop {
        let attempt = async {
            let live = stage.fork(client, base).await?;
            let (fork, chain) = (&live.fork, stage.chain());
            let recipe = recipe_on(fork.base().number);
            let (workload, origin) = (&stage.workload, &*stage.origin);
            let targets =
                Targets { workload, origin, chain: &chain, base: fork.base(), recipe: &recipe };
            let roots = send(stage, fork, Script::new(targets, manner, dice)).await?;
            Ok(Executed { live, recipe, roots })
        };
        match attempt.await {
            Ok(executed) => return Some(executed),
            Err(error) if stage.refused(&error) => sleep(RETRY_PAUSE).await,
            Err(_) => return None,
        }
    }
}

/// Sends the whole script, and gives the roots that it ends with.
async fn send(stage: &Stage, fork: &Fork, mut script: Script<'_>) -> Result<Vec<TreeState>> {
    let mut receiver =
        Receiver { stage, recipe: script.targets.recipe, timed: script.manner.timed, roots: None };
    let mut in_flight = FuturesOrdered::new();
    loop {
        let due = Instant::now();
        let (ops, checks) = script.next_batch();
        if ops.is_empty() {
            break;
        }
        let reads =
            ops.iter().map(|op| if let Op::Read(read) = op { Some(read.clone()) } else { None });
        let asked: Vec<_> = reads.zip(checks).collect();
        in_flight.push_back(fork.submit(ops).map(move |answers| (due, asked, answers)));
        if stage.workload.pipeline == 0 {
            tokio::task::yield_now().await;
            while let Some(Some(batch)) = in_flight.next().now_or_never() {
                receiver.receive(batch)?;
            }
        } else if let Some(batch) = in_flight.next().await {
            receiver.receive(batch)?;
        }
    }
    while let Some(batch) = in_flight.next().await {
        receiver.receive(batch)?;
    }
    receiver.roots.ok_or_else(|| Code::InvalidArgument.because("the fork gave no roots"))
}

type Batch = (Instant, Vec<(Option<Read>, Check)>, Vec<Result<Answer>>);

struct Receiver<'a> {
    stage: &'a Stage,
    recipe: &'a Recipe,
    timed: bool,
    roots: Option<Vec<TreeState>>,
}

impl Receiver<'_> {
    fn receive(&mut self, (due, asked, answers): Batch) -> Result<()> {
        let latency = due.elapsed();
        let answers = answers.into_iter().collect::<Result<Vec<_>>>()?;
        let mut tally = self.stage.tally.lock();
        if answers.len() != asked.len() {
            tally.found_wrong(format!("{} operations got {} answers", asked.len(), answers.len()));
        }
        let reads_before = tally.reads;
        for ((read, check), mut answer) in asked.into_iter().zip(answers) {
            if let Some(tamper) = &self.stage.tamper {
                tamper(&mut answer);
            }
            self.check(&mut tally, read, check, answer);
        }
        if self.timed {
            let reads = tally.reads - reads_before;
            tally.validator_reads.record(latency, reads);
        }
        Ok(())
    }

    fn check(&mut self, tally: &mut Tally, read: Option<Read>, check: Check, answer: Answer) {
        let recipe = *self.recipe;
        let sample = |txs, read, answer| Sample { recipe, txs, read, answer };
        match (check, read, answer) {
            (Check::Nothing, _, Answer::Depth(_)) => {}
            (Check::Written, _, Answer::Written) => tally.writes += 1,
            (Check::Read { expected, sample_at }, Some(read), answer) => {
                tally.answered(recipe.base, &read, expected, &answer);
                tally.samples.extend(sample_at.map(|txs| sample(txs, read, answer)));
            }
            (Check::Roots { sample_at }, _, Answer::Roots(roots)) => {
                let sampled = |txs| sample(txs, Read::Roots, Answer::Roots(roots.clone()));
                tally.samples.extend(sample_at.map(sampled));
                self.roots = Some(roots);
            }
            (Check::Insert { tree, items, sample_at }, _, answer) => {
                let low_leaves = match answer {
                    Answer::Sequential(witness) => witness.low_leaves,
                    Answer::Batch(witness) => witness.low_leaves,
                    _ => Vec::new(),
                };
                if low_leaves.len() != items {
                    tally.found_wrong(format!("{items} items got {} witnesses", low_leaves.len()));
                }
                // An insert's first witness shows the tree as it was before the insert.
                if let (Some(txs), Some(first)) = (sample_at, low_leaves.into_iter().next()) {
                    let index = first.index;
                    tally.samples.extend([
                        sample(txs, Read::Leaf { tree, index }, Answer::Leaf(Some(first.leaf))),
                        sample(txs, Read::Path { tree, index }, Answer::Path(first.path)),
                    ]);
                }
            }
            (_, _, answer) => tally.found_wrong(format!("an answer of another kind: {answer:?}")),
        }
    }
}
