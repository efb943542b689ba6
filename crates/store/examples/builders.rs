//! The CPU that building a block takes in the embedded store, also in units of the bare hash kernel.
//!
//!     cargo run --release --example builders -- DIR JOB [FORKS] [GAP_US] [LEAVES]
//!
//! It fills DIR on first use. JOB is `commit`, or one of the names in [`requests`]. Without a gap, the forks take
//! turns on one core, a request at a time, and the kernel is timed between their requests. With one,
//! they run on all cores and each rests that long between requests, as over a network.

use forkwood_store::{Fork, Options, Store};
use forkwood_trees::seed::{SeededTree, below, mix};
use forkwood_trees::{
    AttemptId, Field, Genesis, Item, LeafIndex, Op, Read, Seed, TreeId, WitnessKind, Write,
};
use rustix::time::{ClockId, clock_gettime};
use std::path::PathBuf;
use std::time::{Duration, Instant};

type Outcome<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;
type Requests = Vec<Vec<Op>>;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TREES: [TreeId; 3] = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];
const TXS_PER_BLOCK: usize = 8000;
const TXS_PER_WRITE: usize = 27;
const WINDOW_BLOCKS: u64 = 16;

/// The default workload's transactions and reads.
struct Draw<'a> {
    seeded: &'a [SeededTree; 3],
    stream: u64,
    drawn: u64,
}

impl Draw<'_> {
    fn below(&mut self, bound: u64) -> u64 {
        self.drawn += 1;
        below(mix(self.stream, self.drawn), bound)
    }

    fn field(&mut self) -> Field {
        Field::from_noise(self.below(u64::MAX))
    }

    fn index(&mut self, tree: usize) -> LeafIndex {
        LeafIndex(self.below(self.seeded[tree].size()))
    }

    /// Old or new, with equal chances.
    fn key(&mut self, tree: usize) -> Field {
        let index = self.index(tree);
        if self.below(2) == 0 { self.seeded[tree].key(index) } else { self.field() }
    }

    fn items(&mut self, txs: usize) -> [Vec<Item>; 3] {
        let notes = (0..2 * txs).map(|_| self.field().into()).collect();
        let nullifiers = (0..2 * txs).map(|_| self.field().into()).collect();
        let slots = (0..txs).map(|_| Item { key: self.key(2), value: self.field() }).collect();
        [notes, nullifiers, slots]
    }

    fn write(&mut self, txs: usize) -> Op {
        Write { trees: TREES.into_iter().zip(self.items(txs)).collect() }.into()
    }

    fn inserts(&mut self, txs: usize, nullifier_witness: WitnessKind) -> [Op; 3] {
        let [notes, nullifiers, slots] = self.items(txs);
        [
            Op::Insert { tree: TREES[1], items: nullifiers, witness: nullifier_witness },
            Op::Insert { tree: TREES[2], items: slots, witness: WitnessKind::Sequential },
            Write::default().with(TREES[0], notes).into(),
        ]
    }

    fn read(&mut self) -> Op {
        let kind = self.below(100);
        let at = if kind < 40 { 1 + self.below(3) / 2 } else { self.below(5) / 2 } as usize;
        let tree = TREES[at];
        Op::Read(match kind {
            ..40 => Read::LowLeaf { tree, key: self.key(at) },
            40..75 => Read::Leaf { tree, index: self.index(at) },
            75..90 => Read::Find { tree, values: vec![self.key(at)], from: LeafIndex(0) },
            _ => Read::Path { tree, index: self.index(at) },
        })
    }

    fn then_reads(&mut self, changes: impl IntoIterator<Item = Op>) -> Vec<Op> {
        changes.into_iter().chain((0..10).map(|_| self.read())).collect()
    }

    /// What a prover asks for each transaction.
    fn proof(&mut self, notes_size: u64) -> Vec<Op> {
        let path = Read::Path { tree: TreeId::NOTES, index: LeafIndex(notes_size) };
        let inserts = self.inserts(1, WitnessKind::Batch { subtree_height: 1 });
        [Read::Roots.into(), path.into()].into_iter().chain(inserts).collect()
    }
}

