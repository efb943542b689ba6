//! Which holds a rewind would break. It reads only headers, so every replica finds the same.

use crate::schema::held_heads::{HeldHead, HeldHeads};
use forkwood_store::Store;
use forkwood_trees::{AttemptId, BlockNumber, Code, Header, Height, Result};

const NAME_BYTES: usize = 32;

/// The holds, each with its head, that cover a block which a rewind to `to` would drop.
pub async fn in_the_way(
    heads: &HeldHeads,
    store: &Store,
    to: BlockNumber,
) -> Result<Vec<(HeldHead, BlockNumber)>> {
    let (heads, store) = (heads.clone(), store.clone());
    let find = move || {
        let mut found = Vec::new();
        let Some(kept) = header_if_any(&store, to)? else { return Ok(found) };
        for (held, head) in heads.live(store.chain().finalized.height) {
            if covers_any_above(&store, head, kept.height)? {
                found.push((held.clone(), head));
            }
        }
        Ok(found)
    };
    off_the_runtime(find).await
}

/// Whether `head` or an ancestor has the content of a canonical block above `kept`. Numbers do not
/// count, since a client may hold a dropped copy of a block that has been committed again.
fn covers_any_above(store: &Store, head: BlockNumber, kept: Height) -> Result<bool> {
    if header_if_any(store, head)?.is_none() {
        // It was lost, so any block from before it may be an ancestor.
        return Ok(store.canonical_at(Height(kept.0 + 1))?.is_some_and(|it| it.number < head));
    }
    let mut next = head;
    while let Some(held) = header_if_any(store, next)?.filter(|it| it.height > kept) {
        let is_twin = |it: &Header| it.trees == held.trees && name(it) == name(&held);
        if store.canonical_at(held.height)?.as_deref().is_some_and(is_twin) {
            return Ok(true);
        }
        next = held.parent;
    }
    Ok(false)
}

/// The start of the metadata, by which a block is found. The rest may say who committed this copy.
fn name(header: &Header) -> &[u8] {
    header.metadata.get(..NAME_BYTES).unwrap_or(&header.metadata)
}

/// The height that this rewind leads to as the store's next command, unless it is refused.
pub async fn height_after_rewind(
    store: &Store,
    attempt: AttemptId,
    from: BlockNumber,
    to: BlockNumber,
) -> Result<Option<Height>> {
    if store.chain().tip.number != from || store.verdict(attempt).await?.is_some() {
        return Ok(None);
    }
    let store = store.clone();
    off_the_runtime(move || {
        let Some(kept) = header_if_any(&store, to)? else { return Ok(None) };
        let is_canonical = store.canonical_at(kept.height)?.is_some_and(|it| it.number == to);
        Ok((is_canonical && kept.height >= store.chain().finalized.height).then_some(kept.height))
    })
    .await
}

async fn off_the_runtime<T: Send + 'static>(
    read: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let read = tokio::task::spawn_blocking(read).await;
    read.map_err(|error| Code::Unavailable.because(error.to_string()))?
}

/// It may block.
pub fn header_if_any(store: &Store, block: BlockNumber) -> Result<Option<Header>> {
    match store.header(block) {
        Err(error) if matches!(error.code, Code::BlockNotFound | Code::BlockPruned) => Ok(None),
        header => Ok(Some(Header::clone(&*header?))),
    }
}
