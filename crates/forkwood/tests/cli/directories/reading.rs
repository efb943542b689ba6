//! Reading a stopped server's directory takes nothing from it.

use super::{files, histories::with_a_dead_archive, stop};
use crate::support::{CLUSTER, Shell};
use forkwood_access::target::{Target, connect};
use forkwood_store::{Options, Store};
use serde_json::json;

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
    store.prune().await.unwrap_err();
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

#[test]
fn a_command_that_reads_a_killed_server_writes_nothing() {
    let shell = with_a_dead_archive();
    shell.kill("c/node-1/pid");
    for (node, blocks) in [("c/node-1", 0..0), ("c/node-2", 0..7)] {
        // A writer would mend this.
        shell.sh(node, "rm data/superblock-1");
        let (before, data) = (files(&shell, node), format!("--data {node}/data"));
        shell.ok(&format!("export {data} --to leaves"));
        let tip = shell.script(&data, &[json!({"op": "tip"})])[0]["block"].as_u64().unwrap();
        let low_leaf = |block| json!({"op": "low_leaf", "block": block, "tree": "nullifiers", "key": "0x1234"});
        for answer in shell.script(&data, &Vec::from_iter(blocks.chain([tip]).map(low_leaf))) {
            assert!(answer.get("error").is_none(), "{answer}");
        }
        assert!(files(&shell, node) == before);
        shell.sh("", "rm -r leaves");
    }
}
