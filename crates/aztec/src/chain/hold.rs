//! What a node tells the cluster that it shares: the head that it holds, and which of its changes
//! are void. The adapter does the same.
//!
//! The hold belongs to the data directory at its host and path, so it lasts while the node is stopped.
//!
//! Each rewind and commit names the chain's version, so it cannot land behind any other commit.
//! The node raises the version when it starts or stops, and after it has missed a verdict.

use super::hold_files::HoldFiles;
use crate::backend::retrying;
use forkwood_client::Client;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, ChainVersion, Code, HeadHold, Header, Height, Result};
use parking_lot::Mutex;
use std::{path::Path, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

/// A repeat tells the node of the window, and a restored cluster of the hold.
const REPEAT_PERIOD: Duration = Duration::from_secs(2);
/// Aztec kills a server that takes 5 s to stop.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);
/// More requests than a run can make.
const SEQ_LEAP: u64 = 1 << 32;
/// A run leaps again once its first request is logged, further than any first leap. An earlier
/// run's first request may still be on its way, and has leapt from the same `seq`.
const SECOND_SEQ_LEAP: u64 = 2 * SEQ_LEAP;

pub struct Hold {
    client: Client,
    /// What an operator knows the node by.
    name: String,
    files: HoldFiles,
    state: Mutex<State>,
}

struct State {
    wanted: HeadHold,
    /// The last that the cluster has acknowledged.
    logged: Option<HeadHold>,
    /// The id that this run has noted beside the directory.
    noted: Option<u128>,
    /// Of the cluster's window, as last heard.
    oldest: Height,
    /// Whether a change of this run or an earlier one may still be on its way.
    is_in_doubt: bool,
    is_stopping: bool,
}

impl State {
    fn want(&mut self, head: Option<BlockNumber>) {
        if self.wanted.head != head {
            self.wanted = HeadHold { seq: self.wanted.seq.saturating_add(1), head, ..self.wanted };
        }
    }
}

impl Hold {
    /// Takes over the hold of the directory's last run, and moves it to `head`.
    pub async fn resume(
        client: Client,
        disk: Disk,
        dir: &Path,
        head: BlockNumber,
    ) -> anyhow::Result<Arc<Self>> {
        let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
        let name = format!("{}:{}", host.trim(), dir.canonicalize()?.display());
        let files = HoldFiles::of(disk, dir, &name)?;
        let id = files.read_or_draw()?;
        if let Some(former) = files.noted().filter(|former| former.id != id) {
            // If that directory was only moved, and has run since, its requests are later than this.
            let seq = former.seq.saturating_add(SEQ_LEAP / 2);
            match retrying(|| client.hold_head(HeadHold { seq, head: None, ..former })).await {
                Err(error) if error.code != Code::PermissionDenied => return Err(error.into()),
                _ => {}
            }
        }
        let seq = match retrying(|| client.hold_head(HeadHold { id, seq: 0, head: None })).await {
            Err(error) if error.code == Code::PermissionDenied => 0,
            marks => marks?.seq,
        };
        // Two runs that start together must not tie, or neither would notice the other.
        let leap = rand::random_range(SEQ_LEAP..SECOND_SEQ_LEAP);
        let state = Mutex::new(State {
            wanted: HeadHold { id, seq: seq.saturating_add(leap), head: Some(head) },
            logged: None,
            noted: None,
            oldest: Height(0),
            is_in_doubt: true,
            is_stopping: false,
        });
        let hold = Arc::new(Self { client, name, files, state });
        retrying(|| hold.settle()).await?;
        tokio::spawn(hold.clone().keep_repeating());
        Ok(hold)
    }

    async fn keep_repeating(self: Arc<Self>) {
        loop {
            sleep(REPEAT_PERIOD).await;
            // Even a refused certificate may be replaced while the node runs.
            let _ = self.version().await;
        }
    }

    /// Succeeds once the log has the hold. After a failure, the repeats go on asking for it.
    pub async fn move_to(&self, head: BlockNumber) -> Result<()> {
        let (wanted, logged) = {
            let mut state = self.state.lock();
            state.want(Some(head));
            (state.wanted, state.logged)
        };
        if logged == Some(wanted) {
            return Ok(());
        }
        match self.version().await {
            // A reader holds nothing.
            Err(error) if error.code == Code::PermissionDenied && logged.is_none() => Ok(()),
            told => told.map(drop),
        }
    }

    /// Repeats the hold, and gives the version that the node's next change must name.
    pub async fn version(&self) -> Result<ChainVersion> {
        loop {
            let sent = self.noted_request();
            let marks = self.client.hold_head_as(&self.name, sent).await?;
            let mut state = self.state.lock();
            state.oldest = state.oldest.max(marks.oldest);
            if state.is_stopping {
                return Err(Code::Unavailable.because("the node is stopping"));
            }
            if state.wanted == sent && marks.seq > sent.seq {
                tracing::warn!("another process has moved this node's hold, so it takes a new one");
                state.wanted.id = self.files.draw()?;
            } else if state.wanted == sent && state.logged.replace(sent).is_none() {
                state.wanted.seq = sent.seq.saturating_add(SECOND_SEQ_LEAP);
                state.noted = None;
                continue;
            }
            if state.wanted.id == sent.id {
                return Ok(marks.version);
            }
        }
    }

    /// Aztec starts short-lived nodes in temporary directories. They sync nothing, and leave no note.
    fn noted_request(&self) -> HeadHold {
        let State { wanted, noted, .. } = &mut *self.state.lock();
        if wanted.head > Some(BlockNumber(0)) && noted.replace(wanted.id) != Some(wanted.id) {
            tokio::task::block_in_place(|| self.files.note(*wanted));
        }
        *wanted
    }

    pub fn oldest(&self) -> Height {
        self.state.lock().oldest
    }

    pub fn note_verdict(&self, verdict: &Result<Header>) {
        let is_unknown = verdict.as_ref().is_err_and(|error| error.code == Code::OutcomeUnknown);
        self.state.lock().is_in_doubt |= is_unknown;
    }

    /// Once this has succeeded, each earlier change has landed or never will.
    pub async fn settle(&self) -> Result<()> {
        if !self.state.lock().is_in_doubt {
            return Ok(());
        }
        match self.client.raise_version().await {
            // A reader makes no changes.
            Err(error) if error.code != Code::PermissionDenied => return Err(error),
            _ => self.state.lock().is_in_doubt = false,
        }
        Ok(())
    }

    /// Releases the hold only if Aztec has deleted the directory, since no run can resume it then.
    /// If this fails, the next start or commit bars the node's changes.
    pub async fn leave(&self) {
        self.state.lock().is_stopping = true;
        if self.files.is_deleted() {
            self.state.lock().want(None);
        }
        let told = async { tokio::join!(self.client.raise_version(), self.version()) };
        let _ = timeout(LEAVE_TIMEOUT, told).await;
    }
}
