//! Takes the settings of earlier releases out of a `server.toml`, and leaves the rest as written.

use forkwood_disk::Disk;
use forkwood_trees::{Code, Error, Result};
use std::{fs, path::Path};
use toml_edit::DocumentMut;

/// Each as its table and its key.
const REMOVED_SETTINGS: [(&str, &str); 2] = [("spread", "whole_keys"), ("spread", "all_keys")];

/// Returns the settings that it removed.
pub fn upgrade_config(path: &Path) -> Result<Vec<String>> {
    let (document, removed) = without_removed_settings(path)?;
    if !removed.is_empty() {
        Disk::default().rewrite(path, document.to_string().as_bytes())?;
    }
    Ok(removed)
}

/// The file as [`upgrade_config`] would leave it.
pub(crate) fn upgraded_text(path: &Path) -> Result<String> {
    Ok(without_removed_settings(path)?.0.to_string())
}

/// What to tell the user of a config that cannot be loaded, if it is that of an earlier release.
pub(crate) fn advice(path: &Path) -> Option<Error> {
    let (_, removed) = without_removed_settings(path).ok()?;
    let (setting, path) = (removed.first()?, path.display());
    Some(Code::InvalidArgument.because(format!(
        "{path}: `{setting}` is no longer a setting; run `forkwood upgrade --config {path}`"
    )))
}

fn without_removed_settings(path: &Path) -> Result<(DocumentMut, Vec<String>)> {
    let invalid = |error: &dyn std::fmt::Display| {
        Code::InvalidArgument.because(format!("{}: {error}", path.display()))
    };
    let text = fs::read_to_string(path).map_err(|error| invalid(&error))?;
    let mut document: DocumentMut = text.parse().map_err(|error| invalid(&error))?;
    let mut removed = Vec::new();
    for (table, key) in REMOVED_SETTINGS {
        let settings = document.get_mut(table).and_then(|item| item.as_table_like_mut());
        if settings.and_then(|settings| settings.remove(key)).is_some() {
            removed.push(format!("{table}.{key}"));
        }
    }
    Ok((document, removed))
}
