//! Reading a stopped server's directory takes nothing from it.

use super::stop;
use crate::support::{CLUSTER, Shell};
use forkwood_access::target::{Target, connect};
use forkwood_store::{Options, Store};

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_keeps_its_holders_layers_and_starts_without_them_until_it_is_spread() {
    let shell = Shell::with_cluster("--voters 1 --history-blocks 2");
    shell.ok("cluster add --dir c --holder");
    shell.ok(&format!("admin set lease_ms=300000 {CLUSTER}"));
    let client = connect(&shell.path("c/client.toml")).await.unwrap();
    let _holds_the_floor = client.fork(None).await.unwrap();
    shell.commit_blocks(CLUSTER, 1..=6);
    stop(&shell);
    let (data, layer) = (shell.path("c/node-1/data"), shell.path("c/node-1/data/layers/2"));
    assert!(layer.exists());
    let Target::Embedded { store, .. } = Target::unchanged(&data).unwrap() else { unreachable!() };
    store.prune().await.unwrap();
    assert!(layer.exists(), "reading has folded it");
    drop(store);

    let store = Store::open(&data, Options::default()).unwrap();
    store.prune().await.unwrap();
    assert!(layer.exists(), "the library has folded it");

    // As release 0.4.0 did.
    store.set_floor(None);
    store.prune().await.unwrap();
    drop(store);
    assert!(!layer.exists());
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 7..=7);
}
