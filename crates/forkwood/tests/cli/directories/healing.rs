//! A server gets its own state back, whatever it has lost of it or left unfinished.

use super::{archives, assert_does_not_start, stop};
use crate::support::{CLUSTER, Shell, eventually};
use serde_json::json;
use std::fs;

#[test]
fn a_follower_that_has_lost_its_own_chain_file_copies_the_state() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.kill("c/node-2/pid");
    fs::remove_file(shell.path("c/node-2/data/chain")).unwrap();
    shell.ok("cluster up --dir c");
    stop(&shell);
    assert!(shell.ok("verify --data c/node-2/data").contains("up to block 2"));
}

#[test]
fn a_follower_that_the_first_release_left_in_mid_copy_joins() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    for left in [&["copying"][..], &["copying", "chain.new"]] {
        shell.kill("c/node-2/pid");
        fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
        fs::create_dir_all(shell.path("c/node-2/data/base/top")).unwrap();
        shell.write("c/node-2/data/base/top/0.nodes", "half a file");
        left.iter().for_each(|file| shell.write(&format!("c/node-2/data/{file}"), ""));
        assert!(shell.ok("upgrade --config c/node-2/server.toml").contains("needs no upgrade"));
        shell.ok("cluster up --dir c");
    }
}

#[test]
fn a_follower_that_the_first_release_left_while_it_checked_its_copy_joins() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.kill("c/node-2/pid");
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0/data.tar.xz");
    let steps = format!("rm -r data && tar -xJf {fixture} embedded && mv embedded data");
    shell.sh("c/node-2", &steps);
    shell.sh("c/node-2/data", "mv chain chain.new && touch copying");
    assert!(shell.ok("upgrade --config c/node-2/server.toml").contains("needs no upgrade"));
    shell.ok("cluster up --dir c");
}

#[test]
fn a_voter_that_has_only_its_log_needs_no_upgrade() {
    let shell = Shell::with_cluster("");
    shell.kill("c/node-3/pid");
    shell.sh("c/node-3", "mv data old && mkdir data && mv old/raft data");
    assert!(shell.ok("upgrade --config c/node-3/server.toml").contains("needs no upgrade"));
    shell.ok("cluster up --dir c");
}

#[test]
fn a_server_takes_a_whole_data_directory_from_another_and_heals_from_any_lost_slot() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok("cluster add --dir c");
    shell.commit_blocks(CLUSTER, 1..=3);
    stop(&shell);
    fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
    fs::rename(shell.path("c/node-3/data"), shell.path("c/node-2/data")).unwrap();
    shell.ok("cluster up --dir c");
    for lost in 0..2 {
        shell.kill("c/node-3/pid");
        for place in ["", "base", "layers"].map(|it| shell.path("c/node-3/data").join(it)) {
            let other = usize::from(place.ends_with("base"));
            fs::remove_file(place.join(format!("superblock-{}", lost ^ other))).unwrap();
        }
        shell.ok("cluster up --dir c");
    }
}

#[test]
fn a_server_heals_without_its_volumes_and_with_a_base_that_has_only_its_superblock() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.commit_blocks(CLUSTER, 1..=3);
    for lost in [&["base", "layers"][..], &["base/top", "base/part-1", "base/keys"]] {
        shell.kill("c/node-2/pid");
        lost.iter()
            .for_each(|dir| fs::remove_dir_all(shell.path("c/node-2/data").join(dir)).unwrap());
        let mut server = shell.serve("c/node-2");
        let log = || shell.read("c/node-2/log");
        eventually("it copies or refuses", || log().contains("copied") || log().contains("Mount"));
        assert!(!log().contains("Mount") && server.wait().unwrap().success(), "{}", log());
        shell.ok("cluster up --dir c");
    }
}

#[test]
fn a_voter_heals_from_its_base_as_it_was_founded() {
    let shell = Shell::with_cluster("");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.kill("c/node-3/pid");
    let (data, base) = (shell.path("c/node-3/data"), shell.path("c/node-3/data/base"));
    fs::rename(&data, shell.path("later")).unwrap();
    fs::rename(shell.voters_file("c/node-3"), shell.path("voters")).unwrap();
    shell.ok("found --config c/node-3/server.toml");
    fs::rename(shell.path("voters"), shell.voters_file("c/node-3")).unwrap();
    fs::rename(&base, shell.path("founded")).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::rename(shell.path("later"), &data).unwrap();
    fs::remove_dir_all(&base).unwrap();
    fs::rename(shell.path("founded"), &base).unwrap();
    shell.ok("cluster up --dir c");
}

