//! Executing a block on a fork: sending its script through the pipeline, and checking the answers.

use super::echo::Recording;
use super::script::{Check, ExecutionOptions, Script};
use super::shared::{LiveFork, Shared, may_pass};
use super::transfers;
use crate::fork::{AnyFork, ForkKind};
use crate::history::RETRY_PAUSE;
use crate::{Execution, outcome::Kind, split::Split};
use crate::{recipe::Recipe, rng::SeededRng, sample::Sample, targets::Targets};
use forkwood_client::Client;
use forkwood_trees::{Answer, BlockNumber, Code, Op, Read, Result, TreeState};
use futures::{FutureExt, StreamExt, future::join, stream::FuturesOrdered};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

pub struct Executed {
    pub live: LiveFork,
    pub recipe: Recipe,
    pub roots: Vec<TreeState>,
    started: Instant,
    opened: Instant,
}

impl Executed {
    /// Where the time has gone, from the execution's start until now. Call it once.
    pub fn split(&self, client: &Client) -> Box<Split> {
        Box::new(Split::new(
            self.started.elapsed(),
            self.opened - self.started,
            client.take_request_times(),
        ))
    }
}

/// Forks and executes, and starts again when the fork is lost. `None` if that cannot help.
pub async fn execute(
    shared: &Shared,
    client: &Client,
    base: Option<BlockNumber>,
    recipe_on: impl Fn(BlockNumber) -> Recipe,
    options: ExecutionOptions,
    proposed: Option<&Recording>,
    rng: &mut SeededRng,
) -> Option<Executed> {
    let kind = match options.execution {
        Execution::Transfers if options.echoes => ForkKind::Plain,
        Execution::Transfers => ForkKind::View,
        // A replayable fork's requests cannot overlap.
        Execution::Batches if shared.workload.failover && shared.workload.pipeline > 0 => {
            ForkKind::Replayable
        }
        Execution::Batches => ForkKind::Plain,
    };
    let started = Instant::now();
    loop {
        let attempt = async {
            // Starts the sums afresh, and has the server report its part for this fork.
            client.take_request_times();
            let live = shared.fork(client, base, kind).await?;
            let opened = Instant::now();
            let (fork, chain) = (&*live.fork, shared.chain());
            let recipe = recipe_on(live.fork.base().number);
            let roots = if let AnyFork::View(view) = fork {
                transfers::execute(shared, view, recipe, options, proposed).await?
            } else if let Some(proposed) = proposed.filter(|_| options.echoes) {
                proposed.echo(shared, client, fork).await?
            } else {
                let targets = shared.targets(&chain, live.fork.base(), &recipe);
                send(shared, fork, Script::new(targets, shared.writes(recipe), options, rng))
                    .await?
            };
            Ok(Executed { live, recipe, roots, started, opened })
        };
        match attempt.await {
            Ok(executed) => return Some(executed),
            Err(error) if may_pass(&error) => sleep(RETRY_PAUSE).await,
            Err(_) => return None,
        }
    }
}

/// Sends the whole script, and gives the roots that it ends with.
async fn send(shared: &Shared, fork: &AnyFork, mut script: Script<'_>) -> Result<Vec<TreeState>> {
    let mut receiver = Receiver { shared, targets: script.targets, roots: None };
    if shared.workload.pipeline == 0 {
        let mut in_flight = FuturesOrdered::new();
        while let Some(request) = Request::next_of(&mut script) {
            in_flight.push_back(request.submit(shared, fork));
            yield_now().await;
            while let Some(Some(answered)) = in_flight.next().now_or_never() {
                receiver.receive(answered?);
            }
        }
        while let Some(answered) = in_flight.next().await {
            receiver.receive(answered?);
        }
    } else {
        let (mut next, mut unchecked) = (Request::next_of(&mut script), None);
        while let Some(request) = next {
            // The generator's own work waits until all clients that have answers have sent again.
            let meanwhile = async {
                yield_now().await;
                unchecked.take().into_iter().for_each(|answered| receiver.receive(answered));
                Request::next_of(&mut script)
            };
            let answered;
            (answered, next) = join(request.submit(shared, fork), meanwhile).await;
            unchecked = Some(answered?);
        }
        unchecked.into_iter().for_each(|answered| receiver.receive(answered));
    }
    receiver.roots.ok_or_else(|| Code::InvalidArgument.because("the fork gave no roots"))
}

