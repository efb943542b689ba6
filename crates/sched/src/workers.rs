//! A runtime that can be dropped anywhere.

use parking_lot::Mutex;
use std::sync::Arc;
use tokio::runtime::{Builder, Handle, Runtime};

/// Threads that run tasks. Dropping it ends them, without waiting for them.
pub struct Workers {
    runtime: Option<Runtime>,
    /// No thread ends while this is held.
    exit: Arc<Mutex<()>>,
}

impl Workers {
    /// Starts `count` threads with this name.
    pub fn start(name: &str, count: usize) -> std::io::Result<Self> {
        let exit = Arc::new(Mutex::new(()));
        let (mut builder, awaited) = (Builder::new_multi_thread(), exit.clone());
        builder.on_thread_stop(move || drop(awaited.lock()));
        let runtime = builder.worker_threads(count).thread_name(name).enable_all().build()?;
        Ok(Self { runtime: Some(runtime), exit })
    }

    /// The way to give them tasks.
    pub fn handle(&self) -> &Handle {
        self.runtime.as_ref().expect("it is taken only when dropped").handle()
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        // glibc can crash if a thread ends just as it is detached.
        let _until_all_are_detached = self.exit.lock();
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
