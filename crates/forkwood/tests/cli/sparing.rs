//! Commands spare what cannot be had again: a real state, and a private key.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use rustix::process::{Pid, Signal, kill_process};
use std::io::{BufRead, BufReader};

#[test]
fn bench_asks_before_it_buries_an_imported_state_and_obeys_a_signal_meanwhile() {
    let shell = Shell::new();
    shell.commit_blocks("--data source", 1..=1);
    shell.ok("export --data source --to leaves");
    let [address] = free_addresses();
    shell.ok(&format!("init --dir c --voters {address}"));
    shell.ok("import --from leaves --data c/node-1/data");
    shell.ok("found --config c/node-1/server.toml");
    let mut server = shell.serve("c/node-1");
    eventually("it serves", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());

    let bench = format!("bench {CLUSTER} --set slots=1 --set validators=1 --set txs_per_block=5");
    shell.fails(&bench, &["bury", "not confirmed"]);
    let mut asking = shell.command(&bench).spawn().unwrap();
    let mut said = BufReader::new(asking.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("bury")));
    kill_process(Pid::from_child(&asking), Signal::TERM).unwrap();
    eventually("it ends", || asking.try_wait().unwrap().is_some());
    assert!(!asking.wait().unwrap().success());
    assert_eq!(shell.json(&format!("tip {CLUSTER} --json"))["block"], 0);
    assert!(server.wait().unwrap().success());
}

#[test]
fn bench_asks_before_it_buries_a_new_chain() {
    let shell = Shell::new();
    shell.ok(&format!("init --dir c --voters {}", free_addresses::<3>().join(",")));
    let _servers = shell.found_and_serve("c");
    let bench = format!("bench {CLUSTER} --set slots=1 --set validators=1 --set txs_per_block=5");
    shell.fails(&bench, &["may begin a real chain", "not confirmed"]);
}

#[test]
fn a_renewal_changes_only_the_certificate_in_its_file_and_follows_a_link() {
    let shell = Shell::new();
    shell.ok("init --dir c --voters a.example");
    let (certificate, key) = (shell.read("c/node-1/node-1.pem"), shell.read("c/node-1/node-1.key"));
    let authority = shell.read("c/node-1/ca.pem");
    shell.write("both.pem", format!("{key}{certificate}{authority}"));
    std::os::unix::fs::symlink("both.pem", shell.path("link.pem")).unwrap();
    shell.ok("issue renewal link.pem --dir c --days 5");

    assert!(shell.path("link.pem").is_symlink());
    let both = shell.read("both.pem");
    let renewed = both.strip_prefix(&key).unwrap().strip_suffix(&authority).unwrap();
    assert_ne!(renewed, certificate);
    shell.write("renewed.pem", renewed);
    shell.ok("issue renewal renewed.pem --dir c");
}
