//! `forkwood timings`.

use crate::{arguments::history_blocks, output, signals::until_stopped};
use anyhow::Result;
use forkwood_timings::{
    Figure, Setup, archive, aztec, lifecycle, neighbours, operations, three_digits,
};
use std::{path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    suite: Suite,
    /// The size of the temporary state
    #[arg(long, global = true, default_value_t = 6_000_000)]
    #[arg(value_parser = clap::value_parser!(u64).range(1000..))]
    leaves: u64,
    /// Transactions in a block, and in a large write
    #[arg(long, global = true, default_value_t = 8000)]
    #[arg(value_parser = clap::value_parser!(u64).range(100..=200_000))]
    txs: u64,
    /// Runs that each median is taken from
    #[arg(long, global = true, default_value_t = 5)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=100))]
    repeats: u32,
    /// Print the figures as one JSON list
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Suite {
    /// The work on which Aztec's world state was measured, over the client
    Aztec {
        /// How long each throughput and latency measurement lasts
        #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u64).range(1..=60_000))]
        duration_ms: u64,
    },
    /// Every operation through the library, the client and `run`, with every key shape
    Operations,
    /// A small fork's slowest answers beside large inserts, a frozen or greedy client, a dead
    /// holder
    Neighbours {
        /// How long the probe runs beside each
        #[arg(long, default_value_t = 5000, value_parser = clap::value_parser!(u64).range(1..=60_000))]
        duration_ms: u64,
        /// The cores of the measured server
        #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
        cores: u16,
        /// Its `memory_bytes`, in MiB
        #[arg(long, default_value_t = 8192, value_parser = clap::value_parser!(u32).range(512..))]
        memory_mib: u32,
    },
    /// Proofs and changes at old blocks and at the tip, an archive's size, and its restart
    Archive {
        /// How long a chain to make
        #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(8..))]
        blocks: u64,
        /// In place of --txs, which has no room for small blocks
        #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=200_000))]
        txs_per_block: u64,
        /// Commit the blocks on this seeded test cluster with an archive, and time no restart
        #[arg(long, value_name = "CLIENT.TOML")]
        cluster: Option<PathBuf>,
    },
    /// Seeding, restarts, catching up and `verify`
    Lifecycle {
        /// The history window, which is filled first
        #[arg(long, default_value_t = 32, value_parser = history_blocks())]
        history_blocks: u64,
    },
}

impl Args {
    pub async fn run(self) -> Result<()> {
        let Self { leaves, txs, repeats, .. } = self;
        let setup = Setup { leaves, txs, repeats };
        let dir = tempfile::TempDir::with_prefix("forkwood-")?;
        let dir = dir.path();
        match self.suite {
            Suite::Aztec { duration_ms } => {
                let duration = Duration::from_millis(duration_ms);
                self.print_figures(until_stopped(aztec::run(&setup, dir, duration)).await?)
            }
            Suite::Neighbours { duration_ms, cores, memory_mib } => {
                let conditions = neighbours::Conditions {
                    duration: Duration::from_millis(duration_ms),
                    cores: cores.into(),
                    memory_bytes: u64::from(memory_mib) << 20,
                };
                self.print_figures(until_stopped(neighbours::run(&setup, dir, &conditions)).await?)
            }
            Suite::Archive { blocks, txs_per_block, ref cluster } => {
                let setup = Setup { txs: txs_per_block, ..setup };
                let timed = archive::run(&setup, dir, blocks, cluster.as_deref());
                self.print_figures(until_stopped(timed).await?)
            }
            Suite::Operations => {
                self.print_rows(until_stopped(operations::run(&setup, dir)).await?)
            }
            Suite::Lifecycle { history_blocks } => self
                .print_figures(until_stopped(lifecycle::run(&setup, dir, history_blocks)).await?),
        }
    }

    fn print_figures(&self, figures: Vec<Figure>) -> Result<()> {
        if self.json {
            return output::json(&figures);
        }
        let row =
            |Figure { what, value, unit }| vec![what, format!("{} {unit}", three_digits(value))];
        output::table(&["WHAT", "MEASURED"], figures.into_iter().map(row))
    }

    fn print_rows(&self, rows: Vec<operations::Row>) -> Result<()> {
        if self.json {
            return output::json(&rows);
        }
        let named = |access| {
            ["random", "asc", "desc", "clustered"].map(|shape| format!("{access}\n{shape}"))
        };
        let names = operations::ACCESS_PATHS.map(named);
        let columns: Vec<_> = ["\nmedian ms"]
            .into_iter()
            .chain(names.as_flattened().iter().map(String::as_str))
            .collect();
        let row = |row: operations::Row| {
            [row.what]
                .into_iter()
                .chain(row.ms.as_flattened().iter().copied().map(three_digits))
                .collect()
        };
        output::table(&columns, rows.into_iter().map(row))
    }
}
