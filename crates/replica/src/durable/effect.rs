//! All that an entry does, for a server and for a restore alike.

use crate::schema::{
    consensus::{self, Action, Entry},
    position::Position,
};
use forkwood_store::{Command, Store};
use std::{borrow::Cow, sync::Arc};

/// [`Position::after`], with the change to the map, which needs the window of `store`.
pub fn effect<'a>(
    position: &Position,
    entry: &'a Entry,
    is_repeat: bool,
    store: &Store,
) -> (Position, Cow<'a, Command>) {
    let (mut next, command) = position.after(entry, is_repeat);
    if let Some(Action::Control { entry, .. }) = consensus::submission(entry).map(|it| &it.action)
        && !is_repeat
    {
        Arc::make_mut(&mut next.map).apply(entry, store.chain().oldest.number);
    }
    (next, command)
}
