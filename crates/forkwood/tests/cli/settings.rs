//! `admin set`.

use crate::support::{CLUSTER, Shell};
use serde_json::json;

#[test]
fn settings_change_together_or_not_at_all_and_outlast_a_restart() {
    let shell = Shell::with_cluster("--voters 1");
    let set = |pairs: &str| format!("admin set {pairs} {CLUSTER}");
    let status = || shell.json(&format!("status {CLUSTER} --json"));
    shell.fails(&set("width=4 copies=0"), &["`copies` must be a whole number from 1 to 64"]);
    shell.fails(&set("copies=5 widht=4"), &["`widht` is not a setting"]);
    shell.fails(&set("width=4 width=5"), &["`width` is given twice"]);
    shell.fails(&set("width"), &["`width=VALUE`"]);
    assert_eq!(status()["settings"], json!({"copies": 3, "width": 1, "dead_after_ms": 600_000}));

    shell.ok(&set("copies=5 dead_after_ms=9000"));
    shell.ok("cluster down --dir c");
    shell.ok("cluster up --dir c");
    assert_eq!(status()["settings"], json!({"copies": 5, "width": 1, "dead_after_ms": 9000}));
    assert_eq!(status()["extents"], json!({"total": 0, "short": 0, "unreadable": 0, "moving": 0}));
}
