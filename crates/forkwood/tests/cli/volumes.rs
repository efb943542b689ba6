//! Whose volumes a store takes for its own after an upgrade or a copy, and the rights that it needs.

use crate::directories::{assert_does_not_start, files, untie};
use crate::support::{CLUSTER, Shell, eventually, give_up_roots_access};
use forkwood_cluster::local::copy_tree;
use forkwood_disk::Simulator;
use forkwood_store::superblock::{Place, Server, Superblock};
use forkwood_store::{Options, Store};
use std::{fs, os::unix::fs::symlink};

/// As release 0.2.0 left it.
fn make_old(shell: &Shell, data: &str) {
    ["", "base", "layers"].iter().for_each(|place| untie(shell, &format!("{data}/{place}")));
}

fn forget_owner(shell: &Shell, volume: &str) {
    let _there_may_be_none = rustix::fs::removexattr(shell.path(volume), "user.forkwood.owner");
}

/// Runs `check` while `data` has the volume of `other` in place of its own.
fn with_volume_of(shell: &Shell, [data, other, volume]: [&str; 3], check: impl FnOnce()) {
    shell.sh("", &format!("mv {data}/{volume} aside && mv {other}/{volume} {data}/"));
    check();
    shell.sh("", &format!("mv {data}/{volume} {other}/ && mv aside {data}/{volume}"));
}

#[test]
fn at_its_first_start_after_the_upgrade_a_server_takes_no_volume_that_does_not_fit() {
    let (shell, data) = (Shell::with_cluster("--voters 1 --archives 1"), "c/node-2/data");
    shell.ok("cluster down --dir c");
    // The base of the second is at block 0, like the server's, so only its superblock tells them apart.
    shell.commit_blocks("--data old --history-blocks 2", 1..=6);
    shell.commit_blocks("--data new", 1..=3);
    let old = Store::open(&shell.path("old"), Options::default()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(old.prune()).unwrap();
    drop(old);
    [data, "old"].iter().for_each(|data| make_old(&shell, data));
    let is_refused = || assert_does_not_start(&shell, "c/node-2", "is another store's");
    for (other, volume) in [("old", "base"), ("old", "layers"), ("new", "base"), ("new", "layers")]
    {
        with_volume_of(&shell, [data, other, volume], is_refused);
    }
    shell.ok("cluster up --dir c");
}

#[test]
fn nor_does_a_holder_take_the_extents_of_another_holder() {
    let shell = Shell::with_cluster("--voters 1 --parts 2 --leaves 20000");
    shell.until_spread_over(1..=2);
    shell.ok("cluster down --dir c");
    let is_refused = || assert_does_not_start(&shell, "c/node-2", "belongs to server 1");
    with_volume_of(&shell, ["c/node-2/data", "c/node-1/data", "extents"], is_refused);
    shell.ok("cluster up --dir c");
}

#[test]
fn a_voter_that_is_damaged_at_the_upgrade_heals_once_its_operator_vouches_for_its_volumes() {
    let (shell, data) = (Shell::with_cluster(""), "c/node-3/data");
    shell.commit_blocks(CLUSTER, 1..=3);
    for lost in ["chain", "base/top"] {
        shell.ok("cluster down --dir c");
        make_old(&shell, data);
        shell.sh(data, &format!("rm -r {lost}"));
        assert_does_not_start(&shell, "c/node-3", "is another store's");
        shell.vouch_for_volumes(&shell.read("c/node-3/log"));
        shell.ok("cluster up --dir c");
    }
    shell.ok("cluster down --dir c");
    assert!(shell.ok(&format!("verify --data {data}")).contains("up to block 3"));
}

/// Nothing tells it from another store's of release 0.2.0, and the same goes for its own of then.
#[test]
fn a_server_takes_its_own_volume_that_has_no_superblock_only_on_its_operators_word() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=2);
    shell.ok("cluster down --dir c");
    untie(&shell, "c/node-1/data/base");
    assert_does_not_start(
        &shell,
        "c/node-1",
        "its base/ is another store's, or has lost its superblock",
    );
    shell.vouch_for_volumes(&shell.read("c/node-1/log"));
    shell.ok("cluster up --dir c");
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["block"], 2);
}

#[test]
fn an_old_store_takes_a_linked_base_only_on_its_operators_word_though_the_roots_fit() {
    let shell = Shell::new();
    shell.commit_blocks("--data data", 1..=2);
    shell.commit_blocks("--data other", 3..=4);
    ["data", "other"].iter().for_each(|data| make_old(&shell, data));
    forget_owner(&shell, "other/base");
    shell.sh("", "mv data/base own && ln -s ../other/base data/base");
    let before = files(&shell, "other");
    shell.fails("run --data data", &["link or mount at its base/"]);
    assert!(files(&shell, "other") == before);

    shell.sh("", "rm data/base && ln -s ../own data/base");
    let refusal = String::from_utf8(shell.output("run --data data", b"").stderr).unwrap();
    shell.vouch_for_volumes(&refusal);
    shell.commit_blocks("--data data", 5..=5);
    assert!(shell.ok("verify --data data").contains("up to block 3"));
}

