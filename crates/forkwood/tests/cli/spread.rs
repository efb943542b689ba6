//! A cluster with a spread base loses a zone, rebuilds a holder and takes on a new one.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_server::ServerConfig;
use serde_json::{Value, json};

const GENESIS: &str = "--leaves 60000 --history-blocks 2";

/// Paths and low leaves from every part, at the tip.
pub fn answers(shell: &Shell, options: &str) -> Vec<Value> {
    let reads = (0..24_u64).flat_map(|n| {
        let (tree, key) = ("nullifiers", format!("0x{:02x}{}", 2 * n, "0".repeat(62)));
        [
            json!({"op": "path", "fork": "f", "tree": tree, "index": 1000 * n}),
            json!({"op": "low_leaf", "fork": "f", "tree": tree, "key": key}),
        ]
    });
    let lines: Vec<_> = [json!({"op": "fork", "name": "f"})].into_iter().chain(reads).collect();
    let answers = shell.script(options, &lines);
    assert!(answers.iter().all(|answer| answer.get("error").is_none()), "{answers:?}");
    answers
}

#[test]
fn it_answers_as_a_whole_base_does_throughout() {
    let (shell, whole) =
        (Shell::with_cluster(&format!("{GENESIS} --parts 2")), "--cluster w/client.toml");
    shell.ok(&format!("cluster up --dir w --voters 1 {GENESIS}"));
    let commit_and_compare = |blocks: std::ops::RangeInclusive<u64>| {
        shell.commit_blocks(CLUSTER, blocks.clone());
        shell.commit_blocks(whole, blocks);
        assert_eq!(answers(&shell, CLUSTER), answers(&shell, whole));
    };
    commit_and_compare(1..=5);

    for id in [2, 5] {
        shell.kill(&format!("c/node-{id}/pid"));
    }
    commit_and_compare(6..=10);
    std::fs::remove_dir_all(shell.path("c/node-5/data")).unwrap();
    shell.ok("cluster up --dir c --parts 2 --followers 0");
    eventually("server 5 has extents again", || shell.extents_in("c/node-5") > 0);
    shell.until_spread_over(1..=6);

    shell.fails("cluster add --dir c --zone=", &["holder.zone"]);
    shell.ok("cluster add --dir c --zone 1");
    shell.ok(&format!("admin set width=3 {CLUSTER}"));
    commit_and_compare(11..=15);
    shell.until_spread_over(1..=7);
    shell.until_dropped_to(8);
    commit_and_compare(16..=20);

    shell.ok(&format!("backup {CLUSTER} --to backup"));
    assert_eq!(answers(&shell, "--data backup"), answers(&shell, whole));
    shell.ok("verify --data backup");

    shell.ok("cluster down --dir c");
    (1..=7).for_each(|id| drop(shell.ok(&format!("verify --data c/node-{id}/data"))));
    shell.fails("run --data c/node-1/data", &["spread"]);

    let [a, b] = free_addresses();
    shell.ok(&format!("init --dir new --voters {a} --followers {b} --parts 2 --extent-level 12"));
    let _servers = [1, 2].map(|id| {
        shell.ok(&format!("restore --from backup --config new/node-{id}/server.toml"));
        shell.ok(&format!("found --config new/node-{id}/server.toml"));
        shell.serve(&format!("new/node-{id}"))
    });
    let new = "--cluster new/client.toml";
    assert_eq!(answers(&shell, new), answers(&shell, whole));
}

