//! What clients can make servers hold, as the kernel counts it. That is the whole process's memory,
//! so these have their own, and run one at a time.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/proxy.rs"]
mod proxy;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/support.rs"]
mod support;

use bytes::Bytes;
use forkwood_client::{ClientConfig, proto, wire};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use futures::{StreamExt, stream::FuturesUnordered};
use std::{sync::Arc, time::Duration};
use support::*;
use tokio::{
    sync::Mutex,
    task::JoinHandle,
    time::{sleep, timeout},
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_request::MessageRequest,
};

const MIB: u64 = 1 << 20;
/// The other tests' leftovers must not make a server short of memory, so it has much, and a client
/// has little of that.
const MEMORY_BYTES: u64 = 4096 * MIB;
/// One reader's share, and the headroom for its messages.
const MOST_FOR_A_CLIENT: u64 = (150 + 320) * MIB;

static ALONE: Mutex<()> = Mutex::const_new(());

fn limits() -> Limits {
    Limits { memory_bytes: Some(MEMORY_BYTES), client_share_percent: Some(10), ..Limits::default() }
}

fn process_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    1024 * line.trim_end_matches("kB").trim().parse::<u64>().unwrap()
}

/// The most by which the process has grown during `work`.
async fn growth_during(work: impl Future) -> u64 {
    let before = process_bytes();
    let mut most = before;
    let watch = async {
        loop {
            most = most.max(process_bytes());
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        _ = work => {}
        () = watch => {}
    }
    println!("it grew by {} MiB", (most - before) / MIB);
    most - before
}

/// Makes calls on a connection that takes none of their answers, and returns once the server has
/// gone quiet. The caller must keep the result.
async fn call_and_take_nothing(
    cluster: &Cluster,
    path: &str,
    requests: Bytes,
    calls: usize,
) -> (JoinHandle<Result<(), h2::Error>>, Vec<http::Response<h2::RecvStream>>) {
    let ClientConfig { servers, tls, .. } = cluster.client_config("idle", Access::Reader);
    let tcp = tokio::net::TcpStream::connect(&servers[0]).await.unwrap();
    let host = tcp.peer_addr().unwrap().ip().into();
    let tls = tokio_rustls::TlsConnector::from(Arc::new(tls.unwrap().for_client().unwrap()));
    let tls = tls.connect(host, tcp).await.unwrap();
    let handshake = h2::client::Builder::new().initial_window_size(0).handshake::<_, Bytes>(tls);
    let (mut sender, connection) = handshake.await.unwrap();
    let connection = tokio::spawn(connection);
    let mut waiting = FuturesUnordered::new();
    for _ in 0..calls {
        let request = http::Request::post(format!("https://{}{path}", servers[0]));
        let request = request.header("content-type", "application/grpc").body(()).unwrap();
        let Ok(ready) = sender.ready().await else { break };
        sender = ready;
        let Ok((response, mut body)) = sender.send_request(request, false) else { break };
        let _ = body.send_data(requests.clone(), true);
        waiting.push(response);
    }
    let mut responses = Vec::new();
    while let Ok(Some(response)) = timeout(Duration::from_secs(2), waiting.next()).await {
        responses.extend(response);
    }
    sleep(Duration::from_secs(1)).await;
    (connection, responses)
}

#[tokio::test(flavor = "multi_thread")]
async fn untaken_pages_of_events_stay_within_their_reader_s_share() {
    let _alone = ALONE.lock().await;
    let cluster = Cluster::with_limits(1, limits()).await;
    let client = cluster.admin().await;
    for _ in 0..64 {
        client.fork(None).await.unwrap().commit(vec![7; MAX_METADATA_BYTES]).await.unwrap();
    }
    let request = wire::frame(&proto::EventsRequest::from(EventsFrom::Cursor(EventCursor(0))));
    let calls = call_and_take_nothing(&cluster, "/forkwood.v1.Forkwood/Events", request, 5000);
    let growth = growth_during(async {
        let _untaken = calls.await;
        let other = cluster.client("other", Access::Reader).await;
        let mut events = other.events(EventsFrom::Cursor(EventCursor(0))).await.unwrap();
        for number in 1..=64 {
            assert_eq!(events.next().await.unwrap().block.number, BlockNumber(number));
        }
    });
    let growth = growth.await;
    // The pages are made on many threads, and this allocator keeps what each has freed.
    assert!(growth < 2 * MOST_FOR_A_CLIENT);
}

#[tokio::test(flavor = "multi_thread")]
async fn untaken_answers_of_reflection_stay_within_their_reader_s_share() {
    let _alone = ALONE.lock().await;
    let cluster = Cluster::with_limits(1, limits()).await;
    let message_request = Some(MessageRequest::FileContainingSymbol("forkwood.v1.Forkwood".into()));
    let request = wire::frame(&ServerReflectionRequest { message_request, ..Default::default() });
    let path = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
    let calls = call_and_take_nothing(&cluster, path, request.repeat(8).into(), 6000);
    let growth = growth_during(calls).await;
    assert!(growth < MOST_FOR_A_CLIENT);
}

#[tokio::test(flavor = "multi_thread")]
async fn all_who_connect_share_one_text_of_a_large_genesis() {
    let _alone = ALONE.lock().await;
    let mut genesis = Genesis::default();
    let map = &mut genesis.trees[TreeId::PUBLIC_DATA.at()];
    let item = |key: u64| Item { key: Field::from(1000 + key), value: Field::from(key) };
    map.leaves = (0..50_000).map(item).collect();
    map.prefill += 50_000;
    let cluster = Cluster::founded_on(&genesis, 1, 0, |config| config.limits = limits()).await;
    let request = wire::frame(&proto::Empty {});
    let calls = call_and_take_nothing(&cluster, "/forkwood.v1.Forkwood/Describe", request, 150);
    let growth = growth_during(calls).await;
    assert!(growth < 50 * MIB);
    assert!(*cluster.admin().await.genesis() == genesis);
}

#[tokio::test(flavor = "multi_thread")]
async fn padding_takes_no_memory_on_the_servers_that_keep_a_proposal() {
    let _alone = ALONE.lock().await;
    let cluster = Cluster::of(3).await;
    let client = cluster.admin().await;
    let fork = client.on(1).fork(None).await.unwrap();
    for note in 1..=80 {
        let items = [vec![Field::from(note)], vec![Field::ZERO; 100_000]].concat();
        fork.write(Write::default().with(TreeId::NOTES, items)).await.unwrap();
    }
    let proposal = fork.seal().await.unwrap();
    let growth = growth_during(async {
        until(async || client.publish_proposal(proposal.id).await.is_ok()).await;
        for id in [2, 3] {
            assert_eq!(client.on(id).proposal(proposal.id).await.unwrap().trees, proposal.trees);
        }
    });
    let growth = growth.await;
    assert!(growth < 200 * MIB);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_is_copied_only_for_an_identity_that_has_room_for_it() {
    let _alone = ALONE.lock().await;
    let cluster = Cluster::configured(1, 1, |config| {
        // A committer has 23 MiB there.
        let client_share_percent = (config.id.0 == 2).then_some(1);
        config.limits = Limits { client_share_percent, ..limits() };
    })
    .await;
    let client = cluster.admin().await;
    let bystander =
        cluster.client("other", Access::Committer).await.on(2).fork(None).await.unwrap();
    let fork = client.on(1).fork(None).await.unwrap();
    // Too many for a publication, which has a budget of its own.
    fork.write(notes(1..300_001)).await.unwrap();
    let id = fork.seal().await.unwrap().id;
    assert_eq!(client.on(1).publish_proposal(id).await.unwrap_err().code, Code::OutcomeUnknown);
    assert_eq!(client.on(2).proposal(id).await.unwrap_err().code, Code::Overloaded);
    assert_eq!(counter(&client, 2, "proposals").await, 0);
    assert_eq!(note_count(&bystander).await, 0);
}
