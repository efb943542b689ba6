//! What an archive must have before it says that it is ready.

use crate::state::node::Node;
use forkwood_store::{BlockSet, Stock};
use forkwood_trees::Result;

/// Says what this archive has yet to copy, from the first block that it has ever had. The log tells
/// what each archive has, so another one counts even while it is silent.
pub async fn describe(node: &Node) -> Result<Option<String>> {
    let (position, store) = (node.applier.position(), node.applier.store()?);
    let Some(own) = position.registry.histories_of(node.me.id) else { return Ok(None) };
    let (tip, had) = (store.tip().number, own.stock());
    let others = position.archives.iter().filter(|id| **id != node.me.id);
    let others = others.filter_map(|id| position.registry.histories_of(*id));
    let surviving = others.fold(Stock::default(), |sum, it| sum.with(&it.present(tip)));
    let due = had.blocks.first().map(BlockSet::since).unwrap_or_default();
    let blocks = surviving.blocks.within(&due);
    let due = Stock { orders: surviving.orders.within(&blocks.with_parents()), blocks };
    let lacked = store.canonical_among(due.beyond(&own.present(tip))).await?;
    let what = match lacked.blocks.first() {
        _ if lacked.is_empty() => return Ok(None),
        Some(block) => format!("old blocks, such as block {block},"),
        None => format!("the witnesses of {}", lacked.orders),
    };
    Ok(Some(format!("it has yet to copy {what} from another archive")))
}
