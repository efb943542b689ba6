//! A voter's answers to backups.

use crate::{
    Credential, Role,
    durable::backup::{BackupRequest, Batch, Decided, board::check_name},
    durable::version::CLUSTER,
    raft::{Host, lost},
    roles::{feed, voter},
    schema::{
        codec,
        consensus::{self, Action, Entry},
    },
    state::node::blocking,
};
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Result, TreeState};
use std::time::{Duration, Instant};

/// How long a batch waits for this server's own verdicts.
const APPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// After this a voter gives what it has, which is the most that there is if the majority is lost.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for an election, and then for an archive that is silent.
const ARCHIVES_TIMEOUT: Duration = Duration::from_secs(15);

pub async fn answer(node: &Host, request: &[u8], by: Option<&Credential>) -> Result<Bytes> {
    if node.me.role != Role::Voter {
        return Err(Code::Unavailable.because("only a voter has the log"));
    }
    let malformed = |_| Code::InvalidArgument.because("that request is no part of a backup");
    let reply = match codec::decode("a backup's request", request).map_err(malformed)? {
        BackupRequest::Entries { founding, from, newest, last_term, supports } => {
            let batch = batch(node, founding, (from, last_term), newest).await?;
            if batch.version > supports {
                return Err(Code::PermissionDenied.because(batch.version.needs(CLUSTER)));
            }
            codec::encode(&batch)
        }
        BackupRequest::HoldLog => {
            node.oversight.lock().copied_at = Some(Instant::now());
            codec::encode(&())
        }
        BackupRequest::Archived => {
            codec::encode(&node.within(ARCHIVES_TIMEOUT, voter::archived(node)).await?)
        }
        BackupRequest::Lag { name, lag } => codec::encode(&node.backups.note_lag(name, lag)?),
        BackupRequest::Post { name, note } => codec::encode(&node.backups.post(name, note)?),
        BackupRequest::HasSeen { name, founding, entry } => {
            check_name(&name)?;
            // A cluster that was just founded again from the same files is a new one.
            let own = node.applier.position();
            if let Some(entry) = entry.filter(|_| founding == own.founding && own.applied() > 1)
                && !node.in_touch()
            {
                let run = node.run()?;
                by.map_or(Ok(()), |by| lost::check_identity(node, &run, by))?;
                run.told.note_backup(entry, &name);
            }
            codec::encode(&())
        }
    };
    Ok(reply.into())
}

async fn batch(
    node: &Host,
    founding: Vec<u8>,
    (from, last_term): (u64, u64),
    newest: (BlockNumber, Vec<TreeState>),
) -> Result<Batch> {
    node.applier.store()?;
    if founding != node.applier.position().founding {
        return Err(Code::InvalidArgument.because("the backup is of another cluster"));
    }
    // To hear the leader is not enough: such a voter may be dozens of blocks behind.
    let confirmed = async {
        let count = node.read_index.count().await;
        node.applier.reach(count).await;
        count
    };
    let confirmed = tokio::time::timeout(CATCH_UP_TIMEOUT, confirmed).await.ok();
    let feed = feed::answer(node, from).await?;
    let another_chain = |why: &str| {
        // A voter that no majority confirms may be the one of another chain.
        let code = if confirmed.is_some() { Code::StaleBase } else { Code::Unavailable };
        Err(code.because(format!(
            "the backup is of another chain, since {why}: the cluster has been founded again, or \
             has gone back in time"
        )))
    };
    if confirmed.is_some_and(|count| count < from) {
        return another_chain("its log is longer than the cluster's");
    }
    let block = newest.0;
    if (confirmed.is_some() || feed.entries.as_ref().is_some_and(|it| !it.is_empty()))
        && !node.within(APPLY_TIMEOUT, has_block(node, from, newest)).await?
    {
        return another_chain(&format!("its block {block} is not the cluster's"));
    }
    if feed.previous.is_some_and(|entry| entry.leader_id.term != last_term) {
        return another_chain("its last entry is not the cluster's");
    }
    let purged = || Code::BlockPruned.because(format!("its log no longer has entry {from}"));
    let mut entries = Vec::new();
    for mut entry in feed.entries.ok_or_else(purged)? {
        let block = node.within(APPLY_TIMEOUT, block_won_by(node, &entry)).await?;
        if block.is_none() {
            consensus::drop_steps(&mut entry);
        }
        entries.push(Decided { founding: founding.clone(), entry, block });
    }
    let is_current = confirmed.is_some_and(|count| from + entries.len() as u64 >= count);
    let version = node.config.store.version.get();
    Ok(Batch { entries, version, keeps_up: confirmed.is_some(), is_current })
}

async fn block_won_by(node: &Host, entry: &Entry) -> Result<Option<BlockNumber>> {
    let action = consensus::submission(entry).map(|it| &it.action);
    let Some(Action::Chain(command)) = action else { return Ok(None) };
    let Some(candidate) = command.candidate() else { return Ok(None) };
    let count = entry.log_id.index + 1;
    let verdict = node.applier.verdict_after(candidate.attempt, count).await?;
    // A squash that an ancestor's commit has overtaken leaves its attempt open, so any verdict is
    // that of another entry.
    for &ancestor in command.absorbed() {
        if node.applier.store_with(count)?.block_of(ancestor).await?.is_some() {
            return Ok(None);
        }
    }
    let verdict = verdict.ok_or_else(|| Code::Unavailable.because("a commit has no verdict"))?;
    Ok(verdict.ok().map(|header| header.number))
}

/// Whether the first `count` entries have made a backup's newest block here too.
async fn has_block(
    node: &Host,
    count: u64,
    (block, trees): (BlockNumber, Vec<TreeState>),
) -> Result<bool> {
    node.applier.reach(count).await;
    let store = node.applier.store_with(count)?;
    let header = blocking(move || store.header_from(block)).await??;
    Ok(header.is_some_and(|it| it.number == block && it.trees == trees))
}
