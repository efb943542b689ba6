//! `forkwood issue`: the config and certificate of a client, or of a server that is to join, and
//! renewals.

use super::init::{Address, listen_where_reachable};
use crate::{arguments::HoldingArgs, inquiry::Inquiry, output};
use anyhow::{Context, Result, bail, ensure};
use forkwood_cluster::DEFAULT_DAYS;
use forkwood_cluster::layout::Layout;
use forkwood_server::Member;
use forkwood_server::credentials::{Access, Identity};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a client config with a certificate of its own
    Client {
        /// Its identity, which owns its forks and has its own share of each server
        name: String,
        /// reader (reads and forks), proposer (also builds in secret and publishes), committer
        /// (also commits), sequencer (also rewinds and finalizes), admin (everything) or mirror
        /// (reads, and runs a mirror)
        #[arg(long, value_parser = client_role)]
        role: Access,
        /// The directory that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        /// Where to write [default: DIR/clients/NAME]
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
        /// How long the certificate lasts
        #[arg(long, default_value_t = DEFAULT_DAYS)]
        days: u32,
        #[command(flatten)]
        inquiry: Inquiry,
    },
    /// Write the config and certificate of a server that is to join the cluster
    Server {
        /// HOST or HOST:PORT, as peers and clients reach it
        address: Address,
        /// Make it a voter, not a follower
        #[arg(long)]
        voter: bool,
        /// Take the address of a server that is gone for good, under a new id
        #[arg(long)]
        reuse_address: bool,
        #[command(flatten)]
        holding: HoldingArgs,
        /// Accept a --zone that none of the other holders is in
        #[arg(long, requires = "zone")]
        new_zone: bool,
        /// The directory that `init` wrote
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        inquiry: Inquiry,
    },
    /// Renew a server's or a client's certificate in place, with the same key
    Renewal {
        #[arg(value_name = "CERTIFICATE.PEM")]
        certificate: PathBuf,
        /// The directory that `init` or `cluster up` wrote
        #[arg(long)]
        dir: PathBuf,
        /// How long the certificate lasts
        #[arg(long, default_value_t = DEFAULT_DAYS)]
        days: u32,
        /// Take a server's certificate of any authority, and have it name this cluster
        #[arg(long, value_name = "NAME")]
        for_cluster: Option<String>,
        #[command(flatten)]
        inquiry: Inquiry,
    },
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Client { name, role, dir, out, days, inquiry } => {
                let layout = Layout::new(&dir)?;
                inquiry.check(&layout, &name).await?;
                let out = out.unwrap_or_else(|| dir.join("clients").join(&name));
                let config = layout.write_client(&out, &name, role, days)?;
                let config = config.display();
                output::line(format_args!("Wrote {config}. Give {name} its whole directory."))
            }
            Self::Server {
                address: Address(address),
                voter,
                reuse_address,
                holding,
                new_zone,
                dir,
                inquiry,
            } => {
                ensure!(!holding.holder || holding.zone.is_some(), "a holder needs its --zone");
                let role = holding.role(voter);
                let layout = Layout::new(&dir)?;
                if !new_zone && let Some(zone) = &holding.zone {
                    check_is_known(zone, &layout)?;
                }
                if !reuse_address && let Some(id) = layout.server_at(&address)? {
                    bail!(
                        "{address} is server {id}'s. To renew its certificate, use `forkwood issue \
                         renewal`. If it is gone for good, give --reuse-address"
                    );
                }
                let (revoked, holding) = (inquiry.revoked(&layout).await?, holding.into());
                let id = loop {
                    let Member { id, .. } = layout.add_server(
                        address.clone(),
                        role,
                        &holding,
                        listen_where_reachable,
                    )?;
                    match revoked.check(&format!("node-{id}")) {
                        Ok(()) => break id,
                        // No id is given twice.
                        Err(_) => std::fs::remove_dir_all(layout.server_dir(id))?,
                    }
                };
                let listed = Vec::from_iter(layout.revoked()?.into_iter().map(String::from));
                if !listed.is_empty() {
                    output::line(format_args!(
                        "It will revoke {listed:?}, which the configs in {} list.",
                        dir.display()
                    ))?;
                }
                output::line(format_args!(
                    "Copy {} to {address}, and run there: forkwood serve --config server.toml",
                    layout.server_dir(id).display()
                ))?;
                let shared = layout.shared_config(id)?;
                output::line(format_args!("Its certificate also goes with {}.", shared.display()))?;
                if voter {
                    output::line(format_args!("Then: forkwood admin add-voter {id} {address}"))?;
                    output::line(format_args!(
                        "Or in another's place: forkwood admin replace-voter OLD_ID {id} {address}"
                    ))?;
                }
                Ok(())
            }
            Self::Renewal { certificate, dir, days, for_cluster, inquiry } => {
                let layout = Layout::new(&dir)?;
                inquiry.check(&layout, &Identity::from_file(&certificate)?.name).await?;
                let name = layout.renew(&certificate, days, for_cluster.as_deref())?.name;
                output::line(format_args!(
                    "Renewed {}. Put it in place of {name}'s own copy: a server needs no restart.",
                    certificate.display()
                ))
            }
        }
    }
}

/// A mistyped zone would pass for one that fails by itself, and so get copies that belong elsewhere.
fn check_is_known(zone: &String, layout: &Layout) -> Result<()> {
    let zones = Vec::from_iter(layout.zones()?.into_keys());
    ensure!(
        zones.is_empty() || zones.contains(zone),
        "the holders are in the zones {zones:?}; if {zone:?} is a further one, give --new-zone"
    );
    Ok(())
}

fn client_role(name: &str) -> Result<Access> {
    let role = name.parse().ok().filter(|role| *role != Access::Peer);
    role.context("must be reader, mirror, proposer, committer, sequencer or admin")
}
