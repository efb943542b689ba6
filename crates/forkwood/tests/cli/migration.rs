//! A strided base goes over to holders after `upgrade` and a start, wherever it was stopped.

use crate::old_data::{
    Release, WITH_PARTS, WITH_TIES, assert_released_answers, assert_released_answers_after_a_leap,
    move_to_addresses, name_the_cluster, ready_servers, unpack_file,
};
use crate::restoring_holders::{found_and_serve, init, mv, restore};
use crate::support::{Shell, eventually, free_addresses};
use std::process::Child;

const CLIENT: &str = "--cluster client.toml";
const AMPLE: &str = "[holder]";
const FULL: &str = "[holder]\ndisk_bytes = 1000";

struct Old {
    release: Release,
    dirs: Vec<String>,
    servers: Vec<Child>,
    shell: Shell,
    has_leapt: bool,
}

impl Old {
    /// Upgrades all but the `dead` servers, to the smallest extents.
    fn upgraded(release: Release, layout: &str, dead: &[usize]) -> Self {
        let is_usual = ["spread", "all-keys"].contains(&layout);
        let file = if is_usual { "data.tar.xz" } else { "interrupted.tar.xz" };
        let shell = unpack_file(release, file, &[layout]);
        let ids = 1..=std::fs::read_dir(shell.path(layout)).unwrap().count();
        let dir = |id| format!("{layout}/node-{id}");
        let addresses = Vec::from_iter(ids.clone().flat_map(|_| free_addresses::<1>()));
        move_to_addresses(&shell, &Vec::from_iter(ids.clone().map(dir)), &addresses);
        shell.write("client.toml", format!("servers = {addresses:?}"));
        let dirs = Vec::from_iter(ids.filter(|id| !dead.contains(id)).map(dir));
        for config in dirs.iter().map(|dir| format!("{dir}/server.toml")) {
            shell.ok(&format!("upgrade --config {config}"));
            let small =
                shell.read(&config).replace("[migration]", "[migration]\nextent_level = 12");
            shell.write(&config, small);
        }
        Self { release, dirs, servers: Vec::new(), shell, has_leapt: false }
    }

    fn start(&mut self) {
        self.servers = self.dirs.iter().map(|dir| self.shell.serve(dir)).collect();
    }

    fn stop(&mut self) {
        self.servers.iter_mut().for_each(|server| drop(server.stdin.take()));
        self.servers.iter_mut().for_each(|server| assert!(server.wait().unwrap().success()));
    }

    /// Edits each config, and returns whether `upgrade` then calls its disk too full.
    fn upgrade_with(&self, from: &str, to: &str) -> Vec<bool> {
        Vec::from_iter(self.dirs.iter().map(|dir| format!("{dir}/server.toml")).map(|config| {
            self.shell.write(&config, self.shell.read(&config).replace(from, to));
            self.shell.ok(&format!("upgrade --config {config}")).contains("too full")
        }))
    }

    /// A migration that has begun, and has no room to go on.
    fn stalled() -> Self {
        let mut old = Self::upgraded(WITH_TIES, "spread", &[]);
        assert_eq!(old.upgrade_with(AMPLE, FULL), [true; 6]);
        old.start();
        old.until_status_says("start holders with at least");
        old.until_status_says("being migrated");
        old
    }

    fn delete_the_table_of(&self, id: usize) {
        let file = format!("spread/node-{id}/server.toml");
        let mut config: toml::Table = self.shell.read(&file).parse().unwrap();
        config.remove("migration");
        self.shell.write(&file, config.to_string());
    }

    fn assert_reads(&self, target: &str) {
        let reads = ..crate::old_data::first_change(self.release);
        assert_released_answers(self.release, &self.shell, target, reads);
    }

    fn kill(&mut self) {
        self.servers.iter_mut().for_each(|server| server.kill().unwrap());
        self.servers.iter_mut().for_each(|server| drop(server.wait()));
    }

