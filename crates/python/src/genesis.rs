//! The trees of a state, and checking proofs against a root.

use crate::arguments::Arg;
use crate::context::{Context, IntoPython, Returned};
use crate::errors::raise;
use crate::waiting::{Mode, Waiter};
use forkwood_trees::{
    Code, Field, Genesis as RustGenesis, Multiproof, TreeHasher, TreeKind, Witness,
};
use pyo3::{prelude::*, types::PyDict};
use std::sync::{Arc, OnceLock};

#[pyclass(frozen, module = "forkwood")]
pub struct Genesis {
    genesis: Arc<RustGenesis>,
    hashers: OnceLock<Vec<TreeHasher>>,
}

impl Genesis {
    pub fn new(genesis: impl Into<Arc<RustGenesis>>) -> Self {
        Self { genesis: genesis.into(), hashers: OnceLock::new() }
    }

    pub fn context(&self, mode: Mode) -> PyResult<Context> {
        Ok(Context { genesis: self.genesis.clone(), waiter: Waiter::new(mode)?, client: None })
    }

    fn hasher(&self, tree: &str) -> PyResult<&TreeHasher> {
        let all = || self.genesis.trees.iter().map(TreeHasher::new).collect();
        Ok(&self.hashers.get_or_init(all)[self.genesis.tree_named(tree).map_err(raise)?.at()])
    }
}

#[pymethods]
impl Genesis {
    #[staticmethod]
    #[pyo3(signature = (name, hash = "poseidon2"))]
    fn profile(name: &str, hash: &str) -> PyResult<Self> {
        let hash = hash.parse().map_err(raise)?;
        RustGenesis::profile(name).map(|it| Self::new(it.with_hash(hash))).map_err(raise)
    }

    #[staticmethod]
    fn from_toml(text: &str) -> PyResult<Self> {
        RustGenesis::from_toml(text).map(Self::new).map_err(raise)
    }

    fn to_toml(&self) -> String {
        self.genesis.to_toml()
    }

    #[getter]
    fn hash(&self) -> &'static str {
        self.genesis.hash().name()
    }

    #[getter]
    fn trees<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        let (trees, class) = (PyDict::new(py), py.import("forkwood._values")?.getattr("Tree")?);
        for tree in &self.genesis.trees {
            let kind = match tree.kind {
                TreeKind::AppendOnly => "append_only",
                TreeKind::IndexedSet => "indexed_set",
                TreeKind::IndexedMap => "indexed_map",
            };
            trees.set_item(&tree.name, class.call1((kind, tree.height))?)?;
        }
        Ok(trees)
    }

    fn proves_leaf(&self, tree: &str, root: Arg<Field>, witness: Arg<Witness>) -> PyResult<bool> {
        Ok(witness.0.proves_leaf(self.hasher(tree)?, root.0))
    }

    fn proves_membership(
        &self,
        tree: &str,
        root: Arg<Field>,
        key: Arg<Field>,
        witness: Arg<Witness>,
    ) -> PyResult<bool> {
        Ok(witness.0.proves_membership(self.hasher(tree)?, root.0, key.0))
    }

    fn proves_non_membership(
        &self,
        tree: &str,
        root: Arg<Field>,
        key: Arg<Field>,
        witness: Arg<Witness>,
    ) -> PyResult<bool> {
        Ok(witness.0.proves_non_membership(self.hasher(tree)?, root.0, key.0))
    }

    fn verify_multiproof(
        &self,
        py: Python,
        tree: &str,
        root: Arg<Field>,
        proof: Arg<Multiproof>,
    ) -> PyResult<ProvedLeaves> {
        let hasher = self.hasher(tree)?;
        let is_false = || raise(Code::Corrupt.because("the multiproof does not lead to that root"));
        let leaves = py.detach(|| proof.0.verify(hasher, root.0)).ok_or_else(is_false)?;
        Ok(ProvedLeaves { context: self.context(Mode::Blocking)?, leaves })
    }
}

#[pyclass(frozen, module = "forkwood")]
pub struct ProvedLeaves {
    context: Context,
    leaves: forkwood_trees::ProvedLeaves,
}

#[pymethods]
impl ProvedLeaves {
    fn proves_membership(&self, key: Arg<Field>) -> bool {
        self.leaves.proves_membership(key.0)
    }

    fn proves_non_membership(&self, key: Arg<Field>) -> bool {
        self.leaves.proves_non_membership(key.0)
    }

    fn witness(&self, py: Python, key: Arg<Field>) -> Returned {
        self.leaves.witness(key.0).into_python(py, &self.context)
    }
}
