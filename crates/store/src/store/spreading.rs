//! A store whose whole base becomes a spread one.

use super::{Inner, Store};
use crate::options::Options;
use crate::peers::{Link, Peers, with_link};
use crate::spread;
use forkwood_trees::{Result, ServerId};
use std::path::Path;
use std::sync::Arc;

impl Store {
    /// Whether the base in `dir` is whole, and the settings ask for [`Store::give_up_whole_base`].
    pub fn is_to_be_spread(dir: &Path, options: &Options) -> bool {
        spread::is_to_be_spread(dir, options)
    }

    /// Makes the stopped store in `dir` one of a spread base that has no part yet. It fails, and
    /// changes nothing, unless a majority of the copies of every part is on `peers` and up to date.
    pub async fn give_up_whole_base(
        dir: &Path,
        options: &Options,
        me: ServerId,
        peers: Arc<dyn Peers>,
    ) -> Result<()> {
        let (dir, options) = (dir.to_owned(), options.clone());
        with_link(peers, move |link| spread::give_up_whole_base(&dir, &options, me, link)).await
    }

    /// Runs `copy`, a [`crate::copy_state`] from `donor` for the server `me`. On a spread base the
    /// peers meanwhile keep the layers that the new store will need in order to catch up.
    pub async fn while_layers_are_kept<T>(
        options: &Options,
        me: ServerId,
        peers: Arc<dyn Peers>,
        donor: ServerId,
        copy: impl Future<Output = T>,
    ) -> T {
        let Some(spread) = &options.spread else { return copy.await };
        spread::while_layers_are_kept(&Link::new(peers), spread, [me, donor], copy).await
    }

    /// Says whether this server's disk refuses what it must write to follow the chain. After half a
    /// lease of that, the holders of a spread base no longer wait for it.
    pub fn note_disk_is_full(&self, is_full: bool) {
        let (remote, successors) = (&self.inner.remote, &self.inner.successors);
        remote.as_ref().map_or(&successors.full_disk, |remote| &remote.full_disk).note(is_full);
    }

    /// The parts of a spread base of which this server has lately heard no holder.
    pub fn unheard_parts(&self) -> Vec<u16> {
        self.inner.storage.base.unheard_parts()
    }

    /// The parts that a server which began beside whole bases cannot read yet from any holder.
    pub fn awaited_parts(&self) -> Vec<u16> {
        let base = &self.inner.storage.base;
        let remote = self.inner.remote.as_ref().filter(|remote| remote.spread.from_whole_base);
        remote.map_or(Vec::new(), |remote| remote.parts_without_a_holder(base))
    }
}

impl Inner {
    pub(super) fn is_whole_base_spare(&self) -> Option<bool> {
        let taken_over_at = self.successors.folded(&self.storage.options);
        self.remote.is_none().then(|| taken_over_at >= Some(self.storage.base.started()))
    }

    pub(super) fn may_be_ahead_of_holders(&self) -> bool {
        self.successors.may_trail(self.storage.base.started(), &self.storage.options)
    }

    pub(super) fn unassigned_parts(&self) -> Vec<(u16, u16)> {
        let places = self.remote.iter().flat_map(|it| it.unassigned_parts(&self.storage.base));
        places.map(|(copy, part)| (copy, part.number())).collect()
    }
}
