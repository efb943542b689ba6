//! A guarded rewind drops no head that a client holds, and a guarded change cannot land late.

use crate::support::*;
use forkwood_client::{AdminCommand, Client, ExecutorView, ReplayableFork, ViewOptions};
use forkwood_server::credentials::Access;
use forkwood_trees::*;

/// Blocks on one parent with the same `note` are twins.
async fn commit_if(client: &Client, note: u64, version: ChainVersion) -> Result<u64, Code> {
    let mut fork = ReplayableFork::open(client, None).await.unwrap();
    fork.submit(vec![notes(note..note + 1).into()]).await.remove(0).unwrap();
    let view = ExecutorView::of(client, fork, ViewOptions::default());
    view.commit_if(vec![], version).await.map(|block| block.number.0).map_err(|error| error.code)
}

async fn commit(client: &Client, note: u64) -> u64 {
    commit_if(client, note, version(client).await).await.unwrap()
}

async fn version(client: &Client) -> ChainVersion {
    client.hold_head(HeadHold { id: 0, seq: 0, head: None }).await.unwrap().version
}

async fn hold(client: &Client, head: u64) -> Result<ChainMarks> {
    client.hold_head(HeadHold { id: 1, seq: 0, head: Some(BlockNumber(head)) }).await
}

async fn rewind(client: &Client, from: u64, to: u64) -> Result<(), Code> {
    let rewound = client.rewind_if(BlockNumber(from), BlockNumber(to), version(client).await).await;
    rewound.map(drop).map_err(|error| error.code)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_through_any_server_covers_its_ancestors_and_their_twins() {
    let cluster = Cluster::configured(3, 1, |_| ()).await;
    let client = cluster.admin().await;
    for note in 1..=3 {
        commit(&client, note).await;
    }
    for server in 1..=4 {
        hold(&client, 0).await.unwrap();
        hold(&client.on(server), 3).await.unwrap();
        assert_eq!(rewind(&client.on(5 - server), 3, 1).await, Err(Code::NotCommitted));
    }
    client.rewind(BlockNumber(3), BlockNumber(1)).await.unwrap();
    let (twin, rival) = (commit(&client, 2).await, commit(&client, 9).await);
    assert_eq!(rewind(&client, rival, 1).await, Err(Code::NotCommitted));
    assert_eq!(rewind(&client, rival, twin).await, Ok(()));
    hold(&client, 1).await.unwrap();
    assert_eq!(rewind(&client, twin, 1).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_waits_for_the_holds_that_the_old_one_had() {
    let cluster = Cluster::of(3).await;
    let client = cluster.admin().await;
    client.administer(AdminCommand::HandOver(1)).await.unwrap();
    hold(&client, commit(&client, 1).await).await.unwrap();
    client.administer(AdminCommand::HandOver(2)).await.unwrap();
    let verdict = async {
        loop {
            match rewind(&client, 1, 0).await {
                Err(Code::OutcomeUnknown) => {}
                verdict => break verdict,
            }
        }
    };
    let renewals = async {
        loop {
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            _ = hold(&client, 1).await;
        }
    };
    tokio::select! {
        verdict = verdict => assert_eq!(verdict, Err(Code::NotCommitted)),
        () = renewals => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_or_a_raise_bars_changes_of_an_earlier_version_also_after_a_restart() {
    let mut cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let first = version(&client).await;
    rewind(&client, commit(&client, 1).await, 0).await.unwrap();
    assert_eq!(commit_if(&client, 2, first).await, Err(Code::StaleBase));

    let tip = BlockNumber(commit(&client, 3).await);
    let second = version(&client).await;
    client.raise_version().await.unwrap();
    cluster.stop(1).await;
    cluster.start(1);
    until(async || client.tip().await.is_ok()).await;
    assert_eq!(commit_if(&client, 4, second).await, Err(Code::StaleBase));
    let rewound = client.rewind_if(tip, BlockNumber(0), second).await;
    assert_eq!(rewound.unwrap_err().code, Code::StaleBase);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reader_can_neither_hold_a_head_nor_raise_the_version() {
    let cluster = Cluster::of(1).await;
    let reader = cluster.client("someone", Access::Reader).await;
    assert_eq!(hold(&reader, 0).await.unwrap_err().code, Code::PermissionDenied);
    assert_eq!(reader.raise_version().await.unwrap_err().code, Code::PermissionDenied);
}
