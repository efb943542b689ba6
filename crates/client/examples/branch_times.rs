//! Times the branches of views of several sizes, and the orderings that they try side by side.
//!
//!     cargo run --release --example branch_times -- client.toml

mod rollup;

use forkwood_client::{Client, ClientConfig, ExecutorView};
use forkwood_trees::Result;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
use rollup::{Transfer, execute};
use std::{error::Error, time::Instant};

const BRANCHES_TIMED: u32 = 100;

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let config = std::env::args().nth(1).ok_or("usage: branch_times CLIENT.TOML")?;
    let client = Client::connect(&ClientConfig::load(config)?).await?;
    for (half, count) in [4, 4000, 50_000].into_iter().flat_map(|half| [(half, 1), (half, 8)]) {
        let view = ExecutorView::open(&client, None).await?;
        run(view.clone(), transfers(0..half, 0)).await?.roots().await?;
        let started = Instant::now();
        (0..BRANCHES_TIMED).try_for_each(|_| view.branch().map(drop))?;
        let branch = started.elapsed() / BRANCHES_TIMED;

        let orderings = Vec::from_iter((0..count).map(|seed| transfers(half..2 * half, seed)));
        let (started, mut tries) = (Instant::now(), Vec::new());
        for ordering in orderings {
            tries.push(tokio::spawn(run(view.branch()?, ordering)));
        }
        let branches = Result::<Vec<_>>::from_iter(try_join_all(tries).await?)?;
        let tried = started.elapsed();
        let started = Instant::now();
        let roots = branches[0].roots().await?;
        let chosen = started.elapsed();
        assert_eq!(run(view, transfers(half..2 * half, 0)).await?.roots().await?, roots);
        let keys: u64 = branches.iter().map(|it| it.fetches().keys).sum();
        println!(
            "{half} + {half}: branch {branch:.1?}; {count} orderings {tried:.1?}, {keys} keys; \
             roots of one {chosen:.1?}"
        );
    }
    for half in [4, 4000] {
        time_revert(&client, half).await?;
    }
    Ok(())
}

/// Drops the second half of a block that the server has, with a checkpoint before each transaction.
async fn time_revert(client: &Client, half: u64) -> Result<()> {
    let (view, block) = (ExecutorView::open(client, None).await?, transfers(0..2 * half, 0));
    view.dry_run(&block, execute).await?;
    let mut roots = Vec::new();
    for part in block.chunks(half as usize) {
        for transfer in part {
            view.checkpoint()?;
            execute(view.clone(), transfer).await?;
        }
        roots.push(view.roots().await?);
    }
    let started = Instant::now();
    view.revert_to(half as u32)?;
    let reverted = started.elapsed();
    assert_eq!(view.roots().await?, roots[0]);
    println!("{half} checkpoints: revert_to {reverted:.1?}, with roots {:.1?}", started.elapsed());
    Ok(())
}

fn transfers(numbers: std::ops::Range<u64>, seed: u64) -> Vec<Transfer> {
    let mut random = StdRng::seed_from_u64(numbers.start);
    let mut account = || 1000 + 1e6f64.powf(random.random()) as u64;
    let mut all = Vec::from_iter(numbers.map(|n| Transfer::new(1000 + n, account(), account(), 7)));
    all.shuffle(&mut StdRng::seed_from_u64(seed));
    all
}

async fn run(view: ExecutorView, transfers: Vec<Transfer>) -> Result<ExecutorView> {
    view.dry_run(&transfers, execute).await?;
    for transfer in &transfers {
        execute(view.clone(), transfer).await?;
    }
    Ok(view)
}