/// `copy` links to the layers of `data`, which do not say where that is: as on a file system without
/// extended attributes, or in another container.
fn copy_of_an_unnoted_volume() -> (Shell, Store) {
    let shell = Shell::new();
    shell.commit_blocks("--data data", 1..=2);
    shell.sh("", "mv data/layers volume && ln -s ../volume data/layers && cp -a data copy");
    shell.commit_blocks("--data data", 3..=4);
    let original = Store::open(&shell.path("data"), Options::default()).unwrap();
    forget_owner(&shell, "volume");
    (shell, original)
}

#[test]
fn a_copy_leaves_an_unnoted_volume_alone_while_its_original_is_open() {
    let (shell, _original) = copy_of_an_unnoted_volume();
    let at = (&*shell.path("data"), Place::Layers);
    Superblock::update(&Default::default(), at, |it| it.user = None).unwrap();
    let before = files(&shell, "volume");
    shell.fails("run --data copy", &["is another store's, which has it open"]);
    assert!(files(&shell, "volume") == before);
}

/// The copy's files are put into the original's directory, which a clone has the inode of.
#[test]
fn a_clone_of_the_file_system_deletes_no_layer_of_its_original() {
    for tip in [3, 4] {
        let shell = Shell::new();
        shell.commit_blocks("--data data", 1..=2);
        shell.sh("", "mv data/layers volume && ln -s ../volume data/layers && cp -a data clone");
        shell.commit_blocks("--data data", 3..=tip);
        shell.sh("", "mkdir original && mv data/* original && mv clone/* data");
        // One more layer is what a crash leaves too.
        if tip > 3 {
            let before = files(&shell, "volume");
            shell.fails("run --data data", &["a copy of it has gone on", "adopt --volumes"]);
            assert!(files(&shell, "volume") == before);
            shell.ok("adopt --volumes --data data");
        }
        shell.ok("run --data data");
        shell.sh("", "mv volume/set-aside/* volume && rm -r data/* && mv original/* data");
        assert!(shell.ok("verify --data data").contains(&format!("up to block {tip}")));
    }
}

#[test]
fn a_copy_leaves_an_unnoted_volume_alone_while_its_original_is_closed() {
    let shell = copy_of_an_unnoted_volume().0;
    let before = files(&shell, "volume");
    let refusal = String::from_utf8(shell.output("run --data copy", b"").stderr).unwrap();
    assert!(files(&shell, "volume") == before, "the original has lost a layer");
    shell.commit_blocks("--data data", 5..=5);

    // In another container the copy has the very path of its original.
    shell.sh("", "mv data hidden && mv copy data");
    shell.fails("run --data data", &["is another store's"]);
    shell.sh("", "cp -a hidden copy && rm -r hidden data");
    shell.vouch_for_volumes(&refusal);
    shell.commit_blocks("--data copy", 6..=6);
    assert!(shell.ok("verify --data copy").contains("up to block 6"));
}

#[test]
fn a_copy_from_before_the_founding_leaves_the_servers_volume_alone() {
    let (shell, data) = (Shell::with_cluster("--voters 1"), "c/node-1/data");
    shell.ok("cluster down --dir c");
    shell.sh("c/node-1", "rm -r data *.voters");
    shell.commit_blocks(&format!("--data {data}"), 1..=2);
    shell.sh("c/node-1", "mv data/layers . && ln -s ../layers data/ && cp -a data copy");
    shell.ok("found --config c/node-1/server.toml");
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 3..=4);
    shell.ok("cluster down --dir c");

    let before = files(&shell, "c/node-1/layers");
    shell.sh("c/node-1", "mv data hidden && mv copy data && mkdir aside && mv *.voters aside");
    for command in [&format!("run --data {data}"), "found --config c/node-1/server.toml"] {
        shell.fails(command, &["layers/ is another store's"]);
        assert!(files(&shell, "c/node-1/layers") == before);
    }
    assert!(shell.ok("verify --data c/node-1/hidden").contains("up to block 4"));
}

