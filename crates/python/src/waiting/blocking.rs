//! Waiting on the calling thread, which sleeps without the GIL.

use super::{Call, Waiter};
use pyo3::prelude::*;
use std::{
    sync::Arc,
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::Duration,
};

/// How long Ctrl-C may go unnoticed.
const SIGNAL_PERIOD: Duration = Duration::from_millis(50);

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

/// The poll that ends a call takes its answer as heard. So signals are looked for after each sleep
/// and before the poll, and a call that they interrupt is dropped with its answer untaken.
pub fn wait(py: Python, waiter: Waiter, mut call: Call) -> PyResult<Py<PyAny>> {
    let _runtime = waiter.enter()?;
    let waker = Waker::from(Arc::new(Unpark(thread::current())));
    loop {
        // An answer that is at hand keeps the GIL, which a busy thread would not give back for 5 ms.
        if let Poll::Ready(finish) = call.as_mut().poll(&mut Context::from_waker(&waker)) {
            return finish(py);
        }
        py.detach(|| thread::park_timeout(SIGNAL_PERIOD));
        py.check_signals()?;
    }
}
