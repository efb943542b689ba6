//! What only an executor's view has.

use crate::arguments::{self, Arg};
use crate::context::{Context, IntoPython, Returned};
use crate::errors::raise;
use crate::open::Open;
use crate::results::{ByTree, Bytes};
use crate::state::{Writable, Writer};
use dry_run::Kind;
use forkwood_client::ExecutorView;
use forkwood_trees::{Field, Result};
use futures::future::{FutureExt, TryFutureExt, try_join_all};
use keys::Key;
use pyo3::prelude::*;
use std::sync::Arc;

mod dry_run;
mod keys;

#[pyclass(frozen, extends = Writer, module = "forkwood")]
pub struct View {
    context: Context,
    view: Arc<Open<ExecutorView>>,
}

impl IntoPython for ExecutorView {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        let (header, view) = (self.base().clone(), Open::new(self));
        let base = Writer::base_class(context, header, Writable::View(view.clone()));
        Ok(Py::new(py, base.add_subclass(View { context: context.clone(), view }))?.into_any())
    }
}

impl View {
    fn with<T>(&self, call: impl FnOnce(&ExecutorView) -> T) -> PyResult<T> {
        self.view.with(call).map_err(raise)
    }

    fn change<T>(&self, call: impl FnOnce(&ExecutorView) -> Result<T>) -> PyResult<T> {
        self.with(call)?.map_err(raise)
    }
}

#[pymethods]
impl View {
    fn get(&self, py: Python, tree: &str, key: Arg<Key>) -> Returned {
        let tree = self.context.tree(tree)?;
        self.context.start(py, self.with(|view| view.get(tree, key.0.0))?)
    }

    fn get_many(&self, py: Python, tree: &str, keys: Arg<Vec<Field>>) -> Returned {
        let tree = self.context.tree(tree)?;
        let all = self.with(|view| try_join_all(keys.0.iter().map(|key| view.get(tree, *key))))?;
        self.context.start(py, all)
    }

    fn put(&self, tree: &str, key: Arg<Key>, value: Arg<Field>) -> PyResult<()> {
        let tree = self.context.tree(tree)?;
        self.change(|view| view.put(tree, key.0.0, value.0))
    }

    fn insert(&self, tree: &str, key: Arg<Key>) -> PyResult<()> {
        let tree = self.context.tree(tree)?;
        self.change(|view| view.insert(tree, key.0.0))
    }

    fn append(&self, tree: &str, leaf: Arg<Field>) -> PyResult<()> {
        let tree = self.context.tree(tree)?;
        self.change(|view| view.append(tree, leaf.0))
    }

    fn checkpoint(&self) -> PyResult<u32> {
        self.change(ExecutorView::checkpoint)
    }

    fn revert(&self) -> PyResult<u32> {
        self.change(ExecutorView::revert)
    }

    fn keep(&self) -> PyResult<u32> {
        self.change(ExecutorView::keep)
    }

    fn revert_to(&self, depth: Arg<u32>) -> PyResult<()> {
        self.change(|view| view.revert_to(depth.0))
    }

    #[getter]
    fn depth(&self) -> PyResult<u32> {
        self.with(ExecutorView::depth)
    }

    fn branch(&self, py: Python) -> Returned {
        self.change(ExecutorView::branch)?.into_python(py, &self.context)
    }

    fn keep_alive(&self) -> PyResult<()> {
        self.change(ExecutorView::check_sound)
    }

    fn dry_run(&self, transactions: &Bound<PyAny>, execute: &Bound<PyAny>) -> Returned {
        dry_run::run(&self.context, self.with(Clone::clone)?, Kind::Whole, transactions, execute)
    }

    fn dry_run_in_parts(&self, transactions: &Bound<PyAny>, execute: &Bound<PyAny>) -> Returned {
        dry_run::run(&self.context, self.with(Clone::clone)?, Kind::InParts, transactions, execute)
    }

    fn load(&self, py: Python, keys: &Bound<PyAny>) -> Returned {
        let keys = arguments::key_list(keys, &self.context.genesis)?;
        let view = self.with(Clone::clone)?;
        self.context.wait(py, async move { view.load(&keys).map(Ok).await })
    }

    fn keys_read(&self, py: Python) -> Returned {
        self.change(ExecutorView::try_keys_read)?.into_python(py, &self.context)
    }

    fn publish_keys(&self, py: Python) -> Returned {
        let _runtime = self.context.waiter.enter()?;
        self.change(ExecutorView::try_publish_keys)?.into_python(py, &self.context)
    }

    fn publish_named_keys(&self, py: Python) -> Returned {
        let _runtime = self.context.waiter.enter()?;
        let name = self.change(ExecutorView::publish_named_keys)?;
        Bytes(name).into_python(py, &self.context)
    }

    fn load_named(&self, py: Python, name: &[u8]) -> Returned {
        let (view, name) = (self.with(Clone::clone)?, name.to_vec());
        self.context.wait(py, async move { view.load_named(&name).map(Ok).await })
    }

    fn publish(&self, py: Python) -> Returned {
        let published = self.view.publishing(ExecutorView::publish).map_err(raise)?;
        self.context.wait(py, published.map_ok(ByTree))
    }

    #[getter]
    fn fetches(&self, py: Python) -> Returned {
        self.with(ExecutorView::fetches)?.into_python(py, &self.context)
    }

    #[getter]
    fn rebuilds(&self) -> PyResult<u64> {
        self.with(ExecutorView::rebuilds)
    }

    #[getter]
    fn attempt_in_doubt(&self, py: Python) -> Returned {
        let attempt = self.view.unless_closed(ExecutorView::attempt_in_doubt);
        attempt.unwrap_or_else(|remains| remains.attempt_in_doubt()).into_python(py, &self.context)
    }
}
