//! Times blocks that a distant builder makes known a sub-block at a time.
//!
//!     cargo run --release --example sub_blocks -- client.toml [WAY] [BLOCKS] [TXS] [ROUND_TRIP_MS]
//!
//! A block is 20 sub-blocks of `TXS` default transactions, one every 200 ms. Each time counts from
//! when its sub-block was due at the builder. The ways are:
//!
//! - `squash`: each is sealed and published, and the last is committed with its ancestors.
//! - `each`: the same, but each is then committed as a block of its own.
//! - `again`: one fork is published after each, and then committed. Wallets cannot read that.
//!
//! It commits junk, so use a cluster that you can throw away.

use anyhow::{Context, Result, ensure};
use forkwood_bench::data::{Origin, Recipe, SeededRng};
use forkwood_bench::{Distance, Workload};
use forkwood_client::{Client, ClientConfig, Fork};
use forkwood_trees::{Answer, Header, ProposalId, Read, TreeId, Write};
use futures::future::try_join_all;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const USAGE: &str =
    "usage: sub_blocks CLIENT.TOML [squash|each|again] [BLOCKS] [TXS] [ROUND_TRIP_MS]";
const SUB_BLOCKS: u32 = 20;
const PERIOD: Duration = Duration::from_millis(200);

struct Run {
    way: String,
    builder: Client,
    /// One for each fork server, as far away as the builder.
    wallets: Vec<Client>,
    times: Mutex<BTreeMap<&'static str, Vec<Duration>>>,
}

impl Run {
    fn note(&self, what: &'static str, due: Instant) {
        self.times.lock().entry(what).or_default().push(due.elapsed());
    }

    async fn block(&self, writes: Vec<Write>) -> Result<Header> {
        let fork = self.builder.fork(None).await?;
        let start = Instant::now();
        let sub_block = |(write, nth)| self.sub_block(&fork, write, start + PERIOD * nth);
        let ids = try_join_all(writes.into_iter().zip(0..).map(sub_block)).await?;
        let block = match Vec::from_iter(ids.into_iter().flatten()).split_last() {
            None => fork.commit(Vec::new()).await?,
            Some((last, ancestors)) => {
                for id in ancestors.iter().filter(|_| self.way == "each") {
                    self.builder.commit_proposal(*id, Vec::new()).await?;
                }
                self.builder.commit_squashed(*last, Vec::new()).await?
            }
        };
        self.note("committed, after the last", start + PERIOD * (SUB_BLOCKS - 1));
        Ok(block)
    }

    async fn sub_block(
        &self,
        fork: &Fork,
        write: Write,
        due: Instant,
    ) -> Result<Option<ProposalId>> {
        let tree = TreeId::NULLIFIERS;
        let spent = write.trees.iter().filter(|it| it.0 == tree).flat_map(|it| it.1.last());
        let find =
            Read::Find { tree, values: spent.map(|it| it.key).collect(), from: <_>::default() };
        sleep_until(due).await;
        if self.way == "again" {
            tokio::try_join!(fork.write(write), fork.publish())?;
            self.note("published", due);
            return Ok(None);
        }
        let id = tokio::try_join!(fork.write(write), fork.seal())?.1.id;
        self.note("sealed", due);
        self.builder.publish_proposal(id).await?;
        self.note("published", due);
        let read = async |wallet: &Client| {
            let found = wallet.read_proposal(id, vec![find.clone()]).await.remove(0)?;
            ensure!(
                matches!(&found, Answer::Find(at) if at[0].is_some()),
                "a wallet got {found:?}"
            );
            Ok(())
        };
        try_join_all(self.wallets.iter().map(read)).await?;
        self.note("read by a wallet on every server", due);
        Ok(Some(id))
    }

    /// So far, and of all fork servers together.
    async fn costs(&self) -> Result<BTreeMap<&'static str, f64>> {
        let mut costs = BTreeMap::new();
        for server in self.builder.servers() {
            self.builder.on(server.id).tip().await?;
            let status = self.builder.status_of(server.id).await?;
            let counted = ["blocks_adopted", "blocks_pulled", "blocks_rehashed"]
                .map(|name| (name, status.counters[name] as f64));
            let sent_mb = status.counters["peer_bytes_sent"] as f64 / 1e6;
            let used = [("CPU, s", status.cpu_s), ("sent to other servers, MB", sent_mb)];
            for (what, cost) in counted.into_iter().chain(used) {
                *costs.entry(what).or_default() += cost;
            }
        }
        Ok(costs)
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut args = std::env::args().skip(1);
    let mut config = ClientConfig::load(args.next().context(USAGE)?)?;
    let way = args.next().unwrap_or("squash".into());
    let mut number = |usual: u64| args.next().map_or(Ok(usual), |it| it.parse()).context(USAGE);
    let (blocks, txs, round_trip) = (number(5)?, number(400)?, Duration::from_millis(number(80)?));
    ensure!(["squash", "each", "again"].contains(&&*way) && blocks > 0 && txs > 0, USAGE);

    let near = Client::connect(&config).await?;
    let addresses = Vec::from_iter(near.servers().iter().map(|server| server.address.clone()));
    let distance = Distance { round_trip, bytes_per_s: f64::INFINITY };
    let _relays = distance.impose_on(&mut config, &addresses).await?;
    let (builder, wallet) = tokio::try_join!(Client::connect(&config), Client::connect(&config))?;
    let wallets = Vec::from_iter(near.servers().iter().map(|server| wallet.on(server.id)));
    try_join_all(wallets.iter().map(Client::tip)).await?;
    let run = Run { way, builder, wallets, times: Mutex::default() };

    let (origin, mut base) = (Origin::new(near.genesis())?, near.tip().await?.number);
    let (mut rng, before, mut made) = (SeededRng::new(base.0), run.costs().await?, Vec::new());
    for _ in 0..blocks {
        let usual = Recipe::new(&Workload::default(), base, &mut rng);
        let recipe = Recipe { txs: txs * u64::from(SUB_BLOCKS), ..usual };
        let firsts = (0..recipe.txs).step_by(txs as usize);
        let block =
            run.block(firsts.map(|tx| recipe.write(&origin, tx..tx + txs)).collect()).await?;
        base = block.number;
        made.push((recipe, block));
    }
    let after = run.costs().await?;

    for (recipe, block) in made.iter().rev().take(5) {
        let whole = near.fork(Some(recipe.base)).await?;
        whole.write(recipe.write(&origin, 0..recipe.txs)).await?;
        ensure!(whole.roots().await? == block.trees, "block {} has other roots", block.number);
    }
    for (what, mut times) in run.times.into_inner() {
        times.sort();
        let [p50, p90, most] = [50, 90, 100].map(|it| times[(times.len() - 1) * it / 100]);
        println!("{what:33} p50 {p50:>9.1?}, p90 {p90:>9.1?}, at most {most:>9.1?}");
    }
    for (what, cost) in after {
        println!("{what:33} {:.1} a block", (cost - before[what]) / blocks as f64);
    }
    Ok(())
}
