//! One config for all servers of a kind, which may be read-only.

use crate::support::{CLUSTER, Shell, eventually, free_addresses, give_up_roots_access};
use forkwood_server::ServerConfig;
use serde_json::{Value, json};
use std::process::Child;

/// Makes a machine whose `etc/` is read-only, with nothing of its own but its certificate.
fn install(shell: &Shell, id: u64, shared: &str) -> String {
    let steps = format!(
        "mkdir -p host-{id}/etc host-{id}/voters && cp c/node-{id}/* host-{id}/etc && \
         cp c/{shared} host-{id}/etc/server.toml && chmod a-w host-{id}/etc"
    );
    shell.sh(".", &steps);
    format!("host-{id}/etc/server.toml")
}

fn serve(shell: &Shell, config: &str) -> Child {
    let mut command = shell.command(&format!("serve --config {config} --stop-with-stdin"));
    command.stderr(std::process::Stdio::inherit()).spawn().unwrap()
}

fn ready_servers(shell: &Shell) -> Vec<Value> {
    let status = shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
    let status: Value = serde_json::from_slice(&status).unwrap_or_default();
    let servers = status["servers"].as_array().into_iter().flatten();
    servers.filter(|it| it["ready"] == true).cloned().collect()
}

#[test]
fn a_cluster_is_founded_and_grown_with_two_read_only_configs() {
    give_up_roots_access();
    let shell = Shell::new();
    let [a, b, c, d, e] = free_addresses();
    shell.ok(&format!(
        "init --dir c --voters {a} --holders {b} --copies 1 --data-dir ../data \
         --voters-file ../voters/file"
    ));
    let mut servers = Vec::new();
    for (id, shared) in [(1, "fork-server.toml"), (2, "holder.toml")] {
        let config = install(&shell, id, shared);
        shell.ok(&format!("found --config {config}"));
        servers.push(serve(&shell, &config));
    }
    eventually("the founders serve", || ready_servers(&shell).len() == 2);
    shell.commit_blocks(CLUSTER, 1..=2);

    shell.ok(&format!("issue server {c} --holder --zone zürich/2 --new-zone --dir c"));
    shell.ok("issue renewal c/node-3/node-3.pem --dir c");
    shell.ok(&format!("issue server {d} --dir c"));
    shell.ok(&format!("issue server {e} --voter --dir c"));
    for (id, shared) in [(3, "holder.toml"), (4, "fork-server.toml"), (5, "fork-server.toml")] {
        servers.push(serve(&shell, &install(&shell, id, shared)));
    }
    shell.ok(&format!("admin add-voter 5 {e} {CLUSTER}"));
    eventually("all serve", || ready_servers(&shell).len() == 5);
    let place = |it: &Value| json!([it["id"], it["address"], it["voter"], it["zone"]]);
    let expected = json!([
        [1, a, true, null],
        [2, b, false, "1"],
        [3, c, false, "zürich/2"],
        [4, d, false, null],
        [5, e, true, null]
    ]);
    assert_eq!(Value::from_iter(ready_servers(&shell).iter().map(place)), expected);
    eventually("both voters record", || {
        [1, 5].iter().all(|id| shell.path(format!("host-{id}/voters/file")).exists())
    });
    servers.iter_mut().for_each(|server| assert!(server.wait().unwrap().success()));
    shell.sh(".", "chmod u+w host-*/etc");
}

#[test]
fn a_shared_config_comes_to_the_same_as_each_servers_own() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters a,b,c --followers d,e,f --parts 2 --open-monitor");
    shell.ok("issue server g --archive --dir c");
    shell.ok("issue server h --holder --zone 9 --new-zone --dir c");
    for id in 1..=8 {
        let load = || ServerConfig::load(shell.path(format!("c/node-{id}/server.toml"))).unwrap();
        let own = load().to_toml().unwrap();
        let shared = if id == 8 { "holder" } else { "fork-server" };
        shell.sh("c", &format!("cp {shared}.toml node-{id}/server.toml"));
        assert_eq!(load().to_toml().unwrap().replace("/./", "/"), own);
        assert!(own.contains("monitor = \"0.0.0.0:7480\""));
    }
}

#[test]
fn a_shared_config_without_its_one_certificate_is_refused() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters a,b");
    let (serve, shared) = ("serve --config c/fork-server.toml", shell.read("c/fork-server.toml"));
    shell.fails(serve, &["`tls_dir` must have exactly one node-ID.pem"]);
    shell.sh("c", "cp node-1/node-1.* node-2/node-2.* .");
    shell.fails(serve, &[r#"["node-1", "node-2"]"#]);
    shell.sh("c", "rm node-2.* && cp admin.pem node-1.pem");
    shell.fails(serve, &["the config has no `id`", "forkwood://HOST:PORT/ROLE"]);
    shell.write("c/fork-server.toml", format!("id = 0\n{shared}"));
    shell.fails(serve, &["line 1: `id` must be above 0"]);
    shell.write("c/fork-server.toml", shared.replace("tls_dir", "#"));
    shell.fails(serve, &["`id` is missing"]);
}

/// A lone voter that has lost its file never serves again, so each start shows that it has not.
#[test]
fn a_voters_file_follows_its_setting_and_no_copy_that_it_left_behind_stands_in_for_it() {
    give_up_roots_access();
    let shell = Shell::new();
    let [address] = free_addresses();
    shell.ok(&format!("init --dir c --voters {address} --data-dir ../data"));
    let config = "c/node-1/server.toml";
    let (written, beside) = (shell.read(config), shell.voters_file("c/node-1"));
    let place = |file: &str| shell.write(config, format!("voters_file = {file:?}\n{written}"));
    let serves_once = || {
        let mut server = serve(&shell, config);
        eventually("it serves", || ready_servers(&shell).len() == 1);
        assert!(server.wait().unwrap().success());
    };
    shell.ok(&format!("found --config {config}"));
    serves_once();

    // As an earlier release leaves it.
    shell.write("c/data/raft/recorded", "");
    shell.sh(".", "mkdir one two && chmod a-w c/node-1");
    shell.fails(&format!("serve --config {config}"), &["Set `voters_file`"]);
    for bad in ["../../one", "../../none/file"] {
        place(bad);
        shell.fails(&format!("serve --config {config}"), &["Set `voters_file`"]);
    }
    place("../../one/file");
    serves_once();
    place("../../two/file");
    serves_once();
    assert!(beside.exists() && !shell.path("one/file").exists());
    shell.sh(".", "mv two/file one/by-hand");
    place("../../one/by-hand");
    serves_once();

    shell.sh(".", "rm one/by-hand && chmod u+w c/node-1");
    let mut server = shell.serve("c/node-1");
    eventually("it says so", || shell.read("c/node-1/log").contains("the voters file is lost"));
    assert!(server.wait().unwrap().success());
    shell.sh(".", "rm -r c/data");
    shell.fails(&format!("found --config {config}"), &["has run in the cluster"]);
}

#[test]
fn every_kind_of_server_of_this_release_needs_no_upgrade() {
    let shell = Shell::with_cluster("--voters 1 --holders 1 --copies 1");
    shell.ok("cluster down --dir c");
    for id in 1..=2 {
        let said = shell.ok(&format!("upgrade --config c/node-{id}/server.toml"));
        assert!(said.contains("needs no upgrade"), "{said}");
    }
}
