//! An operator's way from a list of hosts to a cluster that serves.

use crate::support::{CLUSTER, FORKWOOD, Shell, eventually, free_addresses};
use serde_json::json;
use std::process::Command;

#[test]
fn hosts_found_one_cluster_and_clients_get_only_their_role() {
    let shell = Shell::new();
    let [a, b, c] = free_addresses();
    let by_name = c.replace("127.0.0.1", "localhost");
    shell.ok(&format!("init --dir c --voters {a},{b},{by_name} --leaves 1000"));
    shell.fails(&format!("init --dir c --voters {a}"), &["exists"]);
    let _servers = shell.found_and_serve("c");

    shell.ok("issue client val --role reader --dir c");
    shell.ok("issue client bob --role committer --dir c --out bob");
    shell.commit_blocks("--cluster bob/client.toml", 1..=1);
    shell.fails("rewind --cluster bob/client.toml --to 0 --yes", &["permission_denied"]);
    shell.fails("bench --cluster c/client.toml", &["Block 1 is another client's", "not confirmed"]);
    let lines = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
    let answers = shell.script("--cluster c/clients/val/client.toml", &lines);
    assert_eq!(
        (&answers[0]["base"], &answers[1]["error"]),
        (&json!(1), &json!("permission_denied"))
    );
    shell.fails("issue client bob --role admin --dir c --out bob", &["exists"]);
    shell.fails("issue client eve --role peer --dir c", &["sequencer or admin"]);
}

#[test]
fn init_refuses_hosts_that_it_could_misread() {
    let shell = Shell::new();
    for hosts in ["a,a:7400", "a:x", "a:0", "a:70000", "::1", "me@a", "https://a", "a,,b"] {
        shell.fails(&format!("init --dir c --voters {hosts}"), &[]);
        assert!(!shell.path("c").exists(), "{hosts}");
    }
    assert!(shell.ok("init --dir c --voters [::1] a:1").contains("[::1]:7400"));
}

#[test]
fn a_cluster_on_ipv6_addresses_commits_takes_a_voter_and_is_backed_up() {
    let shell = Shell::new();
    let [a, b, c, d] = free_addresses().map(|address| address.replace("127.0.0.1", "[::1]"));
    shell.ok(&format!("init --dir c --voters {a},{b},{c}"));
    let _servers = shell.found_and_serve("c");
    shell.commit_blocks(CLUSTER, 1..=2);

    shell.ok(&format!("issue server {d} --voter --dir c"));
    let mut fourth = shell.serve("c/node-4");
    shell.ok(&format!("admin add-voter 4 {d} {CLUSTER}"));
    let joined = || shell.json(&format!("status {CLUSTER} --json"))["servers"][3].clone();
    eventually("the new voter serves", || joined()["ready"] == true);
    assert_eq!((&joined()["address"], &joined()["tip"]), (&json!(d), &json!(2)));
    assert!(shell.ok(&format!("backup {CLUSTER} --to b --server 4")).contains("up to block 2"));
    assert!(fourth.wait().unwrap().success());
}

#[test]
fn servers_and_clients_are_issued_from_the_configs_of_the_first_release() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters 127.0.0.1:1 --followers 127.0.0.1:2");
    for config in ["c/node-1/server.toml", "c/node-2/server.toml"] {
        let old =
            "[spread]\nparts = 8\ncopies = 1\ncopy = 1\nwhole_keys = false\nall_keys = false\n";
        shell.write(config, shell.read(config) + old);
        assert!(shell.read(config).contains("all_keys"));
    }
    shell.ok("issue client bob --role reader --dir c");
    shell.ok("issue server 127.0.0.1:3 --dir c");
    assert!(!shell.read("c/node-3/server.toml").contains("all_keys"));
}

#[test]
fn a_server_whose_issue_stops_halfway_leaves_no_directory() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters 127.0.0.1:1");
    // A key and a certificate fit in the two blocks that a file may have, but this config does not.
    let padding = format!("pid_file = {:?}\n", "x/".repeat(2000));
    let config = shell.read("c/node-1/server.toml");
    shell.write("c/node-1/server.toml", padding + &config);
    let line = format!(
        "ulimit -c 0; ulimit -f 2; exec {FORKWOOD} issue server 127.0.0.1:2 --offline --dir c"
    );
    let killed = Command::new("sh").args(["-c", &line]).current_dir(shell.path("")).output();
    assert!(!killed.unwrap().status.success());
    assert_eq!(shell.read("c/authority/last-id"), "2\n", "it had begun");
    shell.ok("issue client bob --role reader --dir c");
    shell.ok("issue server 127.0.0.1:2 --dir c");
}

