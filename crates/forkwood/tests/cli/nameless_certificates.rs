//! A server's certificate must name its cluster, unless a member had it before the upgrade.

use crate::old_data::{WITH_EXTENTS, move_to_addresses, ready_servers, unpack_file};
use crate::retired_keys::tip_as;
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use crate::survivors::{refound, voters};
use forkwood_client::ClientConfig;
use forkwood_cluster::Authority;
use forkwood_server::{ServerConfig, cluster_uri, credentials::Access};
use std::process::Child;

/// Writes a server's certificate and a new key to `files`, with the authority in `dir`.
fn issue(shell: &Shell, dir: &str, name: &str, files: &str, cluster: Option<&str>) {
    let names = Vec::from_iter(cluster.map(cluster_uri).into_iter().chain(["127.0.0.1".into()]));
    let authority = Authority::open(&shell.path(dir).join("authority")).unwrap();
    authority.issue(&shell.path("issued"), name, Access::Peer, &names, 1).unwrap();
    shell.sh(".", &format!("for it in pem key; do mv issued/{name}.$it {files}.$it; done"));
    shell.sh(".", "rm -r issued");
}

fn cluster_of(shell: &Shell, server: &str) -> String {
    ServerConfig::load(shell.path(server).join("server.toml")).unwrap().cluster
}

fn admits(shell: &Shell, dir: &str, files: &str) -> bool {
    shell.output(tip_as(shell, dir, files), b"").status.success()
}

fn kill(server: &mut Child) {
    server.kill().and_then(|()| server.wait()).unwrap();
}

/// Three voters and a follower of release 0.4.0 in `c`. Their certificates name no cluster, and
/// their names are `prefix-ID`, which that release did not log.
fn released_cluster(prefix: &str) -> Shell {
    let (shell, addresses) =
        (unpack_file(WITH_EXTENTS, "data.tar.xz", &["whole"]), free_addresses::<4>());
    shell.sh(".", "mv whole c");
    let dirs = [1, 2, 3, 4].map(|id| format!("c/node-{id}"));
    move_to_addresses(&shell, &dirs, &addresses);
    let cluster = cluster_of(&shell, &dirs[0]);
    let authority = Authority::create(&shell.path("c/authority"), &cluster).unwrap();
    let tls = Some(authority.issue(&shell.path("c"), "admin", Access::Admin, &[], 1).unwrap());
    let client = ClientConfig { servers: addresses.into(), tls, ..<_>::default() };
    shell.write("c/client.toml", client.to_toml().unwrap());
    for (dir, id) in dirs.iter().zip(1..) {
        issue(&shell, "c", &format!("{prefix}-{id}"), &format!("{dir}/own"), None);
        let (file, tls) = (format!("{dir}/server.toml"), "cert = 'own.pem'\nkey = 'own.key'");
        shell.write(&file, format!("{}\n[tls]\nca = '../ca.pem'\n{tls}\n", shell.read(&file)));
    }
    shell
}

fn until_ready(shell: &Shell, count: usize) {
    eventually("they serve", || ready_servers(shell, "c/client.toml") == count);
}

#[test]
fn an_upgraded_cluster_admits_nameless_certificates_only_with_its_members_keys() {
    let shell = released_cluster("db");
    let serve = |id| shell.serve(&format!("c/node-{id}"));
    let mut servers = Vec::from([1, 2, 3].map(serve));
    until_ready(&shell, 3);
    for (name, files) in [("db-9", "stranger"), ("db-1", "twin")] {
        issue(&shell, "c", name, files, None);
        eventually("another key is refused", || !admits(&shell, "c", files));
    }
    servers.push(serve(4));
    until_ready(&shell, 4);
    // It is ready once the server that it asks has met it, and the others wait for its pin.
    eventually("its key is admitted", || admits(&shell, "c", "c/node-4/own"));

    servers.iter_mut().for_each(kill);
    let mut servers = [1, 2, 3, 4].map(serve);
    until_ready(&shell, 4);
    kill(&mut servers[0]);
    shell.commit_blocks(CLUSTER, 9001..=9001);
    shell.ok(tip_as(&shell, "c", "c/node-1/own"));
    for files in ["stranger", "twin"] {
        shell.fails(tip_as(&shell, "c", files), &["revoked"]);
    }
    shell.sh(".", "for it in pem key; do cp twin.$it c/node-1/own.$it; done");
    shell.fails("serve --config c/node-1/server.toml", &["URI:forkwood-cluster", "issue renewal"]);
    shell.ok("issue renewal c/node-1/own.pem --dir c");
    let _renewed = [serve(1)];
    until_ready(&shell, 4);
}

