//! A request that leaves something out, or says more than the server knows, is refused.

use crate::support::*;
use forkwood_client::{
    ClientConfig,
    proto::{self, answer::Answer as Raw, forkwood_client::ForkwoodClient},
    wire,
};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use prost::Message;
use std::sync::Arc;
use tonic::metadata::BinaryMetadataValue;

fn code_of<T: std::fmt::Debug>(result: Result<T, tonic::Status>) -> Code {
    wire::from_status(&result.unwrap_err()).unwrap().code
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_needs_its_block() {
    let cluster = Cluster::of(1).await;
    let mut stub = ForkwoodClient::new(cluster.channel("a", Access::Reader).await);
    let ops = vec![proto::Op { op: Some(proto::op::Op::Sizes(proto::Empty {})) }];
    let read = |block| proto::ReadRequest { block, ops: ops.clone(), ..Default::default() };
    assert_eq!(code_of(stub.read(read(None)).await), Code::InvalidArgument);
    assert_eq!(stub.read(read(Some(0))).await.unwrap().into_inner().answers.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_maps_values_are_zero_only_when_the_write_says_so() {
    let cluster = Cluster::of(1).await;
    let (mut fork, _) = RawFork::open(&cluster.channel("a", Access::Reader).await).await;
    let tree = TreeId::PUBLIC_DATA.0.into();
    let items = |zero_values| proto::Items { tree, keys: vec![1; 32], values: vec![], zero_values };
    let write =
        |zero_values| proto::op::Op::Write(proto::Write { trees: vec![items(zero_values)] });
    let insert = proto::Insert { items: Some(items(false)), ..Default::default() };
    fork.send(1, [write(false), proto::op::Op::Insert(insert), write(true)]);
    let answers = fork.next().await.unwrap().answers.into_iter().flat_map(|answer| answer.answer);
    let answers: Vec<_> = answers.collect();
    assert!(matches!(answers[..], [Raw::Error(_), Raw::Error(_), Raw::Written(_)]), "{answers:?}");

    let fork = cluster.admin().await.fork(None).await.unwrap();
    fork.write(Write::default().with(TreeId::PUBLIC_DATA, [Field::from(5000)])).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_with_an_unknown_field_is_refused() {
    let cluster = Cluster::of(1).await;
    let mut grpc = tonic::client::Grpc::new(cluster.channel("a", Access::Admin).await);
    grpc.ready().await.unwrap();
    // `GetHeader` takes a `Block`, which lacks the third of these fields.
    let request = tonic::Request::new(proto::Server { voter: true, ..Default::default() });
    let codec = tonic_prost::ProstCodec::<_, proto::Empty>::default();
    let path = "/forkwood.v1.Forkwood/GetHeader".parse().unwrap();
    assert_eq!(code_of(grpc.unary(request, path, codec).await), Code::InvalidArgument);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_is_meant_for_another_cluster_is_refused() {
    let cluster = Cluster::of(1).await;
    let mut stub = ForkwoodClient::new(cluster.channel("a", Access::Reader).await);
    let meant_for = |cluster: &str| {
        let mut request = tonic::Request::new(proto::Empty {});
        let name = BinaryMetadataValue::from_bytes(cluster.as_bytes());
        request.metadata_mut().insert_bin(wire::CLUSTER_HEADER, name);
        request
    };
    assert_eq!(code_of(stub.tip(meant_for("other")).await), Code::Unavailable);
    assert_eq!(stub.tip(meant_for("test")).await.unwrap().into_inner().number, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_does_not_name_itself_is_held_to_the_same_rules() {
    let cluster = Cluster::of(1).await;
    let ClientConfig { servers, tls, .. } = cluster.client_config("a", Access::Reader);
    let tcp = tokio::net::TcpStream::connect(&servers[0]).await.unwrap();
    let host = tcp.peer_addr().unwrap().ip().into();
    let tls = tokio_rustls::TlsConnector::from(Arc::new(tls.unwrap().for_client().unwrap()));
    let (mut calls, connection) =
        h2::client::handshake(tls.connect(host, tcp).await.unwrap()).await.unwrap();
    tokio::spawn(connection);

    let request = http::Request::post(format!("https://{}{}", servers[0], wire::READ_PATH));
    let request = request.header("content-type", "application/grpc").body(()).unwrap();
    let (response, mut body) = calls.send_request(request, false).unwrap();
    let ops = vec![proto::Op { op: Some(proto::op::Op::Sizes(proto::Empty {})) }];
    let read = proto::ReadRequest { ops, ..Default::default() }.encode_to_vec();
    body.send_data([&[0, 0, 0, 0, read.len() as u8][..], &read].concat().into(), true).unwrap();
    let (head, mut body) = response.await.unwrap().into_parts();
    assert!(body.data().await.is_none_or(|data| data.unwrap().is_empty()), "it was answered");
    let trailers = body.trailers().await.unwrap().unwrap_or(head.headers);
    let status = tonic::Status::from_header_map(&trailers).unwrap();
    assert_eq!(code_of::<()>(Err(status)), Code::InvalidArgument);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_command_needs_an_attempt_and_takes_effect_once() {
    use proto::admin_request::Command::{Drain, SetHistoryBlocks};
    let cluster = Cluster::of(1).await;
    let mut stub = ForkwoodClient::new(cluster.channel("a", Access::Admin).await);
    let asked = |command, attempt| proto::AdminRequest {
        command: Some(command),
        attempt,
        accepted_losses: None,
    };
    let refused = stub.administer(asked(SetHistoryBlocks(2), vec![])).await;
    assert_eq!(code_of(refused), Code::InvalidArgument);
    let refused = stub.finalize(proto::FinalizeRequest::default()).await;
    assert_eq!(code_of(refused), Code::InvalidArgument);

    for (draining, attempt) in [(true, 1), (false, 2), (true, 1)] {
        stub.administer(asked(Drain(draining), vec![attempt; 16])).await.unwrap();
    }
    let status = cluster.admin().await.status_of(1).await.unwrap();
    assert_eq!((status.history_blocks, status.draining), (256, false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_for_one_server_is_refused_by_another_at_its_address() {
    let cluster = Cluster::configured(1, 1, |_| {}).await;
    let mut config = cluster.client_config("admin", Access::Admin);
    config.via.insert(config.servers[1].clone(), cluster.proxy(1).address());
    let client = forkwood_client::Client::connect(&config).await.unwrap();
    assert_eq!(client.status_of(2).await.unwrap_err().code, Code::Unavailable);
    let drained = client.on(2).administer(forkwood_client::AdminCommand::Drain(true)).await;
    assert_eq!(drained.unwrap_err().code, Code::Unavailable);
    assert!(!client.status_of(1).await.unwrap().draining);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_config_that_names_a_cluster_reaches_no_other_of_the_same_authority() {
    let cluster = Cluster::of(1).await;
    let config = ClientConfig { retry_ms: 0, ..cluster.client_config("a", Access::Reader) };
    let connect = async |name: Option<&str>| {
        let config = ClientConfig { cluster: name.map(String::from), ..config.clone() };
        forkwood_client::Client::connect(&config).await?.cluster_name().await
    };
    let refusal = connect(Some("restored")).await.unwrap_err();
    assert!(refusal.message.contains("is of cluster test"), "{refusal}");
    assert_eq!(connect(Some("test")).await.unwrap(), "test");
    assert_eq!(connect(None).await.unwrap(), "test");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_caller_that_names_later_voters_is_refused_alone() {
    let cluster = Cluster::of(1).await;
    let mut stub = ForkwoodClient::new(cluster.channel("a", Access::Reader).await);
    let having_seen = |membership: &str| {
        let mut request = tonic::Request::new(proto::Empty {});
        request.metadata_mut().insert(wire::MEMBERSHIP_HEADER, membership.parse().unwrap());
        request.metadata_mut().insert(wire::MAX_LAG_HEADER, 2000.into());
        request
    };
    assert_eq!(code_of(stub.tip(having_seen("7")).await), Code::Unavailable);
    assert_eq!(code_of(stub.tip(having_seen("-7")).await), Code::InvalidArgument);
    assert!(stub.status(having_seen("7")).await.unwrap().into_inner().ready);
    assert_eq!(stub.tip(having_seen("0")).await.unwrap().into_inner().number, 0);
}

/// Clients up to 0.4.0 mean Aztec's path by that, and those of 0.5.0 an empty one.
#[tokio::test(flavor = "multi_thread")]
async fn a_batch_that_is_not_aligned_must_say_whether_it_is_unchecked() {
    let cluster = Cluster::of(1).await;
    let (mut fork, _) = RawFork::open(&cluster.channel("a", Access::Reader).await).await;
    let (tree, mut key) = (TreeId::NULLIFIERS, 0);
    let height = usize::from(cluster.admin().await.genesis().trees[tree.at()].height);
    let inserts = [(1, None), (1, None), (1, Some(false)), (1, Some(true)), (0, None)];
    let inserts = inserts.map(|(subtree_height, unchecked)| {
        key += 1;
        // The first leaves the size odd. So does each other, with its padding.
        let keys = [vec![key; 32], vec![0; if key == 1 { 0 } else { 32 }]].concat();
        let items = Some(proto::Items { tree: tree.0.into(), keys, ..Default::default() });
        let subtree_height = Some(subtree_height);
        proto::op::Op::Insert(proto::Insert { items, subtree_height, unchecked })
    });
    fork.send(1, inserts);
    let siblings = |answer: proto::Answer| match answer.answer.unwrap() {
        Raw::Batch(made) => Some(made.subtree_path.len() / 32),
        Raw::Error(error) if error.message.contains("`unchecked`") => None,
        other => panic!("{other:?}"),
    };
    let siblings = Vec::from_iter(fork.next().await.unwrap().answers.into_iter().map(siblings));
    assert_eq!(siblings, [Some(height - 1), None, Some(0), Some(height - 1), Some(height)]);
}
