//! `cluster up`, `cluster down` and `serve` manage real processes and keep their data.

use crate::support::{CLUSTER, FORKWOOD, Shell, eventually, free_addresses, http_get};
use forkwood_cluster::local::LocalCluster;
use forkwood_trees::ServerId;
use serde_json::json;
use std::io::{BufRead, BufReader, Write};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};

#[test]
fn a_reopened_cluster_has_its_blocks_and_its_settings() {
    let shell = Shell::with_cluster("--leaves 5000 --history-blocks 8");
    shell.commit_blocks(CLUSTER, 1..=12);
    let tip = shell.json(&format!("tip {CLUSTER} --json"));
    assert_eq!(tip["trees"]["notes"]["size"], 2000 + 12 * 20);

    let pid = shell.read("c/node-2/pid");
    shell.ok("cluster up --dir c");
    assert_eq!(shell.read("c/node-2/pid"), pid, "a running server is left alone");
    shell.ok("cluster down --dir c");
    shell.ok("cluster down --dir c");
    shell.fails("cluster up --dir c --voters 5", &["--voters 3"]);
    shell.fails("cluster up --dir c --leaves 1", &["--leaves 5000"]);
    shell.fails("cluster up --dir c --profile aztec", &["ledgerline"]);
    shell.fails("cluster down --dir elsewhere", &["elsewhere"]);

    shell.ok("cluster up --dir c --leaves 5000 --history-blocks 8");
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json")), tip);
}

#[test]
fn down_stops_a_server_that_was_restarted_by_hand() {
    let shell = Shell::with_cluster("");
    shell.fails("serve --config c/node-2/server.toml", &["already running"]);
    shell.kill("c/node-2/pid");
    let reachable =
        || shell.json(&format!("status {CLUSTER} --json"))["servers"][1]["reachable"] == true;
    eventually("server 2 is seen to be dead", || !reachable());

    let mut by_hand = shell.serve("c/node-2");
    eventually("server 2 is back", reachable);
    assert_eq!(shell.read("c/node-2/pid").trim(), by_hand.id().to_string());
    shell.ok("cluster down --dir c");
    eventually("server 2 has ended", || by_hand.try_wait().unwrap().is_some());
    assert!(by_hand.wait().unwrap().success());
}

#[test]
fn down_returns_only_once_a_server_has_ended() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    // A log that nobody reads makes it linger.
    let (_unread, mut log) = std::io::pipe().unwrap();
    let mut serve = shell.command("serve --config c/node-1/server.toml --stop-with-stdin");
    let mut server = serve.stderr(log.try_clone().unwrap()).spawn().unwrap();
    std::thread::spawn(move || log.write_all(&vec![0; 4 << 20]));
    eventually("it runs", || shell.read("c/node-1/pid").trim() == server.id().to_string());
    shell.ok("cluster up --dir c");
    shell.ok("cluster down --dir c");
    let ended = server.try_wait().unwrap();
    let status = server.wait().unwrap();
    assert_eq!(ended, Some(status), "it still ran");
}

#[tokio::test(flavor = "multi_thread")]
async fn up_outlasts_a_call_that_fails_after_the_server_has_served() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    let cluster = LocalCluster::open(&shell.path("c"), FORKWOOD.as_ref()).unwrap();
    let ([behind], id) = (free_addresses(), ServerId(1));
    cluster.edit_config(id, |config| config.listen = Some(behind.clone())).unwrap();
    let front = TcpListener::bind(&cluster.config(id).unwrap().member().unwrap().address).await;
    let front = front.unwrap();
    let _servers = [shell.serve("c/node-1")];
    let monitor = cluster.config(id).unwrap().monitor.unwrap().to_string();
    eventually("it listens", || shell.read("c/node-1/log").contains("listening"));
    eventually("it is ready", || http_get(&monitor, "/ready").contains(" 200 "));
    tokio::spawn(async move {
        // So the connection fails that follows the first call to succeed.
        for passes in (1..).flat_map(|run| (0..=run).map(move |it| it < run)) {
            let (mut client, _) = front.accept().await.unwrap();
            if let (true, Ok(mut server)) = (passes, TcpStream::connect(&behind).await) {
                tokio::spawn(async move { copy_bidirectional(&mut client, &mut server).await });
            }
        }
    });
    shell.ok("cluster up --dir c");
}

