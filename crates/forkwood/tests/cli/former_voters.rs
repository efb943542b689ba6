//! Voters that are founded again, or restored as whole machines, give no block number twice.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_client::{Client, ClientConfig};
use forkwood_cluster::local::copy_tree;
use forkwood_server::ServerConfig;
use forkwood_trees::Code;
use std::fs;
use tokio::runtime::Runtime;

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
    let runtime = Runtime::new().unwrap();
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

#[test]
fn a_new_client_leaves_an_earlier_voter_once_a_later_one_that_was_silent_answers() {
    let (shell, [elsewhere]) = (Shell::with_cluster("--voters 1"), free_addresses());
    shell.ok("cluster down --dir c");
    copy_tree(&shell.path("c/node-1"), &shell.path("earlier")).unwrap();
    shell.ok("cluster up --dir c");
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    shell.ok("cluster add --dir c --voter --replace 1");
    shell.commit_blocks(CLUSTER, 1..=3);
    let later = ServerConfig::load(shell.path("c/node-2/server.toml")).unwrap();
    // At its old address the later voter could call it, and it would stop.
    let moved = shell.read("earlier/server.toml").replace(&config.servers[0], &elsewhere);
    let lines = Vec::from_iter(moved.lines().filter(|line| !line.starts_with("monitor")));
    shell.write("earlier/server.toml", lines.join("\n"));
    let _earlier = [shell.serve("earlier")];
    let servers = vec![elsewhere, later.member().unwrap().address.clone()];
    let (config, runtime) = (ClientConfig { servers, ..config }, Runtime::new().unwrap());
    let tip = |client: &Client| runtime.block_on(client.tip()).map(|tip| tip.number.0);

    shell.sh(".", "kill -STOP $(cat c/node-2/pid)");
    let mut client = None;
    eventually("the earlier voter serves", || {
        client = runtime.block_on(Client::connect(&config)).ok();
        client.as_ref().is_some_and(|client| tip(client) == Ok(0))
    });
    shell.sh(".", "kill -CONT $(cat c/node-2/pid)");
    eventually("it has the true tip", || tip(client.as_ref().unwrap()) == Ok(3));
}
