//! A small server rebuilds whatever it could build. It is a process of its own, since it counts all
//! the memory of the one that it runs in.

use crate::support::Shell;
use forkwood_client::{Client, ClientConfig, ReplayableFork};
use forkwood_trees::{Field, Op, Read, TreeId, WitnessKind};

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_sends_no_request_larger_than_those_that_built_the_fork() {
    let shell = Shell::with_cluster("--voters 1");
    shell.ok("cluster down --dir c");
    let mut config: toml::Table = shell.read("c/node-1/server.toml").parse().unwrap();
    config.insert("limits".into(), toml::toml! { memory_bytes = 1073741824 }.into());
    shell.write("c/node-1/server.toml", config.to_string());
    shell.ok("cluster up --dir c");
    let config = ClientConfig::load(shell.path("c/client.toml")).unwrap();
    let client = Client::connect(&config).await.unwrap();
    let insert = |first: u64, count| Op::Insert {
        tree: TreeId::NULLIFIERS,
        items: (first..first + count).map(|key| Field::from(key).into()).collect(),
        witness: WitnessKind::Batch { subtree_height: 0 },
    };
    let inserts: Vec<_> = (1..=60).map(|n| insert(1000 * n, 1000)).collect();
    let at_once = client.fork(None).await.unwrap().submit(vec![insert(1000, 60_000)]).await;
    assert!(at_once[0].is_err(), "the server must be too small for them all at once");

    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    for insert in inserts {
        fork.submit(vec![insert]).await.remove(0).unwrap();
    }
    let roots = fork.submit(vec![Read::Roots.into()]).await;
    fork.rebuild().await.unwrap();
    assert_eq!(fork.submit(vec![Read::Roots.into()]).await, roots);
}
