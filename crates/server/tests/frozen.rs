//! Clients that take no responses, beside others that do. A server counts all of its process's
//! memory, so these have their own.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/proxy.rs"]
mod proxy;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/support.rs"]
mod support;

use bytes::Bytes;
use forkwood_client::{Client, ClientConfig, proto, wire};
use forkwood_server::{Limits, credentials::Access};
use futures::future::join_all;
use h2::{RecvStream, SendStream, client::SendRequest};
use std::{sync::Arc, time::Duration};
use support::*;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream},
    net::TcpStream,
    sync::{Mutex, oneshot},
    time::{sleep, timeout},
};

/// About this many responses fill the readers' memory.
const ROOM: usize = 24;

static ALONE: Mutex<()> = Mutex::const_new(());

async fn small_server() -> (Cluster, Client) {
    let limits = Limits {
        memory_bytes: Some(4 << 30),
        // A size that nothing here fills, so that it only takes from the account.
        commit_budget_bytes: Some(1850 << 20),
        lease_ms: Some(600_000),
        ..Limits::default()
    };
    let cluster = Cluster::with_limits(1, limits).await;
    let admin = cluster.admin().await;
    (cluster, admin)
}

fn slow_down(tcp: TcpStream, bytes_per_s: u32) -> DuplexStream {
    let (near, far) = tokio::io::duplex(16 << 10);
    let ((mut from_server, mut to_server), (mut from_client, mut to_client)) =
        (tcp.into_split(), tokio::io::split(far));
    tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
    tokio::spawn(async move {
        let mut buffer = vec![0; 16 << 10];
        while let Ok(count @ 1..) = from_server.read(&mut buffer).await
            && to_client.write_all(&buffer[..count]).await.is_ok()
        {
            sleep(Duration::from_secs(count as u64) / bytes_per_s).await;
        }
    });
    near
}

/// A reader of its own identity, which takes responses only when told to.
struct Reader {
    calls: SendRequest<Bytes>,
    address: String,
    /// Stops it as a signal would stop its process, with the connection open.
    stop: oneshot::Sender<()>,
}

struct SlowFork {
    requests: SendStream<Bytes>,
    responses: RecvStream,
    seq: u64,
}

impl Reader {
    /// It reads from its socket at `bytes_per_s` at most.
    async fn connect(cluster: &Cluster, name: String, bytes_per_s: Option<u32>) -> Self {
        Self::connect_at(&cluster.configs[0].members[0].address, cluster, name, bytes_per_s).await
    }

    async fn connect_at(
        address: &str,
        cluster: &Cluster,
        name: String,
        bytes_per_s: Option<u32>,
    ) -> Self {
        let ClientConfig { servers, tls, .. } = cluster.client_config(&name, Access::Reader);
        let tcp = tokio::net::TcpSocket::new_v4().unwrap();
        bytes_per_s.inspect(|_| tcp.set_recv_buffer_size(64 << 10).unwrap());
        let tcp = tcp.connect(address.parse().unwrap()).await.unwrap();
        tcp.set_nodelay(true).unwrap();
        let host = servers[0].parse::<std::net::SocketAddr>().unwrap().ip().into();
        let tcp: Box<dyn wire::Socket> = match bytes_per_s {
            Some(rate) => Box::new(slow_down(tcp, rate)),
            None => Box::new(tcp),
        };
        let tls = tokio_rustls::TlsConnector::from(Arc::new(tls.unwrap().for_client().unwrap()));
        let tls = tls.connect(host, tcp).await.unwrap();
        let mut settings = h2::client::Builder::new();
        // The slow one has no need to send window updates.
        let window_bytes = if bytes_per_s.is_some() { 64 << 20 } else { 1 << 20 };
        settings.initial_window_size(window_bytes).initial_connection_window_size(1 << 30);
        let (calls, mut connection) = settings.handshake(tls).await.unwrap();
        let (stop, stopped) = oneshot::channel();
        tokio::spawn(async move {
            tokio::select! {
                _ = &mut connection => {}
                Ok(()) = stopped => std::future::pending().await,
            }
        });
        Self { calls, address: servers[0].clone(), stop }
    }

    async fn fork(&self) -> SlowFork {
        self.start(proto::ForkRequest { open: Some(<_>::default()), ..Default::default() }).await
    }

    async fn start(&self, first: proto::ForkRequest) -> SlowFork {
        let call =
            http::Request::post(format!("https://{}/forkwood.v1.Forkwood/Fork", self.address));
        let call = call.header("content-type", "application/grpc").body(()).unwrap();
        let mut calls = self.calls.clone().ready().await.unwrap();
        let (response, mut requests) = calls.send_request(call, false).unwrap();
        requests.send_data(wire::frame(&first), false).unwrap();
        let mut fork =
            SlowFork { requests, responses: response.await.unwrap().into_body(), seq: 0 };
        fork.take(Duration::ZERO).await;
        fork
    }
}

