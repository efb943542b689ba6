//! One `forkwood serve` process, whether it was started here or by hand.

use super::pid_file;
use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use std::ffi::OsStr;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

/// Longer than a server's default `stop_timeout_ms`.
const STOP_GRACE: Duration = Duration::from_secs(30);
const KILL_LIMIT: Duration = Duration::from_secs(60);
const LOG_LINES_SHOWN: usize = 5;

pub struct Process {
    pub config: PathBuf,
    pub log: PathBuf,
    pid_file: PathBuf,
    /// Known before the server has written its pid file.
    child: Mutex<Option<Child>>,
}

impl Process {
    pub fn new(dir: &Path) -> Self {
        Self {
            config: dir.join(crate::layout::SERVER_FILE),
            log: dir.join("log"),
            pid_file: dir.join("pid"),
            child: Mutex::default(),
        }
    }

    pub fn pid(&self) -> Result<Option<Pid>> {
        if let Some(child) = self.child.lock().as_mut()
            && child.try_wait()?.is_none()
        {
            return Ok(Some(Pid::from_child(child)));
        }
        pid_file::holder(&self.pid_file)
    }

    /// How the last process that was started here ended, if it has.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.child.lock().as_mut()?.try_wait().ok()?
    }

    /// Starts the server unless it runs. Unless `detached`, it ends with this process, even on
    /// SIGKILL.
    pub fn start(&self, program: &Path, detached: bool, more_args: &[&OsStr]) -> Result<()> {
        if self.pid()?.is_some() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| format!("cannot write {}", self.log.display()))?;
        let mut command = Command::new(program);
        command.arg("serve").arg("--config").arg(&self.config).args(more_args);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        if !detached {
            command.arg("--stop-with-stdin").stdin(Stdio::piped());
        }
        let child = command.spawn().with_context(|| format!("cannot run {}", program.display()))?;
        *self.child.lock() = Some(child);
        Ok(())
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        match self.pid()?.map(|pid| kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(Err(error)) => Err(error).context("cannot signal the server"),
        }
    }

    pub async fn stop(&self) -> Result<()> {
        if self.ends_by(&[Signal::TERM, Signal::CONT], STOP_GRACE).await? {
            return Ok(());
        }
        tracing::warn!(config = %self.config.display(), "killing a server that did not stop");
        self.kill().await
    }

    pub async fn kill(&self) -> Result<()> {
        if !self.ends_by(&[Signal::KILL], KILL_LIMIT).await? {
            bail!("the server of {} survived SIGKILL", self.config.display());
        }
        Ok(())
    }

    /// Kills the process if it was started here, and waits for it.
    pub fn kill_child(&self) {
        if let Some(child) = self.child.lock().as_mut() {
            // This fails only if the child is gone already.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    pub fn log_tail(&self) -> String {
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
        format!("{} ends:\n  {}", self.log.display(), tail.join("\n  "))
    }

    /// Sends `signals`, and tells whether the server has let go of all that it held within `limit`.
    async fn ends_by(&self, signals: &[Signal], limit: Duration) -> Result<bool> {
        let Some(pid) = self.pid()? else { return Ok(true) };
        signals.iter().try_for_each(|&signal| self.signal(signal))?;
        let deadline = Instant::now() + limit;
        while self.pid()?.is_some() || has_threads(pid) {
            if Instant::now() > deadline {
                return Ok(false);
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(true)
    }
}

/// A process that ends frees its pid file first, and its directories and ports with its last thread.
fn has_threads(pid: Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
    status.is_ok_and(|it| !(it.contains("State:\tZ") && it.contains("Threads:\t1\n")))
}
