//! All that an entry does, for a server and for a restore alike.

use crate::{
    durable::held_blocks::{height_after_rewind, in_the_way},
    schema::{
        consensus::{self, Action, Entry},
        position::Position,
    },
};
use forkwood_store::{Command, Store};
use forkwood_trees::Result;
use std::{borrow::Cow, sync::Arc};

/// [`Position::after`], with what needs the chain of `store`: the change to the map or to a hold, and
/// whether a hold bars a guarded rewind. Any other rewind lowers the holds that it overrules. Fails only
/// if the chain cannot be read.
pub async fn effect<'a>(
    position: &Position,
    entry: &'a Entry,
    is_repeat: bool,
    store: &Store,
) -> Result<(Position, Cow<'a, Command>)> {
    let (mut next, mut command) = position.after(entry, is_repeat);
    let heads = &mut next.registry.held_heads;
    match consensus::submission(entry).map(|it| &it.action) {
        Some(Action::Control { entry, .. }) if !is_repeat => {
            Arc::make_mut(&mut next.map).apply(entry, store.chain().oldest.number);
        }
        Some(Action::HoldHead(asked)) => heads.apply(asked, store.chain().finalized.height),
        Some(&Action::Chain(Command::RewindIf { attempt, from, to, version, held: None })) => {
            let held = in_the_way(heads, store, to).await?.first().map(|(_, head)| *head);
            command = Cow::Owned(Command::RewindIf { attempt, from, to, version, held });
        }
        Some(&Action::Chain(Command::Rewind { attempt, from, to })) if !heads.is_empty() => {
            if let Some(height) = height_after_rewind(store, attempt, from, to).await? {
                for (held, _) in in_the_way(heads, store, to).await? {
                    heads.apply(&held.lowered_to(to, height), store.chain().finalized.height);
                }
            }
        }
        _ => {}
    }
    Ok((next, command))
}
