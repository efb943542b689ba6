//! Takes the settings of earlier releases out of a `server.toml`, and leaves the rest as written.

use forkwood_disk::Disk;
use forkwood_trees::{Code, Result};
use std::{fs, path::Path};
use toml_edit::DocumentMut;

/// Each as its table and its key.
const REMOVED_SETTINGS: [(&str, &str); 2] = [("spread", "whole_keys"), ("spread", "all_keys")];

/// Returns the settings that it removed.
pub fn upgrade_config(path: &Path) -> Result<Vec<String>> {
    let (document, removed) = without_removed_settings(path)?;
    if !removed.is_empty() {
        let path = path.canonicalize()?;
        let before = path.metadata()?;
        Disk::default().write_atomic(&path, document.to_string().as_bytes())?;
        fs::set_permissions(&path, before.permissions())?;
    }
    Ok(removed)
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
