//! Equal calls that one client makes at once.

use crate::support::*;
use forkwood_client::Client;
use forkwood_server::credentials::Access;
use forkwood_trees::*;

#[tokio::test(flavor = "multi_thread")]
async fn those_that_are_in_doubt_at_once_leave_no_verdict_for_a_later_one() {
    let cluster = Cluster::of(1).await;
    let mut config = cluster.client_config("admin", Access::Admin);
    (config.liveness_ms, config.retry_ms, config.resume_ms) = (3000, 200, 200);
    let (client, other) = (Client::connect(&config).await.unwrap(), cluster.direct_client().await);
    let fork = other.fork(None).await.unwrap();
    let (parent, child) = (fork.seal().await.unwrap().id, fork.seal().await.unwrap().id);
    other.publish_proposal(child).await.unwrap();
    let commit = async || client.commit_proposal(child, vec![]).await.map_err(|error| error.code);
    let rewind =
        async || client.rewind(BlockNumber(2), BlockNumber(1)).await.map_err(|error| error.code);
    let reconnect = async || {
        cluster.proxy(1).thaw();
        until(async || client.tip().await.is_ok()).await;
    };

    reconnect().await;
    cluster.proxy(1).freeze();
    let verdicts = tokio::join!(commit(), commit(), rewind(), rewind());
    assert!(<[_; 4]>::from(verdicts).iter().all(|it| *it == Err(Code::OutcomeUnknown)));
    reconnect().await;
    assert_eq!((commit().await, rewind().await), (Err(Code::StaleBase), Err(Code::BlockNotFound)));
    let parent = other.commit_proposal(parent, vec![]).await.unwrap();
    assert_eq!(commit().await.map(|block| block.parent), Ok(parent.number));
    assert_eq!(rewind().await, Ok(parent));
}

#[tokio::test(flavor = "multi_thread")]
async fn none_beside_a_repeat_says_that_nothing_has_happened() {
    const UNKNOWN: Result<Header, Code> = Err(Code::OutcomeUnknown);
    let mut cluster = Cluster::of(1).await;
    let mut config = cluster.client_config("admin", Access::Admin);
    (config.liveness_ms, config.retry_ms, config.resume_ms) = (3000, 200, 200);
    let client = Client::connect(&config).await.unwrap();
    let id = client.fork(None).await.unwrap().seal().await.unwrap().id;
    let commit = async || client.commit_proposal(id, vec![]).await.map_err(|error| error.code);
    let rewind =
        async || client.rewind(BlockNumber(1), BlockNumber(0)).await.map_err(|error| error.code);

    cluster.proxy(1).freeze();
    assert_eq!(<[_; 2]>::from(tokio::join!(commit(), rewind())), [UNKNOWN; 2]);
    cluster.stop(1).await;
    cluster.proxy(1).thaw();
    let verdicts = tokio::join!(commit(), commit(), rewind(), rewind());
    assert_eq!(<[_; 4]>::from(verdicts), [UNKNOWN; 4]);
}