#[test]
fn down_spares_a_process_that_has_a_dead_servers_pid() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    let mut stranger = shell.command("run").spawn().unwrap();
    shell.write("c/node-1/pid", stranger.id().to_string());
    shell.ok("cluster down --dir c");
    assert!(stranger.wait().unwrap().success());
}

#[test]
fn a_server_that_cannot_start_is_reported_with_its_own_words() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    std::fs::remove_file(shell.path("c/node-1/node-1.key")).unwrap();
    shell.fails("cluster up --dir c", &["server 1 has stopped", "node-1.key"]);
    let config = shell.read("c/node-1/server.toml");
    shell.write("c/node-1/server.toml", format!("\nlisten_on = 1\n{config}"));
    shell.fails("serve --config c/node-1/server.toml", &["server.toml", "line 2", "listen_on"]);
}

#[test]
fn a_stopped_servers_chain_can_be_read_but_not_changed() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.fails("run --data c/node-1/data", &["in use"]);
    shell.ok("cluster down --dir c");
    let lines = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
    let answers = shell.script("--data c/node-1/data", &lines);
    assert_eq!(
        (&answers[0]["base"], &answers[1]["error"]),
        (&json!(2), &json!("permission_denied"))
    );
}

#[test]
fn a_proposal_that_outlives_its_fork_is_listed_among_the_pins() {
    let shell = Shell::with_cluster("--voters 1");
    let seal = [json!({"op": "fork", "name": "f"}), json!({"op": "seal", "fork": "f"})];
    shell.script(CLUSTER, &[&seal[..], &[json!({"op": "close", "fork": "f"})]].concat());
    shell.commit_blocks(CLUSTER, 1..=2);
    eventually("no fork is left", || shell.json(&format!("forks {CLUSTER} --json")) == json!([]));
    let pins = shell.ok(&format!("forks {CLUSTER} --pins"));
    let cells: Vec<_> = pins.split_whitespace().collect();
    assert!(cells.windows(4).any(|row| row == ["0", "admin", "0", "1"]), "{pins}");
    assert!(shell.ok(&format!("status {CLUSTER} --json")).contains(r#""pins":1,"#));
}

#[test]
fn a_script_keeps_an_idle_fork_past_its_lease() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    let config = shell.read("c/node-1/server.toml");
    shell.write("c/node-1/server.toml", config.replace("[limits]", "[limits]\nlease_ms = 8000"));
    shell.ok("cluster up --dir c");

    let mut run = shell.command(&format!("run {CLUSTER}")).spawn().unwrap();
    let mut answers = BufReader::new(run.stdout.take().unwrap()).lines();
    let mut ask = |line: serde_json::Value| {
        writeln!(run.stdin.as_ref().unwrap(), "{line}").unwrap();
        answers.next().unwrap().unwrap()
    };
    assert_eq!(ask(json!({"op": "fork", "name": "f"})), r#"{"base":0}"#);
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert!(shell.ok(&format!("forks {CLUSTER} --pins")).contains("admin"));
    assert_eq!(ask(json!({"op": "checkpoint", "fork": "f"})), r#"{"depth":1}"#);

    // A lost fork says so, and gives its name back.
    shell.ok("cluster down --dir c");
    shell.ok("cluster up --dir c");
    assert!(ask(json!({"op": "keep", "fork": "f"})).contains("fork_not_found"));
    assert_eq!(ask(json!({"op": "fork", "name": "f"})), r#"{"base":0}"#);
    assert!(run.wait().unwrap().success());
    assert_eq!(shell.json(&format!("forks {CLUSTER} --json")), json!([]));
}

#[test]
fn up_on_a_copy_does_not_take_the_originals_servers_for_its_own() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    forkwood_cluster::local::copy_tree(&shell.path("c"), &shell.path("copy")).unwrap();
    shell.ok("cluster up --dir c");
    shell.fails("cluster up --dir copy", &["server 1 has stopped", "in use"]);
}

#[test]
fn a_cluster_comes_up_without_any_of_its_founding_voters() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster add --dir c --voter");
    shell.ok(&format!("admin remove 1 {CLUSTER}"));
    shell.ok("cluster down --dir c");
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 1..=1);
}
