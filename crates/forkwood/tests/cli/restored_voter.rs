//! The first voter that is restored is named beside the backup, to spare the other hosts its work.

use crate::followed_backup::{NEW, Running, until_covered};
use crate::restoring_holders::{found_and_serve, init, restore};
use crate::spread::answers;
use crate::support::{CLUSTER, Shell};
use crate::survivors::kill_in_doubt;

/// The layers of 60 blocks would be larger than this state, so a restored voter does not keep them.
const SMALL: &str = "--holders 1 --copies 1 --leaves 500";

/// A cluster whose backup `b` of so many writers has followed it up to that block.
fn backed_up(options: &str, writers: u64, last: u64) -> Shell {
    let shell = Shell::with_cluster(&format!("--voters 1 --history-blocks 2 {options}"));
    let writer = |share| match writers {
        1 => format!("backup {CLUSTER} --to b"),
        _ => format!("backup {CLUSTER} --to b --share {share}/{writers}"),
    };
    let _follower = Running::start(&shell, &format!("{} --follow", writer(1)));
    (2..=writers).for_each(|share| _ = shell.ok(&writer(share)));
    for blocks in [1..=1, 2..=last] {
        shell.commit_blocks(CLUSTER, blocks.clone());
        until_covered(&shell, "b", *blocks.end());
    }
    shell
}

/// Restores two voters and a holder, the first alone from `from`. Without both there is no leader.
fn assert_founders_agree(shell: &Shell, from: &str, expected: &[serde_json::Value]) {
    init(shell, "new", 2, 1, "--copies 1");
    shell.ok(&restore(from, "new", 1));
    (2..=3).for_each(|id| _ = shell.ok(&restore(&format!("new/node-1/data {from}"), "new", id)));
    let _servers = found_and_serve(shell, "new", 1..=3);
    assert_eq!(answers(shell, NEW), expected);
}

#[test]
fn one_that_kept_its_layers_agrees_with_its_fellows() {
    let shell = backed_up("--holders 1 --copies 1 --leaves 30000", 1, 8);
    assert_founders_agree(&shell, "b", &answers(&shell, CLUSTER));
}

#[test]
fn one_that_kept_none_is_passed_over_for_a_whole_backup() {
    let shell = backed_up(SMALL, 1, 60);
    assert_founders_agree(&shell, "b", &answers(&shell, CLUSTER));
}

#[test]
fn one_that_kept_none_is_passed_over_for_shares() {
    let shell = backed_up(SMALL, 2, 60);
    assert_founders_agree(&shell, "b", &answers(&shell, CLUSTER));
}

#[test]
fn one_that_is_further_than_the_backup_is_passed_over_only_if_a_log_leads_to_it() {
    let shell = backed_up(SMALL, 2, 60);
    shell.commit_blocks(CLUSTER, 61..=62);
    let expected = answers(&shell, CLUSTER);
    shell.ok("cluster down --dir c");
    init(&shell, "first", 1, 1, "--copies 1");
    shell.ok(&restore("b c/node-1/data", "first", 1));
    let refusal = ["first/node-1/data is further than the backup"];
    shell.fails(&restore("first/node-1/data b", "first", 2), &refusal);
    assert_founders_agree(&shell, "b c/node-1/data", &expected);
}

#[test]
fn a_block_that_it_renumbered_gets_the_same_number_when_it_is_passed_over() {
    let shell = backed_up("--leaves 500", 1, 60);
    shell.commit_blocks(CLUSTER, 61..=61);
    kill_in_doubt(&shell, "b");
    init(&shell, "new", 2, 1, "--copies 1");
    let first = shell.ok(&restore("b", "new", 1));
    assert!(first.contains("Blocks 61 to 61 were only in a log"), "{first}");
    assert_eq!(
        shell.ok(&restore("new/node-1/data b", "new", 2)),
        first.replace("node-1", "node-2")
    );
}
