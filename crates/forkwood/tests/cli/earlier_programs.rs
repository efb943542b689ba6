//! What this program has written, the released ones refuse. They would take it for damage.

use crate::support::{CLUSTER, Shell};
use forkwood_disk::{Disk, Journal};
use std::io::ErrorKind;

#[test]
fn the_chain_and_the_log_are_of_a_version_that_no_earlier_release_reads() {
    let shell = Shell::with_cluster("--voters 1");
    shell.commit_blocks(CLUSTER, 1..=1);
    shell.ok("cluster down --dir c");
    let data = shell.path("c/node-1/data");
    let segment = std::fs::read_dir(data.join("raft/log")).unwrap().next().unwrap().unwrap();
    for (path, magic) in [(data.join("chain"), b"FKWDCHAN"), (segment.path(), b"FWRAFLOG")] {
        let read = Journal::read(&Disk::read_only(), &path, *magic, 2);
        assert_eq!(read.map(drop).unwrap_err().kind(), ErrorKind::Unsupported);
    }
}
