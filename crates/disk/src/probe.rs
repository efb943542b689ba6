//! Looking at a name. Unlike with [`Path::exists`] and its kin, an error never passes for "no".

use std::io::ErrorKind::{NotADirectory, NotFound};
use std::{fs::Metadata, io, path::Path};

/// Whether anything may have this name. If that cannot be found out, opening it tells why.
pub fn may_exist(path: &Path) -> bool {
    is(path, Path::symlink_metadata, |_| true).unwrap_or(true)
}

pub fn is_dir(path: &Path) -> io::Result<bool> {
    is(path, Path::metadata, Metadata::is_dir)
}

pub fn is_file(path: &Path) -> io::Result<bool> {
    is(path, Path::metadata, Metadata::is_file)
}

pub fn is_link(path: &Path) -> io::Result<bool> {
    is(path, Path::symlink_metadata, Metadata::is_symlink)
}

fn is(
    path: &Path,
    look: fn(&Path) -> io::Result<Metadata>,
    test: fn(&Metadata) -> bool,
) -> io::Result<bool> {
    match look(path) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(false),
        found => crate::at(path, found).map(|found| test(&found)),
    }
}
