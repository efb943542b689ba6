//! Checking a block's witness with no server. All hashing is done without the GIL.

use crate::arguments::{self, Arg};
use crate::context::{Context, IntoPython, Returned};
use crate::errors::raise;
use crate::genesis::Genesis;
use crate::results::ByTree;
use crate::waiting::Mode;
use forkwood_client::{ExecutorView, verifier_memory_bytes};
use forkwood_trees::{Code, Error};
use forkwood_witness::{PartialState, Replay as RustReplay};
use parking_lot::Mutex;
use pyo3::prelude::*;

#[pyfunction]
pub fn verify(witness: &[u8], genesis: &Genesis, parent: &Bound<PyAny>) -> Returned {
    verifying_view(witness.into(), genesis.context(Mode::Blocking)?, parent)
}

#[pyfunction]
pub fn verify_async(witness: &[u8], genesis: &Genesis, parent: &Bound<PyAny>) -> Returned {
    verifying_view(witness.into(), genesis.context(Mode::Async)?, parent)
}

fn verifying_view(witness: Vec<u8>, context: Context, parent: &Bound<PyAny>) -> Returned {
    let (header, genesis) = (arguments::header(parent, &context.genesis)?, context.genesis.clone());
    let check = move || {
        let state = PartialState::verify_within(
            &witness,
            &genesis,
            &header.trees,
            verifier_memory_bytes(),
        )?;
        Ok(ExecutorView::verifying(state, header))
    };
    context.wait(parent.py(), async {
        tokio::task::spawn_blocking(check).await.expect("no bytes crash the verifier")
    })
}

#[pyclass(frozen, module = "forkwood")]
pub struct Replay {
    context: Context,
    /// Locked only without the GIL.
    replay: Mutex<Option<RustReplay>>,
}

fn finished() -> Error {
    Code::InvalidArgument.because("the replay has finished")
}

#[pymethods]
impl Replay {
    #[new]
    fn new(py: Python, witness: &[u8], genesis: &Genesis, parent: &Bound<PyAny>) -> PyResult<Self> {
        let context = genesis.context(Mode::Blocking)?;
        let parent = arguments::roots(parent, &context.genesis)?;
        let replay = py.detach(|| {
            RustReplay::start_within(witness, &context.genesis, &parent, verifier_memory_bytes())
        });
        Ok(Self { context, replay: Mutex::new(Some(replay.map_err(raise)?)) })
    }

    fn insert(&self, py: Python, tree: &str, count: Arg<u32>) -> Returned {
        let (tree, count) = (self.context.tree(tree)?, count.0 as usize);
        let insert = || self.replay.lock().as_mut().ok_or_else(finished)?.insert(tree, count);
        py.detach(insert).map_err(raise)?.into_python(py, &self.context)
    }

    fn finish(&self, py: Python) -> Returned {
        let finish = || self.replay.lock().take().ok_or_else(finished)?.finish();
        ByTree(py.detach(finish).map_err(raise)?).into_python(py, &self.context)
    }
}