/// Each operation's read, if it is one, and what to do with its answer.
type Asked = Vec<(Option<Read>, Check)>;

/// Operations that are sent together.
struct Request {
    ops: Vec<Op>,
    asked: Asked,
    timed_reads: u64,
}

impl Request {
    fn next_of(script: &mut Script) -> Option<Self> {
        let (ops, checks) = script.next_batch();
        let reads =
            ops.iter().map(|op| if let Op::Read(read) = op { Some(read.clone()) } else { None });
        let asked: Asked = reads.zip(checks).collect();
        let is_timed =
            |(_, check): &&_| script.options.timed && matches!(check, Check::Read { .. });
        let timed_reads = asked.iter().filter(is_timed).count() as u64;
        (!ops.is_empty()).then_some(Self { ops, asked, timed_reads })
    }

    fn submit(
        self,
        shared: &Shared,
        fork: &AnyFork,
    ) -> impl Future<Output = Result<(Asked, Vec<Answer>)>> {
        let Self { ops, asked, timed_reads } = self;
        let operation = shared.meter().begin(Kind::Request, Instant::now());
        let operation = operation.with_validator_reads(timed_reads);
        fork.submit(ops).map(move |answers| {
            let answers = answers.into_iter().collect::<Result<Vec<_>>>();
            operation.end(answers.as_ref().err());
            Ok((asked, answers?))
        })
    }
}

/// What one response adds to the tally.
#[derive(Default)]
struct Found {
    reads: u64,
    writes: u64,
    samples: Vec<Sample>,
    wrong: Vec<String>,
}

struct Receiver<'a> {
    shared: &'a Shared,
    targets: Targets<'a>,
    roots: Option<Vec<TreeState>>,
}

impl Receiver<'_> {
    fn receive(&mut self, (asked, answers): (Asked, Vec<Answer>)) {
        // Checking takes microseconds, for which the other clients should not wait.
        let mut found = Found::default();
        if answers.len() != asked.len() {
            found.wrong.push(format!("{} operations got {} answers", asked.len(), answers.len()));
        }
        for ((read, check), mut answer) in asked.into_iter().zip(answers) {
            if let Some(tamper) = &self.shared.tamper {
                tamper(&mut answer);
            }
            self.check(&mut found, read, check, answer);
        }
        let mut tally = self.shared.meter().tally();
        tally.reads += found.reads;
        tally.writes += found.writes;
        tally.samples.append(&mut found.samples);
        found.wrong.into_iter().for_each(|what| tally.found_wrong(what));
    }

    fn check(&mut self, found: &mut Found, read: Option<Read>, check: Check, answer: Answer) {
        let (execution, recipe) = (Execution::Batches, *self.targets.recipe);
        let sample = |txs, read, answer| Sample { execution, recipe, txs, read, answer };
        match (check, read, answer) {
            (Check::Nothing, _, Answer::Depth(_)) => {}
            (Check::Written, _, Answer::Written) => found.writes += 1,
            (Check::Read { expected, sample_at }, Some(read), answer) => {
                found.reads += 1;
                found.wrong.extend(self.shared.fault_in(self.targets, &read, expected, &answer));
                found.samples.extend(sample_at.map(|txs| sample(txs, read, answer)));
            }
            (Check::Roots { sample_at }, _, Answer::Roots(roots)) => {
                let sampled = |txs| sample(txs, Read::Roots, Answer::Roots(roots.clone()));
                found.samples.extend(sample_at.map(sampled));
                self.roots = Some(roots);
            }
            (Check::Insert { tree, items, sample_at }, _, answer) => {
                let low_leaves = match answer {
                    Answer::Sequential(witness) => witness.low_leaves,
                    Answer::Batch(witness) => witness.low_leaves,
                    _ => Vec::new(),
                };
                if low_leaves.len() != items {
                    found.wrong.push(format!("{items} items got {} witnesses", low_leaves.len()));
                }
                // An insert's first witness shows the tree as it was before the insert.
                if let (Some(txs), Some(first)) = (sample_at, low_leaves.into_iter().next()) {
                    let index = first.index;
                    found.samples.extend([
                        sample(txs, Read::Leaf { tree, index }, Answer::Leaf(Some(first.leaf))),
                        sample(txs, Read::Path { tree, index }, Answer::Path(first.path)),
                    ]);
                }
            }
            (_, _, answer) => found.wrong.push(format!("an answer of another kind: {answer:?}")),
        }
    }
}
