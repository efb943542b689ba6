//! A key has no more rights than its owner's place in this cluster gives it.

mod starts;

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use crate::survivors::{kill_after, refound, voters};
use forkwood_client::{Client, ClientConfig, TlsFiles};
use forkwood_trees::{BlockNumber, LeafIndex, Read, TreeId};

/// A command that asks the cluster in `dir` for its tip, with the certificate `identity`.
pub fn tip_as(shell: &Shell, dir: &str, identity: &str) -> &'static str {
    let config = ClientConfig::load(shell.path(dir).join("client.toml")).unwrap();
    let [cert, key] = ["pem", "key"].map(|ending| format!("{identity}.{ending}").into());
    let tls = Some(TlsFiles { ca: format!("{dir}/ca.pem").into(), cert, key });
    shell.write("as.toml", ClientConfig { tls, ..config }.to_toml().unwrap());
    "tip --cluster as.toml"
}

#[test]
fn a_removal_revokes_a_server_of_any_kind_dead_or_alive() {
    let shell = Shell::with_cluster("--voters 1 --holders 2 --copies 1");
    for kind in ["", "", "--voter"] {
        shell.ok(&format!("cluster add --dir c {kind}"));
    }
    shell.kill("c/node-5/pid");
    for id in 3..=6 {
        let tip = tip_as(&shell, "c", &format!("c/node-{id}/node-{id}"));
        shell.ok(tip);
        shell.ok(&format!("admin remove {id} {CLUSTER}"));
        shell.fails(tip, &["revoked"]);
    }
    shell.ok("cluster down --dir c");
    assert!(shell.ok("cluster up --dir c").contains("2 server(s) are up"));
    shell.commit_blocks(CLUSTER, 1..=1);
}

#[test]
fn two_clusters_that_keep_one_authority_refuse_each_others_servers() {
    let shell = Shell::with_cluster("--voters 1");
    kill_after(&shell, 1, 0);
    let keeping = || format!("{} --keep-authority c", voters::<1>());
    let _servers = ["drill", "new"].map(|dir| refound(&shell, dir, &keeping(), "c/node-1/data"));
    shell.ok(tip_as(&shell, "new", "new/node-2/node-2"));
    shell.fails(tip_as(&shell, "new", "drill/node-2/node-2"), &["revoked"]);

    let _old = [shell.serve("c/node-1")];
    eventually("it serves", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
    shell.fails(tip_as(&shell, "c", "new/node-2/node-2"), &["revoked"]);
}

#[test]
fn restored_revocations_bind_the_old_authority_and_no_later_one() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("issue client thief --role committer --dir c");
    shell.ok(&format!("admin revoke thief {CLUSTER}"));
    kill_after(&shell, 1, 0);
    let _second = refound(&shell, "new", &voters::<1>(), "c/node-1/data");
    shell.sh(".", "cat c/ca.pem >> new/node-1/ca.pem");
    let old_admin = tip_as(&shell, "new", "c/admin");
    eventually("it trusts both", || shell.output(old_admin, b"").status.success());
    shell.fails(tip_as(&shell, "new", "c/clients/thief/thief"), &["revoked"]);

    shell.ok("issue client thief --role reader --dir new");
    shell.ok("backup --cluster new/client.toml --to saved");
    let _third =
        refound(&shell, "third", &format!("{} --keep-authority new", voters::<1>()), "saved");
    for dir in ["new", "third"] {
        shell.ok(tip_as(&shell, dir, "new/clients/thief/thief"));
    }
}

#[test]
fn no_client_is_given_a_servers_name() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters a.example");
    for name in ["node-1", "Node-9"] {
        shell.fails(&format!("issue client {name} --role committer --dir c"), &["a server's"]);
    }
    shell.ok("issue client node-a --role committer --dir c");
}

#[test]
fn a_name_that_is_added_to_a_running_servers_config_is_revoked_everywhere() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok("issue client thief --role committer --dir c");
    let (file, tip) = ("c/node-2/server.toml", "tip --cluster c/clients/thief/client.toml");
    shell.ok(tip);
    shell.write(file, format!("revoked = [\"thief\"]\n{}", shell.read(file)));
    let on_the_voter = || shell.json(&format!("status {CLUSTER} --json"))["servers"][0].take();
    eventually("the voter has it", || on_the_voter()["revoked"][0] == "thief");
    shell.fails(tip, &["revoked"]);
}

#[test]
fn a_kept_authority_gives_the_new_admin_a_name_of_its_own() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("issue client second --role admin --dir c");
    for command in ["admin revoke admin", "backup --to saved"] {
        shell.ok(&format!("{command} --cluster c/clients/second/client.toml"));
    }
    shell.sh(".", "rm -f c/authority/revoked");
    let _new = refound(&shell, "new", &format!("{} --keep-authority c", voters::<1>()), "saved");
    shell.ok("tip --cluster new/client.toml");
    shell.fails(tip_as(&shell, "new", "c/admin"), &["revoked"]);
}

