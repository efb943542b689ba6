//! A server whose own hashing of a published block misses its root finds out whose fault that is.

use super::Site;
use super::checkers::{BARE, ORIGIN, reader};
use super::publishing::fork_as;
use crate::history::{History, falsify};
use crate::net::eventually;
use forkwood_store::record::NODE_BYTES;
use forkwood_trees::{Field, Op, Read, ServerId, TreeId, Write};

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_receiver_with_a_wrong_upper_node_disproves_its_disk_and_mends_it() {
    let site = Site::spread(History::new(124, 20_000, 0, 1, Field::from_noise).await).await;
    let (store, top) = (&site.stores[&BARE], site.dirs[&BARE].path().join("base/top/0.nodes"));
    let sound = std::fs::read(&top).unwrap();
    falsify(&top, 0..NODE_BYTES, 12);
    // So it is dealt no share, whose check would find the node too.
    *site.fleet.net.unwell.lock() = Some(ServerId(BARE));

    // Every server hashes a publication that extends another.
    let notes = |first: u64| (first..first + 50).map(Field::from_noise);
    let ops = [0, 50].map(|first| Op::from(Write::default().with(TreeId::NOTES, notes(first))));
    let mut builder = fork_as(&site.stores[&ORIGIN], "builder");
    for op in &ops {
        builder.run_one(op.clone()).await.unwrap();
        builder.publish().await.unwrap();
    }
    eventually("it has disproved its disk", async || store.stats().proofs_failed > 0).await;
    eventually("it has mended it", async || std::fs::read(&top).unwrap() == sound).await;
    let ops = [&ops[..], &[Read::Roots.into()]].concat();
    let expected = site.expected(&ops).await;
    eventually("it validates", async || reader(store, 1).run(&ops).await == expected).await;
    drop(builder);
    site.end().await;
}
