//! Clusters of each layout serve what their release answered.

use super::*;

#[test]
fn voters_and_a_follower_with_a_whole_base() {
    RELEASES.into_iter().for_each(|release| serves_the_released_answers(release, "whole"));
}

#[test]
fn a_voter_whose_log_is_ahead_of_its_store() {
    RELEASES.into_iter().for_each(|release| serves_the_released_answers(release, "log-ahead"));
}

/// `fixtures/make-leapt` says how far each server has got.
#[test]
fn a_chain_whose_numbers_have_leapt_keeps_them() {
    let shell = unpack_file(Release("0.3.0"), "leapt.tar.xz", &[]);
    let dirs = [1, 2, 3, 4, 5].map(|id| format!("leapt/node-{id}"));
    let addresses = free_addresses::<5>();
    move_to_addresses(&shell, &dirs, &addresses);
    let _voters = Vec::from_iter(dirs[..3].iter().map(|dir| shell.serve(dir)));
    for address in &addresses[..3] {
        shell.write("one.toml", format!("servers = [{address:?}]\nprefer = {address:?}"));
        eventually("all serve", || ready_servers(&shell, "one.toml") == 3);
        assert_eq!(shell.ok("run --cluster one.toml questions.jsonl"), shell.read("answers.jsonl"));
    }
    let status = shell.json("status --cluster one.toml --json");
    assert!((0..3).all(|voter| status["servers"][voter]["tip"] == 20_000_003), "{status}");

    for dir in &dirs[3..] {
        let mut follower = shell.serve(dir);
        eventually("it exits", || follower.try_wait().unwrap().is_some());
        let log = shell.read(&format!("{dir}/log"));
        assert!(log.contains("has diverged"), "{log}");
    }
    shell.commit_blocks("--cluster one.toml", 20_000_004..=20_000_004);
}

#[test]
fn three_copies_of_a_spread_base() {
    RELEASES.into_iter().for_each(|release| serves_the_released_answers(release, "spread"));
}

#[test]
fn an_archive_and_blocks_that_were_proposals() {
    OF_FORMAT_2.into_iter().for_each(|release| serves_the_released_answers(release, "archive"));
}

#[test]
fn a_spread_base_with_whole_keys() {
    serves_the_released_answers(FORMAT_1, "whole-keys");
}

#[test]
fn a_spread_base_and_a_follower_with_all_keys() {
    serves_the_released_answers(FORMAT_1, "all-keys");
}

#[test]
fn a_follower_with_hollow_layers() {
    serves_the_released_answers(FORMAT_1, "hollow");
}

/// A start would build a damaged index or fetch a damaged file again, and so hide a changed format.
#[test]
fn every_server_of_the_present_format_verifies_as_it_is() {
    for (layout, servers) in [("whole", 4), ("log-ahead", 1), ("spread", 6), ("archive", 2)] {
        for release in OF_FORMAT_2 {
            let shell = unpack(release, layout);
            for id in 1..=servers {
                shell.ok(&format!("verify --data {layout}/node-{id}/data"));
            }
        }
    }
}

