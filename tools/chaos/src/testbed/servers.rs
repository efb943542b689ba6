//! A local cluster's processes, with a record of every exit that no fault caused.

use super::programs::Upgrade;
use crate::ailments::Ailment;
use crate::disturbances::Disturbances;
use crate::history::{Call, Recorder};
use anyhow::Result;
use forkwood_cluster::local::LocalCluster;
use forkwood_trees::ServerId;
use futures::future::try_join_all;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::process::ExitStatusExt,
    path::PathBuf,
    process::ExitStatus,
    sync::Arc,
    time::Duration,
};
use tokio::{task::JoinSet, time::sleep};

/// A slow server runs for this long at a time.
const TIME_SLICE: Duration = Duration::from_millis(15);
const SIGKILL: i32 = 9;
const SIGTERM: i32 = 15;

/// A local cluster whose faults are recorded. Its own methods take the place of [`LocalCluster`]'s,
/// which would go unrecorded.
pub struct Servers {
    cluster: Arc<LocalCluster>,
    recorder: Arc<Recorder>,
    disturbances: Arc<Disturbances>,
    state: Arc<Mutex<State>>,
    brakes: Mutex<JoinSet<Result<()>>>,
    pub(super) upgrade: Mutex<Option<Upgrade>>,
}

#[derive(Default)]
struct State {
    /// Started here, and not ended here since.
    running: BTreeSet<ServerId>,
    paused: BTreeSet<ServerId>,
    slow: BTreeSet<ServerId>,
    /// Nothing that happens to these excuses an error.
    written_off: BTreeSet<ServerId>,
    /// The servers that start on a simulated disk.
    ailments: BTreeMap<ServerId, Ailment>,
    /// The servers whose disks may still be damaged.
    damaged: BTreeSet<ServerId>,
    /// The mirrors that wait for their owner.
    gave_up: BTreeSet<ServerId>,
}

impl std::ops::Deref for Servers {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl Servers {
    pub(super) fn new(
        cluster: LocalCluster,
        recorder: Arc<Recorder>,
        disturbances: Arc<Disturbances>,
    ) -> Self {
        let (state, brakes, upgrade) = Default::default();
        Self { cluster: Arc::new(cluster), recorder, disturbances, state, brakes, upgrade }
    }

    /// Starts a server unless it runs, and does not wait for it to serve.
    pub fn start(&self, id: ServerId) -> Result<()> {
        self.notice_exit(id);
        let (mut state, file) = (self.state.lock(), self.ailment_file(id));
        let simulated = ["--simulate-disk".as_ref(), file.as_os_str()];
        let args = if state.ailments.contains_key(&id) { &simulated[..] } else { &[] };
        let mut upgrade = self.upgrade.lock();
        let due = upgrade.as_mut().filter(|_| !state.running.contains(&id));
        match due.and_then(|upgrade| upgrade.draw_for(id)).cloned() {
            Some(program) => self.cluster.start_as(&program, id, args)?,
            // One that has ended since it was last looked at must not get the first program.
            None if state.running.contains(&id) && upgrade.is_some() => {}
            None => self.cluster.start_with(id, args)?,
        }
        state.running.insert(id);
        state.written_off.remove(&id);
        Ok(())
    }

    pub(super) fn running(&self) -> BTreeSet<ServerId> {
        self.state.lock().running.clone()
    }

    pub async fn kill(&self, id: ServerId) -> Result<()> {
        self.end(id, self.cluster.kill(id), |status| status.signal() == Some(SIGKILL)).await
    }

    /// A server that has only just started has no handler for SIGTERM yet. One whose disk hangs
    /// cannot stop cleanly.
    pub async fn stop(&self, id: ServerId) -> Result<()> {
        let is_clean = |status: ExitStatus| status.success() || status.signal() == Some(SIGTERM);
        if self.state.lock().ailments.get(&id) == Some(&Ailment::Hung) {
            return self.kill(id).await;
        }
        self.end(id, self.cluster.stop(id), is_clean).await
    }

    pub async fn down(&self) -> Result<()> {
        try_join_all(self.servers().into_iter().map(|id| self.stop(id))).await.map(drop)
    }

    /// Until it starts again, the cluster counts as calm without this server.
    pub(super) fn write_off(&self, id: ServerId) {
        self.state.lock().written_off.insert(id);
    }

    fn disturb(&self, id: ServerId) {
        if !self.state.lock().written_off.contains(&id) {
            self.disturbances.begin(None);
        }
    }

    pub fn pause(&self, id: ServerId) -> Result<()> {
        self.disturb(id);
        self.state.lock().paused.insert(id);
        self.cluster.pause(id)
    }

    pub fn resume(&self, id: ServerId) -> Result<()> {
        self.state.lock().paused.remove(&id);
        self.cluster.resume(id)
    }

