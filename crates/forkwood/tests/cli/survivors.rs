//! The survivors of a cluster found a new one, while the majority that seemed lost goes on.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_client::{ClientConfig, TlsFiles};
use forkwood_disk::{Disk, Journal, Moment};
use serde_json::{Value, json};
use std::process::Child;

const NEW: &str = "--cluster new/client.toml";

/// Follows the manual, and gives the servers and what `restore` said.
pub fn refound(shell: &Shell, dir: &str, init: &str, from: &str) -> (Vec<Child>, String) {
    shell.ok(&format!("init --dir {dir} {init}"));
    let (mut servers, mut said) = (Vec::new(), String::new());
    for id in forkwood_cluster::layout::Layout::new(&shell.path(dir)).unwrap().server_ids().unwrap()
    {
        said = shell.ok(&format!("restore --from {from} --config {dir}/node-{id}/server.toml"));
        shell.ok(&format!("found --config {dir}/node-{id}/server.toml"));
        servers.push(shell.serve(&format!("{dir}/node-{id}")));
    }
    eventually("all serve", || {
        let status = shell.output(&format!("status --cluster {dir}/client.toml --json"), b"");
        String::from_utf8_lossy(&status.stdout).matches("\"ready\":true").count() == servers.len()
    });
    (servers, said)
}

pub fn voters<const N: usize>() -> String {
    format!("--voters {}", free_addresses::<N>().join(","))
}

/// Kills a server once it has applied that block, and an entry after it.
pub fn kill_after(shell: &Shell, id: usize, block: u64) {
    let status = || shell.json(&format!("status {CLUSTER} --json"))["servers"][id - 1].take();
    eventually("it has the block", || status()["tip"] == block);
    let longer = status()["history_blocks"].as_u64().unwrap() + 1;
    shell.ok(&format!("admin history {longer} --yes {CLUSTER}"));
    eventually("it has the entry", || status()["history_blocks"] == longer);
    shell.kill(&format!("c/node-{id}/pid"));
}

fn tip(shell: &Shell, cluster: &str) -> Value {
    shell.json(&format!("tip {cluster} --json"))
}

#[test]
fn no_number_and_no_cursor_is_shared_with_the_old_majority_or_with_another_restore() {
    let shell = Shell::with_cluster("--history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=6);
    kill_after(&shell, 3, 6);
    let before = Moment::capture(&shell.path("c/node-3/data")).unwrap();
    let (_servers, said) = refound(&shell, "new", &voters::<3>(), "c/node-3/data");
    assert!(said.contains("up to block 6 ") && said.contains("from 7 on may be missing"), "{said}");
    let _twin = refound(&shell, "twin", &voters::<1>(), "c/node-3/data");
    assert!(Moment::capture(&shell.path("c/node-3/data")).unwrap() == before);

    let (clusters, shared) = ([CLUSTER, NEW, "--cluster twin/client.toml"], tip(&shell, CLUSTER));
    for (cluster, first) in clusters.into_iter().zip([10, 20, 30]) {
        assert_eq!(tip(&shell, cluster), shared);
        shell.commit_blocks(cluster, first..=first + 8);
    }
    for own in clusters {
        let event = shell.json(&format!("events {own} --after-block 6 --count 1"));
        let block = &tip(&shell, own)["block"];
        for other in clusters.into_iter().filter(|other| *other != own) {
            shell.fails(&format!("block {other} {block}"), &["block_"]);
            shell.fails(&format!("events {other} --after-block {block} --count 1"), &["block_"]);
            let resume = format!("events {other} --cursor {} --count 1", event["cursor"]);
            shell.fails(&resume, &["another cluster's"]);
        }
    }
    // As release 0.3.0 gave it.
    shell.fails(&format!("events {CLUSTER} --cursor 12 --count 1"), &["before release 0.4.0"]);
    shell.fails(&format!("events {NEW} --cursor 12 --count 1"), &["another cluster's"]);
    let next = shell.json(&format!("events {NEW} --after-block 6 --count 1"));
    assert!(next["event"] == "committed" && next["parent"] == 6, "{next}");
}

#[test]
fn blocks_that_are_only_in_a_survivors_log_are_kept() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok(&format!("backup {CLUSTER} --to behind"));
    shell.commit_blocks(CLUSTER, 3..=5);
    let acknowledged = tip(&shell, CLUSTER);
    kill_after(&shell, 1, 5);
    std::fs::rename(shell.path("c/node-1/data/raft"), shell.path("behind/raft")).unwrap();

    assert!(shell.ok("restore --from behind --data gathered").contains("up to block 5 "));
    assert!(!shell.ok("verify --data gathered").contains("archive"));

    let follower = &free_addresses::<1>()[0];
    let spread = format!("{} --parts 2 --followers {follower}", voters::<1>());
    for (dir, init) in [("whole", voters::<1>()), ("spread", spread)] {
        let _servers = refound(&shell, dir, &init, "behind");
        assert_eq!(tip(&shell, &format!("--cluster {dir}/client.toml")), acknowledged);
    }
}

