//! A guarded rewind drops no head that a client holds, and a guarded change cannot land late.

use crate::support::*;
use forkwood_client::{AdminCommand, Client, ExecutorView};
use forkwood_server::credentials::Access;
use forkwood_trees::*;

/// Blocks on one parent with the same `note` are twins.
async fn commit_if(client: &Client, note: u64, version: ChainVersion) -> Result<u64, Code> {
    let view = ExecutorView::open(client, None).await.unwrap();
    view.submit(vec![notes(note..note + 1).into()]).await.remove(0).unwrap();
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
    hold(&client, 3).await.unwrap();
    let (twin, rival) = (commit(&client, 2).await, commit(&client, 9).await);
    assert_eq!(rewind(&client, rival, 1).await, Err(Code::NotCommitted));
    assert_eq!(rewind(&client, rival, twin).await, Ok(()));
    hold(&client, 1).await.unwrap();
    assert_eq!(rewind(&client, twin, 1).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operators_rewind_lowers_the_holds_in_its_way_unless_it_is_refused() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    commit(&client, 1).await;
    rewind(&client, commit(&client, 9).await, 1).await.unwrap();
    commit(&client, 2).await;
    hold(&client, commit(&client, 3).await).await.unwrap();
    for (from, to) in [(3, 1), (4, 2)] {
        client.rewind(BlockNumber(from), BlockNumber(to)).await.unwrap_err();
        assert_eq!(rewind(&client, 4, 1).await, Err(Code::NotCommitted));
    }
    client.rewind(BlockNumber(4), BlockNumber(1)).await.unwrap();
    assert_eq!(rewind(&client, commit(&client, 2).await, 1).await, Ok(()));
    assert_eq!(rewind(&client, 1, 0).await, Err(Code::NotCommitted));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_that_is_never_repeated_outlasts_its_leader_and_a_restart_of_all() {
    let mut cluster = Cluster::of(3).await;
    let client = cluster.admin().await;
    client.administer(AdminCommand::HandOver(1)).await.unwrap();
    hold(&client, commit(&client, 1).await).await.unwrap();
    client.administer(AdminCommand::HandOver(2)).await.unwrap();
    assert_eq!(rewind(&client, 1, 0).await, Err(Code::NotCommitted));
    for server in 1..=3 {
        cluster.stop(server).await;
    }
    for server in 1..=3 {
        cluster.start(server);
    }
    until(async || client.tip().await.is_ok()).await;
    assert_eq!(rewind(&client, 1, 0).await, Err(Code::NotCommitted));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_covers_a_twin_that_a_later_leader_commits() {
    let cluster = Cluster::of(3).await;
    let client = cluster.admin().await;
    client.administer(AdminCommand::HandOver(1)).await.unwrap();
    rewind(&client, commit(&client, 1).await, 0).await.unwrap();
    hold(&client, 1).await.unwrap();
    client.administer(AdminCommand::HandOver(2)).await.unwrap();
    assert_eq!(rewind(&client, commit(&client, 1).await, 0).await, Err(Code::NotCommitted));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_is_the_tip_after_its_hold_is_not_dropped_by_a_racing_rewind() {
    let cluster = Cluster::of(3).await;
    let client = cluster.admin().await;
    for round in 1..=60 {
        let (base, head) = (client.tip().await.unwrap().number, commit(&client, round).await);
        let version = version(&client).await;
        let held = async {
            tokio::time::sleep(std::time::Duration::from_millis(round % 4)).await;
            hold(&client, head).await.unwrap();
            client.tip().await.unwrap().number.0 == head
        };
        let (rewound, was_held) =
            tokio::join!(client.rewind_if(BlockNumber(head), base, version), held);
        assert_eq!(rewound.is_err(), was_held, "round {round}: {rewound:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_and_the_status_name_a_hold_until_it_is_final_and_a_repeat_logs_nothing() {
    let cluster = Cluster::of(1).await;
    let (client, node) = (cluster.admin().await, cluster.client("ann", Access::Committer).await);
    let head = BlockNumber(commit(&client, 1).await);
    assert_eq!(hold(&node, 2).await.unwrap_err().code, Code::BlockNotFound);
    let hold = |seq| node.hold_head_as("east\n", HeadHold { id: 7, seq, head: Some(head) });
    let status = async || client.status().await.remove(0).1.unwrap();
    let before = status().await.applied_entries;
    for seq in [5, 4].repeat(20) {
        assert_eq!(hold(seq).await.unwrap().seq, 5);
    }
    let after = status().await;
    // A server that has just started may log a few entries of its own.
    assert!(after.applied_entries < before + 10);
    let shown = after.held_heads.iter().map(|it| (&*it.identity, &*it.name, it.head));
    assert_eq!(Vec::from_iter(shown), [("ann", "east", 1)]);

    let refusal = client.rewind_if(head, BlockNumber(0), version(&client).await).await.unwrap_err();
    for part in ["\"east\" of ann", "`forkwood rewind --from 1 --to 0`"] {
        assert!(refusal.message.contains(part), "{refusal}");
    }
    client.finalize(head).await.unwrap();
    assert_eq!(status().await.held_heads, []);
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

#[tokio::test(flavor = "multi_thread")]
async fn the_monitor_names_no_client_that_holds_a_head() {
    let cluster = Cluster::of(1).await;
    let client = cluster.client("secret-node", Access::Committer).await;
    hold(&client, commit(&client, 1).await).await.unwrap();
    assert_eq!(cluster.admin().await.status_of(1).await.unwrap().held_heads.len(), 1);
    let public = monitor_page(&cluster, "status.json").await;
    assert!(public.contains("\"tip\"") && !public.contains("secret-node"), "{public}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_whose_answer_is_lost_is_not_called_failed() {
    let cluster = Cluster::of(1).await;
    let (client, observer) = (cluster.admin().await.on(1), cluster.direct_client().await);
    let block = commit(&client, 1).await;
    cluster.proxy(1).hold_replies();
    let (held, ()) = tokio::join!(hold(&client, block), async {
        until(async || !observer.status_of(1).await.unwrap().held_heads.is_empty()).await;
        cluster.proxy(1).close();
    });
    assert_eq!(held.unwrap_err().code, Code::OutcomeUnknown);
}
