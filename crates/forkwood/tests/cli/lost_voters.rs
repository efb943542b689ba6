//! `admin lost`, on real processes.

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
        shell.fails(&format!("admin lost 3 {CLUSTER}"), &["older copies", "not confirmed"]);
        shell.fails(&format!("admin lost 3 7 {CLUSTER} --yes"), &["server 7 is not a voter"]);
        shell.ok(&format!("admin lost 3 {CLUSTER} --yes"));
        shell.commit_blocks(CLUSTER, block..=block);
        kill(servers);
    }
    shell.ok("cluster up --dir c");
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["block"], 3);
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
#[should_panic = "a number was given twice"]
fn a_data_directory_from_the_last_seconds_does_not_pass_for_a_sound_one() {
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
    // With its voters file, which stays as it is for up to 10 s.
    std::fs::remove_dir_all(&machine).unwrap();
    std::fs::rename(snapshot, machine).unwrap();

    let _servers = start_waiting(&shell, [1, 2], "[3] have not answered");
    if shell.output(&format!("admin lost 3 {CLUSTER} --yes"), b"").status.success() {
        shell.commit_blocks(CLUSTER, 3..=3);
        let tip = shell.json(&format!("tip {CLUSTER} --json"));
        assert_ne!(tip["block"], 2, "a number was given twice");
    }
}
