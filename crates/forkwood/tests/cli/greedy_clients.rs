//! Clients that take all they can get leave a server within its memory, and a modest fork at work.

use forkwood_chaos::probe::eventually;
use forkwood_client::{Client, ClientConfig, Fork, wire};
use forkwood_cluster::Authority;
use forkwood_cluster::local::{LocalCluster, LocalOptions};
use forkwood_server::Limits;
use forkwood_server::credentials::Access;
use forkwood_trees::{Code, Error, Field, LeafIndex, Op, Read, ServerId, TreeId, Write};
use forkwood_trees::{WitnessOf, WitnessRequest};
use futures::future::join_all;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;
use tokio::{io::AsyncWriteExt, net::TcpStream, time::timeout};
use tokio_rustls::{TlsConnector, client::TlsStream};

const MEMORY_BYTES: u64 = 512 << 20;
const OPEN: &[u8] = b"\0\0\0\0\x02\x1a\0";

/// HTTP/2 by hand, since a library would not send such frames, and would read.
struct Deaf {
    socket: TlsStream<TcpStream>,
    unsent: Vec<u8>,
}

impl Deaf {
    /// With a window of nothing, so that no response can leave the server.
    async fn connect(config: &ClientConfig) -> Option<Self> {
        let tls = TlsConnector::from(Arc::new(config.tls.as_ref()?.for_client().unwrap()));
        let tcp = TcpStream::connect(&config.servers[0]).await.ok()?;
        let socket = tls.connect(tcp.peer_addr().ok()?.ip().into(), tcp).await.ok()?;
        let mut deaf = Self { socket, unsent: b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".into() };
        let (settings, ack, window_of_nothing) = (4, 1, [0, 4, 0, 0, 0, 0]);
        deaf.frame(settings, 0, 0, &window_of_nothing);
        deaf.frame(settings, ack, 0, &[]);
        Some(deaf)
    }

    fn frame(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let length = (payload.len() as u32).to_be_bytes();
        self.unsent.extend([&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat());
    }

    fn call(&mut self, stream: u32, path: &str) {
        let (headers, end_of_headers, post_over_http) = (1, 4, [0x83, 0x86]);
        let block = [&post_over_http, &[4, path.len() as u8], path.as_bytes()].concat();
        self.frame(headers, end_of_headers, stream, &block);
    }

    fn data(&mut self, stream: u32, bytes: &[u8], frame_bytes: usize) {
        bytes.chunks(frame_bytes).for_each(|piece| self.frame(0, 0, stream, piece));
    }

    /// Gives nothing back if the server has hung up, which is its right.
    async fn flush(mut self) -> Option<Self> {
        self.socket.write_all(&std::mem::take(&mut self.unsent)).await.ok()?;
        self.socket.flush().await.ok().map(|()| self)
    }
}

/// Opens a fork that stalls, and fills its window with frames of one byte and of 300.
async fn tiny_frames(config: &ClientConfig) -> Option<Deaf> {
    let mut deaf = Deaf::connect(config).await?;
    deaf.call(1, wire::FORK_PATH);
    deaf.data(1, OPEN, OPEN.len());
    deaf.data(1, &[0; 30_000], 1);
    deaf.data(1, &[0; 210_000], 300);
    deaf.flush().await
}

/// Starts many reads, each with a large answer that it never takes.
async fn unread_answers(config: &ClientConfig) -> Option<Deaf> {
    let paths = vec![Op::Read(Read::Path { tree: TreeId::NOTES, index: LeafIndex(0) }); 1024];
    let request = wire::encode_ops(0, 0, &paths, 0, false);
    let mut deaf = Deaf::connect(config).await?;
    for stream in (1..40).step_by(2) {
        deaf.call(stream, wire::READ_PATH);
        deaf.data(stream, &request, 16 << 10);
    }
    deaf.flush().await
}

/// Opens as many of `count` forks as it can, and grows them all at once until the server ends some.
async fn growing_forks(config: &ClientConfig, count: u64, ops: fn(u64) -> Vec<Op>) -> Vec<Fork> {
    static KEYS: AtomicU64 = AtomicU64::new(1 << 20);
    let client = Client::connect(config).await.unwrap().on(1);
    let forks = join_all((0..count).map(|_| client.fork(None))).await;
    let grow = async |fork: Fork| {
        for _ in 0..40 {
            fork.submit(ops(KEYS.fetch_add(1 << 20, Relaxed))).await.pop()?.ok()?;
        }
        Some(fork)
    };
    join_all(forks.into_iter().flatten().map(grow)).await.into_iter().flatten().collect()
}

fn nullifiers(first: u64) -> Vec<Op> {
    vec![Write::default().with(TreeId::NULLIFIERS, (first..first + 2000).map(Field::from)).into()]
}

fn two_readers(home: &Path, own: &ClientConfig) -> [ClientConfig; 2] {
    let authority = Authority::open(&home.join("authority")).unwrap();
    ["one", "two"].map(|name| {
        let files = authority.issue(home, name, Access::Reader, &[], 1).unwrap();
        ClientConfig { tls: Some(files.beside(&home.join("client.toml"))), ..own.clone() }
    })
}

async fn fork_with_notes(client: Client, first: u64, notes: u64) -> Result<Fork, Error> {
    let fork = client.fork(None).await?;
    for start in (first..first + notes).step_by(10_000) {
        let notes = (start..start + 10_000).map(Field::from_noise);
        fork.write(Write::default().with(TreeId::NOTES, notes)).await?;
    }
    Ok(fork)
}

async fn small_servers(home: &Path, voters: u64) -> (LocalCluster, ClientConfig) {
    let options = LocalOptions { voters, ..<_>::default() };
    let program = env!("CARGO_BIN_EXE_forkwood").as_ref();
    let cluster = LocalCluster::create(home, program, &options, &|_| ()).unwrap();
    let limit = |limits: &mut Limits| {
        (limits.memory_bytes, limits.lease_ms) = (Some(MEMORY_BYTES), Some(3_600_000));
    };
    (1..=voters)
        .for_each(|id| cluster.edit_config(ServerId(id), |c| limit(&mut c.limits)).unwrap());
    cluster.up().await.unwrap();
    let own = ClientConfig { liveness_ms: 120_000, ..cluster.client_config().unwrap() };
    (cluster, own)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_greedy_committer_cannot_take_any_server_past_its_memory() {
    let dir = tempfile::tempdir().unwrap();
    let (_cluster, config) = small_servers(&dir.path().join("c"), 3).await;
    let client = Client::connect(&config).await.unwrap();
    let fork_with = |server, first, notes| fork_with_notes(client.on(server), first, notes);

    let too_large = fork_with(1, 1, 140_000).await.unwrap();
    assert_eq!(too_large.commit(vec![]).await.unwrap_err().code, Code::InvalidArgument);
    too_large.close().await;

    // A window of these would take 600 MB for its keys.
    for block in 1.. {
        assert!(block < 50, "there is no room for so many");
        let fork = eventually(|| fork_with(1, block << 20, 130_000)).await.unwrap();
        let verdict = fork.commit(vec![]).await;
        if let Some(refusal) = verdict.err().filter(|error| error.code == Code::Overloaded) {
            println!("large block {block}: {refusal}");
            break;
        }
    }

    // Forks that share their writes cost next to nothing until they commit.
    let before = eventually(|| client.tip()).await.unwrap().number;
    let mut racers = Vec::new();
    for at in 0..120 {
        racers.push(eventually(|| fork_with(1 + at % 3, 1, 60_000)).await.unwrap());
    }
    join_all(racers.iter().map(|fork| fork.commit(vec![]))).await;
    join_all(racers.into_iter().map(Fork::close)).await;
    assert_eq!(eventually(|| client.tip()).await.unwrap().parent, before);

    eventually(async || fork_with(1, 1, 40_000).await?.commit(vec![]).await).await.unwrap();
    for id in 1..=3 {
        let peak = client.status_of(id).await.unwrap().peak_memory_bytes;
        println!("server {id}: at most {} MiB", peak >> 20);
        assert!(peak < MEMORY_BYTES, "server {id} took {peak} bytes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn greedy_clients_cannot_take_a_server_past_its_memory() {
    let dir = tempfile::tempdir().unwrap();
    let home = dir.path().join("c");
    let (_cluster, own) = small_servers(&home, 1).await;
    let greedy = two_readers(&home, &own);

    let client = Client::connect(&own).await.unwrap();
    let modest = client.fork(None).await.unwrap();
    modest.write(Write::default().with(TreeId::NOTES, [Field::from(1)])).await.unwrap();
    let check = async |after: &str| {
        modest.path(TreeId::NOTES, LeafIndex(0)).await.unwrap();
        let peak = client.status_of(1).await.unwrap().peak_memory_bytes;
        println!("after {after}: at most {} MiB", peak >> 20);
        assert!(peak < MEMORY_BYTES, "{after} took the server to {peak} bytes");
    };
    // Two identities, since one may take only its share. Together they pass every limit.
    let each = |count| greedy.iter().flat_map(move |config| (0..count).map(move |_| config));
    for ops in [nullifiers, |_| vec![Op::Checkpoint; 1024]] {
        let forks = join_all(each(1).map(|config| growing_forks(config, 200, ops))).await;
        join_all(forks.into_iter().flatten().map(Fork::close)).await;
        check("forks that grow").await;
    }

    // From here on they keep what they have taken.
    let _forks = join_all(each(1).map(|config| growing_forks(config, 20, nullifiers))).await;
    let _readers = join_all(each(2).map(unread_answers)).await;
    check("unread answers").await;
    let opened = async || client.status_of(1).await.unwrap().counters["forks_opened"];
    let before = opened().await;
    let _writers = join_all(each(100).map(tiny_frames)).await;
    let some_have_opened = async { while opened().await == before {} };
    timeout(Duration::from_secs(120), some_have_opened).await.expect("the frames open forks");
    check("tiny frames").await;
    let _idlers = join_all(each(300).map(async |c| Deaf::connect(c).await?.flush().await)).await;
    check("connections").await;
    until_calm(&client).await;
    check("all of it").await;
    modest.commit(vec![]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_on_top_of_full_budgets_cannot_take_a_server_past_its_memory() {
    let dir = tempfile::tempdir().unwrap();
    let home = dir.path().join("c");
    let (_cluster, own) = small_servers(&home, 1).await;
    let (client, greedy) = (Client::connect(&own).await.unwrap(), two_readers(&home, &own));
    let mut proposers = Vec::new();
    for notes in [60_000; 20].into_iter().chain([130_000]) {
        proposers.push(eventually(|| fork_with_notes(client.clone(), 1, notes)).await.unwrap());
    }
    let _forks = join_all(greedy.iter().map(|config| growing_forks(config, 20, nullifiers))).await;
    let _readers = join_all(greedy.iter().chain(&greedy).map(unread_answers)).await;
    until_calm(&client).await;
    let verdicts = join_all(proposers.iter().rev().map(|fork| fork.commit(vec![]))).await;
    assert_eq!(verdicts.iter().flatten().count(), 1, "{verdicts:?}");
    let peak = client.status_of(1).await.unwrap().peak_memory_bytes;
    println!("after commits on full budgets: at most {} MiB", peak >> 20);
    assert!(peak < MEMORY_BYTES, "commits on top of it took the server to {peak} bytes");
}

/// The server's memory is read from outside every millisecond, as a container's limit counts it.
#[tokio::test(flavor = "multi_thread")]
#[cfg(target_os = "linux")]
async fn greedy_readers_and_a_greedy_committer_together_stay_within_the_memory() {
    let dir = tempfile::tempdir().unwrap();
    let home = dir.path().join("c");
    let (cluster, own) = small_servers(&home, 1).await;
    let client = Client::connect(&own).await.unwrap();
    let status_path = format!("/proc/{}/status", cluster.pid(ServerId(1)).unwrap());
    let (stop, stopped) = std::sync::mpsc::channel::<()>();
    let watcher = std::thread::spawn(move || {
        let mut peak_kib = 0;
        while stopped.recv_timeout(Duration::from_millis(1)) == Err(RecvTimeoutError::Timeout) {
            let status = std::fs::read_to_string(&status_path).unwrap();
            let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
            peak_kib = peak_kib.max(line.trim_end_matches("kB").trim().parse::<u64>().unwrap());
        }
        peak_kib << 10
    });

    let greedy = two_readers(&home, &own);
    let read_greedily = async |config| {
        let _deaf = join_all((0..2).map(|_| unread_answers(config))).await;
        let mut forks = Vec::new();
        loop {
            forks.append(&mut growing_forks(config, 20, nullifiers).await);
        }
    };
    let commit_greedily = async {
        for round in 1..=20 {
            let race = async |racer: u64| {
                let first = (4 * round + racer) << 20;
                fork_with_notes(client.clone(), first, 130_000).await?.commit(vec![]).await
            };
            join_all((0..4).map(race)).await;
            // Whatever became of those, readers cannot keep one block at a time from being saved.
            let alone = eventually(|| fork_with_notes(client.clone(), round << 40, 20_000));
            alone.await.unwrap().commit(vec![]).await.unwrap();
        }
        client.tip().await.unwrap().height.0
    };
    let blocks = tokio::select! {
        blocks = commit_greedily => blocks,
        _ = join_all(greedy.iter().map(read_greedily)) => unreachable!(),
    };
    drop(stop);
    let peak = watcher.join().unwrap();
    let lost = client.status_of(1).await.unwrap().counters["forks_lost"];
    println!("{blocks} blocks, {lost} forks lost, at most {} MiB", peak >> 20);
    assert!(peak < MEMORY_BYTES, "the server took {peak} bytes");
    assert!(lost > 20, "the readers never reached their limit");
}

/// Until the server has read all that was sent, so that only the questions about it add bytes.
async fn until_calm(client: &Client) {
    let received = async || client.status_of(1).await.unwrap().bytes_received;
    let mut before = 0;
    while std::mem::replace(&mut before, received().await) + 1000 < before {
        tokio::time::sleep(Duration::from_millis(300)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_cannot_take_the_descriptors_that_the_files_need() {
    let shell = crate::support::Shell::with_cluster("--voters 1 --leaves 100");
    shell.ok("cluster down --dir c");
    let serve = "ulimit -n 256 && exec \"$0\" serve --config \"$1\" --stop-with-stdin";
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", serve, crate::support::FORKWOOD]).arg(shell.path("c/node-1/server.toml"));
    let _server = command.stdin(std::process::Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let own = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let client = eventually(|| Client::connect(&own)).await.unwrap();
    let fork = eventually(|| fork_with_notes(client.clone(), 1, 10)).await.unwrap();

    let mut held = Vec::new();
    for config in two_readers(&shell.path("c"), &own) {
        let config = ClientConfig { retry_ms: 1000, liveness_ms: 10_000, ..config };
        while let Ok(idle) = Client::connect(&config).await
            && idle.tip().await.is_ok()
        {
            held.push(idle);
        }
    }
    assert!(held.len() > 100, "only {} clients got in", held.len());
    fork.commit(vec![]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_for_witnesses_leave_room_for_making_them() {
    let dir = tempfile::tempdir().unwrap();
    let home = dir.path().join("c");
    let (_cluster, own) = small_servers(&home, 1).await;
    let fork = fork_with_notes(Client::connect(&own).await.unwrap(), 1, 10_000).await.unwrap();
    let of = WitnessOf::Block(fork.commit(vec![]).await.unwrap().number);
    let (authority, mut calls) = (Authority::open(&home.join("authority")).unwrap(), Vec::new());
    // Half of the requests would fill the readers' memory, and one witness needs half of it.
    for reader in 0..24 {
        let files = authority.issue(&home, &format!("r{reader}"), Access::Reader, &[], 1).unwrap();
        let tls = Some(files.beside(&home.join("client.toml")));
        let client = Client::connect(&ClientConfig { tls, retry_ms: 0, ..own.clone() }).await;
        let reads = vec![(TreeId::NULLIFIERS, vec![Field::from(reader); 130_000].into())];
        calls.push((client.unwrap(), WitnessRequest { reads, ..of.clone().into() }));
    }
    for witness in join_all(calls.iter().map(|(client, request)| client.witness(request))).await {
        witness.unwrap();
    }
}
