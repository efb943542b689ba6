//! No two servers share an id.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};

#[test]
fn an_id_is_not_issued_again_when_its_directory_has_moved_to_its_host() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters a");
    assert!(shell.ok("issue server b --dir c").contains("node-2"));
    std::fs::rename(shell.path("c/node-2"), shell.path("moved")).unwrap();
    assert!(shell.ok("issue server d --dir c").contains("node-3"));
}

#[test]
fn a_follower_takes_a_listed_id_only_from_a_server_that_is_gone() {
    let shell = Shell::with_cluster("--voters 1");
    let [first, second] = free_addresses();
    let listed = || shell.json(&format!("status {CLUSTER} --json"))["servers"][1].clone();
    let serves_at = |address: &str| listed()["address"] == address && listed()["ready"] == true;
    // As two operators would, each with a copy of the cluster's directory.
    for (address, host) in [(&first, "one"), (&second, "other")] {
        shell.write("c/authority/last-id", "1");
        shell.ok(&format!("issue server {address} --dir c"));
        std::fs::rename(shell.path("c/node-2"), shell.path(host)).unwrap();
    }
    let mut one = shell.serve("one");
    eventually("the first serves", || serves_at(&first));

    let mut other = shell.serve("other");
    eventually("the second exits", || other.try_wait().unwrap().is_some());
    assert!(shell.read("other/log").contains(&format!("the server at {first} has id 2 too")));
    assert!(serves_at(&first));

    assert!(one.wait().unwrap().success());
    let mut moved = shell.serve("other");
    eventually("the second serves", || serves_at(&second));
    assert!(moved.wait().unwrap().success());
}

#[test]
fn a_follower_takes_no_holders_id() {
    let shell = Shell::with_cluster("--voters 1 --holders 1 --copies 1");
    shell.sh(
        ".",
        "mkdir -p copy/node-1; cp -r c/authority copy; cp c/node-1/server.toml copy/node-1",
    );
    shell.write("copy/authority/last-id", "1");
    shell.ok(&format!("issue server {} --dir copy", free_addresses::<1>()[0]));
    let mut follower = shell.serve("copy/node-2");
    eventually("it exits", || follower.try_wait().unwrap().is_some());
    assert!(shell.read("copy/node-2/log").contains("has id 2 too"));
}
