//! A base on holders is backed up and archived, restored onto holders, and outlives its voters.

use crate::followed_backup::Running;
use crate::spread::answers;
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use crate::survivors::kill_after;
use forkwood_disk::Moment;
use serde_json::Value;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::process::Child;

const NEW: &str = "--cluster new/client.toml";

pub fn init(shell: &Shell, dir: &str, voters: usize, holders: usize, options: &str) {
    let hosts = |count| Vec::from_iter((0..count).flat_map(|_| free_addresses::<1>())).join(",");
    let (voters, holders) = (hosts(voters), hosts(holders));
    shell.ok(&format!("init --dir {dir} --voters {voters} --holders {holders} {options}"));
}

/// Makes voter 1 of a cluster that is yet to be founded a holder too.
fn give_both_roles(shell: &Shell, dir: &str, ids: RangeInclusive<u64>) {
    let append = |file: String, text: &str| shell.write(&file, shell.read(&file) + text);
    append(format!("{dir}/node-1/server.toml"), "\n[holder]\nzone = '3'\n");
    let config = forkwood_server::ServerConfig::load(shell.path(dir).join("node-1/server.toml"));
    let address = config.unwrap().member().unwrap().address.clone();
    let site = format!("\n[holders.1]\nzone = '3'\naddress = '{address}'\n");
    ids.for_each(|id| append(format!("{dir}/node-{id}/first-holders.toml"), &site));
}

pub fn restore(from: &str, dir: &str, id: u64) -> String {
    format!("restore --from {from} --config {dir}/node-{id}/server.toml")
}

fn status(shell: &Shell, dir: &str) -> Value {
    let printed = shell.output(&format!("status --cluster {dir}/client.toml --json"), b"").stdout;
    serde_json::from_slice(&printed).unwrap_or_default()
}

pub fn found_and_serve(shell: &Shell, dir: &str, ids: RangeInclusive<u64>) -> Vec<Child> {
    let servers = Vec::from_iter(ids.map(|id| {
        shell.ok(&format!("found --config {dir}/node-{id}/server.toml"));
        shell.serve(&format!("{dir}/node-{id}"))
    }));
    eventually("every extent can be read", || {
        let extents = &status(shell, dir)["extents"];
        extents["total"].as_u64() > Some(0) && extents["unreadable"] == 0
    });
    servers
}

/// The inode of each extent's directory, which fetching it again would change.
fn extents(shell: &Shell, data: &str) -> BTreeMap<String, u64> {
    let all = shell.path(data).join("extents").read_dir().unwrap().flatten();
    let all = all.filter(|it| it.file_name().to_string_lossy().starts_with("extent-"));
    all.map(|it| (it.file_name().into_string().unwrap(), it.metadata().unwrap().ino())).collect()
}

#[track_caller]
fn until_dropped(shell: &Shell, server: &str, block: u64) {
    let layer = shell.path(format!("{server}/data/layers/{block}"));
    eventually("the holders have folded that layer", || !layer.exists());
}

pub fn mv(shell: &Shell, from: &str, to: &str) {
    std::fs::create_dir_all(shell.path(to).parent().unwrap()).unwrap();
    std::fs::rename(shell.path(from), shell.path(to)).unwrap();
}

