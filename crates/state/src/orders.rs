//! The order of each block's writes, which its witness has and its layer does not.
//!
//! A layer depends only on the state, so it lacks the order of a map's updates and the values that
//! were overwritten. Each block's steps are therefore kept as the log had them, in a file that lives
//! as long as the layer, and on an archive for good. No other answer needs these files, so one that
//! is missing or damaged stops nothing: it is fetched from a peer when it is wanted.

use crate::archive::ARCHIVE;
use crate::names::ORDERS;
use bytes::Bytes;
use forkwood_disk::{Disk, File};
use forkwood_trees::{BlockNumber, Header, Result};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAGIC: [u8; 8] = *b"FKWDORD1";
/// The magic, a hash of the block's header, and the checksum.
const HEAD_BYTES: usize = 24;

/// The bytes of one block's file, which have passed their checksum.
pub struct Order(pub Bytes);

pub struct Orders {
    disk: Disk,
    dir: PathBuf,
}

impl Order {
    /// `None` unless `file` is whole, and is of this very block.
    pub fn checked(block: &Header, file: Bytes) -> Option<Self> {
        (identity_in(&file)? == identity_of(block)).then_some(Self(file))
    }

    pub fn steps(&self) -> Bytes {
        self.0.slice(HEAD_BYTES..)
    }
}

impl Orders {
    pub fn new(disk: &Disk, data_dir: &Path, is_archive: bool) -> Self {
        let volume = if is_archive { &data_dir.join(ARCHIVE) } else { data_dir };
        Self { disk: disk.without_reserves(), dir: volume.join(ORDERS) }
    }

    /// Removes what a crash or a copy of the state has left behind.
    pub fn retain(&self, keep: impl Fn(BlockNumber) -> bool) -> Result<()> {
        self.blocks()?.into_iter().filter(|block| !keep(*block)).try_for_each(|it| self.remove(it))
    }

    /// It is durable once the file, and then its directory, are synced. It blocks.
    pub fn write(&self, block: &Header, steps: &[u8]) -> Result<File> {
        let write = || {
            self.create_dir()?;
            let file = self.disk.create(&self.path(block.number))?;
            file.write_at(&head(identity_of(block), steps), 0)?;
            file.write_at(steps, HEAD_BYTES as u64).map(|()| file)
        };
        Ok(write().inspect_err(|_| drop(self.remove(block.number)))?)
    }

    /// Puts a peer's file in place of any other. It blocks.
    pub fn restore(&self, block: BlockNumber, order: &Order) -> Result<()> {
        self.create_dir()?;
        Ok(self.disk.write_atomic(&self.path(block), &order.0)?)
    }

    pub fn has(&self, block: BlockNumber) -> Result<bool> {
        Ok(self.disk.exists(&self.path(block))?)
    }

    /// The first block that has a file. It blocks.
    pub fn oldest(&self) -> Result<Option<BlockNumber>> {
        Ok(self.blocks()?.into_iter().min())
    }

    /// The block's file, if it is here and sound. It blocks.
    pub fn read(&self, block: &Header) -> Option<Order> {
        Order::checked(block, self.map(block.number).ok()?)
    }

    /// The blocks before `next` whose files fail their checksums. A later one's may be half written.
    /// `throttle` is told the bytes read, and its error ends the search. It blocks.
    pub fn damaged(
        &self,
        next: BlockNumber,
        throttle: &mut dyn FnMut(u64) -> Result<()>,
    ) -> Result<Vec<BlockNumber>> {
        let mut damaged = Vec::new();
        for block in self.blocks()?.into_iter().filter(|block| *block < next) {
            match self.map(block) {
                Ok(file) if identity_in(&file).is_some() => throttle(file.len() as u64)?,
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) if error.kind() != ErrorKind::InvalidData => return Err(error.into()),
                _ => damaged.push(block),
            }
        }
        Ok(damaged)
    }

    pub fn remove(&self, block: BlockNumber) -> Result<()> {
        Ok(self.disk.remove_all(&self.path(block))?)
    }

    fn blocks(&self) -> Result<Vec<BlockNumber>> {
        let names = if self.disk.exists(&self.dir)? { self.disk.list(&self.dir)? } else { vec![] };
        Ok(names.iter().filter_map(|name| name.parse().ok().map(BlockNumber)).collect())
    }

    fn create_dir(&self) -> io::Result<()> {
        if self.disk.exists(&self.dir)? { Ok(()) } else { self.disk.create_dir(&self.dir) }
    }

    fn map(&self, block: BlockNumber) -> io::Result<Bytes> {
        self.disk.open(&self.path(block))?.map().map(Bytes::from_owner)
    }

    fn path(&self, block: BlockNumber) -> PathBuf {
        self.dir.join(block.to_string())
    }
}

fn identity_of(block: &Header) -> u64 {
    let identity = postcard::to_stdvec(&(block.number, block.parent, &block.trees));
    xxh3_64(&identity.expect("a header is plain data"))
}

/// `None` unless the file is whole.
fn identity_in(file: &[u8]) -> Option<u64> {
    let (found, steps) = file.split_at_checked(HEAD_BYTES)?;
    let identity = u64::from_le_bytes(found.as_chunks().0[1]);
    (found == head(identity, steps)).then_some(identity)
}

fn head(identity: u64, steps: &[u8]) -> Vec<u8> {
    [MAGIC, identity.to_le_bytes(), xxh3_64_with_seed(steps, identity).to_le_bytes()].concat()
}
