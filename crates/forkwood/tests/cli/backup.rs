//! A backup that is taken under load verifies, and becomes a new cluster with the same blocks.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use bytes::Bytes;
use forkwood_client::{Client, ClientConfig};
use forkwood_disk::Moment;
use forkwood_store::peers::{Lane, Peers};
use forkwood_store::{Options, back_up_state};
use forkwood_trees::{Code, Result, ServerId};
use futures::future::BoxFuture;
use serde_json::json;
use std::io::{BufRead, BufReader, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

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

    let layer = shell.path("b/layers/2");
    let mut bytes = std::fs::read(&layer).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(layer, bytes).unwrap();
    shell.fails("verify --data b", &["corrupt"]);
    shell.fails("restore --from b --data d", &["corrupt"]);
    assert!(!shell.path("d").exists());
    shell.fails("restore --from c/node-1/data --data d", &["in use"]);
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

fn copy(shell: &Shell, from: &str, to: &str) {
    forkwood_cluster::local::copy_tree(&shell.path(from), &shell.path(to)).unwrap();
}

fn flip(shell: &Shell, file: &str, at: usize) {
    let mut bytes = std::fs::read(shell.path(file)).unwrap();
    bytes[at] ^= 1;
    shell.write(file, bytes);
}

fn until_folded(shell: &Shell, id: usize, block: u64) {
    let status = || shell.json(&format!("status {CLUSTER} --json"));
    eventually("it has folded", || status()["servers"][id - 1]["folded"] == block);
}

#[test]
fn an_unfinished_backup_is_not_taken_for_another_clusters() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok("cluster up --dir other --voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok("issue client bob --role committer --dir c --out bob");
    shell.fails("backup --cluster bob/client.toml --to b", &["permission_denied"]);
    shell.kill("c/node-2/pid");
    shell.sh("c/node-1/data", "rm orders/1");
    shell.fails(&format!("backup {CLUSTER} --to b"), &["not complete"]);
    shell.ok("cluster up --dir c");
    shell.fails("backup --cluster other/client.toml --to b", &["unfinished", "of the cluster"]);
    assert!(shell.ok(&format!("backup {CLUSTER} --to b")).contains("up to block 2"));
}

#[test]
fn a_restore_keeps_nothing_of_an_earlier_one_and_refuses_that_of_another_backup() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok(&format!("backup {CLUSTER} --to latest"));
    shell.ok("restore --from latest --data d");
    let source = shell.path("latest").canonicalize().unwrap();
    shell.write("d/unfinished-restore", source.to_str().unwrap());
    std::fs::rename(source, shell.path("monday")).unwrap();
    shell.commit_blocks(CLUSTER, 3..=4);
    shell.ok(&format!("backup {CLUSTER} --to latest"));

    shell.fails("restore --from monday --data d", &["unfinished", "latest"]);
    assert!(shell.ok("restore --from latest --data d").contains("up to block 4"));
    assert!(shell.ok("verify --data d").contains("up to block 4"));
}

#[test]
fn readers_share_a_backup_and_leave_it_as_it_was() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    shell.ok(&format!("backup {CLUSTER} --to b --server 2"));
    let before = Moment::capture(&shell.path("b")).unwrap();
    let mut reader = shell.command("run --data b").spawn().unwrap();
    writeln!(reader.stdin.as_ref().unwrap(), r#"{{"op": "tip"}}"#).unwrap();
    BufReader::new(reader.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    shell.ok("verify --data b");
    shell.ok("export --data b --to leaves");
    shell.ok("restore --from b --data d");
    shell.fails("upgrade --data b", &["in use"]);
    assert!(reader.wait().unwrap().success());
    assert!(Moment::capture(&shell.path("b")).unwrap() == before);
}

#[test]
fn a_history_that_is_damaged_or_gone_is_neither_verified_nor_left_out() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    until_folded(&shell, 2, 5);
    // The archive gets a second span, after a gap.
    shell.kill("c/node-2/pid");
    shell.move_history_in("c/node-2");
    std::fs::rename(shell.path("c/node-2/data"), shell.path("old")).unwrap();
    std::fs::create_dir(shell.path("c/node-2/data")).unwrap();
    copy(&shell, "old/archive", "c/node-2/data/archive");
    shell.commit_blocks(CLUSTER, 7..=14);
    until_folded(&shell, 1, 13);
    shell.ok("cluster up --dir c");
    assert!(shell.ok(&format!("backup {CLUSTER} --to b --server 2")).contains("but not between"));
    shell.ok("restore --from b --data sound");
    assert!(shell.ok("verify --data sound").contains("archive of blocks 0 to"));

    // A restored archive builds its own key indexes.
    copy(&shell, "b", "unindexed");
    flip(&shell, "unindexed/archive/0/keys/1/manifest", 20);
    shell.fails("verify --data unindexed", &["corrupt"]);
    std::fs::remove_dir_all(shell.path("unindexed/archive/0/keys")).unwrap();
    shell.ok("verify --data unindexed");
    shell.ok("restore --from unindexed --data indexed");
    assert!(shell.path("indexed/archive/0/keys/1/manifest").exists());

    let assert_is_refused = |name: &str, harm: &dyn Fn()| {
        copy(&shell, "b", name);
        harm();
        shell.fails(&format!("verify --data {name}"), &[]);
        shell.fails(&format!("restore --from {name} --data d"), &[]);
        assert!(!shell.path("d").exists());
    };
    let remove = |dir| std::fs::remove_dir_all(shell.path(dir)).unwrap();
    assert_is_refused("flipped", &|| flip(&shell, "flipped/archive/0/base/top/manifest", 100));
    assert_is_refused("gone", &|| remove("gone/archive"));
    assert_is_refused("short", &|| {
        remove("short/archive");
        copy(&shell, "old/archive", "short/archive");
    });
    shell.ok(&format!("init --dir new --voters {}", free_addresses::<1>()[0]));
    let restore = "restore --from short --config new/node-1/server.toml";
    shell.fails(restore, &["the witnesses of block 14"]);
    let state_alone = shell.ok(&format!("{restore} --allow-missing-witnesses"));
    assert!(state_alone.contains("up to block 14"));
}

