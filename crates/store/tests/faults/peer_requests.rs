//! Malformed requests from another server get an error, never a panic.

use crate::history::{History, quick_options};
use crate::net::Net;
use forkwood_trees::{Field, ServerId};
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::tempdir;

#[tokio::test]
async fn random_requests_are_answered_or_refused() {
    let (history, dir, net) =
        (History::new(14, 500, 3, 5, Field::from_noise).await, tempdir().unwrap(), Net::default());
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    net.join(ServerId(1), &store);
    history.run_to(&store, 3).await;
    let (mut random, mut answered) = (StdRng::seed_from_u64(14), 0);
    for _ in 0..300 {
        // Small numbers select the variants, and runs of 0xff make huge ones.
        let mut byte = || match random.random_range(0..10) {
            0 => random.random(),
            1 | 2 => 0xff,
            _ => random.random_range(0..5),
        };
        let requests = (0..100).map(|_| store.answer((0..64).map(|_| byte()).collect()));
        answered += join_all(requests).await.into_iter().flatten().count();
    }
    assert!(answered > 1000, "only {answered} requests were well formed");
    history.check(&store, 3).await;
    net.dissolve().await;
}