/// The requests of one fork.
fn requests(job: &str, draw: &mut Draw, notes_size: u64, block: u64) -> Outcome<Requests> {
    let writes = 0..TXS_PER_BLOCK / TXS_PER_WRITE;
    let roots = || Op::Read(Read::Roots);
    let mut requests: Requests = match job {
        "block" | "validators" => {
            let mut content = Draw { stream: block, drawn: 0, ..*draw };
            let request = |_| draw.then_reads([content.write(TXS_PER_WRITE)]);
            writes.map(request).collect()
        }
        "two-paths" => {
            let request = |_| {
                let paths = [0, 1].map(|at| Read::Path { tree: TREES[at], index: draw.index(at) });
                [draw.write(20)].into_iter().chain(paths.map(Op::Read)).collect()
            };
            (0..TXS_PER_BLOCK / 20).map(request).collect()
        }
        "batch" => vec![vec![draw.write(TXS_PER_BLOCK)]],
        "transactions" => (0..1000).map(|_| vec![draw.write(1), roots()]).collect(),
        "witnesses" => {
            let request = |_| {
                let inserts = draw.inserts(TXS_PER_WRITE, WitnessKind::Sequential);
                [draw.then_reads(inserts), vec![roots()]].concat()
            };
            writes.map(request).collect()
        }
        "prover" => {
            let txs: Vec<_> =
                (0..TXS_PER_BLOCK as u64).map(|tx| draw.proof(notes_size + 2 * tx)).collect();
            txs.chunks(200).map(<[_]>::concat).collect()
        }
        "search" => {
            let prefix = vec![draw.write(4000)];
            let tried = |_| vec![Op::Checkpoint, draw.write(5), roots(), Op::Revert];
            [prefix].into_iter().chain((0..500).map(tried)).collect()
        }
        _ => return Err(format!("there is no job {job}").into()),
    };
    requests.push(vec![roots()]);
    Ok(requests)
}

fn cpu_s(clock: ClockId) -> f64 {
    let now = clock_gettime(clock);
    now.tv_sec as f64 + now.tv_nsec as f64 / 1e9
}

#[derive(Default)]
struct KernelTimer {
    cpu_s: f64,
    hashes: usize,
}

impl KernelTimer {
    fn sample(&mut self) {
        let (pairs, mut parents) = ([[[1; 32]; 2]; 256], [[0; 32]; 256]);
        let started = cpu_s(ClockId::ThreadCPUTime);
        forkwood_hash::hash_batch(std::hint::black_box(&pairs), &mut parents);
        self.cpu_s += cpu_s(ClockId::ThreadCPUTime) - started;
        self.hashes += pairs.len();
    }
}

/// Runs every fork's next request in turn.
async fn run_in_turn(work: &mut [(Fork, Requests)], kernel: &mut KernelTimer) -> Outcome<()> {
    for request in 0..work[0].1.len() {
        for (fork, requests) in &mut *work {
            for answer in fork.run(&requests[request]).await {
                answer?;
            }
        }
        kernel.sample();
    }
    Ok(())
}

/// Returns the fork, and how long it waited for its answers.
async fn run_with_gaps(mut work: (Fork, Requests), gap: Duration) -> Outcome<(Fork, Duration)> {
    let mut waited = Duration::ZERO;
    for request in &work.1 {
        let asked = Instant::now();
        for answer in work.0.run(request).await {
            answer?;
        }
        waited += asked.elapsed();
        tokio::time::sleep(gap).await;
    }
    Ok((work.0, waited))
}

