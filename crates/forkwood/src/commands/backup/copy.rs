//! A copy of the whole state, by one writer.

use super::history::{self, Choice};
use super::servers::{Donors, check_version, note_version};
use crate::{left_out::tell_left_out, output, recorded, signals};
use anyhow::{Context, Result, ensure};
use forkwood_access::progress;
use forkwood_access::stopped::{check_has_history, history_of};
use forkwood_client::{Client, ServerStatus};
use forkwood_store::peers::Peers;
use forkwood_store::{
    BlockSet, Options, Stock, Store, Work, back_up_state, copy_archive, is_being_copied,
    raise_version,
};
use forkwood_trees::{BlockNumber, ServerId};
use indicatif::ProgressBar;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

pub async fn copy(client: &Client, to: &Path, choice: Choice) -> Result<()> {
    let name = to.display();
    let lenders = choice.donors(client).await?;
    let (status, donor) = (&lenders[0], lenders[0].id);
    let version = check_version(status)?;
    let archived = history::archived(client).await?;
    let mut left_out = choice.check_blocks(&archived, &lenders)?;
    let history = Vec::from_iter(lenders.iter().flat_map(history_of));
    let cluster = client.cluster_name().await?;
    let [plain, of_archive] = ["a server that is no archive", "an archive"]
        .map(|kind| format!("{kind} of the cluster `{cluster}`"));
    let source = if history.is_empty() { &plain } else { &of_archive };

    // A copy replaces whatever store it finds, and a backup must never do that.
    let mut options = Options::default();
    let claim = options.claim(to)?;
    // One that was begun without a history may gain one, but not the other way round.
    let gain_history = |refusal| match claim.resume(Work::Backup, &plain) {
        Ok(true) => claim.begin(Work::Backup, source).map(|()| true),
        _ => Err(refusal),
    };
    if !claim.resume(Work::Backup, source).or_else(gain_history)? {
        claim.inspect()?.check_is_empty()?;
        claim.begin(Work::Backup, source)?;
    }
    raise_version(&options.disk, to, version)?;
    let bar = progress::bytes("Copying", status.disk_bytes);
    let donors = Donors::all(client);
    let incomplete =
        || format!("the backup in {name} is not complete; the same command resumes it");
    // Never dropped, so that no signal turns a backup that has lost its marker into a failure.
    std::mem::forget(signals::stop_request()?);
    let copied = signals::until_stopped(async {
        let counter = bar.clone();
        let fetched = move |bytes| counter.inc(bytes);
        let copied = back_up_state(to, &options, donors, ServerId(donor), fetched).await;
        note_version(client, ServerId(donor), &options, to).await?;
        let copied = copied.with_context(|| match is_being_copied(to) {
            true => incomplete(),
            false => format!("cannot copy from server {donor}"),
        })?;
        let mut uncopied = BlockSet::default();
        if !history.is_empty() {
            let ids = lenders.iter().map(|status| ServerId(status.id)).collect();
            let archives = Arc::new(Donors { client: client.clone(), ids });
            let copied = copy_history((to, &options), archives, (&lenders, choice), bar);
            uncopied = copied.await.with_context(incomplete)?;
        }
        let unwitnessed = choice.copy_witnesses(client, (to, &options), &copied, &archived).await;
        Ok((copied.tip.number, uncopied, unwitnessed.with_context(incomplete)?))
    });
    let (tip, uncopied, unwitnessed) = copied.await?;
    left_out.extend(uncopied.ranges());
    let record = async { recorded::write(&recorded::open(to, &options)?, to, &options.disk).await };
    record.await.with_context(incomplete)?;
    claim.finish()?;
    let history = Vec::from_iter(history::blocks_of(&lenders).without(&uncopied).ranges());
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
    ))?;
    tell_left_out(&Stock { blocks: left_out, orders: unwitnessed })
}

/// After the state, so that the history reaches it. Returns the blocks that it has had to leave out.
async fn copy_history(
    (to, options): (&Path, &Options),
    archives: Arc<dyn Peers>,
    (lenders, choice): (&[ServerStatus], Choice),
    bar: ProgressBar,
) -> Result<BlockSet> {
    let (faulty, sound): (Vec<_>, Vec<_>) =
        lenders.iter().cloned().partition(|it| choice.may_fail(it));
    match copy_archive(to, options, archives, move |bytes| bar.inc(bytes)).await {
        Err(error) if !faulty.is_empty() => {
            eprintln!("Not all of the history could be copied: {error}");
        }
        copied => ensure!(copied?, "the server no longer has an archive"),
    }
    let store = Store::open(to, options.clone())?;
    let mut copied = BlockSet::since(store.chain().oldest.number);
    copied.extend(store.archive().into_iter().flat_map(|history| history.blocks));
    let blocks = history::blocks_of(&faulty).without(&copied);
    let uncopied = store.canonical_among(Stock { blocks, ..Stock::default() }).await?.blocks;
    check_has_history(store, &Vec::from_iter(sound.iter().flat_map(history_of))).map(|()| uncopied)
}
