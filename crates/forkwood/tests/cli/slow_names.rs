//! A slow name server costs servers and clients only time.

use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use std::process::Child;

/// As glibc's is while the first of two name servers is down.
const SLOW_LOOK_UP: &str = r#"
    #include <dlfcn.h>
    #include <netdb.h>
    #include <string.h>
    #include <unistd.h>
    int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints,
                    struct addrinfo **found) {
        __typeof__(&getaddrinfo) real = dlsym(RTLD_NEXT, "getaddrinfo");
        if (name && strcmp(name, "localhost") == 0) sleep(5), name = "127.0.0.1";
        return real(name, port, hints, found);
    }"#;

/// Has the configs of three voters that are known by name.
fn with_slow_look_ups() -> Shell {
    let shell = Shell::new();
    shell.write("slow.c", SLOW_LOOK_UP);
    shell.sh(".", "cc -D_GNU_SOURCE -shared -fPIC -o slow.so slow.c -ldl");
    let voters = free_addresses::<3>().join(",").replace("127.0.0.1", "localhost");
    shell.ok(&format!("init --dir c --voters {voters}"));
    shell
}

#[test]
fn voters_find_each_other_though_a_look_up_outlasts_a_dial() {
    let shell = with_slow_look_ups();
    for mut server in shell.found_and_serve("c") {
        assert!(server.wait().unwrap().success());
    }
    let _servers: [Child; 3] = [1, 2, 3].map(|id| {
        let line = format!("serve --config c/node-{id}/server.toml --stop-with-stdin");
        shell.command(&line).env("LD_PRELOAD", shell.path("slow.so")).spawn().unwrap()
    });
    eventually("there is a tip", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
    shell.commit_blocks(CLUSTER, 1..=2);
}

#[test]
fn a_client_does_not_take_a_slow_look_up_for_a_silent_server() {
    let shell = with_slow_look_ups();
    let _servers = shell.found_and_serve("c");
    let mut tip = shell.command(&format!("tip {CLUSTER}"));
    let output = tip.env("LD_PRELOAD", shell.path("slow.so")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