#[test]
fn a_backup_and_an_archive_are_whole_though_they_are_killed_blocks_come_and_a_holder_dies() {
    let shell = Shell::with_cluster("--holders 6 --leaves 200000 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=20);
    until_dropped(&shell, "c/node-1", 1);
    let backup = format!("backup {CLUSTER} --to b");
    std::thread::scope(|scope| {
        let copies = scope.spawn(|| {
            shell.kill_at(&backup, "b/base/incoming/part-1/1.leaves");
            shell.kill("c/node-4/pid");
            shell.ok(&backup);
            shell.ok("cluster add --dir c --archive");
        });
        for n in (21..4000).step_by(5).take_while(|_| !copies.is_finished()) {
            shell.commit_blocks(CLUSTER, n..=n + 4);
        }
    });
    shell.ok("verify --data b");

    let expected = answers(&shell, CLUSTER);
    assert!(shell.ok(&format!("backup {CLUSTER} --to last")).contains("its history"));
    shell.ok("cluster down --dir c");
    assert_eq!(answers(&shell, "--data last"), expected);
}

#[test]
fn each_server_restores_only_its_share_of_a_backup_wherever_it_is_killed() {
    let shell = Shell::with_cluster("--voters 1 --holders 3 --leaves 60000 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=20);
    until_dropped(&shell, "c/node-1", 1);
    shell.commit_blocks(CLUSTER, 21..=23);
    shell.ok(&format!("backup {CLUSTER} --to b"));

    init(&shell, "new", 3, 3, "--copies 2 --extent-level 13");
    give_both_roles(&shell, "new", 1..=6);
    shell.ok("restore --from b --data new/node-2/data");
    shell.fails("found --config new/node-2/server.toml", &["not made for this cluster's holders"]);
    mv(&shell, "new/node-2/data", "aside");
    let steps = ["extents/holder", "chain", "incoming", "extents/being-created", "extents/folding"];
    for (id, step) in (1..).zip(steps.into_iter().chain(["extents/crowns"])) {
        shell.kill_at(&restore("b", "new", id), &format!("new/node-{id}/data/{step}"));
        if shell.path(format!("new/node-{id}/data/unfinished-restore")).exists() {
            shell.fails(&format!("found --config new/node-{id}/server.toml"), &["unfinished"]);
            shell.ok(&restore("b", "new", id));
        }
        assert!(!shell.path(format!("new/node-{id}/data/base/part-1")).exists());
        shell.ok(&format!("verify --data new/node-{id}/data"));
    }
    shell.fails(&restore("b", "new", 4), &["not empty"]);
    let shares = || [1, 4, 5, 6].map(|id| extents(&shell, &format!("new/node-{id}/data")));
    let restored = shares();
    for extent in restored.iter().flat_map(BTreeMap::keys) {
        assert_eq!(restored.iter().filter(|share| share.contains_key(extent)).count(), 2);
    }

    let _servers = found_and_serve(&shell, "new", 1..=6);
    assert_eq!(answers(&shell, NEW), answers(&shell, CLUSTER));
    [CLUSTER, NEW].into_iter().for_each(|cluster| shell.commit_blocks(cluster, 24..=40));
    until_dropped(&shell, "new/node-2", 23);
    // The first answer is the tip's number, which has leapt.
    assert_eq!(answers(&shell, NEW)[1..], answers(&shell, CLUSTER)[1..]);
    assert_eq!(shares(), restored);
}

#[test]
fn holders_keep_their_extents_under_new_ids_when_the_voters_are_lost() {
    let shell = Shell::with_cluster("--holders 6 --leaves 60000 --history-blocks 4");
    shell.commit_blocks(CLUSTER, 1..=20);
    until_dropped(&shell, "c/node-3", 1);
    let expected = answers(&shell, CLUSTER);
    shell.ok(&format!("backup {CLUSTER} --to b --server 3"));
    shell.ok("cluster up --dir other --voters 1 --holders 3 --leaves 60000");
    (4..=9).for_each(|id| shell.kill(&format!("c/node-{id}/pid")));
    ["c", "other"].iter().for_each(|dir| drop(shell.ok(&format!("cluster down --dir {dir}"))));

    let from = "c/node-3/data";
    init(&shell, "new", 1, 5, "");
    give_both_roles(&shell, "new", 1..=6);
    shell.fails(&restore(from, "new", 2), &["no extents to keep", "only start it"]);
    shell.fails(&format!("restore --from {from} --data d"), &["a holder of each extent"]);
    shell.fails("restore --from c/node-4/data --data d", &["holders have no chain"]);
    assert!(shell.ok(&restore(from, "new", 1)).contains("has no extents"));
    mv(&shell, "new/node-1/data", "without-extents");
    mv(&shell, "c/node-9/data/extents", "new/node-1/data/extents");
    (2..=6).for_each(|id| {
        mv(&shell, &format!("c/node-{}/data", id + 2), &format!("new/node-{id}/data"))
    });
    let all = || Vec::from_iter((1..=6).map(|id| extents(&shell, &format!("new/node-{id}/data"))));
    let before = all();
    shell.fails("serve --config new/node-2/server.toml", &["another cluster"]);
    shell.fails(&restore("b", "new", 2), &["move extents/ aside"]);
    shell.fails(&restore("other/node-1/data", "new", 2), &["its extents are of the cluster"]);
    shell.fails("serve --config new/node-2/server.toml", &["belongs to server 4"]);

    shell.kill_at(&restore(from, "new", 1), "new/node-1/data/incoming/progress");
    shell.kill_at(&restore(from, "new", 3), "new/node-3/data/unfinished-restore");
    let is_due = |id: &u64| *id > 1 || shell.path("new/node-1/data/unfinished-restore").exists();
    for id in (1..=6).filter(is_due) {
        let said = shell.ok(&restore(from, "new", id));
        assert!(said.contains("Kept") && !said.contains("of them"), "{said}");
    }
    let mut servers = found_and_serve(&shell, "new", 1..=6);
    assert_eq!(answers(&shell, NEW), expected);
    shell.commit_blocks(NEW, 21..=40);
    until_dropped(&shell, "new/node-1", 20);
    eventually("no extent is short", || status(&shell, "new")["extents"]["short"] == 0);
    shell.ok(&format!("backup {NEW} --to checked"));
    servers.iter_mut().for_each(|server| drop(server.wait()));
    shell.fails(&restore(from, "new", 2), &["needs a new name"]);
    assert_eq!(all(), before);
}

#[test]
fn a_voter_that_keeps_extents_which_are_ahead_is_founded_like_its_fellows() {
    let shell = Shell::with_cluster("--holders 3 --leaves 60000 --history-blocks 30");
    shell.commit_blocks(CLUSTER, 1..=32);
    let at_32 = answers(&shell, CLUSTER);
    eventually("it has the block", || status(&shell, "c")["servers"][2]["tip"] == 32);
    shell.ok("cluster down --dir c");
    shell.sh("", "cp -a c/node-3/data old");
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 33..=55);
    until_dropped(&shell, "c/node-1", 16);
    shell.ok("cluster down --dir c");

    init(&shell, "new", 3, 2, "--copies 2");
    give_both_roles(&shell, "new", 1..=5);
    mv(&shell, "c/node-6/data/extents", "new/node-1/data/extents");
    (4..=5).for_each(|id| mv(&shell, &format!("c/node-{id}/data"), &format!("new/node-{id}/data")));
    (1..=5).for_each(|id| _ = shell.ok(&restore("old", "new", id)));
    let oldest = |id| {
        let data = shell.path(format!("new/node-{id}/data"));
        forkwood_store::Store::open_as_donor(&data, <_>::default()).unwrap().chain().oldest.number
    };
    assert_eq!(oldest(1), oldest(2));
    let _servers = found_and_serve(&shell, "new", 1..=5);
    let servers = || status(&shell, "new")["servers"].as_array().cloned().unwrap_or_default();
    eventually("all serve", || servers().iter().filter(|it| it["ready"] == true).count() == 5);
    assert_eq!(answers(&shell, NEW), at_32);
}

#[test]
fn the_window_moves_up_to_holders_that_are_ahead_and_those_past_the_tip_are_kept_unserved() {
    let shell = Shell::with_cluster("--holders 3 --leaves 60000 --history-blocks 30");
    let put_aside = |id| {
        let (data, aside) = (shell.path(format!("c/node-{id}/data")), format!("old-{id}"));
        forkwood_cluster::local::copy_tree(&data, &shell.path(aside)).unwrap();
        shell.ok("cluster up --dir c");
    };
    shell.commit_blocks(CLUSTER, 1..=32);
    let at_32 = answers(&shell, CLUSTER);
    eventually("it has the block", || status(&shell, "c")["servers"][2]["tip"] == 32);
    shell.ok("cluster down --dir c");
    put_aside(3);
    shell.kill("c/node-6/pid");
    put_aside(6);
    shell.commit_blocks(CLUSTER, 33..=55);
    until_dropped(&shell, "c/node-1", 16);
    shell.kill("c/node-4/pid");
    put_aside(4);
    shell.commit_blocks(CLUSTER, 56..=80);
    until_dropped(&shell, "c/node-1", 40);
    let at_80 = answers(&shell, CLUSTER);
    eventually("it has the block", || status(&shell, "c")["servers"][0]["tip"] == 80);
    shell.ok("cluster down --dir c");

    init(&shell, "new", 1, 3, "");
    for (other, to) in [("c/node-5/data", "past-the-tip"), ("old-6", "before-the-window")] {
        shell.ok(&format!("restore --from old-3 old-4 {other} --data {to}"));
        assert_eq!(answers(&shell, &format!("--data {to}")), at_32);
    }
    mv(&shell, "old-4", "new/node-2/data");
    mv(&shell, "c/node-5/data", "new/node-3/data");
    let later = || Moment::capture(&shell.path("new/node-3/data/extents/extent-1-0")).unwrap();
    let before = later();
    let said = [1, 2, 3].map(|id| shell.ok(&restore("old-3", "new", id)));
    assert!(said[0].contains("from 33 on may be missing"), "{said:?}");
    assert!(!said[1].contains("not served") && said[2].contains("not served"), "{said:?}");
    let mut servers = found_and_serve(&shell, "new", 1..=3);
    assert_eq!(answers(&shell, NEW), at_32);
    shell.fails(&format!("rewind --to 31 --yes {NEW}"), &["until its holders have all started"]);
    // Layers go only once there is a second copy, and the third holder will never report its own.
    servers.push(shell.serve("new/node-4"));
    shell.ok(&format!("admin set dead_after_ms=20000 {NEW}"));
    eventually("the holder's block is final", || {
        let refusal = shell.output(&format!("rewind --to 10 --yes {NEW}"), b"").stderr;
        String::from_utf8(refusal).unwrap().contains("final")
    });
    shell.commit_blocks(NEW, 33..=75);
    until_dropped(&shell, "new/node-1", 16);
    eventually("it says so", || shell.ok(&format!("status {NEW}")).contains("kept but not served"));
    servers.iter_mut().for_each(|server| drop(server.wait()));
    assert!(later() == before);

    // A better survivor turns up.
    init(&shell, "again", 1, 1, "--copies 1");
    mv(&shell, "new/node-3/data", "again/node-2/data");
    (1..=2).for_each(|id| drop(shell.ok(&restore("c/node-1/data", "again", id))));
    let _servers = found_and_serve(&shell, "again", 1..=2);
    assert_eq!(answers(&shell, "--cluster again/client.toml"), at_80);
}

#[test]
fn blocks_that_are_only_in_a_log_are_worked_out_from_the_holders_or_refused() {
    let options = "--voters 1 --followers 1 --holders 2 --copies 1";
    let shell = Shell::with_cluster(&format!("{options} --leaves 60000 --history-blocks 4"));
    shell.commit_blocks(CLUSTER, 1..=20);
    until_dropped(&shell, "c/node-2", 1);
    shell.kill("c/node-2/pid");
    shell.commit_blocks(CLUSTER, 21..=23);
    let expected = answers(&shell, CLUSTER);
    kill_after(&shell, 1, 23);
    shell.ok("cluster down --dir c");
    mv(&shell, "c/node-1/data/raft", "c/node-2/data/raft");

    init(&shell, "new", 3, 2, "--copies 1");
    let all = "c/node-2/data c/node-3/data c/node-4/data";
    let refusal = ["may have been acknowledged", "a holder of each extent"];
    shell.fails(&restore("c/node-2/data c/node-3/data", "new", 1), &refusal);
    for (id, from) in (1..).zip([all, all, "new/node-1/data", all, all]) {
        shell.ok(&restore(from, "new", id));
    }
    let _servers = found_and_serve(&shell, "new", 1..=5);
    assert_eq!(answers(&shell, NEW), expected);
    eventually("all agree", || {
        (0..3).all(|at| status(&shell, "new")["servers"][at]["ready"] == true)
    });
}

/// A lost cluster with small extents, whose holder 2 is in place for `new`. Returns its answers.
fn lost_with_one_holder_left() -> (Shell, Vec<Value>) {
    let shell =
        Shell::with_cluster("--voters 1 --holders 2 --copies 2 --leaves 60000 --extent-level 14");
    shell.commit_blocks(CLUSTER, 1..=2);
    let expected = answers(&shell, CLUSTER);
    shell.ok("cluster down --dir c");
    init(&shell, "new", 1, 2, "--copies 2 --leaves 60000 --extent-level 12");
    mv(&shell, "c/node-2/data", "new/node-2/data");
    (shell, expected)
}

#[test]
fn a_holder_that_is_founded_with_another_size_of_extents_counts_for_no_copy() {
    let (shell, _) = lost_with_one_holder_left();
    (1..=2).for_each(|id| drop(shell.ok(&restore("c/node-1/data", "new", id))));
    let mut servers = found_and_serve(&shell, "new", 1..=3);
    let is_counted = || status(&shell, "new")["extents"]["short"] == 0;
    eventually("it stops or counts", || servers[2].try_wait().unwrap().is_some() || is_counted());
    assert!(!is_counted() && shell.read("new/node-3/log").contains("move it aside"));
    mv(&shell, "new/node-3/data/extents", "aside");
    servers[2] = shell.serve("new/node-3");
    shell.ok(&format!("admin set dead_after_ms=20000 {NEW}"));
    eventually("it has fetched a copy", is_counted);
}

#[test]
fn a_holder_that_has_stopped_in_a_fold_is_restored_from() {
    // Nothing can be written in the place of such a file. So the fold stops after some trees, or
    // just before its end.
    for blocked in ["keys/1/manifest", "crowns"] {
        let shell = Shell::with_cluster(
            "--voters 1 --holders 1 --copies 1 --leaves 20000 --history-blocks 2",
        );
        shell.sh("c/node-2/data/extents", &format!("mkdir -p {blocked}.tmp/in-the-way"));
        shell.commit_blocks(CLUSTER, 1..=12);
        eventually("the fold fails", || shell.read("c/node-2/log").contains(blocked));
        let expected = answers(&shell, CLUSTER);
        shell.ok("cluster down --dir c");
        shell.sh("c/node-2/data/extents", &format!("test -f folding && rm -r {blocked}.tmp"));
        shell.ok("restore --from c/node-1/data c/node-2/data --data d");
        shell.ok("verify --data d");
        assert_eq!(answers(&shell, "--data d"), expected, "{blocked}");
    }
}

#[test]
fn root_founds_no_holder_and_follows_no_backup_of_another_user() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok(&format!("backup {CLUSTER} --to b"));
    init(&shell, "new", 1, 1, "--copies 1");
    shell.ok(&restore("b", "new", 2));
    if rustix::process::geteuid().is_root() {
        shell.sh("", "chown -R 54321 b new/node-2/data");
        shell.fails("found --config new/node-2/server.toml", &["belongs to user 54321"]);
        let follow = format!("backup {CLUSTER} --to b --follow");
        let (is_fine, said) = Running::start(&shell, &follow).end();
        assert!(!is_fine && said.contains("belongs to user 54321"), "{said}");
        shell.sh("", "chown -R 0 new/node-2/data");
    }
    shell.ok("found --config new/node-2/server.toml");
}

#[test]
fn a_kept_holder_may_be_among_its_own_sources() {
    let (shell, _) = lost_with_one_holder_left();
    assert!(shell.ok(&restore("c/node-1/data new/node-2/data", "new", 2)).contains("Kept"));
}

#[test]
fn a_holder_is_kept_though_it_never_ran_in_the_lost_cluster() {
    let (shell, expected) = lost_with_one_holder_left();
    (1..=2).for_each(|id| drop(shell.ok(&restore("c/node-1/data", "new", id))));
    shell.ok("found --config new/node-1/server.toml");
    init(&shell, "third", 1, 1, "--copies 1");
    mv(&shell, "new/node-2/data", "third/node-2/data");
    (1..=2).for_each(|id| drop(shell.ok(&restore("new/node-1/data", "third", id))));
    let _servers = found_and_serve(&shell, "third", 1..=2);
    assert_eq!(answers(&shell, "--cluster third/client.toml"), expected);
}
