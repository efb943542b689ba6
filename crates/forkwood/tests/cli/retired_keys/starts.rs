//! Whom a server serves between its start and the moment when it has the revocations.

use super::{holder_admits, tip_as};
use crate::old_data::ready_servers;
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_client::{Client, ClientConfig};
use forkwood_server::ServerConfig;
use forkwood_trees::{BlockNumber, LeafIndex, Read, TreeId};
use std::process::Child;

/// Has `c/client.toml` name only this server.
fn use_only(shell: &Shell, id: u64) -> ClientConfig {
    let server = ServerConfig::load(shell.path(format!("c/node-{id}/server.toml"))).unwrap();
    let servers = vec![server.member().unwrap().address.clone()];
    let config =
        ClientConfig { servers, ..ClientConfig::load(shell.path("c/client.toml")).unwrap() };
    shell.write("c/client.toml", config.to_toml().unwrap());
    config
}

fn signal(shell: &Shell, name: &str, id: u64) {
    shell.sh(".", &format!("kill -{name} $(cat c/node-{id}/pid)"));
}

fn kill(shell: &Shell, ids: &[u64]) {
    ids.iter().for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
}

fn end(shell: &Shell, name: &str, mut server: Child) {
    shell.sh(".", &format!("kill -{name} {}", server.id()));
    server.wait().unwrap();
}

/// Starts the next server as a voter, and returns its address.
fn new_voter(shell: &Shell, id: u64) -> (Child, String) {
    let [address] = free_addresses();
    shell.ok(&format!("issue server {address} --voter --dir c"));
    (shell.serve(&format!("c/node-{id}")), address)
}

#[test]
fn a_holder_whose_voters_were_all_replaced_serves_a_voter_that_needs_leaves_to_catch_up() {
    let shell = Shell::with_cluster("--voters 1 --holders 1 --copies 1 --leaves 20000");
    let (voter, address) = new_voter(&shell, 3);
    shell.ok(&format!("admin replace-voter 1 3 {address} {CLUSTER}"));
    kill(&shell, &[1]);
    use_only(&shell, 3);
    end(&shell, "TERM", voter);
    shell.sh("c/node-3", "mkdir old && cp -a data/chain data/layers old");
    let voter = shell.serve("c/node-3");
    let height = || shell.output(&format!("tip {CLUSTER} --json"), b"");
    eventually("it serves", || height().status.success());
    shell.commit_blocks(CLUSTER, 1..=3);
    end(&shell, "KILL", voter);
    kill(&shell, &[2]);

    // As after a power cut, the blocks are only in the log.
    shell.sh("c/node-3", "rm -r data/chain data/layers && mv old/* data");
    let _servers = [shell.serve("c/node-3"), shell.serve("c/node-2")];
    eventually("the cluster is back", || height().status.success());
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["height"], 3);
}

#[test]
fn a_follower_that_starts_proves_the_extents_that_its_voter_needs_to_catch_up() {
    let shell = Shell::with_cluster("--voters 1 --parts 2 --leaves 20000 --extent-level 12");
    let height = || shell.output(&format!("tip {CLUSTER} --json"), b"");
    kill(&shell, &[1]);
    shell.sh("c/node-1", "mkdir old && cp -a data/chain data/layers old");
    let voter = shell.serve("c/node-1");
    eventually("it serves", || height().status.success());
    shell.commit_blocks(CLUSTER, 1..=3);
    // The follower has then made the blocks durable, and can prove its extents by itself.
    std::thread::sleep(std::time::Duration::from_secs(2));
    end(&shell, "KILL", voter);
    kill(&shell, &[2]);

    shell.sh("c/node-1", "rm -r data/chain data/layers && mv old/* data");
    shell.sh("c/node-2", "rm data/extents/crowns");
    let _servers = [shell.serve("c/node-1"), shell.serve("c/node-2")];
    eventually("the cluster is back", || height().status.success());
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["height"], 3);
}

/// Voter 1 is replaced in its sleep and while holder 4 is down. Only an emptied voter is with it then.
#[test]
fn an_emptied_voter_does_not_make_a_holder_serve_a_revoked_one() {
    let shell = Shell::with_cluster("--voters 3 --holders 1 --copies 1 --leaves 20000");
    shell.ok(&format!("admin hand-over 3 {CLUSTER}"));
    let (newcomer, address) = new_voter(&shell, 5);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config = ClientConfig { retry_ms: 0, ..use_only(&shell, 1) };
    let client = runtime.block_on(Client::connect(&config)).unwrap();
    let reads = |index| {
        let leaf = vec![Read::Leaf { tree: TreeId::NOTES, index: LeafIndex(index) }];
        runtime.block_on(client.on(1).read(BlockNumber(0), leaf))[0].is_ok()
    };
    eventually("voter 1 reads", || reads(0));

    use_only(&shell, 3);
    kill(&shell, &[4]);
    signal(&shell, "STOP", 1);
    shell.ok(&format!("admin replace-voter 1 5 {address} --drop-copies {CLUSTER}"));
    kill(&shell, &[2, 3]);
    end(&shell, "KILL", newcomer);
    shell.sh("c/node-2", "rm -r data");
    let _emptied = [shell.serve("c/node-2")];
    signal(&shell, "CONT", 1);
    let _holder = [shell.serve("c/node-4")];
    eventually("the holder listens", || holder_admits(&shell, 4, 2));
    for at in 1..=5 {
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(!reads(at * 1000), "the holder serves a revoked voter");
    }
}