#[test]
fn a_restored_cluster_that_also_trusts_the_old_authority_refuses_its_servers() {
    let shell = Shell::with_cluster("--voters 1");
    kill_after(&shell, 1, 0);
    let _new = refound(&shell, "new", &voters::<1>(), "c/node-1/data");
    shell.sh(".", "cat c/ca.pem >> new/node-1/ca.pem");
    let admits = |who| shell.output(tip_as(&shell, "new", who), b"").status.success();
    eventually("it trusts both", || admits("c/admin"));
    assert!(!admits("c/node-1/node-1"), "an old server was admitted");
}

/// Has the servers in `dir` trust the authority of `other` too, and then take its certificates.
fn change_authority(shell: &Shell, dir: &str, other: &str, servers: u64) {
    shell
        .sh(dir, &format!("for ca in ca.pem node-*/ca.pem; do cat ../{other}/ca.pem >> $ca; done"));
    shell.ok(&format!("issue client probe --role reader --dir {other}"));
    let until_all_are_ready = |ca: &str| {
        let config = ClientConfig::load(shell.path(dir).join("client.toml")).unwrap();
        let [cert, key] =
            ["pem", "key"].map(|it| format!("{other}/clients/probe/probe.{it}").into());
        let tls = Some(TlsFiles { ca: format!("{ca}/ca.pem").into(), cert, key });
        shell.write("probe.toml", ClientConfig { tls, retry_ms: 0, ..config }.to_toml().unwrap());
        eventually("all are ready under the new authority", || {
            let status = shell.output("status --json --cluster probe.toml", b"").stdout;
            String::from_utf8_lossy(&status).matches("\"ready\":true").count() as u64 == servers
        });
    };
    until_all_are_ready(dir);
    let cluster = ClientConfig::load(shell.path(dir).join("client.toml")).unwrap().cluster.unwrap();
    for id in 1..=servers {
        let file = format!("{dir}/node-{id}/node-{id}.pem");
        shell.ok(&format!("issue renewal {file} --dir {other} --for-cluster {cluster}"));
    }
    until_all_are_ready(other);
}

#[test]
fn a_restored_cluster_changes_its_authority_though_it_has_names_that_the_old_one_revoked() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    for command in ["remove 2", "revoke bob"] {
        shell.ok(&format!("admin {command} {CLUSTER}"));
    }
    kill_after(&shell, 1, 0);
    let hosts = voters::<3>();
    let (servers, _) = refound(&shell, "new", &hosts, "c/node-1/data");
    shell.ok(&format!("init --dir other {hosts}"));
    change_authority(&shell, "new", "other", 3);
    for mut server in servers {
        server.kill().unwrap();
        server.wait().unwrap();
    }
    let _servers = [1, 2, 3].map(|id| shell.serve(&format!("new/node-{id}")));
    let tip = tip_as(&shell, "new", "new/node-2/node-2");
    eventually("it is admitted", || shell.output(tip, b"").status.success());
    shell.ok("issue client bob --role reader --dir other");
    shell.fails(tip_as(&shell, "new", "other/clients/bob/bob"), &["revoked"]);
}

#[test]
fn an_authority_that_the_old_cluster_had_changed_to_is_known_as_its_own() {
    let shell = Shell::new();
    let hosts = voters::<1>();
    for dir in ["c", "later"] {
        shell.ok(&format!("init --dir {dir} {hosts}"));
    }
    shell.ok("found --config c/node-1/server.toml");
    let mut old = shell.serve("c/node-1");
    shell.ok("issue client thief --role reader --dir later");
    change_authority(&shell, "c", "later", 1);
    old.kill().unwrap();
    old.wait().unwrap();
    let _old = [shell.serve("c/node-1")];
    eventually("it is ready", || {
        let status = shell.output(&format!("status --json {CLUSTER}"), b"").stdout;
        String::from_utf8_lossy(&status).contains("\"ready\":true")
    });
    shell.ok(&format!("admin revoke thief {CLUSTER}"));
    shell.ok(&format!("backup {CLUSTER} --to saved"));

    let _new = refound(&shell, "new", &voters::<1>(), "saved");
    shell.sh(".", "cat later/ca.pem >> new/node-1/ca.pem");
    let admin = tip_as(&shell, "new", "later/admin");
    eventually("it trusts both", || shell.output(admin, b"").status.success());
    for identity in ["later/clients/thief/thief", "c/node-1/node-1"] {
        shell.fails(tip_as(&shell, "new", identity), &["revoked"]);
    }
}