impl SlowFork {
    /// Asks for about 14 MB.
    fn ask(&mut self) {
        self.ask_for_proofs(8000, self.seq);
    }

    fn ask_for_proofs(&mut self, count: usize, acked: u64) {
        let get = proto::Get { tree: 1, keys: vec![1; 32 * count], form: 1, ..Default::default() };
        let ops = vec![proto::Op { op: Some(proto::op::Op::Get(get)) }];
        let seq = self.seq + 1;
        let request = proto::ForkRequest { seq, acked, ops, ..Default::default() };
        self.requests.send_data(wire::frame(&request), false).unwrap();
        self.seq = seq;
    }

    /// Takes one response, with a pause after each MiB, and acknowledges it. Gives its length.
    async fn take(&mut self, pause: Duration) -> usize {
        let (mut head, mut taken) = (Vec::new(), 0);
        let length =
            |head: &[u8]| Some(u32::from_be_bytes(*head.get(1..)?.first_chunk()?) as usize);
        while length(&head).is_none_or(|length| taken < 5 + length) {
            let piece = self.responses.data().await.and_then(Result::ok);
            let piece = piece.expect("a fork that takes its responses has ended");
            head.extend(piece.iter().take(5 - head.len()));
            if (taken + piece.len()) >> 20 > taken >> 20 {
                sleep(pause).await;
            }
            taken += piece.len();
            self.responses.flow_control().release_capacity(piece.len()).unwrap();
        }
        let acknowledge = proto::ForkRequest { acked: self.seq, ..Default::default() };
        self.requests.send_data(wire::frame(&acknowledge), false).unwrap();
        taken
    }

    async fn ask_and_take(&mut self, pause: Duration) {
        self.ask();
        assert!(self.take(pause).await > 10 << 20, "it was refused");
    }
}

async fn readers(cluster: &Cluster, name: &str, count: usize) -> Vec<(Reader, SlowFork)> {
    let mut readers = Vec::new();
    for number in 0..count {
        let reader = Reader::connect(cluster, format!("{name}-{number}"), None).await;
        let fork = reader.fork().await;
        readers.push((reader, fork));
    }
    readers
}

/// Readers whose requests would fill the memory several times over. Each has run, or is in line.
async fn ask_for_too_much(cluster: &Cluster, count: usize) -> Vec<(Reader, SlowFork)> {
    let mut readers = readers(cluster, "frozen", count).await;
    let monitor = Monitor::of(cluster).await;
    readers.iter_mut().for_each(|(_, fork)| fork.ask());
    until(async || {
        let [run, waiting] = monitor.gauges(["reads", "memory_waiters"]).await;
        waiting > 0 && run + waiting >= count as u64
    })
    .await;
    readers
}

async fn stop_many(cluster: &Cluster, count: usize) -> Vec<SlowFork> {
    let frozen = ask_for_too_much(cluster, count).await;
    frozen.into_iter().map(|(reader, fork)| reader.stop.send(()).map(|()| fork).unwrap()).collect()
}

