//! A server says that it is ready only once the next one may lose its disk.

use crate::last_copies::{serve_as_voter, until_status};
use crate::spread::answers;
use crate::support::{CLUSTER, Shell, eventually, free_addresses, http_get};
use serde_json::{Value, json};
use std::process::Child;

const LEAVES: &str = "--leaves 60000 --history-blocks 2";

const HANGING_SYNCS: &str = r#"
    #include <dlfcn.h>
    #include <stdlib.h>
    #include <unistd.h>
    static int hang(const char *call, int fd) {
        while (access(getenv("HANG"), F_OK) == 0) usleep(10000);
        return ((int (*)(int))dlsym(RTLD_NEXT, call))(fd);
    }
    int fsync(int fd) { return hang("fsync", fd); }
    int fdatasync(int fd) { return hang("fdatasync", fd); }"#;

fn row(shell: &Shell, id: u64) -> Value {
    let status = shell.status();
    let mut servers = status["servers"].as_array().into_iter().flatten();
    servers.find(|it| it["id"] == id).cloned().unwrap_or_default()
}

/// A server that was started by hand.
struct Run {
    id: u64,
    child: Child,
    monitor: String,
}

impl Run {
    /// Its monitor gets a known port, so that it can be probed from the first moment.
    fn start(shell: &Shell, id: u64) -> Self {
        Self::start_by(shell, id, Shell::serve)
    }

    /// Starts it again, with syncs that hang while there is a file `hang`.
    fn with_hanging_syncs(shell: &Shell, id: u64) -> Self {
        shell.kill(&format!("c/node-{id}/pid"));
        shell.write("hang.c", HANGING_SYNCS);
        shell.sh(".", "cc -D_GNU_SOURCE -shared -fPIC -o hang.so hang.c -ldl");
        Self::start_by(shell, id, |shell, dir| {
            let line = format!("serve --config {dir}/server.toml --stop-with-stdin");
            let log = std::fs::File::create(shell.path(dir).join("log")).unwrap();
            let mut serve = shell.command(&line);
            serve.env("LD_PRELOAD", shell.path("hang.so")).env("HANG", shell.path("hang"));
            serve.stderr(log).spawn().unwrap()
        })
    }

    fn start_by(shell: &Shell, id: u64, serve: impl Fn(&Shell, &str) -> Child) -> Self {
        let (file, [monitor]) = (format!("c/node-{id}/server.toml"), free_addresses());
        let mut config: toml::Table = shell.read(&file).parse().unwrap();
        config.insert("monitor".into(), monitor.clone().into());
        shell.write(&file, config.to_string());
        let child = serve(shell, &format!("c/node-{id}"));
        eventually("it listens", || std::net::TcpStream::connect(&monitor).is_ok());
        Self { id, child, monitor }
    }

    fn again(shell: &Shell, id: u64) -> Self {
        shell.kill(&format!("c/node-{id}/pid"));
        Self::start(shell, id)
    }

    fn emptied(shell: &Shell, id: u64) -> Self {
        shell.kill(&format!("c/node-{id}/pid"));
        shell.sh(&format!("c/node-{id}"), "rm -rf data history-of-*");
        Self::start(shell, id)
    }

    fn is_ready(&self) -> bool {
        http_get(&self.monitor, "/ready").contains(" 200 ")
    }

    fn metric_says_ready(&self) -> bool {
        let metrics = http_get(&self.monitor, "/metrics");
        metrics
            .lines()
            .find(|it| it.starts_with("forkwood_ready"))
            .and_then(|it| it.rsplit(' ').next()?.parse::<f64>().ok())
            .unwrap()
            == 1.0
    }

    #[track_caller]
    fn until_ready(&self, shell: &Shell) {
        eventually("its probe passes", || self.is_ready());
        until_status(shell, self.id, "ready", json!(true));
        eventually("its metric agrees", || self.metric_says_ready());
    }

    /// Fails if the probe passes before it gives this reason.
    #[track_caller]
    fn until_unready_for(&self, reason: &str) {
        eventually("its probe gives the reason", || {
            let page = http_get(&self.monitor, "/ready");
            assert!(page.contains(" 503 "), "{page}");
            page.contains(reason)
        });
        assert!(!self.metric_says_ready());
    }

