//! Parts of format 1 that do not pass their upgrade's check.

use super::*;

/// The first copy of the spread base, whose servers are 1 and 4, as a cluster with `copies` copies.
/// One bit of a layer is flipped on server 4, so that its upgrade fails.
fn holder_that_cannot_be_upgraded(copies: i64) -> (Shell, Vec<String>) {
    let shell = unpack(FORMAT_1, "spread");
    let dirs = Vec::from_iter((1..=6).map(|id| format!("spread/node-{id}")));
    move_to_addresses(&shell, &dirs, &free_addresses::<6>());
    let layers = std::fs::read_dir(shell.path("spread/node-4/data/layers")).unwrap();
    for layer in layers.map(|entry| entry.unwrap().path()) {
        let mut bytes = std::fs::read(&layer).unwrap();
        bytes[20] ^= 1;
        std::fs::write(layer, bytes).unwrap();
    }
    let mut config: toml::Table = shell.read("spread/node-4/server.toml").parse().unwrap();
    config["spread"]["copies"] = copies.into();
    shell.write("spread/node-4/server.toml", config.to_string());
    for dir in dirs.iter().filter(|dir| !dir.ends_with('4')) {
        shell.ok(&format!("upgrade --config {dir}/server.toml"));
    }
    (shell, dirs)
}

#[test]
fn the_only_copy_of_parts_that_cannot_be_upgraded_is_left_for_the_old_release() {
    let (shell, _) = holder_that_cannot_be_upgraded(1);
    let base = || Moment::capture(&shell.path("spread/node-4/data/base")).unwrap();
    let before = (base(), shell.read("spread/node-4/server.toml"));
    shell.fails("upgrade --config spread/node-4/server.toml", &["go back"]);
    shell.fails("serve --config spread/node-4/server.toml", &["forkwood upgrade"]);
    assert!((base(), shell.read("spread/node-4/server.toml")) == before);
}

#[test]
fn parts_that_cannot_be_upgraded_go_only_with_a_copy_that_has_them() {
    let (shell, dirs) = holder_that_cannot_be_upgraded(3);
    shell.fails("upgrade --config spread/node-4/server.toml", &["copy the state"]);
    let base = || Moment::capture(&shell.path("spread/node-4/data/base/top")).unwrap();
    let before = base();
    vouch_after_a_refused_start(&shell, "spread/node-4");
    let mut servers = Vec::from_iter(dirs[..4].iter().map(|dir| shell.serve(dir)));
    let log = || shell.read("spread/node-4/log");
    let incoming = shell.path("spread/node-4/data/incoming/progress");
    eventually("it begins a copy", || incoming.exists() || log().contains("copied"));
    eventually("a try ends", || log().contains("cannot be had") || log().contains("copied"));
    assert!(base() == before, "{}", log());

    servers.extend(dirs[4..].iter().map(|dir| shell.serve(dir)));
    eventually("it has copied the state", || log().contains("copied"));
    servers.iter_mut().for_each(|server| assert!(server.wait().unwrap().success()));
    assert!(shell.ok("verify --data spread/node-4/data").contains("It holds 4 of 8 parts"));
}
