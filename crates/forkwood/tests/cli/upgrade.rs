//! The upgrade from format 1 survives power cuts, and refuses what does not match its roots.

use forkwood_cluster::local::copy_tree;
use forkwood_disk::{Disk, Moment, Simulator};
use forkwood_store::{Store, base::PartId};
use forkwood_trees::Code;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tempfile::{TempDir, tempdir};

/// A data directory that release 0.1.0 wrote.
fn unpack(name: &str) -> (TempDir, PathBuf) {
    let file = if name == "padded" { "padded.tar.xz" } else { "data.tar.xz" };
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/0.1.0").join(file);
    let dir = tempdir().unwrap();
    let mut tar = Command::new("tar");
    assert!(tar.arg("-xJf").arg(archive).arg(name).current_dir(&dir).status().unwrap().success());
    let data = dir.path().join(name);
    (dir, data)
}

fn upgrade(data: &Path, disk: &Disk) -> forkwood_trees::Result<bool> {
    Store::upgrade(data, disk, &|done, total| assert!(done <= total))
}

#[test]
fn power_may_fail_at_any_call_of_an_upgrade_and_of_its_repetition() {
    let share = [1, 3, 5, 7].map(PartId).into();
    for (name, holds) in [("embedded", None), ("spread/node-1/data", Some(&share))] {
        let (_dir, data) = unpack(name);
        let expected = Store::verify_share(&data, holds, &|_, _| ()).unwrap();
        let original = Simulator::new(&data).unwrap();
        assert_eq!(upgrade(&data, &original.disk()), Ok(true));
        let calls = original.calls();

        let (_dir, data) = unpack(name);
        let original = Simulator::new(&data).unwrap();
        // The last calls replace the old files, so they are tried more densely.
        for cut in (0..calls).step_by(calls as usize / 5).chain((calls - 50..calls).step_by(3)) {
            let mut dir = tempdir().unwrap();
            original.crash_image(dir.path(), 0).unwrap();
            for calls in [cut, cut % 11] {
                let (simulator, image) = (Simulator::new(dir.path()).unwrap(), tempdir().unwrap());
                simulator.cut_power_after(calls);
                let _cut_short = upgrade(dir.path(), &simulator.disk());
                simulator.crash_image(image.path(), cut + calls).unwrap();
                dir = image;
            }
            let disk = Simulator::new(dir.path()).unwrap().disk();
            upgrade(dir.path(), &disk).unwrap_or_else(|error| panic!("{name}, cut {cut}: {error}"));
            assert_eq!(upgrade(dir.path(), &disk), Ok(false));
            assert_eq!(Store::verify(dir.path(), &|_, _| ()).as_ref(), Ok(&expected), "cut {cut}");
        }
    }
}

#[test]
fn a_misplaced_page_that_format_1_served_stops_the_upgrade_and_changes_nothing() {
    let (_dir, data) = unpack("embedded");
    let (disk, part) = (Disk::default(), data.join("base/part-1"));
    let nodes = disk.read(&part.join("1.nodes")).unwrap();
    disk.open(&part.join("0.nodes")).unwrap().write_at(&nodes[..72], 0).unwrap();
    let before = Moment::capture(&data).unwrap();

    let error = upgrade(&data, &disk).unwrap_err();
    assert_eq!(error.code, Code::Corrupt, "{error}");
    assert!(Moment::capture(&data).unwrap() == before);
}

#[test]
fn a_damaged_or_missing_manifest_is_not_taken_for_the_present_format() {
    let (_dir, data) = unpack("embedded");
    let (disk, manifest) = (Disk::default(), data.join("base/top/manifest"));
    disk.open(&manifest).unwrap().write_at(&[0xff], 100).unwrap();
    assert_eq!(upgrade(&data, &disk).map_err(|error| error.code), Err(Code::Corrupt));
    disk.remove(&manifest).unwrap();
    assert_eq!(upgrade(&data, &disk).map_err(|error| error.code), Err(Code::Corrupt));
}

/// Puts the present format's `names` in `data`, each under its name with `suffix`.
fn add_upgraded(data: &Path, upgraded: &Path, names: &[String], suffix: &str) {
    for name in names {
        let to = data.join(format!("{name}{suffix}"));
        Disk::default().remove_all(&to).unwrap();
        copy_tree(&upgraded.join(name), &to).unwrap();
    }
}

#[test]
fn drafts_that_lack_a_later_block_are_made_again_and_others_are_kept() {
    let (disk, (_dir, upgraded)) = (Disk::default(), unpack("embedded"));
    upgrade(&upgraded, &disk).unwrap();
    let expected = Store::verify(&upgraded, &|_, _| ()).unwrap();
    let layers = disk.list(&upgraded.join("layers")).unwrap();
    let mut names = vec!["base/part-1".to_owned(), "base/top".to_owned()];
    names.extend(layers.iter().map(|layer| format!("layers/{layer}")));

    for is_stale in [true, false] {
        let (_dir, data) = unpack("embedded");
        disk.create(&data.join("upgrade-checked")).unwrap();
        if is_stale {
            // Release 0.1.0 has committed the tip since the marker was written.
            add_upgraded(&data, &upgraded, &names, ".format-2");
            disk.remove(&data.join(format!("layers/{}.format-2", expected.tip))).unwrap();
        } else {
            // Release 0.2.0 was killed after it had replaced the first part.
            add_upgraded(&data, &upgraded, &names[..1], "");
            add_upgraded(&data, &upgraded, &names[1..], ".format-2");
        }
        assert_eq!(upgrade(&data, &disk), Ok(true));
        assert_eq!(Store::verify(&data, &|_, _| ()).as_ref(), Ok(&expected));
    }
}

