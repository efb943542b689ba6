//! A restore and `verify` fail without a block or a witness that a source knows of, and a success
//! names all that it has left out.

use crate::inventories::with_archives;
use crate::last_copies::until_status;
use crate::support::{CLUSTER, Shell, eventually};
use forkwood_store::superblock::{Place, Superblock};
use serde_json::json;

const HISTORY: &str = "--allow-missing-history";
const WITNESSES: &str = "--allow-missing-witnesses";

#[track_caller]
fn assert_says(shell: &Shell, line: &str, words: &str) {
    let said = shell.ok(line);
    assert!(said.contains(words), "{said}");
}

#[test]
fn a_restore_has_the_blocks_that_a_voters_log_lists_for_an_archive() {
    let shell = with_archives(1);
    shell.ok(&format!("backup {CLUSTER} --to nightly"));
    shell.ok("cluster down --dir c");
    shell.sh("c", "cp -a node-2 ../stale");
    shell.ok("cluster up --dir c");
    shell.commit_blocks(CLUSTER, 9..=16);
    [1, 2].into_iter().for_each(|id| until_status(&shell, id, "folded", json!(15)));
    shell.ok(&format!("backup {CLUSTER} --to bare --server 1"));
    shell.ok("cluster down --dir c");
    for (first, gap) in [("nightly", "9 to 14"), ("stale/data", "9 to 14"), ("", "0 to 14")] {
        let restore = format!("restore --from {first} c/node-1/data --data d");
        shell.fails(&restore, &[&format!("lacks blocks {gap},"), HISTORY]);
        let named = format!("It leaves out the archives' blocks {gap}.");
        assert_says(&shell, &format!("{restore} {HISTORY}"), &named);
        shell.sh("", "rm -r d");
    }
    // That loss was chosen with the backup.
    assert_says(&shell, "restore --from nightly bare --data d", "archives' blocks 9 to 14.");
    let whole = shell.ok("restore --from stale/data c/node-1/data c/node-2/data --data e");
    assert!(!whole.contains("leaves out"), "{whole}");
}

#[test]
fn shares_and_a_gathered_state_miss_their_witnesses() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=3);
    shell.ok(&format!("backup {CLUSTER} --to shares --share 1/1"));
    shell.ok("restore --from shares --data gathered");
    for (copy, store) in [("shares", "shares/share-1-of-1"), ("gathered", "gathered")] {
        let (verify, restore) =
            (format!("verify --data {copy}"), format!("restore --from {copy} --data from-{copy}"));
        shell.ok(&verify);
        shell.sh(store, "rm orders/2");
        shell.fails(&verify, &["lost the witnesses of block 2"]);
        shell.fails(&restore, &["witnesses of block 2", WITNESSES]);
        assert_says(&shell, &format!("{restore} {WITNESSES}"), "It has no witness of block 2.");
        // Earlier releases have left them so.
        shell.sh(store, "rm backup-inventory.json");
        assert_says(
            &shell,
            &verify,
            "It has no witness of block 2.\nNot checked: that it has lost",
        );
    }
}

#[test]
fn a_stopped_archive_misses_a_witness_in_the_middle() {
    let shell = with_archives(1);
    eventually("it has noted the first", || {
        let history = Superblock::of(&shell.path("c/node-2/data"), Place::History).unwrap();
        history.unwrap().first_order.is_some_and(|it| it.0 == 1)
    });
    shell.ok("cluster down --dir c");
    shell.sh("c/node-2/data/archive/orders", "rm 4");
    shell.fails("verify --data c/node-2/data", &["lost the witnesses of block 4"]);
    shell.fails("restore --from c/node-2/data --data d", &["witnesses of block 4", WITNESSES]);
    shell.ok("adopt --gaps --data c/node-2/data");
    assert_says(&shell, "verify --data c/node-2/data", "It has no witness of block 4.");
}

#[test]
fn an_inventory_without_a_checksum_is_compared_both_ways_and_named() {
    let shell = with_archives(1);
    shell.ok(&format!("backup {CLUSTER} --to b"));
    assert!(!shell.ok("verify --data b").contains("no checksum"));
    // As release 0.5.0 wrote it.
    let file = "b/backup-inventory.json";
    let plain = shell.read(file).lines().next().unwrap().to_owned();
    assert_eq!(plain, r#"{"blocks":[[0,8]],"orders":[[1,9]]}"#);
    shell.write(file, &plain);
    assert_says(&shell, "verify --data b", &format!("Not checked: {file}, which has no checksum"));
    for (sound, flipped) in [("[0,", "[4,"), ("[1,", "[3,"), (",9]", ",8]"), (",9]", ",19]")] {
        shell.write(file, plain.replace(sound, flipped));
        shell.fails("verify --data b", &["backup-inventory.json"]);
    }
}