#[test]
fn init_deals_the_extents_and_each_host_seeds_its_own() {
    let shell = Shell::new();
    shell.fails("init --dir c --voters a,b,c --followers d,e --parts 2", &["3 followers"]);
    let hosts = "--voters a,b,c --followers d,e,f,g";
    shell.ok(&format!("init --dir c {hosts} --parts 2 --leaves 60000"));
    shell.ok("issue server h --dir c --zone 1");
    shell.ok("issue server i --dir c");
    shell.fails("issue server j --dir c --holder", &["--zone"]);
    shell.ok("issue server j --dir c --holder --zone 3");
    let zone = |id| {
        let config = ServerConfig::load(shell.path(format!("c/node-{id}/server.toml"))).unwrap();
        config.holder.map_or(String::new(), |it| it.zone)
    };
    assert_eq!([5, 7, 8, 9, 10].map(zone), ["2", "", "1", "", "3"]);
    let late = "found --config c/node-10/server.toml --genesis c/node-1/genesis.toml";
    shell.fails(late, &["only started"]);

    // Each takes the roots of the stripes that it lacks from the file that `init` wrote.
    for id in [2, 5, 7] {
        shell.ok(&format!("found --config c/node-{id}/server.toml"));
        shell.ok(&format!("verify --data c/node-{id}/data"));
    }
    let again = "--voters a --holders b,c,d --seed-roots c/node-2/seed-roots --leaves";
    shell.fails(&format!("init --dir again {again} 70000"), &["seed-roots", "another genesis"]);
    shell.ok(&format!("init --dir again {again} 60000"));
    shell.ok("found --config again/node-3/server.toml");
    shell.ok("verify --data again/node-3/data");
    shell.ok("init --dir other --voters a --followers b --parts 2 --leaves 70000");
    std::fs::copy(shell.path("other/node-1/seed-roots"), shell.path("c/node-1/seed-roots"))
        .unwrap();
    shell.fails("found --config c/node-1/server.toml", &["seed-roots", "another genesis"]);
}

#[test]
fn a_holder_without_its_data_does_not_count_as_a_copy() {
    let shell = Shell::with_cluster(&format!("{GENESIS} --voters 1 --holders 2 --copies 1"));
    let held = shell.extents_in("c/node-2") as u64;
    shell.kill("c/node-2/pid");
    std::fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
    let mut holder = shell.serve("c/node-2");
    eventually("it answers, and its extents cannot be read", || {
        let status = shell.status();
        let unreadable = status["extents"]["unreadable"].as_u64().unwrap_or(0);
        status["servers"][1]["reachable"] == true && (1..=held).contains(&unreadable)
    });
    assert!(holder.wait().unwrap().success());
}

#[test]
fn the_extents_of_a_removed_voter_are_short_until_others_have_them() {
    let shell = Shell::with_cluster(&format!("{GENESIS} --parts 2"));
    shell.until_spread_over(1..=6);
    shell.kill("c/node-3/pid");
    shell.until_short();
    shell.ok(&format!("admin remove 3 --drop-copies {CLUSTER}"));
    shell.ok("cluster down --dir c");
    let _servers = [1, 2, 4, 5, 6].map(|id| shell.serve(&format!("c/node-{id}")));
    shell.until_spread_over([1, 2, 4, 5, 6]);
}

#[test]
fn commits_are_refused_while_layers_pile_up_for_a_holder_that_is_down() {
    assert_a_pile_stops_commits(1, &[1], |_| ());
}

#[test]
fn commits_are_refused_while_layers_pile_up_too_high_for_all_voters_but_the_leader() {
    assert_a_pile_stops_commits(3, &[2, 3], |_| ());
}

#[test]
fn a_dead_voter_does_not_count_as_one_on_which_no_layers_pile_up() {
    assert_a_pile_stops_commits(3, &[2, 3], |shell| shell.kill("c/node-3/pid"));
}

#[test]
fn a_new_leader_lets_no_more_layers_pile_up() {
    assert_a_pile_stops_commits(3, &[2, 3], |shell| {
        shell.ok(&format!("admin hand-over 2 {CLUSTER}"));
    });
}

#[test]
fn the_leadership_does_not_go_to_the_one_voter_on_which_layers_pile_up() {
    let shell = without_holders(3, &[2]);
    let block = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
    shell.script(CLUSTER, &Vec::from_iter(block.iter().cloned().cycle().take(140)));
    eventually("they pile up", || shell.read("c/node-2/log").contains("no blocks are taken"));
    shell.ok(&format!("admin hand-over 1 {CLUSTER}"));
    shell.fails(&format!("admin hand-over 2 {CLUSTER}"), &["too many layers"]);
}

#[test]
fn a_leader_on_which_alone_layers_pile_up_hands_over() {
    let (shell, options) = (without_holders(3, &[1]), format!("--keep-going {CLUSTER}"));
    let block = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
    shell.script(&options, &Vec::from_iter(block.iter().cloned().cycle().take(140)));
    eventually("they pile up", || shell.read("c/node-1/log").contains("no blocks are taken"));
    eventually("blocks are taken", || shell.script(&options, &block)[1].get("error").is_none());
}

