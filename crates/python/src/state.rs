//! The calls that snapshots, forks and views have in common.

use crate::arguments::{self, Arg};
use crate::context::{Context, IntoPython, Returned};
use crate::errors::raise;
use crate::open::{Closable, Later, Open};
use crate::turns::{InTurns, only};
use forkwood_client::{Client, ExecutorView, Fate, Fork, Publishes};
use forkwood_trees::{AttemptId, Field, Header, LeafIndex, Op, Parent, Read, Result, WitnessKind};
use futures::future::{FutureExt, OptionFuture, ready};
use pyo3::prelude::*;
use std::sync::Arc;

impl Closable for Fork {
    fn attempt(&self) -> Option<AttemptId> {
        Some(self.attempt())
    }

    fn fate(&self) -> Later<Result<Fate>> {
        self.fate().boxed()
    }

    fn publishes(&self) -> Publishes {
        self.publishes()
    }

    fn close(self) -> Option<Later<()>> {
        Some(self.close().boxed())
    }
}

impl Closable for ExecutorView {
    fn attempt(&self) -> Option<AttemptId> {
        self.attempt_in_doubt()
    }

    fn fate(&self) -> Later<Result<Fate>> {
        self.fate().boxed()
    }

    fn publishes(&self) -> Publishes {
        self.publishes()
    }

    fn close(self) -> Option<Later<()>> {
        None
    }
}

#[derive(Clone)]
pub enum Writable {
    Fork(Arc<Open<Fork>>),
    Replayable(Arc<Open<InTurns>>),
    View(Arc<Open<ExecutorView>>),
}

impl Writable {
    pub fn run(&self, py: Python, context: &Context, op: Op) -> Returned {
        let _runtime = context.waiter.enter()?;
        let answers = match self {
            Self::Fork(fork) => py.detach(|| fork.with(|it| it.submit(vec![op]).boxed())),
            Self::Replayable(fork) => return context.wait(py, fork.turn()?.run(op)),
            // A verifying view hashes here.
            Self::View(view) => py.detach(|| view.with(|it| it.submit(vec![op]).boxed())),
        };
        context.wait(py, only(answers.map_err(raise)?))
    }
}

pub enum Readable {
    Snapshot(Client, Parent),
    Writable(Writable),
}

#[pyclass(frozen, generic, subclass, module = "forkwood")]
pub struct Reader {
    pub context: Context,
    pub state: Readable,
}

impl Reader {
    fn read(&self, py: Python, read: Read) -> Returned {
        let (client, at) = match &self.state {
            Readable::Writable(state) => return state.run(py, &self.context, read.into()),
            Readable::Snapshot(client, at) => (client.clone(), *at),
        };
        self.context.wait(py, async move {
            match at {
                Parent::Block(block) => only(client.read(block, vec![read]).boxed()).await,
                Parent::Proposal(id) => only(client.read_proposal(id, vec![read]).boxed()).await,
            }
        })
    }
}

#[pymethods]
impl Reader {
    fn roots(&self, py: Python) -> Returned {
        self.read(py, Read::Roots)
    }

    fn sizes(&self, py: Python) -> Returned {
        self.read(py, Read::Sizes)
    }

    fn leaf(&self, py: Python, tree: &str, index: Arg<LeafIndex>) -> Returned {
        self.read(py, Read::Leaf { tree: self.context.tree(tree)?, index: index.0 })
    }

    fn path(&self, py: Python, tree: &str, index: Arg<LeafIndex>) -> Returned {
        self.read(py, Read::Path { tree: self.context.tree(tree)?, index: index.0 })
    }

    fn low_leaf(&self, py: Python, tree: &str, key: Arg<Field>) -> Returned {
        self.read(py, Read::LowLeaf { tree: self.context.tree(tree)?, key: key.0 })
    }

    #[pyo3(signature = (tree, values, start = Arg(LeafIndex(0))))]
    fn find(
        &self,
        py: Python,
        tree: &str,
        values: Arg<Vec<Field>>,
        start: Arg<LeafIndex>,
    ) -> Returned {
        let tree = self.context.tree(tree)?;
        self.read(py, Read::Find { tree, values: values.0, from: start.0 })
    }

    #[pyo3(signature = (tree, keys, *, paths = false))]
    fn entries(&self, py: Python, tree: &str, keys: Arg<Vec<Field>>, paths: bool) -> Returned {
        self.read(py, Read::Get { tree: self.context.tree(tree)?, keys: keys.0, paths })
    }

    fn multiproof(&self, py: Python, tree: &str, keys: Arg<Vec<Field>>) -> Returned {
        self.read(py, Read::Multiproof { tree: self.context.tree(tree)?, keys: keys.0 })
    }

    fn values(&self, py: Python, tree: &str, keys: Arg<Vec<Field>>) -> Returned {
        self.read(py, Read::Values { tree: self.context.tree(tree)?, keys: keys.0 })
    }

    fn leaf_blocks(&self, py: Python, tree: &str, indices: Arg<Vec<LeafIndex>>) -> Returned {
        self.read(py, Read::LeafBlock { tree: self.context.tree(tree)?, indices: indices.0 })
    }
}

