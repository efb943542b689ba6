//! The `chain` file is never pruned, so an entry adds only what it has changed.

use super::stop;
use crate::support::{CLUSTER, Shell};
use forkwood_access::target::connect;
use forkwood_trees::{BlockNumber, Code, HeadHold};

#[tokio::test(flavor = "multi_thread")]
async fn the_move_of_one_hold_does_not_save_them_all() {
    const NODES: u64 = 60;
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=3);
    let client = connect(&shell.path("c/client.toml")).await.unwrap();
    for seq in 1..=3 {
        for id in 1..=NODES {
            let id = u128::from(id).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
            client.hold_head(HeadHold { id, seq, head: Some(BlockNumber(seq)) }).await.unwrap();
        }
    }
    stop(&shell);
    let bytes_each = shell.path("c/node-1/data/chain").metadata().unwrap().len() / (3 * NODES);
    assert!(bytes_each < 300, "each move of a hold keeps {bytes_each} bytes");

    shell.ok("cluster up --dir c");
    let version = client.hold_head(HeadHold { id: 0, seq: 0, head: None }).await.unwrap().version;
    let refusal = client.rewind_if(BlockNumber(3), BlockNumber(2), version).await.unwrap_err();
    assert_eq!(refusal.code, Code::NotCommitted);
}