#[test]
fn a_voter_that_was_down_gives_no_copy_to_a_server_that_was_revoked_meanwhile() {
    let shell = Shell::with_cluster("--voters 3 --followers 1");
    shell.ok(&format!("admin hand-over 1 {CLUSTER}"));
    use_only(&shell, 1);
    shell.commit_blocks(CLUSTER, 1..=2);
    kill(&shell, &[3, 4]);
    shell.ok(&format!("admin remove 4 {CLUSTER}"));
    kill(&shell, &[1, 2]);
    shell.sh("c/node-4", "rm -r data");
    let _servers = [shell.serve("c/node-3"), shell.serve("c/node-4")];
    let has_logged = |words| shell.read("c/node-4/log").contains(words);
    eventually("it has tried", || has_logged("who is revoked") || has_logged("copied the state"));
    assert!(!has_logged("copied the state"), "a revoked server was given the state");

    // A voter that is emptied meanwhile still gets its copy.
    shell.sh("c/node-2", "rm -r data");
    let _voters = [shell.serve("c/node-1"), shell.serve("c/node-2")];
    eventually("voter 2 has a copy", || shell.read("c/node-2/log").contains("copied the state"));
    shell.commit_blocks(CLUSTER, 3..=3);
    assert!(!has_logged("copied the state"), "a revoked server was given the state");
}

/// The forger is a copy of the voter's data, which leads alone under a removed follower's key.
#[test]
fn a_holder_that_starts_believes_no_revoked_key_that_calls_itself_the_leader() {
    let shell =
        Shell::with_cluster("--voters 1 --followers 1 --holders 1 --copies 1 --leaves 20000");
    let (voter, address) = new_voter(&shell, 4);
    shell.ok(&format!("admin replace-voter 1 4 {address} {CLUSTER}"));
    use_only(&shell, 4);
    shell.commit_blocks(CLUSTER, 1..=1);
    kill(&shell, &[1, 2, 3]);
    end(&shell, "TERM", voter);
    let stolen = use_only(&shell, 2);
    shell.sh("c", "cp -a node-4 forger && cp node-2/node-2.pem forger/node-4.pem");
    shell.sh("c", "cp node-2/node-2.key forger/node-4.key");
    let config = shell.read("c/forger/server.toml").replace(&address, &stolen.servers[0]);
    shell.write("c/forger/server.toml", config);
    let voter = shell.serve("c/node-4");
    use_only(&shell, 4);
    let is_up = || shell.output(&format!("tip {CLUSTER}"), b"").status.success();
    eventually("the voter is back", is_up);
    shell.ok(&format!("admin remove 2 --drop-copies {CLUSTER}"));
    end(&shell, "KILL", voter);

    let _servers = [shell.serve("c/forger"), shell.serve("c/node-3")];
    assert_is_doubted(&shell, 3, &stolen);
    let (_voter, sound) = ([shell.serve("c/node-4")], use_only(&shell, 4));
    eventually("the true voter is served", || reads_a_leaf(&sound));
}

/// The same forger, and a holder that has its leaves from its founding and has never run.
#[test]
fn nor_does_one_that_starts_for_the_first_time() {
    let (shell, [first, follower, holder, late]) = (Shell::new(), free_addresses());
    let holders = format!("--holders {holder},{late} --copies 2 --leaves 20000");
    shell.ok(&format!("init --dir c --voters {first} --followers {follower} {holders}"));
    (1..=4).for_each(|id| drop(shell.ok(&format!("found --config c/node-{id}/server.toml"))));
    let [voter, removed, holder] = [1, 2, 3].map(|id| shell.serve(&format!("c/node-{id}")));
    eventually("they serve", || ready_servers(&shell, "c/client.toml") == 3);
    shell.commit_blocks(CLUSTER, 1..=1);
    // The voter needs the holder to apply the block, and the follower's answer does not wait for that.
    eventually("the voter has the block", || {
        shell.json(&format!("status {CLUSTER} --json"))["servers"][0]["tip"] == 1
    });
    end(&shell, "KILL", removed);
    end(&shell, "KILL", holder);
    end(&shell, "TERM", voter);
    let stolen = use_only(&shell, 2);
    shell.sh("c", "cp -a node-1 forger && cp node-2/node-2.pem forger/node-1.pem");
    shell.sh("c", "cp node-2/node-2.key forger/node-1.key");
    shell.write(
        "c/forger/server.toml",
        shell.read("c/forger/server.toml").replace(&first, &follower),
    );
    let voter = shell.serve("c/node-1");
    use_only(&shell, 1);
    eventually("it is back", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
    shell.ok(&format!("admin remove 2 --drop-copies {CLUSTER}"));
    end(&shell, "KILL", voter);

    let _servers = [shell.serve("c/forger"), shell.serve("c/node-4")];
    assert_is_doubted(&shell, 4, &stolen);
    let (_voter, sound) = ([shell.serve("c/node-1")], use_only(&shell, 1));
    eventually("the true voter is served", || reads_a_leaf(&sound));
}

fn reads_a_leaf(config: &ClientConfig) -> bool {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let config = ClientConfig { retry_ms: 0, ..config.clone() };
        let Ok(client) = Client::connect(&config).await else { return false };
        let leaf = vec![Read::Leaf { tree: TreeId::NOTES, index: LeafIndex(1000) }];
        client.read(BlockNumber(0), leaf).await[0].is_ok()
    })
}

