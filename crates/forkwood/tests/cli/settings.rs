//! `admin set` and `admin settings`.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use serde_json::json;

#[test]
fn settings_change_together_or_not_at_all_and_outlast_a_restart() {
    let shell = Shell::with_cluster("--voters 1");
    let set = |pairs: &str| format!("admin set {pairs} {CLUSTER}");
    let status = || shell.json(&format!("status {CLUSTER} --json"));
    shell.fails(&set("width=4 copies=0"), &["`copies` must be a whole number from 1 to 64"]);
    shell.fails(&set("copies=5 widht=4"), &["`widht` is not a setting"]);
    shell.fails(&set("width=4 width=5"), &["`width` is given twice"]);
    shell.fails(&set("width"), &["`width=VALUE`"]);
    assert_eq!(status()["settings"], json!({"copies": 3, "width": 1, "dead_after_ms": 600_000}));

    shell.ok(&set("copies=5 dead_after_ms=9000"));
    shell.ok("cluster down --dir c");
    shell.ok("cluster up --dir c");
    assert_eq!(status()["settings"], json!({"copies": 5, "width": 1, "dead_after_ms": 9000}));
    assert_eq!(status()["extents"], json!({"total": 0, "short": 0, "unreadable": 0, "moving": 0}));
}

#[test]
fn limits_reach_holders_and_name_the_configs_that_they_override() {
    let shell = Shell::with_cluster("--voters 1 --holders 1 --copies 1");
    let set = |pairs: &str| format!("admin set {pairs} {CLUSTER}");
    let settings = || shell.json(&format!("admin settings {CLUSTER} --json"));
    shell.fails(&set("width=2 lease_ms=0"), &["`lease_ms` must be a whole number from 1"]);
    shell.fails(&set("width=2 hash_cache_bytes=9007199254740991"), &["`hash_cache_bytes` leaves"]);
    shell.fails(&set("memory_bytes=1000"), &["`memory_bytes` describes one machine"]);
    let before = settings();
    assert_eq!(
        (&before["settings"]["width"], &before["settings"]["lease_ms"]),
        (&json!(1), &json!(null))
    );
    assert_eq!(before["servers"]["1"]["lease_ms"], 60_000);

    let said = shell.ok(&set("scrub_bytes_per_s=77 client_share_percent=60 lease_ms=9000"));
    assert!(said.contains("On server 1: the config's client_share_percent=100 is overridden"));
    let has_them = || {
        eventually("both report", || settings()["servers"]["2"].is_object());
        let servers = &settings()["servers"];
        assert_eq!([&servers["1"]["lease_ms"], &servers["1"]["client_share_percent"]], [9000, 60]);
        assert_eq!(servers["2"]["scrub_bytes_per_s"], 77);
    };
    eventually("the holder has them", || settings()["servers"]["2"]["scrub_bytes_per_s"] == 77);
    has_them();
    shell.ok("cluster down --dir c");
    shell.ok("cluster up --dir c");
    has_them();

    shell.kill("c/node-2/pid");
    let said = shell.ok(&set("scrub_bytes_per_s=default client_share_percent=default"));
    assert!(said.contains("On server 2: not known to have"), "{said}");
    let table = shell.ok(&format!("admin settings {CLUSTER}"));
    let has_row = |row: [&str; 3]| table.lines().any(|line| line.split_whitespace().eq(row));
    assert!(has_row(["lease_ms", "9000", "9000"]), "{table}");
    assert!(has_row(["client_share_percent", "default", "100"]), "{table}");
}

#[test]
fn a_shorter_log_is_purged_and_a_restored_cluster_keeps_the_limits() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok(&format!("admin set forks=12 log_keep_bytes=1 {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 1..=3);
    eventually("the log is purged", || {
        shell.json(&format!("status {CLUSTER} --json"))["servers"][0]["counters"]["purged_entries"]
            != 0
    });
    shell.ok(&format!("backup {CLUSTER} --to b"));
    let [address] = free_addresses();
    shell.ok(&format!("init --dir new --voters {address}"));
    shell.ok("restore --from b --config new/node-1/server.toml");
    shell.ok("found --config new/node-1/server.toml");
    let mut server = shell.serve("new/node-1");
    let show = "admin settings --cluster new/client.toml --json";
    eventually("it serves", || shell.output(show, b"").status.success());
    assert_eq!(shell.json(show)["servers"]["1"]["forks"], 12);
    assert!(server.wait().unwrap().success());
}
