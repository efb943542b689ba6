//! `forkwood init`: configs and certificates for real hosts.

use crate::arguments::{GenesisArgs, extent_level};
use crate::{inquiry::Inquiry, output};
use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use forkwood_access::progress;
use forkwood_cluster::layout::Layout;
use forkwood_cluster::{Dealing, Machine};
use forkwood_server::{Member, Role, ServerConfig};
use forkwood_store::load::StripeRoots;
use forkwood_trees::{ExtentLevel, ServerId};
use std::collections::{BTreeSet, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

const DEFAULT_PORT: u16 = 7400;
const MONITOR_PORT: u16 = 7480;
const MOST_HASHED_LEAVES: u64 = 4_000_000_000;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write. Keep it safe: it holds the key that issues all certificates
    #[arg(long)]
    dir: PathBuf,
    /// Three or five of HOST or HOST:PORT, as peers and clients reach them [default port: 7400]
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',', value_name = "HOST")]
    voters: Vec<Address>,
    /// Servers that take forks without voting
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "HOST")]
    followers: Vec<Address>,
    /// Servers that share one copy of the state: a voter and N - 1 followers. The followers join
    /// the voters' copies in turn, so list them zone by zone as the voters are: a, b, c, a, b, c
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=256))]
    parts: u64,
    /// Servers that only hold. The state is spread over all of them. They go to the zones in turn, so
    /// list them as a, b, c, a, b, c
    #[arg(long, num_args = 1.., value_delimiter = ',', value_name = "HOST")]
    holders: Vec<Address>,
    /// How many holders keep each extent, until `admin set` changes that [default: one a voter if there are that many holders, and at least 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=64))]
    copies: Option<u8>,
    /// The holders' failure zones [default: 3, or one a copy if 3 does not divide --copies]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    zones: Option<u8>,
    /// An extent has 2 to this power leaves, for good. Lower it only to spread a small test state
    #[arg(long, value_name = "N", value_parser = extent_level, default_value = "24")]
    extent_level: ExtentLevel,
    /// Each holder's free disk, such as 240GB. It is dealt only what fits, and a state that does not fit is refused
    #[arg(long, value_name = "SIZE", requires = "holder_memory")]
    holder_disk: Option<ByteSize>,
    /// Each holder's memory, such as 32GiB
    #[arg(long, value_name = "SIZE", requires = "holder_disk")]
    holder_memory: Option<ByteSize>,
    #[command(flatten)]
    genesis: GenesisArgs,
    /// Seed block 0 with this many generated leaves, for load tests
    #[arg(long, value_name = "N")]
    leaves: Option<u64>,
    /// Take the seed's hashes from a server's `seed-roots` of an earlier `init` with the same leaves.
    /// Hashing them takes 50 CPU-minutes for a billion
    #[arg(long, value_name = "FILE", requires = "leaves")]
    seed_roots: Option<PathBuf>,
    /// Leave that hashing to the holders, which do it anyway. `forkwood gather` must then run at this
    /// address, on a server's host, while the servers are founded
    #[arg(long, value_name = "HOST:PORT", requires_all = ["leaves", "holders"], conflicts_with_all = ["seed_roots", "parts"])]
    gather_at: Option<Address>,
    /// Where each server keeps its state; a relative path starts at its config
    #[arg(long, value_name = "DIR", default_value = "data")]
    data_dir: PathBuf,
    /// Where each voter records the voters, outside its data [default: beside its config, which then cannot be read-only]
    #[arg(long, value_name = "FILE")]
    voters_file: Option<PathBuf>,
    /// Let other machines reach port 7480: anybody for the probes, and clients for the metrics
    #[arg(long)]
    open_monitor: bool,
    /// For a restore: keep the authority in the old cluster's directory, so that its clients keep
    /// their certificates. The old servers are revoked, and any that still run are asked for their revocations
    #[arg(long, value_name = "OLD_DIR")]
    keep_authority: Option<PathBuf>,
    #[command(flatten)]
    inquiry: Inquiry,
}

/// `host:port`, checked.
#[derive(Clone)]
pub struct Address(pub String);

