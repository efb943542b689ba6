//! The reading of TOML settings files.

use forkwood_trees::{BadSetting, Code, Error, Result, parse_settings};
use serde::de::DeserializeOwned;
use std::{fmt::Display, fs, path::Path};

/// Reads a settings file. A mistake is reported with its file, line and key.
pub fn read_settings<T: DeserializeOwned>(
    path: &Path,
    validate: impl FnOnce(&T) -> Result<(), BadSetting>,
) -> Result<T> {
    let text = fs::read_to_string(path).map_err(in_file(path))?;
    parse_settings(&text, validate).map_err(|error| in_file(path)(error.message))
}

/// Makes an error that blames a file of settings or credentials.
pub fn in_file<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |why| Code::InvalidArgument.because(format!("{}: {why}", path.display()))
}
