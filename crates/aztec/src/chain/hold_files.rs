//! Where a node keeps the id of its [hold](super::hold) while it is stopped.
//!
//! The id is in the data directory. Aztec clears a state by deleting that after the socket has
//! stopped, so a note beside the directory lets the next run release the hold.

use anyhow::Context;
use forkwood_disk::Disk;
use forkwood_trees::{HeadHold, Result};
use serde::{Deserialize, Serialize};
use std::{
    io::ErrorKind,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

const ID_FILE: &str = "forkwood-hold.json";

pub struct HoldFiles {
    disk: Disk,
    id_file: PathBuf,
    /// Mixed into the id, so that a copy of the directory is another node.
    inode: u128,
    note_file: PathBuf,
    /// The node's name, and the inode of the note's directory. A copied note has another.
    place: (String, u64),
}

#[derive(Serialize, Deserialize)]
struct Note {
    place: (String, u64),
    /// The first request since the last leap of a run at that place.
    first: HeadHold,
}

impl HoldFiles {
    pub fn of(disk: Disk, dir: &Path, name: &str) -> anyhow::Result<Self> {
        let whole = std::path::absolute(dir)?;
        let parent = whole.parent().unwrap_or(&whole);
        let own_name = whole.file_name().unwrap_or_default().display();
        Ok(Self {
            disk,
            id_file: dir.join(ID_FILE),
            inode: dir.metadata()?.ino().into(),
            note_file: parent.join(format!(".{own_name}.{ID_FILE}")),
            place: (name.into(), parent.metadata()?.ino()),
        })
    }

    pub fn read_or_draw(&self) -> anyhow::Result<u128> {
        let read = || match self.disk.read(&self.id_file) {
            Err(error) if error.kind() == ErrorKind::NotFound => anyhow::Ok(self.draw()?),
            read => Ok(serde_json::from_slice::<u128>(&read?)? ^ self.inode),
        };
        read().with_context(|| self.id_file.display().to_string())
    }

    pub fn draw(&self) -> Result<u128> {
        let drawn: u128 = rand::random();
        let write = || self.disk.write_atomic(&self.id_file, drawn.to_string().as_bytes());
        tokio::task::block_in_place(write)?;
        Ok(drawn ^ self.inode)
    }

    pub fn is_deleted(&self) -> bool {
        matches!(self.id_file.try_exists(), Ok(false))
    }

    /// The first request since the last leap of a run that held a block from this place.
    pub fn noted(&self) -> Option<HeadHold> {
        let note: Note = serde_json::from_slice(&std::fs::read(&self.note_file).ok()?).ok()?;
        (note.place == self.place).then_some(note.first)
    }

    /// The node may have no right to write there. A cleared one then only holds too much.
    pub fn note(&self, first: HeadHold) {
        let note = Note { place: self.place.clone(), first };
        let json = serde_json::to_vec(&note).expect("it has only plain fields");
        if let Err(error) = std::fs::write(&self.note_file, json) {
            let file = self.note_file.display();
            tracing::warn!("cannot write {file}, so a hold outlasts its directory: {error}");
        }
    }
}