#[test]
fn an_archives_store_is_replaced_after_all_of_layers_is_moved_to_its_window() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=8);
    let tip = || shell.json(&format!("status {CLUSTER} --json"))["servers"][1]["tip"] == 8;
    eventually("the archive has the blocks", tip);
    shell.kill("c/node-2/pid");
    let data = shell.path("c/node-2/data");
    fs::write(data.join("layers/9.staged-1f"), "").unwrap();
    fs::rename(data.join("layers"), data.join("archive/window")).unwrap();
    fs::rename(data.join("archive"), shell.path("archive")).unwrap();
    fs::remove_dir_all(&data).unwrap();
    fs::create_dir(&data).unwrap();
    fs::rename(shell.path("archive"), data.join("archive")).unwrap();
    shell.ok("cluster up --dir c");
    let roots = Vec::from_iter((0..=8).map(|block| json!({"op": "roots", "block": block})));
    assert!(shell.script(CLUSTER, &roots).iter().all(|it| it.get("error").is_none()));
}

#[test]
fn an_archive_that_is_emptied_as_its_refusal_says_keeps_its_window_also_the_second_time() {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 8");
    let data = shell.path("c/node-2/data");
    let roots = Vec::from_iter((0..=12).map(|block| json!({"op": "roots", "block": block})));
    shell.commit_blocks(CLUSTER, 1..=12);
    for (tip, missed) in [(12, 13..=32), (32, 33..=34)] {
        eventually("the archive has the blocks", || archives(&shell, "tip") == tip);
        stop(&shell);
        fs::remove_dir_all(data.join("base")).unwrap();
        fs::create_dir(data.join("base")).unwrap();
        let mut voter = shell.serve("c/node-1");
        eventually("it serves", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
        shell.commit_blocks(CLUSTER, missed);
        assert!(voter.wait().unwrap().success());

        assert_does_not_start(&shell, "c/node-2", "delete all but any archive/");
        // A full history would have left it there.
        shell.sh("c/node-2/data/layers", &format!("mkdir window && mv {} window/", tip - 2));
        let log = shell.read("c/node-2/log");
        let first = log.split("first run `").nth(1).and_then(|it| it.split('`').next());
        let steps = format!("{} && ls | grep -vx archive | xargs rm -r", first.unwrap_or("true"));
        shell.sh("c/node-2/data", &steps);
        shell.ok("cluster up --dir c");
        let answers = || shell.script(CLUSTER, &roots);
        eventually("every block is read", || answers().iter().all(|it| it.get("error").is_none()));
    }
}

#[test]
fn a_server_heals_from_a_volume_that_is_older_than_its_last_emptying() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.kill("c/node-2/pid");
    fs::rename(shell.path("c/node-2/data"), shell.path("old")).unwrap();
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.kill("c/node-2/pid");
    fs::remove_dir_all(shell.path("c/node-2/data/layers")).unwrap();
    fs::rename(shell.path("old/layers"), shell.path("c/node-2/data/layers")).unwrap();
    shell.ok("cluster up --dir c");
}

#[test]
fn a_follower_that_the_second_release_left_before_its_copy_saved_any_progress_joins() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    let data = shell.path("c/node-2/data");
    let leave = |dirs: &[&str], file: Option<&str>| {
        fs::remove_dir_all(&data).unwrap();
        dirs.iter().for_each(|dir| fs::create_dir_all(data.join(dir)).unwrap());
        file.inspect(|file| fs::write(data.join(file), "half a file").unwrap());
    };
    let all = ["incoming", "base/incoming", "layers/incoming"];
    for (dirs, file) in [(&all[..1], None), (&all[..], Some("incoming/progress.tmp"))] {
        shell.kill("c/node-2/pid");
        leave(dirs, file);
        assert!(shell.ok("upgrade --config c/node-2/server.toml").contains("needs no upgrade"));
        shell.ok("cluster up --dir c");
    }
    shell.kill("c/node-2/pid");
    for file in ["incoming/mail.txt", "base/notes.txt"] {
        leave(&all, Some(file));
        assert_does_not_start(&shell, "c/node-2", "nothing shows that they are this server's");
    }
}
