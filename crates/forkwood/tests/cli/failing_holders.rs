//! Holders that send heartbeats, or lately did, and yet are no copy.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use serde_json::json;
use std::{process::Child, thread::sleep, time::Duration};

const ONE_VOTER: &str = "--voters 1 --leaves 20000 --history-blocks 2";
/// Long enough for the planner to move a small state, where a test shows that it does not.
const A_WHILE: Duration = Duration::from_secs(15);

/// It can call its peers, and they cannot call it.
fn serve_behind_a_firewall(shell: &Shell, dir: &str) -> Child {
    let (path, [elsewhere]) = (format!("{dir}/server.toml"), free_addresses());
    shell.write(&path, format!("listen = \"{elsewhere}\"\n{}", shell.read(&path)));
    shell.serve(dir)
}

fn assert_reads(shell: &Shell) {
    let leaf = json!({"op": "leaf", "fork": "f", "tree": "nullifiers", "index": 3000});
    let answers = shell.script(CLUSTER, &[json!({"op": "fork", "name": "f"}), leaf]);
    assert!(answers[1].get("error").is_none(), "{answers:?}");
}

/// Holders 2, 3 and 4 have a copy each, and the planner is at work.
fn three_holders() -> Shell {
    let shell = Shell::with_cluster(&format!("{ONE_VOTER} --holders 3"));
    shell.commit_blocks(CLUSTER, 1..=12);
    shell.until_dropped_to(8);
    shell
}

#[test]
fn fewer_copies_leave_one_though_the_holder_that_was_to_stay_has_just_been_lost() {
    let shell = three_holders();
    shell.kill("c/node-2/pid");
    shell.ok(&format!("admin set copies=1 dead_after_ms=8000 --yes {CLUSTER}"));
    sleep(A_WHILE);
    assert_reads(&shell);
    let is_empty = |dir| shell.extents_in(dir) == 0;
    eventually("just one of the others has it", || is_empty("c/node-3") != is_empty("c/node-4"));
    assert_reads(&shell);
}

#[test]
fn fewer_copies_leave_none_to_a_drained_voter_alone() {
    let shell = Shell::with_cluster("--parts 2 --leaves 20000 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=12);
    shell.until_dropped_to(8);
    let extents = || (1..=6).map(|id| shell.extents_in(&format!("c/node-{id}"))).sum::<usize>();
    let (before, drained) = (extents(), shell.extents_in("c/node-1"));
    shell.ok(&format!("admin drain 1 {CLUSTER}"));
    shell.ok(&format!("admin set copies=1 --yes {CLUSTER}"));
    eventually("the others' extents have one copy", || extents() <= before / 3 + 2 * drained);
    sleep(A_WHILE / 3);
    assert_eq!(extents(), before / 3 + 2 * drained);
    shell.ok(&format!("admin undrain 1 {CLUSTER}"));
    eventually("all have one", || extents() == before / 3);
}

#[test]
fn a_base_is_not_given_to_a_holder_that_nobody_can_call() {
    let (shell, [address]) =
        (Shell::with_cluster(&format!("{ONE_VOTER} --copies 1")), free_addresses());
    shell.ok(&format!("issue server {address} --holder --zone 1 --dir c"));
    let config = shell.read("c/node-2/server.toml");
    let mut holder = serve_behind_a_firewall(&shell, "c/node-2");
    sleep(A_WHILE);
    assert_reads(&shell);
    assert_eq!(shell.extents_in("c/node-2"), 0);

    holder.wait().unwrap();
    shell.write("c/node-2/server.toml", config);
    let _reachable = [shell.serve("c/node-2")];
    shell.until_spread_over([2]);
}

#[test]
fn a_holder_that_can_no_longer_be_called_is_made_up_for() {
    let shell = three_holders();
    shell.ok("cluster add --dir c --holder");
    shell.kill("c/node-2/pid");
    let _holder = [serve_behind_a_firewall(&shell, "c/node-2")];
    eventually("the status says why", || shell.status().to_string().contains("no voter reaches"));
    shell.ok(&format!("admin set dead_after_ms=8000 {CLUSTER}"));
    shell.until_spread_over(3..=5);
}

#[test]
fn an_extent_that_is_deleted_under_a_running_holder_is_fetched_again() {
    let shell = three_holders();
    let lost = [2, 3].map(|id| shell.path(format!("c/node-{id}/data/extents/extent-1-0")));
    lost.iter().for_each(|dir| std::fs::remove_dir_all(dir).unwrap());
    shell.commit_blocks(CLUSTER, 13..=30);
    shell.until_dropped_to(20);
    eventually("both have it", || lost.iter().all(|dir| dir.join("manifest").exists()));
    assert_reads(&shell);
}

#[test]
fn copies_that_crowd_a_zone_are_short_until_the_zone_that_is_named_has_room() {
    let shell = three_holders();
    for _ in 0..3 {
        shell.ok("cluster add --dir c --holder --zone 1");
    }
    shell.ok(&format!("admin set copies=5 {CLUSTER}"));
    eventually("each extent has five copies, and is short", || {
        let (status, has_it) = (shell.status(), |id| {
            shell.path(format!("c/node-{id}/data/extents/extent-1-0")).exists()
        });
        (2..=7).filter(|&id| has_it(id)).count() == 5
            && status["extents"]["moving"] == 0
            && status["extents"]["short"] == status["extents"]["total"]
            && status["warnings"].to_string().contains("lack room for their share")
    });
    shell.ok("cluster add --dir c --holder --zone 2");
    eventually("none is short", || shell.status()["extents"]["short"] == 0);
    assert_reads(&shell);
}