#[test]
fn verify_finds_a_flipped_bit_in_a_spans_manifest() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    until_folded(&shell, 2, 5);
    shell.ok(&format!("backup {CLUSTER} --to b --server 2"));
    flip(&shell, "b/archive/0/manifest", 20);
    shell.fails("verify --data b", &["corrupt", "manifest"]);
}

#[test]
fn a_backup_of_a_spread_base_that_has_lost_a_part_does_not_verify() {
    let shell = Shell::with_cluster("--voters 1 --parts 2 --leaves 40000");
    shell.ok(&format!("backup {CLUSTER} --to b"));
    let verdict = shell.ok("verify --data b");
    std::fs::remove_dir_all(shell.path("b/base/part-1")).unwrap();
    shell.fails("verify --data b", &["corrupt", "part-1"]);
    assert!(!verdict.contains("no backup"));
}

#[test]
fn a_holder_that_has_lost_an_extent_does_not_verify() {
    let shell = Shell::with_cluster("--voters 1 --parts 2 --leaves 40000");
    shell.ok("cluster down --dir c");
    // Away from its config, and without the index that lists its parts too.
    copy(&shell, "c/node-2/data", "share");
    let verdict = shell.ok("verify --data share");
    assert!(verdict.contains("no backup") && verdict.contains("Not checked"), "{verdict}");
    for dir in ["share", "c/node-2/data"] {
        shell.sh(dir, "rm -r $(ls -d extents/extent-* | head -1)");
        shell.fails(&format!("verify --data {dir}"), &["extent-", "is missing"]);
    }
}

#[test]
fn an_extent_that_cannot_be_looked_at_is_not_verified() {
    let shell = Shell::with_cluster("--voters 1 --parts 2 --leaves 40000");
    shell.ok("cluster down --dir c");
    shell.sh("c/node-2/data/extents", "e=$(ls -d extent-* | head -1); rm -r $e; ln -s $e $e");
    shell.fails("verify --data c/node-2/data", &["extent-", "cannot be read"]);
}

/// Server 2, as the command asks it once it has told the tip.
struct Donor(Client);

impl Peers for Donor {
    fn ids(&self) -> Vec<ServerId> {
        vec![ServerId(2)]
    }

    fn ask(&self, peer: ServerId, _: Lane, request: Bytes) -> BoxFuture<'static, Result<Bytes>> {
        let client = self.0.clone();
        Box::pin(async move { client.back_up_from(peer.0, request).await })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_donor_that_restarts_behind_the_voters_does_not_end_a_backup() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let client = Client::connect(&config).await.unwrap();
    let (to, options) = (shell.path("b"), Options::default());
    let back_up = async || {
        let peers = Arc::new(Donor(client.clone()));
        let copied = back_up_state(&to, &options, peers, ServerId(2), |_| ()).await;
        copied.map(|it| it.tip.number).map_err(|it| it.code)
    };
    shell.sh("c/node-2", "kill -STOP $(cat pid)");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.kill("c/node-1/pid");
    shell.sh("c/node-2", "kill -CONT $(cat pid)");
    // While it runs it lends its base, but not its chain. After a restart it lends nothing.
    assert_eq!(back_up().await, Err(Code::Unavailable));
    assert!(to.join("incoming/progress").exists(), "the copy never began");

    shell.kill("c/node-2/pid");
    let mut donor = shell.serve("c/node-2");
    eventually("it listens", || shell.read("c/node-2/log").contains("listening"));
    while client.status_of(2).await.is_err() {
        assert!(donor.try_wait().unwrap().is_none());
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    assert_eq!(back_up().await, Err(Code::Unavailable));
    assert!(donor.wait().unwrap().success());
}
