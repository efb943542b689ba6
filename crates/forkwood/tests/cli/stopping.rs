//! SIGTERM loses no fork that ends in time, and waits for nothing in vain.

use crate::support::{CLUSTER, Shell, eventually};
use forkwood_client::{Client, ReplayableFork};
use forkwood_trees::{BlockNumber, Code, Field, TreeId, Write};
use rustix::process::{Pid, Signal, kill_process};
use std::process::Child;
use std::time::{Duration, Instant};

/// Longer than a server waits for a fork in mid-slot.
const LONG_PAUSE: Duration = Duration::from_secs(8);
/// Longer than a connection waits for a silent peer, and shorter than a fork does.
const SHORT_SILENCE: Duration = Duration::from_secs(4);
/// Well below the time for which it waits for any fork.
const PROMPT: Duration = Duration::from_secs(15);

/// Three voters, each with these lines in its config.
fn voters(settings: &str) -> (Shell, Vec<Child>) {
    let shell = Shell::with_cluster("");
    shell.ok("cluster down --dir c");
    let start = |id| {
        let file = format!("c/node-{id}/server.toml");
        shell.write(&file, format!("{settings}\n{}", shell.read(&file)));
        shell.serve(&format!("c/node-{id}"))
    };
    let servers = Vec::from_iter((1..=3).map(start));
    until_all_are_ready(&shell);
    (shell, servers)
}

fn until_all_are_ready(shell: &Shell) {
    let is_ready = |at| shell.status()["servers"][at]["ready"] == true;
    eventually("all are ready", || (0..3usize).all(is_ready));
}

async fn connect(shell: &Shell) -> Client {
    forkwood_access::target::connect(&shell.path("c/client.toml")).await.unwrap()
}

fn signal(server: &Child, signal: Signal) {
    kill_process(Pid::from_child(server), signal).unwrap();
}

fn runs(server: &mut Child) -> bool {
    server.try_wait().unwrap().is_none()
}

#[track_caller]
fn assert_ends_promptly(server: &mut Child) {
    let began = Instant::now();
    eventually("it ends", || !runs(server));
    assert!(server.wait().unwrap().success());
    assert!(began.elapsed() < PROMPT, "{:?}", began.elapsed());
}

fn note() -> Write {
    Write::default().with(TreeId::NOTES, [Field::from(7)])
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_makes_way_at_once_and_votes_until_its_idle_fork_has_committed() {
    let (shell, mut servers) = voters("stop_timeout_ms = 100000");
    let client = connect(&shell).await;
    let id = client.status_of(1).await.unwrap().leader.unwrap();
    let at = id as usize - 1;
    let fork = client.on(id).fork(None).await.unwrap();
    signal(&servers[at], Signal::TERM);
    tokio::time::sleep(LONG_PAUSE).await;

    let status = client.status_of(id).await.unwrap();
    assert!(status.draining && !status.ready);
    let successor = status.leader.filter(|leader| *leader != id).unwrap();
    shell.fails(&format!("admin undrain {id} {CLUSTER}"), &["has been told to stop"]);
    assert_eq!(client.on(id).fork(None).await.err().unwrap().code, Code::Unavailable);
    // The commit now needs its vote.
    shell.kill(&format!("c/node-{}/pid", 6 - id - successor));
    fork.write(note()).await.unwrap();
    assert_eq!(fork.commit(vec![]).await.unwrap().number, BlockNumber(1));
    assert_ends_promptly(&mut servers[at]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_silence_of_all_its_peers_does_not_end_the_wait_for_a_fork() {
    let (shell, mut servers) = voters("stop_timeout_ms = 100000");
    let client = connect(&shell).await;
    let fork = client.on(1).fork(None).await.unwrap();
    fork.write(note()).await.unwrap();
    signal(&servers[0], Signal::TERM);
    eventually("it drains", || shell.status()["servers"][0]["draining"] == true);
    servers[1..].iter().for_each(|server| signal(server, Signal::STOP));
    tokio::time::sleep(SHORT_SILENCE).await;
    servers[1..].iter().for_each(|server| signal(server, Signal::CONT));

    assert!(runs(&mut servers[0]));
    assert_eq!(fork.commit(vec![]).await.unwrap().number, BlockNumber(1));
    assert_ends_promptly(&mut servers[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replayable_fork_moves_at_its_next_call_which_ends_the_stop() {
    let (shell, mut servers) = voters("");
    let client = connect(&shell).await;
    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    let id = fork.server();
    signal(&servers[id as usize - 1], Signal::TERM);
    while fork.server() == id {
        fork.submit(vec![note().into()]).await.remove(0).unwrap();
    }
    assert_ends_promptly(&mut servers[id as usize - 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_never_ends_holds_a_server_only_for_the_set_time() {
    let (shell, mut servers) = voters("stop_timeout_ms = 10000");
    let _fork = connect(&shell).await.on(2).fork(None).await.unwrap();
    let began = Instant::now();
    signal(&servers[1], Signal::TERM);
    eventually("it ends", || !runs(&mut servers[1]));
    assert!((Duration::from_secs(7)..PROMPT).contains(&began.elapsed()), "{:?}", began.elapsed());
    assert!(shell.read("c/node-2/log").contains("forks that are still open"));
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_that_all_stop_at_once_wait_for_no_idle_fork() {
    let (shell, mut servers) = voters("");
    let client = connect(&shell).await;
    let _forks = [client.on(1).fork(None).await.unwrap(), client.on(2).fork(None).await.unwrap()];
    servers.iter().for_each(|server| signal(server, Signal::TERM));
    servers.iter_mut().for_each(assert_ends_promptly);
}

#[test]
fn a_voter_stays_while_another_that_the_chain_needs_catches_up() {
    stays_for_a_voter_that_catches_up(|_| std::thread::sleep(LONG_PAUSE));
}

#[test]
fn it_does_so_through_a_short_silence_of_that_voter() {
    stays_for_a_voter_that_catches_up(|joining| {
        signal(joining, Signal::STOP);
        std::thread::sleep(SHORT_SILENCE);
        signal(joining, Signal::CONT);
    });
}

fn stays_for_a_voter_that_catches_up(meanwhile: impl Fn(&Child)) {
    let (shell, mut servers) = voters("stop_timeout_ms = 100000");
    shell.kill("c/node-3/pid");
    // It answers its peers, and gets no further while its disk refuses every write.
    shell.write("ailment", "Full");
    shell.commit_blocks(CLUSTER, 1..=2);
    let line = "serve --config c/node-3/server.toml --stop-with-stdin --simulate-disk=ailment";
    servers[2] = shell.command(line).spawn().unwrap();
    eventually("it is joining", || shell.status()["servers"][2]["joining"] == true);
    signal(&servers[1], Signal::TERM);
    meanwhile(&servers[2]);
    assert!(runs(&mut servers[1]));
    shell.commit_blocks(CLUSTER, 3..=3);

    shell.write("ailment", "None");
    eventually("it has caught up", || shell.status()["servers"][2]["ready"] == true);
    assert_ends_promptly(&mut servers[1]);
    shell.commit_blocks(CLUSTER, 4..=4);
}