    #[track_caller]
    fn until_shown_to_lack(&self, shell: &Shell, reason: &str) {
        self.until_unready_for(reason);
        eventually("the status gives the reason", || {
            let row = row(shell, self.id);
            row["ready"] == false
                && row["waiting_for"].as_str().is_some_and(|it| it.contains(reason))
        });
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let _or_it_was_killed = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// The probe's first word is the only thing that each step waits for.
fn replace_each_disk(shell: &Shell, ids: &[u64]) -> Vec<Run> {
    let replace = |&id| {
        let had = shell.extents_in(&format!("c/node-{id}"));
        let run = Run::emptied(shell, id);
        eventually("its probe passes", || run.is_ready());
        assert_eq!(shell.extents_in(&format!("c/node-{id}")) > 0, had > 0);
        run
    };
    ids.iter().map(replace).collect()
}

#[test]
fn a_rollout_that_replaces_every_disk_loses_nothing() {
    let shell = Shell::with_cluster(&format!("{LEAVES} --holders 3"));
    shell.commit_blocks(CLUSTER, 1..=4);
    let before = answers(&shell, CLUSTER);
    let _runs = replace_each_disk(&shell, &[4, 5, 6, 1, 2, 3]);
    assert_eq!(answers(&shell, CLUSTER), before);
}

#[test]
fn nor_does_one_of_servers_that_take_forks_and_hold() {
    let shell = Shell::with_cluster(&format!("{LEAVES} --parts 2"));
    shell.commit_blocks(CLUSTER, 1..=4);
    let before = answers(&shell, CLUSTER);
    let _runs = replace_each_disk(&shell, &[4, 5, 6, 1, 2, 3]);
    assert_eq!(answers(&shell, CLUSTER), before);
}

#[test]
fn a_holder_needs_no_twin_unless_only_a_twin_has_its_extents() {
    let shell = Shell::with_cluster(&format!("{LEAVES} --voters 1 --holders 3"));
    let before = answers(&shell, CLUSTER);
    shell.ok("cluster down --dir c");
    let (voter, holder) = (Run::start(&shell, 1), Run::start(&shell, 2));
    [&voter, &holder].into_iter().for_each(|run| run.until_ready(&shell));

    let emptied = Run::emptied(&shell, 2);
    emptied.until_shown_to_lack(&shell, "has yet to fetch");
    let _twin = Run::start(&shell, 3);
    emptied.until_ready(&shell);
    shell.kill("c/node-3/pid");
    assert_eq!(answers(&shell, CLUSTER), before);
}

#[test]
fn an_extent_that_is_lost_everywhere_keeps_no_holder_unready() {
    let shell = Shell::with_cluster(&format!("{LEAVES} --voters 1 --holders 1 --copies 1"));
    Run::emptied(&shell, 2).until_ready(&shell);
}

#[test]
fn a_server_that_lacks_its_extents_still_takes_forks() {
    let shell = Shell::with_cluster(&format!("{LEAVES} --voters 1 --holders 1 --copies 1"));
    shell.ok("cluster add --dir c --zone 2");
    shell.ok(&format!("admin set copies=2 {CLUSTER}"));
    shell.until_spread_over(2..=3);
    shell.kill("c/node-2/pid");
    let both = Run::emptied(&shell, 3);
    both.until_shown_to_lack(&shell, "has yet to fetch");
    let mut config: toml::Table = shell.read("c/client.toml").parse().unwrap();
    config["servers"] = vec![row(&shell, 3)["address"].as_str().unwrap()].into();
    shell.write("c/one.toml", config.to_string());
    let opened = shell.script("--cluster c/one.toml", &[json!({"op": "fork", "name": "f"})]);
    assert!(opened[0].get("error").is_none(), "{opened:?}");
    assert_eq!(row(&shell, 3)["catching_up"], true);
}

#[test]
fn a_holder_is_not_ready_while_its_address_leads_elsewhere() {
    let shell = Shell::with_cluster(&format!("{LEAVES} --voters 1 --holders 1 --copies 1"));
    let (file, [elsewhere]) = ("c/node-2/server.toml", free_addresses());
    let config = shell.read(file);
    shell.write(file, format!("listen = \"{elsewhere}\"\n{config}"));
    Run::again(&shell, 2).until_unready_for("no voter has reached it");
    shell.write(file, config);
    Run::start(&shell, 2).until_ready(&shell);
}

#[test]
fn an_emptied_archive_is_not_ready_until_it_has_the_others_history() {
    let shell = Shell::with_cluster("--voters 1 --archives 2 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    (1..=3).for_each(|id| until_status(&shell, id, "folded", json!(5)));
    let roots = || shell.script(CLUSTER, &[json!({"op": "roots", "block": 1})]);
    let before = roots();
    shell.kill("c/node-3/pid");
    let emptied = Run::emptied(&shell, 2);
    emptied.until_shown_to_lack(&shell, "such as block 0");
    let _other = Run::start(&shell, 3);
    eventually("its probe passes", || emptied.is_ready());
    let _runs = replace_each_disk(&shell, &[3]);
    drop(emptied);
    assert_eq!(roots(), before);
}

fn with_two_archives() -> Shell {
    let shell = Shell::with_cluster("--voters 1 --archives 2 --history-blocks 8");
    shell.commit_blocks(CLUSTER, 1..=12);
    (1..=3).for_each(|id| until_status(&shell, id, "folded", json!(5)));
    shell
}

#[test]
fn nor_is_it_after_a_rewind() {
    let shell = with_two_archives();
    shell.kill("c/node-3/pid");
    drop(Run::emptied(&shell, 2));
    for tip in (7..=12).rev() {
        let emptied = Run::start(&shell, 2);
        emptied.until_shown_to_lack(&shell, "such as block 0");
        shell.script(CLUSTER, &[json!({"op": "rewind", "from": tip, "to": tip - 1})]);
        let rewound = std::time::Instant::now();
        while rewound.elapsed().as_millis() < 1500 {
            assert!(!emptied.is_ready());
        }
    }
}

#[test]
fn a_damaged_archive_waits_for_a_sound_one_but_not_for_one_with_the_same_damage() {
    let shell = with_two_archives();
    ["c/node-2/pid", "c/node-3/pid"].into_iter().for_each(|pid| shell.kill(pid));
    let damage = "dd if=/dev/zero of=layers.0 bs=64 count=1 conv=notrunc";
    shell.sh("c/node-2/data/archive/0", damage);
    let damaged = Run::start(&shell, 2);
    eventually("it has met the damage", || row(&shell, 2).to_string().contains("no peer has it"));
    eventually("its probe fails", || !damaged.is_ready());
    shell.sh("c/node-3/data/archive/0", damage);
    let other = Run::start(&shell, 3);
    eventually("so has that", || row(&shell, 3).to_string().contains("no peer has it"));
    eventually("both probes pass", || damaged.is_ready() && other.is_ready());
}

#[test]
fn a_new_archive_is_ready_only_with_the_history_of_one_that_answers() {
    let shell = Shell::with_cluster(&format!("--voters 1 --archives 1 {LEAVES}"));
    shell.commit_blocks(CLUSTER, 1..=6);
    (1..=2).for_each(|id| until_status(&shell, id, "folded", json!(5)));
    shell.kill("c/node-2/pid");
    shell.ok("cluster add --dir c --archive");
    shell.kill("c/node-3/pid");
    let other = Run::start(&shell, 2);
    other.until_ready(&shell);
    let new = Run::start(&shell, 3);
    eventually("its probe passes", || new.is_ready());
    drop(other);
    assert_eq!(row(&shell, 3)["archived"], json!([{"first": 0, "last": 6}]));
}

#[test]
fn the_metric_does_not_call_a_server_ready_that_has_just_failed_its_probe() {
    let shell = Shell::with_cluster("--voters 3");
    let run = Run::again(&shell, 3);
    run.until_ready(&shell);
    shell.sh("c", "kill -STOP $(cat node-1/pid) $(cat node-2/pid)");
    let said = (run.is_ready(), run.metric_says_ready());
    shell.sh("c", "kill -CONT $(cat node-1/pid) $(cat node-2/pid)");
    assert_eq!(said, (false, false));
    run.until_ready(&shell);
}

#[test]
fn a_server_that_also_holds_takes_orders_from_a_leader_that_its_config_lacks() {
    let shell = Shell::with_cluster(&format!("{LEAVES} --parts 2"));
    let [address] = free_addresses();
    shell.ok(&format!("issue server {address} --voter --dir c"));
    let _later = Run::start(&shell, 7);
    shell.ok(&format!("admin add-voter 7 {address} {CLUSTER}"));
    shell.ok(&format!("admin hand-over 7 {CLUSTER}"));
    for run in [Run::again(&shell, 1), Run::emptied(&shell, 4)] {
        run.until_ready(&shell);
        eventually("it holds", || {
            row(&shell, run.id)["counters"]["held_extents"].as_u64() > Some(0)
        });
    }
}

#[test]
fn an_archive_whose_syncs_hang_is_not_ready_and_does_not_let_its_twin_go() {
    let shell = with_two_archives();
    let hung = Run::with_hanging_syncs(&shell, 2);
    hung.until_ready(&shell);
    shell.write("hang", "");
    shell.commit_blocks(CLUSTER, 13..=24);
    let remove = format!("admin remove 3 {CLUSTER}");
    shell.fails(&remove, &["no other sound archive shows"]);
    eventually("its probe fails", || !hung.is_ready());
    hung.until_shown_to_lack(&shell, "a write to its disk hangs");
    std::fs::remove_file(shell.path("hang")).unwrap();
    hung.until_ready(&shell);
    shell.ok(&remove);
}

#[test]
fn a_holder_whose_syncs_hang_is_not_ready_and_does_not_let_a_twin_stop() {
    let shell = Shell::with_cluster(&format!("{LEAVES} --voters 1 --holders 3"));
    let hung = Run::with_hanging_syncs(&shell, 2);
    hung.until_ready(&shell);
    shell.write("hang", "");
    shell.commit_blocks(CLUSTER, 1..=12);
    eventually("its probe fails", || !hung.is_ready());
    hung.until_unready_for("a write to its disk hangs");
    shell.fails(&format!("admin drain 3 {CLUSTER}"), &["of the 2 copies"]);
    std::fs::remove_file(shell.path("hang")).unwrap();
    hung.until_ready(&shell);
}

#[test]
fn a_voter_that_has_lost_the_history_that_it_kept_is_not_ready_until_that_is_given_up() {
    let shell = Shell::with_cluster("--voters 3 --archives 2 --history-blocks 2");
    shell.commit_blocks(CLUSTER, 1..=6);
    (1..=5).for_each(|id| until_status(&shell, id, "folded", json!(5)));
    shell.kill("c/node-4/pid");
    let (mut voter, address) = serve_as_voter(&shell, "c/node-4");
    shell.ok(&format!("admin add-voter 4 {address} {CLUSTER}"));
    until_status(&shell, 4, "ready", json!(true));
    let emptied = Run::emptied(&shell, 4);
    voter.wait().unwrap();
    emptied.until_shown_to_lack(&shell, "adopt --no-history");
    drop(emptied);
    shell.ok("adopt --no-history --yes --data c/node-4/data");
    Run::start(&shell, 4).until_ready(&shell);
}

/// No scrub would find this in the time of a test.
fn flip_a_bit_of_the_history(shell: &Shell, id: u64) {
    use std::os::unix::fs::FileExt;
    let path = shell.path(format!("c/node-{id}/data/archive/0/layers.0"));
    // A note of block 3.
    let note = forkwood_trees::Field::from(0x14003_u64).to_bytes();
    let tape = std::fs::read(&path).unwrap();
    let at = tape.windows(note.len()).position(|it| it == note).unwrap();
    let file = std::fs::OpenOptions::new().write(true).open(path).unwrap();
    file.write_all_at(&[4], at as u64 + 9).unwrap();
}

fn with_two_archives_and_no_scrub() -> Shell {
    let shell = Shell::with_cluster("--voters 1 --archives 2 --history-blocks 8");
    shell.ok(&format!("admin set scrub_bytes_per_s=0 {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 1..=12);
    (1..=3).for_each(|id| until_status(&shell, id, "folded", json!(5)));
    (2..=3).for_each(|id| until_status(&shell, id, "ready", json!(true)));
    shell
}

#[test]
fn an_archive_that_was_stopped_is_ready_only_once_it_has_read_and_repaired_its_history() {
    let shell = with_two_archives_and_no_scrub();
    ["c/node-2/pid", "c/node-3/pid"].into_iter().for_each(|pid| shell.kill(pid));
    flip_a_bit_of_the_history(&shell, 2);
    let damaged = Run::start(&shell, 2);
    damaged.until_shown_to_lack(&shell, "server 3 may have some and is silent");
    let twin = Run::start(&shell, 3);
    eventually("its probe passes", || damaged.is_ready());
    drop((twin, damaged));
    shell.ok("verify --data c/node-2/data");
}

#[test]
fn a_drain_and_a_removal_have_the_history_that_remains_read_first() {
    for command in ["drain", "remove"] {
        let shell = with_two_archives_and_no_scrub();
        flip_a_bit_of_the_history(&shell, 2);
        shell.ok(&format!("admin {command} 3 {CLUSTER}"));
        shell.kill("c/node-2/pid");
        shell.ok("verify --data c/node-2/data");
    }
}

/// Both holders are stopped, and the first has damage in the largest of its files of that kind.
fn with_a_damaged_holder(extension: &str, offset: u64) -> Shell {
    // Any start reads an extent's first stripe, so these have more.
    let options = "--leaves 60000 --extent-level 16 --voters 1 --holders 2 --copies 2";
    let shell = Shell::with_cluster(options);
    shell.ok(&format!("admin set scrub_bytes_per_s=0 {CLUSTER}"));
    shell.until_spread_over(2..=3);
    ["c/node-2/pid", "c/node-3/pid"].into_iter().for_each(|pid| shell.kill(pid));
    let largest = format!("$(ls -S $(find . -name '*.{extension}') | head -1)");
    shell.sh(
        "c/node-2/data",
        &format!("printf damage | dd of={largest} bs=1 seek={offset} conv=notrunc"),
    );
    shell.fails("verify --data c/node-2/data", &["corrupt:"]);
    shell
}

#[test]
fn a_holder_that_was_stopped_is_ready_only_once_it_has_read_and_repaired_its_extents() {
    let shell = with_a_damaged_holder("leaves", 2_700_000);
    let damaged = Run::start(&shell, 2);
    damaged.until_unready_for("has yet to fetch 1 of");
    let twin = Run::start(&shell, 3);
    eventually("its probe passes", || damaged.is_ready());
    drop((twin, damaged));
    shell.ok("verify --data c/node-2/data");
}

#[test]
fn a_holder_also_reads_the_extents_that_it_serves_only_later() {
    // It then serves none at its start. Indexing them again reads their leaves, but no nodes.
    let shell = with_a_damaged_holder("nodes", 40_000);
    shell.sh("c/node-2/data", "rm $(find . -name crowns)");
    let damaged = Run::start(&shell, 2);
    eventually("its probe passes", || damaged.is_ready());
    drop(damaged);
    shell.ok("verify --data c/node-2/data");
}

#[test]
fn an_archive_also_reads_a_span_that_it_opens_only_after_a_repair() {
    let shell = with_two_archives_and_no_scrub();
    shell.kill("c/node-2/pid");
    flip_a_bit_of_the_history(&shell, 2);
    let damage = "printf damage | dd of=part-1/manifest bs=1 seek=24 conv=notrunc";
    shell.sh("c/node-2/data/archive/0/base", damage);
    let damaged = Run::start(&shell, 2);
    eventually("its probe passes", || damaged.is_ready());
    drop(damaged);
    shell.ok("verify --data c/node-2/data");
}

#[test]
fn an_archive_also_reads_the_blocks_that_are_ahead_of_its_data_directory() {
    let shell = Shell::with_cluster("--voters 1 --archives 2 --history-blocks 8");
    shell.ok(&format!("admin set scrub_bytes_per_s=0 {CLUSTER}"));
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.kill("c/node-2/pid");
    shell.sh("c/node-2", "cp -a data old");
    let run = Run::start(&shell, 2);
    shell.commit_blocks(CLUSTER, 2..=12);
    (1..=3).for_each(|id| until_status(&shell, id, "folded", json!(5)));
    drop(run);
    shell.sh("c/node-2", "rm -rf old/archive && mv data/archive old && rm -r data && mv old data");
    flip_a_bit_of_the_history(&shell, 2);
    let damaged = Run::start(&shell, 2);
    eventually("its probe passes", || damaged.is_ready());
    drop(damaged);
    shell.ok("verify --data c/node-2/data");
}

#[test]
fn an_archive_with_the_only_sound_copy_of_a_witness_is_not_drained() {
    let shell = with_two_archives_and_no_scrub();
    // No repair can put a file there.
    shell.sh("c/node-2/data/archive/orders", "until rm -f 2 && mkdir -p 2/x; do :; done");
    shell.fails(&format!("admin drain 3 {CLUSTER}"), &["witness"]);
}
