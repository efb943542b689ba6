//! Voters that are founded again, or restored as whole machines, give no block number twice.

use crate::support::{CLUSTER, Shell, eventually};
use forkwood_client::{Client, ClientConfig};
use forkwood_cluster::local::copy_tree;
use forkwood_trees::Code;
use std::fs;

#[test]
fn voters_whose_volumes_are_not_mounted_are_not_founded_again() {
    let shell = Shell::with_cluster("");
    shell.commit_blocks(CLUSTER, 1..=1);
    eventually("all have run", || {
        (1..=3).all(|id| shell.voters_file(&format!("c/node-{id}")).exists())
    });
    shell.ok("cluster down --dir c");
    for id in 1..=3 {
        fs::remove_dir_all(shell.path(format!("c/node-{id}/data"))).unwrap();
        shell.fails(&format!("found --config c/node-{id}/server.toml"), &["has run", ".voters"]);
    }
}

#[test]
fn one_voter_grows_to_three_and_its_restored_machine_refuses_only_clients_that_know_of_that() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    copy_tree(&shell.path("c/node-1"), &shell.path("earlier")).unwrap();
    shell.ok("cluster up --dir c");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let first_config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let connect = || runtime.block_on(Client::connect(&first_config));
    let tip = |client: &Client| runtime.block_on(client.tip()).map(|tip| tip.number.0);
    let knowing = connect().unwrap();

    shell.ok("cluster add --dir c --voter");
    shell.fails("cluster add --dir c --voter", &["second chain", "admin replace-voter 1 3"]);
    runtime.block_on(knowing.refresh_servers()).unwrap();
    shell.ok("cluster add --dir c --voter --replace 1");
    shell.ok("cluster add --dir c --voter");
    shell.commit_blocks(CLUSTER, 1..=2);
    let servers = runtime.block_on(knowing.refresh_servers()).unwrap();
    assert_eq!(Vec::from_iter(servers.iter().map(|server| server.id)), [2, 4, 5]);
    shell.ok("cluster down --dir c");

    let mut restored = shell.serve("earlier");
    let serves_others = || connect().and_then(|client| tip(&client)) == Ok(0);
    eventually("it serves a client that knows nothing later", || {
        let tip = connect().and_then(|client| tip(&client));
        println!("{tip:?}, and its log ends: {:?}", shell.read("earlier/log").lines().last());
        tip == Ok(0)
    });
    let listed = runtime.block_on(knowing.refresh_servers());
    assert_eq!(tip(&knowing).unwrap_err().code, Code::Unavailable);
    assert_eq!(listed.unwrap_err().code, Code::Unavailable);
    assert!(serves_others() && restored.wait().unwrap().success());
    shell.ok("cluster up --dir c");
    assert_eq!(tip(&knowing), Ok(2));
}
