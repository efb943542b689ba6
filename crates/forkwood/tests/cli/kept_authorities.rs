//! A restored cluster that shares an authority with the lost one is mistaken for it by nobody.

use crate::old_data::{WITH_TIES, unpack_file};
use crate::retired_keys::tip_as;
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use crate::survivors::{refound, voters};
use forkwood_client::ClientConfig;
use forkwood_cluster::Authority;
use forkwood_server::credentials::Access;

#[test]
fn a_config_that_names_no_cluster_is_refused_wherever_it_could_mean_two() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("issue client bob --role reader --dir c");
    shell.ok(&format!("backup {CLUSTER} --to saved"));
    let (mut running, _) =
        refound(&shell, "new", &format!("{} --keep-authority c", voters::<1>()), "saved");
    shell.commit_blocks("--cluster new/client.toml", 1..=1);
    let [old, new] = ["c/clients/bob", "new"]
        .map(|dir| ClientConfig::load(shell.path(dir).join("client.toml")).unwrap());
    let both = [old.servers.clone(), new.servers.clone()].concat();
    for (file, cluster, servers) in [
        ("named.toml", new.cluster, both.clone()),
        ("both.toml", None, both),
        ("old.toml", None, old.servers.clone()),
        ("new.toml", None, new.servers),
    ] {
        let config = ClientConfig { cluster, servers, liveness_ms: 30_000, ..old.clone() };
        shell.write(file, config.to_toml().unwrap());
    }
    assert_eq!(shell.json("tip --cluster named.toml --json")["height"], 1);
    assert_eq!(shell.json("tip --cluster old.toml --json")["height"], 0);
    shell.fails("tip --cluster both.toml", &["set `cluster`"]);
    shell.fails("tip --cluster new.toml", &["restored", "set `cluster`"]);
    shell.ok("admin revoke bob --cluster new/client.toml");
    // The words depend on which cluster answers first.
    shell.fails("tip --cluster both.toml", &["revoked"]);
    running[0].kill().and_then(|()| running[0].wait()).unwrap();
    shell.fails("tip --cluster both.toml", &["set `cluster`"]);
}

#[test]
fn a_config_that_names_no_cluster_outlasts_a_member_that_is_down() {
    let shell = Shell::with_cluster("--voters 3");
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    shell.write("old.toml", ClientConfig { cluster: None, ..config }.to_toml().unwrap());
    shell.kill("c/node-2/pid");
    shell.ok("tip --cluster old.toml");
}

#[test]
fn an_import_does_not_pass_for_the_data_that_has_the_revocations() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok(&format!("export {CLUSTER} --to leaves"));
    shell.ok(&format!("init --dir new --keep-authority c {}", voters::<1>()));
    shell.ok("import --from leaves --data new/node-2/data");
    let found = "found --config new/node-2/server.toml";
    shell.fails(found, &["revocations", "is_restored"]);
    shell.sh("new/node-2", "mv first-holders.toml aside");
    shell.fails(found, &["revocations", "first-holders.toml"]);
    shell.sh("new/node-2", "sed /is_restored/d aside > first-holders.toml");
    shell.ok(found);
}

#[test]
fn a_restored_state_is_not_founded_without_the_list_of_its_fellows() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.ok(&format!("backup {CLUSTER} --to saved"));
    shell.ok(&format!("init --dir new {}", voters::<1>()));
    shell.ok("restore --from saved --config new/node-1/server.toml");
    let found = "found --config new/node-1/server.toml";
    shell.sh("new/node-1", "mv first-holders.toml aside");
    shell.fails(found, &["first-holders.toml"]);
    shell.sh("new/node-1", "mv aside first-holders.toml");
    shell.ok(found);
}

