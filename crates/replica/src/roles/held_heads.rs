//! Gets a client's [hold](crate::schema::held_heads) into the log, and says who holds what.

use crate::{
    durable::held_blocks::{header_if_any, in_the_way},
    raft::Host,
    roles::submit::submit_by,
    schema::{consensus::Action, held_heads::HeldHead},
    state::node::blocking,
};
use forkwood_proto::proto;
use forkwood_store::Store;
use forkwood_trees::{BlockNumber, ChainMarks, Code, Error, HeadHold, Result};
use itertools::Itertools;

const MOST_NAME_CHARS: usize = 128;
/// A refusal must fit in a call's trailer.
const MOST_NAMED: usize = 4;

/// `current` has all that was acknowledged before the call. A request that changes nothing is not
/// logged.
pub async fn hold(
    node: &Host,
    current: Store,
    (identity, name): (&str, &str),
    hold: HeadHold,
    by: Option<&str>,
) -> Result<ChainMarks> {
    let mut finalized = current.chain().finalized.height;
    let head = hold.head.unwrap_or(BlockNumber(0));
    if head >= current.chain().next_number {
        return Err(Code::BlockNotFound.because(format!("there is no block {head} to hold")));
    }
    // A block that was lost has no header. Those of its ancestors that count are no higher than this.
    let tip = current.chain().tip.height;
    let header = blocking(move || header_if_any(&current, head)).await??;
    let asked = HeldHead {
        identity: identity.into(),
        name: name.chars().filter(|it| !it.is_control()).take(MOST_NAME_CHARS).collect(),
        hold,
        height: header.map_or(tip, |header| header.height),
    };
    loop {
        let position = node.applier.position();
        // The second time round, this tells whether other holds have taken the last room.
        if !position.registry.held_heads.is_news(&asked, finalized)? {
            let chain = node.applier.store_with(position.applied())?.chain();
            return Ok(ChainMarks {
                version: chain.version,
                oldest: chain.oldest.height,
                next_block: chain.next_number,
                seq: position.registry.held_heads.logged(&asked).map_or(0, |logged| logged.seq),
            });
        }
        submit_by(node, Action::HoldHead(asked.clone()), by).await.map_err(repeatable)?;
        finalized = node.applier.store()?.chain().finalized.height;
    }
}

/// Another server may be able to log the request, and a second copy does no harm.
fn repeatable(error: Error) -> Error {
    match error.code {
        Code::Storage => Code::Unavailable.because(error.message),
        _ => error,
    }
}

/// Adds to the refusal of a guarded rewind who is in its way now, and what an operator can do.
pub async fn explain(node: &Host, refusal: Error, from: BlockNumber, to: BlockNumber) -> Error {
    let Ok(store) = node.applier.store() else { return refusal };
    let found = in_the_way(&node.applier.position().registry.held_heads, &store, to).await;
    let Some(found) = found.ok().filter(|found| !found.is_empty()) else { return refusal };
    let named = found.iter().take(MOST_NAMED).map(|(held, _)| match held.name.as_str() {
        "" => format!("a client of {}", held.identity),
        name => format!("\"{name}\" of {}", held.identity),
    });
    let others = (found.len() > MOST_NAMED).then(|| "others that `forkwood status` lists".into());
    let holders = named.chain(others).join(", ");
    tracing::info!(holders, to = to.0, "a hold refuses a rewind");
    refusal.code.because(format!(
        "{}. It waits for {holders}. If each of those is stuck or gone for good, run `forkwood \
         rewind --from {from} --to {to}`",
        refusal.message
    ))
}

/// The holds that have not ended, as far as this server knows.
pub fn list(node: &Host) -> Vec<proto::HeldHead> {
    let Ok(store) = node.applier.store() else { return Vec::new() };
    let shown = |(held, head): (&HeldHead, BlockNumber)| proto::HeldHead {
        identity: held.identity.clone(),
        name: held.name.clone(),
        id: format!("{:032x}", held.hold.id),
        head: head.0,
        height: held.height.0,
    };
    let position = node.applier.position();
    position.registry.held_heads.live(store.chain().finalized.height).map(shown).collect()
}
