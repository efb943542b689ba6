//! Replaces the `[spread]` table of releases up to 0.3.0, and leaves the rest of a config as written.

use forkwood_disk::Disk;
use forkwood_trees::{Code, Error, Result};
use serde::Deserialize;
use std::{fs, path::Path};
use toml_edit::{DocumentMut, table, value};

/// Those releases cut the base into this many parts for each of a copy's first servers.
pub const PARTS_PER_HOLDER: u16 = 4;

#[derive(Deserialize)]
struct Released {
    spread: Option<Spread>,
}

#[derive(Deserialize)]
struct Spread {
    parts: u16,
    copies: u8,
    copy: u16,
    #[serde(default)]
    holds: Vec<u16>,
}

/// Returns whether there was anything to change.
pub fn upgrade_config(path: &Path) -> Result<bool> {
    let (text, is_new) = upgraded(path)?;
    if is_new {
        Disk::default().rewrite(path, text.as_bytes())?;
    }
    Ok(is_new)
}

/// What to tell the user of a config that cannot be loaded, if it is that of an earlier release.
pub(crate) fn advice(path: &Path) -> Option<Error> {
    let path = upgraded(path).ok()?.1.then_some(path.display())?;
    Some(Code::InvalidArgument.because(format!(
        "{path}: `[spread]` is no longer a setting; run `forkwood upgrade --config {path}`"
    )))
}

/// The file as [`upgrade_config`] would leave it, and whether that differs.
pub(crate) fn upgraded(path: &Path) -> Result<(String, bool)> {
    let invalid = |error: &dyn std::fmt::Display| {
        Code::InvalidArgument.because(format!("{}: {error}", path.display()))
    };
    let text = fs::read_to_string(path).map_err(|error| invalid(&error))?;
    let Released { spread } = toml::from_str(&text).map_err(|error| invalid(&error))?;
    let Some(Spread { parts, copies, copy, holds }) = spread else { return Ok((text, false)) };
    let mut document: DocumentMut = text.parse().map_err(|error| invalid(&error))?;
    document.remove("spread");
    if !holds.is_empty() {
        document["holder"] = table();
        document["holder"]["zone"] = value(copy.to_string());
    }
    document["migration"] = table();
    document["migration"]["copies"] = value(i64::from(copies));
    document["migration"]["width"] = value(i64::from(parts.div_ceil(PARTS_PER_HOLDER)));
    Ok((document.to_string(), true))
}
