//! `forkwood._native`: the Rust client as Python classes. It converts and waits, and has no rules
//! of its own. `clients/python/src/forkwood/_native.pyi` has each call's types and description.

mod arguments;
mod client;
mod context;
mod errors;
mod fork;
mod genesis;
mod open;
mod replayable;
mod results;
mod state;
mod streams;
mod turns;
mod verifier;
mod view;
mod waiting;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::{
        client::{Client, connect, connect_async},
        fork::Fork,
        genesis::{Genesis, ProvedLeaves},
        replayable::ReplayableFork,
        state::{Reader, Writer},
        streams::Stream,
        verifier::{Replay, verify, verify_async},
        view::View,
    };

    #[pymodule_init]
    fn init(module: &pyo3::Bound<pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::waiting::watch_for_process_forks(module.py())
    }
}
