//! No server or command replaces what is not its own, or shares a directory with another.

mod chain_file;
mod full_disks;
mod healing;
mod histories;
mod late_mounts;
mod lost_histories;
mod owners;
mod reading;
mod superblocks;
mod used_hosts;

use crate::support::{CLUSTER, Shell, eventually};
use forkwood_disk::Moment;

pub fn files(shell: &Shell, dir: &str) -> Moment {
    Moment::capture(&shell.path(dir)).unwrap()
}

/// Asserts that the server stops by itself with these words, and leaves its data as it was.
#[track_caller]
pub fn assert_does_not_start(shell: &Shell, dir: &str, words: &str) {
    let (data, log) = (format!("{dir}/data"), format!("{dir}/log"));
    let before = files(shell, &data);
    let mut server = shell.serve(dir);
    let is_listening = || shell.read(&log).contains("listening");
    eventually("it stops or listens", || server.try_wait().unwrap().is_some() || is_listening());
    assert!(shell.read(&log).contains(words), "{}", shell.read(&log));
    assert!(!server.wait().unwrap().success());
    assert!(files(shell, &data) == before);
}

pub fn untie(shell: &Shell, dir: &str) {
    shell.sh(dir, "rm -f superblock-?");
}

fn stop(shell: &Shell) {
    shell.ok("cluster down --dir c");
}

fn archives(shell: &Shell, key: &str) -> serde_json::Value {
    shell.json(&format!("status {CLUSTER} --json"))["servers"][1][key].clone()
}
