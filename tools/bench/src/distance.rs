//! Putting a client at a distance from the servers, through relays on loopback.
//!
//! The link delays bytes and limits their rate. It loses none, and has no slow start.

use crate::Workload;
use forkwood_client::ClientConfig;
use parking_lot::Mutex;
use std::{collections::BTreeSet, io, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, sleep_until};
use tokio::{sync::mpsc, task::JoinSet};

const CHUNK_BYTES: usize = 16 << 10;
/// Of one connection, each way. They hold more than any stream's window.
const CHUNKS_UNDER_WAY: usize = 4096;
/// The link takes no more from its senders while it has this much to send.
const QUEUE_TIME: Duration = Duration::from_millis(20);
const ACCEPT_PAUSE: Duration = Duration::from_millis(10);

/// The link between one client and all servers.
#[derive(Clone, Copy, Debug)]
pub struct Distance {
    pub round_trip: Duration,
    /// Each way, for all of the client's connections together. It may be infinite.
    pub bytes_per_s: f64,
}

impl Distance {
    pub(crate) fn of(workload: &Workload) -> Option<Self> {
        let Workload { round_trip_ms, link_mbit_s, .. } = *workload;
        (round_trip_ms > 0 || link_mbit_s > 0).then(|| Self {
            round_trip: Duration::from_millis(round_trip_ms),
            bytes_per_s: if link_mbit_s > 0 { link_mbit_s as f64 * 125e3 } else { f64::INFINITY },
        })
    }

    /// Makes `config` reach its own servers and these `others` over one such link, until the
    /// result is dropped.
    pub async fn impose_on(
        self,
        config: &mut ClientConfig,
        others: &[String],
    ) -> io::Result<JoinSet<()>> {
        let ways = Arc::new([Way::new(self), Way::new(self)]);
        let mut relays = JoinSet::new();
        for server in BTreeSet::from_iter(config.servers.iter().chain(others)) {
            let listener = TcpListener::bind("127.0.0.1:0").await?;
            let tunnel = config.via.insert(server.clone(), listener.local_addr()?.to_string());
            relays.spawn(accept(listener, tunnel.unwrap_or(server.clone()), ways.clone()));
        }
        Ok(relays)
    }
}

async fn accept(listener: TcpListener, server: String, ways: Arc<[Way; 2]>) {
    let mut connections = JoinSet::new();
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(connections.spawn(relay(client, server.clone(), ways.clone()))),
            Err(_out_of_descriptors) => sleep(ACCEPT_PAUSE).await,
        }
        while connections.try_join_next().is_some() {}
    }
}

async fn relay(mut client: TcpStream, server: String, ways: Arc<[Way; 2]>) -> io::Result<()> {
    let mut server = TcpStream::connect(server).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ([up, down], client, server) = (&*ways, client.split(), server.split());
    tokio::try_join!(up.carry(client.0, server.1), down.carry(server.0, client.1)).map(drop)
}

/// One direction of a link.
struct Way {
    distance: Distance,
    /// When it will have sent all that it has taken.
    free_at: Mutex<Instant>,
}

impl Way {
    fn new(distance: Distance) -> Self {
        Self { distance, free_at: Mutex::new(Instant::now()) }
    }

    /// Queues so many bytes, and says when the last of them leaves.
    fn queue(&self, bytes: usize) -> Instant {
        let mut free_at = self.free_at.lock();
        let sending = Duration::from_secs_f64(bytes as f64 / self.distance.bytes_per_s);
        *free_at = Instant::now().max(*free_at) + sending;
        *free_at
    }

    async fn carry(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (sender, mut under_way) = mpsc::channel(CHUNKS_UNDER_WAY);
        let send = async move {
            let mut chunk = vec![0; CHUNK_BYTES];
            while let Ok(length @ 1..) = from.read(&mut chunk).await {
                let leaves_at = self.queue(length);
                _ = sender.send((leaves_at, chunk[..length].to_vec())).await;
                if leaves_at > Instant::now() + QUEUE_TIME {
                    sleep_until(leaves_at - QUEUE_TIME).await;
                }
            }
            Ok(())
        };
        let deliver = async {
            while let Some((left_at, chunk)) = under_way.recv().await {
                sleep_until(left_at + self.distance.round_trip / 2).await;
                to.write_all(&chunk).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(send, deliver).map(drop)
    }
}

#[tokio::test]
async fn connections_share_the_rate_and_arrive_whole() {
    let way = Way::new(Distance { round_trip: Duration::from_millis(200), bytes_per_s: 1e6 });
    let (sent, started) = (Vec::from_iter((0..500_000).map(|at| (at % 251) as u8)), Instant::now());
    let (mut first, mut second) = (Vec::new(), Vec::new());
    tokio::try_join!(way.carry(&sent[..], &mut first), way.carry(&sent[..], &mut second)).unwrap();
    assert!(first == sent && second == sent);
    assert!(started.elapsed() >= Duration::from_millis(1100));
}
