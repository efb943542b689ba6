//! The chain's events and its tips, as iterators that never end.

use crate::context::{Context, IntoPython, Returned};
use crate::results::Event;
use crate::waiting::Mode;
use forkwood_client::{Events, TipSubscription};
use pyo3::{IntoPyObjectExt, exceptions::PyTypeError, prelude::*};
use std::sync::Arc;
use tokio::sync::Mutex;

#[derive(Clone)]
pub enum Source {
    Events { events: Arc<Mutex<Events>>, with_changes: bool },
    Tips(Arc<Mutex<TipSubscription>>),
}

impl IntoPython for Source {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        Stream { context: context.clone(), source: self }.into_py_any(py)
    }
}

#[pyclass(frozen, generic, module = "forkwood")]
pub struct Stream {
    context: Context,
    source: Source,
}

impl Stream {
    fn next(&self, py: Python, mode: Mode) -> Returned {
        if mode != self.context.waiter.mode {
            let rule = "use `for` after `connect`, and `async for` after `connect_async`";
            return Err(PyTypeError::new_err(rule));
        }
        match self.source.clone() {
            Source::Tips(tips) => {
                self.context.wait(py, async move { tips.lock().await.next().await })
            }
            Source::Events { events, with_changes } => self.context.wait(py, async move {
                let mut events = events.lock().await;
                let (event, changes) = match with_changes {
                    true => events.next_with_changes().await?,
                    false => (events.next().await?, None),
                };
                Ok(Event(event, changes))
            }),
        }
    }
}

#[pymethods]
impl Stream {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __aiter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python) -> Returned {
        self.next(py, Mode::Blocking)
    }

    fn __anext__(&self, py: Python) -> Returned {
        self.next(py, Mode::Async)
    }
}
