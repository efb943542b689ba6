//! Connecting, and the calls of a client.

use crate::arguments::{self, Arg, FromPython};
use crate::context::{Context, IntoPython, Returned};
use crate::errors::{invalid, raise};
use crate::genesis::Genesis;
use crate::results::{ByTree, Bytes};
use crate::state::{Readable, Reader};
use crate::streams::{Feed, Source};
use crate::waiting::{Mode, Waiter};
use forkwood_client::{
    Client as RustClient, ClientConfig, ExecutorView, ReplayableFork, ViewOptions,
};
use forkwood_trees::{
    AttemptId, BlockNumber, EventCursor, EventsFrom, Field, HeaderKey, Height, Parent, ProposalId,
    Result, WitnessOf, WitnessRequest,
};
use pyo3::{
    IntoPyObjectExt,
    prelude::*,
    types::{IntoPyDict, PyDict},
};
use std::{path::PathBuf, sync::Arc, time::Duration};

#[pyfunction]
#[pyo3(signature = (config = None, **settings))]
pub fn connect(py: Python, config: Option<PathBuf>, settings: Option<&Bound<PyDict>>) -> Returned {
    connect_as(py, Mode::Blocking, configured(config, settings)?)
}

#[pyfunction]
#[pyo3(signature = (config = None, **settings))]
pub fn connect_async(
    py: Python,
    config: Option<PathBuf>,
    settings: Option<&Bound<PyDict>>,
) -> Returned {
    connect_as(py, Mode::Async, configured(config, settings)?)
}

/// The settings go through JSON, so that they have the names and the checks of the file's.
fn configured(file: Option<PathBuf>, settings: Option<&Bound<PyDict>>) -> PyResult<ClientConfig> {
    let mut config = file.map(ClientConfig::load).transpose().map_err(raise)?.unwrap_or_default();
    for (name, value) in settings.into_iter().flatten() {
        let py = name.py();
        let paths = [("default", py.import("os")?.getattr("fspath")?)].into_py_dict(py)?;
        let json = py.import("json")?.call_method("dumps", (value,), Some(&paths))?.to_string();
        let changed = serde_json::to_value(&config).and_then(|mut all| {
            all[name.to_string()] = serde_json::from_str(&json)?;
            serde_json::from_value(all)
        });
        config = changed.map_err(|why| invalid(format!("{name}: {why}")))?;
    }
    Ok(config)
}

fn connect_as(py: Python, mode: Mode, config: ClientConfig) -> Returned {
    let waiter = Waiter::new(mode)?;
    waiter.wait(py, async move { RustClient::connect(&config).await }, move |py, client| {
        let genesis = Arc::new(client.genesis().clone());
        let context = Context { genesis, waiter, client: Some(client.clone()) };
        let genesis = Py::new(py, Genesis::new(context.genesis.clone()))?;
        Client { context, client, genesis }.into_py_any(py)
    })
}

async fn open_replayable(client: &RustClient, base: Option<Parent>) -> Result<ReplayableFork> {
    match base {
        None => ReplayableFork::open(client, None).await,
        Some(Parent::Block(block)) => ReplayableFork::open(client, Some(block)).await,
        Some(Parent::Proposal(id)) => ReplayableFork::open_proposal(client, id).await,
    }
}

#[pyclass(frozen, generic, module = "forkwood")]
pub struct Client {
    context: Context,
    client: RustClient,
    #[pyo3(get)]
    genesis: Py<Genesis>,
}

impl Client {
    fn call<T: IntoPython, F>(&self, py: Python, call: impl FnOnce(RustClient) -> F) -> Returned
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.context.wait(py, call(self.client.clone()))
    }
}

#[pymethods]
impl Client {
    #[getter]
    fn servers<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyDict>> {
        self.client.servers().into_iter().map(|it| (it.id, it.address)).into_py_dict(py)
    }

    #[getter]
    fn renewal_period(&self) -> f64 {
        self.client.renewal_period().as_secs_f64()
    }

    fn on(&self, py: Python, server: Arg<u64>) -> Self {
        let (context, genesis) = (self.context.clone(), self.genesis.clone_ref(py));
        Self { context, client: self.client.on(server.0), genesis }
    }