#[test]
fn cluster_down_does_not_claim_to_stop_servers_that_it_cannot_find() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters 127.0.0.1:1");
    shell.fails("cluster down --dir c", &["pid_file"]);
}

#[test]
fn a_new_server_is_given_the_names_that_any_config_revokes() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters 127.0.0.1:1 --followers 127.0.0.1:2");
    for (file, name) in [("c/node-1/server.toml", "other"), ("c/node-2/server.toml", "thief")] {
        shell.write(file, format!("revoked = [\"{name}\"]\n{}", shell.read(file)));
    }
    let said = shell.ok("issue server 127.0.0.1:3 --holder --zone 1 --offline --dir c");
    let config = shell.read("c/node-3/server.toml");
    assert!(["other", "thief"].iter().all(|it| said.contains(it) && config.contains(it)));
}

#[test]
fn a_zone_that_no_holder_is_in_is_refused_unless_it_is_called_new() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters v --holders a,b,c");
    let issue = |host, options| format!("issue server {host} --holder {options} --dir c");
    shell.fails(&issue("d", "--zone b"), &[r#"["1", "2", "3"]"#, "--new-zone"]);
    assert!(!shell.path("c/node-5").exists());
    assert!(shell.ok(&issue("d", "--zone 2")).contains("node-5"));
    shell.ok(&issue("e", "--zone b --new-zone"));
    shell.ok(&issue("f", "--zone b"));
}

#[test]
fn nothing_that_init_says_to_copy_has_the_authoritys_key_or_the_admins() {
    let shell = Shell::new();
    let said = shell.ok("init --dir c --voters a --followers b --holders h --copies 1");
    assert!(said.contains("Copy nothing else to a server"), "{said}");
    for key in ["authority/ca.key", "admin.key"] {
        shell.sh("c", &format!("test \"$(grep -rlF \"$(sed -n 3p {key})\" .)\" = ./{key}"));
    }
}

/// As in a container that forbids both.
const NO_LOCKS_OR_ASYNCHRONOUS_READS: &str = r#"
    #include <errno.h>
    #include <linux/filter.h>
    #include <linux/seccomp.h>
    #include <stdlib.h>
    #include <sys/prctl.h>
    #include <sys/syscall.h>
    #define FORBID(call) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call, 0, 1), \
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM)
    __attribute__((constructor)) static void forbid(void) {
        struct sock_filter steps[] = {
            BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
            FORBID(SYS_io_setup), FORBID(SYS_mlock), FORBID(SYS_mlock2),
            BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
        struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
        if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
            prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
    }"#;

#[test]
fn a_server_goes_on_where_it_may_neither_lock_memory_nor_read_past_the_page_cache() {
    let shell = Shell::with_cluster("--voters 1 --leaves 20000");
    let proof = format!("proof get {CLUSTER} notes 777");
    let expected = shell.ok(&proof);
    shell.ok("cluster down --dir c");
    shell.write("forbid.c", NO_LOCKS_OR_ASYNCHRONOUS_READS);
    shell.sh(".", "cc -shared -fPIC -o forbid.so forbid.c");
    let path = "c/node-1/server.toml";
    let mut config = forkwood_server::ServerConfig::load(shell.path(path)).unwrap();
    (config.limits.resident_bytes, config.limits.page_cache_bytes) = (Some(64 << 20), Some(1));
    shell.write(path, config.to_toml().unwrap());
    shell.sh(
        "c/node-1/data",
        "find base -type f -exec dd if={} iflag=nocache count=0 status=none ';'",
    );
    let mut serve = shell.command(&format!("serve --config {path} --stop-with-stdin"));
    let _server = [serve.env("LD_PRELOAD", shell.path("forbid.so")).spawn().unwrap()];
    eventually("it serves", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
    assert_eq!(shell.ok(&proof), expected);
    shell.commit_blocks(CLUSTER, 1..=2);
}
