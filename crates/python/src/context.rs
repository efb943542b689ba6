//! What every object needs in order to make a call: the trees' names, and the way to wait.

use crate::{errors::raise, waiting::Waiter};
use forkwood_client::Client;
use forkwood_trees::{Genesis, Result, TreeId};
use futures::FutureExt;
use pyo3::prelude::*;
use std::sync::Arc;

/// A value for Python. From a call that waits under asyncio, it is a coroutine.
pub type Returned = PyResult<Py<PyAny>>;

#[derive(Clone)]
pub struct Context {
    pub genesis: Arc<Genesis>,
    pub waiter: Waiter,
    /// A view of a witness has none.
    pub client: Option<Client>,
}

/// What a call can give.
pub trait IntoPython: Send + 'static {
    fn into_python(self, py: Python, context: &Context) -> Returned;
}

/// A value that its source must take back, if an exception keeps it from the caller.
///
/// Python runs a signal's handler only between its own instructions. So Ctrl-C may be raised while
/// the value is converted, or else just as the call returns, which drops the value.
pub struct Provisional<T> {
    pub value: T,
    undo: Box<dyn FnOnce() + Send>,
}

impl<T> Provisional<T> {
    pub fn new(value: T, undo: impl FnOnce() + Send + 'static) -> Self {
        Self { value, undo: Box::new(undo) }
    }
}

impl<T: IntoPython> IntoPython for Provisional<T> {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        let converted = self.value.into_python(py, context);
        converted.and_then(|it| py.check_signals().map(|()| it)).inspect_err(|_| (self.undo)())
    }
}

impl Context {
    pub fn wait<T: IntoPython>(
        &self,
        py: Python,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Returned {
        let context = self.clone();
        self.waiter.wait(py, future, move |py, value| value.into_python(py, &context))
    }

    /// Like [`Self::wait`], but looks now whether the value is at hand, even under asyncio. For
    /// most of a view's reads it is.
    pub fn start<T: IntoPython>(
        &self,
        py: Python,
        mut future: impl Future<Output = Result<T>> + Send + Unpin + 'static,
    ) -> Returned {
        match (&mut future).now_or_never() {
            Some(Ok(value)) => self.waiter.give(py, value.into_python(py, self)?),
            Some(failure) => self.wait(py, std::future::ready(failure)),
            None => self.wait(py, future),
        }
    }

    pub fn tree(&self, name: &str) -> PyResult<TreeId> {
        self.genesis.tree_named(name).map_err(raise)
    }
}