/// Every cluster calls its servers `node-ID`, so a shared authority gives that name many times.
#[test]
fn the_name_of_a_member_that_has_been_down_since_the_upgrade_admits_nobody() {
    let shell = released_cluster("node");
    let serve = |id| shell.serve(&format!("c/node-{id}"));
    let _voters = [1, 2, 3].map(serve);
    until_ready(&shell, 3);
    issue(&shell, "c", "node-4", "twin", None);
    shell.fails(tip_as(&shell, "c", "twin"), &["revoked"]);
    let _late = [serve(4)];
    until_ready(&shell, 4);
    shell.fails(tip_as(&shell, "c", "twin"), &["revoked"]);
}

#[test]
fn an_empty_server_joins_nameless_peers_whether_its_certificate_names_the_cluster_or_not() {
    let shell = released_cluster("node");
    let serve = |id| shell.serve(&format!("c/node-{id}"));
    let mut servers = [1, 2, 3, 4].map(serve);
    until_ready(&shell, 4);
    for (id, cluster) in [(3, Some(cluster_of(&shell, "c/node-3"))), (2, None)] {
        kill(&mut servers[id - 1]);
        shell.sh(&format!("c/node-{id}"), "rm -r data");
        if let Some(cluster) = cluster {
            issue(&shell, "c", "node-3", "c/node-3/own", Some(&cluster));
        }
        servers[id - 1] = serve(id);
        until_ready(&shell, 4);
    }
}

#[test]
fn voters_of_which_only_one_names_the_cluster_meet_at_their_first_start_after_the_upgrade() {
    let shell = released_cluster("node");
    issue(&shell, "c", "node-3", "c/node-3/own", Some(&cluster_of(&shell, "c/node-3")));
    let _voters = [1, 2, 3].map(|id| shell.serve(&format!("c/node-{id}")));
    until_ready(&shell, 3);
}

#[test]
fn a_member_is_pinned_though_the_name_that_it_once_had_is_revoked() {
    let shell = released_cluster("db");
    for id in 1..=4 {
        let file = format!("c/node-{id}/server.toml");
        shell.write(&file, format!("revoked = ['node-4']\n{}", shell.read(&file)));
    }
    let serve = |id| shell.serve(&format!("c/node-{id}"));
    let _voters = [1, 2, 3].map(serve);
    until_ready(&shell, 3);
    issue(&shell, "c", "db-9", "stranger", None);
    eventually("the members are listed", || !admits(&shell, "c", "stranger"));
    let _late = [serve(4)];
    until_ready(&shell, 4);
}

#[test]
fn a_voter_that_was_added_again_reports_no_removal_before_it_has_happened() {
    let shell = Shell::with_cluster("");
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let third = config.servers[2].clone();
    shell.ok(&format!("admin remove 3 {CLUSTER}"));
    issue(&shell, "c", "other-3", "c/node-3/node-3", Some(&cluster_of(&shell, "c/node-3")));
    let add = format!("admin add-voter 3 {third} {CLUSTER}");
    eventually("it is added", || shell.output(&add, b"").status.success());
    until_ready(&shell, 3);
    let own = ClientConfig { prefer: Some(third), ..config };
    shell.write("c/own.toml", own.to_toml().unwrap());
    shell.ok("admin remove 3 --cluster c/own.toml");
    eventually("its key has ended", || !admits(&shell, "c", "c/node-3/node-3"));
}

#[test]
fn a_removal_ends_the_key_of_a_follower_that_no_leader_can_dial() {
    let (shell, [voter, follower, nowhere]) = (Shell::new(), free_addresses());
    shell.ok(&format!("init --dir c --voters {voter} --followers {follower}"));
    issue(&shell, "c", "db-2", "c/node-2/node-2", Some(&cluster_of(&shell, "c/node-2")));
    let file = "c/node-1/server.toml";
    shell.write(file, format!("{}\n[dial]\n2 = {nowhere:?}\n", shell.read(file)));
    let _servers = [1, 2].map(|id| {
        shell.ok(&format!("found --config c/node-{id}/server.toml"));
        shell.serve(&format!("c/node-{id}"))
    });
    eventually("its key works", || admits(&shell, "c", "c/node-2/node-2"));
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    shell
        .write("c/own.toml", ClientConfig { servers: vec![follower], ..config }.to_toml().unwrap());
    eventually("it serves", || shell.output("tip --cluster c/own.toml", b"").status.success());
    // It answers reads a moment before the log lists it.
    until_ready(&shell, 2);
    shell.ok(&format!("admin remove 2 --drop-history {CLUSTER}"));
    eventually("its key has ended", || !admits(&shell, "c", "c/node-2/node-2"));
}

