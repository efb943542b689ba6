//! A certificate's role decides what its holder may do, and a fork belongs to its maker.

use crate::support::*;
use forkwood_client::{AdminCommand, Client, ClientConfig};
use forkwood_cluster::Authority;
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use std::os::unix::fs::PermissionsExt;

fn is_denied<T>(result: Result<T>) -> bool {
    result.is_err_and(|error| error.code == Code::PermissionDenied)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_role_may_do_its_own_and_no_more() {
    let cluster = Cluster::of(1).await;
    for role in Access::ALL {
        let client = cluster.client("someone", role).await;
        let administers = role == Access::Admin;
        let sequences = administers || role == Access::Sequencer;
        let commits = sequences || role == Access::Committer;
        let builds = commits || role == Access::Proposer;
        let sealed = client.fork(None).await.unwrap().seal().await.unwrap().id;
        assert_eq!(is_denied(client.publish_proposal(sealed).await), !builds, "{role}");
        assert_eq!(is_denied(client.commit_proposal(sealed, vec![]).await), !commits, "{role}");
        assert_eq!(is_denied(client.raise_version().await), !commits, "{role}");
        let fork = client.fork(None).await.unwrap();
        fork.write(notes(1..3)).await.unwrap();
        assert_eq!(is_denied(fork.commit(vec![]).await), !commits, "{role}");
        assert_eq!(is_denied(client.outcome(AttemptId(1)).await), !commits, "{role}");
        let tip = client.tip().await.unwrap().number;
        assert_eq!(is_denied(client.rewind(tip, tip).await), !sequences, "{role}");
        assert_eq!(is_denied(client.finalize(tip).await), !sequences, "{role}");
        assert_eq!(is_denied(client.forks_on(1).await), !administers, "{role}");
        let undrained = client.on(1).administer(AdminCommand::Drain(false)).await;
        assert_eq!(is_denied(undrained), !administers, "{role}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_peer_reaches_the_replication_service() {
    let cluster = Cluster::of(1).await;
    for role in Access::ALL {
        let mut grpc = tonic::client::Grpc::new(cluster.channel("someone", role).await);
        grpc.ready().await.unwrap();
        let path = "/forkwood.peer.Peer/Anything".parse().unwrap();
        let call = grpc.unary::<(), (), _>(
            tonic::Request::new(()),
            path,
            tonic_prost::ProstCodec::default(),
        );
        let is_denied = call.await.unwrap_err().code() == tonic::Code::PermissionDenied;
        assert_eq!(is_denied, role != Access::Peer, "{role}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_identity_cannot_take_over_a_fork() {
    let cluster = Cluster::of(1).await;
    let (mut fork, id) = RawFork::open(&cluster.channel("owner", Access::Reader).await).await;
    let mut other = RawFork::resume(&cluster.channel("other", Access::Admin).await, &id, 0).await;
    assert_eq!(other.next().await.unwrap_err().code, Code::ForkNotFound);
    fork.send(1, []);
    assert_eq!(fork.next().await.unwrap().seq, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_without_the_clusters_certificate_is_turned_away() {
    let cluster = Cluster::of(1).await;
    let own = ClientConfig { retry_ms: 0, ..cluster.client_config("a", Access::Admin) };
    let dir = cluster.dir.path().join("foreign");
    let foreign =
        Authority::create(&dir, "foreign").unwrap().issue(&dir, "a", Access::Admin, &[], 1);
    let mut foreign = foreign.unwrap().beside(&dir.join("client.toml"));
    foreign.ca = own.tls.clone().unwrap().ca;
    for tls in [Some(foreign), None] {
        assert!(Client::connect(&ClientConfig { tls, ..own.clone() }).await.is_err());
    }
    Client::connect(&own).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_identity_is_turned_away_whatever_its_role() {
    let mut cluster = Cluster::of(1).await;
    cluster.stop(1).await;
    cluster.configs[0].revoked.insert("gone".to_owned().try_into().unwrap());
    cluster.start(1);
    for role in Access::ALL {
        cluster.client("stays", role).await;
        let config = ClientConfig { retry_ms: 0, ..cluster.client_config("gone", role) };
        assert!(Client::connect(&config).await.is_err(), "{role}");
    }
    assert_eq!(cluster.admin().await.status_of(1).await.unwrap().revoked, ["gone"]);
    let public = monitor_page(&cluster, "status.json").await;
    assert!(public.contains("\"tip\"") && !public.contains("gone"), "{public}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_without_tls_refuses_to_listen_beyond_loopback() {
    let mut config = Cluster::of(1).await.configs[0].clone();
    (config.tls, config.listen) = (None, Some("0.0.0.0:0".into()));
    let error = forkwood_server::serve(config, async {}).await.unwrap_err();
    assert!(error.message.contains("needs a [tls] section"), "{error}");
}

#[test]
fn keys_are_private_and_never_replaced() {
    let dir = tempfile::tempdir().unwrap();
    Authority::create(dir.path(), "test").unwrap();
    let issue = |name| Authority::open(dir.path())?.issue(dir.path(), name, Access::Reader, &[], 1);
    for key in [issue("a").unwrap().key, "ca.key".into()] {
        assert_eq!(dir.path().join(key).metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
    assert!(["a", "ca", "../a", ""].into_iter().all(|name| issue(name).is_err()));
    assert!(Authority::create(dir.path(), "test").is_err());
}