    /// The entries with this prefix, in that folder of all servers' data.
    fn count(&self, folder: &str, prefix: &str) -> usize {
        let list = |dir| std::fs::read_dir(self.shell.path(dir).join("data").join(folder));
        let entries = self.dirs.iter().flat_map(list).flatten().flatten();
        entries.filter(|it| it.file_name().to_string_lossy().starts_with(prefix)).count()
    }

    fn until_status_says(&self, words: &str) {
        let status = || self.shell.output(&format!("status {CLIENT}"), b"").stdout;
        eventually(words, || String::from_utf8(status()).unwrap().contains(words));
    }

    fn assert_migrates_to(mut self, copies: usize) {
        eventually("no part is left", || self.count("base", "part-") == 0);
        eventually("all serve", || ready_servers(&self.shell, "client.toml") == self.dirs.len());
        eventually("no copy is surplus", || self.count("extents", "extent-1-0") == copies);
        match self.has_leapt {
            true => assert_released_answers_after_a_leap(self.release, &self.shell, CLIENT),
            false => assert_released_answers(self.release, &self.shell, CLIENT, ..),
        }
        self.shell.commit_blocks(CLIENT, 900..=924);
        eventually("the layers go", || self.count("layers", "") < 20 * self.dirs.len());
        self.stop();
        for dir in &self.dirs {
            self.shell.ok(&format!("verify --data {dir}/data"));
        }
    }
}

fn migrates(release: Release, layout: &str, copies: usize) {
    let mut old = Old::upgraded(release, layout, &[]);
    old.start();
    old.assert_migrates_to(copies);
}

#[test]
fn each_release_keeps_its_answers_and_its_number_of_copies() {
    std::thread::scope(|scope| {
        for release in WITH_PARTS {
            scope.spawn(move || migrates(release, "spread", 3));
        }
        migrates(WITH_PARTS[0], "all-keys", 1);
    });
}

#[test]
fn blocks_that_are_only_in_the_logs_are_worked_out_from_the_old_parts() {
    migrates(WITH_TIES, "crashed", 3);
}

#[test]
fn one_copy_may_be_folded_less_than_the_others() {
    migrates(WITH_TIES, "lagging", 3);
}

#[test]
fn one_copy_may_be_dead() {
    let mut old = Old::upgraded(WITH_TIES, "spread", &[3, 6]);
    old.start();
    old.until_status_says("admin lost");
    old.shell.ok(&format!("admin lost 3 --yes {CLIENT}"));
    old.has_leapt = true;
    eventually("no part is left", || old.count("base", "part-") == 0);
    old.shell.ok(&format!("admin set dead_after_ms=20000 {CLIENT}"));
    // It may be an archive, so until it goes no block is called pruned.
    old.shell.ok(&format!("admin remove 6 --drop-history --drop-copies {CLIENT}"));
    name_the_cluster(&old.shell, "spread/node-1");
    old.assert_migrates_to(3);
}

#[test]
fn a_part_that_was_being_fetched_goes_with_the_others() {
    let mut old = Old::upgraded(WITH_TIES, "spread", &[]);
    old.shell
        .sh("spread/node-1/data/base", "mkdir part-2.incoming && touch part-2.incoming/0.leaves");
    old.start();
    old.assert_migrates_to(3);
}

#[test]
fn a_growth_need_not_be_finished_first() {
    migrates(WITH_TIES, "growing", 3);
}

#[test]
fn all_servers_are_killed_at_each_stage() {
    let mut old = Old::upgraded(WITH_TIES, "spread", &[]);
    let stages: [fn(&Old) -> bool; 4] = [
        |old| old.count("", "extents") > 0,
        |old| old.count("extents", "extent-") > 0,
        |old| old.count("extents", "extent-") > 10,
        |old| old.count("base", "part-") < 24,
    ];
    for has_begun in stages {
        old.start();
        eventually("the stage begins", || has_begun(&old));
        old.kill();
    }
    old.start();
    old.assert_migrates_to(3);
}