/// Starts every server of a kept cluster, reads from each, and commits one more block.
fn serves_the_released_answers(release: Release, layout: &str) {
    let shell = unpack(release, layout);
    let count = std::fs::read_dir(shell.path(layout)).unwrap().count();
    let dirs: Vec<String> = (1..=count).map(|id| format!("{layout}/node-{id}")).collect();
    let addresses: Vec<String> = dirs.iter().flat_map(|_| free_addresses::<1>()).collect();
    move_to_addresses(&shell, &dirs, &addresses);
    for (dir, id) in dirs.iter().zip(1..) {
        // A whole base needs no change to its config, so its first start can do the rest.
        if shell.read(&format!("{dir}/server.toml")).contains("[spread]") || id == 2 {
            let output = shell.output(&format!("upgrade --config {dir}/server.toml"), b"");
            let must_copy = String::from_utf8(output.stderr).unwrap().contains("copy the state");
            assert!(output.status.success() || (layout == "hollow" && must_copy), "{dir}");
            if must_copy {
                vouch_after_a_refused_start(&shell, dir);
            }
        }
    }
    let mut servers: Vec<_> = dirs.iter().map(|dir| shell.serve(dir)).collect();

    shell.write("client.toml", format!("servers = {addresses:?}"));
    eventually("all serve", || ready_servers(&shell, "client.toml") == count);
    let first = if layout == "archive" {
        // The second question is about a block that only an archive still has.
        let answers =
            shell.script("--cluster client.toml", &lines_of(release, "questions.jsonl")[1..2]);
        let root = "0x0c5df14752b207587ca69bd0b4bcb6ebd526a6d337ab6a63d6326a1f78fa4663";
        assert_eq!(answers[0]["trees"]["messages"], json!({"root": root, "size": 57}));
        2
    } else {
        0
    };
    for address in &addresses {
        shell.write("one.toml", format!("servers = [{address:?}]\nprefer = {address:?}"));
        assert_released_answers(
            release,
            &shell,
            "--cluster one.toml",
            first..first_change(release),
        );
    }
    if [WITH_EXTENTS, WITH_HISTORY_IDS, WITH_SUPERBLOCKS].contains(&release) {
        shell.ok("witness get --cluster client.toml --block 313 --to w");
        shell.ok("witness check w --cluster client.toml --block 313");
    }
    assert_released_answers(release, &shell, "--cluster client.toml", first..);

    for server in &mut servers {
        drop(server.stdin.take());
    }
    for (server, dir) in servers.iter_mut().zip(&dirs) {
        assert!(server.wait().unwrap().success(), "{}", shell.read(&format!("{dir}/log")));
        shell.ok(&format!("verify --data {dir}/data"));
    }
}

#[test]
fn every_kept_data_directory_answers_as_a_new_one_with_the_same_chain() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    let chain = std::fs::read(fixtures.join("chain.jsonl")).unwrap();
    let new = Shell::new();
    assert!(!new.ok_with("run --data data --history-blocks 8", &chain).contains("error"));
    let expected = new.script("--keep-going --data data", &questions());
    assert_eq!(expected.last().unwrap()["block"], 41);

    let files = std::fs::read_dir(fixtures).unwrap().map(|entry| entry.unwrap().path());
    let archives: Vec<_> =
        files.filter(|file| file.extension().is_some_and(|e| e == "gz")).collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let old = Shell::new();
        let unpacked =
            Command::new("tar").arg("-xzf").arg(&archive).current_dir(old.path("")).status();
        assert!(unpacked.unwrap().success());
        old.ok("verify --data data");

        let ([address], name) = (free_addresses(), old.read("cluster.toml"));
        let members = format!("members = [{{ id = 1, address = {address:?} }}]");
        old.write("server.toml", format!("{name}id = 1\ndata_dir = \"data\"\n{members}"));
        old.write("client.toml", format!("servers = [{address:?}]"));
        let mut server = old.serve(".");
        eventually("it serves", || old.output("tip --cluster client.toml", b"").status.success());
        assert_eq!(
            old.script("--keep-going --cluster client.toml", &questions()),
            expected,
            "{archive:?}"
        );
        assert!(server.wait().unwrap().success());
        old.ok("verify --data data");
    }
}

/// About the base, the layers, a dropped block and finality; then it adds a block.
fn questions() -> Vec<Value> {
    let about = |block: u64| {
        [
            json!({"op": "roots", "block": block}),
            json!({"op": "path", "block": block, "tree": "nullifiers", "index": 140}),
            json!({"op": "leaf", "block": block, "tree": "public_data", "index": 0x77}),
            json!({"op": "low_leaf", "block": block, "tree": "nullifiers", "key": "0x100c"}),
            json!({"op": "find", "block": block, "tree": "notes", "values": ["0x7", "0x2500"], "from": 2}),
            json!({"op": "leaf_block", "block": block, "tree": "archive", "indices": [1, 11, 35]}),
        ]
    };
    let mut questions = [34, 38, 40].map(about).concat();
    questions.extend([
        json!({"op": "rewind", "from": 40, "to": 36}),
        json!({"op": "fork", "name": "f"}),
        json!({"op": "write", "fork": "f", "leaves": {"nullifiers": ["0x1001"]}}),
        json!({"op": "write", "fork": "f", "leaves": {"nullifiers": ["0x100c"]}}),
        json!({"op": "roots", "fork": "f"}),
        json!({"op": "commit", "fork": "f"}),
    ]);
    questions
}
