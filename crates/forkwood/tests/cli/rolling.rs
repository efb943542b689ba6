//! Two real programs take turns in one cluster. `.ci/roll` builds the second, and runs these.

use crate::followed_backup::Running;
use crate::mirror::{self, MIRROR};
use crate::old_data::ready_servers;
use crate::support::{CLUSTER, FORKWOOD, Shell, eventually, free_addresses, http_get};
use forkwood_cluster::local::{LocalCluster, copy_tree};
use forkwood_trees::ServerId;
use serde_json::{Value, json};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tokio::runtime::Runtime;

const SLOTS: u32 = 30;
const SLOT: Duration = Duration::from_secs(1);
/// A step begins only while the load has this long to run.
const MARGIN: Duration = Duration::from_secs(6);

#[derive(Clone, Copy)]
enum Program {
    Old,
    New,
}
use Program::*;

impl Program {
    fn path(self) -> PathBuf {
        let name = ["FORKWOOD_ROLL_FROM", "FORKWOOD_ROLL_TO"][self as usize];
        std::env::var_os(name).map_or(FORKWOOD.into(), PathBuf::from)
    }
}

/// A spread cluster that the old program has founded.
struct Rig {
    cluster: LocalCluster,
    runtime: Runtime,
    shell: Shell,
}

impl Rig {
    fn new(options: &str) -> Self {
        let shell = Shell::new();
        let options = format!("{options} --holders 3 --copies 3 --leaves 20000 --history-blocks 8");
        shell.using(Old.path()).ok(&format!("cluster up --dir c {options}"));
        let cluster = LocalCluster::open(&shell.path("c"), &Old.path()).unwrap();
        Self { cluster, runtime: Runtime::new().unwrap(), shell }
    }

    fn with(&self, program: Program) -> &Shell {
        self.shell.using(program.path())
    }

    fn status(&self) -> Value {
        self.shell.json(&format!("status {CLUSTER} --json"))
    }

    fn stop(&self, id: u64) {
        self.runtime.block_on(self.cluster.stop(ServerId(id))).unwrap();
    }

    fn start(&self, id: u64, program: Program) {
        self.cluster.start_as(&program.path(), ServerId(id), &[]).unwrap();
    }

    /// As the manual says.
    fn restart(&self, id: u64, program: Program) {
        self.stop(id);
        self.start(id, program);
        let pid = self.cluster.pid(ServerId(id));
        let is_ready = |row: &Value| row["pid"] == json!(pid) && row["ready"] == true;
        eventually(&format!("server {id} is ready"), || {
            assert!(self.cluster.pid(ServerId(id)).is_some(), "{}", self.log(id));
            self.status()["servers"].as_array().unwrap().iter().any(is_ready)
        });
    }

    fn log(&self, id: u64) -> String {
        self.shell.read(&format!("c/node-{id}/log"))
    }

    /// Returns the words with which a program that is too old names the release that it needs.
    fn raise(&self) -> String {
        let newest = self.status()["newest_version"].as_u64().unwrap();
        assert!(self.status()["version"].as_u64().unwrap() < newest);
        self.shell.fails(&format!("admin finish-upgrade {CLUSTER}"), &["not confirmed"]);
        self.shell.ok(&format!("admin finish-upgrade --yes {CLUSTER}"));
        eventually("every server knows", || {
            let status = self.status();
            status["servers"].as_array().unwrap().iter().all(|it| it["cluster_version"] == newest)
        });
        format!("needs Forkwood {}.{} or later", newest / 1000, newest % 1000)
    }

    fn raise_waits_for(&self, id: u64, why: &str) {
        let before = self.status();
        assert_eq!(before["raise_waits_for"], json!([id]));
        let why = format!("server {id} {why}");
        self.shell.fails(&format!("admin finish-upgrade --yes {CLUSTER}"), &[&why]);
        assert_eq!(self.status()["version"], before["version"]);
    }
}

