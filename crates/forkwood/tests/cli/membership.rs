//! An operator adds, replaces, drains and removes the servers of a running cluster.

use crate::support::{CLUSTER, Shell, eventually, free_addresses, http_get};
use forkwood_client::{Client, ClientConfig};
use forkwood_cluster::local::LocalCluster;
use forkwood_trees::ServerId;
use serde_json::Value;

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
fn a_local_cluster_comes_up_again_without_a_removed_voter() {
    let shell = Shell::with_cluster("");
    shell.ok("cluster add --dir c --voter");
    shell.ok(&format!("admin remove 1 {CLUSTER}"));
    shell.ok("cluster down --dir c");
    assert!(shell.ok("cluster up --dir c").contains("3 server(s) are up"));
    shell.commit_blocks(CLUSTER, 1..=1);
}

#[test]
fn nor_does_it_start_one_whose_data_is_gone_or_leave_a_removed_holder_running() {
    let shell = Shell::with_cluster("--voters 1 --holders 2 --copies 1");
    shell.ok(&format!("admin remove 3 {CLUSTER}"));
    shell.ok("cluster add --dir c --voter --replace 1");
    shell.ok("cluster down --dir c");
    shell.sh("c", "rm -r node-1/data node-1/log");
    let said = shell.ok("cluster up --dir c");
    assert!(!shell.path("c/node-1/log").exists(), "the removed voter was started");
    assert!(said.contains("2 server(s) are up"), "{said}");
    let cluster = LocalCluster::open(&shell.path("c"), "forkwood".as_ref()).unwrap();
    assert_eq!([2, 3].map(|id| cluster.pid(ServerId(id)).is_some()), [true, false]);
    shell.commit_blocks(CLUSTER, 1..=1);
}

#[test]
fn a_waiting_voter_names_no_removed_one() {
    let shell = Shell::with_cluster("--voters 2");
    shell.ok("cluster add --dir c --voter --replace 1");
    shell.ok("cluster down --dir c");
    let _voter = [shell.serve("c/node-2")];
    eventually("it misses both", || {
        shell.read("c/node-2/log").matches("routing around a peer").count() >= 2
    });
    let mut reason = String::new();
    eventually("it says why it does not hear server 3", || {
        let status = shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
        let status: Value = serde_json::from_slice(&status).unwrap_or_default();
        let rows = status["servers"].as_array().into_iter().flatten();
        reason = rows.filter_map(|row| row["waiting_for"].as_str()).collect();
        reason.contains("; server 3")
    });
    assert!(!reason.contains("server 1"), "{reason}");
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
fn a_removed_server_that_still_runs_lists_the_members_without_itself() {
    let shell = Shell::with_cluster("--followers 1");
    shell.ok("cluster add --dir c --voter");
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listed = runtime.block_on(Client::connect(&config)).unwrap();
    let all = runtime.block_on(listed.status());
    assert_eq!(all.len(), 5);

    for (removed, left) in [(1, vec![2, 3, 4, 5]), (4, vec![2, 3, 5])] {
        let (server, status) = &all[removed - 1];
        let through_it = ClientConfig { servers: vec![server.address.clone()], ..config.clone() };
        let connect = || runtime.block_on(Client::connect(&through_it)).unwrap();
        let connected_before = connect();
        shell.ok(&format!("admin remove {removed} {CLUSTER}"));
        for client in [connect(), connected_before] {
            let members = runtime.block_on(client.status()).into_iter().map(|(it, _)| it.id);
            assert_eq!(members.collect::<Vec<_>>(), left);
        }

        let ids = || connect().servers().iter().map(|server| server.id).collect::<Vec<_>>();
        eventually("it describes the cluster as it is", || ids() == left);
        let metrics = http_get(&status.as_ref().unwrap().monitor, "/metrics");
        assert!(metrics.contains("role=\"non-member\""), "{metrics}");
    }
}

#[test]
fn a_new_client_that_reaches_a_later_voter_does_not_believe_an_earlier_one() {
    assert_a_new_client_finds_the_later_voter(false);
}

#[test]
fn nor_does_it_if_the_earlier_voter_knows_that_address() {
    assert_a_new_client_finds_the_later_voter(true);
}

/// If the address `is_reused`, it was a follower's.
fn assert_a_new_client_finds_the_later_voter(is_reused: bool) {
    let shell = Shell::with_cluster(&format!("--voters 1 --followers {}", u8::from(is_reused)));
    shell.ok("cluster down --dir c");
    shell.sh("", "cp -a c/node-1 earlier");
    shell.ok("cluster up --dir c");
    shell.ok("cluster add --dir c --voter");
    let address = |at: usize| shell.status()["servers"][at]["address"].to_string();
    // At its old address the later voter would call it, and it would stop.
    let ([elsewhere], [first, later]) =
        (crate::support::free_addresses(), [0, 1 + usize::from(is_reused)].map(address));
    let (elsewhere, reused) = (format!("{elsewhere:?}"), is_reused.then(|| address(1)));
    let listing = |file: &str, servers: &str| shell.read(file).replace(&first, servers);
    shell.write("earlier/server.toml", listing("earlier/server.toml", &elsewhere));
    shell.write("c/first.toml", listing("c/client.toml", &elsewhere));
    shell.write("c/both.toml", listing("c/client.toml", &format!("{elsewhere}, {later}")));
    shell.ok(&format!("admin remove 1 {CLUSTER}"));
    shell.kill("c/node-1/pid");
    shell.commit_blocks("--cluster c/both.toml", 1..=1);

    if let Some(reused) = reused {
        shell.kill("c/node-2/pid");
        let config = listing("c/client.toml", &format!("{elsewhere}, {reused}"));
        shell.write("c/both.toml", format!("{config}\n[via]\n{reused} = {later}\n"));
    }
    let _earlier = [shell.serve("earlier")];
    eventually("it leads", || shell.output("tip --cluster c/first.toml", b"").status.success());
    for _ in 0..20 {
        assert_eq!(
            shell.json("tip --cluster c/both.toml --json")["block"],
            1,
            "the earlier voter's tip"
        );
    }
}
