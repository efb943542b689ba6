//! The data directories that released versions wrote still verify, read and serve.

mod archives;
mod clusters;
mod failed_upgrades;
mod markers;
mod stopped;
mod superblocks;

use crate::support::{Shell, eventually, free_addresses};
use forkwood_disk::Moment;
use serde_json::{Value, json};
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
/// The first whose histories lie beside their data directories.
const WITH_HISTORY_IDS: Release = Release("0.5.0");
/// A commit between 0.5.0 and 0.6.0. It is the first with superblocks, whose slots have no numbers.
const WITH_SUPERBLOCKS: Release = Release("f2ffe7c2");
const OF_FORMAT_2: [Release; 5] =
    [FORMAT_2, WITH_TIES, WITH_EXTENTS, WITH_HISTORY_IDS, WITH_SUPERBLOCKS];
pub const WITH_PARTS: [Release; 3] = [FORMAT_1, FORMAT_2, WITH_TIES];
const RELEASES: [Release; 6] =
    [FORMAT_1, FORMAT_2, WITH_TIES, WITH_EXTENTS, WITH_HISTORY_IDS, WITH_SUPERBLOCKS];

/// A store of 0.1.0 that does not open has nothing to show that its volumes are its own.
fn vouch_after_a_refused_start(shell: &Shell, dir: &str) {
    let mut server = shell.serve(dir);
    eventually("it stops", || server.try_wait().unwrap().is_some());
    shell.vouch_for_volumes(&shell.read(&format!("{dir}/log")));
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
