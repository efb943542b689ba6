//! Times the start of a block on proposals, with blocks of the default workload.
//!
//!     cargo run --release --example proposals -- client.toml [ROUNDS]
//!
//! It commits junk, so use a cluster that you can throw away.

use anyhow::{Context, Result};
use forkwood_bench::Workload;
use forkwood_bench::data::{Origin, Recipe, SeededRng};
use forkwood_client::{Client, ClientConfig, Fork};
use forkwood_trees::BlockNumber;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

const PENDING: usize = 2;
/// Stands for the validators' votes, during which the servers run the publication.
const VOTING: Duration = Duration::from_millis(700);

#[derive(Default)]
struct Times(BTreeMap<&'static str, Vec<Duration>>);

impl Times {
    async fn of<T>(&mut self, what: &'static str, call: impl Future<Output = T>) -> T {
        let started = Instant::now();
        let answer = call.await;
        self.0.entry(what).or_default().push(started.elapsed());
        answer
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let config = ClientConfig::load(args.next().context("usage: proposals CLIENT.TOML [ROUNDS]")?)?;
    let rounds: u64 = args.next().map_or(Ok(30), |rounds| rounds.parse())?;
    let client = Client::connect(&config).await?;
    let origin = Origin::new(client.genesis())?;
    let servers: Vec<_> = client.servers().iter().map(|server| client.on(server.id)).collect();
    let [home, early, late, ..] = &servers[..] else { anyhow::bail!("it needs three servers") };
    let first = client.tip().await?.number.0;
    let (mut rng, mut times) = (SeededRng::new(first), Times::default());

    let (fork, mut pending) = (home.fork(None).await?, VecDeque::new());
    for round in 0..rounds {
        let recipe = Recipe::new(&Workload::default(), BlockNumber(first + round), &mut rng);
        fork.write(recipe.write(&origin, 0..recipe.end())).await?;
        fork.roots().await?;
        let id = times.of("seal, after the roots", fork.seal()).await?.id;
        times.of("publish", home.publish_proposal(id)).await?;
        times.of("fork on its server", home.fork_proposal(id)).await?;
        times.of("fork on another server, at once", early.fork_proposal(id)).await?;
        tokio::time::sleep(VOTING).await;
        times.of("first fork on a third, after the votes", late.fork_proposal(id)).await?;
        pending.push_back(id);
        if pending.len() > PENDING {
            let oldest = pending.pop_front().expect("it is not empty");
            times
                .of(
                    "commit two behind, on another server",
                    late.commit_proposal(oldest, Vec::new()),
                )
                .await?;
        }
    }
    for id in pending {
        client.commit_proposal(id, Vec::new()).await?;
    }

    let recipe = Recipe::new(&Workload::default(), BlockNumber(first + rounds), &mut rng);
    let half = home.fork(None).await?;
    half.write(recipe.write(&origin, 0..recipe.txs / 2)).await?;
    let half_built = half.seal().await?.id;
    for tx in (recipe.txs / 2..recipe.txs).step_by(5).take(500) {
        let bundle = recipe.write(&origin, tx..tx + 5);
        let roots_after =
            async |fork: Fork| tokio::try_join!(fork.write(bundle.clone()), fork.roots());
        let fork = times.of("fork of the tip", home.fork(None)).await?;
        times.of("fork of the tip: a bundle and roots", roots_after(fork)).await?;
        let fork = times.of("fork of half a block", home.fork_proposal(half_built)).await?;
        times.of("fork of half a block: a bundle and roots", roots_after(fork)).await?;
    }
    for (what, mut times) in times.0 {
        times.sort();
        let [median, most] = [times.len() / 2, times.len() - 1].map(|at| times[at]);
        println!("{what:42} median {median:>9.2?}, at most {most:>9.2?}, of {}", times.len());
    }
    Ok(())
}
