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

/// Threads that each have their own sockets and reads of the disk. In a shared runtime, two sockets
/// that are ready at once wake two more threads, which costs more than a small message does.
pub struct Lanes(Vec<Workers>);

impl Lanes {
    /// Starts `count` threads with this name.
    pub fn start(name: &str, count: usize) -> std::io::Result<Self> {
        let lanes = (0..count).map(|_| Workers::start(name, 1)).collect::<Result<Vec<_>, _>>()?;
        lanes.iter().for_each(|lane| drop(lane.handle().spawn(forkwood_disk::take_own_reads())));
        Ok(Self(lanes))
    }

    /// The one with the fewest tasks.
    pub fn least_busy(&self) -> &Handle {
        let handles = self.0.iter().map(Workers::handle);
        handles.min_by_key(|it| it.metrics().num_alive_tasks()).expect("there is a lane")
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