/// Runs of the load generator, one after the other, so that every step falls into measured slots.
struct Load<'a> {
    rig: &'a Rig,
    running: Option<(Running, Instant)>,
}

impl Load<'_> {
    fn keep_up(&mut self) {
        if self.running.as_ref().is_some_and(|(_, ends)| Instant::now() + MARGIN < *ends) {
            return;
        }
        self.finish();
        let (shell, period) = (&self.rig.shell, SLOT.as_millis());
        let workload = format!(
            "initial_leaves = 20000\nslot_period_ms = {period}\nslots = {SLOTS}\n\
             txs_per_block = 40\nvalidators = 4\nbuilders = 2\nhold_ms = 20\n"
        );
        shell.write("w.toml", workload);
        let tip = || {
            let rows = self.rig.status()["servers"].take();
            rows.as_array()
                .unwrap()
                .iter()
                .filter_map(|it| it["tip_height"].as_u64())
                .max()
                .unwrap()
        };
        let measured = tip() + u64::from(forkwood_bench::WARM_UP_SLOTS);
        let mut bench = shell.command(&format!("bench w.toml {CLUSTER} --json"));
        bench.stdout(std::fs::File::create(shell.path("report")).unwrap());
        let bench = Running(bench.stderr(std::process::Stdio::inherit()).spawn().unwrap());
        eventually("the load has warmed up", || tip() >= measured);
        self.running = Some((bench, Instant::now() + SLOTS * SLOT));
    }

    fn finish(&mut self) {
        let Some((mut bench, _)) = self.running.take() else { return };
        let status = bench.0.wait().unwrap();
        let report: Value = serde_json::from_str(&self.rig.shell.read("report")).unwrap();
        println!("{} slots: {}", report["slots"], report["slot_ms"]);
        assert!(status.success() && report["audited"]["answers"].as_u64() > Some(0), "{report}");
        for key in ["wrong", "missed_slots"] {
            assert_eq!(report[key], 0, "{key} in {report}");
        }
    }

    /// Takes them forward, back, and forward again. Each pass has another order.
    fn roll(&mut self, ids: &[u64]) {
        for (pass, program) in [New, Old, New].into_iter().enumerate() {
            for &id in ids.iter().cycle().skip(3 * pass).take(ids.len()) {
                self.keep_up();
                self.rig.restart(id, program);
            }
        }
    }

    fn raise_and_finish(mut self) {
        // Only the patch of `.ci/roll` says this, once its request has returned its stored field.
        let uses_it = |id| self.rig.log(id).contains("the next version is in use");
        assert!(!(1..=3).any(uses_it));
        self.keep_up();
        self.rig.raise();
        if self.rig.with(New).ok("--version").contains("-next") {
            eventually("the new request, entry and field are used", || (1..=3).all(uses_it));
        }
        self.keep_up();
        self.rig.restart(1, New);
        self.finish();
    }
}

#[test]
#[ignore = "needs a second program"]
fn a_cluster_rolls_forward_back_and_forward_and_is_raised_without_missing_a_slot() {
    let rig = Rig::new("--voters 3 --followers 1");
    let mut load = Load { rig: &rig, running: None };
    load.roll(&[1, 2, 3, 4, 5, 6, 7]);
    load.raise_and_finish();
}

#[test]
#[ignore = "needs a second program"]
fn it_does_so_with_one_of_five_voters_dead() {
    let rig = Rig::new("--voters 5");
    rig.shell.kill("c/node-5/pid");
    let mut load = Load { rig: &rig, running: None };
    load.roll(&[1, 2, 3, 4, 6, 7, 8]);
    load.keep_up();
    rig.raise_waits_for(5, "does not answer");
    load.keep_up();
    rig.shell.ok(&format!("admin remove 5 {CLUSTER}"));
    load.raise_and_finish();
}

