//! `forkwood issue`: the config and certificate of a client, or of a server that is to join, and
//! renewals.

use super::init::{Address, listen_where_reachable};
use crate::{arguments::HoldingArgs, output};
use anyhow::{Context, Result, bail};
use forkwood_cluster::DEFAULT_DAYS;
use forkwood_cluster::layout::Layout;
use forkwood_server::credentials::Access;
use forkwood_server::{Member, Role};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a client config with a certificate of its own
    Client {
        /// Its identity, which owns its forks and has its own share of each server
        name: String,
        /// reader (reads and forks), committer (also commits) or admin (everything)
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
        /// The directory that `init` wrote
        #[arg(long)]
        dir: PathBuf,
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
    },
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Client { name, role, dir, out, days } => {
                let out = out.unwrap_or_else(|| dir.join("clients").join(&name));
                let config = Layout::new(&dir)?.write_client(&out, &name, role, days)?;
                let config = config.display();
                output::line(format_args!("Wrote {config}. Give {name} its whole directory."))
            }
            Self::Server { address: Address(address), voter, reuse_address, holding, dir } => {
                let role = if voter { Role::Voter } else { Role::Follower };
                let layout = Layout::new(&dir)?;
                if !reuse_address && let Some(id) = layout.server_at(&address)? {
                    bail!(
                        "{address} is server {id}'s. To renew its certificate, use `forkwood issue \
                         renewal`. If it is gone for good, give --reuse-address"
                    );
                }
                let Member { id, address, .. } =
                    layout.add_server(address, role, &holding.into(), listen_where_reachable)?;
                let revoked = Vec::from_iter(layout.revoked()?.into_iter().map(String::from));
                output::line(format_args!(
                    "Its config has `revoked = {revoked:?}`, like those in {}. Add any that only \
                     the hosts' configs have.",
                    dir.display()
                ))?;
                output::line(format_args!(
                    "Copy {} to {address}, and run there: forkwood serve --config server.toml",
                    layout.server_dir(id).display()
                ))?;
                if voter {
                    output::line(format_args!("Then: forkwood admin add-voter {id} {address}"))?;
                }
                Ok(())
            }
            Self::Renewal { certificate, dir, days } => {
                let name = Layout::new(&dir)?.authority()?.renew(&certificate, days)?.name;
                output::line(format_args!(
                    "Renewed {}. Put it in place of {name}'s own copy: a server needs no restart.",
                    certificate.display()
                ))
            }
        }
    }
}

fn client_role(name: &str) -> Result<Access> {
    let role = name.parse().ok().filter(|role| *role != Access::Peer);
    role.context("must be reader, committer or admin")
}
