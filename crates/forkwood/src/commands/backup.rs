//! `forkwood backup` and `forkwood restore`.

use crate::setup::upgrade;
use crate::{arguments::ClusterArg, output, progress, signals};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use forkwood_client::Client;
use forkwood_cluster::local::copy_tree;
use forkwood_disk::{Disk, Scratch};
use forkwood_server::ServerConfig;
use forkwood_store::peers::{Lane, Peers};
use forkwood_store::{
    ChainSummary, CopyError, Options, Store, copy_archive, copy_state, is_being_copied,
    restore_state,
};
use forkwood_trees::ServerId;
use futures::future::{BoxFuture, FutureExt};
use indicatif::ProgressBar;
use std::fs::DirEntry;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// An empty file in a backup, until the command has reported it complete.
const UNFINISHED: &str = "unfinished-backup";
/// Where [`Scratch`] puts the temporary copy of an earlier release's backup.
const UPGRADED: &str = "unfinished-upgrade";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// A new directory, or that of a backup that was cut short
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// The server to copy from; an archive's history is copied too [default: a ready one that is no
    /// archive and does not lead]
    #[arg(long, value_name = "ID")]
    server: Option<u64>,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// What `forkwood backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// The `data_dir` of a server that is yet to be founded. It gets all that the backup has
    #[arg(long, value_name = "DIR", required_unless_present = "config")]
    data: Option<PathBuf>,
    /// The config of a server that is yet to be founded. A holder gets only its share
    #[arg(long, value_name = "SERVER.TOML", conflicts_with = "data")]
    config: Option<PathBuf>,
}

/// The servers as stores to copy from, reached with an admin's credentials.
struct Donors {
    client: Client,
    ids: Vec<ServerId>,
}

impl Peers for Donors {
    fn ids(&self) -> Vec<ServerId> {
        self.ids.clone()
    }

    fn ask(
        &self,
        peer: ServerId,
        _: Lane,
        request: Bytes,
    ) -> BoxFuture<'static, forkwood_trees::Result<Bytes>> {
        let client = self.client.clone();
        async move { client.back_up_from(peer.0, request).await }.boxed()
    }
}

impl Args {
    pub async fn run(self) -> Result<()> {
        // A copy replaces whatever store it finds, and a backup must never do that.
        let (to, name) = (&self.to, self.to.display());
        let (marker, disk) = (to.join(UNFINISHED), Disk::default());
        let is_cut_short = marker.exists() && !is_a_servers(to);
        ensure!(is_unused(to) || is_cut_short, "{name} exists and is not empty");

        let client = self.cluster.connect().await?;
        let donor = match self.server {
            Some(id) => id,
            None => least_busy(&client).await?,
        };
        // Once a server has told the tip, it has every block that was acknowledged before.
        let acknowledged = client.on(donor).tip().await?.number;
        let status = client.status_of(donor).await?;
        let bar = progress::bytes("Copying", status.disk_bytes);
        let ids = client.servers().iter().map(|server| ServerId(server.id)).collect();
        let donors = Arc::new(Donors { client: client.clone(), ids });
        let copy = async || {
            let (bar, options) = (bar.clone(), Options::default());
            let copied = copy_state(to, &options, donors.clone(), ServerId(donor), move |bytes| {
                bar.inc(bytes)
            });
            copied.await.map_err(CopyError::into_error).with_context(|| match is_being_copied(to) {
                true => {
                    format!("the backup in {name} is not complete; the same command resumes it")
                }
                false => format!("cannot copy from server {donor}"),
            })
        };
        disk.create_dir(to)?;
        disk.create(&marker)?;
        disk.sync_dir(to)?;
        // Never dropped, so that no signal turns a backup that has lost its marker into a failure.
        std::mem::forget(signals::stop_request()?);
        let copied = signals::until_stopped(async {
            let copied = copy().await?;
            // One that was cut short long ago may have had to end with the blocks of that time.
            let copied = if copied.next_number <= acknowledged { copy().await? } else { copied };
            if !status.archived.is_empty() {
                let archive = Donors { client: client.clone(), ids: vec![ServerId(donor)] };
                copy_history(to, archive, bar.clone()).await.with_context(|| {
                    format!("the backup in {name} is not complete; the same command resumes it")
                })?;
            }
            Ok(copied)
        });
        let tip = copied.await?.tip.number;
        disk.remove(&marker)?;
        disk.sync_dir(to)?;
        let since =
            status.archived.first().map(|it| format!(", and its history from block {}", it.first));
        output::line(format_args!(
            "{name} holds server {donor}'s state up to block {tip}{}, verified.",
            since.unwrap_or_default()
        ))
    }
}

