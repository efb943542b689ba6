//! A client or a script that runs for long, while its cluster changes under it.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_client::{Client, ClientConfig, ExecutorView};
use forkwood_trees::{BlockNumber, Code, Field, Read, TreeId};
use serde_json::{Value, json};
use std::{
    io::{BufRead, BufReader, Write},
    time::Duration,
};

async fn connect(shell: &Shell) -> Client {
    Client::connect(&ClientConfig::load(shell.path("c/client.toml")).unwrap()).await.unwrap()
}

/// Gives a script that runs one line at a time, with its forks on this server.
fn script_on(shell: &Shell, address: &str) -> impl FnMut(Value) -> Value + use<> {
    // A script that was started just before may be reading the file.
    shell.write("c/next.toml", format!("prefer = {address:?}\n{}", shell.read("c/client.toml")));
    std::fs::rename(shell.path("c/next.toml"), shell.path("c/own.toml")).unwrap();
    #[allow(clippy::zombie_processes, reason = "it ends with its input, when the test does")]
    let mut run = shell.command("run --cluster c/own.toml").spawn().unwrap();
    let mut answers = BufReader::new(run.stdout.take().unwrap()).lines();
    move |line| {
        writeln!(run.stdin.as_ref().unwrap(), "{line}").unwrap();
        serde_json::from_str(&answers.next().unwrap().unwrap()).unwrap()
    }
}

