//! What the first program with superblocks wrote, beside the layouts that every release has.

use super::*;
use forkwood_store::superblock::{History, Place, Superblock};
use forkwood_store::{Options, Store};

#[test]
fn its_slots_say_the_same_once_they_are_numbered() {
    let shell = unpack(WITH_SUPERBLOCKS, "archive/node-2");
    let data = shell.path("archive/node-2/data");
    let said = || {
        let Superblock { disk, server, history, has_volumes, .. } =
            Superblock::of_directory(&data).unwrap();
        let its = Superblock::of(&data, Place::History).unwrap().unwrap();
        assert!(history == History::Kept && has_volumes && its.disk != 0);
        (disk, server.unwrap().id.0, its.disk, its.first_order.unwrap().0)
    };
    let (before, unnumbered) = (said(), std::fs::read(data.join("superblock-0")).unwrap());
    assert_eq!((before.1, before.3), (2, 1));
    drop(Store::open(&data, Options::default()).unwrap());
    assert_eq!(said(), before);
    assert!(std::fs::read(data.join("superblock-0")).unwrap() != unnumbered);

    std::fs::write(data.join("superblock-0"), unnumbered).unwrap();
    assert!(Superblock::of_directory(&data).unwrap().history_has_superblock);
}

/// `fixtures/make-backups` says what they have.
#[test]
fn each_kind_of_backup_is_verified_and_restored_whole() {
    let shell = unpack_file(WITH_SUPERBLOCKS, "backups.tar.xz", &[]);
    let chain = std::fs::read(fixture(WITH_SUPERBLOCKS, "../chain.jsonl")).unwrap();
    shell.ok_with("run --data new --history-blocks 64", &chain);
    for (backup, first) in [("with-history", 0), ("followed", 0), ("shares", 34)] {
        let (before, restored) = (Moment::capture(&shell.path(backup)).unwrap(), "--data restored");
        shell.ok(&format!("verify --data {backup}"));
        assert!(!shell.ok(&format!("restore --from {backup} {restored}")).contains("leaves out"));
        shell.ok(&format!("verify {restored}"));
        let path =
            |block| json!({"op": "path", "block": block, "tree": "nullifiers", "index": 100});
        let reads = [first, 34, 40].map(path);
        let answers = shell.script(restored, &reads);
        assert!(answers.iter().all(|it| it.get("error").is_none()), "{backup}: {answers:?}");
        assert_eq!(answers, shell.script("--data new", &reads), "{backup}");
        assert!(Moment::capture(&shell.path(backup)).unwrap() == before);
        shell.sh("", "rm -r restored");
    }
}
