//! The directory that is restored, and what it is to have.

use super::donors::Donors;
use anyhow::Result;
use forkwood_access::{progress, setup};
use forkwood_control::FirstHolders;
use forkwood_server::{Role, ServerConfig};
use forkwood_store::{EXTENTS, HistoryPlace, Holder, Options};
use forkwood_trees::ServerId;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

pub struct Target {
    pub dir: PathBuf,
    pub options: Options,
    config: Option<ServerConfig>,
    pub first: FirstHolders,
}

impl Target {
    pub fn whole(dir: PathBuf) -> Self {
        let options = Options { archive: true, ..Options::default() };
        Self { dir, options, config: None, first: FirstHolders::default() }
    }

    pub fn of_config(path: &Path) -> Result<Self> {
        let config = ServerConfig::load(path)?;
        let first = setup::first_holders(path, &config)?;
        let top_only = !first.holders.is_empty() && !config.archive;
        let options = Options { top_only, ..config.store_options() };
        Ok(Self { dir: config.data_dir.clone(), options, config: Some(config), first })
    }

    pub fn has_chain(&self) -> bool {
        let member = self.config.as_ref().and_then(|config| config.member().ok());
        member.is_none_or(|member| member.role != Role::Holder)
    }

    /// Whether its cluster has any.
    pub fn has_holders(&self) -> bool {
        !self.first.holders.is_empty()
    }

    /// Its cluster and its id, if it is to be a holder.
    pub fn holder(&self) -> Option<(&str, ServerId)> {
        let config = self.config.as_ref().filter(|config| config.holder.is_some())?;
        Some((&config.cluster, config.id))
    }

    /// Where its history goes, if it is to be an archive.
    pub fn history_place(&self) -> Result<Option<HistoryPlace>> {
        let config = self.config.as_ref().filter(|config| config.archive);
        Ok(config.map(|it| HistoryPlace::of(&self.dir, &it.cluster, it.id)).transpose()?)
    }

    /// The extents that are in the directory, if some server has run on them.
    pub fn old_holder(&self) -> Result<Option<Holder>> {
        let dir = self.dir.join(EXTENTS);
        setup::check_may_serve(&self.dir)?;
        let holder = Holder::exists(&dir).then(|| Holder::open(&dir, self.holder_options()));
        Ok(holder.transpose()?.filter(|holder| !holder.stamp().is_empty()))
    }

    /// Restores what the first map deals to this holder, and returns how many extents that is.
    pub async fn restore_share(&self, donors: &Donors) -> Result<usize> {
        let from = donors.furthest();
        let extent_level =
            if donors.is_on_holders { donors.level } else { self.first.extent_level };
        let (first, oldest) =
            (FirstHolders { extent_level, ..self.first.clone() }, from.chain().oldest);
        let sizes = Vec::from_iter(oldest.trees.iter().map(|tree| tree.size));
        let map = first.map(from.genesis(), oldest.number, &sizes)?;
        let share: BTreeSet<_> =
            self.holder().into_iter().flat_map(|(_, id)| map.extents_of(id)).collect();
        let (dir, options) = (self.dir.join(EXTENTS), self.holder_options());
        let bar = progress::bar("Restoring extents", share.len() as u64);
        let count = || bar.inc(1);
        // A source that has gone past the restored window has leaves of no block in it.
        let mut stores = donors.stores.clone();
        stores.retain(|store| store.stats().folded <= oldest.number);
        let restored = Holder::restore(&dir, (extent_level, &share), &stores, &options, &count);
        restored.await.map(|_| share.len()).map_err(|error| donors.explain(error))
    }

    fn holder_options(&self) -> Options {
        self.config.as_ref().map(ServerConfig::store_options).unwrap_or_default()
    }
}
