//! A command that is killed at any step leaves a directory that it alone takes, and finishes.
//!
//! The kill follows the first sight of a file, so the exact moment varies. All that is asserted
//! holds at every moment, also after the command's end.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_cluster::local::copy_tree;
use forkwood_disk::Moment;
use serde_json::{Value, json};
use std::fs;

const DATA: &str = "new/node-1/data";
const FOUND: &str = "found --config new/node-1/server.toml";
const STEPS_OF_A_COPY: [&str; 6] = [
    "incoming",
    "incoming/progress",
    "base/incoming/keys",
    "incoming/checked",
    "chain",
    "archive/0/manifest",
];

/// A cluster with an archive, its backup `b`, its export `leaves`, and another that is not founded.
fn shell() -> Shell {
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2 --leaves 20000");
    shell.commit_blocks(CLUSTER, 1..=12);
    shell.ok(&format!("backup {CLUSTER} --to b --server 2"));
    shell.ok("export --data b --to leaves");
    shell.ok(&format!("init --dir new --leaves 20000 --voters {}", free_addresses::<1>()[0]));
    shell
}

fn backup() -> String {
    format!("backup {CLUSTER} --server 2 --to {DATA}")
}

fn restore() -> String {
    format!("restore --from b --data {DATA}")
}

fn import() -> String {
    format!("import --from leaves --data {DATA}")
}

/// Runs `command` on a new directory, and kills it once that has the file `step`.
fn kill_at(shell: &Shell, command: &str, step: &str) {
    let _missing_at_first = fs::remove_dir_all(shell.path(DATA));
    let _missing_unless_it_has_served = fs::remove_file(shell.voters_file("new/node-1"));
    shell.kill_at(command, &format!("{DATA}/{step}"));
}

/// Kills `command` at each step, has every other command refuse what is left, runs it again, and
/// lets `check` look at the result.
fn kill_at_each(shell: &Shell, command: &str, steps: &[&str], check: impl Fn()) {
    let marker = format!("unfinished-{}", command.split(' ').next().unwrap());
    let mut cut_short = 0;
    for step in [marker.as_str()].iter().chain(steps) {
        kill_at(shell, command, step);
        if shell.path(DATA).join(&marker).exists() {
            cut_short += 1;
            assert_all_others_refuse(shell, command);
            shell.ok(command);
        }
        shell.ok(&format!("verify --data {DATA}"));
        check();
    }
    assert!(cut_short > 0, "`{command}` was never seen to be unfinished");
}

fn assert_all_others_refuse(shell: &Shell, begun: &str) {
    let before = Moment::capture(&shell.path(DATA)).unwrap();
    let others = [
        backup(),
        restore(),
        import(),
        FOUND.into(),
        format!("backup {CLUSTER} --server 1 --to {DATA}"),
        format!("restore --from {DATA} --data elsewhere"),
        format!("verify --data {DATA}"),
        format!("run --data {DATA}"),
        format!("upgrade --data {DATA}"),
        format!("export --data {DATA} --to elsewhere"),
        "upgrade --config new/node-1/server.toml".into(),
        "serve --config new/node-1/server.toml".into(),
    ];
    // Opening a voter's directory as a backup is refused sooner, for another reason.
    let skipped = |it: &&String| *it == begun || begun == FOUND && it.contains("--data elsewhere");
    for other in others.iter().filter(|it| !skipped(it)) {
        shell.fails(other, &["unfinished"]);
    }
    assert!(Moment::capture(&shell.path(DATA)).unwrap() == before);
}

fn roots(shell: &Shell, target: &str, blocks: std::ops::RangeInclusive<u64>) -> Vec<Value> {
    let lines = Vec::from_iter(blocks.map(|block| json!({"op": "roots", "block": block})));
    let answers = shell.script(target, &lines);
    assert!(answers.iter().all(|answer| answer.get("error").is_none()), "{answers:?}");
    answers
}

#[test]
fn a_backup() {
    let shell = shell();
    let expected = roots(&shell, "--data b", 0..=12);
    kill_at_each(&shell, &backup(), &STEPS_OF_A_COPY, || {
        assert_eq!(roots(&shell, &format!("--data {DATA}"), 0..=12), expected);
        shell.ok(&format!("restore --from {DATA} --data restored"));
        fs::remove_dir_all(shell.path("restored")).unwrap();
    });
}

#[test]
fn a_restore() {
    let shell = shell();
    let expected = roots(&shell, "--data b", 0..=12);
    kill_at_each(&shell, &restore(), &STEPS_OF_A_COPY, || {
        assert_eq!(roots(&shell, &format!("--data {DATA}"), 0..=12), expected);
    });
}

#[test]
fn a_repeated_command_deletes_no_history_that_was_put_there_meanwhile() {
    let shell = shell();
    shell.ok("cluster down --dir c");
    let history = shell.path("c/node-2/data/archive");
    for (command, source) in [(restore(), "b"), (import(), "leaves")] {
        let _missing_at_first = fs::remove_dir_all(shell.path(DATA));
        copy_tree(&history, &shell.path(DATA).join("archive")).unwrap();
        let marker = format!("{DATA}/unfinished-{}", command.split(' ').next().unwrap());
        shell.write(&marker, shell.path(source).canonicalize().unwrap().to_str().unwrap());
        let before = Moment::capture(&shell.path(DATA)).unwrap();
        shell.fails(&command, &["did not write"]);
        assert!(Moment::capture(&shell.path(DATA)).unwrap() == before);
    }
}

#[test]
fn a_repeated_command_deletes_nothing_in_a_volume_that_was_mounted_meanwhile() {
    let shell = shell();
    let data = shell.path(DATA);
    for command in [backup(), restore(), import(), FOUND.into()] {
        let marker = data.join(format!("unfinished-{}", command.split(' ').next().unwrap()));
        eventually("it is cut short", || {
            kill_at(&shell, &command, "base");
            marker.exists()
        });
        let assert_is_refused = || {
            let before = Moment::capture(&data).unwrap();
            shell.fails(&command, &["did not write"]);
            assert!(Moment::capture(&data).unwrap() == before, "`{command}` changed it");
        };
        for volume in ["base", "layers"] {
            let (place, aside) = (data.join(volume), shell.path("aside"));
            fs::create_dir_all(&place).unwrap();
            fs::rename(&place, &aside).unwrap();
            copy_tree(&shell.path("b").join(volume), &place).unwrap();
            assert_is_refused();
            fs::remove_dir_all(&place).unwrap();
            fs::rename(&aside, &place).unwrap();
            fs::write(place.join("notes.txt"), "a stranger's").unwrap();
            assert_is_refused();
            fs::remove_file(place.join("notes.txt")).unwrap();
        }
        shell.ok(&command);
    }
}

#[test]
fn an_import() {
    let shell = shell();
    let expected = roots(&shell, "--data b", 12..=12);
    kill_at_each(&shell, &import(), &["chain.new", "base/top/manifest", "chain"], || {
        assert_eq!(
            roots(&shell, &format!("--data {DATA}"), 0..=0)[0]["trees"],
            expected[0]["trees"]
        );
    });
}

#[test]
fn a_founding() {
    let shell = shell();
    let steps = ["chain.new", "base/top/manifest", "chain", "raft", "raft/log", "raft/intact"];
    kill_at_each(&shell, FOUND, &steps, || {
        shell.fails(FOUND, &["already"]);
        let mut server = shell.serve("new/node-1");
        let tip = || shell.output("tip --cluster new/client.toml", b"");
        eventually("the lone voter serves", || tip().status.success());
        assert!(server.wait().unwrap().success());
    });
}