    /// Lets a server run only for a moment after each `rest`, as on an overloaded machine.
    pub fn slow_down(&self, id: ServerId, rest: Duration) {
        self.disturbances.begin(None);
        self.state.lock().slow.insert(id);
        let (cluster, state) = (self.cluster.clone(), self.state.clone());
        self.brakes.lock().spawn(async move {
            while state.lock().slow.contains(&id) {
                cluster.pause(id)?;
                sleep(rest).await;
                // The lock is held over the signal, so that this ends no other pause.
                if let state = state.lock()
                    && !state.paused.contains(&id)
                {
                    cluster.resume(id)?;
                }
                sleep(TIME_SLICE).await;
            }
            Ok(())
        });
    }

    /// Restarts a server on a disk that can be given an [`Ailment`].
    pub async fn simulate_disk(&self, id: ServerId) -> Result<()> {
        self.stop(id).await?;
        self.ail(id, Ailment::None)?;
        self.start(id)
    }

    /// It outlasts restarts.
    pub fn ail(&self, id: ServerId, ailment: Ailment) -> Result<()> {
        self.disturbances.begin(None);
        if matches!(ailment, Ailment::NearlyFull | Ailment::Full) && !self.only_holds(id) {
            self.recorder.record(self.recorder.now_us(), Some(id), Call::DiskFull {});
        }
        self.state.lock().ailments.insert(id, ailment);
        Ok(std::fs::write(self.ailment_file(id), ailment.to_string())?)
    }

    /// Has a server run, at full speed and on a disk that works.
    pub fn cure(&self, id: ServerId) -> Result<()> {
        self.state.lock().slow.remove(&id);
        if self.state.lock().ailments.remove(&id).is_some() {
            std::fs::write(self.ailment_file(id), Ailment::None.to_string())?;
        }
        self.resume(id)?;
        self.start(id)
    }

    fn ailment_file(&self, id: ServerId) -> PathBuf {
        self.data_dir(id).with_file_name("ailment")
    }

    async fn end(
        &self,
        id: ServerId,
        signal: impl Future<Output = Result<()>>,
        is_expected: impl Fn(ExitStatus) -> bool,
    ) -> Result<()> {
        self.notice_exit(id);
        self.disturb(id);
        let was_running = {
            let mut state = self.state.lock();
            state.paused.remove(&id);
            state.slow.remove(&id);
            state.running.remove(&id)
        };
        signal.await?;
        if let Some(status) = self.exit_status(id).filter(|&s| was_running && !is_expected(s)) {
            self.explain_exit(id, status);
        }
        Ok(())
    }

    /// Records it if the server has ended by itself, and says whether it had.
    pub fn notice_exit(&self, id: ServerId) -> bool {
        let Some(status) = self.exit_status(id) else { return false };
        let was_running = self.state.lock().running.remove(&id);
        if was_running {
            self.disturbances.begin(None);
            self.explain_exit(id, status);
        }
        was_running
    }

    fn explain_exit(&self, id: ServerId, status: ExitStatus) {
        let log = std::fs::read_to_string(self.log_path(id)).unwrap_or_default();
        let why = log.lines().last().unwrap_or_default().to_string();
        let call = if why.contains("this mirror cannot go on") && status.code().is_some() {
            self.state.lock().gave_up.insert(id);
            Call::MirrorGaveUp { is_behind: why.contains("further behind"), why }
        } else {
            Call::Crash { what: format!("it ended by itself ({status}), after: {why}") }
        };
        self.recorder.record(self.recorder.now_us(), Some(id), call);
    }

    /// Whether this is a mirror that has asked to be emptied since the last such call.
    pub(super) fn take_giving_up(&self, id: ServerId) -> bool {
        self.state.lock().gave_up.remove(&id)
    }

    /// For a disk that is about to refuse calls, and will need no repair.
    pub fn note_failing_disk(&self, id: ServerId) {
        self.disturbances.begin(Some(id));
    }

    /// Notes that a server's disk is to be damaged. Call this before the damage.
    pub fn note_damage(&self, id: ServerId) {
        self.note_failing_disk(id);
        self.state.lock().damaged.insert(id);
    }

    pub(crate) fn note_repair(&self, id: ServerId) {
        self.state.lock().damaged.remove(&id);
    }

    pub(crate) fn damaged(&self) -> BTreeSet<ServerId> {
        self.state.lock().damaged.clone()
    }

    pub(super) fn are_unharmed(&self, ids: &[ServerId]) -> bool {
        let state = self.state.lock();
        let harmed = [&state.paused, &state.slow, &state.damaged, &state.gave_up];
        let is_harmed =
            |id| harmed.iter().any(|it| it.contains(id)) || state.ailments.contains_key(id);
        ids.iter().all(|id| state.running.contains(id) && !is_harmed(id))
    }
}
