//! A command that cannot be undone asks the person who gives it.

use crate::support::{CLUSTER, FORKWOOD, Shell};

/// What the command shows at a terminal at which `typed` is typed.
fn at_a_terminal(shell: &Shell, command: &str, typed: &str) -> String {
    shell.sh(".", &format!("echo {typed} | script -qc '{FORKWOOD} {command}' /dev/null > shown"));
    shell.read("shown")
}

#[test]
fn a_revocation_a_removal_and_an_upgrade_ask_first_at_a_terminal() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    let commands = ["revoke bob", "remove 2 --drop-history", "replace-voter 1 3 127.0.0.1:1"];
    let commands = commands.map(|command| format!("admin {command} {CLUSTER}"));
    for command in commands
        .iter()
        .map(String::as_str)
        .chain(["upgrade --data old", "cluster add --dir c --voter --replace 1"])
    {
        let shown = at_a_terminal(&shell, command, "no");
        assert!(shown.contains("not confirmed"), "`{command}`: {shown}");
    }
    for errors in ["2>&1 | cat", "2> errors"] {
        let shown = at_a_terminal(&shell, &format!("{} {errors}", commands[0]), "no");
        assert!(shown.contains("for good") && shown.contains("to go on"), "`{errors}`: {shown}");
    }
    let revoked =
        || shell.json(&format!("status {CLUSTER} --json"))["servers"][0]["revoked"].take();
    assert_eq!(revoked(), serde_json::json!([]));
    assert!(at_a_terminal(&shell, &commands[0], "revoke").contains("\"bob\" is revoked"));
    assert!(at_a_terminal(&shell, &format!("{} --yes", commands[1]), "").contains("is out of"));
}
