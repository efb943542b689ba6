//! Neither a server's log nor a stray signal stops it, and no log filter hides errors by mistake.

use crate::support::{CLUSTER, Shell, eventually};
use rustix::process::{Pid, Signal, kill_process};
use std::process::{Child, Command, Stdio};

fn serve_again(shell: &Shell, log: impl Into<Stdio>) -> Child {
    serve_again_with(shell, |command| command.env("FORKWOOD_LOG", "debug").stderr(log))
}

fn serve_again_with(shell: &Shell, edit: impl FnOnce(&mut Command) -> &mut Command) -> Child {
    shell.ok("cluster down --dir c");
    let mut command = shell.command("serve --config c/node-1/server.toml --stop-with-stdin");
    let server = edit(&mut command).spawn().unwrap();
    eventually("it serves", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
    server
}

fn assert_serves_and_stops(shell: &Shell, mut server: Child) {
    kill_process(Pid::from_child(&server), Signal::HUP).unwrap();
    shell.commit_blocks(CLUSTER, 1..=3);
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["block"], 3);
    kill_process(Pid::from_child(&server), Signal::TERM).unwrap();
    eventually("it ends", || server.try_wait().unwrap().is_some());
    assert!(server.wait().unwrap().success());
}

#[test]
fn a_server_outlives_a_log_that_cannot_be_written_and_a_hangup() {
    let shell = Shell::with_cluster("--voters 1");
    let (closed, log) = std::io::pipe().unwrap();
    drop(closed);
    assert_serves_and_stops(&shell, serve_again(&shell, log));
}

#[test]
fn a_server_serves_and_stops_while_nobody_reads_its_log() {
    let shell = Shell::with_cluster("--voters 1");
    let (_unread, log) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&log, true).unwrap();
    while rustix::io::write(&log, b".").is_ok() {}
    rustix::io::ioctl_fionbio(&log, false).unwrap();
    assert_serves_and_stops(&shell, serve_again(&shell, log));
}

#[test]
fn a_misspelt_log_level_is_refused() {
    for filter in ["warning", "info,critical", "forkwood=loud"] {
        Shell::new().fails(&format!("run --log {filter}"), &["--log", filter]);
    }
}

#[test]
fn a_server_that_cannot_start_says_why() {
    Shell::new().fails("serve --config missing.toml", &["error: ", "missing.toml"]);
}

#[test]
fn a_server_stops_while_it_is_still_opening_its_store() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    // To open this never ends.
    let chain = shell.path("c/node-1/data/chain");
    std::fs::remove_file(&chain).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(chain).status().unwrap().success());
    let mut server = shell.serve("c/node-1");
    let pid = || std::fs::read_to_string(shell.path("c/node-1/pid")).unwrap_or_default();
    eventually("it handles signals", || pid().trim() == server.id().to_string());
    kill_process(Pid::from_child(&server), Signal::TERM).unwrap();
    eventually("it ends", || server.try_wait().unwrap().is_some());
    assert!(server.wait().unwrap().success());
}

#[test]
fn a_server_exits_in_its_set_time_though_its_main_thread_hangs() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    let config = "c/node-1/server.toml";
    shell.write(config, format!("stop_timeout_ms = 1000\n{}", shell.read(config)));
    // To open this never ends.
    shell.sh("c/node-1", "rm node-1.key && mkfifo node-1.key");
    let mut server = shell.serve("c/node-1");
    let pid = || std::fs::read_to_string(shell.path("c/node-1/pid")).unwrap_or_default();
    eventually("it handles signals", || pid().trim() == server.id().to_string());
    kill_process(Pid::from_child(&server), Signal::TERM).unwrap();
    eventually("it ends", || server.try_wait().unwrap().is_some());
    assert_eq!(server.wait().unwrap().code(), Some(1));
    assert!(shell.read("c/node-1/log").contains("did not finish stopping within 1s"));
}

