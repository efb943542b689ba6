//! Where a node keeps the id of its [hold](super::hold) while it is stopped.
//!
//! The id is in the data directory. Aztec clears a state by deleting that after the socket has
//! stopped, so a note beside the directory lets the next run release the hold.
//!
//! An id is good only where it was drawn. A directory that has moved looks like a clone, whose
//! original still needs the hold, so it draws another and leaves that one alone.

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
    /// The name in a note of 0.5.0, which followed no links. A relative path tells no clone apart.
    former_name: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct SavedId {
    drawn: u128,
    /// The node's host and path. A clone of a disk has every file and inode, and only these differ.
    name: String,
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
        let host = name.split_once(':').map(|(host, _)| host).filter(|_| dir.is_absolute());
        Ok(Self {
            disk,
            id_file: dir.join(ID_FILE),
            inode: dir.metadata()?.ino().into(),
            note_file: parent.join(format!(".{own_name}.{ID_FILE}")),
            place: (name.into(), parent.metadata()?.ino()),
            former_name: host.map(|host| format!("{host}:{}", dir.display())),
        })
    }

    pub fn read_or_draw(&self) -> anyhow::Result<u128> {
        let own = self.read().with_context(|| self.id_file.display().to_string())?;
        Ok(own.map_or_else(|| self.draw(), Ok)?)
    }

    /// The saved id, if it was drawn here.
    fn read(&self) -> anyhow::Result<Option<u128>> {
        let json = match self.disk.read(&self.id_file) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            read => read?,
        };
        // Up to 0.5.0 only the note had the name.
        if let Ok(drawn) = serde_json::from_slice::<u128>(&json) {
            let is_own = self.noted().is_some_and(|noted| noted.id == drawn ^ self.inode);
            return Ok(is_own.then(|| self.save(drawn)).transpose()?);
        }
        let SavedId { drawn, name } = serde_json::from_slice(&json)?;
        if name != self.place.0 {
            tracing::warn!(
                "this directory was {name}, whose hold stays; this node takes a new one"
            );
            return Ok(None);
        }
        Ok(Some(drawn ^ self.inode))
    }

    pub fn draw(&self) -> Result<u128> {
        self.save(rand::random())
    }

    fn save(&self, drawn: u128) -> Result<u128> {
        let saved = SavedId { drawn, name: self.place.0.clone() };
        let json = serde_json::to_vec(&saved).expect("it has only plain fields");
        tokio::task::block_in_place(|| self.disk.write_atomic(&self.id_file, &json))?;
        Ok(drawn ^ self.inode)
    }

    pub fn is_deleted(&self) -> bool {
        matches!(self.id_file.try_exists(), Ok(false))
    }

    /// The first request since the last leap of a run that held a block from this place.
    pub fn noted(&self) -> Option<HeadHold> {
        let note: Note = serde_json::from_slice(&std::fs::read(&self.note_file).ok()?).ok()?;
        let (name, inode) = note.place;
        let is_own = name == self.place.0 || Some(name) == self.former_name;
        (is_own && inode == self.place.1).then_some(note.first)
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

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_trees::BlockNumber;

    fn on(host: &str, parent: &Path) -> HoldFiles {
        let dir = parent.join("node");
        std::fs::create_dir_all(&dir).unwrap();
        HoldFiles::of(Disk::default(), &dir, &format!("{host}:/data/node")).unwrap()
    }

    fn note(files: &HoldFiles, id: u128) {
        files.note(HeadHold { id, seq: 1, head: Some(BlockNumber(1)) });
    }

    #[test]
    fn the_same_files_on_another_host_neither_take_nor_release_the_hold() {
        let disk = tempfile::tempdir().unwrap();
        let [original, clone] = ["a", "b"].map(|host| on(host, disk.path()));
        let id = original.read_or_draw().unwrap();
        note(&original, id);
        assert_eq!(original.read_or_draw().unwrap(), id);
        let its_own = clone.read_or_draw().unwrap();
        assert_ne!(its_own, id);
        assert_eq!((clone.read_or_draw().unwrap(), clone.noted()), (its_own, None));
    }

    #[test]
    fn an_id_of_an_earlier_release_is_kept_behind_a_link() {
        let disk = tempfile::tempdir().unwrap();
        let (upgraded, dir) = (on("a", disk.path()), disk.path().join("node"));
        let earlier =
            HoldFiles::of(Disk::default(), &dir, &format!("a:{}", dir.display())).unwrap();
        std::fs::write(&earlier.id_file, "7").unwrap();
        note(&earlier, 7 ^ earlier.inode);
        assert_eq!(upgraded.read_or_draw().unwrap(), 7 ^ earlier.inode);
    }

    #[test]
    fn an_id_of_an_earlier_release_is_kept_only_where_its_note_was_written() {
        for (host, is_kept) in [("a", true), ("b", false)] {
            let disk = tempfile::tempdir().unwrap();
            let earlier = on("a", disk.path());
            let id = u128::MAX ^ earlier.inode;
            std::fs::write(&earlier.id_file, u128::MAX.to_string()).unwrap();
            note(&earlier, id);
            let upgraded = on(host, disk.path());
            let first = upgraded.read_or_draw().unwrap();
            assert_eq!(first == id, is_kept);
            std::fs::remove_file(&earlier.note_file).unwrap();
            assert_eq!(upgraded.read_or_draw().unwrap(), first);
        }
    }
}