#[test]
fn a_successors_config_that_is_put_over_a_running_servers_revokes_nobody() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok(&format!("init --dir new --keep-authority c --voters {}", free_addresses::<1>()[0]));
    let file = "c/node-1/server.toml";
    let (own, staged) = (shell.read(file), shell.read("new/node-3/server.toml"));
    assert!(staged.contains("node-2"));
    shell.sh(".", "cp new/node-3/node-3.* c/node-1");
    shell.write(file, staged);
    // Nothing shows that a file was read and ignored.
    std::thread::sleep(std::time::Duration::from_secs(5));
    shell.write(file, format!("revoked = [\"thief\"]\n{own}"));
    let revoked =
        || shell.json(&format!("status {CLUSTER} --json"))["servers"][0]["revoked"].take();
    eventually("a name is revoked", || revoked()[0].is_string());
    assert_eq!(revoked(), serde_json::json!(["thief"]));
}

/// Revokes a client after the backup, as the admin of `config`, and restores that backup.
fn restore_after_a_late_revocation(config: &str, survives: bool) {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    for client in ["thief --role reader", "bob --role reader", "far --role admin --out far"] {
        shell.ok(&format!("issue client {client} --dir c"));
    }
    shell.ok(&format!("backup {CLUSTER} --to saved"));
    for name in ["node-3", "thief"] {
        shell.ok(&format!("admin revoke {name} --cluster {config}"));
    }
    eventually("the follower has it", || {
        shell.json(&format!("status {CLUSTER} --json"))["servers"][1]["revoked"][1] == "thief"
    });
    shell.kill("c/node-1/pid");
    if !survives {
        shell.kill("c/node-2/pid");
        // Their data and logs would be a trace.
        shell.sh("c", "rm -r node-*/data node-*/log");
        let has_trace = if config.starts_with("c/") { "" } else { "!" };
        shell.sh("c", &format!("{has_trace} grep -rq thief --exclude-dir clients ."));
    }
    let mut init = shell.command(&format!("init --dir new --keep-authority c {}", voters::<1>()));
    assert!(init.env_remove("FORKWOOD_OFFLINE").output().unwrap().status.success());
    shell.ok("restore --from saved --config new/node-3/server.toml");
    shell.ok("found --config new/node-3/server.toml");
    let _new = [shell.serve("new/node-3")];
    let admits = |who| shell.output(tip_as(&shell, "new", who), b"").status.success();
    eventually("it serves", || admits("c/clients/bob/bob") && admits("new/node-3/node-3"));
    assert!(!admits("c/clients/thief/thief"), "a revoked client was admitted");
}

#[test]
fn a_kept_authority_remembers_what_was_revoked_from_its_directory() {
    restore_after_a_late_revocation("c/client.toml", false);
}

#[test]
fn a_kept_authority_learns_the_revocations_of_an_old_server_that_still_runs() {
    restore_after_a_late_revocation("far/client.toml", true);
}

#[test]
#[should_panic(expected = "a revoked client was admitted")]
fn a_kept_authority_refuses_a_client_whose_revocation_has_left_no_trace() {
    restore_after_a_late_revocation("far/client.toml", false);
}

/// Whether the holder admits that server's key. It has no service for clients, but says so only to a peer.
fn holder_admits(shell: &Shell, holder: u64, id: u64) -> bool {
    let path = shell.path(format!("c/node-{holder}/server.toml"));
    let holder = forkwood_server::ServerConfig::load(path).unwrap();
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let servers = vec![holder.member().unwrap().address.clone()];
    shell
        .write("c/client.toml", ClientConfig { servers, retry_ms: 0, ..config }.to_toml().unwrap());
    let said = shell.output(tip_as(shell, "c", &format!("c/node-{id}/node-{id}")), b"").stderr;
    String::from_utf8_lossy(&said).contains("implemented")
}

/// Server 2 is removed in its sleep and while holder 3 is down, and wakes when no voter can tell either.
#[test]
fn a_holder_that_was_down_serves_no_server_that_was_revoked_meanwhile() {
    let shell = Shell::new();
    let [voter, follower, third] = free_addresses();
    let more = format!("--followers {follower} --holders {third} --copies 1 --leaves 20000");
    shell.ok(&format!("init --dir c --voters {voter} {more}"));
    let [mut voter, follower, mut holder] = shell.found_and_serve("c");
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client =
        runtime.block_on(Client::connect(&ClientConfig { retry_ms: 0, ..config })).unwrap();
    let reads = |server, index| {
        let leaf = vec![Read::Leaf { tree: TreeId::NOTES, index: LeafIndex(index) }];
        runtime.block_on(client.on(server).read(BlockNumber(0), leaf))[0].is_ok()
    };
    eventually("the follower reads", || {
        runtime.block_on(client.refresh_servers()).is_ok() && reads(2, 0)
    });

    holder.kill().and_then(|()| holder.wait()).unwrap();
    shell.sh(".", &format!("kill -STOP {}", follower.id()));
    shell.ok(&format!("admin remove 2 {CLUSTER}"));
    voter.kill().and_then(|()| voter.wait()).unwrap();
    shell.sh(".", &format!("kill -CONT {}", follower.id()));
    let _holder = [shell.serve("c/node-3")];
    eventually("the holder listens", || holder_admits(&shell, 3, 1));
    assert!(!(1..4).any(|at| reads(2, at * 1000)), "the holder serves a revoked server");

    let _voter = [shell.serve("c/node-1")];
    eventually("it serves the voter", || reads(1, 4000));
}