#[test]
fn a_nameless_renewal_opens_a_new_cluster_to_nobody() {
    let shell = Shell::with_cluster("--voters 1");
    issue(&shell, "c", "node-9", "stranger", None);
    shell.fails(tip_as(&shell, "c", "stranger"), &["revoked"]);
    issue(&shell, "c", "node-1", "c/node-1/node-1", None);
    eventually("it warns", || shell.read("c/node-1/log").contains("URI:forkwood-cluster:///"));
    shell.ok(&format!("tip {CLUSTER}"));
    shell.fails(tip_as(&shell, "c", "stranger"), &["revoked"]);
}

#[test]
fn a_restored_cluster_refuses_old_servers_of_an_authority_that_its_backup_only_trusted() {
    let shell = Shell::new();
    shell.ok(&format!("init --dir c {}", voters::<1>()));
    let second = Authority::create(&shell.path("acme/authority"), "Acme").unwrap();
    second.issue(&shell.path("bob"), "bob", Access::Reader, &[], 1).unwrap();
    shell.sh(".", "cat bob/ca.pem >> c/node-1/ca.pem");
    shell.ok("found --config c/node-1/server.toml");
    let _old = [shell.serve("c/node-1")];
    until_ready(&shell, 1);
    shell.ok(&format!("backup {CLUSTER} --to saved"));
    issue(&shell, "acme", "node-1", "renewed", None);

    let _new = refound(&shell, "new", &voters::<1>(), "saved");
    shell.sh(".", "cat bob/ca.pem >> new/node-1/ca.pem");
    eventually("it trusts both", || admits(&shell, "new", "bob/bob"));
    shell.fails(tip_as(&shell, "new", "renewed"), &["revoked"]);
}

#[test]
fn no_cluster_is_founded_with_a_nameless_certificate() {
    let shell = Shell::new();
    shell.ok(&format!("init --dir c {}", voters::<1>()));
    issue(&shell, "c", "node-1", "c/node-1/node-1", None);
    shell.fails("found --config c/node-1/server.toml", &["URI:forkwood-cluster", "issue renewal"]);
    shell.ok("issue renewal c/node-1/node-1.pem --dir c --offline");
    shell.ok("found --config c/node-1/server.toml");
}

#[test]
fn a_renewal_gives_the_name_to_no_client_and_to_no_server_of_an_earlier_cluster() {
    let shell = Shell::new();
    shell.ok(&format!("init --dir c {}", voters::<1>()));
    shell.ok(&format!("init --dir new --keep-authority c {}", voters::<1>()));
    issue(&shell, "c", "db-1", "old", None);
    shell.fails("issue renewal old.pem --dir new", &["earlier cluster"]);
    shell.fails("issue renewal c/admin.pem --dir new --for-cluster x", &["only a server's"]);
}

#[test]
fn a_server_that_is_issued_after_a_second_restore_of_old_data_joins() {
    let shell = unpack_file(WITH_EXTENTS, "data.tar.xz", &["backup"]);
    let _first = refound(&shell, "first", &voters::<1>(), "backup");
    shell.ok("backup --cluster first/client.toml --to saved");
    shell.ok(&format!("init --dir c {}", voters::<1>()));
    Authority::create(&shell.path("acme/authority"), "Acme").unwrap();
    issue(&shell, "acme", "node-1", "c/node-1/node-1", Some(&cluster_of(&shell, "c/node-1")));
    shell.sh("c", "cat ../acme/authority/ca.pem | tee -a ca.pem >> node-1/ca.pem");
    shell.ok("restore --from saved --config c/node-1/server.toml");
    shell.ok("found --config c/node-1/server.toml");
    let _voter = [shell.serve("c/node-1")];
    until_ready(&shell, 1);
    shell.ok(&format!("issue server {} --dir c", free_addresses::<1>()[0]));
    let _follower = [shell.serve("c/node-2")];
    until_ready(&shell, 2);
}
