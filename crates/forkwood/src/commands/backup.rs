//! `forkwood backup` and `forkwood restore`.

use super::verify::verify;
use crate::{arguments::ClusterArg, output, progress, unfinished::Unfinished};
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use forkwood_client::Client;
use forkwood_server::local::copy_tree;
use forkwood_store::peers::{Lane, PeerId, Peers};
use forkwood_store::{Options, Store, copy_state, is_being_copied};
use futures::future::{BoxFuture, FutureExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// A new directory, or that of a backup that was cut short
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// The server to copy from [default: a ready one that does not lead, if there is one]
    #[arg(long, value_name = "ID")]
    server: Option<u64>,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// What `forkwood backup` wrote
    #[arg(long, value_name = "DIR")]
    from: PathBuf,
    /// A new directory: the `data_dir` of a server that is yet to be founded
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

/// The servers as stores to copy from, reached with an admin's credentials.
struct Donors(Client);

impl Peers for Donors {
    fn ids(&self) -> Vec<PeerId> {
        self.0.servers().iter().map(|server| server.id).collect()
    }

    fn ask(
        &self,
        peer: PeerId,
        _: Lane,
        request: Bytes,
    ) -> BoxFuture<'static, forkwood_trees::Result<Bytes>> {
        let client = self.0.clone();
        async move { client.back_up_from(peer, request).await }.boxed()
    }
}

impl Args {
    pub async fn run(self) -> Result<()> {
        // A copy replaces whatever store it finds, and a backup must never do that.
        let (to, name) = (&self.to, self.to.display());
        let is_new = std::fs::read_dir(to).map_or(true, |mut entries| entries.next().is_none());
        let is_cut_short = is_being_copied(to) && !is_a_servers(to);
        ensure!(is_new || is_cut_short, "{name} exists and is not empty");

        let client = self.cluster.connect().await?;
        let donor = match self.server {
            Some(id) => id,
            None => least_busy(&client).await?,
        };
        // Once a server has told the tip, it has every block that was acknowledged before.
        let acknowledged = client.on(donor).tip().await?.number;
        let bar = progress::bytes("Copying", client.status_of(donor).await?.disk_bytes);
        let fetched = move |bytes| bar.inc(bytes);
        let copied =
            copy_state(to, &Options::default(), Arc::new(Donors(client)), donor, fetched).await;
        copied.with_context(|| match is_being_copied(to) {
            true => format!("the backup in {name} is not complete; the same command resumes it"),
            false => format!("cannot copy from server {donor}"),
        })?;

        let store = Store::open(to, Options::default())?;
        let stale = "was begun earlier and lacks the newest blocks; make another";
        ensure!(store.header(acknowledged).is_ok(), "the backup in {name} {stale}");
        let tip = store.tip().number;
        output::line(format_args!(
            "{name} holds server {donor}'s state up to block {tip}, verified."
        ))
    }
}

async fn least_busy(client: &Client) -> Result<u64> {
    let ready = client.status().await.into_iter().filter_map(|(_, s)| s.ok().filter(|s| s.ready));
    let least_busy = ready.min_by_key(|status| (status.role == "leader", status.forks));
    Ok(least_busy.context("no server is ready; `forkwood status` says why")?.id)
}

fn is_a_servers(dir: &Path) -> bool {
    dir.join("raft").exists()
}

impl RestoreArgs {
    pub fn run(self) -> Result<()> {
        let (from, data) = (self.from.display(), self.data.display());
        ensure!(Store::exists(&self.from), "{from} holds no complete backup");
        ensure!(!is_a_servers(&self.from), "{from} is a server's own data, and not a backup");
        let restored = Unfinished::new(&self.data)?;
        let copying = progress::spinner("Copying");
        copy_tree(&self.from, restored.path())?;
        drop(copying);
        // The copy is what will be used, so it is the copy that is checked.
        let verified = verify(restored.path());
        let tip = verified.with_context(|| format!("{from} does not verify"))?.tip;
        restored.finish()?;
        output::line(format_args!("Restored up to block {tip} in {data}, and verified."))
    }
}
