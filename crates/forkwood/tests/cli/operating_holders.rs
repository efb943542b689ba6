//! An operator looks at holders, stops them and removes them.

use crate::support::{CLUSTER, Shell, eventually, free_addresses, http_get};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};

/// One voter, and holders 2, 3 and 4 with a copy each.
fn three_holders() -> Shell {
    Shell::with_cluster("--voters 1 --holders 3 --leaves 20000 --history-blocks 2")
}

fn status(shell: &Shell) -> Value {
    shell.json(&format!("status {CLUSTER} --json"))
}

fn row(shell: &Shell, id: u64) -> Value {
    let rows = status(shell)["servers"].as_array().unwrap().clone();
    rows.into_iter().find(|row| row["id"] == id).unwrap_or_default()
}

fn admin(command: &str) -> String {
    format!("admin {command} {CLUSTER}")
}

#[test]
fn a_holder_has_a_row_and_a_monitor_and_its_death_shows() {
    let shell = three_holders();
    let before = row(&shell, 2);
    assert_eq!((&before["role"], &before["ready"]), (&json!("holder"), &json!(true)));
    assert_eq!(before["pid"].to_string(), shell.read("c/node-2/pid").trim());
    for figure in ["cpu_s", "extents", "disk_bytes", "memory_bytes"] {
        assert!(before[figure].as_f64() > Some(0.0), "{figure}: {before}");
    }
    let copy_bytes = status(&shell)["copy_bytes"].as_f64().unwrap();
    assert!((copy_bytes / before["disk_bytes"].as_f64().unwrap() - 1.0).abs() < 0.1);

    // The floor rises by eight blocks or more, so it may rest that far behind the window.
    shell.commit_blocks(CLUSTER, 1..=27);
    eventually("it has pulled slices", || {
        let row = row(&shell, 2);
        let slice_bytes = row["counters"]["slice_bytes"].as_u64();
        assert!(row["bytes_received"].as_u64() > slice_bytes, "{row}");
        slice_bytes > Some(30_000)
    });
    let monitor = before["monitor"].as_str().unwrap();
    assert!(http_get(monitor, "/ready").contains("200 OK"));
    assert!(http_get(monitor, "/metrics").contains("\nforkwood_held_extents "));

    shell.kill("c/node-3/pid");
    let mut total = 0;
    eventually("every extent is short", || {
        let extents = status(&shell)["extents"].clone();
        total = extents["total"].as_u64().unwrap();
        extents == json!({"total": total, "short": total, "unreadable": 0, "moving": 0})
    });
    assert!(total >= 4);
    let dead = row(&shell, 3);
    assert_eq!((&dead["role"], &dead["reachable"]), (&json!("holder"), &json!(false)));
    let metrics = http_get(row(&shell, 1)["monitor"].as_str().unwrap(), "/metrics");
    assert!(metrics.contains(&format!("\nforkwood_extents_short {total}.0\n")), "{metrics}");

    shell.kill("c/node-1/pid");
    eventually("it misses the leader", || http_get(monitor, "/ready").contains("no leader"));
}

#[test]
fn a_holder_is_not_drained_beside_a_twin_that_is_drained_or_dead() {
    let shell = three_holders();
    shell.ok(&admin("drain 2"));
    shell.fails(&admin("drain 3"), &["has 1 of the 2 copies"]);
    assert_eq!(row(&shell, 2)["draining"], true);
    shell.ok(&admin("undrain 2"));
    shell.kill("c/node-4/pid");
    shell.fails(&admin("drain 3"), &["has 1 of the 2 copies"]);
    shell.ok("cluster up --dir c");
    shell.ok(&admin("drain 3"));
}

#[test]
fn a_removal_needs_room_outlasts_its_command_and_works_for_a_dead_holder() {
    let shell = three_holders();
    shell.fails(&admin("remove 2"), &["no room for 3 copies", "start another holder"]);
    assert_eq!(row(&shell, 2)["retiring"], false);

    shell.ok("cluster add --dir c --holder");
    let interrupt_removal = || {
        let mut interrupted = shell.command(&admin("remove 2")).spawn().unwrap();
        let mut progress = BufReader::new(interrupted.stderr.take().unwrap()).lines();
        assert!(progress.any(|line| line.unwrap().contains("extent(s) left")));
        interrupted.kill().unwrap();
        interrupted.wait().unwrap();
    };
    interrupt_removal();
    shell.ok(&admin("remove 2 --cancel"));
    assert_eq!(row(&shell, 2)["retiring"], false);
    interrupt_removal();
    shell.ok(&admin("remove 2"));
    shell.kill("c/node-2/pid");
    assert_eq!((row(&shell, 2), &status(&shell)["extents"]["short"]), (Value::Null, &json!(0)));

    shell.kill("c/node-3/pid");
    shell.ok("cluster add --dir c --holder");
    shell.ok(&admin("remove 3"));
    assert_eq!(status(&shell)["extents"]["short"], 0);
    shell.kill("c/node-4/pid");
    shell.commit_blocks(CLUSTER, 1..=12);
    shell.ok("cluster up --dir c");
    shell.fails(&admin("remove 2 --cancel"), &["for good"]);
}

