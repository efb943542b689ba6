//! How the processes of a distributed run find each other and pass its messages over TCP.

use crate::Workload;
use crate::message::{News, Notice};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{SinkExt, Stream, StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeMap, time::Duration};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::sync::{broadcast, mpsc};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

/// The processes of a run must all start within this time.
const GATHERING: Duration = Duration::from_secs(300);
const HELLO_WAIT: Duration = Duration::from_secs(10);
const REDIAL_PAUSE: Duration = Duration::from_millis(200);
const MAX_HELLO_BYTES: usize = 1 << 16;
const MAX_MESSAGE_BYTES: usize = 64 << 20;
const BACKLOG: u32 = 4096;

/// This process's place in a run of several.
#[derive(Clone, Debug)]
pub struct Team {
    /// The `host:port` on which process 0, the coordinator, listens.
    pub meet: String,
    pub processes: u32,
    /// From 0.
    pub process: u32,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    process: u32,
    processes: u32,
    /// Compared, never adopted: each process runs what its own command line says.
    workload: String,
}

pub struct Line(Framed<TcpStream, LengthDelimitedCodec>);

impl Line {
    fn new(socket: TcpStream, max_bytes: usize) -> Result<Self> {
        socket.set_nodelay(true)?;
        Ok(Self(LengthDelimitedCodec::builder().max_frame_length(max_bytes).new_framed(socket)))
    }

    async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.0.send(Bytes::from(postcard::to_stdvec(message)?)).await?)
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(postcard::from_bytes(&self.0.next().await.context("the connection closed")??)?)
    }

    /// The coordinator's end: passes notices out and news in, until the process hangs up.
    pub async fn relay(
        mut self,
        mut notices: broadcast::Receiver<Notice>,
        news: mpsc::Sender<News>,
    ) -> Result<()> {
        let mut ended = false;
        loop {
            tokio::select! {
                notice = notices.recv(), if !ended => {
                    let notice = notice?;
                    ended = matches!(notice, Notice::End);
                    self.send(&notice).await?;
                }
                received = self.receive() => match received {
                    Ok(received) => news.send(received).await?,
                    Err(_) if ended => return Ok(()),
                    Err(error) => return Err(error),
                },
            }
        }
    }

    /// A worker's end: the notices, and a future that sends the news until there is no more.
    pub fn split(
        self,
        mut news: mpsc::Receiver<News>,
    ) -> (impl Stream<Item = Result<Notice>>, impl Future<Output = Result<()>>) {
        let (mut sink, frames) = self.0.split();
        let sending = async move {
            while let Some(news) = news.recv().await {
                sink.send(Bytes::from(postcard::to_stdvec(&news)?)).await?;
                if matches!(news, News::Done) {
                    break;
                }
            }
            Ok(sink.close().await?)
        };
        (frames.map(|frame| Ok(postcard::from_bytes(&frame?)?)), sending)
    }
}

impl Team {
    pub fn validate(&self) -> Result<()> {
        let Self { process, processes, .. } = self;
        ensure!(process < processes, "process {process} is not among {processes} counted from 0");
        Ok(())
    }

    /// Waits for every other process, and gives their lines by number.
    pub(crate) async fn gather(&self, workload: &Workload) -> Result<BTreeMap<u32, Line>> {
        let listener =
            self.listen().await.with_context(|| format!("listening on {}", self.meet))?;
        let (deadline, expected) = (Instant::now() + GATHERING, workload.to_toml());
        let (mut lines, mut greeting) = (BTreeMap::new(), FuturesUnordered::new());
        while lines.len() + 1 < self.processes as usize {
            let (mut line, hello) = tokio::select! {
                accepted = timeout_at(deadline, listener.accept()) => {
                    let Ok(accepted) = accepted else {
                        let absent = (1..self.processes).filter(|n| !lines.contains_key(n));
                        bail!("processes {:?} did not come", absent.take(20).collect::<Vec<_>>());
                    };
                    if greeting.len() < BACKLOG as usize {
                        greeting.push(timeout(HELLO_WAIT, hello_on(accepted?.0)));
                    }
                    continue;
                }
                Some(greeted) = greeting.next() => match greeted {
                    Ok(Ok(greeted)) => greeted,
                    // Whatever connected is not a generator.
                    _ => continue,
                },
            };
            let Hello { process, processes, workload } = hello;
            let fault = if workload != expected {
                Some("has another workload")
            } else if processes != self.processes {
                Some("counts another number of processes")
            } else if !(1..processes).contains(&process) || lines.contains_key(&process) {
                Some("has a number that is not free")
            } else {
                None
            };
            line.send(&fault).await?;
            if let Some(fault) = fault {
                bail!("process {process} {fault}");
            }
            line.0.codec_mut().set_max_frame_length(MAX_MESSAGE_BYTES);
            lines.insert(process, line);
        }
        Ok(lines)
    }

    /// Calls the coordinator until it answers.
    pub(crate) async fn join(&self, workload: &Workload) -> Result<Line> {
        let deadline = Instant::now() + GATHERING;
        let socket = loop {
            match TcpStream::connect(&self.meet).await {
                Ok(socket) => break socket,
                Err(error) if Instant::now() > deadline => {
                    return Err(error).with_context(|| format!("no coordinator at {}", self.meet));
                }
                Err(_) => sleep(REDIAL_PAUSE).await,
            }
        };
        let mut line = Line::new(socket, MAX_MESSAGE_BYTES)?;
        let (process, processes) = (self.process, self.processes);
        line.send(&Hello { process, processes, workload: workload.to_toml() }).await?;
        if let Some(fault) = line.receive::<Option<String>>().await? {
            bail!("the coordinator says that this process {fault}");
        }
        Ok(line)
    }

    /// With a long backlog, since a thousand processes may call at once.
    async fn listen(&self) -> Result<TcpListener> {
        let address = lookup_host(&self.meet).await?.next().context("it names no address")?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(socket.listen(BACKLOG)?)
    }
}

async fn hello_on(socket: TcpStream) -> Result<(Line, Hello)> {
    let mut line = Line::new(socket, MAX_HELLO_BYTES)?;
    let hello = line.receive().await?;
    Ok((line, hello))
}
