//! A copy of the whole state, by one writer.

use super::servers::{Donors, check_is_of_this_release};
use crate::{output, signals};
use anyhow::{Context, Result, ensure};
use forkwood_access::progress;
use forkwood_access::stopped::{check_has_history, history_of};
use forkwood_client::Client;
use forkwood_store::peers::Peers;
use forkwood_store::{
    Options, Store, Work, back_up_state, copy_archive, copy_orders, is_being_copied,
};
use forkwood_trees::{BlockNumber, ServerId};
use indicatif::ProgressBar;
use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

pub async fn copy(client: &Client, to: &Path, server: Option<u64>) -> Result<()> {
    let name = to.display();
    let donor = match server {
        Some(id) => id,
        None => best_donor(client).await?,
    };
    // A server that is behind will not lend its chain, which is better known before the copy.
    client.on(donor).tip().await?;
    let status = client.status_of(donor).await?;
    check_is_of_this_release(&status.version)?;
    let history = history_of(&status);
    let kind = if history.is_empty() { "a server that is no archive" } else { "an archive" };
    let source = format!("{kind} of the cluster `{}`", client.cluster_name().await?);

    // A copy replaces whatever store it finds, and a backup must never do that.
    let mut options = Options::default();
    let claim = options.claim(to)?;
    if !claim.resume(Work::Backup, &source)? {
        claim.inspect()?.check_is_empty()?;
        claim.begin(Work::Backup, &source)?;
    }
    let bar = progress::bytes("Copying", status.disk_bytes);
    let ids = client.servers().iter().map(|server| ServerId(server.id)).collect();
    let donors = Arc::new(Donors { client: client.clone(), ids });
    let incomplete =
        || format!("the backup in {name} is not complete; the same command resumes it");
    // Never dropped, so that no signal turns a backup that has lost its marker into a failure.
    std::mem::forget(signals::stop_request()?);
    let copied = signals::until_stopped(async {
        let counter = bar.clone();
        let fetched = move |bytes| counter.inc(bytes);
        let copied = back_up_state(to, &options, donors, ServerId(donor), fetched).await;
        let copied = copied.with_context(|| match is_being_copied(to) {
            true => incomplete(),
            false => format!("cannot copy from server {donor}"),
        })?;
        let donor = Donors::only(client, ServerId(donor));
        if !history.is_empty() {
            copy_history(to, &options, donor.clone(), &history, bar)
                .await
                .with_context(incomplete)?;
        }
        copy_orders(to, &options, donor).await.with_context(incomplete)?;
        Ok(copied)
    });
    let tip = copied.await?.tip.number;
    claim.finish()?;
    let since = history.first().map(|first| {
        let gap = |pair: &[RangeInclusive<BlockNumber>]| {
            format!(", but not between {} and {}", pair[0].end(), pair[1].start())
        };
        let gaps: String = history.windows(2).map(gap).collect();
        format!(", and its history from block {}{gaps}", first.start())
    });
    output::line(format_args!(
        "{name} holds server {donor}'s state up to block {tip}{}, verified.",
        since.unwrap_or_default()
    ))
}

/// After the state, so that the history reaches it.
async fn copy_history(
    to: &Path,
    options: &Options,
    archive: Arc<dyn Peers>,
    history: &[RangeInclusive<BlockNumber>],
    bar: ProgressBar,
) -> Result<()> {
    let fetched = move |bytes| bar.inc(bytes);
    let has_history = copy_archive(to, options, archive, fetched).await?;
    ensure!(has_history, "the server no longer has an archive");
    check_has_history(Store::open(to, options.clone())?, history)
}

/// Old blocks can be had from nowhere else, so an archive comes first. One with a fault comes last,
/// since its copy may fail.
async fn best_donor(client: &Client) -> Result<u64> {
    let statuses = Vec::from_iter(client.status().await.into_iter().flat_map(|(_, status)| status));
    let best = statuses.iter().filter(|status| status.ready).min_by_key(|status| {
        let has_fault = status.counters.get("archive_faults").is_some_and(|faults| *faults > 0);
        let archived: u64 = status.archived.iter().map(|it| it.last - it.first + 1).sum();
        (has_fault, Reverse(archived), status.role == "leader", status.forks)
    });
    let best = best.context("no server is ready; `forkwood status` says why")?;
    if best.archived.is_empty() && statuses.iter().any(|status| !status.archived.is_empty()) {
        eprintln!("Old blocks are left out, since no archive is ready and sound.");
    }
    Ok(best.id)
}
