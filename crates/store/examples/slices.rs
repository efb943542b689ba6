//! Measures what peak blocks cost the holders of one copy, and the server that cuts their slices.
//!
//! `cargo run --release -p forkwood-store --example slices -- DIR LEAVES LEVEL WIDTH...`
//!
//! With 8 million leaves, extents of level 16 are as many as 2 billion leaves have at level 24.

use bytes::Bytes;
use forkwood_store::load::{Seeded, StripeRoots};
use forkwood_store::peers::{Lane, Peers};
use forkwood_store::{Condition, Floor, Holder, Options, Store};
use forkwood_trees::seed::SeededTree;
use forkwood_trees::{ExtentId, ExtentLevel, Genesis, Result, Seed, ServerId, TreeId};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::collections::BTreeSet;
use std::{env, fs, path::Path, sync::Arc};

#[path = "shared/peak.rs"]
mod peak;

/// The blocks that holders pull at once.
const BLOCKS: u64 = 8;
/// By tree, about what a leaf takes on a holder's disk.
const LEAF_BYTES: [u64; 5] = [47, 143, 165, 0, 0];

/// The one fork server, with the CPU that its answers have taken.
struct Server(Store, Arc<Mutex<f64>>);

impl Peers for Server {
    fn ids(&self) -> Vec<ServerId> {
        vec![ServerId(1)]
    }

    fn ask(&self, _: ServerId, _: Lane, request: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let (store, spent_ms) = (self.0.clone(), self.1.clone());
        Box::pin(async move {
            let (began, reply) = (cpu_ms(), store.answer(request).await);
            *spent_ms.lock() += cpu_ms() - began;
            reply
        })
    }
}

fn cpu_ms() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    let numbers = Vec::from_iter(args[1..].iter().map(|it| it.parse::<u64>().expect("a number")));
    let (dir, level) = (Path::new(&args[0]), ExtentLevel::try_from(numbers[1] as u8)?);
    let genesis =
        Genesis { seed: Some(Seed { seed: 1, leaves: numbers[0] }), ..Genesis::default() };
    let options =
        Options { scrub_bytes_per_s: 0, floor: Some(Floor::default()), ..Options::default() };
    Store::create(&dir.join("server"), &genesis, 1, &options, &|_| ())?;
    let store = Store::open(&dir.join("server"), options.clone())?;
    let slots = SeededTree::new(&genesis, TreeId::PUBLIC_DATA)?;
    for _ in 0..BLOCKS {
        peak::commit_block(&store, &slots).await?;
    }
    let body = store.layer_bytes(store.tip().number).expect("the floor keeps it");
    println!("A layer's body is {:.1} MB.", body.len() as f64 / 1e6);

    let (tip, roots) = (store.tip(), StripeRoots::of_seed(&genesis, &|_| ())?.to_bytes());
    let floor = Floor { fold_to: tip.number, ..Floor::default() };
    let trees = (0..).map(TreeId).zip(&tip.trees);
    let all = Vec::from_iter(trees.flat_map(|(tree, state)| level.extents(tree, state.size)));
    for &width in &numbers[2..] {
        println!("Width {width}, for each block: extents, MB, ms of CPU to cut, ms on the holder");
        for extents in shares(&all, width) {
            let (dir, cut_ms) = (dir.join("holder"), Arc::default());
            let source = Seeded::new(&genesis)?.knowing(StripeRoots::from_bytes(&roots, &genesis)?);
            Holder::seed(&dir, &genesis, (level, &extents), &source, &options, &|_| ())?;
            let holder = Holder::open(&dir, options.clone())?;
            holder.connect(Arc::new(Server(store.clone(), Arc::clone(&cut_ms))));
            let began = cpu_ms();
            holder.follow(floor).await?;
            let (all_ms, cut_ms) = (cpu_ms() - began, *cut_ms.lock());
            let is_level = |it: forkwood_store::ExtentReport| {
                (it.condition, it.block) == (Condition::Serving, tip.number)
            };
            assert!(holder.extents().into_iter().all(is_level));
            let [mb, cut_ms, own_ms] =
                [holder.stats().slice_bytes as f64 / 1e6, cut_ms, all_ms - cut_ms]
                    .map(|it| it / BLOCKS as f64);
            let first = extents.first().expect("there are more extents than holders");
            println!("{:3} from {first} {mb:6.2} {cut_ms:6.1} {own_ms:6.1}", extents.len());
            drop(holder);
            fs::remove_dir_all(dir)?;
        }
    }
    let share = shares(&all, numbers[2]).swap_remove(numbers[2] as usize / 2);
    Holder::create(&dir.join("taker"), &genesis, level, &options)?;
    let holder = Holder::open(&dir.join("taker"), options)?;
    holder.connect(Arc::new(Server(store, Arc::default())));
    let began = cpu_ms();
    for &extent in &share {
        holder.take(extent, floor, vec![ServerId(1)]).await?;
    }
    let fetched = cpu_ms();
    holder.follow(floor).await?;
    println!(
        "Taking {} extents of {} MB: {:.0} ms of CPU to lend and fetch, {:.0} to fold and index.",
        share.len(),
        holder.extents().iter().map(|it| it.bytes).sum::<u64>() / 1_000_000,
        fetched - began,
        cpu_ms() - fetched
    );
    Ok(())
}

/// Fills `width` disks evenly, a tree at a time.
fn shares(all: &[ExtentId], width: u64) -> Vec<BTreeSet<ExtentId>> {
    let weight = |extent: &ExtentId| LEAF_BYTES[extent.tree.at()];
    let (total, mut before) = (all.iter().map(weight).sum::<u64>(), 0);
    let mut shares = vec![BTreeSet::new(); width as usize];
    for extent in all {
        shares[(before * width / (total + 1)) as usize].insert(*extent);
        before += weight(extent);
    }
    shares
}