/// Each block's roots, and then its proof and its layer, which a commit waits for unless it was
/// published. The fork is dropped, so the state stays as it is.
async fn measure_commits(store: &Store, blocks: u32, write: impl Fn() -> Op) -> Outcome<()> {
    for _ in 0..blocks {
        let (mut fork, ops) = (store.fork(None)?, [write(), Read::Roots.into()]);
        let now = || (Instant::now(), cpu_s(ClockId::ProcessCPUTime));
        let started = now();
        for answer in fork.run(&ops).await {
            answer?;
        }
        let hashed = now();
        fork.propose(AttemptId(rand::random()), Vec::new()).await?;
        for (what, from, to) in [("roots", started, hashed), ("proof", hashed, now())] {
            let (wall_ms, cpu_ms) = ((to.0 - from.0).as_millis(), (to.1 - from.1) * 1e3);
            print!("{what}: {wall_ms} ms, with {cpu_ms:.0} ms of CPU; ");
        }
        println!();
        drop(fork);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

struct Settings {
    dir: PathBuf,
    job: String,
    forks: u32,
    gap: Duration,
    leaves: u64,
}

fn main() -> Outcome<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [dir, job, numbers @ ..] = &args[..] else {
        return Err("usage: builders DIR JOB [FORKS] [GAP_US] [LEAVES]".into());
    };
    let number = |at: usize, default: u64| numbers.get(at).map_or(Ok(default), |it| it.parse());
    let settings = Settings {
        dir: dir.into(),
        job: job.clone(),
        forks: number(0, 4)?.try_into()?,
        gap: Duration::from_micros(number(1, 0)?),
        leaves: number(2, 12_000_000)?,
    };
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if settings.gap.is_zero() && settings.job != "commit" && Store::exists(&settings.dir) {
        forkwood_store::use_cores(1);
        runtime = tokio::runtime::Builder::new_current_thread();
    }
    runtime.enable_all().build()?.block_on(measure(settings))
}

async fn measure(Settings { dir, job, forks, gap, leaves }: Settings) -> Outcome<()> {
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves }), ..Genesis::default() };
    let seeded = TREES.map(|tree| SeededTree::new(&genesis, tree).expect("the genesis is valid"));
    let draw = |stream| Draw { seeded: &seeded, stream, drawn: 0 };
    let options = Options { scrub_bytes_per_s: 0, ..Options::default() };
    if !Store::exists(&dir) {
        Store::create(&dir, &genesis, WINDOW_BLOCKS, &options, &|_| ())?;
    }
    let store = Store::open(&dir, options)?;
    while store.tip().height.0 < WINDOW_BLOCKS {
        let mut fork = store.fork(None)?;
        fork.run_one(draw(rand::random()).write(TXS_PER_BLOCK)).await?;
        store.commit(&mut fork, Vec::new()).await?;
    }

    if job == "commit" {
        return measure_commits(&store, forks, || draw(rand::random()).write(TXS_PER_BLOCK)).await;
    }

    // The first round maps the state's pages and grows the heap.
    for round in 0..3 {
        let (notes_size, proposed) = (store.tip().trees[0].size, rand::random());
        let new_work = || {
            let block = if job == "validators" { proposed } else { rand::random() };
            let requests = requests(&job, &mut draw(rand::random()), notes_size, block)?;
            Outcome::Ok((store.fork(None)?, requests))
        };
        let (mut proposer, requests) = new_work()?;
        if job == "validators" {
            let writes: Vec<Op> = requests.concat().into_iter().filter(Op::is_change).collect();
            proposer.run(&writes).await;
            proposer.publish().await?;
            // So that its proof is not counted.
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let mut work = (0..forks).map(|_| new_work()).collect::<Outcome<Vec<_>>>()?;

        let (started_s, mut kernel) = (cpu_s(ClockId::ProcessCPUTime), KernelTimer::default());
        let mut waited = Duration::ZERO;
        if gap.is_zero() {
            run_in_turn(&mut work, &mut kernel).await?;
        } else {
            let tasks = work.drain(..).map(|work| tokio::spawn(run_with_gaps(work, gap)));
            for task in tasks.collect::<Vec<_>>() {
                let (fork, own_wait) = task.await??;
                work.push((fork, Vec::new()));
                waited += own_wait;
                kernel.sample();
            }
        }
        let fork_mb = store.stats().fork_bytes as f64 / 1e6 / f64::from(forks);
        let _requests: Vec<_> = work.into_iter().map(|(_closed, requests)| requests).collect();
        // Forks are freed on another thread.
        tokio::time::sleep(Duration::from_millis(200)).await;
        let each_s = (cpu_s(ClockId::ProcessCPUTime) - started_s - kernel.cpu_s) / f64::from(forks);
        let hash_s = kernel.cpu_s / kernel.hashes as f64;
        println!(
            "round {round}: a fork takes {:.0} ms of CPU and {fork_mb:.0} MB, and waits {} ms; \
             at {:.0} ns a hash that is {:.0} thousand hashes",
            each_s * 1e3,
            (waited / forks).as_millis(),
            hash_s * 1e9,
            each_s / hash_s / 1e3,
        );
    }
    Ok(())
}