#[test]
fn a_full_disk_leaves_the_old_format_until_there_is_room() {
    let (_dir, data) = unpack("embedded");
    let (simulator, before) = (Simulator::new(&data).unwrap(), Moment::capture(&data).unwrap());
    let fill = |_, _| simulator.set_full(true);
    assert_eq!(Store::upgrade(&data, &simulator.disk(), &fill).unwrap_err().code, Code::Storage);
    assert!(Moment::capture(&data).unwrap() == before);

    simulator.set_full(false);
    assert_eq!(upgrade(&data, &simulator.disk()), Ok(true));
}

/// The directory is a link, so that a new target stands for a mount.
#[test]
fn an_upgrade_writes_nothing_to_a_volume_that_is_mounted_over_it() {
    let ((dir, below), (_other, volume)) = (unpack("embedded"), unpack("embedded"));
    let [data, link] = ["data", "link"].map(|name| dir.path().join(name));
    symlink(below, &data).unwrap();
    symlink(&volume, &link).unwrap();
    std::fs::write(volume.join("layers/1.format-2"), "a draft of its own upgrade").unwrap();
    let before = Moment::capture(&volume).unwrap();
    let upgraded =
        Store::upgrade(&data, &Disk::default(), &|_, _| drop(std::fs::rename(&link, &data)));
    assert!(Moment::capture(&volume).unwrap() == before);
    assert!(upgraded.unwrap_err().message.contains("mounted over"));
}

/// The pages under `path` that are not holes, whatever this file system makes of them.
fn pages_in(path: &Path) -> usize {
    match std::fs::read_dir(path) {
        _ if path.is_symlink() => 0,
        Ok(entries) => entries.map(|entry| pages_in(&entry.unwrap().path())).sum(),
        Err(_) => {
            let bytes = std::fs::read(path).unwrap_or_default();
            bytes.chunks(4096).filter(|page| page.iter().any(|byte| *byte != 0)).count()
        }
    }
}

#[test]
fn a_padded_set_grows_by_more_than_the_room_that_its_upgrade_needs() {
    let (_dir, data) = unpack("padded");
    let expected = Store::verify(&data, &|_, _| ()).unwrap();
    let (before, most) = (pages_in(&data), AtomicUsize::new(0));
    let measure = |_, _| _ = most.fetch_max(pages_in(&data), Relaxed);
    assert_eq!(Store::upgrade(&data, &Disk::default(), &measure), Ok(true));
    let [room, after] = [most.into_inner() - before, pages_in(&data)].map(|it| it * 100 / before);
    assert!(room <= 140 && after > 140, "it took {room}% more, and then had {after}%");
    assert_eq!(Store::verify(&data, &|_, _| ()), Ok(expected));
}

#[test]
fn a_wrong_leaf_stops_the_upgrade_whether_its_stripe_is_deferred_or_not() {
    const STRIPE_BYTES: u64 = 64 * 5560;
    for stripe in 0..6 {
        let (_dir, data) = unpack("padded");
        let leaves = Disk::default().open(&data.join("base/part-1/1.leaves")).unwrap();
        leaves.write_at(&[0xff], stripe * STRIPE_BYTES + 10 * 5560).unwrap();
        let before = Moment::capture(&data).unwrap();
        assert_eq!(upgrade(&data, &Disk::default()).unwrap_err().code, Code::Corrupt, "{stripe}");
        assert!(Moment::capture(&data).unwrap() == before);
    }
}

#[test]
fn power_may_fail_at_each_call_once_the_drafts_are_checked() {
    let (_dir, data) = unpack("padded");
    let expected = Store::verify(&data, &|_, _| ()).unwrap();
    let (whole, checked) = (Simulator::new(&data).unwrap(), AtomicUsize::new(0));
    let note = |_, _| checked.store(whole.calls() as usize, Relaxed);
    assert_eq!(Store::upgrade(&data, &whole.disk(), &note), Ok(true));
    for cut in checked.into_inner() as u64..whole.calls() {
        let ((_dir, data), image) = (unpack("padded"), tempdir().unwrap());
        let simulator = Simulator::new(&data).unwrap();
        simulator.cut_power_after(cut);
        let _cut_short = upgrade(&data, &simulator.disk());
        simulator.crash_image(image.path(), cut).unwrap();
        let disk = Simulator::new(image.path()).unwrap().disk();
        upgrade(image.path(), &disk).unwrap_or_else(|error| panic!("cut {cut}: {error}"));
        assert_eq!(Store::verify(image.path(), &|_, _| ()).as_ref(), Ok(&expected), "cut {cut}");
    }
}
