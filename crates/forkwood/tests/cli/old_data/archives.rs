//! The histories that old releases kept, and that their logs may not list.

use super::*;
use crate::followed_backup::Running;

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
    for release in [WITH_EXTENTS, WITH_HISTORY_IDS] {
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
    let shell = unpack_file(WITH_HISTORY_IDS, "promoted.tar.xz", &[]);
    let dirs = [1, 2, 5, 4].map(|id| format!("promoted/node-{id}"));
    let addresses = free_addresses::<4>();
    move_to_addresses(&shell, &dirs, &addresses);
    shell.write("client.toml", format!("servers = {addresses:?}\nretry_ms = 3000"));
    let cluster = "--cluster client.toml";
    let error_at_1 =
        || shell.script(cluster, &[json!({"op": "roots", "block": 1})])[0]["error"].take();
    shell.sh(&dirs[3], "mv data ../../unmounted && cp -a ../node-5/data . && rm -r data/raft");
    let [_first, _second, _third, fourth] = dirs.each_ref().map(|dir| Running(shell.serve(dir)));
    eventually("all serve", || ready_servers(&shell, "client.toml") == 4);
    assert_eq!(error_at_1(), "unavailable");
    shell.fails(&format!("backup --to b {cluster}"), &["--allow-missing-history"]);

    drop(fourth);
    shell.ok("adopt --no-history --data promoted/node-4/data");
    let _fourth = Running(shell.serve(&dirs[3]));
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
