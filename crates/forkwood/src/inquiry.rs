//! Asks a cluster which names it has revoked, for the commands that use its authority.

use anyhow::{Result, ensure};
use clap::builder::FalseyValueParser;
use forkwood_client::{Client, ClientConfig};
use forkwood_cluster::layout::Layout;
use forkwood_server::credentials::{Access, Revocations, Revoked};

#[derive(clap::Args)]
pub struct Inquiry {
    /// Do not ask the cluster which names it has revoked
    #[arg(long, env = "FORKWOOD_OFFLINE", value_parser = FalseyValueParser::new())]
    offline: bool,
}

impl Inquiry {
    /// A cluster need not run yet, nor be in reach of its authority.
    pub async fn revoked(&self, layout: &Layout) -> Result<Revocations> {
        // A renewal needs only the authority, and no configs.
        let mut revoked = Revocations::from_iter(layout.revoked().unwrap_or_default());
        if !self.offline {
            match revoked_by_cluster(layout).await {
                Ok(more) => _ = revoked.add(&more),
                Err(why) => eprintln!("The cluster was not asked for its revoked names: {why:#}"),
            }
        }
        Ok(revoked)
    }

    pub async fn check(&self, layout: &Layout, name: &str) -> Result<()> {
        let is_free = self.revoked(layout).await?.check(name).is_ok();
        ensure!(is_free, "{name:?} is revoked for good; issue a certificate with another name");
        Ok(())
    }
}

/// Asks under a name of its own, since the directory's admin may be the one that is revoked.
async fn revoked_by_cluster(layout: &Layout) -> Result<Revocations> {
    let (home, name) = (tempfile::tempdir()?, format!("issue-{}", std::process::id()));
    let config = ClientConfig::load(layout.write_client(home.path(), &name, Access::Reader, 1)?)?;
    let servers = layout.fork_server_addresses()?;
    let client = Client::connect(&ClientConfig { servers, retry_ms: 0, ..config }).await?;
    let statuses = client.status().await.into_iter().flat_map(|(_, status)| status);
    Ok(statuses.flat_map(|status| status.revoked).flat_map(Revoked::try_from).collect())
}