    fn expect_building(&self) {
        self.client.expect_building();
    }

    fn expect_no_building(&self) {
        self.client.expect_no_building();
    }

    fn at(&self, place: Arg<Parent>) -> Reader {
        let state = Readable::Snapshot(self.client.clone(), place.0);
        Reader { context: self.context.clone(), state }
    }

    #[pyo3(signature = (base = None))]
    fn fork(&self, py: Python, base: Option<Arg<Parent>>) -> Returned {
        self.call(py, |client| async move {
            match base {
                None => client.fork(None).await,
                Some(Arg(Parent::Block(block))) => client.fork(Some(block)).await,
                Some(Arg(Parent::Proposal(id))) => client.fork_proposal(id).await,
            }
        })
    }

    #[pyo3(signature = (base = None, *, rebuild_when_lost = true))]
    fn replayable_fork(
        &self,
        py: Python,
        base: Option<Arg<Parent>>,
        rebuild_when_lost: bool,
    ) -> Returned {
        self.call(py, |client| async move {
            let fork = open_replayable(&client, base.map(|base| base.0)).await?;
            Ok(if rebuild_when_lost { fork.rebuilding_when_lost() } else { fork })
        })
    }

    #[pyo3(signature = (base = None, *, cached_keys = None, retry_timeout_ms = Arg(0)))]
    fn view(
        &self,
        py: Python,
        base: Option<&Bound<PyAny>>,
        cached_keys: Option<Arg<u32>>,
        retry_timeout_ms: Arg<u32>,
    ) -> Returned {
        let usual = ViewOptions::default();
        let options = ViewOptions {
            cached_keys: cached_keys.map_or(usual.cached_keys, |keys| keys.0 as usize),
            retry_timeout: Duration::from_millis(retry_timeout_ms.0.into()),
            ..usual
        };
        if let Some(header) = base.filter(|base| arguments::is_record(base)) {
            let header = arguments::header(header, &self.context.genesis)?;
            return self
                .call(py, |client| async move { ExecutorView::at(&client, header, options) });
        }
        let base = base.map(Parent::read).transpose()?;
        self.call(py, |client| async move {
            Ok(ExecutorView::of(&client, open_replayable(&client, base).await?, options))
        })
    }

    fn verifying_view(
        &self,
        py: Python,
        parent: &Bound<PyAny>,
        roots: &Bound<PyAny>,
        keys: &Bound<PyAny>,
    ) -> Returned {
        let genesis = &self.context.genesis;
        let (parent, roots) =
            (arguments::header(parent, genesis)?, arguments::roots(roots, genesis)?);
        let keys = arguments::key_list(keys, genesis)?;
        self.call(py, |client| async move {
            ExecutorView::open_verifying(&client, parent, roots, &keys).await
        })
    }

    #[pyo3(signature = (place, *, published = None, keys = None, writes = true))]
    fn witness(
        &self,
        py: Python,
        place: Arg<Parent>,
        published: Option<&Bound<PyAny>>,
        keys: Option<&Bound<PyAny>>,
        writes: bool,
    ) -> Returned {
        let genesis = &self.context.genesis;
        let of = match (place.0, published) {
            (base, Some(roots)) => {
                WitnessOf::Published { base, trees: arguments::roots(roots, genesis)? }
            }
            (Parent::Block(block), None) => WitnessOf::Block(block),
            (Parent::Proposal(id), None) => WitnessOf::Proposal(id),
        };
        let keys = keys.map(|keys| arguments::key_list(keys, genesis)).transpose()?;
        let request = WitnessRequest { of, reads: keys.unwrap_or_default().0, with_writes: writes };
        self.call(py, |client| async move { client.witness(&request).await.map(Bytes) })
    }

    fn tip(&self, py: Python) -> Returned {
        self.call(py, |client| async move { client.tip().await })
    }

    fn header(&self, py: Python, block: Arg<BlockNumber>) -> Returned {
        self.call(py, |client| async move { client.header(block.0).await })
    }

