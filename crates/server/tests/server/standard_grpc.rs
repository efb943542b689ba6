//! Stock gRPC tools can check a server's health and discover its protocol.

use crate::support::*;
use forkwood_client::AdminCommand;
use forkwood_server::credentials::Access;
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_client::ServerReflectionClient,
    server_reflection_request::MessageRequest, server_reflection_response::MessageResponse,
};

#[tokio::test(flavor = "multi_thread")]
async fn health_follows_readiness() {
    let cluster = Cluster::of(1).await;
    let mut health = HealthClient::new(cluster.channel("probe", Access::Reader).await);
    let mut status =
        async || health.check(HealthCheckRequest::default()).await.unwrap().into_inner().status();
    until(async || status().await == ServingStatus::Serving).await;
    cluster.admin().await.on(1).administer(AdminCommand::Drain(true)).await.unwrap();
    until(async || status().await == ServingStatus::NotServing).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reflection_lists_the_service() {
    let cluster = Cluster::of(1).await;
    let mut reflection =
        ServerReflectionClient::new(cluster.channel("probe", Access::Reader).await);
    let message_request = Some(MessageRequest::ListServices(String::new()));
    let request = ServerReflectionRequest { message_request, ..Default::default() };
    let replies = reflection.server_reflection_info(futures::stream::iter([request])).await;
    let reply = replies.unwrap().into_inner().message().await.unwrap().unwrap().message_response;
    let Some(MessageResponse::ListServicesResponse(list)) = reply else { panic!("{reply:?}") };
    assert!(list.service.iter().any(|service| service.name == "forkwood.v1.Forkwood"));
}
