//! Certificates are renewed and revoked while the servers run.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_client::{Client, ClientConfig};
use forkwood_trees::Code;
use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::time::Duration;

fn succeeds(shell: &Shell, line: &str) -> bool {
    shell.output(line, b"").status.success()
}

#[test]
fn a_running_server_takes_a_renewed_certificate_and_outlasts_a_broken_one() {
    let shell = Shell::with_cluster("--voters 1");
    let (file, tip) = ("c/node-1/node-1.pem", format!("tip {CLUSTER}"));
    let before = shell.read(file);
    shell.ok(&format!("issue renewal {file} --dir c --days 5"));
    let renewed = shell.read(file);
    assert_ne!(renewed, before);

    // Another authority's shows that the server reads its files again, since clients refuse it.
    shell.ok("init --dir other --voters 127.0.0.1:1");
    shell.fails("issue renewal other/node-1/node-1.pem --dir c", &["did not issue"]);
    let cluster = ClientConfig::load(shell.path("c/client.toml")).unwrap().cluster.unwrap();
    shell.ok(&format!("issue renewal {file} --dir other --for-cluster {cluster}"));
    eventually("the foreign certificate is in use", || !succeeds(&shell, &tip));
    shell.write(file, renewed);
    eventually("the renewed certificate is in use", || succeeds(&shell, &tip));

    shell.write(file, "half a file");
    eventually("the broken certificate is noticed", || {
        shell.ok(&tip);
        shell.read("c/node-1/log").contains("earlier credentials stay in use")
    });
}

#[test]
fn a_revoked_client_loses_its_connection_and_is_told_why_until_it_has_a_new_identity() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("issue client leaked --role reader --dir c");
    shell.ok("issue client fresh --role reader --dir c");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config = ClientConfig::load(shell.path("c/clients/leaked/client.toml")).unwrap();
    let client = runtime.block_on(Client::connect(&config)).unwrap();
    let tip = || runtime.block_on(client.tip());
    tip().unwrap();

    shell.ok(&format!("admin revoke leaked {CLUSTER}"));
    assert_eq!(tip(), Err(Code::PermissionDenied.because("\"leaked\" is revoked")));
    shell.ok(&format!("tip {CLUSTER}"));

    for ending in ["pem", "key"] {
        let fresh = shell.read(&format!("c/clients/fresh/fresh.{ending}"));
        shell.write(&format!("c/clients/leaked/leaked.{ending}"), fresh);
    }
    eventually("the client has its new certificate", || tip().is_ok());
}

#[test]
fn a_revoked_server_gets_no_block_on_a_link_that_the_others_dialled() {
    let shell = Shell::with_cluster("--followers 1");
    shell.ok(&format!("admin hand-over 1 {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 1..=1);
    // Only a config of an earlier release can revoke a member.
    let file = "c/node-4/server.toml";
    shell.write(file, format!("revoked = [\"node-3\"]\n{}", shell.read(file)));
    shell.kill("c/node-4/pid");
    let mut restarted = shell.serve("c/node-4");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let client = runtime.block_on(Client::connect(&config)).unwrap();
    let commit = async || client.on(1).fork(None).await?.commit(vec![]).await;
    let has_it = |id| runtime.block_on(client.status_of(id)).unwrap().revoked == ["node-3"];
    eventually("the other two have the revocation", || has_it(1) && has_it(2));
    eventually("the other two commit", || runtime.block_on(commit()).is_ok());
    let tip_of = |id| runtime.block_on(client.status_of(id)).unwrap().tip;
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(tip_of(3), 1);

    shell.kill("c/node-2/pid");
    assert!(runtime.block_on(commit()).is_err(), "the revoked voter made a majority");
    restarted.wait().unwrap();
}

#[test]
fn a_revoked_name_is_neither_issued_nor_renewed() {
    let shell = Shell::with_cluster("--voters 1");
    let issue = |line: &str| {
        let mut command = shell.command(&format!("issue {line} --dir c"));
        let output = command.env_remove("FORKWOOD_OFFLINE").output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    };
    issue("client second --role admin").unwrap();
    shell.fails(&format!("admin revoke admin {CLUSTER}"), &["last admin"]);
    for name in ["admin", "node-2"] {
        shell.ok(&format!("admin revoke {name} --cluster c/clients/second/client.toml"));
    }
    for line in ["client Admin --role reader", "renewal c/admin.pem"] {
        assert!(issue(line).unwrap_err().contains("is revoked"), "{line}");
    }
    issue(&format!("server {}", free_addresses::<1>()[0])).unwrap();
    let made = ["c/clients/Admin", "c/node-2", "c/node-3"].map(|dir| shell.path(dir).exists());
    assert_eq!(made, [false, false, true]);

    shell.ok("cluster down --dir c");
    issue("client early --role reader").unwrap();
}

#[test]
fn a_second_server_gets_an_address_only_on_purpose() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters a.example,b.example,c.example");
    shell.fails("issue server B.example:7400 --dir c", &["server 2's", "issue renewal"]);
    assert!(!shell.path("c/node-4").exists());
    shell.ok("issue server b.example --reuse-address --dir c");
    shell.fails("issue server b.example --dir c", &["server 4's"]);
}

#[test]
fn a_renewed_certificate_keeps_its_owner_and_its_mode() {
    let (shell, file) = (Shell::new(), "c/node-1/node-1.pem");
    shell.ok("init --dir c --voters 127.0.0.1:1");
    let _only_root_may = chown(shell.path(file), Some(54321), Some(54321));
    std::fs::set_permissions(shell.path(file), Permissions::from_mode(0o640)).unwrap();
    let access = || shell.path(file).metadata().map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
    let before = access();
    shell.ok(&format!("issue renewal {file} --dir c"));
    assert_eq!(access(), before);
}