/// The name and content of each file.
fn contents(dir: PathBuf) -> Vec<(PathBuf, Vec<u8>)> {
    let files = walkdir::WalkDir::new(dir).sort_by_file_name().into_iter().map(Result::unwrap);
    let files = files.filter(|it| it.file_type().is_file()).map(|it| it.into_path());
    files.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

#[test]
#[ignore = "needs a second program"]
fn whatever_is_too_old_is_refused_changes_nothing_and_names_its_release() {
    let (rig, [voter, follower, holder]) = (Rig::new("--voters 3 --followers 1"), [3, 4, 7]);
    let shell = &rig.shell;
    shell.commit_blocks(CLUSTER, 1..=3);
    let mirrors_dir = mirror::set_up(shell);
    let mut mirror = Running(shell.serve(&mirrors_dir));
    mirror::until_ready(shell);
    let follow = |program, dir| {
        rig.with(program).ok(&format!("backup --to {dir} {CLUSTER}"));
        Running::start(shell, &format!("backup --to {dir} --follow {CLUSTER}")).current()
    };
    let (mut old_backup, new_backup) = (follow(Old, "old"), follow(New, "new"));
    let data = |id| rig.cluster.data_dir(ServerId(id));
    let snapshot = |id| shell.path(format!("snapshot-{id}"));
    for id in 1..=7 {
        if id == holder {
            rig.raise_waits_for(holder, "runs");
        }
        rig.stop(id);
        copy_tree(&data(id), &snapshot(id)).unwrap();
        rig.restart(id, New);
    }
    // What the new program has written until now, the old one reads.
    rig.with(Old).ok("restore --from new --data early");
    let needs = &*rig.raise();
    shell.commit_blocks(CLUSTER, 4..=6);

    let (has_succeeded, said) = old_backup.end();
    assert!(!has_succeeded && said.contains(needs), "{said}");
    rig.with(Old).fails(&format!("backup --to never {CLUSTER}"), &[needs]);
    rig.with(New).ok(&format!("backup --to late {CLUSTER}"));
    let is_barred = |dir: &str| {
        let output = rig.with(Old).output(&format!("verify --data {dir}"), b"");
        String::from_utf8_lossy(&output.stderr).contains(needs)
    };
    eventually("the backup that follows is raised", || is_barred("new"));
    drop(new_backup);
    for (backup, restored) in [("new", "a"), ("late", "b")] {
        rig.with(Old).fails(&format!("restore --from {backup} --data {restored}"), &[needs]);
        rig.with(New).ok(&format!("restore --from {backup} --data {restored}"));
        assert!(is_barred(restored));
    }

    eventually("the mirror says why", || {
        let said = shell.output(&format!("status {MIRROR}"), b"");
        String::from_utf8_lossy(&said.stdout).contains("not ready: the cluster is at")
            && shell.read(&format!("{mirrors_dir}/log")).contains(needs)
    });
    mirror.0.kill().and_then(|()| mirror.0.wait()).unwrap();
    let _mirror = Running(rig.with(New).serve(&mirrors_dir));
    mirror::until_ready(shell);

    for id in [voter, follower, holder] {
        rig.stop(id);
        let before = contents(data(id));
        rig.with(Old).fails(&format!("serve --config c/node-{id}/server.toml"), &[needs]);
        for command in ["verify", "adopt --volumes --yes"] {
            rig.with(Old).fails(&format!("{command} --data c/node-{id}/data"), &[needs]);
        }
        assert!(before == contents(data(id)), "server {id} has been changed");

        // A snapshot, and then an empty disk, know nothing of the raise.
        for has_state in [true, false] {
            std::fs::remove_dir_all(data(id)).unwrap();
            has_state.then(|| copy_tree(&snapshot(id), &data(id)).unwrap());
            let logged = rig.log(id).len();
            rig.start(id, Old);
            eventually("it says what it needs", || rig.log(id)[logged..].contains(needs));
            let monitor = rig.cluster.config(ServerId(id)).unwrap().monitor.unwrap().to_string();
            eventually("so does its probe", || {
                let answer =
                    std::net::TcpStream::connect(&monitor).map(|_| http_get(&monitor, "/ready"));
                answer.is_ok_and(|it| it.contains(" 503 ") && it.contains(needs))
            });
            shell.commit_blocks(
                CLUSTER,
                10 * id + u64::from(has_state)..=10 * id + u64::from(has_state),
            );
            assert!(!rig.log(id)[logged..].contains("orrupt"), "{}", rig.log(id));
            rig.restart(id, New);
            rig.stop(id);
            assert!(is_barred(&format!("c/node-{id}/data")));
        }
        rig.restart(id, New);
    }
}

#[test]
#[ignore = "needs a second program"]
fn each_volume_is_barred_by_itself_and_stays_so() {
    let shell = Shell::new();
    let with = |program: Program| shell.using(program.path());
    let [voter, archive] = free_addresses();
    with(Old).ok(&format!("init --dir c --voters {voter}"));
    shell.ok("found --config c/node-1/server.toml");
    copy_tree(&shell.path("c/node-1/data"), &shell.path("snapshot")).unwrap();
    shell.ok(&format!("issue server {archive} --archive --dir c --offline"));

    let voter = Running(with(New).serve("c/node-1"));
    let succeeds = |line: &str| shell.output(&format!("{line} {CLUSTER}"), b"").status.success();
    eventually("it serves", || succeeds("tip"));
    shell.ok(&format!("admin finish-upgrade --yes {CLUSTER}"));
    let archive = Running(shell.serve("c/node-2"));
    eventually("the archive has joined", || ready_servers(&shell, "c/client.toml") == 2);
    shell.commit_blocks(CLUSTER, 1..=3);
    drop((voter, archive));

    for (volume, of) in [("base", 1), ("layers", 1), ("archive", 2)] {
        let (dir, raised) = (format!("with-{volume}"), format!("c/node-{of}/data/{volume}"));
        copy_tree(&shell.path("snapshot"), &shell.path(&dir)).unwrap();
        shell.sh(".", &format!("rm -rf {dir}/{volume}; cp -RL {raised} {dir}/{volume}"));
        for _before_and_after_the_new_program in 0..2 {
            let before = contents(shell.path(&dir));
            for what in ["--volumes", "--gaps", "--no-history"] {
                with(Old).fails(&format!("adopt {what} --yes --data {dir}"), &["needs Forkwood"]);
            }
            assert!(before == contents(shell.path(&dir)), "{dir} has been changed");
            with(New).ok(&format!("adopt --volumes --yes --data {dir}"));
        }
    }
}

#[test]
fn a_founder_takes_the_version_that_init_wrote_and_refuses_one_that_it_does_not_know() {
    let (shell, [voter]) = (Shell::new(), free_addresses());
    shell.ok(&format!("init --dir c --voters {voter}"));
    let (file, found) = ("c/node-1/first-holders.toml", "found --config c/node-1/server.toml");
    let written = shell.read(file);
    let own = format!("version = {}", forkwood_store::ClusterVersion::NEWEST);
    shell.write(file, written.replace(&own, "version = 99"));
    shell.fails(found, &["needs Forkwood 0.99"]);
    shell.write(file, written);
    shell.ok(found);
}

#[test]
#[ignore = "needs a second program"]
fn a_follower_that_is_founded_late_with_the_next_program_joins() {
    let (shell, [a, b, c, follower]) = (Shell::new(), free_addresses());
    let init = format!("init --dir c --voters {a},{b},{c} --followers {follower}");
    shell.using(Old.path()).ok(&init);
    let _voters = shell.found_and_serve("c").map(Running);
    shell.using(New.path()).ok("found --config c/node-4/server.toml");
    let _follower = Running(shell.serve("c/node-4"));
    eventually("it has joined", || ready_servers(&shell, "c/client.toml") == 4);
}