#[test]
fn no_server_starts_with_a_certificate_that_its_peers_would_refuse() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok(&format!("backup {CLUSTER} --to saved"));
    let hosts = format!("{} --holders {} --copies 1", voters::<1>(), free_addresses::<1>()[0]);
    let (servers, _) = refound(&shell, "new", &format!("{hosts} --extent-level 12"), "saved");
    // The holder has saved what one briefing told it before it takes the next.
    for (index, name) in ["a", "b"].into_iter().enumerate() {
        shell.ok(&format!("admin revoke {name} --cluster new/client.toml"));
        eventually("the holder has it", || {
            let status = shell.json("status --json --cluster new/client.toml");
            status["servers"][1]["revoked"][index] == name
        });
    }
    for (id, mut server) in (1..).zip(servers) {
        server.kill().and_then(|()| server.wait()).unwrap();
        shell.sh(".", &format!("cat c/ca.pem >> new/node-{id}/ca.pem"));
        shell.sh(".", &format!("cp c/node-{id}/node-{id}.* new/node-{id}"));
        let mut server = shell.serve(&format!("new/node-{id}"));
        eventually("it exits", || server.try_wait().unwrap().is_some());
        let log = shell.read(&format!("new/node-{id}/log"));
        assert!(!server.wait().unwrap().success() && log.contains("URI:forkwood-cluster"), "{log}");
    }
}

#[test]
fn a_new_server_trusts_the_authorities_that_all_the_others_do() {
    let shell = Shell::new();
    for dir in ["c", "second", "dropped"] {
        shell.ok(&format!("init --dir {dir} {}", voters::<3>()));
    }
    shell.sh("c", "for id in 1 2 3; do cat ../second/ca.pem >> node-$id/ca.pem; done");
    shell.sh("c", "cat ../dropped/ca.pem >> node-3/ca.pem");
    shell.ok("issue server 127.0.0.1:1 --dir c");
    assert_eq!(shell.read("c/node-4/ca.pem"), shell.read("c/node-1/ca.pem"));
}

/// Gives server 1 in `dir` a certificate of the user's own authority `name`, which it then trusts too.
fn use_own_authority(shell: &Shell, dir: &str, name: &str) {
    let (mut params, key) =
        (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
    params.distinguished_name.push(rcgen::DnType::CommonName, name);
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    shell.sh(".", &format!("mkdir {name}"));
    shell.write(&format!("{name}/ca.pem"), params.self_signed(&key).unwrap().pem());
    shell.write(&format!("{name}/ca.key"), key.serialize_pem());
    let authority = Authority::open(&shell.path(name)).unwrap();
    authority.issue(&shell.path(name), "node-1", Access::Peer, &["127.0.0.1".into()], 1).unwrap();
    shell.sh(name, &format!("cp node-1.* ../{dir}/node-1; cat ca.pem >> ../{dir}/ca.pem"));
    shell.sh(dir, "cp ca.pem node-1");
}

/// The backup is of a release that logged no authority, so any may have been its cluster's.
fn restore_without_logged_authorities(is_under_own_authority: bool) {
    let shell = unpack_file(WITH_TIES, "data.tar.xz", &["backup"]);
    for dir in ["old", "new"] {
        shell.ok(&format!("init --dir {dir} {}", voters::<1>()));
    }
    use_own_authority(&shell, "old", "Acme");
    if is_under_own_authority {
        use_own_authority(&shell, "new", "Acme2");
    }
    shell.sh(".", "cat old/ca.pem >> new/node-1/ca.pem");
    shell.ok("restore --from backup --config new/node-1/server.toml");
    let found = "found --config new/node-1/server.toml";
    if is_under_own_authority {
        shell.fails(found, &["URI:forkwood-cluster"]);
        shell.sh("Acme2", "mkdir authority; cp ca.* authority");
        let cluster = ClientConfig::load(shell.path("new/client.toml")).unwrap().cluster.unwrap();
        shell.ok(&format!(
            "issue renewal new/node-1/node-1.pem --dir Acme2 --for-cluster {cluster}"
        ));
    }
    shell.ok(found);
    let _new = [shell.serve("new/node-1")];
    let admits = |who| shell.output(tip_as(&shell, "new", who), b"").status.success();
    eventually("it serves", || admits("old/admin") && admits("new/node-1/node-1"));
    assert!(!admits("old/node-1/node-1"), "an old server was admitted");
}

#[test]
fn a_cluster_that_logged_no_authority_leaves_no_server_a_way_in() {
    restore_without_logged_authorities(false);
}

#[test]
fn nor_does_it_if_the_new_servers_have_a_users_authority_and_name_no_cluster() {
    restore_without_logged_authorities(true);
}
