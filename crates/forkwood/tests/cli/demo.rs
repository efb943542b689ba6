//! The README's first command runs, and leaves nothing behind.

use crate::support::Shell;

#[test]
fn the_demo_runs_slots_survives_its_leader_and_cleans_up() {
    let shell = Shell::new();
    let output = shell.command("demo --slots 1").env("TMPDIR", shell.path("")).output().unwrap();
    let shown = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success() && shown.contains("has the same roots"), "{shown}");
    assert_eq!(std::fs::read_dir(shell.path("")).unwrap().count(), 0);
}
