//! A seed is hashed by the holders alone, and dealt by what they have room for.

use crate::spread::answers;
use crate::support::{CLUSTER, Shell, eventually, free_addresses};
use forkwood_cluster::{Dealing, Seeding};
use forkwood_disk::Simulator;
use forkwood_server::{Member, Role};
use forkwood_store::{Options, load::Seeded};
use forkwood_trees::{Genesis, ServerId};
use std::process::Child;

fn ended(child: Child) -> (bool, String) {
    let output = child.wait_with_output().unwrap();
    (output.status.success(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn the_roots_come_from_any_two_copies_and_are_those_of_a_whole_base() {
    let shell = Shell::new();
    let [gatherer, voter, holders @ ..] = free_addresses::<8>();
    let hosts = format!("--voters {voter} --holders {}", holders.join(","));
    let init = format!("init --dir c {hosts} --leaves 90000 --extent-level 13 --gather-at");
    shell.fails(&format!("{init} {voter}"), &["a port of its own"]);
    shell.fails(&format!("{init} elsewhere:7000"), &["the host of one of the servers"]);
    assert!(shell.ok(&format!("{init} {gatherer}")).contains("forkwood gather"));
    assert!(!shell.path("c/node-1/seed-roots").exists());

    let start = |command, id| {
        shell.command(&format!("{command} --config c/node-{id}/server.toml")).spawn().unwrap()
    };
    // The founders may be first, and the third copy is not waited for.
    let early = [1, 2, 3, 5, 6].map(|id| start("found", id));
    let mut gathering = start("gather", 1);
    let early = early.map(ended);
    gathering.kill().unwrap();
    gathering.wait().unwrap();
    assert!(early.iter().all(|it| it.0), "{early:?}");

    let mut gathering = start("gather", 1);
    let genesis = shell.read("c/node-7/genesis.toml");
    shell.write("c/node-7/genesis.toml", genesis.replace("seed = 1\n", "seed = 2\n"));
    let stranger = ended(start("found", 7));
    shell.write("c/node-7/genesis.toml", genesis);
    let late = [4, 7].map(|id| start("found", id)).map(ended);
    gathering.kill().unwrap();
    gathering.wait().unwrap();
    assert!(!stranger.0 && stranger.1.contains("another genesis"), "{stranger:?}");
    assert!(late.iter().all(|it| it.0), "{late:?}");

    (1..=7).for_each(|id| drop(shell.ok(&format!("verify --data c/node-{id}/data"))));
    let _servers = Vec::from_iter((1..=7).map(|id| shell.serve(&format!("c/node-{id}"))));
    eventually("it serves", || shell.output(&format!("tip {CLUSTER}"), b"").status.success());
    let whole = Shell::with_cluster("--voters 1 --leaves 90000");
    for shell in [&shell, &whole] {
        shell.commit_blocks(CLUSTER, 1..=3);
    }
    assert_eq!(answers(&shell, CLUSTER), answers(&whole, CLUSTER));
}

#[test]
fn a_state_that_does_not_fit_is_refused_with_what_would() {
    let shell = Shell::new();
    let init = |dir, holders: u32, options: &str| {
        let holders = Vec::from_iter((1..=holders).map(|it| format!("h{it}"))).join(",");
        format!("init --dir {dir} --voters v --holders {holders} --leaves 20000000000 {options}")
    };
    shell.fails(&init("c", 39, ""), &["CPU-hours", "--gather-at"]);
    let sized = |disk: &str, memory: &str| {
        format!("--gather-at v:1 --holder-disk {disk} --holder-memory {memory}")
    };
    shell.fails(&init("c", 390, &sized("24GB", "8GiB")), &["no room", "It takes 393 such holders"]);
    shell.fails(&init("c", 3, &sized("1GB", "8GiB")), &["It takes 3 with 2"]);
    let refusal = shell.output(&init("c", 39, &sized("240GB", "32GiB")), b"").stderr;
    let refusal = String::from_utf8(refusal).unwrap();
    assert!(!shell.path("c").exists());

    let (more, larger) = refusal.split_once("It takes ").unwrap().1.split_once(" with ").unwrap();
    let (more, larger) = (more.split(' ').next().unwrap(), Vec::from_iter(larger.split(' ')));
    shell.ok(&init("more", more.parse().unwrap(), &sized("240GB", "32GiB")));
    let (disk, memory) = (format!("{}GB", larger[0]), format!("{}GiB", larger[5]));
    shell.ok(&init("larger", 39, &sized(&disk, &memory)));

    // Each would get 22 TB.
    shell.ok(&init("vast", 3, "--gather-at v:1").replace("20000000000", "200000000000"));
    shell.fails("found --config vast/node-2/server.toml", &["MB free", "--holder-disk"]);
}

#[test]
fn what_a_cut_seeding_has_left_counts_as_room() {
    let dir = tempfile::tempdir().unwrap();
    let member = |id, role| Member { id: ServerId(id), address: format!("h:{id}"), role };
    let members = [member(1, Role::Voter), member(2, Role::Holder)];
    let dealing = Dealing { parts: 1, copies: Some(1), zones: None, extent_level: <_>::default() };
    let (genesis, first) = (Genesis::default(), dealing.deal(&members).unwrap());
    let seeding = Seeding::new(&genesis, 2, Seeded::new(&genesis).unwrap(), &first).unwrap();
    let share = seeding.share_of(&members[1]);
    let create = |disk| {
        seeding.create(&share, (dir.path(), &Options { disk, ..Options::default() }), &|_| ())
    };
    let simulator = Simulator::new(dir.path()).unwrap();
    simulator.set_capacity(0);
    assert!(create(simulator.disk()).unwrap_err().message.contains("MB free"));

    create(<_>::default()).unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    simulator.set_capacity(simulator.used_bytes());
    create(simulator.disk()).unwrap();
}
