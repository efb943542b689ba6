//! The two ways to wait for a call. Each call is one future, and only this module tells them apart.
//!
//! A future is polled by the Python thread that waits for it, and cancelled by being dropped, so the
//! Rust client's rules hold as they stand. Tokio's threads run the connections, and never take the GIL.

mod asyncio;
mod blocking;

use crate::errors::{invalid, raise};
use forkwood_trees::Result;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use pyo3::{prelude::*, types::IntoPyDict};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::runtime::{Builder, EnterGuard};

/// One Python process cannot keep more than these busy.
const MAX_WORKER_THREADS: usize = 4;

/// Locked only with the GIL, so no process forks while it is held.
static RUNTIME: Mutex<Option<&'static Runtime>> = Mutex::new(None);

struct Runtime {
    tokio: tokio::runtime::Runtime,
    /// Its threads have stayed behind in the parent process.
    is_inherited: AtomicBool,
}

/// Turns a call's result into Python's, once the GIL is held again.
type Finish = Box<dyn FnOnce(Python) -> PyResult<Py<PyAny>> + Send>;
type Call = BoxFuture<'static, Finish>;

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Blocking,
    Async,
}

#[derive(Clone, Copy)]
pub struct Waiter {
    pub mode: Mode,
    runtime: &'static Runtime,
}

impl Waiter {
    pub fn new(mode: Mode) -> PyResult<Self> {
        let mut shared = RUNTIME.lock();
        if let Some(runtime) = *shared {
            return Ok(Self { mode, runtime });
        }
        let threads = std::thread::available_parallelism()?.get().min(MAX_WORKER_THREADS);
        let mut builder = Builder::new_multi_thread();
        let tokio = builder.worker_threads(threads).thread_name("forkwood").enable_all().build()?;
        let runtime = Box::leak(Box::new(Runtime { tokio, is_inherited: false.into() }));
        Ok(Self { mode, runtime: shared.insert(runtime) })
    }

    /// Lets this thread start tasks and timers.
    pub fn enter(&self) -> PyResult<EnterGuard<'static>> {
        if self.runtime.is_inherited.load(Relaxed) {
            return Err(invalid("this object belongs to the parent process: connect again"));
        }
        Ok(self.runtime.tokio.enter())
    }

    /// Gives a value that is at hand in the form that [`Self::wait`] would.
    pub fn give(self, py: Python, value: Py<PyAny>) -> PyResult<Py<PyAny>> {
        match self.mode {
            Mode::Blocking => Ok(value),
            Mode::Async => asyncio::ready(py, value),
        }
    }

    /// Gives the future's converted value, or under asyncio a coroutine that does.
    pub fn wait<T: Send + 'static>(
        self,
        py: Python,
        future: impl Future<Output = Result<T>> + Send + 'static,
        convert: impl FnOnce(Python, T) -> PyResult<Py<PyAny>> + Send + 'static,
    ) -> PyResult<Py<PyAny>> {
        let finish = |result: Result<T>| -> Finish {
            Box::new(move |py| convert(py, result.map_err(raise)?))
        };
        let call = future.map(finish).boxed();
        match self.mode {
            Mode::Blocking => blocking::wait(py, self, call),
            Mode::Async => asyncio::coroutine(py, self, call),
        }
    }
}

/// Without this, a call in a child of `multiprocessing` would wait for threads that are not there.
pub fn watch_for_process_forks(py: Python) -> PyResult<()> {
    #[pyfunction]
    fn disown_runtime() {
        if let Some(runtime) = RUNTIME.lock().take() {
            runtime.is_inherited.store(true, Relaxed);
        }
    }
    let hooks = [("after_in_child", wrap_pyfunction!(disown_runtime, py)?)].into_py_dict(py)?;
    py.import("os")?.call_method("register_at_fork", (), Some(&hooks)).map(drop)
}