#[pyclass(frozen, subclass, extends = Reader, module = "forkwood")]
pub struct Writer {
    context: Context,
    base: Header,
    state: Writable,
}

impl Writer {
    pub fn base_class(
        context: &Context,
        base: Header,
        state: Writable,
    ) -> PyClassInitializer<Self> {
        let reader = Reader { context: context.clone(), state: Readable::Writable(state.clone()) };
        PyClassInitializer::from(reader).add_subclass(Self {
            context: context.clone(),
            base,
            state,
        })
    }

    fn insert(
        &self,
        py: Python,
        tree: &str,
        items: &Bound<PyAny>,
        witness: WitnessKind,
    ) -> Returned {
        let tree = self.context.tree(tree)?;
        let items = arguments::items(items, &self.context.genesis, tree)?;
        self.state.run(py, &self.context, Op::Insert { tree, items, witness })
    }

    /// Lets go of the fork at once. The future tells when its server has.
    fn start_closing(&self) -> impl Future<Output = Result<()>> + use<> {
        let _runtime = self.context.waiter.enter();
        let closed = match &self.state {
            Writable::Fork(fork) => fork.close(),
            Writable::Replayable(fork) => fork.close(),
            Writable::View(view) => view.close(),
        };
        OptionFuture::from(closed).map(|_| Ok(()))
    }
}

#[pymethods]
impl Writer {
    #[getter]
    fn base(&self, py: Python) -> Returned {
        self.base.clone().into_python(py, &self.context)
    }

    #[getter]
    fn proposal(&self, py: Python) -> Returned {
        let proposal = match &self.state {
            Writable::Fork(fork) => fork.with(Fork::proposal),
            Writable::Replayable(fork) => Ok(fork.turn()?.proposal().cloned()),
            Writable::View(view) => view.with(ExecutorView::proposal),
        };
        proposal.map_err(raise)?.into_python(py, &self.context)
    }

    fn write(&self, py: Python, items: &Bound<PyAny>) -> Returned {
        self.state.run(py, &self.context, arguments::write(items, &self.context.genesis)?.into())
    }

    fn insert_sequential(&self, py: Python, tree: &str, items: &Bound<PyAny>) -> Returned {
        self.insert(py, tree, items, WitnessKind::Sequential)
    }

    #[pyo3(signature = (tree, items, subtree_height, *, unchecked = false))]
    fn insert_batch(
        &self,
        py: Python,
        tree: &str,
        items: &Bound<PyAny>,
        subtree_height: Arg<u8>,
        unchecked: bool,
    ) -> Returned {
        let subtree_height = subtree_height.0;
        let kind = match unchecked {
            true => WitnessKind::UncheckedBatch { subtree_height },
            false => WitnessKind::Batch { subtree_height },
        };
        self.insert(py, tree, items, kind)
    }

    fn seal(&self, py: Python) -> Returned {
        let _runtime = self.context.waiter.enter()?;
        let sealed = match &self.state {
            Writable::Fork(fork) => fork.with(|it| it.seal().boxed()),
            Writable::Replayable(fork) => return self.context.wait(py, fork.turn()?.seal()),
            Writable::View(view) => view.with(|it| it.seal().boxed()),
        };
        self.context.wait(py, sealed.map_err(raise)?)
    }

    #[pyo3(signature = (metadata = &[][..], *, roots = None))]
    fn commit(&self, py: Python, metadata: &[u8], roots: Option<&Bound<PyAny>>) -> Returned {
        let roots = arguments::expected_roots(roots, &self.context.genesis)?;
        let _runtime = self.context.waiter.enter()?;
        let (metadata, named) = (metadata.to_vec(), roots.clone());
        let called = match &self.state {
            Writable::Fork(fork) => {
                fork.committing(|it| Ok(it.commit_expecting(metadata, roots).boxed()))
            }
            Writable::Replayable(fork) => {
                fork.committing(|it| Ok(it.turn()?.commit_expecting(metadata, roots)))
            }
            Writable::View(view) => {
                view.committing(|it| Ok(it.commit_expecting(metadata, roots).boxed()))
            }
        };
        match called {
            Ok(block) => self.context.wait(py, block.map_err(raise)?),
            Err(remains) => {
                let verdict = remains.verdict(self.context.client.clone());
                self.context.wait(py, async move { named.check_won(verdict.await?) })
            }
        }
    }

    fn close(&self, py: Python) -> Returned {
        self.context.wait(py, self.start_closing())
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// It does not wait, so that a silent server cannot hold up an exception such as Ctrl-C's.
    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, _exception: &Bound<PyAny>) {
        drop(self.start_closing());
    }

    fn __aenter__(this: Py<Self>, py: Python) -> Returned {
        let waiter = this.get().context.waiter;
        waiter.give(py, this.into_any())
    }

    #[pyo3(signature = (*exception))]
    fn __aexit__(&self, py: Python, exception: &Bound<PyAny>) -> Returned {
        self.__exit__(exception);
        self.context.wait(py, ready(Ok(())))
    }
}
