//! Which holds a rewind would break. It reads only headers, so every replica finds the same.

use crate::schema::held_heads::{HeldHead, HeldHeads};
use forkwood_store::Store;
use forkwood_trees::{BlockNumber, Code, Header, Height, Result};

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
    let found = tokio::task::spawn_blocking(find).await;
    found.map_err(|error| Code::Unavailable.because(error.to_string()))?
}

/// Whether `head` or an ancestor has the content of a canonical block above `kept`. Numbers do not
/// count, since a client may hold a dropped copy of a block that has been committed again.
fn covers_any_above(store: &Store, head: BlockNumber, kept: Height) -> Result<bool> {
    let mut next = head;
    while let Some(held) = header_if_any(store, next)?.filter(|it| it.height > kept) {
        let is_twin = |it: &Header| (&it.trees, &it.metadata) == (&held.trees, &held.metadata);
        if store.canonical_at(held.height)?.as_deref().is_some_and(is_twin) {
            return Ok(true);
        }
        next = held.parent;
    }
    Ok(false)
}

/// It may block.
pub fn header_if_any(store: &Store, block: BlockNumber) -> Result<Option<Header>> {
    match store.header(block) {
        Err(error) if matches!(error.code, Code::BlockNotFound | Code::BlockPruned) => Ok(None),
        header => Ok(Some(Header::clone(&*header?))),
    }
}