impl Args {
    pub async fn run(self) -> Result<()> {
        let mut layout = Layout::new(&self.dir)?;
        if let Some(old) = &self.keep_authority {
            let old = Layout::new(old)?;
            let revoked = self.inquiry.revoked(&old).await?;
            layout = layout.succeeding(old, revoked);
        }
        let all = [
            (self.voters, Role::Voter),
            (self.followers, Role::Follower),
            (self.holders, Role::Holder),
        ];
        let all = all.into_iter().flat_map(|(all, role)| all.into_iter().map(move |it| (it, role)));
        let member = |(id, (Address(address), role))| Member { id, address, role };
        let members: Vec<_> = (layout.first_id()?.0..).map(ServerId).zip(all).map(member).collect();
        let mut seen = HashSet::new();
        for Member { address, .. } in &members {
            ensure!(seen.insert(address), "{address} is given twice");
        }
        ensure!(
            self.voters_file.as_ref().is_none_or(|it| !it.starts_with(&self.data_dir)),
            "--voters-file must be outside --data-dir"
        );
        let genesis = self.genesis.seeded(self.leaves)?;
        let dealing = Dealing {
            parts: self.parts,
            copies: self.copies,
            zones: self.zones,
            extent_level: self.extent_level,
        };
        let mut first = dealing.deal(&members)?;
        first.is_restored = self.keep_authority.is_some();
        if let Some((disk, memory)) = self.holder_disk.zip(self.holder_memory) {
            ensure!(!first.holders.is_empty(), "--holder-disk needs --holders or --parts");
            let machine = Machine { disk_bytes: disk.as_u64(), memory_bytes: memory.as_u64() };
            machine.limit(&mut first, self.parts == 1, &genesis)?;
        }
        first.gatherer = self.gather_at.map(|it| it.0);
        let gathering =
            first.gatherer.as_ref().map(|at| server_beside(at, &members)).transpose()?;
        let needs_roots =
            !first.holders.is_empty() && genesis.seed.is_some() && gathering.is_none();
        ensure!(
            !needs_roots || self.seed_roots.is_some() || self.leaves <= Some(MOST_HASHED_LEAVES),
            "hashing so many leaves here would take over three CPU-hours, and the holders hash them \
             anyway. Give --gather-at, or --seed-roots"
        );
        let read_roots = |path| StripeRoots::read(path, &genesis);
        let known_roots = self.seed_roots.as_deref().map(read_roots).transpose()?;
        layout.write_servers(&members, &first, &genesis, |config| {
            config.data_dir = self.data_dir.clone();
            config.voters_file = self.voters_file.clone();
            config.monitor = self.open_monitor.then(|| format!("0.0.0.0:{MONITOR_PORT}"));
            listen_where_reachable(config)
        })?;
        layout.write_first_holders(&first, &layout.server_ids()?)?;
        if needs_roots {
            let bar = progress::seeding(&genesis);
            let hash = || StripeRoots::of_seed(&genesis, &|leaves| bar.set_position(leaves));
            layout.write_seed_roots(&known_roots.map_or_else(hash, Ok)?)?;
        }
        let shared =
            members.iter().map(|it| Ok(layout.shared_config(it.id)?.display().to_string()));
        let shared = Vec::from_iter(shared.collect::<Result<BTreeSet<_>>>()?).join(" and ");
        let client = layout.write_admin()?;
        let rows = members.into_iter().map(|Member { id, address, role }| {
            vec![address, role.to_string(), layout.server_dir(id).display().to_string()]
        });
        output::table(&["HOST", "ROLE", "COPY THIS DIRECTORY THERE"], rows)?;
        output::line(format_args!(
            "\nOn each host, in its directory:\n  \
             forkwood found --config server.toml    # once\n  \
             forkwood serve --config server.toml\n\
             Then, here:\n  forkwood status --cluster {}\n\
             In place of their own server.toml, servers can share {shared}.\n\
             Copy nothing else to a server. The key in {} can issue any role.",
            client.display(),
            layout.dir().join("authority").display()
        ))?;
        if let Some(id) = gathering {
            output::line(format_args!(
                "`found` waits for the other holders, so run it on all hosts at once. Until it has \
                 ended on all, run this in the directory of server {id}:\n  \
                 forkwood gather --config server.toml"
            ))?;
        }
        if self.keep_authority.is_some() {
            output::line(
                "In each client's config, set `cluster` and `servers` as they are in that file.",
            )?;
        }
        Ok(())
    }
}

/// The gatherer shows the certificate of a server on its host.
fn server_beside(gatherer: &str, members: &[Member]) -> Result<ServerId> {
    let host = |address: &str| address.rsplit_once(':').map(|it| it.0.to_owned());
    ensure!(members.iter().all(|it| it.address != gatherer), "--gather-at needs a port of its own");
    let server = members.iter().find(|it| host(&it.address) == host(gatherer));
    Ok(server.context("--gather-at must be on the host of one of the servers")?.id)
}

/// A monitor that is open to other machines stays as it is.
pub fn listen_where_reachable(config: &mut ServerConfig) -> Result<()> {
    let (host, port) = config.member()?.address.rsplit_once(':').expect("an `Address` has a port");
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    let loopback = if ip.as_ref().is_ok_and(IpAddr::is_loopback) { host } else { "127.0.0.1" };
    // A server on another port may share its host, so its monitor takes any port that is free.
    let monitor = (port.parse() == Ok(DEFAULT_PORT)).then(|| format!("{loopback}:{MONITOR_PORT}"));
    let is_open = |it: &String| it.parse().is_ok_and(|it: SocketAddr| it.ip().is_unspecified());
    config.listen = config.usual_listen();
    config.monitor = config.monitor.take().filter(is_open).or(monitor);
    Ok(())
}

impl std::str::FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let form = "must be HOST or HOST:PORT, with an IPv6 address in brackets";
        let parsed: http::uri::Authority = text.trim().parse().ok().context(form)?;
        let host = parsed.host();
        let port = parsed.port_u16().unwrap_or(DEFAULT_PORT);
        let address = format!("{host}:{port}");
        ensure!(!host.is_empty() && port > 0 && [host, &address].contains(&text.trim()), form);
        Ok(Self(address))
    }
}