fn assert_is_doubted(shell: &Shell, holder: u64, forger: &ClientConfig) {
    let is_doubted =
        || shell.read(&format!("c/node-{holder}/log")).contains("calls itself a voter");
    eventually("the forger has called", || is_doubted() || reads_a_leaf(forger));
    for _ in 0..3 {
        assert!(!reads_a_leaf(forger), "the holder serves a revoked key");
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
}

/// Without a leader the holder saves the name, and cannot get it logged.
#[test]
fn a_holder_passes_on_no_name_that_only_its_disk_has() {
    let shell = Shell::with_cluster("--voters 3 --holders 1 --copies 1");
    for name in ["mistaken", "meant"] {
        shell.ok(&format!("issue client {name} --role reader --dir c --out {name}"));
    }
    let (file, config) = ("c/node-4/server.toml", shell.read("c/node-4/server.toml"));
    kill(&shell, &[1, 2, 3, 4]);
    let _lone = [shell.serve("c/node-1")];
    shell.write(file, format!("revoked = ['mistaken']\n{config}"));
    let holder = shell.serve("c/node-4");
    let mut search = std::process::Command::new("grep");
    search.args(["-rq", "mistaken"]).arg(shell.path("c/node-4/data"));
    eventually("the holder has saved it", || search.status().unwrap().success());
    end(&shell, "KILL", holder);

    shell.write(file, format!("revoked = ['meant']\n{config}"));
    let _servers = [2, 3, 4].map(|id| shell.serve(&format!("c/node-{id}")));
    eventually("the second is revoked", || {
        let said = shell.output(tip_as(&shell, "c", "meant/meant"), b"").stderr;
        String::from_utf8_lossy(&said).contains("is revoked")
    });
    shell.ok(tip_as(&shell, "c", "mistaken/mistaken"));
}

#[test]
fn a_name_in_a_holders_config_is_revoked_everywhere() {
    let shell = Shell::with_cluster("--voters 1 --holders 1 --copies 1");
    let admits = |name: &str| {
        shell.output(tip_as(&shell, "c", &format!("{name}/{name}")), b"").status.success()
    };
    for name in ["listed", "added", "spared"] {
        shell.ok(&format!("issue client {name} --role reader --dir c --out {name}"));
        assert!(admits(name));
    }
    let (file, config) = ("c/node-2/server.toml", shell.read("c/node-2/server.toml"));
    kill(&shell, &[2]);
    shell.write(file, format!("revoked = ['listed']\n{config}"));
    let _holder = [shell.serve("c/node-2")];
    eventually("the voter refuses the first", || !admits("listed"));
    shell.write(file, format!("revoked = ['added']\n{config}"));
    eventually("and the second", || !admits("added"));
    assert!(admits("spared"));
}

#[test]
fn servers_that_were_down_while_their_voters_were_replaced_say_so_and_take_one_from_their_config() {
    let shell =
        Shell::with_cluster("--voters 1 --followers 1 --holders 2 --copies 2 --leaves 20000");
    kill(&shell, &[2, 3]);
    let (voter, address) = new_voter(&shell, 5);
    let _voter = [voter];
    shell.ok(&format!("admin replace-voter 1 5 {address} {CLUSTER}"));
    kill(&shell, &[1]);
    use_only(&shell, 5);
    let is_ready = |id: u64| {
        let rows = shell.status()["servers"].as_array().cloned().unwrap_or_default();
        rows.iter().any(|row| row["id"] == id && row["ready"] == true)
    };
    let mut servers = Vec::new();
    for id in [2, 3] {
        let dir = format!("c/node-{id}");
        let server = shell.serve(&dir);
        let cure = format!("Server 5 at {address} calls itself a voter");
        eventually("it names the cure", || shell.read(&format!("{dir}/log")).contains(&cure));
        assert!(!is_ready(id));
        end(&shell, "KILL", server);
        let config = format!("{dir}/server.toml");
        let member = format!("\n[[members]]\nid = 5\naddress = \"{address}\"\n");
        shell.write(&config, shell.read(&config) + &member);
        servers.push(shell.serve(&dir));
        eventually("it has rejoined", || is_ready(id));
    }
}
