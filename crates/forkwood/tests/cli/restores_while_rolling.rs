//! Restores between the two programs that `.ci/roll` builds.

use crate::restoring_holders::{init, mv, restore};
use crate::support::{CLUSTER, Shell};

#[test]
#[ignore = "needs a second program"]
fn a_refused_restore_raises_no_kept_holder() {
    let program = |name| std::env::var_os(name).expect(name).into();
    let (old, new) = (|| program("FORKWOOD_ROLL_FROM"), || program("FORKWOOD_ROLL_TO"));
    let shell = Shell::new();
    shell.using(new()).ok("cluster up --dir other --voters 1");
    shell.ok("backup --cluster other/client.toml --to wrong");
    shell.ok("cluster down --dir other");
    shell.using(old()).ok("cluster up --dir c --voters 1 --holders 1 --copies 1");
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.ok("cluster down --dir c");
    init(shell.using(new()), "new", 1, 1, "--copies 1");
    mv(&shell, "c/node-2/data", "new/node-2/data");
    shell.fails(&restore("wrong", "new", 2), &["it has extents"]);
    assert!(shell.ok(&restore("c/node-1/data", "new", 2)).contains("Kept"));
}
