//! A state outgrows its disks while it is being written, and answers as one that never moved.

use crate::support::{CLUSTER, FORKWOOD, Shell, eventually, free_addresses};
use forkwood_client::{Client, ClientConfig};
use forkwood_cluster::layout::Layout;
use forkwood_cluster::local::{LocalCluster, copy_tree};
use forkwood_server::ServerConfig;
use forkwood_trees::ServerId;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::process::Child;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Runs `command` while blocks are committed from `first` on, and returns the last of them.
fn under_load(shell: &Shell, first: u64, command: &str) -> u64 {
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let load = scope.spawn(|| {
            let mut block = first;
            // A restart may lose the fork in hand, and the block is then made again.
            while !done.load(Relaxed) || block == first {
                let answers = shell.script(CLUSTER, &block_lines(block));
                let is_whole = answers.iter().all(|answer| answer.get("error").is_none());
                assert!(is_whole || answers[2].get("error").is_some(), "{answers:?}");
                block += u64::from(is_whole);
            }
            block - 1
        });
        let output = shell.output(command, b"");
        done.store(true, Relaxed);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        load.join().unwrap()
    })
}

fn block_lines(block: u64) -> [Value; 3] {
    let keys: Vec<_> = (1..=20_u64).map(|n| format!("{:#x}{block:058x}", n % 2 + 2 * n)).collect();
    let leaves = json!({"notes": keys, "nullifiers": keys, "public_data": [["0x77", keys[0]]]});
    [
        json!({"op": "fork", "name": "f"}),
        json!({"op": "write", "fork": "f", "leaves": leaves}),
        json!({"op": "commit", "fork": "f"}),
    ]
}

fn answers(shell: &Shell, target: &str, block: u64) -> Vec<Value> {
    let mut questions = vec![json!({"op": "roots", "block": block})];
    for tree in ["notes", "nullifiers", "public_data"] {
        for index in (0..20_000).step_by(1500) {
            questions.push(json!({"op": "leaf", "block": block, "tree": tree, "index": index}));
            questions.push(json!({"op": "path", "block": block, "tree": tree, "index": index}));
            let key = format!("{index:#x}{}", "1".repeat(59));
            questions
                .push(json!({"op": "low_leaf", "block": block, "tree": "nullifiers", "key": key}));
        }
    }
    shell.script(target, &questions)
}

/// The same answers as a cluster of one that is given the same blocks.
fn assert_true_to_a_whole_base(shell: &Shell, target: &str, tip: u64) {
    let reference = Shell::with_cluster("--voters 1 --leaves 60000");
    reference.script(CLUSTER, &(1..=tip).flat_map(block_lines).collect::<Vec<_>>());
    // After a restore its number is not its height.
    let number = shell.json(&format!("tip {target} --json"))["block"].as_u64().unwrap();
    assert_eq!(u64::from(forkwood_trees::BlockNumber(number).serial()), tip);
    assert_eq!(answers(shell, target, number), answers(&reference, CLUSTER, tip));
}

fn parts_held(shell: &Shell, target: &str) -> Vec<usize> {
    let status = shell.json(&format!("status {target} --json"));
    let servers = status["servers"].as_array().unwrap().iter();
    servers.map(|server| server["parts"].as_array().unwrap().len()).collect()
}

#[test]
fn a_whole_base_becomes_spread_and_then_takes_more_holders() {
    let shell = Shell::with_cluster("--leaves 60000 --history-blocks 4");
    shell.fails("cluster grow --dir c --holders 4", &["a multiple of 3"]);
    let tip = under_load(&shell, 1, "cluster grow --dir c --holders 3");
    assert_eq!(parts_held(&shell, CLUSTER), [0, 0, 0, 4, 4, 4]);
    assert!(!shell.path("c/node-1/data/base/part-1").exists());

    let tip = under_load(&shell, tip + 1, "cluster grow --dir c --holders 3");
    assert_eq!(parts_held(&shell, CLUSTER), [0, 0, 0, 2, 2, 2, 2, 2, 2]);
    shell.ok("cluster down --dir c");
    for id in 1..=9 {
        shell.ok(&format!("verify --data c/node-{id}/data"));
    }
    shell.ok("cluster up --dir c");
    assert_true_to_a_whole_base(&shell, CLUSTER, tip);
}

