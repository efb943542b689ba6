//! A server says where a request's time went, and counts what it refuses.

use crate::support::*;
use forkwood_trees::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_asks_learns_where_its_requests_spent_their_time() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let earlier = client.fork(None).await.unwrap();
    assert_eq!(client.take_request_times().requests, 0);
    earlier.write(notes(1..3)).await.unwrap();
    assert!(client.take_request_times().server.total_ns > 0);

    let fork = client.fork(None).await.unwrap();
    fork.write(notes(10..2000)).await.unwrap();
    let writing = client.take_request_times();
    assert!(writing.server.lookups_ns > 0 && writing.server.hashing_ns == 0, "{writing:?}");
    fork.roots().await.unwrap();
    let hashing = client.take_request_times();
    assert!(hashing.server.hashing_ns > 0 && hashing.server.holder_rounds == 0, "{hashing:?}");
    for times in [writing, hashing] {
        let server = times.server;
        let parts_ns = server.core_wait_ns + server.lookups_ns + server.hashing_ns;
        assert!(times.requests == 1 && parts_ns <= server.total_ns, "{times:?}");
        assert!(u128::from(server.total_ns) < times.round_trips.as_nanos(), "{times:?}");
    }
    let metrics = monitor_page(&cluster, "metrics").await;
    assert!(metrics.contains("forkwood_requests_total 3"), "{metrics}");
    assert!(metrics.contains("forkwood_request_seconds_total{part=\"hashing\"} 0."), "{metrics}");
}

#[tokio::test(flavor = "multi_thread")]
async fn refusals_of_ops_commits_and_calls_are_counted_by_code() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await.on(1);
    let (winner, loser) = (client.fork(None).await.unwrap(), client.fork(None).await.unwrap());
    loser.submit(vec![Op::Revert, Op::Keep]).await;
    winner.commit(vec![]).await.unwrap();
    loser.commit(vec![]).await.unwrap_err();
    client.header(BlockNumber(9)).await.unwrap_err();
    client.fork(Some(BlockNumber(9))).await.err().unwrap();
    let metrics = monitor_page(&cluster, "metrics").await;
    for (code, count) in [("no_checkpoint", 2), ("stale_base", 1), ("block_not_found", 2)] {
        let line = format!("forkwood_refusals_total{{code=\"{code}\"}} {count}");
        assert!(metrics.contains(&line), "{line} in {metrics}");
    }
}