#[test]
fn the_layers_of_a_copy_that_has_gone_on_are_set_aside_at_the_upgrade() {
    let shell = Shell::new();
    shell.commit_blocks("--data data", 1..=2);
    make_old(&shell, "data");
    copy_tree(&shell.path("data"), &shell.path("copy")).unwrap();
    shell.commit_blocks("--data copy", 3..=3);
    make_old(&shell, "copy");
    let layer = fs::read(shell.path("copy/layers/3")).unwrap();
    with_volume_of(&shell, ["data", "copy", "layers"], || {
        shell.commit_blocks("--data data", 4..=4)
    });
    assert!(fs::read(shell.path("copy/layers/set-aside/3")).unwrap() == layer);
}

#[test]
fn an_old_store_opens_wherever_the_power_was_cut_while_it_tied_its_volumes() {
    let shell = Shell::new();
    shell.commit_blocks("--data old", 1..=2);
    make_old(&shell, "old");
    for calls in 0.. {
        let data = shell.path(format!("data-{calls}"));
        shell.sh("", &format!("cp -R old data-{calls}"));
        let simulator = Simulator::new(&data).unwrap();
        simulator.cut_power_after(calls);
        let open = |dir: &_, disk| Store::open(dir, Options { disk, ..Options::default() });
        let has_opened = open(&data, simulator.disk()).is_ok();
        let image = shell.path(format!("image-{calls}"));
        simulator.crash_image(&image, calls).unwrap();
        for left in [data, image] {
            let opened = open(&left, Simulator::new(&left).unwrap().disk());
            opened.unwrap_or_else(|error| panic!("{calls} calls: {error}"));
            fs::remove_dir_all(left).unwrap();
        }
        if has_opened {
            break;
        }
    }
}

/// Stopped, with server 2's directory copied from server 3's after `prepare` has run there.
fn copied_directory(prepare: &str) -> Shell {
    let shell = Shell::with_cluster("--voters 1 --followers 2");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.ok("cluster down --dir c");
    shell.sh("c/node-3/data", prepare);
    shell.sh("c", "rm -r node-2/data && cp -RP node-3/data node-2/");
    shell
}

#[test]
fn a_copied_directory_and_its_original_do_not_take_each_others_volumes() {
    let shell = copied_directory("true");
    shell.ok("cluster up --dir c");
    shell.ok("cluster down --dir c");
    let [second, third] = ["c/node-2/data", "c/node-3/data"]
        .map(|data| Superblock::of_directory(&shell.path(data)).unwrap().server.unwrap());
    // As release 0.3.0 left a copy, with the ties of both servers.
    let mark = |server: Server, ties: &[Server]| {
        let data = format!("c/node-{}/data", server.id);
        make_old(&shell, &data);
        shell.sh(&data, &format!("touch server-of-{server}"));
        let tie =
            |tie| format!("for it in . base layers; do touch $it/store-id-server-of-{tie}; done");
        ties.iter().for_each(|it| shell.sh(&data, &tie(it)));
    };
    for is_old in [false, true] {
        if is_old {
            mark(second, &[second, third]);
            mark(third, &[third]);
        }
        for (id, other, volume) in
            [(2, 3, "base"), (2, 3, "layers"), (3, 2, "base"), (3, 2, "layers")]
        {
            let [data, other] = [id, other].map(|id| format!("c/node-{id}/data"));
            with_volume_of(&shell, [&data, &other, volume], || {
                assert_does_not_start(&shell, &format!("c/node-{id}"), "is another store's");
            });
        }
    }
    shell.ok("cluster up --dir c");
}

#[test]
fn a_copied_directory_does_not_take_the_volume_that_its_link_still_leads_to() {
    let shell = copied_directory("mv base ../../volume && ln -s ../../volume base");
    let before = files(&shell, "c/volume");
    assert_does_not_start(&shell, "c/node-2", "is another store's");
    // As if that server's directory were on another machine.
    shell.sh("c/node-3", "mv data away");
    assert_does_not_start(&shell, "c/node-2", "was another server's");
    shell.sh("c/node-3", "mv away data");
    assert!(files(&shell, "c/volume") == before);

    copy_tree(&shell.path("c/volume"), &shell.path("second")).unwrap();
    fs::remove_file(shell.path("c/node-2/data/base")).unwrap();
    symlink(shell.path("second"), shell.path("c/node-2/data/base")).unwrap();
    shell.vouch_for_volumes(&shell.read("c/node-2/log"));
    shell.ok("cluster up --dir c");
}

#[test]
fn an_older_copy_of_a_directory_leaves_the_volume_of_its_link_alone_until_that_is_given_up() {
    let shell = Shell::new();
    shell.commit_blocks("--data data", 1..=2);
    shell.sh("", "mv data/layers volume && ln -s ../volume data/layers && cp -a data copy");
    shell.commit_blocks("--data data", 3..=4);
    let before = files(&shell, "volume");
    shell.fails("run --data copy", &["is another store's", "data/layers"]);
    assert!(files(&shell, "volume") == before);

    shell.sh("", "mv data moved");
    shell.commit_blocks("--data moved", 5..=5);
    shell.sh("", "cp -a moved last && rm moved/layers && ln -s last alias");
    shell.commit_blocks("--data last", 6..=6);
    shell.commit_blocks("--data alias", 7..=7);
    assert!(shell.ok("verify --data last").contains("up to block 7"));
}

