//! One directory of orders, and what every write and read so far has shown of its files.

use super::file::{Order, head_of};
use crate::inventory::BlockSet;
use crate::record::damaged;
use bytes::Bytes;
use forkwood_disk::{Disk, File};
use forkwood_trees::{BlockNumber, Header, Result};
use parking_lot::Mutex;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

pub(super) struct Shelf {
    disk: Disk,
    dir: PathBuf,
    known: Mutex<Known>,
}

#[derive(Clone, Default)]
pub(super) struct Known {
    is_listed: bool,
    pub files: BlockSet,
    /// Those of them whose last read gave wrong bytes.
    pub damaged: BlockSet,
    /// Those whose last read failed.
    pub unreadable: BlockSet,
    /// Those that are whole, but of another chain's block with the same number.
    pub foreign: BlockSet,
    /// Those that only a listing has shown.
    pub unread: BlockSet,
}

impl Known {
    pub fn possible(&self) -> BlockSet {
        self.files.without(&self.damaged).without(&self.foreign)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Found {
    Nothing,
    Sound,
    Damaged,
    Unreadable,
    Foreign,
}

impl Shelf {
    pub fn new(disk: &Disk, dir: PathBuf) -> Self {
        Self { disk: disk.clone(), dir, known: Mutex::default() }
    }

    pub fn known(&self) -> Result<Known> {
        let known = self.known.lock().clone();
        if known.is_listed { Ok(known) } else { self.list() }
    }

    pub fn faulty(&self) -> BlockSet {
        let known = self.known.lock();
        known.damaged.with(&known.unreadable)
    }

    pub fn has_unread(&self, tip: BlockNumber) -> bool {
        self.known.lock().unread.first().is_some_and(|first| first <= tip)
    }

    /// For a file whose number no block will ever have.
    pub fn pass_over(&self, block: BlockNumber) {
        self.known.lock().unread.remove(block);
    }

    pub fn list(&self) -> Result<Known> {
        let names = if self.disk.exists(&self.dir)? { self.disk.list(&self.dir)? } else { vec![] };
        let blocks = names.iter().filter_map(|name| name.parse().ok().map(BlockNumber));
        let listed = BlockSet::from_iter(blocks.map(|block| block..=block));
        // Some may have been written since the listing.
        let unlisted = self.known.lock().files.without(&listed);
        for block in unlisted.numbers() {
            if !self.disk.exists(&self.path(block))? {
                self.note(block, Found::Nothing);
            }
        }
        let mut known = self.known.lock();
        let new = listed.without(&known.files);
        known.files.extend(new.ranges());
        known.unread.extend(new.ranges());
        known.is_listed = true;
        Ok(known.clone())
    }

    pub fn write(&self, block: &Header, steps: &[u8]) -> Result<File> {
        let write = || {
            self.create_dir()?;
            let (file, head) = (self.disk.create(&self.path(block.number))?, head_of(block, steps));
            file.write_at(&head, 0)?;
            file.write_at(steps, head.len() as u64).map(|()| file)
        };
        let file = write().inspect_err(|_| drop(self.remove(block.number)))?;
        self.note(block.number, Found::Sound);
        Ok(file)
    }

    pub fn restore(&self, block: BlockNumber, order: &Order) -> Result<()> {
        self.create_dir()?;
        self.disk.without_reserves().write_atomic(&self.path(block), &order.0)?;
        self.note(block, Found::Sound);
        Ok(())
    }

    pub fn read(&self, block: BlockNumber, header: Option<&Header>) -> Result<Option<Order>> {
        let mapped = self.disk.open(&self.path(block)).and_then(|file| file.map());
        let damage = || damaged(format!("the order of block {block}'s writes"));
        let (found, outcome) = match mapped.map(|it| Order::checked(Bytes::from_owner(it))) {
            Ok(Some(order)) => match header.map(|header| order.is_of(header)) {
                None => return Ok(Some(order)),
                Some(true) => (Found::Sound, Ok(Some(order))),
                Some(false) => (Found::Foreign, Ok(None)),
            },
            Ok(None) => (Found::Damaged, Err(damage())),
            Err(error) if error.kind() == ErrorKind::NotFound => (Found::Nothing, Ok(None)),
            Err(error) => (Found::Unreadable, Err(error.into())),
        };
        self.note(block, found);
        outcome
    }

    pub fn remove(&self, block: BlockNumber) -> Result<()> {
        self.note(block, Found::Nothing);
        Ok(self.disk.remove_all(&self.path(block))?)
    }

    fn note(&self, block: BlockNumber, found: Found) {
        let Known { files, damaged, unreadable, foreign, unread, .. } = &mut *self.known.lock();
        for (set, is_among) in [
            (files, found != Found::Nothing),
            (damaged, found == Found::Damaged),
            (unreadable, found == Found::Unreadable),
            (foreign, found == Found::Foreign),
            (unread, false),
        ] {
            if is_among { set.insert(block) } else { set.remove(block) }
        }
    }

    fn create_dir(&self) -> io::Result<()> {
        if self.disk.exists(&self.dir)? { Ok(()) } else { self.disk.create_dir(&self.dir) }
    }

    fn path(&self, block: BlockNumber) -> PathBuf {
        self.dir.join(block.to_string())
    }
}
