//! What only a replayable fork has.

use crate::context::{Context, IntoPython, Returned};
use crate::errors::raise;
use crate::open::Open;
use crate::state::{Writable, Writer};
use crate::turns::InTurns;
use forkwood_client::ReplayableFork as RustFork;
use forkwood_trees::Op;
use pyo3::prelude::*;
use std::sync::Arc;

#[pyclass(frozen, extends = Writer, module = "forkwood")]
pub struct ReplayableFork {
    context: Context,
    fork: Arc<Open<InTurns>>,
}

impl IntoPython for RustFork {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        let (header, fork) = (self.base().clone(), Open::new(InTurns::new(self)));
        let base = Writer::base_class(context, header, Writable::Replayable(fork.clone()));
        let whole = base.add_subclass(ReplayableFork { context: context.clone(), fork });
        Ok(Py::new(py, whole)?.into_any())
    }
}

impl ReplayableFork {
    fn run(&self, py: Python, op: Op) -> Returned {
        Writable::Replayable(self.fork.clone()).run(py, &self.context, op)
    }
}

#[pymethods]
impl ReplayableFork {
    #[getter]
    fn server(&self) -> PyResult<u64> {
        Ok(self.fork.turn()?.server())
    }

    #[getter]
    fn rebuilds(&self) -> PyResult<u64> {
        Ok(self.fork.turn()?.rebuilds())
    }

    fn checkpoint(&self, py: Python) -> Returned {
        self.run(py, Op::Checkpoint)
    }

    fn revert(&self, py: Python) -> Returned {
        self.run(py, Op::Revert)
    }

    fn keep(&self, py: Python) -> Returned {
        self.run(py, Op::Keep)
    }

    fn publish(&self, py: Python) -> Returned {
        let turn = self.fork.publishing(InTurns::turn).flatten().map_err(raise)?;
        self.context.wait(py, turn.run(Op::Publish))
    }

    fn keep_alive(&self, py: Python) -> Returned {
        self.context.wait(py, self.fork.turn()?.keep_alive())
    }

    fn rebuild(&self, py: Python) -> Returned {
        self.context.wait(py, self.fork.turn()?.rebuild())
    }
}