/// Server 1 leads, and the voters in `tight` have no budget for layers outside the window.
fn without_holders(voters: u64, tight: &[u64]) -> Shell {
    let shell = Shell::with_cluster(&format!("--voters {voters} --parts 2 {GENESIS}"));
    shell.ok("cluster down --dir c");
    for path in tight.iter().map(|id| format!("c/node-{id}/server.toml")) {
        let mut config: toml::Table = shell.read(&path).parse().unwrap();
        let limits = config.entry("limits").or_insert(toml::Table::new().into());
        let limits = limits.as_table_mut().unwrap();
        limits.extend([("lease_ms".into(), 8000.into()), ("pin_budget_bytes".into(), 1.into())]);
        shell.write(&path, config.to_string());
    }
    shell.ok("cluster up --dir c");
    shell.ok(&format!("admin hand-over 1 {CLUSTER}"));
    (voters + 1..=2 * voters).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
    shell
}

fn assert_a_pile_stops_commits(voters: u64, tight: &[u64], meanwhile: impl Fn(&Shell)) {
    let shell = without_holders(voters, tight);
    let block = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
    let commit = || shell.script(CLUSTER, &block).remove(1);
    let offer = |blocks: usize| {
        let lines = Vec::from_iter(block.iter().cloned().cycle().take(2 * blocks));
        shell.script(&format!("--keep-going {CLUSTER}"), &lines)
    };
    // How many blocks pass before the holders are missed depends on the machine, so that is awaited.
    offer(70);
    let warns = |id| shell.read(&format!("c/node-{id}/log")).contains("no blocks are taken");
    eventually("the holders are missed", || tight.iter().all(warns));
    meanwhile(&shell);
    offer(230);
    let answer = commit();
    assert_eq!(answer["error"], "storage", "{answer}");
    assert!(answer["message"].to_string().contains("copies of extent-"), "{answer}");
    let files = std::fs::read_dir(shell.path("c/node-1/data/layers")).unwrap().flatten();
    let layers = files.filter(|it| !it.file_name().to_string_lossy().ends_with("-spare")).count();
    assert!(layers <= 100, "{layers} layers are kept");
    shell.ok("cluster up --dir c");
    eventually("commits go on", || commit().get("error").is_none());
}

#[test]
fn a_server_is_not_ready_without_holders_that_others_hear() {
    let (shell, [nowhere]) =
        (Shell::with_cluster(&format!("{GENESIS} --parts 2")), free_addresses());
    shell.ok("cluster down --dir c");
    for (id, peers) in [(3, &[4, 5, 6][..]), (4, &[3]), (5, &[3]), (6, &[3])] {
        let path = format!("c/node-{id}/server.toml");
        let cut = String::from_iter(peers.iter().map(|peer| format!("{peer} = \"{nowhere}\"\n")));
        shell.write(&path, format!("{}\n[dial]\n{cut}", shell.read(&path)));
    }
    let mut servers = [1, 2, 3, 4, 5, 6].map(|id| shell.serve(&format!("c/node-{id}")));
    let await_voters = |ready: [bool; 3], why: &str| {
        eventually(&format!("the voters' readiness is {ready:?}"), || {
            let status = shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
            let status: Value = serde_json::from_slice(&status).unwrap_or_default();
            let voters = [0, 1, 2].map(|at| &status["servers"][at]);
            voters.iter().zip(ready).all(|(voter, ready)| voter["ready"] == ready)
                && voters[2]["waiting_for"].to_string().contains(why)
        });
    };
    await_voters([true, true, false], "reaches no holder of extent-");
    // Longer than a client lets a server be cut off. Each of these picks its server anew.
    std::thread::sleep(std::time::Duration::from_secs(3));
    (0..30).for_each(|_| drop(answers(&shell, CLUSTER)));
    for holder in &mut servers[3..] {
        holder.wait().unwrap();
    }
    std::thread::sleep(std::time::Duration::from_secs(8));
    await_voters([true; 3], "");
}

