//! The chain's events and its tips, as iterators that never end.

use crate::context::{Context, IntoPython, Provisional, Returned};
use crate::results::Event;
use crate::waiting::Mode;
use forkwood_client::{Events, TipSubscription};
use forkwood_trees::Header;
use pyo3::{IntoPyObjectExt, exceptions::PyTypeError, prelude::*};
use std::sync::Arc;
use tokio::sync::{Mutex, OwnedMutexGuard};

#[derive(Clone)]
pub enum Source {
    Events { events: Arc<Mutex<Feed<Events, Event>>>, with_changes: bool },
    Tips(Arc<Mutex<Feed<TipSubscription, Header>>>),
}

pub struct Feed<S, T> {
    source: S,
    /// Taken from the source for a call that was interrupted.
    put_back: Option<T>,
}

impl<S: Send + 'static, T: Clone + Send + 'static> Feed<S, T> {
    pub fn of(source: S) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { source, put_back: None }))
    }

    fn offer(mut feed: OwnedMutexGuard<Self>, item: T) -> Provisional<T> {
        Provisional::new(item.clone(), move || feed.put_back = Some(item))
    }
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
            Source::Tips(tips) => self.context.wait(py, async move {
                let mut tips = tips.lock_owned().await;
                let tip = match tips.put_back.take() {
                    Some(tip) => tip,
                    None => tips.source.next().await?,
                };
                Ok(Feed::offer(tips, tip))
            }),
            Source::Events { events, with_changes } => self.context.wait(py, async move {
                let mut events = events.lock_owned().await;
                let (event, changes) = match events.put_back.take() {
                    Some(Event(event, changes)) => (event, changes),
                    None if with_changes => events.source.next_with_changes().await?,
                    None => (events.source.next().await?, None),
                };
                Ok(Feed::offer(events, Event(event, changes)))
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
