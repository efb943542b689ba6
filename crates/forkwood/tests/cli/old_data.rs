//! The data directories that released versions wrote still verify, read and serve.

use crate::followed_backup::Running;
use crate::restoring_holders::{found_and_serve, init, restore};
use crate::support::{Shell, eventually, free_addresses, give_up_roots_access};
use forkwood_disk::Moment;
use serde_json::{Value, json};
use std::fs::Permissions;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::process::Command;

/// A version whose binary wrote a directory of fixtures, with `fixtures/make`.
#[derive(Clone, Copy, PartialEq)]
pub struct Release(&'static str);

const FORMAT_1: Release = Release("0.1.0");
const FORMAT_2: Release = Release("0.2.0");
/// The first whose volumes are tied to their directory.
pub const WITH_TIES: Release = Release("0.3.0");
/// The first whose holders have extents, and whose blocks have witnesses.
pub const WITH_EXTENTS: Release = Release("0.4.0");
const OF_FORMAT_2: [Release; 3] = [FORMAT_2, WITH_TIES, WITH_EXTENTS];
pub const WITH_PARTS: [Release; 3] = [FORMAT_1, FORMAT_2, WITH_TIES];
const RELEASES: [Release; 4] = [FORMAT_1, FORMAT_2, WITH_TIES, WITH_EXTENTS];

#[test]
fn voters_and_a_follower_with_a_whole_base() {
    RELEASES.into_iter().for_each(|release| serves_the_released_answers(release, "whole"));
}

#[test]
fn a_voter_whose_log_is_ahead_of_its_store() {
    RELEASES.into_iter().for_each(|release| serves_the_released_answers(release, "log-ahead"));
}

/// A cluster of 0.2.0 whose archive is down, and its voter.
fn without_its_archive() -> (Shell, Vec<std::process::Child>) {
    let shell = unpack(FORMAT_2, "archive");
    let (dirs, addresses) = ([1, 2].map(|id| format!("archive/node-{id}")), free_addresses::<2>());
    move_to_addresses(&shell, &dirs, &addresses);
    let voter = vec![shell.serve(&dirs[0])];
    shell.write("client.toml", format!("servers = {addresses:?}"));
    eventually("it serves", || ready_servers(&shell, "client.toml") == 1);
    (shell, voter)
}

#[test]
fn an_archive_that_the_log_has_never_listed_is_missed_while_it_is_down() {
    let (shell, _voter) = without_its_archive();
    shell.fails("admin remove 2 --cluster client.toml", &["--drop-history"]);
    shell.fails("backup --to b --cluster client.toml", &["--allow-missing-history"]);
}

#[test]
fn so_it_is_if_its_disk_is_late_at_its_first_start() {
    let (shell, mut servers) = without_its_archive();
    shell.sh("archive/node-2", "mv data ../../unmounted");
    servers.push(shell.serve("archive/node-2"));
    eventually("it serves", || ready_servers(&shell, "client.toml") == 2);
    shell.fails("backup --to b --cluster client.toml", &["--allow-missing-history"]);
    shell.fails("admin remove 2 --cluster client.toml", &["--drop-history"]);
}

#[test]
fn clients_miss_an_archive_that_the_log_has_never_listed() {
    let (shell, _voter) = without_its_archive();
    let question = &lines_of(FORMAT_2, "questions.jsonl")[1..2];
    shell.write("hasty.toml", shell.read("client.toml") + "\nretry_ms = 3000");
    assert_eq!(shell.script("--cluster hasty.toml", question)[0]["error"], "unavailable");
    shell.ok("admin remove 2 --drop-history --cluster client.toml");
    name_the_cluster(&shell, "archive/node-1");
    assert_eq!(shell.script("--cluster client.toml", question)[0]["error"], "block_pruned");
}

/// `fixtures/make-promoted` says what voter 4 has.
#[test]
fn a_voter_that_was_an_archive_is_missed_while_it_is_down_or_its_disk_is_late() {
    for (release, is_down) in [(FORMAT_2, true), (FORMAT_2, false), (WITH_TIES, false)] {
        let shell = unpack_file(release, "promoted.tar.xz", &[]);
        let dirs = [1, 2, 3, 4].map(|id| format!("promoted/node-{id}"));
        let addresses = free_addresses::<4>();
        move_to_addresses(&shell, &dirs, &addresses);
        shell.write("client.toml", format!("servers = {addresses:?}\nretry_ms = 3000"));
        let cluster = "--cluster client.toml";
        let serve = |dir: &String| Running(shell.serve(dir));
        let until_ready =
            |count| eventually("they serve", || ready_servers(&shell, "client.toml") == count);
        let error_at = |block| {
            shell.script(cluster, &[json!({"op": "roots", "block": block})])[0]["error"].take()
        };

        shell.sh(&dirs[3], "mv data ../../unmounted");
        let mut others = Vec::from_iter(dirs[..3].iter().map(serve));
        let keeper = (!is_down).then(|| {
            // It has copied the state, and has yet to speak.
            let data = format!("{}/data", dirs[3]);
            shell.kill_at(
                &format!("serve --config {}/server.toml", dirs[3]),
                &format!("{data}/chain"),
            );
            serve(&dirs[3])
        });
        if is_down {
            let lost = format!("admin lost 4 --yes {cluster}");
            eventually("they go on", || shell.output(&lost, b"").status.success());
        }
        until_ready(3 + keeper.iter().len());
        assert_eq!(error_at(1), "unavailable");
        shell.fails(&format!("backup --to b {cluster}"), &["--allow-missing-history"]);
        shell.fails(&format!("admin remove 4 {cluster}"), &["old blocks", "--drop-history"]);
        drop(keeper);

        shell.sh(&dirs[3], "rm -rf data && mv ../../unmounted data");
        let _keeper = serve(&dirs[3]);
        until_ready(4);
        assert_eq!(error_at(1), Value::Null);
        // The others have said that they have none, so a dead one may go.
        drop(others.pop());
        name_the_cluster(&shell, &dirs[0]);
        let remove = format!("admin remove 3 {cluster}");
        eventually("it may go", || shell.output(&remove, b"").status.success());
    }
}

#[test]
fn so_is_one_that_stayed_down_while_a_later_release_changed_the_voters() {
    for release in [WITH_EXTENTS, Release("0.5.0")] {
        let shell = unpack_file(release, "promoted.tar.xz", &[]);
        let dirs = [1, 2, 5, 4].map(|id| format!("promoted/node-{id}"));
        let addresses = free_addresses::<4>();
        move_to_addresses(&shell, &dirs, &addresses);
        shell.write("client.toml", format!("servers = {addresses:?}\nretry_ms = 3000"));
        let cluster = "--cluster client.toml";
        let error_at = |block| {
            shell.script(cluster, &[json!({"op": "roots", "block": block})])[0]["error"].take()
        };
        let _others = Vec::from_iter(dirs[..3].iter().map(|dir| Running(shell.serve(dir))));
        let lost = format!("admin lost 4 --yes {cluster}");
        eventually("they go on", || shell.output(&lost, b"").status.success());
        eventually("three serve", || ready_servers(&shell, "client.toml") == 3);
        assert_eq!(error_at(1), "unavailable");
        shell.fails(&format!("backup --to b {cluster}"), &["--allow-missing-history"]);
        shell.fails(&format!("admin remove 4 {cluster}"), &["old blocks", "--drop-history"]);

        let _keeper = Running(shell.serve(&dirs[3]));
        eventually("all serve", || ready_servers(&shell, "client.toml") == 4);
        assert_eq!(error_at(1), Value::Null);
    }
}

/// Its store is then a peer's, and those releases left no trace of the copy.
#[test]
fn and_one_that_such_a_release_has_filled_on_an_empty_mount_point() {
    let shell = unpack_file(Release("0.5.0"), "promoted.tar.xz", &[]);
    let dirs = [1, 2, 5, 4].map(|id| format!("promoted/node-{id}"));
    let addresses = free_addresses::<4>();
    move_to_addresses(&shell, &dirs, &addresses);
    shell.write("client.toml", format!("servers = {addresses:?}\nretry_ms = 3000"));
    let cluster = "--cluster client.toml";
    let error_at_1 =
        || shell.script(cluster, &[json!({"op": "roots", "block": 1})])[0]["error"].take();
    shell.sh(&dirs[3], "mv data ../../unmounted && cp -a ../node-5/data . && rm -r data/raft");
    let _servers = dirs.each_ref().map(|dir| Running(shell.serve(dir)));
    eventually("all serve", || ready_servers(&shell, "client.toml") == 4);
    assert_eq!(error_at_1(), "unavailable");
    shell.fails(&format!("backup --to b {cluster}"), &["--allow-missing-history"]);

    shell.sh(&dirs[3], "touch data/ended-history");
    eventually("it is given up", || error_at_1() == "block_pruned");
}

#[test]
fn a_released_archives_history_outlives_its_data_directory_after_its_first_start() {
    for release in OF_FORMAT_2 {
        let (shell, addresses) = (unpack(release, "archive"), free_addresses::<2>());
        let dirs = [1, 2].map(|id| format!("archive/node-{id}"));
        move_to_addresses(&shell, &dirs, &addresses);
        shell.write("client.toml", format!("servers = {addresses:?}"));
        let _voter = [shell.serve(&dirs[0])];
        for _ in 0..2 {
            let mut archive = shell.serve(&dirs[1]);
            eventually("both serve", || ready_servers(&shell, "client.toml") == 2);
            let question = &lines_of(release, "questions.jsonl")[1..2];
            let answers = shell.script("--cluster client.toml", question);
            assert_eq!(answers[0]["trees"]["messages"]["size"], 57, "{answers:?}");
            assert!(archive.wait().unwrap().success());
            shell.sh(&dirs[1], "rm -r data");
        }
    }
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

#[test]
fn an_embedded_store_with_a_chain_index() {
    for release in RELEASES {
        let shell = unpack(release, "embedded");
        shell.ok("verify --data embedded");
        assert_released_answers(release, &shell, "--data embedded", ..);
        shell.ok("verify --data embedded");
    }
}

#[test]
fn trees_of_the_least_and_the_greatest_height() {
    let shell = unpack_file(FORMAT_1, "extremes.tar.xz", &[]);
    shell.ok("verify --data data");
    shell.ok("upgrade --data data");
    let released: Value = serde_json::from_str(&shell.read("roots.json")).unwrap();
    assert_eq!(shell.script("--data data", &[json!({"op": "roots", "block": 5})]), [released]);
    // Its own genesis is older than `aztec_padding`, and has it.
    let padded = json!({"op": "write", "fork": "f", "leaves": {"indexed_set_52": ["0x0"]}});
    let answers = shell.script("--data data", &[json!({"op": "fork", "name": "f"}), padded]);
    assert_eq!(answers[1], json!({}));
    shell.ok("verify --data data");
}

#[test]
fn a_backup_is_verified_restored_and_read() {
    for release in RELEASES {
        let shell = unpack(release, "backup");
        let before = Moment::capture(&shell.path("backup")).unwrap();
        shell.ok("export --data backup --to leaves");
        shell.ok("verify --data backup");
        shell.ok("restore --from backup --data restored");
        assert_released_answers(release, &shell, "--data restored", ..first_change(release));
        assert_released_answers(release, &shell, "--data backup", ..first_change(release));
        assert!(Moment::capture(&shell.path("backup")).unwrap() == before);
    }
}

#[test]
fn a_backup_is_restored_onto_holders() {
    for release in RELEASES {
        let shell = unpack(release, "backup");
        init(&shell, "new", 1, 2, "--copies 1 --extent-level 12");
        (1..=3).for_each(|id| drop(shell.ok(&restore("backup", "new", id))));
        let _servers = found_and_serve(&shell, "new", 1..=3);
        let new = "--cluster new/client.toml";
        assert_released_answers(release, &shell, new, ..first_change(release));
    }
}

#[test]
fn a_backup_of_format_1_that_has_lost_a_part_does_not_verify() {
    // Without its config and its chain's index, this is a backup with half of its parts.
    let shell = unpack(FORMAT_1, "spread/node-4");
    std::fs::rename(shell.path("spread/node-4/data"), shell.path("spread/node-4/b")).unwrap();
    std::fs::remove_dir_all(shell.path("spread/node-4/b/chain-index")).unwrap();
    for command in ["verify", "upgrade", "verify"] {
        shell.fails(&format!("{command} --data spread/node-4/b"), &["part-1 is missing"]);
    }
}

#[test]
fn a_released_holder_verifies_by_its_config_unless_it_has_lost_a_part() {
    for release in WITH_PARTS {
        let shell = unpack(release, "spread/node-4");
        let config = "spread/node-4/other.toml";
        std::fs::rename(shell.path("spread/node-4/server.toml"), shell.path(config)).unwrap();
        shell.ok(&format!("verify --config {config}"));
        std::fs::remove_dir_all(shell.path("spread/node-4/data/base/part-4")).unwrap();
        shell.fails(&format!("verify --config {config}"), &["part-4 is missing"]);
        // Earlier releases kept no record of a holder's parts.
        let words = if release == WITH_TIES { "part-4" } else { "--config" };
        shell.fails("verify --data spread/node-4/data", &["is missing", words]);
    }
}

#[test]
fn a_write_protected_backup_is_verified_restored_and_read() {
    give_up_roots_access();
    for release in RELEASES {
        let shell = unpack(release, "backup");
        let chmod = |mode| {
            let changed =
                Command::new("chmod").args(["-R", mode]).arg(shell.path("backup")).status();
            assert!(changed.unwrap().success());
        };
        // As at the root of a volume.
        let lost_and_found = shell.path("backup/lost+found");
        std::fs::create_dir(&lost_and_found).unwrap();
        chmod("a-w");
        std::fs::set_permissions(lost_and_found, Permissions::from_mode(0o000)).unwrap();
        shell.ok("verify --data backup");
        shell.ok("export --data backup --to leaves");
        shell.ok("restore --from backup --data restored");
        assert_released_answers(release, &shell, "--data backup", ..first_change(release));
        chmod("u+rwX");
    }
}

#[test]
fn another_users_data_is_not_upgraded_into_files_that_they_could_not_read() {
    let shell = unpack(RELEASES[0], "embedded");
    // Only root can give a file away, or write in another user's store.
    if chown(shell.path("embedded/chain"), Some(54321), None).is_ok() {
        let before = Moment::capture(&shell.path("embedded")).unwrap();
        shell.fails("upgrade --data embedded", &["user 54321"]);
        let lines = [json!({"op": "fork", "name": "f"}), json!({"op": "commit", "fork": "f"})];
        assert!(shell.script("--data embedded", &lines)[1]["error"].is_string());
        assert!(Moment::capture(&shell.path("embedded")).unwrap() == before);
        chown(shell.path("embedded/chain"), Some(0), None).unwrap();
    }
    assert!(shell.ok("upgrade --data embedded").contains("is upgraded"));
}

#[test]
fn reading_another_users_stopped_server_leaves_no_file_that_they_could_not_read() {
    let (shell, data) = (unpack(FORMAT_2, "log-ahead"), "log-ahead/node-1/data");
    // Only root can give a file away, or write in another user's store.
    if chown(shell.path(data).join("chain"), Some(54321), None).is_ok() {
        let before = Moment::capture(&shell.path(data)).unwrap();
        shell.ok(&format!("export --data {data} --to leaves"));
        shell.fails("found --config log-ahead/node-1/server.toml", &["user 54321"]);
        shell.fails(
            "serve --config log-ahead/node-1/server.toml --stop-with-stdin",
            &["user 54321"],
        );
        assert!(
            shell.script(&format!("--data {data}"), &[json!({"op": "tip"})])[0]["error"].is_null()
        );
        assert!(Moment::capture(&shell.path(data)).unwrap() == before);
    }
}

#[test]
fn an_upgraded_config_keeps_its_owner() {
    let (shell, config) = (unpack(FORMAT_1, "spread"), "spread/node-1/server.toml");
    let _only_root_may = chown(shell.path(config), Some(54321), None);
    let owner = || shell.path(config).metadata().unwrap().uid();
    let before = owner();
    assert!(shell.ok(&format!("upgrade --config {config}")).contains("Replaced"));
    assert_eq!(owner(), before);
}

/// The first copy of the spread base, whose servers are 1 and 4, as a cluster with `copies` copies.
/// One bit of a layer is flipped on server 4, so that its upgrade fails.
fn holder_that_cannot_be_upgraded(copies: i64) -> (Shell, Vec<String>) {
    let shell = unpack(FORMAT_1, "spread");
    let dirs = Vec::from_iter((1..=6).map(|id| format!("spread/node-{id}")));
    move_to_addresses(&shell, &dirs, &free_addresses::<6>());
    let layers = std::fs::read_dir(shell.path("spread/node-4/data/layers")).unwrap();
    for layer in layers.map(|entry| entry.unwrap().path()) {
        let mut bytes = std::fs::read(&layer).unwrap();
        bytes[20] ^= 1;
        std::fs::write(layer, bytes).unwrap();
    }
    let mut config: toml::Table = shell.read("spread/node-4/server.toml").parse().unwrap();
    config["spread"]["copies"] = copies.into();
    shell.write("spread/node-4/server.toml", config.to_string());
    for dir in dirs.iter().filter(|dir| !dir.ends_with('4')) {
        shell.ok(&format!("upgrade --config {dir}/server.toml"));
    }
    (shell, dirs)
}

#[test]
fn the_only_copy_of_parts_that_cannot_be_upgraded_is_left_for_the_old_release() {
    let (shell, _) = holder_that_cannot_be_upgraded(1);
    let base = || Moment::capture(&shell.path("spread/node-4/data/base")).unwrap();
    let before = (base(), shell.read("spread/node-4/server.toml"));
    shell.fails("upgrade --config spread/node-4/server.toml", &["go back"]);
    shell.fails("serve --config spread/node-4/server.toml", &["forkwood upgrade"]);
    assert!((base(), shell.read("spread/node-4/server.toml")) == before);
}

#[test]
fn parts_that_cannot_be_upgraded_go_only_with_a_copy_that_has_them() {
    let (shell, dirs) = holder_that_cannot_be_upgraded(3);
    shell.fails("upgrade --config spread/node-4/server.toml", &["copy the state"]);
    let base = || Moment::capture(&shell.path("spread/node-4/data/base/top")).unwrap();
    let before = base();
    vouch_after_a_refused_start(&shell, "spread/node-4");
    let mut servers = Vec::from_iter(dirs[..4].iter().map(|dir| shell.serve(dir)));
    let log = || shell.read("spread/node-4/log");
    let incoming = shell.path("spread/node-4/data/incoming/progress");
    eventually("it begins a copy", || incoming.exists() || log().contains("copied"));
    eventually("a try ends", || log().contains("cannot be had") || log().contains("copied"));
    assert!(base() == before, "{}", log());

    servers.extend(dirs[4..].iter().map(|dir| shell.serve(dir)));
    eventually("it has copied the state", || log().contains("copied"));
    servers.iter_mut().for_each(|server| assert!(server.wait().unwrap().success()));
    assert!(shell.ok("verify --data spread/node-4/data").contains("It holds 4 of 8 parts"));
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

/// A store of 0.1.0 that does not open has nothing to show that its volumes are its own.
fn vouch_after_a_refused_start(shell: &Shell, dir: &str) {
    let mut server = shell.serve(dir);
    eventually("it stops", || server.try_wait().unwrap().is_some());
    shell.vouch_for_volumes(&format!("{dir}/data"), &shell.read(&format!("{dir}/log")));
}

fn fixture(Release(version): Release, file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(version).join(file)
}

fn lines_of(release: Release, file: &str) -> Vec<Value> {
    let text = std::fs::read_to_string(fixture(release, file)).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// The questions before this one only read.
pub fn first_change(release: Release) -> usize {
    lines_of(release, "questions.jsonl")
        .iter()
        .position(|question| question["op"] == "rewind")
        .unwrap()
}

/// The changelog's step for `client.toml`, which it needs once it lists a server that is removed.
pub fn name_the_cluster(shell: &Shell, server: &str) {
    let config: toml::Table = shell.read(&format!("{server}/server.toml")).parse().unwrap();
    let named = format!("cluster = {}\n{}", config["cluster"], shell.read("client.toml"));
    shell.write("client.toml", named);
}

pub fn ready_servers(shell: &Shell, config: &str) -> usize {
    let printed = shell.output(&format!("status --cluster {config} --json"), b"").stdout;
    String::from_utf8(printed).unwrap().matches("\"ready\":true").count()
}

fn unpack(release: Release, layout: &str) -> Shell {
    unpack_file(release, "data.tar.xz", &[layout])
}

pub fn unpack_file(release: Release, file: &str, only: &[&str]) -> Shell {
    let shell = Shell::new();
    let mut tar = Command::new("tar");
    tar.arg("-xJf").arg(fixture(release, file)).args(only).current_dir(shell.path(""));
    assert!(tar.status().unwrap().success());
    shell
}

#[track_caller]
pub fn assert_released_answers<R>(release: Release, shell: &Shell, target: &str, range: R)
where
    R: std::slice::SliceIndex<[Value], Output = [Value]> + Clone,
{
    let questions = &lines_of(release, "questions.jsonl")[range.clone()];
    let released = &lines_of(release, "answers.jsonl")[range];
    let answers = shell.script(&format!("--keep-going {target}"), questions);
    for ((question, mut answer), released) in questions.iter().zip(answers).zip(released) {
        let message = answer.as_object_mut().unwrap().remove("message");
        assert_eq!(&answer, released, "{question} of {target}: {message:?}");
    }
}

/// [`assert_released_answers`] of all, where the numbers have leapt since the release.
pub fn assert_released_answers_after_a_leap(release: Release, shell: &Shell, target: &str) {
    let mut questions = lines_of(release, "questions.jsonl");
    // The last block's fork, write, commit and roots.
    let fork = questions.len() - 4;
    assert_released_answers(release, shell, target, ..fork);
    let mut answers = shell.script(target, &questions[fork..fork + 3]);
    let number = answers[2]["block"].as_u64().unwrap();
    (questions[fork + 3]["block"], answers[2]["block"]) = (json!(number), json!(number as u32));
    answers.extend(shell.script(target, &questions[fork + 3..]));
    assert_eq!(answers, lines_of(release, "answers.jsonl")[fork..]);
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
    if release == WITH_EXTENTS {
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

/// Gives the servers free ports and no certificates, and keeps their other released settings.
pub fn move_to_addresses(shell: &Shell, dirs: &[String], addresses: &[String]) {
    let file = |dir: &String| format!("{dir}/server.toml");
    let mut configs: Vec<toml::Table> =
        dirs.iter().map(|dir| shell.read(&file(dir)).parse().unwrap()).collect();
    let own_entry = |(config, address): (&toml::Table, &String)| {
        let members = config["members"].as_array().unwrap();
        let mut own = members.iter().find(|member| member["id"] == config["id"]).unwrap().clone();
        own["address"] = address.as_str().into();
        own
    };
    let members: Vec<toml::Value> = configs.iter().zip(addresses).map(own_entry).collect();
    for (config, dir) in configs.iter_mut().zip(dirs) {
        config["members"] = members.clone().into();
        config.retain(|key, _| !["tls", "monitor", "pid_file"].contains(&key));
        shell.write(&file(dir), config.to_string());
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
