//! A server that starts on a full disk goes on once there is room.

use super::stop;
use crate::support::{CLUSTER, Shell, eventually};

#[test]
fn a_start_that_has_to_write_waits_for_room() {
    let shell = Shell::with_cluster("--voters 1 --holders 1 --copies 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    stop(&shell);
    shell
        .sh("c", "rm node-1/data/superblock-? node-1/data/*/superblock-? node-2/data/superblock-?");
    shell.write("ailment", "Full");
    let mut servers = [1, 2].map(|id| {
        let log = std::fs::File::create(shell.path(format!("log-{id}"))).unwrap();
        let options = "--stop-with-stdin --simulate-disk ailment";
        let line = format!("serve --config c/node-{id}/server.toml {options}");
        shell.command(&line).stderr(log).spawn().unwrap()
    });
    let has_tried =
        |log| ["no storage space", "listening", "holding"].map(|it| shell.read(log).contains(it));
    eventually("both have tried", || {
        ["log-1", "log-2"].iter().all(|log| has_tried(log).contains(&true))
    });
    assert!(has_tried("log-1")[0], "{}", shell.read("log-1"));
    shell.write("ailment", "None");
    let status =
        || String::from_utf8(shell.output(&format!("status {CLUSTER} --json"), b"").stdout);
    eventually("both serve", || {
        assert!(servers.iter_mut().all(|it| it.try_wait().unwrap().is_none()), "one has exited");
        status().unwrap().matches("\"ready\":true").count() == 2
    });
    shell.commit_blocks(CLUSTER, 3..=3);
}