#[test]
fn a_write_protected_backup_is_restored_onto_holders_that_each_get_their_share() {
    let shell = Shell::with_cluster("--voters 1 --leaves 60000 --history-blocks 4");
    shell.script(CLUSTER, &(1..=9).flat_map(block_lines).collect::<Vec<_>>());
    shell.ok(&format!("backup {CLUSTER} --to b"));
    let chmod =
        |mode| std::process::Command::new("chmod").args(["-R", mode]).arg(shell.path("b")).status();
    assert!(chmod("a-w").unwrap().success());

    let [voter, second, third] = free_addresses();
    shell.ok(&format!("init --dir new --parts 3 --voters {voter} --followers {second},{third}"));
    // The root of a volume is not quite empty.
    std::fs::create_dir_all(shell.path("new/node-1/data/lost+found")).unwrap();
    for id in 1..=3 {
        shell.ok(&format!("restore --from b --config new/node-{id}/server.toml"));
        assert!(shell.ok(&format!("verify --data new/node-{id}/data")).contains("4 of 12 parts"));
    }
    shell.fails("restore --from b --config new/node-1/server.toml", &["not empty"]);
    assert!(chmod("u+w").unwrap().success());

    let _servers = shell.found_and_serve("new");
    let new = "--cluster new/client.toml";
    eventually("the parts are served", || parts_held(&shell, new) == [4, 4, 4]);
    shell.script(new, &block_lines(10));
    assert_true_to_a_whole_base(&shell, new, 10);
}

#[test]
fn on_real_hosts_the_command_says_what_to_start_and_a_whole_base_outlasts_an_early_restart() {
    let shell = Shell::new();
    let [voter, holder] = free_addresses();
    shell.ok(&format!("init --dir real --voters {voter} --leaves 60000"));
    shell.ok("found --config real/node-1/server.toml --history-blocks 4");
    let real = "--cluster real/client.toml";
    let serves = || shell.output(&format!("tip {real}"), b"").status.success();
    let mut server = shell.serve("real/node-1");
    eventually("it serves", serves);
    shell.script(real, &(1..=6).flat_map(block_lines).collect::<Vec<_>>());
    let start_growing =
        || shell.command(&format!("grow --dir real --holders {holder}")).spawn().unwrap();
    let await_words = |grow: &mut Child, words: &str| {
        let mut lines = BufReader::new(grow.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains(words)), "it never said {words:?}");
    };
    let mut interrupted = start_growing();
    await_words(&mut interrupted, "forkwood serve");
    interrupted.kill().unwrap();
    interrupted.wait().unwrap();

    // The holder has not been started, so the voter must not give up the only copy.
    assert!(server.wait().unwrap().success());
    let whole = shell.read("real/node-1/server.toml");
    let spread = "[spread]\nparts = 4\ncopies = 1\ncopy = 1\nfrom_whole_base = true";
    shell.write("real/node-1/server.toml", format!("{whole}\n{spread}"));
    shell.fails("serve --config real/node-1/server.toml", &["keeps its whole base"]);
    shell.write("real/node-1/server.toml", whole);
    let mut server = shell.serve("real/node-1");
    eventually("it serves again", serves);

    let mut new_holder = shell.serve("real/node-2");
    let mut grow = start_growing();
    await_words(&mut grow, "and restart it");
    assert!(server.wait().unwrap().success());
    let mut server = shell.serve("real/node-1");
    assert!(grow.wait().unwrap().success());
    assert_eq!(parts_held(&shell, real), [0, 4]);
    assert_true_to_a_whole_base(&shell, real, 6);
    assert!(server.wait().unwrap().success() && new_holder.wait().unwrap().success());
}