/// Sends SIGTERM to a voter whose disk hangs: once, or until it ends. Gives its exit code.
fn stop_beside_a_hung_disk(insists: bool) -> Option<i32> {
    let shell = Shell::with_cluster("--voters 1");
    let mut server = serve_again_with(&shell, |command| command.arg("--simulate-disk=ailment"));
    shell.write("ailment", "Hung");
    shell.write("script", "{\"op\":\"fork\",\"name\":\"f\"}\n{\"op\":\"commit\",\"fork\":\"f\"}");
    let mut committers = Vec::new();
    eventually("its disk hangs", || {
        committers.push(shell.command(&format!("run script {CLUSTER}")).spawn().unwrap());
        std::thread::sleep(std::time::Duration::from_secs(1));
        let status = shell.output(&format!("status {CLUSTER}"), b"").stdout;
        String::from_utf8_lossy(&status).contains("may hang")
    });
    committers.iter_mut().for_each(|it| drop(it.kill().and_then(|()| it.wait())));
    let mut is_first = true;
    eventually("it ends", || {
        if std::mem::take(&mut is_first) || insists {
            kill_process(Pid::from_child(&server), Signal::TERM).unwrap();
        }
        server.try_wait().unwrap().is_some()
    });
    server.wait().unwrap().code()
}

#[test]
fn a_server_whose_disk_hangs_gives_up_its_orderly_stop() {
    assert_eq!(stop_beside_a_hung_disk(false), Some(1));
}

#[test]
fn a_second_signal_ends_a_stop_that_waits() {
    assert_eq!(stop_beside_a_hung_disk(true), Some(128 + Signal::TERM.as_raw()));
}

#[test]
fn bench_stops_while_it_seeds_its_cluster() {
    let shell = Shell::new();
    let mut bench = shell.command("bench --set initial_leaves=50000000 --set slots=1");
    // On one thread, the seeding would take many minutes.
    bench.env("TMPDIR", shell.path("")).env("RAYON_NUM_THREADS", "1");
    let mut bench = bench.env("FORKWOOD_PORTABLE_HASH", "1").spawn().unwrap();
    let is_seeding = |dir: std::fs::DirEntry| dir.path().join("unfinished-cluster/1/base").exists();
    eventually("it seeds", || std::fs::read_dir(shell.path("")).unwrap().flatten().any(is_seeding));
    kill_process(Pid::from_child(&bench), Signal::TERM).unwrap();
    eventually("it ends", || bench.try_wait().unwrap().is_some());
    assert!(!bench.wait().unwrap().success());
}

/// glibc's `pthread_detach` reads a thread's stack just after it has let the thread free that. This
/// one always loses the race.
const UNLUCKY_DETACH: &str = "
    #include <pthread.h>
    #include <stdlib.h>
    #include <unistd.h>
    int pthread_detach(pthread_t thread) {
        if (getenv(\"SOME_HAVE_ENDED\") && pthread_tryjoin_np(thread, NULL) == 0) return 0;
        usleep(100000);
        if (pthread_tryjoin_np(thread, NULL) == 0) abort();
        return 0;
    }";

#[test]
fn neither_a_command_nor_a_server_crashes_as_its_threads_end() {
    let shell = Shell::with_cluster("--voters 1");
    shell.write("detach.c", UNLUCKY_DETACH);
    shell.sh(".", "cc -D_GNU_SOURCE -shared -fPIC -o detach.so detach.c");
    let mut tip = shell.command(&format!("tip {CLUSTER}"));
    let status = tip.env("LD_PRELOAD", shell.path("detach.so")).output().unwrap().status;
    assert!(status.success(), "{status}");

    // A server's idle threads end long before it does, which is harmless.
    let server = serve_again_with(&shell, |command| {
        command.env("LD_PRELOAD", shell.path("detach.so")).env("SOME_HAVE_ENDED", "1")
    });
    assert_serves_and_stops(&shell, server);
}
