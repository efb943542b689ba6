//! Reading a strided base, which releases up to 0.3.0 spread, until holders have taken it over.
//!
//! The log may have a block that no store has a layer of. Working that out needs the old parts, and
//! every entry that moves them comes after it.

use super::Store;
use crate::base::{Cut, parts::PartSet};
use crate::peers::Request;
use crate::piece::Holdings;
use forkwood_trees::ServerId;
use futures::future::join_all;
use itertools::Itertools;

impl Store {
    /// Asks `servers` what their bases have, and reads from them, in that order, until the next
    /// call of this or [`Store::set_routes`]. It does nothing in a store that has every leaf.
    pub async fn read_from_bases_of(&self, servers: &[ServerId]) {
        let inner = &self.inner;
        let Some(link) = inner.link.get().filter(|_| !inner.storage.base.searches_alone()) else {
            return;
        };
        let ask = |&id: &ServerId| link.ask::<Holdings>(id, &Request::Holdings);
        let replies = join_all(Vec::from_iter(servers.iter().map(ask))).await;
        let bases = servers.iter().zip(replies).filter_map(|(&id, reply)| {
            let (cut, parts) = reply.ok()?.into_parts()?;
            Some((cut.parts(), (id, parts, false)))
        });
        // A cluster that was being spread may have whole bases, and only some of the parts.
        let best = bases.into_group_map().into_iter().max_by_key(|(count, bases)| {
            let parts = PartSet::from_iter(bases.iter().flat_map(|(_, parts, _)| parts.iter()));
            (parts.len() == usize::from(*count), *count)
        });
        if let Some((count, bases)) = best {
            inner.reader.route(Cut::dealt(count), bases.into_iter());
        }
    }
}
