//! A voter's answers to backups.

use crate::{
    Role,
    backup::{BackupRequest, Batch, Decided},
    codec, consensus, feed,
    raft::Host,
};
use bytes::Bytes;
use forkwood_trees::{Code, Result};
use std::time::{Duration, Instant};

/// How long a batch waits for this server's own verdicts.
const APPLY_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn answer(node: &Host, request: &[u8]) -> Result<Bytes> {
    if node.me.role != Role::Voter {
        return Err(Code::Unavailable.because("only a voter has the log"));
    }
    let malformed = |_| Code::InvalidArgument.because("that request is no part of a backup");
    let reply = match codec::decode("a backup's request", request).map_err(malformed)? {
        BackupRequest::Entries { founding, from } => {
            codec::encode(&batch(node, founding, from).await?)
        }
        BackupRequest::HoldLog => {
            node.oversight.lock().copied_at = Some(Instant::now());
            codec::encode(&())
        }
        BackupRequest::Lag { name, lag } => codec::encode(&node.backups.note_lag(name, lag)?),
        BackupRequest::Post { name, note } => codec::encode(&node.backups.post(name, note)?),
    };
    Ok(reply.into())
}

async fn batch(node: &Host, founding: Vec<u8>, from: u64) -> Result<Batch> {
    node.applier.store()?;
    if founding != node.applier.position().founding {
        return Err(Code::InvalidArgument.because("the backup is of another cluster"));
    }
    let feed = feed::answer(node, from).await?;
    let purged = || Code::BlockPruned.because(format!("its log no longer has entry {from}"));
    let mut entries = Vec::new();
    for mut entry in feed.entries.ok_or_else(purged)? {
        let candidate = consensus::submission(&entry).and_then(|it| it.action.candidate());
        let mut block = None;
        if let Some(attempt) = candidate.map(|candidate| candidate.attempt) {
            let decided = node.applier.verdict_after(attempt, entry.log_id.index + 1);
            let verdict = node.within(APPLY_TIMEOUT, decided).await?;
            match verdict.ok_or_else(|| Code::Unavailable.because("a commit has no verdict"))? {
                Ok(header) => block = Some(header.number),
                Err(_refusal) => consensus::drop_steps(&mut entry),
            }
        }
        entries.push(Decided { founding: founding.clone(), entry, block });
    }
    let is_current = feed.in_touch && from.saturating_add(entries.len() as u64) >= feed.committed;
    Ok(Batch { entries, is_current })
}