#[test]
fn a_voter_that_joins_with_a_zone_before_the_base_is_spread_gets_a_whole_base() {
    let shell = Shell::with_cluster(&format!("--voters 1 {GENESIS}"));
    let before = answers(&shell, CLUSTER);
    shell.ok("cluster add --dir c --voter --replace 1 --zone 1");
    assert!(shell.path("c/node-2/data/base/part-1").exists());
    assert_eq!(answers(&shell, CLUSTER), before);
}

#[test]
fn a_voter_that_has_the_only_copy_is_replaced_only_once_others_have_it() {
    let shell = Shell::with_cluster(&format!("--voters 1 --parts 2 {GENESIS}"));
    let before = answers(&shell, CLUSTER);
    shell.ok("cluster add --dir c --voter --replace 1");
    std::fs::remove_dir_all(shell.path("c/node-1/data")).unwrap();
    assert_eq!(answers(&shell, CLUSTER), before);
    shell.ok(&format!("backup {CLUSTER} --to all-of-it"));
}

#[test]
fn the_last_holder_of_an_extent_is_neither_replaced_nor_removed() {
    let shell = Shell::with_cluster(&format!("--voters 1 --parts 2 {GENESIS}"));
    let (before, [address]) = (answers(&shell, CLUSTER), free_addresses());
    shell.kill("c/node-2/pid");
    shell.until_short();
    shell.fails(&format!("admin remove 2 {CLUSTER}"), &["no copy of extent-"]);
    shell.fails(&format!("admin remove 2 --drop-copies {CLUSTER}"), &["extent-"]);
    shell.ok("cluster up --dir c");
    shell.until_spread_over(1..=2);
    shell.ok(&format!("admin remove 2 {CLUSTER}"));
    shell.kill("c/node-2/pid");

    shell.ok(&format!("issue server {address} --voter --dir c"));
    let mut newcomer = shell.serve("c/node-3");
    shell.fails(&format!("admin replace-voter 1 3 {address} {CLUSTER}"), &["another holder"]);
    assert_eq!(answers(&shell, CLUSTER), before);
    newcomer.kill().and_then(|()| newcomer.wait()).unwrap();
}

#[test]
fn a_removed_voter_that_is_left_running_holds_back_no_fold() {
    let shell = Shell::with_cluster("--parts 2 --history-blocks 2");
    shell.ok(&format!("admin remove 3 --drop-copies {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 1..=20);
    eventually("the others fold", || {
        let status = shell.status();
        let servers = status["servers"].as_array().into_iter().flatten();
        servers.filter(|it| it["id"] != 3 && it["folded"].as_u64() >= Some(11)).count() == 5
    });
}

#[test]
fn holders_that_are_founded_on_hosts_answer_as_a_whole_base_does() {
    let (shell, [voter, holders @ ..]) = (Shell::new(), free_addresses::<5>());
    let hosts = format!("--voters {voter} --holders {} --leaves 60000", holders.join(","));
    shell.fails(&format!("init --dir c {hosts} --copies 5"), &["5 copies need 5 holders"]);
    shell.ok(&format!("init --dir c {hosts} --copies 2 --extent-level 12"));
    let mut servers = [1, 2, 3, 4, 5].map(|id| {
        shell.ok(&format!("found --config c/node-{id}/server.toml --history-blocks 2"));
        shell.serve(&format!("c/node-{id}"))
    });
    let whole = "--cluster w/client.toml";
    shell.ok(&format!("cluster up --dir w --voters 1 {GENESIS}"));
    for target in [CLUSTER, whole] {
        shell.commit_blocks(target, 1..=20);
    }
    eventually("the first layer is deleted", || !shell.path("c/node-1/data/layers/1").exists());
    assert_eq!(answers(&shell, CLUSTER), answers(&shell, whole));
    assert!(!shell.path("c/node-1/data/base/part-1").exists());

    servers.iter_mut().for_each(|server| assert!(server.wait().unwrap().success()));
    shell.fails("found --config c/node-2/server.toml", &["must not be founded again"]);
    for id in 2..=5 {
        let report = shell.ok(&format!("verify --data c/node-{id}/data"));
        assert!(report.contains("no backup") && !report.contains(" 0 extent"), "{report}");
    }
}