#[test]
fn with_too_little_room_it_says_what_to_add_and_serves_from_the_old_parts_meanwhile() {
    let mut old = Old::stalled();
    old.assert_reads(CLIENT);
    old.shell.fails(&format!("admin remove 4 {CLIENT}"), &["server 4"]);
    old.kill();
    assert_eq!(old.count("base", "part-"), 24);
    assert_eq!(old.upgrade_with(FULL, AMPLE), [false; 6]);
    old.start();
    old.assert_migrates_to(3);
}

#[test]
fn with_too_little_memory_both_upgrade_and_status_name_that() {
    let mut old = Old::upgraded(WITH_TIES, "spread", &[]);
    for file in old.dirs.iter().map(|dir| format!("{dir}/server.toml")) {
        let mut config: toml::Table = old.shell.read(&file).parse().unwrap();
        config["migration"].as_table_mut().unwrap().remove("extent_level");
        config.insert("limits".into(), toml::toml!(memory_bytes = 1_073_741_824).into());
        old.shell.write(&file, config.to_string());
        let said = old.shell.ok(&format!("upgrade --config {file}"));
        assert!(said.contains("Raise `memory_bytes`"), "{said}");
    }
    old.start();
    old.until_status_says("has no memory for");
}

#[test]
fn a_server_that_joins_meanwhile_keeps_the_layers_that_the_old_parts_need() {
    let mut old = Old::stalled();
    old.stop();
    // As `issue server` writes it.
    let file = "spread/node-6/server.toml";
    let mut config: toml::Table = old.shell.read(file).parse().unwrap();
    config.remove("migration");
    old.shell.write(file, config.to_string());
    std::fs::remove_dir_all(old.shell.path("spread/node-6/data")).unwrap();
    old.start();
    let shell = &old.shell;
    eventually("all serve", || ready_servers(shell, "client.toml") == 6);
    let status = || shell.json(&format!("status {CLIENT} --json"));
    for blocks in [900..=911, 912..=923] {
        let tip = status()["servers"][0]["tip"].as_u64().unwrap();
        shell.commit_blocks(CLIENT, blocks);
        eventually("the floor passes", || status()["floor"]["drop_to"].as_u64() > Some(tip));
    }
    let address = &config["members"][5]["address"];
    shell.write("new.toml", format!("servers = [{address}]\nprefer = {address}"));
    shell.commit_blocks("--cluster new.toml", 924..=924);
    let layers =
        |id| shell.path(format!("spread/node-{id}/data/layers")).read_dir().unwrap().count();
    assert!(layers(6) > 24);
}

#[test]
fn a_leader_that_has_joined_meanwhile_lets_no_server_go_with_its_parts() {
    let mut old = Old::stalled();
    old.stop();
    old.delete_the_table_of(1);
    std::fs::remove_dir_all(old.shell.path("spread/node-1/data")).unwrap();
    old.start();
    eventually("all serve", || ready_servers(&old.shell, "client.toml") == 6);
    old.shell.ok(&format!("admin hand-over 1 {CLIENT}"));
    old.shell.fails(&format!("admin remove 2 {CLIENT}"), &["server 2 may have parts"]);
    old.shell.ok(&format!("admin remove 2 --drop-copies {CLIENT}"));
    name_the_cluster(&old.shell, "spread/node-1");
    old.shell.fails(&format!("admin remove 3 --drop-copies {CLIENT}"), &["has no copy"]);
    old.until_status_says("has 1 copies on the servers that answer");
}

