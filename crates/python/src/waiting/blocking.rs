//! Waiting on the calling thread, without the GIL.

use super::{Call, Waiter};
use futures::FutureExt;
use pyo3::prelude::*;
use std::time::Duration;
use tokio::time::timeout;

/// How long Ctrl-C may go unnoticed.
const SIGNAL_PERIOD: Duration = Duration::from_millis(50);

pub fn wait(py: Python, waiter: Waiter, mut call: Call) -> PyResult<Py<PyAny>> {
    let _runtime = waiter.enter()?;
    // An answer that is at hand keeps the GIL, which a busy thread would not give back for 5 ms.
    let mut finished = (&mut call).now_or_never();
    loop {
        if let Some(finish) = finished {
            return finish(py);
        }
        py.check_signals()?;
        let a_while = timeout(SIGNAL_PERIOD, &mut call);
        finished = py.detach(|| waiter.runtime.tokio.block_on(a_while)).ok();
    }
}