#[test]
fn a_growth_keeps_what_was_revoked_and_moved_on_the_hosts() {
    let shell = Shell::new();
    let [voter, second, third, fourth, fifth] = free_addresses();
    shell.ok(&format!(
        "init --dir hosts --leaves 60000 --parts 3 --voters {voter} --followers {second},{third}"
    ));
    copy_tree(&shell.path("hosts"), &shell.path("kept")).unwrap();
    let stop = |mut server: Child| assert!(server.wait().unwrap().success());
    shell.found_and_serve("hosts").into_iter().for_each(stop);
    let config =
        |dir: &str, id| ServerConfig::load(shell.path(format!("{dir}/node-{id}/server.toml")));
    let holds = |dir, id| config(dir, id).unwrap().spread.unwrap().holds;
    let moved = *holds("hosts", 2).first().unwrap();
    let servers = [1, 2, 3].map(|id| {
        let mut edited = config("hosts", id).unwrap();
        let holds = &mut edited.spread.as_mut().unwrap().holds;
        holds.remove(&moved);
        holds.extend((id == 1).then_some(moved));
        edited.revoked.insert("thief".to_owned().try_into().unwrap());
        shell.write(&format!("hosts/node-{id}/server.toml"), edited.to_toml().unwrap());
        shell.serve(&format!("hosts/node-{id}"))
    });
    eventually("the part has moved", || {
        let status = shell.output("status --cluster kept/client.toml --json", b"").stdout;
        String::from_utf8(status).unwrap().matches("\"ready\":true").count() == 3
            && parts_held(&shell, "--cluster kept/client.toml") == [5, 3, 4]
    });

    let mut only_kept = config("kept", 1).unwrap();
    only_kept.revoked.insert("other".to_owned().try_into().unwrap());
    shell.write("kept/node-1/server.toml", only_kept.to_toml().unwrap());
    let mut grow = shell.command(&format!("grow --dir kept --holders {fourth}")).spawn().unwrap();
    eventually("it has begun", || shell.path("kept/growing.toml").exists());
    let holder = shell.serve("kept/node-4");
    eventually("it ends", || grow.try_wait().unwrap().is_some());
    assert!(grow.wait().unwrap().success());
    assert_eq!(parts_held(&shell, "--cluster kept/client.toml"), [3, 3, 3, 3]);
    assert!(holds("kept", 1).contains(&moved) && !holds("kept", 2).contains(&moved));
    assert!(shell.ok(&format!("issue server {fifth} --dir kept")).contains("other"));
    eventually("all four refuse both", || {
        let status = shell.ok("status --cluster kept/client.toml --json");
        status.matches(r#""revoked":["other","thief"]"#).count() == 4
    });
    servers.into_iter().chain([holder]).for_each(stop);
}

#[test]
fn a_growth_that_was_killed_in_a_restart_starts_that_server_when_it_is_run_again() {
    let shell = Shell::with_cluster("");
    shell.commit_blocks(CLUSTER, 1..=1);
    let mut grow = shell.command("cluster grow --dir c --holders 3").spawn().unwrap();
    let is_spread = |id: &u64| shell.read(&format!("c/node-{id}/server.toml")).contains("[spread]");
    eventually("a voter has its new config", || (1..=3).any(|id| is_spread(&id)));
    grow.kill().unwrap();
    grow.wait().unwrap();
    let cluster = LocalCluster::open(&shell.path("c"), FORKWOOD.as_ref()).unwrap();
    let restarted = ServerId((1..=3).find(is_spread).unwrap());
    tokio::runtime::Runtime::new().unwrap().block_on(cluster.kill(restarted)).unwrap();

    let mut again = shell.command("cluster grow --dir c").spawn().unwrap();
    eventually("the growth ends", || again.try_wait().unwrap().is_some());
    assert!(again.wait().unwrap().success());
    assert_eq!(parts_held(&shell, CLUSTER), [0, 0, 0, 4, 4, 4]);
}

#[test]
fn a_growth_passes_over_an_archive_that_its_config_does_not_name() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    let first_roots = || shell.script(CLUSTER, &[json!({"op": "roots", "block": 1})]);
    let (before, config) = (first_roots(), "c/node-2/server.toml");
    let unnamed = shell.read(config).replace("archive = true", "");
    shell.write(config, &unnamed);
    shell.ok("cluster grow --dir c --holders 1");
    assert_eq!(shell.read(config), unnamed);
    assert_eq!(parts_held(&shell, CLUSTER), [0, 1, 4]);

    // Nor does the server itself give up the base that its history needs.
    shell.kill("c/node-2/pid");
    let spread = "[spread]\nparts = 4\ncopies = 1\ncopy = 1\nfrom_whole_base = true";
    shell.write(config, format!("{unnamed}\n{spread}"));
    shell.fails(&format!("serve --config {config}"), &["an archive needs a whole base"]);
    assert!(shell.path("c/node-2/data/base/part-1").exists());
    shell.write(config, unnamed);
    shell.ok("cluster up --dir c");
    eventually("the archive answers", || first_roots() == before);
}