#[test]
fn a_holder_that_starts_serves_a_voter_that_needs_leaves_to_catch_up() {
    let shell = Shell::with_cluster("--voters 1 --holders 1 --copies 1 --leaves 20000");
    shell.ok("cluster down --dir c");
    shell.sh("c/node-1", "mkdir old && cp -a data/chain data/layers old");
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.ok("cluster down --dir c");
    // As after a power cut, the blocks are only in the log.
    shell.sh("c/node-1", "rm -r data/chain data/layers && mv old/* data");
    shell.ok("cluster up --dir c");
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["height"], 3);
}

#[test]
fn a_holder_that_was_down_learns_a_revocation_from_a_voter_that_has_no_leader() {
    let shell = Shell::with_cluster("--voters 3 --followers 1 --holders 1 --copies 1");
    shell.kill("c/node-5/pid");
    shell.ok(&format!("admin remove 4 {CLUSTER}"));
    kill_after(&shell, 1, 0);
    [2, 3].into_iter().for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
    let _servers = [shell.serve("c/node-1"), shell.serve("c/node-5")];
    eventually("it refuses only the revoked server", || {
        [1, 4, 1].map(|id| holder_admits(&shell, 5, id)) == [true, false, true]
    });
    eventually("it has saved that", || {
        let saved = std::fs::read(shell.path("c/node-5/data/extents/holder")).unwrap();
        saved.windows(6).any(|it| it == b"node-4")
    });
}

#[test]
fn a_server_keeps_its_certificate_in_place_of_one_that_its_peers_would_refuse() {
    let shell = Shell::with_cluster("--voters 1");
    kill_after(&shell, 1, 0);
    let hosts = format!("{} --followers {}", voters::<1>(), free_addresses::<1>()[0]);
    let (mut servers, _) = refound(&shell, "new", &hosts, "c/node-1/data");
    shell.sh(".", "for id in 1 2; do cat c/ca.pem >> new/node-$id/ca.pem; done");
    shell.sh(".", "for end in pem key; do cp c/node-1/node-1.$end new/node-2/node-2.$end; done");
    eventually("it warns", || shell.read("new/node-2/log").contains("URI:forkwood-cluster:///"));
    servers[0].kill().unwrap();
    servers[0].wait().unwrap();
    servers[0] = shell.serve("new/node-1");
    let cluster = "--cluster new/client.toml";
    eventually("it serves", || shell.output(&format!("tip {cluster}"), b"").status.success());
    shell.commit_blocks(cluster, 1..=1);
    eventually("the follower has the block", || {
        shell.json(&format!("status --json {cluster}"))["servers"][1]["tip"].as_u64() > Some(0)
    });
}

/// Neither was restored, so only the comparison of the seeds can refuse.
#[test]
fn a_config_that_names_no_cluster_is_refused_if_a_seed_is_of_another_or_has_revoked_it() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("issue client bob --role reader --dir c");
    shell.ok(&format!("init --dir other {}", voters::<1>()));
    shell.ok("found --config other/node-1/server.toml");
    shell.sh(".", "cat c/ca.pem >> other/node-1/ca.pem; cat other/ca.pem >> c/clients/bob/ca.pem");
    let running = [shell.serve("other/node-1")];
    let [bob, other] = ["c/clients/bob", "other"]
        .map(|dir| ClientConfig::load(shell.path(dir).join("client.toml")).unwrap());
    eventually("it serves", || {
        shell.output("tip --cluster other/client.toml", b"").status.success()
    });
    let servers = [bob.servers.clone(), other.servers].concat();
    let both = ClientConfig { cluster: None, servers, liveness_ms: 30_000, ..bob };
    shell.write("both.toml", both.to_toml().unwrap());
    shell.fails("tip --cluster both.toml", &["two clusters", "set `cluster`"]);
    shell.ok("admin revoke bob --cluster other/client.toml");
    // The refusal comes second, or it would end the command by itself.
    let id = running[0].id();
    shell.sh(".", &format!("kill -STOP {id}; (sleep 3; kill -CONT {id}) > /dev/null 2>&1 &"));
    shell.fails("tip --cluster both.toml", &["revoked"]);
}