/// Commits until only the archive, server 2, has block 1.
async fn archive_block_1(shell: &Shell, client: &Client) {
    shell.commit_blocks(CLUSTER, 2..=8);
    let (block, sizes) = (BlockNumber(1), || vec![Read::Sizes]);
    while client.on(1).read(block, sizes()).await[0].is_ok()
        || client.read(block, sizes()).await[0].is_err()
    {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subscriber_learns_of_new_servers_without_making_a_call() {
    let shell = Shell::with_cluster("--voters 1");
    let client = connect(&shell).await;
    let mut tips = client.subscribe_tip();
    tips.next().await.unwrap();
    shell.ok("cluster add --dir c");
    eventually("it knows the new server", || client.servers().len() == 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_committed_proposal_is_forked_and_read_by_its_id_on_an_archive() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    let client = connect(&shell).await;
    let id = client.on(1).fork(None).await.unwrap().seal().await.unwrap().id;
    let block = client.commit_proposal(id, vec![]).await.unwrap();
    archive_block_1(&shell, &client).await;
    assert_eq!(*client.fork_proposal(id).await.unwrap().base(), block);
    assert!(client.read_proposal(id, vec![Read::Sizes]).await[0].is_ok());
    assert_eq!(client.on(1).fork_proposal(id).await.err().unwrap().code, Code::ForkNotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_reads_its_pruned_base_without_the_archive() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=1);
    let mut config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    // A read that waited for the archive would outlast the timeout below.
    (config.prefer, config.retry_ms) = (Some(config.servers[0].clone()), 600_000);
    let client = Client::connect(&config).await.unwrap();
    let view = ExecutorView::open(&client, None).await.unwrap();
    archive_block_1(&shell, &client).await;
    shell.kill("c/node-2/pid");
    let read = view.get(TreeId::PUBLIC_DATA, Field::from(0x77));
    let read = tokio::time::timeout(Duration::from_secs(60), read).await;
    assert_eq!(read, Ok(Ok(Some(Field::from(1)))));
}

#[test]
fn a_proposal_is_found_on_a_server_whose_id_ends_like_another_s() {
    let shell = Shell::with_cluster("--voters 1");
    let [address] = free_addresses();
    shell.ok(&format!("issue server {address} --dir c"));
    let config = shell.read("c/node-2/server.toml").replace("\nid = 2\n", "\nid = 65537\n");
    shell.write("c/node-2/server.toml", config);
    let mut server = shell.serve("c/node-2");
    eventually("it serves", || {
        let status = shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
        let status: Value = serde_json::from_slice(&status).unwrap_or_default();
        status["servers"][1]["id"] == 65537 && status["servers"][1]["ready"] == true
    });
    let mut ask = script_on(&shell, &address);
    ask(json!({"op": "fork", "name": "f"}));
    let proposal = ask(json!({"op": "seal", "fork": "f"}))["proposal"].clone();
    assert_eq!(ask(json!({"op": "commit", "proposal": proposal}))["block"], 1);
    assert!(server.wait().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_keeps_its_forks_alive_within_a_short_lease() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    let config = shell.read("c/node-1/server.toml");
    shell.write("c/node-1/server.toml", config.replace("[limits]", "[limits]\nlease_ms = 1000"));
    shell.ok("cluster up --dir c");
    let client = connect(&shell).await;
    let mut ask = script_on(&shell, &client.servers()[0].address);
    // A busy machine may pause the script for a whole lease.
    let survives = |name| {
        ask(json!({"op": "fork", "name": name}));
        std::thread::sleep(Duration::from_secs(5));
        ask(json!({"op": "checkpoint", "fork": name})) == json!({"depth": 1})
    };
    assert!(["a", "b", "c"].into_iter().any(survives));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_s_write_to_a_frozen_fork_changes_nothing() {
    let shell = Shell::with_cluster("");
    let mut ask = script_on(&shell, &connect(&shell).await.servers()[0].address);
    ask(json!({"op": "fork", "name": "f"}));
    let roots = ask(json!({"op": "roots", "fork": "f"}));
    shell.kill("c/node-2/pid");
    shell.kill("c/node-3/pid");
    assert_eq!(ask(json!({"op": "commit", "fork": "f"}))["error"], "outcome_unknown");
    let write = json!({"op": "write", "fork": "f", "leaves": {"notes": ["0x1"]}});
    for change in [write, json!({"op": "seal", "fork": "f"}), json!({"op": "publish", "fork": "f"})]
    {
        assert_eq!(ask(change)["error"], "unavailable");
        assert_eq!(ask(json!({"op": "roots", "fork": "f"})), roots);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_fork_s_block_does_not_pass_for_the_next_one_of_its_name() {
    let shell = Shell::with_cluster("");
    let mut ask = script_on(&shell, &connect(&shell).await.servers()[0].address);
    let (fork, commit) = (json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"}));
    ask(fork.clone());
    shell.kill("c/node-2/pid");
    shell.kill("c/node-3/pid");
    assert_eq!(ask(commit.clone())["error"], "outcome_unknown");
    shell.ok("cluster up --dir c");
    let other = ask(json!({"op": "commit", "fork": "f", "roots": {"notes": "0x1"}}));
    assert_eq!(other["error"], "invalid_argument", "{other}");
    assert_eq!(ask(fork)["error"], "invalid_argument");
    assert_eq!(ask(commit)["error"], "outcome_unknown");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_behind_any_refusal_is_no_repeat_of_a_frozen_fork_s() {
    let slips = [
        json!({"op": "fork", "name": "f", "block": null}),
        json!({"op": "frok", "name": "f"}),
        json!({"op": "fork", "nmae": "f"}),
        json!("no object"),
        // All that shows of a `fork` line that is missing, or that has a misspelt name.
        json!({"op": "write", "fork": "f", "leaves": {"notes": ["0x1"]}}),
    ];
    let shell = Shell::with_cluster("");
    let address = connect(&shell).await.servers()[0].address.clone();
    let commit = json!({"op": "commit", "fork": "f"});
    let is_a_verdict = |it: &Value| it["block"] == 1 || it["error"] == "stale_base";
    // The last script makes no slip.
    let mut scripts = Vec::from_iter((0..=slips.len()).map(|_| script_on(&shell, &address)));
    for ask in &mut scripts {
        assert_eq!(ask(json!({"op": "fork", "name": "f"}))["base"], 0);
    }
    shell.kill("c/node-2/pid");
    shell.kill("c/node-3/pid");
    std::thread::scope(|threads| {
        for ask in &mut scripts {
            threads.spawn(|| assert_eq!(ask(commit.clone())["error"], "outcome_unknown"));
        }
    });
    shell.ok("cluster up --dir c");
    for (ask, slip) in scripts.iter_mut().zip(slips) {
        assert!(ask(slip.clone())["error"].is_string(), "{slip}");
        let answer = ask(commit.clone());
        assert_eq!(answer["error"], "outcome_unknown", "{slip}");
        assert!(is_a_verdict(&answer["earlier"]) && answer.get("block").is_none(), "{answer}");
        assert_eq!(ask(commit.clone())["earlier"]["block"], answer["earlier"]["block"]);
    }
    let verdict = scripts.last_mut().unwrap()(commit);
    assert!(is_a_verdict(&verdict), "{verdict}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_does_not_deny_a_publish_behind_a_write_that_its_lost_fork_refused() {
    let shell = Shell::with_cluster("");
    let address = connect(&shell).await.servers()[2].address.clone();
    shell.write("c/client.toml", format!("resume_ms = 2000\n{}", shell.read("c/client.toml")));
    let mut ask = script_on(&shell, &address);
    let write = |note| json!({"op": "write", "fork": "f", "leaves": {"notes": [note]}});
    let publish = json!({"op": "publish", "fork": "f"});
    assert_eq!(ask(json!({"op": "fork", "name": "f"}))["base"], 0);
    assert_eq!(ask(write("0x1")), json!({}));
    assert!(ask(publish.clone()).get("error").is_none());
    shell.kill("c/node-3/pid");
    assert_eq!(ask(write("0x2"))["error"], "fork_not_found");
    assert_eq!(ask(publish)["error"], "outcome_unknown");
}
