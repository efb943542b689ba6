//! The store's calls for the data of older releases. The work is in `forkwood_state::migration`.

use crate::Store;
use forkwood_disk::Disk;
use forkwood_state::base::{Cut, PartId, parts::PartSet};
use forkwood_state::directory::DirectoryLock;
use forkwood_state::migration::format_1::{self, Progress};
use forkwood_state::migration::untied::check_share_fits;
use forkwood_transfer::donors::Holdings;
use forkwood_transfer::peers::Request;
use forkwood_trees::{Result, ServerId};
use futures::future::join_all;
use itertools::Itertools;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Weak;

impl Store {
    /// Whether the store in `dir` has an older format, or its upgrade was interrupted.
    pub fn needs_upgrade(dir: &Path) -> bool {
        format_1::needs_upgrade(dir)
    }

    /// Refuses a share of a strided base, from before volumes had ties, whose volume has other parts
    /// than `holds`.
    pub fn check_share_is_own(dir: &Path, holds: &BTreeSet<PartId>) -> Result<()> {
        check_share_fits(dir, holds)
    }

    /// Refuses a store of format 1 that lacks one of the parts `holds`, or without them, any part.
    /// Once it is upgraded, only a server's settings could show the loss.
    pub fn check_old_share(dir: &Path, holds: Option<&BTreeSet<PartId>>) -> Result<()> {
        format_1::check_share(dir, holds)
    }

    /// Brings the stopped store in `dir` to the present format, and returns whether it had an older
    /// one. [`Store::open`] does this too, but can only log its progress.
    ///
    /// It needs room for a second copy of the base and the layers. After a crash, call it again. If
    /// the old files do not match their roots, the error is `Corrupt` and they stay as they are.
    pub fn upgrade(dir: &Path, disk: &Disk, progress: Progress) -> Result<bool> {
        let (lock, _) = DirectoryLock::of_store(dir, disk, &Weak::new())?;
        format_1::upgrade(&lock.disk, dir, progress)
    }

    /// If it has only some parts of a strided base: how many there are in all, and its own.
    pub fn share(&self) -> Option<(u16, Vec<u16>)> {
        let base = &self.inner.forest.base;
        let own = || base.held_parts().iter().map(|id| id.0 as u16).collect();
        base.is_a_share().then(|| (base.cut().parts(), own()))
    }

    /// Asks `servers` what their bases have, and reads from them, in that order, until the next
    /// call of this or [`Store::set_routes`]. It does nothing in a store that has every leaf.
    ///
    /// Releases up to 0.3.0 spread a strided base. The log may have a block that no store has a
    /// layer of. Working that out needs the old parts, and every entry that moves them comes later.
    pub async fn read_from_bases_of(&self, servers: &[ServerId]) {
        let inner = &self.inner;
        let Some(link) = inner.link.get().filter(|_| !inner.forest.base.searches_alone()) else {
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
