//! What a backup must have of the old blocks and the witnesses, and which servers it takes them from.

use super::servers::{Donors, ask_voter, voters};
use crate::left_out::WitnessesArg;
use anyhow::{Context, Result, ensure};
use forkwood_access::stopped::history_of;
use forkwood_client::{Client, ServerStatus};
use forkwood_replica::backup::BackupRequest;
use forkwood_store::{BlockSet, ChainSummary, Options, Stock, copy_orders};
use forkwood_trees::BlockNumber;
use futures::future::select_ok;
use std::cmp::Reverse;
use std::path::Path;
use std::time::Duration;

/// The voter first waits for any silent archive.
const TIMEOUT: Duration = Duration::from_secs(20);

/// What the operator has chosen, and does without.
#[derive(Clone, Copy, clap::Args)]
pub struct Choice {
    /// The server to copy from. The backup has only that one's old blocks [default: the archive
    /// with the most blocks, or else a server that does not lead]
    #[arg(long, value_name = "ID")]
    pub server: Option<u64>,
    /// Succeed without the old blocks that no archive can give just now
    #[arg(long)]
    allow_missing_history: bool,
    #[command(flatten)]
    witnesses: WitnessesArg,
}

/// All that the cluster's archives may have from before the window, whether or not they answer.
pub async fn archived(client: &Client) -> Result<Stock> {
    let ask = |id| Box::pin(ask_voter(client, id, &BackupRequest::Archived, TIMEOUT));
    let voters = voters(client);
    ensure!(!voters.is_empty(), "no voter is known");
    let answer = select_ok(voters.into_iter().map(ask)).await;
    Ok(answer.context("no voter says what the archives have")?.0)
}

pub fn blocks_of(servers: &[ServerStatus]) -> BlockSet {
    servers.iter().flat_map(history_of).collect()
}

impl Choice {
    /// The server that is to lend its state, and then each archive that has further blocks.
    pub async fn donors(&self, client: &Client) -> Result<Vec<ServerStatus>> {
        let mut ready = Vec::new();
        if self.server.is_none() {
            let statuses = client.status().await.into_iter().flat_map(|(_, status)| status);
            ready.extend(statuses.filter(|status| status.serves()));
        }
        ready.sort_by_key(|it| {
            let archived: u64 = it.archived.iter().map(|it| it.last - it.first + 1).sum();
            (
                self.may_fail(it),
                archived == 0,
                has_fault(it),
                !it.ready,
                Reverse(archived),
                it.role == "leader",
                it.forks,
            )
        });
        let first = self.server.or(ready.first().map(|status| status.id));
        let first = first.context("no server is ready; `forkwood status` says why")?;
        // A server that is behind will not lend its chain, which is better known before the copy.
        client.on(first).tip().await?;
        let mut donors = vec![client.status_of(first).await?];
        for other in ready {
            if !blocks_of(std::slice::from_ref(&other)).without(&covered_by(&donors)).is_empty() {
                donors.push(other);
            }
        }
        Ok(donors)
    }

    /// Whether the backup takes only as much of this server's history as it can get.
    pub fn may_fail(&self, archive: &ServerStatus) -> bool {
        self.allow_missing_history && has_fault(archive)
    }

    /// Fails unless the `donors` have all the `archived` blocks, or the operator does without them.
    /// Returns those that are left out.
    pub fn check_blocks(&self, archived: &Stock, donors: &[ServerStatus]) -> Result<BlockSet> {
        let left_out = archived.blocks.without(&covered_by(donors));
        ensure!(
            left_out.is_empty() || self.allow_missing_history || self.server.is_some(),
            "the cluster's history has {left_out}, which no archive that is ready shows; wait for \
             the archive, or go on without them with --allow-missing-history"
        );
        Ok(left_out)
    }

    /// Gives the copy in `dir` its witnesses, from any server. Returns the blocks that have none.
    pub async fn copy_witnesses(
        &self,
        client: &Client,
        (dir, options): (&Path, &Options),
        chain: &ChainSummary,
        archived: &Stock,
    ) -> Result<BlockSet> {
        let mut left = copy_orders(dir, options, Donors::all(client)).await?;
        left.known.extend(archived.orders.ranges());
        if !left.silent.is_empty() {
            left.known.extend(BlockSet::after(chain.oldest.number).ranges());
        }
        self.witnesses.check(&left).map(|()| left.lacking)
    }
}

/// The copy of such an archive may fail.
fn has_fault(server: &ServerStatus) -> bool {
    server.counters.get("archive_faults") > Some(&0)
}

fn covered_by(donors: &[ServerStatus]) -> BlockSet {
    blocks_of(donors).with(&BlockSet::since(BlockNumber(donors[0].oldest_readable)))
}
