//! Only the builds of the workload of transfers, on the tip, with no commit and no audit. Copy it to
//! `crates/client/examples/`.
//!
//!     builds CLIENT.TOML BUILDERS TRANSFERS SKEW ROUNDS [SERVER'S PID]
//!
//! It prints the medians of a build's steps and of a round's CPU for each builder, and a digest of
//! all roots, which must be the same for every program on the same state.

use forkwood_client::{Client, ClientConfig, ExecutorView, ViewOptions};
use forkwood_trees::seed::{SeededTree, below, mix};
use forkwood_trees::{Field, Header, LeafIndex, Result, TreeId};
use std::{sync::Arc, time::Duration, time::Instant};

const SLOTS: TreeId = TreeId::PUBLIC_DATA;

struct Rules {
    slots: SeededTree,
    skew: bool,
}

struct Transfer([Field; 2], Field, u64);

impl Rules {
    fn slot(&self, noise: u64) -> Field {
        let count = self.slots.size();
        let rank = (count as f64 + 1.0).powf((noise >> 11) as f64 / (1u64 << 53) as f64) as u128;
        let skewed = (rank * ((1 << 61) - 1) % u128::from(count)) as u64;
        self.slots.key(LeafIndex(if self.skew { skewed } else { below(noise, count) }))
    }

    async fn execute(
        &self,
        view: ExecutorView,
        Transfer(spent, from, input): &Transfer,
    ) -> Result<()> {
        let first = view.get(TreeId::NULLIFIERS, spent[0]).await?;
        if first.or(view.get(TreeId::NULLIFIERS, spent[1]).await?).is_some() {
            return Ok(());
        }
        let Some(sent) = view.get(SLOTS, *from).await? else { return Ok(()) };
        let noise = mix(sent.word(3), *input);
        let to = if noise % 5 == 0 { Field::from_noise(noise) } else { self.slot(mix(noise, 1)) };
        let both = mix(view.get(SLOTS, to).await?.unwrap_or_default().word(3), noise);
        spent.iter().try_for_each(|key| view.insert(TreeId::NULLIFIERS, *key))?;
        view.checkpoint()?;
        (1..3).try_for_each(|n| view.append(TreeId::NOTES, Field::from_noise(mix(both, n))))?;
        view.put(SLOTS, *from, Field::from_noise(mix(noise, 2)))?;
        view.put(SLOTS, to, Field::from_noise(both))?;
        if mix(noise, 3) % 10 == 0 { view.revert() } else { view.keep() }.map(drop)
    }
}

/// The times of the first part, the last part, the execution's end and the roots. Then the parts.
async fn build(
    client: Client,
    tip: Header,
    rules: Arc<Rules>,
    id: u64,
    count: u64,
) -> Result<([f64; 5], u64)> {
    let transfer = |tx| {
        let noise = |n| mix(mix(mix(id, 77), tx), n);
        Transfer([1, 2].map(|n| Field::from_noise(noise(n))), rules.slot(noise(3)), noise(4))
    };
    let transfers = Vec::from_iter((0..count).map(transfer));
    let started = Instant::now();
    let ms = || started.elapsed().as_secs_f64() * 1e3;
    let view = ExecutorView::at(&client, tip, ViewOptions::default())?;
    let mut parts = view.dry_run_in_parts(&transfers, |view, it| rules.execute(view, it));
    let mut times = Vec::new();
    while let Some(part) = parts.next().await? {
        times.push(ms());
        for transfer in part {
            rules.execute(view.clone(), transfer).await?;
        }
    }
    let executed = ms();
    let digest = view.roots().await?.iter().fold(0, |all, it| mix(all, it.root.word(3)));
    Ok(([times[0], times[times.len() - 1], executed, ms(), times.len() as f64], digest))
}

fn cpu_ms(pid: &str) -> f64 {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let stats = threads.filter_map(|it| std::fs::read_to_string(it.path().join("schedstat")).ok());
    stats.filter_map(|it| it.split(' ').next()?.parse::<f64>().ok()).sum::<f64>() / 1e6
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

#[tokio::main]
async fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let words = Vec::from_iter(std::env::args());
    let [builders, count, skew, rounds] = [2, 3, 4, 5].map(|at| words[at].parse::<u64>().unwrap());
    let (config, mut clients) = (ClientConfig::load(&words[1])?, Vec::new());
    for _ in 0..builders {
        clients.push(Client::connect(&config).await?);
    }
    let slots = SeededTree::new(clients[0].genesis(), SLOTS)?;
    let (rules, tip) = (Arc::new(Rules { slots, skew: skew > 0 }), clients[0].tip().await?);
    let cpu = || [words.get(6).map_or(0.0, |pid| cpu_ms(pid)), cpu_ms("self")];
    let (mut times, mut cpus, mut digest) = (Vec::new(), Vec::new(), 0);
    for round in 0..rounds {
        let before = cpu();
        let start = |(client, number): (&Client, u64)| {
            tokio::spawn(build(
                client.clone(),
                tip.clone(),
                rules.clone(),
                round << 8 | number,
                count,
            ))
        };
        for built in Vec::from_iter(clients.iter().zip(0..).map(start)) {
            let (own, roots) = built.await??;
            (digest, ()) = (mix(digest, roots), times.push(own));
        }
        tokio::time::sleep(Duration::from_millis(40)).await;
        cpus.push([0, 1].map(|at| (cpu()[at] - before[at]) / builders as f64));
    }
    let [first, last, executed, roots, parts] =
        [0, 1, 2, 3, 4].map(|at| median(times.iter().map(|it| it[at])));
    let [server, client] = [0, 1].map(|at| median(cpus.iter().map(|it| it[at])));
    let best = times.iter().map(|it| it[3]).fold(f64::MAX, f64::min);
    println!(
        "first {first:.0} last {last:.0} executed {executed:.0} roots {roots:.0} best {best:.0} parts {parts} | \
         CPU server {server:.0} client {client:.1} | {digest:x}"
    );
    Ok(())
}
