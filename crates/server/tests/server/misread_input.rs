//! A request that leaves something out, or says more than the server knows, is refused.

use crate::support::*;
use forkwood_client::{
    proto::{self, answer::Answer as Raw, forkwood_client::ForkwoodClient},
    wire,
};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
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
    let insert = proto::Insert { items: Some(items(false)), subtree_height: None };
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
    // `GetHeader` takes a `Block`, which has only the first of these fields.
    let request = tonic::Request::new(proto::Position { tree: 0, index: 7 });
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
