//! A server's tasks, which all end with it.

use parking_lot::Mutex;
use std::sync::Arc;
use tokio::{
    runtime::{Builder, Handle, Runtime},
    task::JoinSet,
};

const CONTROL_THREADS: usize = 2;

/// Threads for operators' calls and the monitor, whose cost grows with the state or the settings.
/// However many such calls come, they take no more than these threads from the forks.
pub(crate) struct ControlThreads(Option<Runtime>);

impl ControlThreads {
    pub fn start() -> std::io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let builder = builder.worker_threads(CONTROL_THREADS).thread_name("control");
        Ok(Self(Some(builder.enable_all().build()?)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle()
    }
}

impl Drop for ControlThreads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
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
