//! A new fork goes where there is room.

use crate::support::*;
use futures::future::join_all;

#[tokio::test(flavor = "multi_thread")]
async fn builders_pass_over_servers_whose_cores_are_all_at_work() {
    let cluster = Cluster::of(3).await;
    let crowd = cluster.admin().await;
    let cores = crowd.status_of(1).await.unwrap().cores as usize;
    let busy =
        [1, 2].repeat(cores).into_iter().map(async |id| crowd.on(id).fork(None).await.unwrap());
    let busy = join_all(busy).await;
    let work = async || join_all(busy.iter().map(|fork| fork.keep_alive())).await;

    let builders = async {
        for _ in 0..12 {
            let fork = cluster.admin().await.fork(None).await.unwrap();
            assert_eq!(fork.server(), 3);
            fork.close().await;
        }
    };
    tokio::select! {
        () = builders => {}
        () = until(async || work().await.iter().any(Result::is_err)) => panic!("a fork was lost"),
    }
}
