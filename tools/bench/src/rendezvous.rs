//! How the processes of a distributed run find each other.

use crate::connection::{Connection, MAX_MESSAGE_BYTES, Welcome};
use crate::{Options, Workload, message::Assignment};
use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// The processes of a run must start within this time.
const RENDEZVOUS_TIMEOUT: Duration = Duration::from_secs(300);
/// Of a thousand hosts, some never start. Once nine tenths have come, each next one gets this long.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(30);
const HELLO_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_REDIAL_PAUSE: Duration = Duration::from_secs(2);
const MAX_HELLO_BYTES: usize = 1 << 16;
const BACKLOG: u32 = 4096;

/// This process's place in a run of several.
#[derive(Clone, Debug)]
pub struct Team {
    /// The `host:port` on which process 0, the coordinator, listens.
    pub meet: String,
    pub processes: u32,
    /// This process's number, from 0.
    pub process: u32,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    process: u32,
    processes: u32,
    /// Compared, never adopted: each process runs what its own command line says.
    workload: String,
    has_identities: bool,
}

impl Team {
    pub fn validate(&self) -> Result<()> {
        let Self { process, processes, .. } = self;
        ensure!(process < processes, "process {process} is not among {processes} counted from 0");
        Ok(())
    }

    /// Waits for the other processes, and gives their connections by number.
    pub(crate) async fn gather(
        &self,
        workload: &Workload,
        options: &Options,
    ) -> Result<BTreeMap<u32, Connection>> {
        let listener =
            self.listen().await.with_context(|| format!("listening on {}", self.meet))?;
        let mut deadline = Instant::now() + RENDEZVOUS_TIMEOUT;
        let expected = workload.to_toml();
        let mut connections = BTreeMap::new();
        let mut greeting = FuturesUnordered::new();
        let enough = |others: usize| (others + 1) * 10 >= self.processes as usize * 9;
        while connections.len() + 1 < self.processes as usize {
            let (mut connection, hello) = tokio::select! {
                accepted = timeout_at(deadline, listener.accept()) => {
                    let Ok(accepted) = accepted else { break };
                    if greeting.len() < BACKLOG as usize {
                        greeting.push(timeout(HELLO_TIMEOUT, hello_on(accepted?.0)));
                    }
                    continue;
                }
                Some(greeted) = greeting.next() => match greeted {
                    Ok(Ok(greeted)) => greeted,
                    // Whatever connected is not a generator.
                    _ => continue,
                },
            };
            let Hello { process, processes, workload, has_identities } = hello;
            let fault = if workload != expected {
                Some("has another workload")
            } else if has_identities != options.identities.is_some() {
                Some("differs from process 0 in whether it has the cluster's authority")
            } else if processes != self.processes {
                Some("counts another number of processes")
            } else if !(1..processes).contains(&process) || connections.contains_key(&process) {
                Some("has a number that is not free")
            } else {
                None
            };
            if let Some(fault) = fault {
                connection.send(&Welcome::Err(fault.into())).await?;
                bail!("process {process} {fault}");
            }
            connections.insert(process, connection);
            if enough(connections.len()) {
                deadline = Instant::now() + STRAGGLER_TIMEOUT;
            }
        }
        match self.absent(&connections) {
            Some(absent) if !enough(connections.len()) => bail!(absent),
            _ => Ok(connections),
        }
    }

    /// Says which processes have no connection, if any.
    pub(crate) fn absent(&self, connections: &BTreeMap<u32, Connection>) -> Option<String> {
        let absent: Vec<_> = (1..self.processes).filter(|n| !connections.contains_key(n)).collect();
        let (count, first) = (absent.len(), &absent[..absent.len().min(20)]);
        (count > 0).then(|| format!("{count} processes did not come, among them {first:?}"))
    }

    /// Calls the coordinator until it answers, and waits until it has assigned the clients.
    pub(crate) async fn join(
        &self,
        workload: &Workload,
        options: &Options,
    ) -> Result<(Connection, Assignment)> {
        let deadline = Instant::now() + RENDEZVOUS_TIMEOUT;
        let mut pause = Duration::from_millis(50);
        let socket = loop {
            match TcpStream::connect(&self.meet).await {
                Ok(socket) => break socket,
                Err(error) if Instant::now() > deadline => {
                    return Err(error).with_context(|| format!("no coordinator at {}", self.meet));
                }
                Err(_) => sleep(pause).await,
            }
            pause = MAX_REDIAL_PAUSE.min(2 * pause);
        };
        let mut connection = Connection::new(socket, MAX_MESSAGE_BYTES)?;
        let (process, processes) = (self.process, self.processes);
        let workload = workload.to_toml();
        let has_identities = options.identities.is_some();
        connection.send(&Hello { process, processes, workload, has_identities }).await?;
        let welcome: Welcome = connection.receive().await.context("the coordinator gave up")?;
        let refused = |fault| anyhow!("the coordinator says that this process {fault}");
        Ok((connection, welcome.map_err(refused)?))
    }

    /// Listens with a long backlog, since a thousand processes may call at once.
    async fn listen(&self) -> Result<TcpListener> {
        let address = lookup_host(&self.meet).await?.next().context("it names no address")?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(socket.listen(BACKLOG)?)
    }
}

async fn hello_on(socket: TcpStream) -> Result<(Connection, Hello)> {
    let mut connection = Connection::new(socket, MAX_HELLO_BYTES)?;
    let hello = connection.receive().await?;
    Ok((connection, hello))
}
