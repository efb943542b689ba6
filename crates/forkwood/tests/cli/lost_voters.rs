//! `admin lost`, on real processes.

use crate::followed_backup::{Running, until_covered};
use crate::mirror::{self, MIRROR};
use crate::spread::answers;
use crate::support::{CLUSTER, Shell, eventually};
use forkwood_cluster::local::copy_tree;
use std::process::{Child, Command};

/// Starts two of three voters, and waits until the status of each has these words.
fn start_waiting(shell: &Shell, ids: [usize; 2], words: &str) -> [Child; 2] {
    let servers = ids.map(|id| shell.serve(&format!("c/node-{id}")));
    eventually(words, || {
        let table = shell.output(&format!("status {CLUSTER}"), b"").stdout;
        String::from_utf8(table).unwrap().matches(words).count() == 2
    });
    servers
}

fn kill(servers: [Child; 2]) {
    for mut server in servers {
        server.kill().unwrap();
        server.wait().unwrap();
    }
}

#[test]
fn after_a_power_cut_with_one_voter_dead_the_command_that_status_names_resumes_the_chain() {
    let shell = Shell::with_cluster("");
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.fails(&format!("admin lost 3 {CLUSTER} --yes"), &["server 3 answers"]);
    (1..=3).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));

    // The second time shows that the first is not remembered.
    for block in [2, 3] {
        let servers = start_waiting(&shell, [1, 2], "`forkwood admin lost 3`");
        shell.fails(&format!("admin lost 3 {CLUSTER}"), &["older copies", "2^32", "not confirmed"]);
        shell.fails(&format!("admin lost 3 7 {CLUSTER} --yes"), &["server 7 is not a voter"]);
        shell.ok(&format!("admin lost 3 {CLUSTER} --yes"));
        shell.commit_blocks(CLUSTER, block..=block);
        kill(servers);
    }
    shell.ok("cluster up --dir c");
    let tip = shell.json(&format!("tip {CLUSTER} --json"));
    assert_eq!((tip["block"].as_u64().unwrap() as u32, &tip["height"]), (3, &3.into()));
}

/// Voters 1 and 2 go on without 3. Then 2 is put back to before that, and tries again with 3.
#[test]
fn a_second_command_beside_a_restored_data_directory_gives_no_number_twice() {
    let shell = Shell::with_cluster("");
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.ok("cluster down --dir c");
    let (data, snapshot) = (shell.path("c/node-2/data"), shell.path("snapshot"));
    assert!(Command::new("cp").arg("-a").args([&data, &snapshot]).status().unwrap().success());
    let voters_file = shell.voters_file("c/node-2");
    let before = std::fs::read(&voters_file).unwrap();

    let servers = start_waiting(&shell, [1, 2], "`forkwood admin lost 3`");
    shell.ok(&format!("admin lost 3 {CLUSTER} --yes"));
    shell.commit_blocks(CLUSTER, 2..=2);
    let tip = shell.json(&format!("tip {CLUSTER} --json"));
    eventually("it records the election", || std::fs::read(&voters_file).unwrap() != before);
    kill(servers);
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(snapshot, data).unwrap();

    let servers = start_waiting(&shell, [2, 3], "[1] have not answered");
    shell.fails(&format!("admin lost 1 {CLUSTER} --yes"), &["[1, 2]", "`forkwood restore`"]);
    kill(servers);
    shell.ok("cluster up --dir c");
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json")), tip);
}

/// Voters 1 and 2 are put back as whole machines, so only the follower can tell.
fn assert_a_follower_bars_the_command(joins_later: bool) {
    let shell = Shell::with_cluster(if joins_later { "" } else { "--followers 1" });
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.ok("cluster down --dir c");
    let machines = ["node-1", "node-2"].map(|name| [shell.path("c").join(name), shell.path(name)]);
    for paths in &machines {
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }
    shell.ok("cluster up --dir c");
    if joins_later {
        shell.ok("cluster add --dir c");
    }
    shell.commit_blocks(CLUSTER, 2..=2);
    eventually("the follower has it", || shell.status()["servers"][3]["tip"] == 2);
    (1..=3).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
    for [machine, snapshot] in machines {
        std::fs::remove_dir_all(&machine).unwrap();
        std::fs::rename(snapshot, machine).unwrap();
    }

    let servers = start_waiting(&shell, [1, 2], "[3] have not answered");
    if joins_later {
        // It calls them once a second, and no status shows a stranger's report.
        std::thread::sleep(std::time::Duration::from_secs(8));
    }
    shell.fails(&format!("admin lost 3 {CLUSTER} --yes"), &["server 4 has", "`forkwood restore`"]);
    kill(servers);
}

