//! Layers by number, in pages that clones share.

use super::Layer;
use forkwood_trees::BlockNumber;
use rustc_hash::FxHashMap;
use std::sync::Arc;

const PAGE_LAYERS: usize = 128;

type Page = [Option<Arc<Layer>>; PAGE_LAYERS];

/// Each commit changes a clone of this, and a pin may keep thousands of layers. So a clone copies
/// one pointer a page, and a change only the page that it touches, and the sums are kept.
#[derive(Clone, Default)]
pub struct LayerTable {
    /// None is empty.
    pages: FxHashMap<u32, Arc<Page>>,
    len: usize,
    disk_bytes: u64,
    keys: u64,
    /// How often this table or a clone has listed all its layers.
    #[cfg(debug_assertions)]
    pub walks: Arc<std::sync::atomic::AtomicU64>,
}

impl LayerTable {
    #[inline]
    pub fn get(&self, block: &BlockNumber) -> Option<&Arc<Layer>> {
        self.by_serial(block.serial()).filter(|layer| layer.number() == *block)
    }

    #[inline]
    pub(crate) fn by_serial(&self, serial: u32) -> Option<&Arc<Layer>> {
        let (page, slot) = place_of(serial);
        self.pages.get(&page)?[slot].as_ref()
    }

    pub fn contains_key(&self, block: &BlockNumber) -> bool {
        self.get(block).is_some()
    }

    pub fn insert(&mut self, block: BlockNumber, layer: Arc<Layer>) {
        self.remove(&block);
        self.len += 1;
        self.disk_bytes += layer.disk_bytes();
        self.keys += layer.all_keys();
        let (page, slot) = place_of(block.serial());
        let page = self.pages.entry(page).or_insert_with(|| [const { None }; PAGE_LAYERS].into());
        Arc::make_mut(page)[slot] = Some(layer);
    }

    pub fn remove(&mut self, block: &BlockNumber) {
        let (number, slot) = place_of(block.serial());
        let Some(page) = self.pages.get_mut(&number) else { return };
        let Some(layer) = Arc::make_mut(page)[slot].take() else { return };
        self.len -= 1;
        self.disk_bytes -= layer.disk_bytes();
        self.keys -= layer.all_keys();
        if page.iter().all(Option::is_none) {
            self.pages.remove(&number);
        }
    }

    /// In no order.
    pub fn values(&self) -> impl Iterator<Item = &Arc<Layer>> {
        #[cfg(debug_assertions)]
        self.walks.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        self.pages.values().flat_map(|page| page.iter().flatten())
    }

    pub fn is_empty(&self) -> bool {
        self.values().next().is_none()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn disk_bytes(&self) -> u64 {
        self.disk_bytes
    }

    pub fn all_keys(&self) -> u64 {
        self.keys
    }
}

impl FromIterator<(BlockNumber, Arc<Layer>)> for LayerTable {
    fn from_iter<I: IntoIterator<Item = (BlockNumber, Arc<Layer>)>>(layers: I) -> Self {
        let mut table = Self::default();
        layers.into_iter().for_each(|(block, layer)| table.insert(block, layer));
        table
    }
}

#[inline]
fn place_of(serial: u32) -> (u32, usize) {
    (serial / PAGE_LAYERS as u32, serial as usize % PAGE_LAYERS)
}
