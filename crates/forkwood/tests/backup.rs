//! A backup that is taken under load verifies, and becomes a new cluster with the same blocks.

mod support;

use serde_json::json;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use support::{CLUSTER, Shell, free_addresses};

#[test]
fn a_backup_taken_while_blocks_are_folded_founds_a_new_cluster() {
    let shell = Shell::with_cluster("--leaves 100000 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=10);
    let done = AtomicBool::new(false);
    let backup = std::thread::scope(|scope| {
        scope.spawn(|| {
            for n in (11..4000).step_by(5).take_while(|_| !done.load(Relaxed)) {
                shell.commit_blocks(CLUSTER, n..=n + 4);
            }
        });
        let backup = shell.output(&format!("backup {CLUSTER} --to b"), b"");
        done.store(true, Relaxed);
        backup
    });
    assert!(backup.status.success(), "{}", String::from_utf8_lossy(&backup.stderr));
    shell.ok("verify --data b");
    shell.fails(&format!("backup {CLUSTER} --to b"), &["not empty"]);

    shell.ok(&format!("init --dir new --voters {}", free_addresses::<3>().join(",")));
    for id in 1..=3 {
        shell.ok(&format!("restore --from b --data new/node-{id}/data"));
    }
    let _servers = shell.found_and_serve("new");
    let new = "--cluster new/client.toml";
    let tip = shell.json(&format!("tip {new} --json"));
    let number = tip["block"].as_u64().unwrap();
    assert!(number >= 10);
    assert_eq!(tip, shell.json(&format!("block {CLUSTER} {number} --json")));
    shell.commit_blocks(new, number + 1..=number + 6);

    // An export from a cluster imports with its roots too.
    shell.ok(&format!("export {new} --to leaves"));
    assert!(shell.ok("import --from leaves --data imported").contains("with the roots"));
    shell.ok("verify --data imported");
}

#[test]
fn a_damaged_backup_is_not_restored() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok("issue client bob --role committer --dir c --out bob");
    shell.fails("backup --cluster bob/client.toml --to b", &["permission_denied"]);
    shell.ok(&format!("backup {CLUSTER} --to b"));
    let lines = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
    assert_eq!(shell.script("--data b", &lines)[1]["error"], "permission_denied");

    let layer = std::fs::read_dir(shell.path("b/layers")).unwrap().next().unwrap().unwrap().path();
    let mut bytes = std::fs::read(&layer).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(layer, bytes).unwrap();
    shell.fails("verify --data b", &["corrupt"]);
    shell.fails("restore --from b --data d", &["corrupt"]);
    assert!(!shell.path("d").exists());
    shell.fails("restore --from c/node-1/data --data d", &["not a backup"]);
    shell.fails("verify --data c/node-1/data", &["in use"]);
}

#[test]
fn a_backup_that_was_cut_short_at_its_very_end_is_finished_with_the_newest_blocks() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.write("b/unfinished-backup", "");
    shell.commit_blocks(CLUSTER, 3..=4);
    assert!(shell.ok(&format!("backup {CLUSTER} --to b")).contains("up to block 4"));
    assert!(shell.ok("verify --data b").contains("up to block 4"));
    shell.fails(&format!("backup {CLUSTER} --to b"), &["not empty"]);
}
