//! `admin drain` approves only a stop that the chain survives.

use crate::support::{CLUSTER, Shell, eventually};

#[test]
fn a_voter_is_not_drained_beside_one_that_is_drained_or_dead() {
    let shell = Shell::with_cluster("--followers 1");
    let admin = |command: &str| format!("admin {command} {CLUSTER}");
    let second = || shell.json(&format!("status {CLUSTER} --json"))["servers"][1].clone();
    shell.ok(&admin("drain 1"));
    shell.fails(&admin("drain 2"), &["without servers [1, 2], 1 of the 2 voters", "--force"]);
    shell.ok(&admin("undrain 1"));
    shell.kill("c/node-1/pid");
    shell.fails(&admin("drain 2"), &["without servers [1, 2]"]);
    assert_eq!(second()["draining"], false);
    shell.ok(&admin("drain 4"));
    shell.fails(&admin("drain 9"), &["server 9 is not a member"]);
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.ok(&admin("drain 2 --force"));
    assert_eq!(second()["draining"], true);
}

#[test]
fn with_no_leader_the_commands_say_so_and_status_names_the_cure() {
    let shell = Shell::with_cluster("");
    shell.kill("c/node-1/pid");
    shell.kill("c/node-2/pid");
    eventually("status names the cure", || {
        let status = shell.output(&format!("status {CLUSTER}"), b"");
        String::from_utf8_lossy(&status.stderr).contains("admin lost")
    });
    assert!(shell.ok(&format!("status {CLUSTER}")).contains("copies=3"));
    for command in ["drain 3", "remove 1", "set width=2"] {
        shell.fails(&format!("admin {command} {CLUSTER}"), &["no server reaches a leader"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_outwaits_an_abandoned_fork_with_a_long_lease() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok(&format!("admin set lease_ms=88000 {CLUSTER}"));
    let client = forkwood_access::target::connect(&shell.path("c/client.toml")).await.unwrap();
    let _abandoned = client.on(2).fork(None).await.unwrap();
    shell.ok(&format!("admin drain 2 {CLUSTER}"));
}

#[test]
fn a_holder_that_is_drained_by_force_counts_as_stopped() {
    let shell = Shell::with_cluster("--voters 1 --holders 3 --leaves 20000");
    shell.until_spread_over(2..=4);
    let admin = |command: &str| format!("admin {command} {CLUSTER}");
    shell.ok(&admin("drain 2 --force"));
    shell.fails(&admin("drain 3"), &["1 of the 2 copies"]);
    shell.ok(&admin("drain 3 --force"));
    shell.ok(&admin("undrain 2"));
    shell.fails(&admin("drain 2"), &["1 of the 2 copies"]);
    shell.kill("c/node-4/pid");
    shell.fails(&admin("drain 4 --force"), &["server 4 does not answer"]);
}
