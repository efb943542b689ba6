//! A dry run. The Rust client decides on the passes, and `forkwood/_driving.py` executes each.
//!
//! To hand over a transaction takes longer than to execute it, so the client is shown spans of them.

use crate::context::{Context, Returned};
use crate::waiting::Mode;
use forkwood_client::ExecutorView;
use forkwood_trees::Result;
use pyo3::{exceptions::PyTypeError, prelude::*, types::PyList};
use std::ops::Range;
use std::sync::Arc;
use tokio::sync::{Mutex, mpsc, oneshot};

/// As many as the client would make parts, and long enough to pay for their handover.
const MOST_SPANS: usize = 16;
const SHORTEST_SPAN: usize = 256;

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Whole,
    InParts,
}

/// Transactions to execute: on the scratch view, or without one for real.
struct Turn {
    scratch: Option<ExecutorView>,
    span: Range<usize>,
    _ends_on_drop: oneshot::Sender<()>,
}

enum Next {
    Turn(Turn),
    /// Whether the dry run has found every key.
    End(bool),
}

#[pyclass(frozen)]
struct Passes {
    context: Context,
    progress: Arc<Mutex<Progress>>,
}

struct Progress {
    turns: mpsc::UnboundedReceiver<Result<Next>>,
    current: Option<Turn>,
    is_complete: bool,
}

pub fn run(
    context: &Context,
    view: ExecutorView,
    kind: Kind,
    transactions: &Bound<PyAny>,
    execute: &Bound<PyAny>,
) -> Returned {
    if !execute.is_callable() {
        return Err(PyTypeError::new_err("`execute` must be callable"));
    }
    let py = execute.py();
    let listed = PyList::new(py, transactions.try_iter()?.collect::<PyResult<Vec<_>>>()?)?;
    let _runtime = context.waiter.enter()?;
    let (sender, turns) = mpsc::unbounded_channel();
    tokio::spawn(decide(view, kind, listed.len(), sender));
    let progress = Arc::new(Mutex::new(Progress { turns, current: None, is_complete: false }));
    let passes = Passes { context: context.clone(), progress };
    let arguments = (passes, listed, execute, context.waiter.mode == Mode::Async);
    let driver = if kind == Kind::Whole { "dry_run" } else { "dry_run_in_parts" };
    Ok(py.import("forkwood._driving")?.call_method1(driver, arguments)?.unbind())
}

/// Once Python has given up, a pass reads nothing, and that ends the run.
async fn decide(
    view: ExecutorView,
    kind: Kind,
    count: usize,
    turns: mpsc::UnboundedSender<Result<Next>>,
) {
    let hand_over = |scratch, span| {
        let (_ends_on_drop, ended) = oneshot::channel();
        _ = turns.send(Ok(Next::Turn(Turn { scratch, span, _ends_on_drop })));
        ended
    };
    let length = if kind == Kind::Whole { count } else { count.div_ceil(MOST_SPANS) };
    let length = length.max(SHORTEST_SPAN);
    let spans = Vec::from_iter((0..count).step_by(length).map(|at| at..count.min(at + length)));
    let execute = |scratch, span: &Range<usize>| hand_over(Some(scratch), span.clone());
    let in_parts = async {
        let mut parts = view.dry_run_in_parts(&spans, execute);
        while !turns.is_closed()
            && let Some(part) = parts.next().await?
        {
            _ = hand_over(None, part[0].start..part[part.len() - 1].end).await;
        }
        Ok(true)
    };
    let end = match kind {
        Kind::Whole => view.dry_run(&spans, execute).await,
        Kind::InParts => in_parts.await,
    };
    _ = turns.send(end.map(Next::End));
}

#[pymethods]
impl Passes {
    /// Ends the current turn, and gives the scratch view of the next, if that is one of a pass.
    fn __call__(&self, py: Python) -> Returned {
        let progress = self.progress.clone();
        self.context.wait(py, async move {
            let mut progress = progress.lock().await;
            progress.current = None;
            match progress.turns.recv().await.transpose()? {
                Some(Next::Turn(turn)) => progress.current = Some(turn),
                Some(Next::End(is_complete)) => progress.is_complete = is_complete,
                None => {}
            }
            Ok(progress.current.as_mut().and_then(|turn| turn.scratch.take()))
        })
    }

    /// The current turn's transactions, of which there are none at the end.
    #[getter]
    fn span(&self) -> (usize, usize) {
        let span =
            self.progress.try_lock().ok().and_then(|it| Some(it.current.as_ref()?.span.clone()));
        span.map_or((0, 0), |span| (span.start, span.end))
    }

    /// Whether the passes have ended with every key found.
    #[getter]
    fn is_complete(&self) -> bool {
        self.progress.try_lock().is_ok_and(|progress| progress.is_complete)
    }
}