/// Has one more reader ask, and checks that the requests ahead of it have filled the memory once.
async fn assert_one_timeout_is_enough(cluster: &Cluster, admin: &Client) {
    let (_other, mut fork) = readers(cluster, "other", 1).await.remove(0);
    fork.ask_and_take(Duration::ZERO).await;
    let run = counter(admin, 1, "reads").await as usize;
    assert!(run < 2 * ROOM, "it has waited for {run} responses to stick in turn");
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_clients_that_wait_for_memory_get_none_and_so_cost_no_further_timeout() {
    let _alone = ALONE.lock().await;
    let (cluster, admin) = small_server().await;
    let _frozen = stop_many(&cluster, 3 * ROOM).await;
    assert_one_timeout_is_enough(&cluster, &admin).await;
}

/// Until they have a response, nothing tells them from clients that will take theirs.
#[tokio::test(flavor = "multi_thread")]
#[should_panic = "to stick in turn"]
async fn any_number_of_identities_that_answer_pings_and_take_nothing_cost_one_timeout() {
    let _alone = ALONE.lock().await;
    let (cluster, admin) = small_server().await;
    let _idle = ask_for_too_much(&cluster, 3 * ROOM).await;
    assert_one_timeout_is_enough(&cluster, &admin).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_clients_that_have_waited_out_a_timeout_in_line_get_no_second_one() {
    let _alone = ALONE.lock().await;
    let (cluster, admin) = small_server().await;
    let _idle = ask_for_too_much(&cluster, 7 * ROOM).await;
    let count = async |name| counter(&admin, 1, name).await;
    // It needs to happen only once that a response is made and taken back within a timeout.
    let mut earlier = Vec::new();
    until(async || {
        earlier.push((std::time::Instant::now(), count("reads").await));
        let lost = count("forks_lost").await;
        assert!(lost < 5 * ROOM as u64, "each memory-full has had a timeout of its own");
        earlier.iter().any(|(at, run)| lost > *run && at.elapsed() < Duration::from_secs(5))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn identities_that_take_nothing_hold_up_a_request_for_one_timeout_and_not_one_each() {
    const IDENTITIES: u32 = 12;
    let _alone = ALONE.lock().await;
    let (cluster, _) = small_server().await;
    let (_other, mut fork) = readers(&cluster, "other", 1).await.remove(0);
    let (idle, mut untaken) = (readers(&cluster, "idle", IDENTITIES as usize).await, Vec::new());
    for _ in 0..8 {
        untaken.extend(join_all(idle.iter().map(|(reader, _)| reader.fork())).await);
    }
    let monitor = Monitor::of(&cluster).await;
    untaken.iter_mut().for_each(SlowFork::ask);
    let line_stands = async || {
        let before = monitor.gauges(["memory_waiters"]).await;
        sleep(Duration::from_secs(1)).await;
        before != [0] && before == monitor.gauges(["memory_waiters"]).await
    };
    until(line_stands).await;
    let half_of_one_each = IDENTITIES / 2 * Duration::from_secs(6);
    timeout(half_of_one_each, fork.ask_and_take(Duration::ZERO)).await.expect("it still waits");
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_readers_keep_their_forks_while_stopped_clients_lose_theirs() {
    let _alone = ALONE.lock().await;
    let (cluster, admin) = small_server().await;
    let mut slow = readers(&cluster, "slow", 3 * ROOM).await;
    let _frozen = stop_many(&cluster, 2 * ROOM).await;
    // Their line is longer than a timeout, and each response takes a part of one.
    let read = async |(_, fork): &mut (Reader, SlowFork)| {
        fork.ask_and_take(Duration::from_millis(150)).await;
    };
    let all = timeout(Duration::from_secs(120), join_all(slow.iter_mut().map(read)));
    all.await.expect("the stopped clients have kept most of the memory");
    assert!(counter(&admin, 1, "forks_lost").await > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_so_slow_that_pings_and_window_updates_are_late_loses_no_fork() {
    let _alone = ALONE.lock().await;
    let (cluster, admin) = small_server().await;
    let mut others = readers(&cluster, "other", 5 * ROOM).await;
    let far = Reader::connect(&cluster, "far".into(), Some(300_000)).await;
    let mut forks = join_all((0..8).map(|_| far.fork())).await;
    let far_reads = join_all(forks.iter_mut().map(|fork| fork.ask_and_take(Duration::ZERO)));
    let long_line = async {
        until(async || counter(&admin, 1, "reads").await == 8).await;
        let pause = Duration::from_millis(150);
        join_all(others.iter_mut().map(|(_, fork)| fork.ask_and_take(pause))).await;
    };
    tokio::select! {
        _ = far_reads => unreachable!("they take minutes"),
        () = long_line => assert_eq!(counter(&admin, 1, "forks_lost").await, 0),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_waits_for_memory_is_resumed_with_all_responses_that_were_on_their_way() {
    let _alone = ALONE.lock().await;
    let limits = Limits { message_budget_bytes: Some(128 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let (link, channel) = (cluster.proxy(1), cluster.channel("far", Access::Reader).await);
    let (_first_stream, id) = RawFork::open(&channel).await;
    let resume = Some(proto::Resume { fork: id.clone(), ..Default::default() });
    let far = Reader::connect_at(&link.address(), &cluster, "far".into(), Some(u32::MAX)).await;
    let mut fork = far.start(proto::ForkRequest { resume, ..Default::default() }).await;
    // This upload never comes, and the identity's next one must wait for it.
    let mut uploader = far.fork().await;
    let announce = |mib: u32| Bytes::from([&[0][..], &(mib << 20).to_be_bytes()].concat());
    let monitor = Monitor::of(&cluster).await;
    uploader.requests.send_data(announce(25), false).unwrap();
    until(async || monitor.gauges(["readers_bytes"]).await > [25 << 20]).await;

    link.hold_replies();
    (0..4).for_each(|_| fork.ask_for_proofs(300, 0));
    fork.requests.send_data(announce(25), false).unwrap();
    until(async || monitor.gauges(["memory_waiters"]).await != [0]).await;
    link.cut();
    let mut resumed = RawFork::resume(&channel, &id, 0).await;
    for seq in [4, 1, 2, 3, 4] {
        assert_eq!(resumed.next().await.unwrap().seq, seq);
    }
}
