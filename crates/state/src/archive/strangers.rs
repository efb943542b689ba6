//! Telling a stranger's files from an archive's, under the names that an archive renames or deletes.

use super::{ARCHIVE, Archive, frozen::UNFINISHED, number_in, span};
use crate::base::PartId;
use crate::names::{WINDOW, is_among_layers};
use forkwood_disk::Disk;
use forkwood_trees::{Code, Result};
use std::path::Path;

impl Archive {
    /// Refuses a data directory in which something else has the name of one of an archive's directories.
    pub(crate) fn check_has_no_strangers(data_dir: &Path) -> Result<()> {
        let (disk, dir) = (&Disk::read_only(), data_dir.join(ARCHIVE));
        for name in if dir.try_exists()? { disk.list(&dir)? } else { Vec::new() } {
            let path = dir.join(&name);
            let is_own = match &*name {
                UNFINISHED => each(disk, &path, is_of_a_span)?.iter().all(|&it| it),
                WINDOW => each(disk, &path, |_, _, it| is_among_layers(it))?.iter().all(|&it| it),
                // A span may have lost any of its files, and a stray one must not cost its blocks.
                _ if number_in(&name).is_some() => {
                    let files = each(disk, &path, is_of_a_span)?;
                    files.is_empty() || files.contains(&true)
                }
                _ => true,
            };
            if !is_own {
                let why =
                    format!("{} has files that no archive wrote; move it away", path.display());
                return Err(Code::InvalidArgument.because(why));
            }
        }
        Ok(())
    }
}

/// Whether each entry of `dir` is an archive's. A plain file in its place is not.
fn each(disk: &Disk, dir: &Path, is_own: fn(&Disk, &Path, &str) -> bool) -> Result<Vec<bool>> {
    if !forkwood_disk::is_dir(dir)? {
        return Ok(vec![false]);
    }
    Ok(disk.list(dir)?.iter().map(|name| is_own(disk, dir, name)).collect())
}

fn is_of_a_span(disk: &Disk, dir: &Path, name: &str) -> bool {
    let is_tape = |(tape, number): (&str, &str)| {
        number_in(number).is_some()
            && ([span::LAYERS, span::ADDRESSES].contains(&tape) || tape.starts_with(span::LOWS))
    };
    match name {
        span::BASE | span::NEW_BASE => {
            disk.list(&dir.join(name)).is_ok_and(|it| it.iter().all(|it| PartId::is_name(it)))
        }
        "keys" | "manifest" | "manifest.tmp" => true,
        _ => name.split_once('.').is_some_and(is_tape),
    }
}
