//! What a user or an earlier cluster has left on a host is neither obeyed nor deleted.

use super::{assert_does_not_start, files};
use crate::support::{CLUSTER, Shell, free_addresses};
use serde_json::json;

#[test]
fn a_restore_on_the_hosts_of_a_spread_cluster_does_not_go_by_its_holders() {
    let shell = Shell::with_cluster("--holders 1 --copies 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    let question = [json!({"op": "leaf", "block": 6, "tree": "notes", "index": 0})];
    let answer = shell.script(CLUSTER, &question);
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok(&format!("init --dir new --voters {}", free_addresses::<3>().join(",")));
    for id in 1..=3 {
        let (host, old) = (format!("hosts/node-{id}"), "c/node-1/first-holders.toml");
        shell.sh(".", &format!("mkdir -p {host} && cp {old} {host} && cp new/node-{id}/* {host}"));
        shell.ok(&format!("restore --from b --config {host}/server.toml"));
    }
    shell.sh(".", "cp new/*.* hosts");
    let _servers = shell.found_and_serve("hosts");
    assert_eq!(shell.script("--cluster hosts/client.toml", &question), answer);
}

#[test]
fn first_holders_that_do_not_name_the_cluster_are_refused() {
    let shell = Shell::new();
    shell.commit_blocks("--data b", 1..=1);
    let [voter, holder] = free_addresses();
    shell.ok(&format!("init --dir old --voters {voter} --holders {holder} --copies 1"));
    shell.ok(&format!("init --dir new --voters {voter}"));
    let named = shell.read("old/node-1/first-holders.toml");
    let nameless = &named[named.find("extent_level").unwrap()..];
    for (text, words) in [(&*named, "belongs to the cluster"), (nameless, "names no cluster")] {
        shell.write("new/node-1/first-holders.toml", text);
        for command in ["restore --from b", "found"] {
            let line = format!("{command} --config new/node-1/server.toml");
            shell.fails(&line, &["first-holders.toml", words]);
        }
    }

    shell.write("old/node-1/first-holders.toml", nameless);
    let found = "found --config old/node-1/server.toml";
    let refusal = String::from_utf8(shell.output(found, b"").stderr).unwrap();
    let line = refusal.split('`').nth(1).unwrap();
    shell.write("old/node-1/first-holders.toml", format!("{line}\n{nameless}"));
    shell.ok(found);
}

#[test]
fn no_store_is_made_where_a_user_has_one_of_its_names() {
    let shell = Shell::new();
    shell.commit_blocks("--data store", 1..=1);
    shell.ok("export --data store --to leaves");
    shell.ok(&format!("init --dir c --voters {}", free_addresses::<1>()[0]));
    let data = "c/node-1/data";
    for name in ["orders", "chain-index", "incoming"] {
        shell.sh(".", &format!("rm -rf {data} && mkdir -p {data}/{name}/2026"));
        shell.write(&format!("{data}/{name}/2026/december.csv"), "a user's");
        let before = files(&shell, data);
        shell.fails(&format!("run --data {data}"), &["not empty", name]);
        shell.fails(&format!("import --from leaves --data {data}"), &["not empty", name]);
        shell.fails("found --config c/node-1/server.toml", &["not empty", name]);
        assert_does_not_start(&shell, "c/node-1", "nothing shows that they are this server's");
        assert!(files(&shell, data) == before);
    }

    shell.sh(".", &format!("rm -r {data} && mkdir {data} && echo mine > {data}/superblock-0"));
    let before = files(&shell, data);
    shell.fails(&format!("run --data {data}"), &["superblock-0"]);
    assert_does_not_start(&shell, "c/node-1", "superblock-0");
    assert!(files(&shell, data) == before);

    // Earlier releases had an empty file of that name.
    shell.sh(data, "mv superblock-0 has-history");
    shell.commit_blocks(&format!("--data {data}"), 1..=1);
    shell.commit_blocks(&format!("--data {data}"), 2..=2);
    assert_eq!(shell.read(&format!("{data}/has-history")), "mine\n");
}

#[test]
fn a_survivor_whose_log_is_not_mounted_is_neither_sound_nor_restored() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.kill("c/node-1/pid");
    for place in ["raft", "raft/log"] {
        for stand_in in ["ln -s nowhere", "mkdir"] {
            shell.sh("c/node-1/data", &format!("mv {place} ../volume && {stand_in} {place}"));
            shell.fails("verify --data c/node-1/data", &[place, "Mount its volume"]);
            shell.fails("restore --from c/node-1/data --data d", &[place, "Mount its volume"]);
            shell.sh("c/node-1/data", &format!("rm -r {place} && mv ../volume {place}"));
        }
    }
    assert!(shell.ok("restore --from c/node-1/data --data d").contains("up to block 2 "));
}

#[test]
fn an_old_store_leaves_a_users_orders_alone() {
    let shell = Shell::new();
    shell.commit_blocks("--data store", 1..=1);
    shell.sh("store", "rm -r orders && mkdir -p orders/2026 && echo two apples > orders/1001");
    shell.write("store/orders/1002", "");
    let before = files(&shell, "store");
    shell.fails("run --data store", &["orders/ with files that no store wrote"]);
    assert!(files(&shell, "store") == before);
    shell.sh(".", "mv store/orders .");
    shell.commit_blocks("--data store", 2..=2);
}
