//! A server that stops with its standard input does so in good order.

use crate::support::{Shell, eventually};
use rustix::process::{Pid, Signal, kill_process};

/// `Child::wait` closes the input, so a parent that signals and waits sends both at once.
#[tokio::test(flavor = "multi_thread")]
async fn a_first_signal_does_not_cut_short_a_stop_that_the_inputs_end_has_begun() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.kill("c/node-2/pid");
    let config = shell.read("c/node-2/server.toml");
    shell.write("c/node-2/server.toml", format!("stop_timeout_ms = 100000\n{config}"));
    let mut follower = shell.serve("c/node-2");
    let row = || shell.status()["servers"][1].clone();
    eventually("it is ready", || row()["ready"] == true);
    let client = forkwood_access::target::connect(&shell.path("c/client.toml")).await.unwrap();
    let fork = client.on(2).fork(None).await.unwrap();

    drop(follower.stdin.take());
    eventually("it has begun to stop", || row()["draining"] == true);
    kill_process(Pid::from_child(&follower), Signal::TERM).unwrap();
    fork.commit(vec![]).await.unwrap();
    assert!(follower.wait().unwrap().success());
}
