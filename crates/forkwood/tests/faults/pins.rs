//! No client can stall pruning or the chain.

use crate::rig::{PROGRAM, Rig, commit, small_block, three_voters};
use anyhow::{Context, Result};
use forkwood_trees::Code;
use rustix::process::{Pid, Signal, kill_process};
use std::process::Stdio;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, Command},
};

/// A process that holds a fork of the tip on every server, and renews their leases.
async fn pinning_client(rig: &Rig) -> Result<Child> {
    let mut command = Command::new(PROGRAM);
    command.args(["run", "--cluster"]).arg(rig.cluster.client_config_path());
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut answers = BufReader::new(child.stdout.as_mut().context("no output")?).lines();
    for name in 0..3 {
        let request = format!("{{\"op\": \"fork\", \"name\": \"{name}\"}}\n");
        child.stdin.as_mut().context("no input")?.write_all(request.as_bytes()).await?;
        assert!(answers.next_line().await?.is_some_and(|answer| answer.contains("base")));
    }
    Ok(child)
}

#[tokio::test(flavor = "multi_thread")]
async fn frozen_dead_and_busy_clients_all_lose_their_pins() -> Result<()> {
    let rig = Rig::configured(three_voters(), |config| {
        (config.limits.lease_ms, config.limits.pin_deadline_ms) = (Some(2000), Some(4000));
    });
    let rig = rig.await?;
    let (frozen, mut dead) = (pinning_client(&rig).await?, pinning_client(&rig).await?);
    let pid = frozen.id().and_then(|pid| Pid::from_raw(pid as i32)).context("it has ended")?;
    kill_process(pid, Signal::STOP)?;
    dead.kill().await?;

    let busy = rig.probe.client().fork(None).await?;
    for number in 0..1000 {
        commit(&rig.probe, small_block(number)).await?;
        drop(busy.keep_alive().await);
    }
    let lost = loop {
        match busy.keep_alive().await {
            Ok(()) => tokio::time::sleep(forkwood_chaos::probe::RETRY_PAUSE).await,
            Err(error) => break error,
        }
    };
    assert_eq!(lost.code, Code::ForkNotFound);
    for id in rig.members().voters {
        rig.status_when(id, |status| status.forks == 0).await?;
        rig.garbage_is_collected(id).await?;
    }
    rig.finish(None).await.map(drop)
}
