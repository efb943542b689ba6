//! A client in another process, whose calls join the history.
//!
//! For each call it writes an empty line, reads a [`Ticket`], makes the call, and writes its
//! [`Account`]. Both times are taken here, so they compare exactly with those of other calls.

use crate::history::{Call, Event, Label};
use crate::probe::Probe;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::process::Stdio;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
    sync::watch,
};

#[derive(Serialize)]
struct Ticket {
    /// For the fork or the attempt that the call begins, if any.
    label: Label,
    /// The rest of the load has stopped, and the guest should finish its work and exit.
    is_ending: bool,
}

#[derive(Deserialize)]
struct Account {
    call: Call,
    abandoned: bool,
}

pub async fn host(probe: &Probe, mut guest: Command, ending: watch::Receiver<bool>) -> Result<()> {
    let mut guest =
        guest.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let (mut tickets, output) = guest.stdin.take().zip(guest.stdout.take()).context("no pipes")?;
    let (mut lines, recorder) = (BufReader::new(output).lines(), probe.recorder());
    let mut has_called = false;
    while lines.next_line().await?.is_some() {
        let (host, sent_us) = (recorder.host(), recorder.now_us());
        let ticket = Ticket { label: recorder.label(), is_ending: *ending.borrow() };
        tickets.write_all(format!("{}\n", serde_json::to_string(&ticket)?).as_bytes()).await?;
        let line = lines.next_line().await?.context("it ended during a call")?;
        let Account { call, abandoned } = serde_json::from_str(&line).context(line)?;
        let got_us = recorder.now_us();
        recorder.write(&Event { host, sent_us, got_us, server: None, abandoned, call });
        has_called = true;
    }
    let status = guest.wait().await?;
    ensure!(status.success() && has_called && *ending.borrow(), "it ended early, with {status}");
    Ok(())
}
