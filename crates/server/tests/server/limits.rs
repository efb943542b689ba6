//! Limits refuse new work, push back on work in progress, and keep clients from each other.

use crate::support::*;
use forkwood_client::{proto, wire};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use futures::{StreamExt, future::join_all, stream};
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use tonic::codegen::Service;

/// Sends the start of a `Read` call a byte at a time, and never ends it.
async fn read_bytewise(cluster: &Cluster, bytes: Vec<u8>) -> tonic::body::Body {
    let mut channel = cluster.channel("a", Access::Reader).await;
    let frame = |byte| Ok::<_, tonic::Status>(Frame::data(bytes::Bytes::from(vec![byte])));
    let body = StreamBody::new(stream::iter(bytes).map(frame).chain(stream::pending()));
    let request = http::Request::post(wire::READ_PATH).body(tonic::body::Body::new(body)).unwrap();
    std::future::poll_fn(|cx| channel.poll_ready(cx)).await.unwrap();
    channel.call(request).await.unwrap().into_body()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_million_leaves_fit_in_one_write() {
    let cluster = Cluster::of(1).await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    fork.write(notes(1..1_000_001)).await.unwrap();
    assert_eq!(note_count(&fork).await, 1_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_op_past_the_limits_is_refused_and_the_fork_goes_on() {
    let cluster = Cluster::of(1).await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    let items = vec![Item::EMPTY; wire::MAX_WITNESSED_ITEMS + 1];
    let refused = fork.insert_sequential(TreeId::NULLIFIERS, items).await.unwrap_err();
    assert_eq!(refused.code, Code::InvalidArgument);
    assert_eq!(note_count(&fork).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_is_too_long_is_refused_on_its_first_five_bytes() {
    let cluster = Cluster::of(1).await;
    let prefix = [&[0][..], &(wire::MAX_REQUEST_BYTES as u32 + 1).to_be_bytes()].concat();
    let mut response = read_bytewise(&cluster, prefix).await;
    let trailers = response.frame().await.unwrap().unwrap().into_trailers().unwrap();
    assert_eq!(trailers["forkwood-code"], "invalid_argument");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_may_come_in_frames_of_one_byte() {
    let cluster = Cluster::of(1).await;
    let leaf = |index| Read::Leaf { tree: TreeId::NULLIFIERS, index: LeafIndex(index) };
    let reads: Vec<_> = (0..1000).map(leaf).collect();
    let ops: Vec<_> = reads.iter().cloned().map(Op::Read).collect();
    let request = wire::encode_ops(0, 0, &ops, 0, false);
    let response = read_bytewise(&cluster, request.into()).await.collect().await.unwrap();
    let answers = cluster.admin().await.read(BlockNumber(0), reads).await;
    let expected = wire::ResponseBody::Answers { answers, write_was_known: false };
    assert_eq!(wire::Response::decode(&response.to_bytes()[5..]).unwrap().body, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn short_of_memory_a_server_takes_no_forks_and_still_answers() {
    let limits = Limits { memory_bytes: Some(1 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await.on(1);
    assert_eq!(client.fork(None).await.err().unwrap().code, Code::Overloaded);
    client.tip().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn one_client_cannot_take_all_the_forks() {
    let limits = Limits { forks: Some(4), client_share_percent: Some(50), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let greedy = cluster.client("greedy", Access::Reader).await.on(1);
    let (first, _second) = (greedy.fork(None).await.unwrap(), greedy.fork(None).await.unwrap());
    assert_eq!(greedy.fork(None).await.err().unwrap().code, Code::Overloaded);
    cluster.client("other", Access::Reader).await.on(1).fork(None).await.unwrap();
    first.close().await;
    greedy.fork(None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn one_client_cannot_take_all_the_forks_memory() {
    let cluster = Cluster::with_limits(1, a_share_of_about_50_mib()).await;
    let other = cluster.client("other", Access::Reader).await.fork(None).await.unwrap();
    other.write(notes(1..3)).await.unwrap();
    let greedy = cluster.client("greedy", Access::Reader).await;
    let mut forks = Vec::new();
    let refusal = loop {
        assert!(forks.len() < 10, "its share has no room for so many");
        let (fork, first) = (greedy.fork(None).await.unwrap(), 1 + 100_000 * forks.len() as u64);
        match fork.write(notes(first..first + 40_000)).await {
            Ok(()) => forks.push(fork),
            Err(refusal) => break refusal,
        }
    };
    assert!(refusal.code == Code::ForkNotFound && refusal.message.contains("share"), "{refusal}");
    assert_eq!(note_count(&forks[0]).await, 40_000);
    other.write(notes(3..40_003)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_client_s_forks_share_counts_once() {
    let cluster = Cluster::with_limits(1, a_share_of_about_50_mib()).await;
    let validators = cluster.client("validators", Access::Reader).await;
    let validate = async |_| {
        let fork = validators.fork(None).await.unwrap();
        fork.write(notes(1..40_001)).await.unwrap();
        fork
    };
    for fork in join_all((0..40).map(validate)).await {
        assert_eq!(note_count(&fork).await, 40_000);
    }
}

/// The memory is large, since the servers of all these tests share one process.
fn a_share_of_about_50_mib() -> Limits {
    Limits { memory_bytes: Some(17 << 30), client_share_percent: Some(1), ..Limits::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn large_messages_wait_for_memory_and_none_is_shed() {
    let limits = Limits { message_budget_bytes: Some(1 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await;
    let run = async |_| {
        let fork = client.fork(None).await.unwrap();
        let path = Op::from(Read::Path { tree: TreeId::NOTES, index: LeafIndex(0) });
        let step = || [vec![notes(1..20_001).into()], vec![path.clone(); 500]].concat();
        let answers = join_all((0..4).map(|_| fork.submit(step()))).await;
        assert!(answers.iter().flatten().all(Result::is_ok));
        note_count(&fork).await
    };
    assert_eq!(join_all((0..6).map(run)).await, [80_000; 6]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_does_not_read_stalls_only_that_fork() {
    let cluster = Cluster::of(1).await;
    let (mut slow, _) = RawFork::open(&cluster.channel("a", Access::Reader).await).await;
    let paths = vec![proto::op::Op::Path(proto::Position::default()); 1000];
    (1..=100).for_each(|seq| slow.send(seq, paths.clone()));

    let client = cluster.client("a", Access::Committer).await;
    until(async || counter(&client, 1, "reads").await > 0).await;
    let fork = client.fork(None).await.unwrap();
    fork.write(notes(1..20_001)).await.unwrap();
    fork.commit(vec![]).await.unwrap();
    assert!(counter(&client, 1, "reads").await < 10_000, "the server ran ahead of the reader");
    for seq in 1..=100 {
        assert_eq!(slow.next().await.unwrap().seq, seq);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_window_that_is_full_of_keys_takes_only_ordinary_blocks_until_it_has_moved_on() {
    let limits = Limits { window_budget_bytes: Some(2 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await;
    let commit = async |leaves: u64| {
        let fork = client.fork(None).await?;
        fork.write(notes(1..1 + leaves)).await?;
        fork.commit(vec![]).await
    };
    commit(70_000).await.unwrap();
    assert_eq!(commit(70_000).await.unwrap_err().code, Code::Overloaded);
    commit(65_536).await.unwrap();
    client.administer(forkwood_client::AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    until(async || commit(70_000).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_pin_nor_a_rewind_keeps_blocks_out_of_a_window_that_fits() {
    let limits = Limits { window_budget_bytes: Some(3 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await;
    client.administer(forkwood_client::AdminCommand::SetHistoryBlocks(2)).await.unwrap();
    let commit = async || {
        let fork = client.fork(None).await.unwrap();
        fork.write(notes(1..70_001)).await.unwrap();
        fork.commit(vec![]).await.unwrap()
    };
    let pin = client.fork(None).await.unwrap();
    commit().await;
    let (kept, dropped) = (commit().await, commit().await);
    client.rewind(dropped.number, kept.number).await.unwrap();
    commit().await;
    commit().await;
    pin.write(notes(1..2)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn status_counts_down_to_the_block_that_the_window_refuses() {
    let limits = Limits { window_budget_bytes: Some(4 << 20), ..Limits::default() };
    let cluster = Cluster::with_limits(1, limits).await;
    let client = cluster.admin().await;
    let left = async || {
        let status = client.status_of(1).await.unwrap();
        status.counters.get("blocks_left_for_keys").copied()
    };
    let commit = async || {
        let fork = client.fork(None).await?;
        fork.write(notes(1..70_001)).await?;
        fork.commit(vec![]).await
    };
    assert_eq!(left().await, None);
    for expected in [2, 1, 0] {
        commit().await.unwrap();
        assert_eq!(left().await, Some(expected));
    }
    assert_eq!(commit().await.unwrap_err().code, Code::Overloaded);
    client.administer(forkwood_client::AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    until(async || left().await.is_none()).await;
    commit().await.unwrap();
}

/// On one thread, so that the server cannot accept before the caller has hung up.
#[tokio::test]
async fn no_handshake_is_spent_on_a_caller_that_has_given_up() {
    let cluster = Cluster::of(1).await;
    let config = cluster.client_config("a", Access::Reader);
    let mut tcp = std::net::TcpStream::connect(&config.servers[0]).unwrap();
    let (tls, name) = (config.tls.unwrap().for_client().unwrap(), tcp.peer_addr().unwrap().ip());
    let mut tls = tokio_rustls::rustls::ClientConnection::new(tls.into(), name.into()).unwrap();
    tls.write_tls(&mut tcp).unwrap();
    tcp.shutdown(std::net::Shutdown::Write).unwrap();
    let first_byte =
        tokio::task::spawn_blocking(move || std::io::Read::read_exact(&mut tcp, &mut [0]));
    assert!(first_byte.await.unwrap().is_err());
}
