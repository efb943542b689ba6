//! A published block's writes, cut as its builder cut them. Validators mostly send the very same,
//! so a server that knows them in advance spares hundreds of uploads.

use super::Content;
use super::transfer::Transfer;
use crate::Options;
use crate::sched;
use crate::view::take_field;
use bytes::{Buf, BufMut, Bytes};
use forkwood_trees::{Code, Field, Item, Result, TreeId, Write};
use std::sync::{Arc, Weak};

/// A write with fewer items is as quickly sent as named by its digest.
const MIN_ITEMS: usize = 8;

/// The writes that a fork has taken and not reverted, for as long as someone else keeps them.
#[derive(Default)]
pub(crate) struct WriteLog(Vec<Weak<Write>>);

impl WriteLog {
    pub fn push(&mut self, write: &Arc<Write>) {
        if write.item_count() >= MIN_ITEMS {
            self.0.push(Arc::downgrade(write));
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn truncate(&mut self, len: usize) {
        self.0.truncate(len);
    }

    pub fn writes(&self) -> Vec<Arc<Write>> {
        self.0.iter().filter_map(Weak::upgrade).collect()
    }
}

/// Sends the writes of a block that was published here to [`Options::published_writes`].
pub(super) fn share(options: &Options, writes: Vec<Arc<Write>>) {
    if let Some(receiver) = &options.published_writes {
        let _clients_can_upload_them = receiver.try_send(writes);
    }
}

/// Fetches the writes of another server's publication, and hands them on as [`share`] does.
pub(super) fn fetch(options: &Options, transfer: Arc<Transfer>) {
    let Some(receiver) = options.published_writes.clone() else { return };
    transfer.runtime().clone().spawn(async move {
        let bytes = transfer.fetch(Content::Writes).await?;
        let writes = sched::off_thread(move || decode(&bytes)).await?;
        let _clients_can_upload_them = receiver.try_send(writes);
        Result::<()>::Ok(())
    });
}

/// Each write is a count of lists. A list is its tree, its length, whether it has values, and its
/// items.
pub(super) fn encode(writes: &[Arc<Write>]) -> Bytes {
    let items: usize = writes.iter().map(|write| write.item_count()).sum();
    let mut bytes = Vec::with_capacity(items * size_of::<Item>());
    for write in writes {
        bytes.put_u32_le(write.trees.len() as u32);
        for (tree, items) in &write.trees {
            let has_values = items.iter().any(|item| !item.value.is_zero());
            bytes.put_u8(tree.0);
            bytes.put_u32_le(items.len() as u32);
            bytes.put_u8(has_values.into());
            for item in items {
                bytes.put_slice(item.key.as_bytes());
                if has_values {
                    bytes.put_slice(item.value.as_bytes());
                }
            }
        }
    }
    bytes.into()
}

fn decode(mut bytes: &[u8]) -> Result<Vec<Arc<Write>>> {
    let cut_short = |_| Code::Corrupt.because("a block's published writes are cut short");
    let mut writes = Vec::new();
    while !bytes.is_empty() {
        let mut write = Write::default();
        for _ in 0..bytes.try_get_u32_le().map_err(cut_short)? {
            let tree = TreeId(bytes.try_get_u8().map_err(cut_short)?);
            let length = bytes.try_get_u32_le().map_err(cut_short)? as usize;
            let has_values = bytes.try_get_u8().map_err(cut_short)? != 0;
            let mut items = Vec::with_capacity(length.min(bytes.len()));
            for _ in 0..length {
                let key = take_field(&mut bytes)?;
                let value = if has_values { take_field(&mut bytes)? } else { Field::ZERO };
                items.push(Item { key, value });
            }
            write.trees.push((tree, items));
        }
        writes.push(Arc::new(write));
    }
    Ok(writes)
}
