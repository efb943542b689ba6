//! An operator's way from a list of hosts to a cluster, and through changes of its servers.

mod support;

use serde_json::json;
use support::{CLUSTER, Shell, eventually, free_addresses};

#[test]
fn hosts_found_one_cluster_and_clients_get_only_their_role() {
    let shell = Shell::new();
    let [a, b, c] = free_addresses();
    let by_name = c.replace("127.0.0.1", "localhost");
    shell.ok(&format!("init --dir c --voters {a},{b},{by_name} --leaves 1000"));
    shell.fails(&format!("init --dir c --voters {a}"), &["exists"]);
    let _servers = shell.found_and_serve("c");

    shell.ok("issue client val --role reader --dir c");
    shell.ok("issue client bob --role committer --dir c --out bob");
    shell.commit_blocks("--cluster bob/client.toml", 1..=1);
    shell.fails("rewind --cluster bob/client.toml --to 0 --yes", &["permission_denied"]);
    let lines = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
    let answers = shell.script("--cluster c/clients/val/client.toml", &lines);
    assert_eq!(
        (&answers[0]["base"], &answers[1]["error"]),
        (&json!(1), &json!("permission_denied"))
    );
    shell.fails("issue client bob --role admin --dir c --out bob", &["exists"]);
    shell.fails("issue client eve --role peer --dir c", &["reader, committer or admin"]);
}

#[test]
fn init_refuses_hosts_that_it_could_misread() {
    let shell = Shell::new();
    for hosts in ["a,a:7400", "a:x", "a:0", "a:70000", "::1", "me@a", "https://a", "a,,b"] {
        shell.fails(&format!("init --dir c --voters {hosts}"), &[]);
        assert!(!shell.path("c").exists(), "{hosts}");
    }
    assert!(shell.ok("init --dir c --voters [::1] a:1").contains("[::1]:7400"));
}

#[test]
fn voters_are_added_replaced_and_removed_and_the_leader_moved() {
    let shell = Shell::with_cluster("");
    shell.commit_blocks(CLUSTER, 1..=2);
    let status = || shell.json(&format!("status {CLUSTER} --json"));
    let ids = || {
        status()["servers"].as_array().unwrap().iter().map(|s| s["id"].clone()).collect::<Vec<_>>()
    };

    shell.kill("c/node-3/pid");
    let [address] = free_addresses();
    shell.ok(&format!("issue server {address} --voter --dir c"));
    let mut new = shell.serve("c/node-4");
    shell.ok(&format!("admin replace-voter 3 4 {address} {CLUSTER}"));
    eventually("the servers are 1, 2 and 4", || ids() == [1, 2, 4]);

    shell.ok("cluster add --dir c --voter");
    shell.ok(&format!("admin hand-over 5 {CLUSTER}"));
    eventually("server 5 leads", || status()["leader"] == 5);
    shell.ok(&format!("admin drain 1 {CLUSTER}"));
    assert!(shell.ok(&format!("status {CLUSTER}")).contains("draining"));
    shell.ok(&format!("admin remove 1 {CLUSTER}"));
    shell.kill("c/node-1/pid");
    eventually("the servers are 2, 4 and 5", || ids() == [2, 4, 5]);
    shell.commit_blocks(CLUSTER, 3..=3);
    assert!(new.wait().unwrap().success());
}

#[test]
fn a_follower_joins_and_leaves() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok("cluster add --dir c");
    let servers = || shell.json(&format!("status {CLUSTER} --json"))["servers"].clone();
    eventually("the follower has the tip", || servers()[2]["tip"] == 2);
    assert_eq!(servers()[2]["role"], "follower");
    shell.ok(&format!("admin drain 3 {CLUSTER}"));
    shell.kill("c/node-3/pid");
    shell.ok(&format!("admin remove 3 {CLUSTER}"));
    eventually("two servers are left", || servers().as_array().unwrap().len() == 2);
}

#[test]
fn a_voter_that_cannot_be_sure_waits_for_the_override() {
    let shell = Shell::with_cluster("");
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.ok("cluster down --dir c");
    let _two_of_three = [shell.serve("c/node-1"), shell.serve("c/node-2")];
    let status = || shell.json(&format!("status {CLUSTER} --json"))["servers"].clone();
    eventually("both answer", || {
        status()[0]["reachable"] == true && status()[1]["reachable"] == true
    });
    assert_eq!(status()[0]["ready"], false);

    shell.fails(&format!("admin skip-catch-up 1 {CLUSTER}"), &["can be lost", "not confirmed"]);
    for id in [1, 2] {
        shell.ok(&format!("admin skip-catch-up {id} {CLUSTER} --yes"));
    }
    eventually("both serve", || status()[0]["ready"] == true && status()[1]["ready"] == true);
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["block"], 1);
}