/// After the state, so that the history reaches it.
async fn copy_history(to: &Path, archive: Donors, bar: ProgressBar) -> Result<()> {
    let options = Options::default();
    let fetched = move |bytes| bar.inc(bytes);
    let has_history = copy_archive(to, &options, Arc::new(archive), fetched).await?;
    ensure!(has_history, "the server no longer has an archive");
    // Opening joins the two, which a backup that is write-protected later could not do.
    Ok(Store::open(to, options).map(drop)?)
}

async fn least_busy(client: &Client) -> Result<u64> {
    let ready = client.status().await.into_iter().filter_map(|(_, s)| s.ok().filter(|s| s.ready));
    let mut ready: Vec<_> = ready.collect();
    ready
        .sort_by_key(|status| (!status.archived.is_empty(), status.role == "leader", status.forks));
    let least_busy = ready.first().context("no server is ready; `forkwood status` says why")?;
    if let Some(archive) = ready[1..].iter().find(|status| !status.archived.is_empty()) {
        eprintln!(
            "Old blocks are left out. To keep an archive's too, add --server {}.",
            archive.id
        );
    }
    Ok(least_busy.id)
}

fn is_a_servers(dir: &Path) -> bool {
    dir.join("raft").exists()
}

/// A link to an empty directory counts, and so does the root of a new volume.
fn is_unused(dir: &Path) -> bool {
    let is_furniture = |entry: DirEntry| {
        let (name, path) = (entry.file_name(), entry.path());
        name == "lost+found"
            || (["base", "layers", "archive"].iter().any(|it| name == *it)
                && path.is_dir()
                && is_unused(&path))
    };
    std::fs::read_dir(dir)
        .map_or(true, |mut entries| entries.all(|entry| entry.is_ok_and(is_furniture)))
}

impl RestoreArgs {
    pub async fn run(self) -> Result<()> {
        let (data, options) = match (&self.config, self.data) {
            (Some(config), _) => {
                let config = ServerConfig::load(config)?;
                (config.data_dir.clone(), config.store_options())
            }
            (None, data) => {
                let options = Options { archive: true, ..Options::default() };
                (data.context("one of the options is required")?, options)
            }
        };
        let (from, name) = (self.from.display(), data.display());
        ensure!(Store::exists(&self.from), "{from} holds no complete backup");
        ensure!(!is_a_servers(&self.from), "{from} is a server's own data, and not a backup");
        let is_cut_short =
            !Store::exists(&data) && (is_being_copied(&data) || data.join(UPGRADED).exists());
        ensure!(is_unused(&data) || is_cut_short, "{name} exists and is not empty");

        let existed = data.exists();
        let restored = restore(&self.from, &data, &options).await;
        if restored.is_err() && !existed {
            options.disk.remove_all(&data)?;
        }
        let tip = restored.with_context(|| format!("cannot restore {from} to {name}"))?.tip.number;
        output::line(format_args!("Restored up to block {tip} in {name}, and verified."))
    }
}

/// Never changes the backup. One of an earlier release is upgraded in a temporary copy.
async fn restore(from: &Path, data: &Path, options: &Options) -> Result<ChainSummary> {
    let upgraded = Store::needs_upgrade(from).then(|| Scratch::new(data, "upgrade")).transpose()?;
    if let Some(copy) = &upgraded {
        let copying = progress::spinner("Copying");
        copy_tree(from, &copy.path().join("backup"))?;
        drop(copying);
        upgrade(&copy.path().join("backup"))?;
    }
    let from = upgraded.as_ref().map_or(from.to_owned(), |copy| copy.path().join("backup"));
    let backup = Store::open(&from, Options { disk: Disk::read_only(), ..Options::default() })?;
    let stats = backup.stats();
    let (held, parts) = options.spread.as_ref().map_or((1, 1), |it| (it.holds.len(), it.parts));
    let history = backup.archive().filter(|_| options.archive).map_or(0, |it| it.disk_bytes);
    let bytes = history + stats.layer_bytes + stats.base_bytes * held as u64 / u64::from(parts);
    let bar = progress::bytes("Restoring", bytes);
    Ok(restore_state(data, options, backup, move |bytes| bar.inc(bytes)).await?)
}