#[test]
fn the_last_server_with_some_part_is_not_drained() {
    let mut old = Old::stalled();
    eventually("all serve", || ready_servers(&old.shell, "client.toml") == 6);
    old.servers[5].kill().unwrap();
    old.shell.ok(&format!("admin drain 5 {CLIENT}"));
    old.shell.fails(&format!("admin drain 4 {CLIENT}"), &["without server 4", "has no copy"]);
    old.servers[3..5].iter_mut().for_each(|server| server.kill().unwrap());
    old.until_status_says("has 0 copies on the servers that answer");
    let status = old.shell.output(&format!("status {CLIENT}"), b"").stdout;
    assert!(!String::from_utf8(status).unwrap().contains(" 0 unreadable"));
}

#[test]
fn what_is_set_before_the_first_holder_joins_is_not_inherited_over() {
    let mut old = Old::upgraded(WITH_TIES, "spread", &[]);
    let files = Vec::from_iter(old.dirs.iter().map(|dir| format!("{dir}/server.toml")));
    let configs = Vec::from_iter(files.iter().map(|file| old.shell.read(file)));
    for (file, config) in files.iter().zip(&configs) {
        let mut config: toml::Table = config.parse().unwrap();
        config.remove("holder");
        old.shell.write(file, config.to_string());
    }
    old.start();
    eventually("all serve", || ready_servers(&old.shell, "client.toml") == 6);
    old.shell.ok(&format!("admin set copies=4 width=1 {CLIENT}"));
    old.stop();
    files.iter().zip(configs).for_each(|(file, config)| old.shell.write(file, config));
    old.start();
    eventually("no part is left", || old.count("base", "part-") == 0);
    let settings = &old.shell.json(&format!("status {CLIENT} --json"))["settings"];
    assert_eq!([&settings["copies"], &settings["width"]], [4, 1]);
}

#[test]
fn a_server_that_has_missed_the_end_needs_no_word_of_it_in_its_config() {
    let mut old = Old::stalled();
    old.stop();
    old.upgrade_with(FULL, AMPLE);
    let late = old.dirs.pop().unwrap();
    old.start();
    eventually("the rest serve", || ready_servers(&old.shell, "client.toml") == 5);
    old.shell.ok(&format!("admin set dead_after_ms=10000 {CLIENT}"));
    eventually("no part is left", || old.count("base", "part-") == 0);
    old.delete_the_table_of(6);
    old.servers.push(old.shell.serve(&late));
    old.dirs.push(late);
    old.assert_migrates_to(3);
}

#[test]
fn the_holders_are_kept_though_the_only_survivor_still_has_its_parts() {
    let mut old = Old::stalled();
    old.assert_reads(CLIENT);
    old.stop();
    keeps_the_holders_with_server_3_as_it_is(old, "survivor");
}

#[test]
fn the_holders_are_kept_though_the_only_survivor_has_missed_the_whole_migration() {
    // Only a holder can show that there was a migration, and tell the size of its extents.
    let old = Old::upgraded(WITH_TIES, "spread", &[]);
    keeps_the_holders_with_server_3_as_it_is(old, "survivor one-holder");
}

fn keeps_the_holders_with_server_3_as_it_is(mut old: Old, from: &str) {
    // As before its first orders.
    old.shell.sh("", "cp -a spread/node-3/data survivor && rm -rf survivor/extents/*");
    old.upgrade_with(FULL, AMPLE);
    old.start();
    eventually("no part is left", || old.count("base", "part-") == 0);
    old.stop();
    let shell = &old.shell;
    init(shell, "new", 1, 6, "");
    for (dir, id) in old.dirs.iter().zip(2..) {
        mv(shell, &format!("{dir}/data/extents"), &format!("new/node-{id}/data/extents"));
    }
    shell.sh("", "cp -a new/node-2/data one-holder");
    shell.ok("restore --from survivor new/node-2/data new/node-5/data --data whole");
    old.assert_reads("--data whole");
    (1..=7).for_each(|id| drop(shell.ok(&restore(from, "new", id))));
    let _servers = found_and_serve(shell, "new", 1..=7);
    old.assert_reads("--cluster new/client.toml");
}
