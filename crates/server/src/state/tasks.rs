//! A server's tasks, which all end with it.

use forkwood_store::Workers;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::{runtime::Handle, task::JoinSet};

const CONTROL_THREADS: usize = 2;

/// Threads for operators' calls and the monitor, whose cost grows with the state or the settings.
/// However many such calls come, they take no more than these threads from the forks.
pub(crate) fn control_threads() -> std::io::Result<Workers> {
    Workers::start("control", CONTROL_THREADS)
}

/// A server's tasks, or `None` once they have been ended.
#[derive(Clone)]
pub(crate) struct Tasks(Arc<Mutex<Option<JoinSet<()>>>>);

/// Ends the tasks when it is dropped.
pub(crate) struct Owner(Tasks);

impl Tasks {
    pub fn new() -> (Self, Owner) {
        let tasks = Self(Arc::new(Mutex::new(Some(JoinSet::new()))));
        (tasks.clone(), Owner(tasks))
    }

    pub fn spawn_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(running) = &mut *self.0.lock() {
            while running.try_join_next().is_some() {}
            running.spawn_on(task, runtime);
        }
    }
}

impl Owner {
    /// Returns when every task has let go of what it held, such as the listening socket.
    pub async fn end(self) {
        self.take().unwrap_or_default().shutdown().await;
    }

    fn take(&self) -> Option<JoinSet<()>> {
        self.0.0.lock().take()
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.take();
    }
}