#[test]
fn holders_that_stopped_at_different_blocks_give_a_whole_state() {
    let shell = Shell::with_cluster("--parts 2 --leaves 60000 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=8);
    kill_after(&shell, 5, 8);
    shell.commit_blocks(CLUSTER, 9..=9);
    kill_after(&shell, 3, 9);
    shell.fails("restore --from c/node-3/data --data half", &["a holder of each extent"]);
    assert!(!shell.path("half").exists());

    let init =
        format!("{} --parts 3 --followers {}", voters::<1>(), free_addresses::<2>().join(","));
    let _servers = refound(&shell, "new", &init, "c/node-5/data c/node-3/data");
    assert_eq!(tip(&shell, NEW), tip(&shell, CLUSTER));
    for cluster in [CLUSTER, NEW] {
        shell.commit_blocks(cluster, 10..=20);
    }
    assert_eq!(tip(&shell, NEW)["trees"], tip(&shell, CLUSTER)["trees"]);
    shell.ok(&format!("backup {NEW} --to checked"));
}

#[test]
fn a_kept_authority_admits_the_old_clients_but_no_revoked_one_and_no_old_server() {
    let shell = Shell::with_cluster("");
    for name in ["alice", "leaked"] {
        shell.ok(&format!("issue client {name} --role committer --dir c --out {name}"));
    }
    shell.ok(&format!("admin revoke leaked {CLUSTER}"));
    // Only the data is to tell of it.
    shell.sh(".", "rm -f c/authority/revoked");
    kill_after(&shell, 3, 0);
    let init = format!("{} --keep-authority c", voters::<3>());
    let _servers = refound(&shell, "new", &init, "c/node-3/data");

    let [old, new] =
        ["c", "new"].map(|dir| ClientConfig::load(shell.path(dir).join("client.toml")).unwrap());
    let ask = |identity: &str, servers: &[String]| {
        let [cert, key] = ["pem", "key"].map(|ending| format!("{identity}.{ending}").into());
        let tls = Some(TlsFiles { ca: "alice/ca.pem".into(), cert, key });
        let config = ClientConfig { tls, servers: servers.into(), ..new.clone() };
        shell.write("moved.toml", config.to_toml().unwrap());
        "tip --cluster moved.toml"
    };
    shell.ok(ask("alice/alice", &new.servers));
    shell.fails(ask("alice/alice", &old.servers[..2]), &["meant for another"]);
    shell.fails(ask("leaked/leaked", &new.servers), &["revoked"]);
    shell.fails(ask("c/node-1/node-1", &new.servers), &["revoked"]);

    // Under a new authority the names are free again.
    let _fresh = refound(&shell, "fresh", &voters::<1>(), "c/node-3/data");
    shell.ok("issue client leaked --role reader --dir fresh");
    shell.ok("tip --cluster fresh/clients/leaked/client.toml");
}

#[test]
fn an_authority_is_not_kept_from_a_directory_that_does_not_know_all_the_old_servers() {
    let shell = Shell::with_cluster("--voters 1");
    kill_after(&shell, 1, 0);
    let keeping = |dir| format!("{} --keep-authority {dir}", voters::<1>());
    let _second = refound(&shell, "new", &keeping("c"), "c/node-1/data");
    shell.ok(&format!("backup {NEW} --to saved"));

    shell.ok(&format!("init --dir wrong {}", keeping("c")));
    shell.ok("restore --from saved --config wrong/node-2/server.toml");
    shell.fails("found --config wrong/node-2/server.toml", &["server 2", "--keep-authority"]);
    let _third = refound(&shell, "right", &keeping("new"), "saved");
}

#[test]
fn an_archive_that_is_behind_the_furthest_survivor_gives_the_blocks_of_its_window_too() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    let reads = Vec::from_iter((0..=7).map(|block| json!({"op": "roots", "block": block})));
    let roots = shell.script(CLUSTER, &reads);
    kill_after(&shell, 2, 8);
    shell.ok(&format!("rewind --to 7 --yes {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 9..=20);
    kill_after(&shell, 1, 20);
    let restore = "restore --from c/node-1/data c/node-2/data --data gathered";
    assert!(shell.ok(&format!("{restore} --allow-missing-history")).contains("blocks 9 to 15."));
    assert_eq!(shell.script("--data gathered", &reads), roots);
    shell.ok("verify --data gathered");
}

/// Kills voter 1, and leaves its log in `dir` with no word of its last block's fate.
pub fn kill_in_doubt(shell: &Shell, dir: &str) {
    shell.kill("c/node-1/pid");
    shell.sh(".", &format!("mv c/node-1/data/raft {dir}/"));
    let segments = shell.path(dir).join("raft/log").read_dir().unwrap().flatten();
    let (newest, disk) = (segments.map(|it| it.path()).max().unwrap(), Disk::default());
    let open = || Journal::open(&disk, &newest, *b"FWRAFLOG", 3).unwrap();
    let mut records = open().1;
    records.truncate(records.iter().rposition(|record| record.len() > 1000).unwrap() + 1);
    std::fs::remove_file(&newest).unwrap();
    let mut journal = open().0;
    records.iter().for_each(|record| journal.append(record).unwrap());
}

#[test]
fn a_restore_from_a_gathered_state_names_the_same_missing_block_as_the_first() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok(&format!("backup {CLUSTER} --to old"));
    shell.commit_blocks(CLUSTER, 3..=3);
    kill_in_doubt(&shell, "old");

    for line in ["--from old --data gathered", "--from gathered --data again"] {
        let said = shell.ok(&format!("restore {line}"));
        assert!(said.contains("Blocks 3 to 3 were only") && said.contains("from 4 on"), "{said}");
    }
}

/// Its lone voter has set its log aside, which has block 2. The fault lasts until the closure runs.
fn with_a_log_that_did_not_read() -> (Shell, [Child; 1], impl Fn()) {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.ok(&format!("backup {CLUSTER} --to old"));
    shell.commit_blocks(CLUSTER, 2..=2);
    shell.ok("cluster down --dir c");
    let raft = shell.path("c/node-1/data/raft");
    let flip = move |log: &str| {
        let segment = raft.join(log).read_dir().unwrap().flatten().map(|it| it.path()).max();
        let mut bytes = std::fs::read(segment.as_ref().unwrap()).unwrap();
        bytes[40] ^= 1;
        std::fs::write(segment.unwrap(), bytes).unwrap();
    };
    flip("log");
    let server = [shell.serve("c/node-1")];
    eventually("it has a new log", || {
        let has = |name: &str| shell.path("c/node-1/data/raft").join(name).exists();
        has("damaged-log") && has("log/000000000000")
    });
    (shell, server, move || flip("damaged-log"))
}

#[test]
fn a_voter_takes_its_log_back_once_that_reads_again() {
    let (shell, _server, end_the_fault) = with_a_log_that_did_not_read();
    end_the_fault();
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 3..=3);
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["height"], 3);
}

#[test]
fn so_it_does_if_the_next_log_did_not_read_either() {
    let (shell, _server, end_the_fault) = with_a_log_that_did_not_read();
    shell.ok("cluster down --dir c");
    shell.write("c/node-1/data/raft/log/000000000000", "unreadable");
    let _server = [shell.serve("c/node-1")];
    eventually("it has noticed", || shell.read("c/node-1/log").contains("the log is damaged"));
    end_the_fault();
    shell.ok("cluster up --dir c");
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["height"], 2);
}

#[test]
fn a_restore_reads_or_refuses_a_log_that_was_set_aside() {
    let (shell, _server, end_the_fault) = with_a_log_that_did_not_read();
    shell.ok("cluster down --dir c");
    shell.sh(".", "ln -s ../c/node-1/data/raft old/");
    shell.fails("restore --from old --data new", &["damaged-log", "acknowledged blocks"]);
    end_the_fault();
    shell.ok("restore --from old --data new");
    assert_eq!(shell.script("--data new", &[json!({"op": "tip"})])[0]["height"], 2);
}
