//! The order of each block's writes, which its witness has and its layer does not.
//!
//! A layer depends only on the state, so it lacks the order of a map's updates and the values that
//! were overwritten. Each block's steps are therefore kept as the log had them, in a file that lives
//! as long as the layer, and on an archive for good. No other answer needs these files, so one that
//! is missing or damaged stops nothing: it is fetched from a peer.

mod file;
mod shelf;

pub use file::Order;

use crate::archive::{ARCHIVE, header_if_had};
use crate::chain::Chain;
use crate::inventory::{BlockSet, Inventory, Stock};
use crate::names::ORDERS;
use forkwood_disk::{Disk, File};
use forkwood_trees::{BlockNumber, Code, Error, Header, Result};
use parking_lot::{Mutex, RwLock};
use shelf::{Known, Shelf};
use std::collections::BTreeMap;
use std::path::Path;

/// A store's orders. Every call blocks.
pub struct Orders {
    /// Beside the layers. An archive has there only what has yet to get into its history.
    recent: Shelf,
    history: Option<Shelf>,
    /// The parent of each block that began a run of files in the last inventory.
    parents: Mutex<BTreeMap<BlockNumber, BlockNumber>>,
}

impl Orders {
    pub fn new(disk: &Disk, data_dir: &Path, is_archive: bool) -> Self {
        let history = || Shelf::new(&disk.without_reserves(), data_dir.join(ARCHIVE).join(ORDERS));
        Self {
            recent: Shelf::new(disk, data_dir.join(ORDERS)),
            history: is_archive.then(history),
            parents: Mutex::default(),
        }
    }

    /// In the order in which files move, so that no search misses one on its way.
    fn shelves(&self) -> impl Iterator<Item = &Shelf> {
        [&self.recent].into_iter().chain(&self.history)
    }

    fn lasting(&self) -> &Shelf {
        self.history.as_ref().unwrap_or(&self.recent)
    }

    /// Removes what a crash or a copy of the state has left behind. An archive keeps all.
    pub fn retain(&self, keep: impl Fn(BlockNumber) -> bool) -> Result<()> {
        if self.history.is_some() {
            return Ok(());
        }
        let files = self.recent.known()?.files;
        files.numbers().filter(|block| !keep(*block)).try_for_each(|block| self.remove(block))
    }

    /// It is durable once the file, and then its directory, are synced.
    pub fn write(&self, block: &Header, steps: &[u8]) -> Result<File> {
        match self.lasting().write(block, steps) {
            Err(_) if self.history.is_some() => self.recent.write(block, steps),
            written => written,
        }
    }

    /// Puts a peer's file in place of any other.
    pub fn restore(&self, block: BlockNumber, order: &Order) -> Result<()> {
        self.lasting().restore(block, order)
    }

    /// `None` only if the block has no file of this chain. One that is damaged is `Corrupt`.
    pub fn read(&self, block: &Header) -> Result<Option<Order>> {
        self.find(|shelf| shelf.read(block.number, Some(block)))
    }

    /// [`Orders::read`] without the check that the file is of this chain's block.
    pub fn read_unmatched(&self, block: BlockNumber) -> Result<Option<Order>> {
        self.find(|shelf| shelf.read(block, None))
    }

    fn find(&self, read: impl Fn(&Shelf) -> Result<Option<Order>>) -> Result<Option<Order>> {
        let mut outcome = Ok(None);
        for found in self.shelves().map(read) {
            match found {
                Ok(Some(_)) => return found,
                Ok(None) => {}
                Err(_) => outcome = found,
            }
        }
        outcome
    }

    pub fn remove(&self, block: BlockNumber) -> Result<()> {
        self.shelves().try_for_each(|shelf| shelf.remove(block))
    }

    /// Moves to an archive's history the orders that are beside its layers.
    pub fn settle(&self, chain: &RwLock<Chain>) -> Result<()> {
        let Some(history) = &self.history else { return Ok(()) };
        let settle = |block| {
            let Some(header) = header_if_had(chain, block)? else { return Ok(()) };
            if !matches!(history.read(block, Some(&header)), Ok(Some(_)))
                && let Some(order) = self.recent.read(block, Some(&header))?
            {
                history.restore(block, &order)?;
            }
            self.recent.remove(block)
        };
        // A peer's copy takes the place of one that is damaged.
        let unless_damaged = |block| match settle(block) {
            Err(Error { code: Code::Corrupt, .. }) => Ok(()),
            settled => settled,
        };
        self.recent.known()?.files.numbers().try_for_each(unless_damaged)
    }