#[test]
fn a_copied_archive_does_not_write_to_the_history_that_its_link_still_leads_to() {
    let shell = Shell::with_cluster("--voters 1 --archives 2");
    shell.ok("cluster down --dir c");
    shell.move_history_in("c/node-3");
    shell.sh("c/node-3/data", "mv archive ../../volume && ln -s ../../volume archive");
    shell.ok("cluster up --dir c");
    shell.ok("cluster down --dir c");
    shell.sh("c", "rm -r node-2/data && cp -RP node-3/data node-2/");
    assert_does_not_start(&shell, "c/node-2", "archive is another store's");
}

#[test]
fn an_archive_changes_nothing_in_another_chains_history_that_it_refuses() {
    let options = "--voters 1 --archives 1 --history-blocks 2";
    let [shell, other] = [1..=6, 11..=16].map(|blocks| {
        let shell = Shell::with_cluster(options);
        shell.commit_blocks(CLUSTER, blocks);
        let status = || shell.json(&format!("status {CLUSTER} --json"));
        eventually("it has folded", || status()["servers"][1]["folded"] == 5);
        shell.ok("cluster down --dir c");
        shell.move_history_in("c/node-2");
        shell
    });
    let history = "c/node-2/data/archive";
    fs::remove_dir_all(shell.path(history)).unwrap();
    fs::rename(other.path(history), shell.path(history)).unwrap();
    let before = files(&shell, history);
    shell.fails("serve --config c/node-2/server.toml", &["blocks of another chain"]);
    assert!(files(&shell, history) == before);
}

#[test]
fn a_server_that_waits_for_a_state_stops_when_anothers_base_appears() {
    let shell = Shell::with_cluster("--voters 1 --followers 1");
    shell.ok("cluster down --dir c");
    shell.commit_blocks("--data other", 1..=1);
    fs::remove_dir_all(shell.path("c/node-2/data")).unwrap();
    let (mut server, log) = (shell.serve("c/node-2"), || shell.read("c/node-2/log"));
    eventually("it waits", || log().contains("will be tried again"));
    let before = files(&shell, "other");
    symlink(shell.path("other/base"), shell.path("c/node-2/data/base")).unwrap();
    let mut voter = shell.serve("c/node-1");
    eventually("it stops or copies", || {
        server.try_wait().unwrap().is_some() || log().contains("copied")
    });
    assert!(files(&shell, "other") == before);
    assert!(log().contains("base was mounted over"), "{}", log());
    voter.wait().unwrap();
}

#[test]
fn a_server_needs_no_right_to_list_or_write_the_directories_above_its_own() {
    give_up_roots_access();
    let shell = Shell::with_cluster("--voters 1 --archives 1 --history-blocks 2");
    shell.ok("cluster down --dir c");
    // The voter is founded anew, and the archive copies the state onto volumes behind links.
    shell.sh("", "rm -r c/node-*/data c/node-1/*.voters && mkdir -p srv/1 srv/2");
    shell.sh("srv", "for it in base layers archive; do mkdir $it && ln -s ../$it 2/; done");
    for id in [1, 2] {
        let config = format!("c/node-{id}/server.toml");
        let data = format!("{:?}", shell.path(format!("srv/{id}")));
        shell.write(&config, shell.read(&config).replace("\"data\"", &data));
    }
    shell.sh("", "chmod 111 srv c .");
    let served = std::panic::catch_unwind(|| {
        shell.ok("found --config c/node-1/server.toml --history-blocks 2");
        for blocks in [1..=6, 7..=12] {
            let mut servers = ["c/node-1", "c/node-2"].map(|dir| shell.serve(dir));
            let mut both_have = |words: &str| {
                assert!(servers.iter_mut().all(|server| server.try_wait().unwrap().is_none()));
                let status = shell.output(&format!("status {CLUSTER} --json"), b"").stdout;
                String::from_utf8(status).unwrap().matches(words).count() == 2
            };
            eventually("both serve", || both_have("\"ready\":true"));
            let folded = format!("\"folded\":{}", blocks.end() - 1);
            shell.commit_blocks(CLUSTER, blocks);
            eventually("both have folded", || both_have(&folded));
            assert!(servers.iter_mut().all(|server| server.wait().unwrap().success()));
        }
        assert!(shell.ok("verify --data srv/2").contains("up to block 12"));
    });
    shell.sh("", "chmod 755 srv c .");
    served.unwrap();
}
