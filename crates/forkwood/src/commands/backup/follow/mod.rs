//! Keeping a complete backup current, by adding the voters' log to it.

mod files;
mod watch;

use super::board;
use super::servers::{
    LIST_TIMEOUT, REPORT_PERIOD, ask_voter, check_version, refresh_servers, tell_voters, voters,
};
use crate::{arguments::ClusterArg, output, shares::Manifest, signals};
use anyhow::{Context, Result, bail, ensure};
use files::check_has_extents;
use forkwood_access::stopped::reading;
use forkwood_client::Client;
use forkwood_disk::Disk;
use forkwood_replica::backup::{BackupLog, BackupRequest, Batch, SHOW_PERIOD};
use forkwood_store::Store;
use forkwood_trees::{Code, Error, Header};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::task::block_in_place;
use watch::Watch;

/// A silent voter is given up soon. While all fail they get longer, in case the link is slow.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a silent voter is waited for, once all that answer refuse. Its log may reach back.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A lag that is worth a line.
const LONG_LAG: Duration = Duration::from_secs(10);

/// Runs until it is stopped, or can no longer catch up. `dir` has the store of the backup `name`.
pub async fn follow(cluster: &ClusterArg, client: &Client, dir: &Path, name: &str) -> Result<()> {
    // Other readers stay welcome, and a server cannot start there.
    let mut reading = reading();
    let claim = reading.claim(dir)?;
    let (found, shown) = (claim.inspect()?, dir.display());
    found.check_has_store()?;
    ensure!(!found.is_a_servers(), "{shown} belongs to a server, and is no backup");
    forkwood_access::setup::check_may_serve(dir)?;
    ensure!(!Store::needs_upgrade(dir), "{shown} is of an earlier release; begin a new backup");
    let (store, manifest) = (Store::open_as_donor(dir, reading)?, Manifest::read(dir)?);
    ensure!(
        manifest.is_some() || Store::have_every_leaf(std::slice::from_ref(&store)),
        "{shown} lacks the leaves, and is no backup"
    );
    manifest.iter().try_for_each(|manifest| check_has_extents(dir, manifest, &store))?;
    let (stamp, copied) = (store.stamp(), store.tip());
    drop(store);
    for (_, status) in client.status().await {
        status.iter().try_for_each(|status| check_version(status).map(drop))?;
    }
    let cluster_name = client.cluster_name().await?;
    let log = BackupLog::open(Disk::default(), dir, &stamp, &cluster_name)?;
    if let Some(manifest) = &manifest {
        board::say_is_complete(client, name, manifest).await;
    }

    let is_dead = || format!("{shown} can no longer be restored; begin a new backup");
    let watch = Watch::of(dir).with_context(is_dead)?;
    if let Some(shares) = manifest.map(|it| usize::from(it.place.shares))
        && watch.dirs.len() < shares
    {
        output::line(format_args!(
            "Not watched: {} of the {shares} shares, which were not beside {shown} when it was first followed.",
            shares - watch.dirs.len()
        ))?;
    }
    let follower = Follower {
        client: client.clone().into(),
        dir,
        name,
        watch: &watch,
        current_at: None.into(),
        has_seen: log.has_seen(name).into(),
    };
    tokio::select! {
        watched = watch.until(signals::stop_request()?) => watched.with_context(is_dead)?,
        failed = follower.append_all(log, &copied) => {
            return failed.with_context(|| format!("{shown} is no longer kept current, and keeps what it has"));
        }
        never = follower.report() => never,
        never = follower.keep_in_touch(cluster, &cluster_name) => never,
        () = follower.keep_showing() => unreachable!("it does not end"),
    }
    let current_at = *follower.current_at.lock();
    let lag =
        current_at.with_context(|| format!("interrupted before {shown} had caught up"))?.elapsed();
    let unread = || format!("interrupted before {shown} had been checked");
    let age = watch.sound_at().with_context(unread)?.elapsed();
    output::line(format_args!(
        "{shown} has all that was acknowledged until {lag:.1?} ago. It was last read and checked \
         {age:.1?} ago."
    ))
}

struct Follower<'a> {
    client: Mutex<Client>,
    dir: &'a Path,
    name: &'a str,
    watch: &'a Watch,
    has_seen: Mutex<BackupRequest>,
    /// All that was acknowledged before this moment is durable in the backup.
    current_at: Mutex<Option<Instant>>,
}