    /// Lists and reads every file again, so that the inventory has what has happened to them.
    /// Returns the blocks of those that are damaged. `throttle` is told the bytes read, and its
    /// error ends the pass.
    pub fn scrub(
        &self,
        chain: &RwLock<Chain>,
        throttle: &mut dyn FnMut(u64) -> Result<()>,
    ) -> Result<BlockSet> {
        self.read_files(chain, |shelf| Ok(shelf.list()?.files), throttle)
    }

    /// [`Orders::scrub`] for the files that this process has neither read nor written.
    pub fn scrub_unread(
        &self,
        chain: &RwLock<Chain>,
        throttle: &mut dyn FnMut(u64) -> Result<()>,
    ) -> Result<BlockSet> {
        self.read_files(chain, |shelf| Ok(shelf.known()?.unread), throttle)
    }

    /// Whether there is such a file of a block up to `tip`. It does not block.
    pub fn has_unread(&self, tip: BlockNumber) -> bool {
        self.shelves().any(|shelf| shelf.has_unread(tip))
    }

    fn read_files(
        &self,
        chain: &RwLock<Chain>,
        files_of: fn(&Shelf) -> Result<BlockSet>,
        throttle: &mut dyn FnMut(u64) -> Result<()>,
    ) -> Result<BlockSet> {
        let (mut damaged, mut outcome) = (BlockSet::default(), Ok(()));
        let tip = chain.read().tip().number;
        for shelf in self.shelves() {
            for block in files_of(shelf)?.numbers() {
                // The file of a block that is yet to come may be half written.
                let Some(header) = header_if_had(chain, block)? else {
                    if block <= tip {
                        shelf.pass_over(block);
                    }
                    continue;
                };
                match shelf.read(block, Some(&header)) {
                    Ok(order) => throttle(order.map_or(0, |it| it.0.len() as u64))?,
                    Err(error) if error.code == Code::Corrupt => damaged.insert(block),
                    Err(error) => outcome = Err(error),
                }
            }
        }
        outcome.map(|()| damaged)
    }

    /// The blocks whose files were damaged or unreadable when they were last read.
    pub fn faulty(&self) -> BlockSet {
        self.shelves().fold(BlockSet::default(), |all, shelf| all.with(&shelf.faulty()))
    }

    /// Notices the files that another program has deleted or added.
    pub fn list_again(&self) -> Result<()> {
        self.shelves().try_for_each(|shelf| shelf.list().map(drop))
    }

    /// The inventory of the orders alone. Only the first call lists the files.
    pub fn inventory(&self, chain: &RwLock<Chain>) -> Result<Inventory> {
        let tip = chain.read().tip().number;
        let known = self.shelves().map(Shelf::known).collect::<Result<Vec<_>>>()?;
        let in_any = |of: fn(&Known) -> BlockSet| {
            known.iter().fold(BlockSet::default(), |all, it| all.with(&of(it)))
        };
        let lasting = known.last().expect("every store has a shelf");
        let sound = lasting.possible().without(&lasting.unreadable);
        let possible = in_any(Known::possible);
        let damaged = in_any(|it| it.damaged.clone()).without(&possible);

        let (before, mut parents) = (self.parents.lock().clone(), BTreeMap::new());
        // No number between a block's and its parent's is canonical, so a rewind leaves no hole.
        let mut joined = |files: BlockSet| -> Result<Stock> {
            let files = files.without(&BlockSet::after(tip));
            let mut orders = files.clone();
            for first in files.ranges().map(|run| *run.start()) {
                let parent = match parents.get(&first).or(before.get(&first)) {
                    Some(parent) => Some(*parent),
                    None => header_if_had(chain, first)?.map(|header| header.parent),
                };
                parents.extend(parent.map(|parent| (first, parent)));
                orders.extend(parent.map(|parent| BlockNumber(parent.0 + 1)..=first));
            }
            Ok(Stock { orders, ..Stock::default() })
        };
        let (sound, possible) = (joined(sound)?, joined(possible)?);
        *self.parents.lock() = parents;
        Ok(Inventory { tip, sound, possible, damaged_orders: damaged, ..Inventory::default() })
    }
}
