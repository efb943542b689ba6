//! Path reads: how many a second, and how long one takes beside bulk writers.

use super::{SERVER, Suite, workload};
use crate::{Blocks, Figure, accepted};
use anyhow::Result;
use forkwood_bench::{Percentiles, data::SeededRng};
use forkwood_client::{Client, Fork};
use forkwood_trees::{LeafIndex, Op, Read, TreeId};
use futures::future::try_join_all;
use std::{sync::Arc, time::Duration};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const PACED_GAP: Duration = Duration::from_micros(1250);
/// Flat out, this many forks each keep two requests of this many paths in flight.
const FLAT_OUT: (u32, usize) = (32, 128);

impl Suite<'_> {
    pub(super) async fn path_reads(&mut self, variant: &str) -> Result<()> {
        for (load, (forks, paths)) in
            [("64 in flight on one fork", (1, 32)), ("flat out", FLAT_OUT)]
        {
            let mut readers = JoinSet::new();
            let (started, end) = (Instant::now(), Instant::now() + self.duration);
            for _ in 0..forks {
                let client = Client::connect(&self.cluster.client_config()?).await?;
                let fork = Arc::new(client.on(SERVER).fork(None).await?);
                for _ in 0..2 {
                    let fork = fork.clone();
                    let mut rng = SeededRng::new(self.blocks.rng.word());
                    readers.spawn(async move {
                        let mut read = 0;
                        while Instant::now() < end {
                            let reads = (0..paths).map(|_| random_path(&fork, &mut rng)).collect();
                            read += accepted(fork.submit(reads).await)?.len();
                        }
                        anyhow::Ok(read)
                    });
                }
            }
            let read = readers.join_all().await.into_iter().sum::<Result<usize>>()?;
            let per_s = read as f64 / started.elapsed().as_secs_f64();
            let what = format!("path reads on 16 cores, {load}{variant}");
            self.figures.push(Figure::new(what, per_s, "/s"));
        }
        Ok(())
    }

    pub(super) async fn paths_beside_writers(&mut self, variant: &str) -> Result<()> {
        let mut writers = JoinSet::new();
        for _ in 0..4 {
            let client = Client::connect(&self.cluster.client_config()?).await?.on(SERVER);
            let name = self.blocks.rng.word().to_string();
            let (mut blocks, txs) = (Blocks::new(self.setup, workload(), &name)?, self.setup.txs);
            let end = Instant::now() + self.duration;
            writers.spawn(async move {
                while Instant::now() < end {
                    let fork = client.fork(None).await?;
                    let write = blocks.next_write(fork.base().number, txs);
                    accepted(fork.submit(vec![write, Read::Roots.into()]).await)?;
                }
                anyhow::Ok(())
            });
        }
        let (quiet, mut reads) = (self.fork().await?, Vec::new());
        let (mut due, end) = (Instant::now(), Instant::now() + self.duration);
        while due < end {
            sleep_until(due).await;
            // From when it is sent, as for Aztec: the timer's own lateness is a millisecond.
            let sent = Instant::now();
            let answers = quiet.submit(vec![random_path(&quiet, &mut self.blocks.rng)]);
            reads
                .push(tokio::spawn(async move { accepted(answers.await).map(|_| sent.elapsed()) }));
            due += PACED_GAP;
        }
        let waits = try_join_all(reads).await?.into_iter().collect::<Result<Vec<_>>>()?;
        writers.join_all().await.into_iter().collect::<Result<()>>()?;
        let Percentiles { p50, p99, .. } = Percentiles::of(waits);
        for (rank, ms) in [("p50", p50), ("p99", p99)] {
            let what = format!("{rank} of a path read beside four bulk writers{variant}");
            self.figures.push(Figure::new(what, ms, "ms"));
        }
        Ok(())
    }
}

fn random_path(fork: &Fork, rng: &mut SeededRng) -> Op {
    let tree = if rng.chance(0.5) { TreeId::NOTES } else { TreeId::NULLIFIERS };
    Read::Path { tree, index: LeafIndex(rng.below(fork.base().trees[tree.at()].size)) }.into()
}