    fn canonical_at(&self, py: Python, height: Arg<Height>) -> Returned {
        self.call(py, |client| async move { client.canonical_at(height.0).await })
    }

    #[pyo3(signature = (*, metadata = None, tree = None, root = None))]
    fn find_header(
        &self,
        py: Python,
        metadata: Option<&[u8]>,
        tree: Option<&str>,
        root: Option<Arg<Field>>,
    ) -> Returned {
        let key = match (metadata, tree, root) {
            (Some(metadata), None, None) => HeaderKey::Metadata(metadata.into()),
            (None, Some(tree), Some(root)) => HeaderKey::Root(self.context.tree(tree)?, root.0),
            _ => return Err(invalid("give either `metadata`, or `tree` and `root`")),
        };
        self.call(py, |client| async move { client.find_header(&key).await })
    }

    fn changes(&self, py: Python, block: Arg<BlockNumber>) -> Returned {
        self.call(py, |client| async move { client.changes(block.0).await.map(ByTree) })
    }

    #[pyo3(signature = (*, cursor = None, after_block = None, changes = false))]
    fn events(
        &self,
        py: Python,
        cursor: Option<Arg<u64>>,
        after_block: Option<Arg<BlockNumber>>,
        changes: bool,
    ) -> Returned {
        let from = match (cursor, after_block) {
            (None, None) => EventsFrom::Now,
            (Some(cursor), None) => EventsFrom::Cursor(EventCursor(cursor.0)),
            (None, Some(block)) => EventsFrom::AfterBlock(block.0),
            (Some(_), Some(_)) => return Err(invalid("give `cursor` or `after_block`, not both")),
        };
        self.call(py, |client| async move {
            let events = Feed::of(client.events(from).await?);
            Ok(Source::Events { events, with_changes: changes })
        })
    }

    fn tips(&self, py: Python) -> Returned {
        Source::Tips(Feed::of(self.client.subscribe_tip())).into_python(py, &self.context)
    }

    fn tip_after(&self, py: Python, block: Arg<BlockNumber>, patience_ms: Arg<u32>) -> Returned {
        let patience = Duration::from_millis(patience_ms.0.into());
        self.call(py, |client| async move { client.tip_after(block.0, patience).await })
    }

    fn rewind(&self, py: Python, tip: Arg<BlockNumber>, to: Arg<BlockNumber>) -> Returned {
        self.call(py, |client| async move { client.rewind(tip.0, to.0).await })
    }

    fn finalize(&self, py: Python, block: Arg<BlockNumber>) -> Returned {
        self.call(py, |client| async move { client.finalize(block.0).await })
    }

    fn outcome(&self, py: Python, attempt: &str) -> Returned {
        let id = u128::from_str_radix(attempt, 16).ok().filter(|_| attempt.len() == 32);
        let id = id.ok_or_else(|| invalid("an attempt's id is 32 hex digits"))?;
        self.call(py, |client| async move { client.outcome(AttemptId(id)).await })
    }

    fn proposal(&self, py: Python, id: Arg<ProposalId>) -> Returned {
        self.call(py, |client| async move { client.proposal(id.0).await })
    }

    fn publish_proposal(&self, py: Python, id: Arg<ProposalId>) -> Returned {
        self.call(py, |client| async move { client.publish_proposal(id.0).await })
    }

    fn release_proposal(&self, py: Python, id: Arg<ProposalId>) -> Returned {
        self.call(py, |client| async move { client.release_proposal(id.0).await })
    }

    #[pyo3(signature = (id, metadata = &[][..], *, roots = None, squash = false))]
    fn commit_proposal(
        &self,
        py: Python,
        id: Arg<ProposalId>,
        metadata: &[u8],
        roots: Option<&Bound<PyAny>>,
        squash: bool,
    ) -> Returned {
        let roots = arguments::expected_roots(roots, &self.context.genesis)?;
        let metadata = metadata.into();
        self.call(py, |client| async move {
            match squash {
                true => client.commit_squashed_expecting(id.0, metadata, roots).await,
                false => client.commit_proposal_expecting(id.0, metadata, roots).await,
            }
        })
    }
}
