//! `forkwood chaos` itself, briefly.

use crate::rig::{PROGRAM, Rig, seeded, three_voters};
use anyhow::{Result, ensure};
use forkwood_chaos::{check::Promise, load::Workload, nemesis::Fault};
use forkwood_cluster::local::{LocalCluster, LocalOptions};
use forkwood_trees::ServerId;
use serde_json::Value;
use tokio::process::Command;

async fn chaos(args: &[&str]) -> Result<Vec<u8>> {
    let output = Command::new(PROGRAM).arg("chaos").args(args).output().await?;
    let [out, log] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    ensure!(output.status.success(), "{log}{out}");
    Ok(output.stdout)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_run_of_the_command_breaks_no_promise() -> Result<()> {
    let _turn = crate::rig::CLUSTERS.acquire().await?;
    let report: Value = serde_json::from_slice(&chaos(&["--seconds", "15", "--json"]).await?)?;
    assert_eq!(report["violations"], serde_json::json!([]));
    assert!(report["blocks"].as_u64() > Some(3) && report["faults"] != serde_json::json!({}));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn five_voters_and_two_followers_break_no_promise() -> Result<()> {
    let rig = Rig::new(LocalOptions { voters: 5, followers: 2, ..seeded(2000) }).await?;
    let load = rig.usual_load();
    rig.inflict(Fault::BRIEF, 15).await?;
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spread_base_with_a_tiny_window_breaks_no_promise() -> Result<()> {
    let options = LocalOptions { holders: 6, followers: 1, history_blocks: 3, ..seeded(20_000) };
    let rig = Rig::new(options).await?;
    let load = rig.usual_load();
    rig.inflict(Fault::BRIEF, 15).await?;
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spread_base_whose_holders_take_all_clients_breaks_no_promise() -> Result<()> {
    let options = LocalOptions { parts: 2, history_blocks: 3, ..seeded(20_000) };
    let rig = Rig::new(options).await?;
    let load = rig.usual_load();
    rig.inflict(Fault::BRIEF, 15).await?;
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn followers_that_hold_no_part_break_no_promise() -> Result<()> {
    let spread = LocalOptions { holders: 6, followers: 2, ..seeded(20_000) };
    let rig = Rig::new(LocalOptions { history_blocks: 3, ..spread }).await?;
    let load = rig.usual_load();
    rig.inflict(Fault::BRIEF, 15).await?;
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn limits_that_change_under_load_break_no_promise() -> Result<()> {
    let rig = Rig::new(LocalOptions { holders: 3, history_blocks: 3, ..seeded(20_000) }).await?;
    let load = rig.usual_load();
    rig.inflict(&[Fault::SetLimits], 6).await?;
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_that_the_floor_passes_break_no_promise() -> Result<()> {
    pass_servers_over(LocalOptions { holders: 6, ..seeded(20_000) }).await
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_with_both_roles_that_the_floor_passes_break_no_promise() -> Result<()> {
    pass_servers_over(LocalOptions { parts: 2, ..seeded(20_000) }).await
}

/// With so short a deadline, most of these faults get a server and its pins passed over.
async fn pass_servers_over(spread: LocalOptions) -> Result<()> {
    let options = LocalOptions { followers: 1, history_blocks: 3, ..spread };
    let rig = Rig::configured(options, |config| {
        (config.limits.lease_ms, config.limits.pin_deadline_ms) = (Some(1000), Some(1000));
    })
    .await?;
    let load = rig.usual_load();
    rig.inflict(&[Fault::Pause, Fault::Partition, Fault::OneWayCalls], 20).await?;
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_are_replaced_and_the_leadership_handed_over_under_load() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let load = rig.usual_load();
    for kill_first in [false, true] {
        let leader = rig.voters_by_rank().await?[0];
        rig.replace_voter(leader, kill_first).await?;
        rig.inflict(&[Fault::HandOver], 1).await?;
    }
    assert_eq!(rig.probe.client().refresh_servers().await?.len(), 3);
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_of_voters_that_are_cut_short_lose_no_block() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let load = rig.usual_load();
    rig.inflict(&[Fault::CutChangeShort], 20).await?;
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_ends_by_itself_fails_the_run() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    // The testbed does not learn of a kill that goes past it.
    LocalCluster::kill(&rig.cluster, ServerId(2)).await?;
    let report = rig.report(None).await?;
    let broken: Vec<_> = report.violations.iter().map(|it| (it.promise, it.server)).collect();
    assert_eq!(broken, [(Promise::NoCrash, Some(ServerId(2)))]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn histories_of_several_hosts_pass_together_and_fail_apart() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let config = rig.cluster.client_config_path().display().to_string();
    let histories = ["1", "2"].map(|host| format!("{config}.{host}.jsonl"));
    let record = async |host, history| {
        chaos(&["--cluster", &config, "--seconds", "3", "--host", host, "--record", history]).await
    };
    let restart = async {
        rig.status_when(ServerId(1), |status| status.tip > 4).await?;
        rig.cluster.kill(ServerId(1)).await?;
        rig.cluster.start(ServerId(1))
    };
    tokio::try_join!(record("1", &histories[0]), record("2", &histories[1]), restart)?;
    chaos(&["--check", &histories[0], &histories[1]]).await?;
    let apart = chaos(&["--check", &histories[0]]).await.expect_err("blocks lack their commits");
    assert!(apart.to_string().contains("is a history missing?"), "{apart}");
    rig.discard();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn two_archives_break_no_promise() -> Result<()> {
    let rig = Rig::new(LocalOptions { archives: 2, history_blocks: 3, ..seeded(2000) }).await?;
    let load = rig.usual_load();
    rig.inflict(Fault::BRIEF, 15).await?;
    let answers = rig.finish(load).await?.archive_answers;
    anyhow::ensure!(answers > 20, "only {answers} answers came from the archives");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn squashes_that_set_slots_back_give_one_layer_which_any_peer_can_replace() -> Result<()> {
    let rig = Rig::new(LocalOptions { holders: 3, history_blocks: 40, ..seeded(2000) }).await?;
    let load = rig.load(Workload { has_set_backs: true, ..Workload::default() });
    tokio::select! {
        ran = rig.inflict(&[Fault::LoseLayer], 8) => ran?,
        never = rig.compare_layers() => match never {},
    }
    rig.finish(load).await.map(drop)
}
