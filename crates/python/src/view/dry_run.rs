//! A dry run. The Rust client decides on the passes, and `forkwood/_driving.py` executes each.

use crate::context::{Context, Returned};
use crate::waiting::Mode;
use forkwood_client::ExecutorView;
use forkwood_trees::Result;
use pyo3::{exceptions::PyTypeError, prelude::*};
use std::sync::Arc;
use tokio::sync::{Mutex, mpsc, oneshot};

/// A scratch view, and what ends its pass by being dropped.
type Pass = (ExecutorView, oneshot::Sender<()>);

enum Next {
    Pass(Pass),
    /// Whether the dry run has found every key.
    End(bool),
}

#[pyclass(frozen)]
struct Passes {
    context: Context,
    progress: Arc<Mutex<Progress>>,
}

struct Progress {
    passes: mpsc::UnboundedReceiver<Result<Next>>,
    current: Option<Pass>,
    is_complete: bool,
}

pub fn run(
    context: &Context,
    view: ExecutorView,
    transactions: &Bound<PyAny>,
    execute: &Bound<PyAny>,
) -> Returned {
    if !execute.is_callable() {
        return Err(PyTypeError::new_err("`execute` must be callable"));
    }
    let _runtime = context.waiter.enter()?;
    let (sender, passes) = mpsc::unbounded_channel();
    // Once Python has given up, a pass reads nothing, and that ends the run.
    tokio::spawn(async move {
        let hand_over = |scratch, _| {
            let (end, ended) = oneshot::channel();
            _ = sender.send(Ok(Next::Pass((scratch, end))));
            ended
        };
        _ = sender.send(view.dry_run(&[()], hand_over).await.map(Next::End));
    });
    let progress = Arc::new(Mutex::new(Progress { passes, current: None, is_complete: false }));
    let passes = Passes { context: context.clone(), progress };
    let arguments = (passes, transactions, execute, context.waiter.mode == Mode::Async);
    Ok(execute.py().import("forkwood._driving")?.call_method1("dry_run", arguments)?.unbind())
}

#[pymethods]
impl Passes {
    /// Ends the current pass, and gives the scratch view of the next, if one is needed.
    fn __call__(&self, py: Python) -> Returned {
        let progress = self.progress.clone();
        self.context.wait(py, async move {
            let mut progress = progress.lock().await;
            progress.current = None;
            match progress.passes.recv().await.transpose()? {
                Some(Next::Pass(pass)) => progress.current = Some(pass),
                Some(Next::End(is_complete)) => progress.is_complete = is_complete,
                None => {}
            }
            Ok(progress.current.as_ref().map(|(scratch, _)| scratch.clone()))
        })
    }

    /// Whether the passes have ended with every key found.
    #[getter]
    fn is_complete(&self) -> bool {
        self.progress.try_lock().is_ok_and(|progress| progress.is_complete)
    }
}
