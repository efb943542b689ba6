//! A builder lets go of what it has just published, so that one server has the last copy, or none.

use super::Shared;
use futures::future::join_all;
use rand::{Rng, seq::IndexedRandom};
use std::sync::Arc;

pub async fn run(shared: Arc<Shared>) {
    let mut traffic = shared.traffic();
    let builder = shared.probe.as_committer(&mut traffic.rng);
    let Ok(mut fork) = builder.anywhere(&mut traffic.rng).fork(None).await else { return };
    fork.submit(traffic.block(1)).await;
    let Ok(id) = fork.seal().await.map(|proposal| proposal.id) else { return };
    drop(fork);
    if builder.publish_proposal(id).await.is_err() {
        return;
    }

    let rng = &mut traffic.rng;
    let readers = shared.probe.as_reader(rng).each_server();
    let Some((keeper, asker)) = readers.choose(rng).zip(readers.choose(rng)) else { return };
    if rng.random_ratio(3, 4) {
        drop(keeper.fork_proposal(id, keeper.has_readers()).await);
    }
    join_all(builder.each_server().iter().map(|server| server.release_proposal(id))).await;
    // Mostly before the log has listed it.
    let periods = *[1, 1, 1, 30].choose(rng).expect("there are four");
    tokio::time::sleep(periods * shared.workload.slot_period).await;
    for reader in [asker, keeper] {
        drop(reader.fork_proposal(id, reader.has_readers()).await);
    }
    drop(builder.commit_proposal(id).await);
}
