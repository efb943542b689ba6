//! What only a bare fork has.

use crate::context::{Context, IntoPython, Returned};
use crate::errors::raise;
use crate::open::Open;
use crate::state::{Writable, Writer};
use forkwood_client::Fork as RustFork;
use pyo3::prelude::*;
use std::sync::Arc;

#[pyclass(frozen, extends = Writer, module = "forkwood")]
pub struct Fork {
    context: Context,
    fork: Arc<Open<RustFork>>,
}

impl IntoPython for RustFork {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        let (header, fork) = (self.base().clone(), Open::new(self));
        let base = Writer::base_class(context, header, Writable::Fork(fork.clone()));
        Ok(Py::new(py, base.add_subclass(Fork { context: context.clone(), fork }))?.into_any())
    }
}

#[pymethods]
impl Fork {
    #[getter]
    fn server(&self) -> PyResult<u64> {
        self.fork.with(RustFork::server).map_err(raise)
    }

    #[getter]
    fn attempt(&self, py: Python) -> Returned {
        let attempt = self.fork.unless_closed(RustFork::attempt);
        attempt.map_or_else(|remains| remains.attempt, Some).into_python(py, &self.context)
    }

    fn checkpoint(&self, py: Python) -> Returned {
        self.context.wait(py, self.fork.with(RustFork::checkpoint).map_err(raise)?)
    }

    fn revert(&self, py: Python) -> Returned {
        self.context.wait(py, self.fork.with(RustFork::revert).map_err(raise)?)
    }

    fn keep(&self, py: Python) -> Returned {
        self.context.wait(py, self.fork.with(RustFork::keep).map_err(raise)?)
    }

    fn publish(&self, py: Python) -> Returned {
        self.context.wait(py, self.fork.publishing(RustFork::publish).map_err(raise)?)
    }

    fn keep_alive(&self, py: Python) -> Returned {
        self.context.wait(py, self.fork.with(RustFork::keep_alive).map_err(raise)?)
    }
}
