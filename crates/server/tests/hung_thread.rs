//! A request that hangs with its thread. All servers of a process notice that, so this has its own.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/proxy.rs"]
mod proxy;
#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "server/support.rs"]
mod support;

use forkwood_store::Share;
use std::{sync::mpsc, time::Duration};
use support::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_is_stuck_as_in_a_page_fault_makes_its_server_unready_meanwhile() {
    let cluster = Cluster::of(1).await;
    let (page_arrives, fault) = mpsc::channel::<()>();
    let request = Box::pin(async move { fault.recv_timeout(Duration::from_secs(60)) });
    let thread = std::thread::spawn(|| {
        futures::FutureExt::now_or_never(Share::default().run(request)).unwrap()
    });
    until(async || {
        assert!(!thread.is_finished(), "it was ready all the while");
        let page = monitor_page(&cluster, "ready").await;
        page.starts_with("HTTP/1.1 503") && page.contains("a read of its disk hangs")
    })
    .await;
    drop(page_arrives);
    until(async || monitor_page(&cluster, "ready").await.starts_with("HTTP/1.1 200")).await;
    cluster.admin().await.fork(None).await.unwrap().commit(Vec::new()).await.unwrap();
}