#[test]
fn a_holder_that_does_not_answer_is_not_told_to_be_drained() {
    let shell = three_holders();
    shell.kill("c/node-2/pid");
    eventually("it is missed", || row(&shell, 2)["reachable"] == false);
    shell.fails(&admin("drain 2"), &["server 2 does not answer"]);
    shell.fails(&admin("undrain 2"), &["server 2 does not answer"]);
}

#[test]
fn a_removal_is_remembered_after_the_holder_has_gone_and_the_voter_has_restarted() {
    let shell = three_holders();
    shell.ok("cluster add --dir c --holder --zone 1");
    shell.ok(&admin("set dead_after_ms=5000"));
    shell.ok(&admin("remove 2"));
    shell.kill("c/node-2/pid");
    // A holder that stops later is made up for only when the first has been silent for as long.
    shell.ok("cluster add --dir c --holder --zone 1");
    shell.kill("c/node-5/pid");
    eventually("both are given up", || row(&shell, 5)["extents"] == 0);
    shell.ok("cluster down --dir c");
    shell.ok("cluster up --dir c");
    assert_eq!((row(&shell, 2), shell.extents_in("c/node-2")), (Value::Null, 0));
    shell.ok(&admin("remove 2"));
}

#[test]
fn fewer_copies_must_be_confirmed() {
    let shell = three_holders();
    shell.fails(&admin("set copies=2 width=2"), &["from 3 copies to 2", "not confirmed"]);
    assert_eq!(status(&shell)["settings"]["width"], 1);
    shell.ok(&admin("set copies=2 --yes"));
    let is_spare = |id| row(&shell, id)["extents"] == 0;
    eventually("one holder is a spare", || (2..=4).filter(|&id| is_spare(id)).count() == 1);
    shell.ok(&admin("set copies=4"));
    assert!(
        shell.ok(&format!("status {CLUSTER}")).contains("Warning: the holders are running out")
    );
}

#[test]
fn a_voter_that_holds_is_replaced_only_once_its_extents_have_moved() {
    let shell = Shell::with_cluster("--holders 1 --copies 1 --leaves 20000");
    shell.ok("cluster add --dir c --voter --zone z");
    shell.ok(&admin("remove 4"));
    shell.kill("c/node-4/pid");
    shell.fails(&admin("remove 5"), &["no room for 1 copies"]);
    shell.fails(&admin("remove 5 --drop-copies"), &["has 0 of the 1 copies"]);
    shell.ok("cluster add --dir c --voter --zone z --replace 5");
    shell.commit_blocks(CLUSTER, 1..=1);
    assert!(row(&shell, 6)["counters"]["held_extents"].as_u64() > Some(0));
}

#[test]
fn fewer_copies_than_the_whole_bases_must_be_confirmed_before_any_holder_starts() {
    let shell = Shell::with_cluster("");
    shell.fails(&admin("set copies=1"), &["from 3 copies to 1", "not confirmed"]);
    shell.ok(&admin("set copies=1 --yes"));
}

#[test]
fn a_holder_whose_extents_were_given_up_counts_for_no_drain_and_can_be_revoked() {
    let shell = three_holders();
    shell.ok(&admin("remove 2 --drop-copies"));
    shell.fails(&admin("drain 3"), &["has 1 of the 2 copies"]);
    shell.ok(&admin("revoke node-2"));
    shell.ok("cluster add --dir c --holder");
    shell.until_spread_over(3..=5);
}

#[test]
fn a_server_whose_removal_is_refused_stays_a_holder() {
    let shell = Shell::with_cluster("--voters 1 --parts 2 --leaves 20000");
    shell.fails(&admin("remove 1"), &["the last voter"]);
    assert_eq!(row(&shell, 1)["retiring"], false);
    shell.until_spread_over(1..=2);
}

#[test]
fn a_holder_joins_though_every_voter_that_the_last_one_knew_has_been_replaced() {
    let shell = three_holders();
    shell.ok("cluster add --dir c --voter --replace 1");
    let [address] = free_addresses();
    shell.ok(&format!("issue server {address} --holder --zone 1 --dir c"));
    assert!(shell.read("c/node-6/server.toml").contains("id = 5"));
    let _holder = [shell.serve("c/node-6")];
    eventually("it has joined", || row(&shell, 6)["ready"] == true);
}