#[test]
fn the_command_is_refused_while_a_follower_has_blocks_that_the_voters_lack() {
    assert_a_follower_bars_the_command(false);
}

#[test]
fn so_it_is_if_the_voters_have_forgotten_that_follower_too() {
    assert_a_follower_bars_the_command(true);
}

/// Voters 2 and 3 save block 2. Then 3 is lost, and 2 is put back to just before that block.
#[test]
fn a_whole_machine_that_was_put_back_gives_no_number_twice() {
    let shell = Shell::with_cluster("");
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.ok("cluster down --dir c");
    let (machine, snapshot) = (shell.path("c/node-2"), shell.path("snapshot"));
    copy_tree(&machine, &snapshot).unwrap();
    shell.ok("cluster up --dir c");
    shell.kill("c/node-1/pid");
    eventually("the others lead", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
    shell.commit_blocks(CLUSTER, 2..=2);
    (2..=3).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
    std::fs::remove_dir_all(&machine).unwrap();
    std::fs::rename(snapshot, machine).unwrap();

    let _servers = start_waiting(&shell, [1, 2], "[3] have not answered");
    shell.ok(&format!("admin lost 3 {CLUSTER} --yes"));
    shell.commit_blocks(CLUSTER, 3..=3);
    let tip = shell.json(&format!("tip {CLUSTER} --json"));
    assert!(tip["block"].as_u64() > Some(1 << 32), "a number was given twice: {tip}");
    shell.fails(&format!("block {CLUSTER} 2"), &["block_"]);
}

#[test]
fn cursors_archives_mirrors_and_followed_backups_go_on_across_the_leap() {
    let shell = Shell::with_cluster("--leaves 30000 --history-blocks 2");
    shell.ok("cluster add --dir c --archive");
    let _mirror = [shell.serve(&mirror::set_up(&shell))];
    mirror::until_ready(&shell);
    let _backup = Running::following(&shell);
    shell.commit_blocks(CLUSTER, 1..=2);
    let cursor =
        shell.json(&format!("events {CLUSTER} --after-block 0 --count 1"))["cursor"].take();

    (1..=3).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
    let _servers = start_waiting(&shell, [1, 2], "`forkwood admin lost 3`");
    shell.ok(&format!("admin lost 3 {CLUSTER} --yes"));
    let tip = |of: &str| shell.json(&format!("tip {of} --json"))["block"].as_u64().unwrap();
    shell.commit_blocks(CLUSTER, 3..=3);
    let (leapt, expected) = (tip(CLUSTER), answers(&shell, CLUSTER));
    assert!(leapt > 1 << 32);
    shell.commit_blocks(CLUSTER, 4..=9);

    let events = shell.ok(&format!("events {CLUSTER} --cursor {cursor} --count 6"));
    assert!(events.contains(&leapt.to_string()), "{events}");
    let untagged = cursor.as_u64().unwrap() as u32;
    shell.fails(&format!("events {CLUSTER} --cursor {untagged} --count 6"), &["release 0.4.0"]);
    for block in [2, leapt] {
        let roots = shell.script(CLUSTER, &[serde_json::json!({"op": "roots", "block": block})]);
        assert!(roots[0].get("error").is_none(), "{roots:?}");
    }
    mirror::until_ready(&shell);
    assert_eq!(tip(MIRROR), leapt + 6);
    until_covered(&shell, "b", leapt + 6);
    shell.ok(&format!("restore --from b --block {leapt} --data restored"));
    assert_eq!(answers(&shell, "--data restored"), expected);
}

/// The lone voter is put back as a whole machine, while what `goes_on` has seen later blocks.
fn assert_the_voter_waits<T>(options: &str, goes_on: impl Fn(&Shell) -> T) {
    let shell = Shell::with_cluster(&format!("--voters 1 --history-blocks 2 {options}"));
    shell.ok("cluster down --dir c");
    shell.sh("", "cp -a c/node-1 earlier");
    shell.ok("cluster up --dir c");
    let _running = goes_on(&shell);
    shell.kill("c/node-1/pid");
    let _voter = [shell.serve("earlier")];
    eventually("it says why it waits", || {
        assert!(!shell.output(&format!("tip {CLUSTER}"), b"").status.success(), "it goes on");
        let status = shell.output(&format!("status {CLUSTER}"), b"").stdout;
        String::from_utf8(status).unwrap().contains("committed entries")
    });
}

fn until_holders_fold(shell: &Shell) {
    shell.commit_blocks(CLUSTER, 1..=24);
    eventually("they fold", || shell.status()["floor"]["drop_to"].as_u64() > Some(0));
}

#[test]
fn voters_wait_while_holders_have_folded_later_blocks() {
    assert_the_voter_waits("--holders 3", until_holders_fold);
}

#[test]
fn voters_wait_for_such_holders_if_those_have_restarted_too() {
    assert_the_voter_waits("--holders 3", |shell| {
        until_holders_fold(shell);
        (1..=4).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
        let holders = [2, 3, 4].map(|id| shell.serve(&format!("c/node-{id}")));
        (2..=4).for_each(|id| until_it_listens(shell, &format!("c/node-{id}")));
        holders
    });
}

#[test]
fn voters_wait_for_a_holder_that_they_have_forgotten() {
    assert_the_voter_waits("", |shell| {
        shell.ok("cluster add --dir c --holder");
        until_holders_fold(shell);
    });
}

#[test]
fn voters_wait_while_a_followed_backup_has_later_blocks() {
    assert_the_voter_waits("", |shell| {
        let backup = Running::following(shell);
        shell.commit_blocks(CLUSTER, 1..=2);
        until_covered(shell, "b", 2);
        backup
    });
}

#[test]
fn voters_wait_while_a_mirror_has_later_blocks_even_if_it_has_restarted() {
    assert_the_voter_waits("", |shell| {
        shell.commit_blocks(CLUSTER, 1..=2);
        let dir = mirror::set_up(shell);
        let mirror = Running(shell.serve(&dir));
        mirror::until_ready(shell);
        eventually("it has a receipt", || shell.path(format!("{dir}/data/receipts")).exists());
        shell.kill("c/node-1/pid");
        drop(mirror);
        let mirror = Running(shell.serve(&dir));
        until_it_listens(shell, &dir);
        mirror
    });
}

fn until_it_listens(shell: &Shell, dir: &str) {
    let config: toml::Table = shell.read(&format!("{dir}/server.toml")).parse().unwrap();
    let members = config["members"].as_array().unwrap();
    let own = members.iter().find(|member| member["id"] == config["id"]).unwrap();
    eventually("it listens", || {
        std::net::TcpStream::connect(own["address"].as_str().unwrap()).is_ok()
    });
}

/// The backup is stopped meanwhile, or the command would be refused.
#[test]
fn a_backup_with_lost_entries_says_so_and_ends_though_a_voter_is_dead() {
    for loses_a_block in [false, true] {
        let shell = Shell::with_cluster("");
        shell.commit_blocks(CLUSTER, 1..=1);
        shell.ok("cluster down --dir c");
        shell.sh("", "mkdir earlier && cp -a c/node-1 c/node-2 earlier");
        shell.ok("cluster up --dir c");
        shell.ok(&format!("finalize 1 --yes {CLUSTER}"));
        if loses_a_block {
            shell.commit_blocks(CLUSTER, 2..=2);
        }
        drop(Running::following(&shell));
        (1..=3).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
        shell.sh("", "rm -r c/node-1 c/node-2 && mv earlier/* c");
        let _servers = start_waiting(&shell, [1, 2], "[3] have not answered");
        shell.ok(&format!("admin lost 3 {CLUSTER} --yes"));
        shell.commit_blocks(CLUSTER, 3..=12);

        let follow = format!("backup {CLUSTER} --to b --follow");
        let (is_fine, said) = Running::start(&shell, &follow).end();
        assert!(!is_fine && said.contains("another chain"), "{said}");
        assert!(!said.contains("goes on trying"), "{said}");
    }
}

/// Voters 1 and 2 go back to block 0 while the holder, which has folded later blocks, is paused.
#[test]
fn a_holder_that_was_paused_while_its_blocks_were_lost_no_longer_counts_as_a_copy() {
    let shell = Shell::with_cluster("--holders 1 --copies 1 --leaves 500 --history-blocks 2");
    shell.ok("cluster down --dir c");
    shell.sh("", "mkdir earlier && cp -a c/node-1 c/node-2 earlier");
    shell.ok("cluster up --dir c");
    until_holders_fold(&shell);
    shell.sh("c/node-4", "kill -STOP $(cat pid)");
    (1..=3).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
    shell.sh("", "rm -r c/node-1 c/node-2 && mv earlier/* c");
    let _servers = start_waiting(&shell, [1, 2], "[3] have not answered");
    shell.ok(&format!("admin lost 3 {CLUSTER} --yes"));
    shell.sh("c/node-4", "kill -CONT $(cat pid)");
    eventually("its extents are unreadable", || {
        let status = String::from_utf8(shell.output(&format!("status {CLUSTER}"), b"").stdout);
        let log = shell.read("c/node-4/log");
        log.contains("the chain lacks an extent's block")
            && status.unwrap().lines().any(|it| it.starts_with("notes") && it.trim().ends_with('X'))
    });
    shell.fails(&format!("admin remove 4 {CLUSTER}"), &["a later block", "--drop-copies"]);
    shell.ok(&format!("admin remove 4 --drop-copies {CLUSTER}"));
}
