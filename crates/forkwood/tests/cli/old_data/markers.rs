//! The marker files of releases 0.3.0 to 0.5.0 become superblocks that say the same.

use super::*;
use crate::directories::assert_does_not_start;
use forkwood_disk::{Disk, Journal, Simulator};
use forkwood_store::superblock::{History, Place, Superblock};
use forkwood_store::{Options, Store};
use std::io::ErrorKind;

const WITH_MARKERS: [Release; 3] = [WITH_TIES, WITH_EXTENTS, WITH_HISTORY_IDS];
const PLACES: [Place; 4] = [Place::Data, Place::Base, Place::Layers, Place::History];

/// The empty files in a data directory and at the top of its volumes.
fn markers(dir: &Path) -> Vec<PathBuf> {
    let files = PLACES.iter().flat_map(|it| it.within(dir).read_dir()).flatten();
    let is_empty = |path: &PathBuf| {
        path.is_file() && path.extension().is_none() && path.metadata().unwrap().len() == 0
    };
    files.map(|it| it.unwrap().path()).filter(is_empty).collect()
}

fn bars_earlier_releases(dir: &Path) -> bool {
    let read = Journal::read(&Disk::read_only(), &dir.join("chain"), *b"FKWDCHAN", 2);
    read.is_err_and(|error| error.kind() == ErrorKind::Unsupported)
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_and_leaves_no_release_without_its_ties() {
    for (release, layout) in
        WITH_MARKERS.into_iter().flat_map(|it| [(it, "embedded"), (it, "archive")])
    {
        let shell = unpack(release, layout);
        let old = if layout == "archive" { "archive/node-2/data" } else { layout };
        let said = |dir: &Path| {
            let Superblock { server, history, has_volumes, .. } =
                Superblock::of_directory(dir).unwrap();
            (
                server,
                history,
                has_volumes,
                Superblock::of(dir, Place::History).unwrap().map_or(0, |it| it.disk),
            )
        };
        let (before, count) = (said(&shell.path(old)), markers(&shell.path(old)).len());
        assert!(count > 0 && !bars_earlier_releases(&shell.path(old)));
        assert_eq!(before.1 == History::Kept, layout == "archive");
        for calls in 0.. {
            let [data, image] = ["data", "image"].map(|it| shell.path(it));
            shell.sh("", &format!("rm -rf data image && cp -RL {old} data"));
            let simulator = Simulator::new(&data).unwrap();
            simulator.cut_power_after(calls);
            let open = |dir: &_, disk| Store::open(dir, Options { disk, ..Options::default() });
            drop(open(&data, simulator.disk()));
            simulator.crash_image(&image, calls).unwrap();
            let is_done = markers(&image).is_empty();
            for left in [data, image] {
                assert!(markers(&left).len() == count || bars_earlier_releases(&left), "{calls}");
                assert_eq!(said(&left), before, "{calls} calls");
                let opened = open(&left, Simulator::new(&left).unwrap().disk());
                let tip = opened.unwrap_or_else(|error| panic!("{calls} calls: {error}")).tip();
                assert_eq!((tip.number.0, said(&left)), (313, before));
                assert_eq!(markers(&left), [] as [PathBuf; 0]);
            }
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn reading_a_stopped_store_leaves_it_to_its_release() {
    for release in WITH_MARKERS {
        let shell = unpack_file(release, "data.tar.xz", &["embedded", "whole/node-1"]);
        for (data, to) in [("embedded", "a"), ("whole/node-1/data", "b")] {
            let before = Moment::capture(&shell.path(data)).unwrap();
            shell.ok(&format!("export --data {data} --to {to}"));
            assert!(Moment::capture(&shell.path(data)).unwrap() == before);
        }
    }
}

#[test]
fn what_they_refused_is_still_refused() {
    for release in WITH_MARKERS {
        let shell = unpack_file(release, "data.tar.xz", &["archive", "embedded"]);
        let dirs = [1, 2].map(|id| format!("archive/node-{id}"));
        move_to_addresses(&shell, &dirs, &free_addresses::<2>());
        shell.sh(&dirs[1], "cp -a . ../sound");
        for (step, words) in [
            ("touch diverged", "has diverged"),
            ("touch overruled", "has diverged"),
            ("rm -r layers && mkdir layers", "layers/ is empty"),
            ("rm -r archive && mkdir archive", "has had a history"),
            ("rm -r base && cp -a ../../node-1/data/base .", "base/ is another store's"),
            ("rm -r base && cp -a ../../../embedded/base .", "base/ is another store's"),
        ] {
            shell.sh(
                "archive",
                &format!("rm -r node-2 && cp -a sound node-2 && cd node-2/data && {step}"),
            );
            assert_does_not_start(&shell, &dirs[1], words);
        }
    }
}

#[test]
fn a_server_takes_its_own_volume_from_before_the_upgrade() {
    for release in WITH_MARKERS {
        let (shell, dirs) = (unpack(release, "log-ahead"), ["log-ahead/node-1".to_owned()]);
        let (data, addresses) = (shell.path(&dirs[0]).join("data"), free_addresses::<1>());
        move_to_addresses(&shell, &dirs, &addresses);
        shell.write("client.toml", format!("servers = {addresses:?}"));
        shell.sh(&dirs[0], "mkdir ties && cp data/base/store-id-* ties");
        for _ in 0..2 {
            let mut server = shell.serve(&dirs[0]);
            eventually("it serves", || ready_servers(&shell, "client.toml") == 1);
            assert!(server.wait().unwrap().success() && markers(&data).is_empty());
            shell.sh(&dirs[0], "rm data/base/superblock-? && cp ties/* data/base");
        }
    }
}

#[test]
fn a_server_that_had_copied_its_state_needs_neither_room_nor_all_its_markers() {
    for release in WITH_MARKERS {
        let shell = unpack(release, "archive");
        let dirs = [1, 2].map(|id| format!("archive/node-{id}"));
        move_to_addresses(&shell, &dirs, &free_addresses::<2>());
        shell.sh(&dirs[1], "cp -a . ../sound");
        for (step, ailment) in [("true", "Full"), ("rm server-of-*", "None")] {
            let anew = "rm -r node-2 && cp -a sound node-2";
            shell.sh("archive", &format!("{anew} && cd node-2/data && {step}"));
            shell.write("ailment", ailment);
            let (log, said) = (std::fs::File::create(shell.path("log")), || shell.read("log"));
            let options = "--stop-with-stdin --simulate-disk ailment";
            let line = format!("serve --config {}/server.toml {options}", dirs[1]);
            let mut server = shell.command(&line).stderr(log.unwrap()).spawn().unwrap();
            eventually("it listens", || {
                assert!(server.try_wait().unwrap().is_none(), "{}", said());
                said().contains("listening")
            });
            server.wait().unwrap();
        }
    }
}

#[test]
fn a_copy_from_before_the_founding_is_not_tied_to_the_servers_volume_as_a_plain_store() {
    for release in WITH_MARKERS {
        let (shell, data) = (unpack(release, "log-ahead"), "log-ahead/node-1/data");
        shell.sh(data, "rm -r raft *server-of-*");
        let refusal = Store::open(&shell.path(data), Options::default()).err().unwrap();
        assert!(refusal.message.contains("server 1 has taken it"), "{refusal}");
    }
}
