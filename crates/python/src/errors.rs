//! Raising a Forkwood error as the exception class of its code.

use forkwood_trees::{Code, Error};
use pyo3::prelude::*;

pub fn raise(Error { code, message }: Error) -> PyErr {
    Python::attach(|py| {
        let errors = py.import("forkwood._errors");
        let made = errors.and_then(|it| it.call_method1("error_of", (code.to_string(), message)));
        made.map_or_else(|failure| failure, PyErr::from_value)
    })
}

pub fn invalid(why: impl Into<String>) -> PyErr {
    raise(Code::InvalidArgument.because(why))
}