impl Follower<'_> {
    fn client(&self) -> Client {
        self.client.lock().clone()
    }

    /// If every server that it knew was replaced while it was paused or cut off, only its config
    /// can name the new ones.
    async fn keep_in_touch<T>(&self, cluster: &ClusterArg, cluster_name: &str) -> T {
        loop {
            if !refresh_servers(&self.client()).await
                && let Ok(Ok(new)) = tokio::time::timeout(LIST_TIMEOUT, cluster.connect()).await
                && new.cluster_name().await.is_ok_and(|name| name == cluster_name)
            {
                *self.client.lock() = new;
            }
        }
    }

    async fn append_all(&self, mut log: BackupLog, copied: &Header) -> Result<()> {
        let mut turn = usize::from(rand::random::<u16>());
        loop {
            let (batch, asked_at) = self.next_batch(&log.request(copied), &mut turn).await?;
            block_in_place(|| log.append(&batch).and_then(|()| log.check_is_in_place()))?;
            *self.has_seen.lock() = log.has_seen(self.name);
            if batch.is_current && self.watch.sound_at().is_some() {
                let before = self.current_at.lock().replace(asked_at);
                if before.is_none_or(|at| at.elapsed() > LONG_LAG) {
                    // A reader that has gone is no reason to let the backup fall behind.
                    let _ = output::line(format_args!("{} is current.", self.dir.display()));
                }
            }
        }
    }

    /// Stays with one voter while that keeps up, and otherwise asks them in turn.
    async fn next_batch(
        &self,
        request: &BackupRequest,
        turn: &mut usize,
    ) -> Result<(Batch, Instant)> {
        let (began, mut timeout) = (Instant::now(), FIRST_TIMEOUT);
        let (mut failures, mut has_warned) = (BTreeMap::new(), false);
        loop {
            let client = self.client();
            let voters = voters(&client);
            for _ in 0..voters.len() {
                let (voter, asked_at) = (voters[*turn % voters.len()], Instant::now());
                let failure = match ask_voter::<Batch>(&client, voter, request, timeout).await {
                    Ok(batch) if batch.is_current || !batch.is_empty() => {
                        *turn += usize::from(!batch.keeps_up);
                        return Ok((batch, asked_at));
                    }
                    Ok(_) => Code::Unavailable.because("it is behind, or hears no leader"),
                    Err(Error { code: Code::StaleBase, message, .. }) => {
                        bail!("{message}. Begin a new backup")
                    }
                    Err(error) => error,
                };
                failures.insert(voter, failure);
                *turn += 1;
            }
            let each = failures.iter().map(|(id, error)| format!("server {id}: {}", error.message));
            let why = Vec::from_iter(each).join("; ");
            let refusals = failures.values().filter(|it| is_for_good(it)).count();
            if refusals > 0 && (refusals == voters.len() || began.elapsed() > PATIENCE) {
                match failures.values().any(|error| error.code == Code::BlockPruned) {
                    true => bail!(
                        "it can no longer catch up ({why}). Begin a new backup; `log_keep_bytes` \
                         sets how long one may pause"
                    ),
                    false => bail!("the voters refuse it ({why})"),
                }
            }
            if began.elapsed() > LONG_LAG && !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("the backup is falling behind, and goes on trying ({why})");
            }
            failures.clear();
            timeout = LONGEST_TIMEOUT.min(FIRST_TIMEOUT.max(began.elapsed()));
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// Voters that have lost what the backup has must not go on. A silent one delays no round.
    async fn keep_showing(&self) {
        let show = |()| async move {
            let has_seen = self.has_seen.lock().clone();
            tell_voters::<()>(&self.client(), &has_seen).await;
        };
        stream::repeat(SHOW_PERIOD).then(tokio::time::sleep).for_each_concurrent(None, show).await;
    }

    async fn report<T>(&self) -> T {
        loop {
            let current_at = *self.current_at.lock();
            if let Some(lag) = current_at.map(|at| at.elapsed()) {
                tell_voters::<()>(
                    &self.client(),
                    &BackupRequest::Lag { name: self.name.into(), lag },
                )
                .await;
            }
            tokio::time::sleep(REPORT_PERIOD).await;
        }
    }
}

fn is_for_good(error: &Error) -> bool {
    matches!(error.code, Code::BlockPruned | Code::PermissionDenied | Code::InvalidArgument)
}