#[test]
fn a_whole_base_that_was_restored_from_a_spread_one_grows() {
    let shell = Shell::with_cluster("--voters 1 --followers 1 --parts 2 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    let before = answers(&shell, CLUSTER, 8);
    shell.ok(&format!("backup {CLUSTER} --to b"));
    shell.ok("cluster down --dir c");

    shell.ok("cluster up --dir new --voters 1");
    shell.ok("cluster down --dir new");
    std::fs::remove_dir_all(shell.path("new/node-1/data")).unwrap();
    std::fs::remove_file(shell.voters_file("new/node-1")).unwrap();
    shell.ok("restore --from b --config new/node-1/server.toml");
    shell.ok("found --config new/node-1/server.toml");
    shell.ok("cluster up --dir new");
    shell.ok("cluster grow --dir new --holders 1");
    let new = "--cluster new/client.toml";
    assert_eq!(parts_held(&shell, new), [0, 4]);
    assert!(!shell.path("new/node-1/data/base/part-8").exists());
    assert_eq!(answers(&shell, new, 8), before);
}

#[test]
fn a_voter_whose_whole_base_is_from_before_the_growth_rejoins_also_if_it_is_damaged() {
    let shell = Shell::with_cluster("--leaves 60000 --history-blocks 4");
    shell.script(CLUSTER, &(1..=8).flat_map(block_lines).collect::<Vec<_>>());
    shell.ok("cluster down --dir c");
    let (data, old) = (shell.path("c/node-1/data"), shell.path("old"));
    forkwood_cluster::local::copy_tree(&data, &old).unwrap();
    shell.ok("cluster up --dir c");
    shell.ok("cluster grow --dir c --holders 3");

    for lost in [None, Some("layers/7"), Some("base/part-1/manifest")] {
        shell.kill("c/node-1/pid");
        std::fs::remove_dir_all(&data).unwrap();
        forkwood_cluster::local::copy_tree(&old, &data).unwrap();
        lost.inspect(|file| std::fs::remove_file(data.join(file)).unwrap());
        shell.ok("cluster up --dir c");
    }
    assert_true_to_a_whole_base(&shell, CLUSTER, 8);
}

#[test]
fn a_growth_restarts_no_voter_beside_a_dead_one_and_passes_a_drained_one() {
    let shell = Shell::with_cluster("");
    shell.kill("c/node-3/pid");
    shell.ok("cluster grow --dir c --holders 3");
    shell.ok(&format!("admin drain 2 {CLUSTER}"));
    let mut grow = shell.command("cluster grow --dir c --holders 3").spawn().unwrap();
    eventually("the growth ends", || grow.try_wait().unwrap().is_some());
    assert_eq!(parts_held(&shell, CLUSTER), [0, 0, 0, 2, 2, 2, 2, 2, 2]);
}

#[test]
fn a_growth_ends_beside_a_lost_holder_and_gives_its_parts_to_a_new_one() {
    let shell = Shell::with_cluster("--parts 2 --followers 3");
    shell.kill("c/node-6/pid");
    shell.ok(&format!("admin remove 6 {CLUSTER}"));
    let mut grow = shell.command("cluster grow --dir c --holders 3").spawn().unwrap();
    eventually("the growth ends", || grow.try_wait().unwrap().is_some());
    assert_eq!(parts_held(&shell, CLUSTER).iter().sum::<usize>(), 3 * 8);
}

/// Begins a growth on real hosts, and returns once it waits for the holders to be started.
fn start_growth(shell: &Shell, holders: &str) -> Child {
    let mut grow = shell.command(&format!("grow --dir c --holders {holders}"));
    let grow = grow.stderr(std::fs::File::create(shell.path("errors")).unwrap()).spawn().unwrap();
    eventually("it has begun", || shell.path("c/growing.toml").exists());
    grow
}

#[test]
fn a_growth_ends_though_an_older_server_is_removed_meanwhile() {
    let shell = Shell::with_cluster("--voters 1 --followers 1 --parts 2");
    let [address] = free_addresses();
    shell.kill("c/node-3/pid");
    let mut grow = start_growth(&shell, &address);
    shell.ok(&format!("admin remove 3 {CLUSTER}"));
    let mut holder = shell.serve("c/node-4");
    eventually("the growth ends", || grow.try_wait().unwrap().is_some());
    assert!(grow.wait().unwrap().success());
    assert!(holder.wait().unwrap().success());
}

#[test]
fn a_growth_fails_if_a_new_holder_is_removed_meanwhile() {
    let shell = Shell::with_cluster("--voters 2 --parts 2");
    let [first, second] = free_addresses();
    let mut grow = start_growth(&shell, &format!("{first},{second}"));
    let mut holder = shell.serve("c/node-5");
    eventually("it has joined", || shell.read("c/growing.toml").contains("joined = [5]"));
    assert!(holder.wait().unwrap().success());
    shell.ok(&format!("admin remove 5 --drop-parts {CLUSTER}"));
    eventually("the growth ends", || grow.try_wait().unwrap().is_some());
    assert!(!grow.wait().unwrap().success());
    assert!(shell.read("errors").contains("server 5 was removed"));
    shell.fails("grow --dir c", &["server 5 was removed"]);
}

/// Waits until servers 1 to `count` are ready, and each lists just those. `grow` may ask any.
fn until_all_list(shell: &Shell, count: u64) {
    let cluster = LocalCluster::open(&shell.path("c"), FORKWOOD.as_ref()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let lists_them = async |id| {
        let servers = vec![cluster.config(ServerId(id))?.member()?.address.clone()];
        let config = ClientConfig { servers, retry_ms: 0, ..cluster.client_config()? };
        let client = Client::connect(&config).await?;
        let listed = client.servers().len() as u64;
        anyhow::Ok(listed == count && client.status_of(id).await?.ready)
    };
    let agree = || (1..=count).all(|id| runtime.block_on(lists_them(id)).unwrap_or(false));
    eventually("all list the same servers", agree);
}

/// Server 5 has joined and been removed after its growth was killed. It still runs.
fn with_a_removed_new_holder() -> (Shell, Child) {
    let shell = Shell::with_cluster("--voters 2 --parts 2");
    let [address] = free_addresses();
    let mut grow = start_growth(&shell, &address);
    grow.kill().unwrap();
    grow.wait().unwrap();
    let holder = shell.serve("c/node-5");
    until_all_list(&shell, 5);
    shell.ok(&format!("admin remove 5 --drop-parts {CLUSTER}"));
    until_all_list(&shell, 4);
    (shell, holder)
}

#[test]
fn a_growth_fails_if_a_new_holder_joined_and_was_removed_while_none_ran() {
    let (shell, mut holder) = with_a_removed_new_holder();
    let mut grow = start_growth(&shell, &free_addresses::<1>()[0]);
    eventually("the growth ends", || grow.try_wait().unwrap().is_some());
    assert!(shell.read("errors").contains("server 5 was removed"));
    assert!(holder.wait().unwrap().success());
    let mut holder = shell.serve("c/node-5");
    until_all_list(&shell, 5);
    shell.ok("grow --dir c");
    assert!(holder.wait().unwrap().success());
}

#[test]
fn a_growth_asks_for_a_new_holder_that_was_removed_and_stopped_and_ends_once_it_is_started() {
    let (shell, mut holder) = with_a_removed_new_holder();
    assert!(holder.wait().unwrap().success());
    let mut grow = shell.command("grow --dir c").spawn().unwrap();
    let mut lines = BufReader::new(grow.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("node-5")));
    assert!(lines.any(|line| line.contains("forkwood serve")));
    let mut holder = shell.serve("c/node-5");
    eventually("the growth ends", || grow.try_wait().unwrap().is_some());
    assert!(grow.wait().unwrap().success());
    assert!(holder.wait().unwrap().success());
}

#[test]
fn a_growth_that_stops_before_its_plan_leaves_no_holder() {
    let shell = Shell::with_cluster("--voters 1");
    let layout = Layout::new(&shell.path("c")).unwrap();
    // The second holder's id does not fit in a config.
    shell.write("c/authority/last-id", (i64::MAX - 1).to_string());
    shell.fails(&format!("grow --dir c --holders {}", free_addresses::<2>().join(",")), &[]);
    assert!(shell.read("c/authority/last-id").trim().parse::<u64>().unwrap() > i64::MAX as u64);
    assert_eq!(layout.server_ids().unwrap(), [ServerId(1)]);

    shell.write("c/authority/last-id", "3");
    shell.ok("cluster grow --dir c --holders 1");
    assert_eq!(parts_held(&shell, CLUSTER), [0, 4]);
    assert_eq!(layout.server_ids().unwrap(), [ServerId(1), ServerId(4)]);
    assert!(!shell.path("c/unfinished-holders").exists());
}

#[test]
fn a_growth_that_was_killed_while_it_put_its_holders_in_place_goes_on() {
    let shell = Shell::with_cluster("--voters 1");
    let mut grow = start_growth(&shell, &free_addresses::<2>().join(","));
    grow.kill().unwrap();
    grow.wait().unwrap();
    let drafts = shell.path("c/unfinished-holders");
    std::fs::create_dir_all(&drafts).unwrap();
    for name in ["growing.toml", "node-3"] {
        std::fs::rename(shell.path("c").join(name), drafts.join(name)).unwrap();
    }
    let mut grow = start_growth(&shell, &free_addresses::<1>()[0]);
    let _holders = ["c/node-2", "c/node-3"].map(|dir| shell.serve(dir));
    until_all_list(&shell, 3);
    eventually("they have their parts", || parts_held(&shell, CLUSTER)[1..] == [4, 4]);
    assert!(!shell.path("c/node-4").exists());
    grow.kill().unwrap();
    grow.wait().unwrap();
}

#[test]
fn a_new_server_does_not_take_after_an_ended_archive() {
    for layout in ["--followers b --parts 2", "--followers b"] {
        let shell = Shell::new();
        shell.ok(&format!("init --dir c --voters a {layout}"));
        shell.ok("issue server d --archive --dir c");
        let ended = shell.read("c/node-3/server.toml").replace("archive = true", "");
        shell.write("c/node-3/server.toml", ended);
        shell.ok("issue server e --dir c");
        let settings = |id| {
            let config =
                ServerConfig::load(shell.path(format!("c/node-{id}/server.toml"))).unwrap();
            (config.takes_clients, config.spread.map(|spread| spread.parts))
        };
        assert_eq!(settings(4), settings(2));
    }
}

#[test]
fn a_voter_that_is_issued_after_an_abandoned_growth_keeps_a_whole_base() {
    let shell = Shell::with_cluster("--voters 1");
    let [holder] = free_addresses();
    let mut grow = start_growth(&shell, &holder);
    grow.kill().unwrap();
    grow.wait().unwrap();
    let is_spread = |id| shell.read(&format!("c/node-{id}/server.toml")).contains("[spread]");
    shell.ok("issue server a --voter --dir c");
    assert!(is_spread(2) && !is_spread(3));

    std::fs::remove_file(shell.path("c/growing.toml")).unwrap();
    shell.ok("cluster grow --dir c --holders 1");
    shell.ok("issue server b --voter --dir c");
    assert!(is_spread(1) && is_spread(5));
}

#[test]
fn a_growth_takes_the_configs_of_the_first_release() {
    let shell = Shell::with_cluster("--voters 1 --parts 2");
    let config = "c/node-1/server.toml";
    shell.write(config, shell.read(config).replace("[spread]\n", "[spread]\nall_keys = false\n"));
    assert!(shell.read(config).contains("all_keys"));
    shell.ok("cluster grow --dir c --holders 1");
}

#[test]
fn a_growth_names_a_dead_follower_that_it_waits_for_and_keeps_another_growth_out() {
    let shell = Shell::with_cluster("--voters 1 --followers 1 --parts 2");
    let [address] = free_addresses();
    shell.kill("c/node-3/pid");
    let mut grow = start_growth(&shell, &address);
    let mut holder = shell.serve("c/node-4");
    eventually("it names it", || shell.read("errors").contains("Waiting for server 3."));
    shell.fails("grow --dir c", &["another growth"]);
    let mut follower = shell.serve("c/node-3");
    assert!(grow.wait().unwrap().success());
    assert!(holder.wait().unwrap().success() && follower.wait().unwrap().success());
}
