//! What an operator does with the holders, and sees of them.

use super::Testbed;
use crate::probe::eventually;
use anyhow::{Context, Result};
use forkwood_client::{
    AdminCommand, ServerStatus,
    proto::{ClusterOverview, ExtentCounts, Losses, Settings},
};
use forkwood_server::HolderSettings;
use forkwood_trees::{Code, ServerId};
use futures::future::try_join_all;
use std::collections::BTreeMap;

/// The leader believes a heartbeat for this long, even if its server has lost its disk since.
const BELIEVED_S: f64 = 5.0;
const FEWEST_ZONES: u8 = 3;

impl Testbed {
    /// `None` unless the server is a holder.
    pub fn zone_of(&self, id: ServerId) -> Option<String> {
        Some(self.cluster.config(id).ok()?.holder?.zone)
    }

    /// The members that keep extents, with or without another role, and are not leaving.
    pub fn staying_holders(&self) -> Vec<ServerId> {
        let members = self.members();
        let stays = |id: &_| self.zone_of(*id).is_some() && !members.retiring.contains(id);
        members.all().into_iter().filter(stays).collect()
    }

    pub fn has_holders(&self) -> bool {
        !self.staying_holders().is_empty()
    }

    /// `admin set`, confirmed.
    pub async fn set(&self, key: &str, value: u64) -> Result<()> {
        let set = || {
            let settings = Settings { values: [(key.into(), value.to_string())].into() };
            let losses = Losses { copies: true, history: false };
            self.probe.client().administer_accepting(AdminCommand::Set(settings), losses)
        };
        eventually(set).await.with_context(|| format!("setting {key} to {value}"))
    }

    pub async fn copies(&self) -> Result<usize> {
        let overview = eventually(|| self.probe.client().leaders_overview()).await?;
        Ok(overview.settings["copies"].parse()?)
    }

    /// Starts a machine of the reserve, in the zone that has fewest. Does not wait for it.
    pub async fn add_holder(&self) -> Result<ServerId> {
        let mut counts = BTreeMap::from_iter((1..=FEWEST_ZONES).map(|zone| (zone.to_string(), 0)));
        for zone in self.staying_holders().into_iter().filter_map(|id| self.zone_of(id)) {
            *counts.entry(zone).or_default() += 1;
        }
        self.add_holder_in(counts.into_iter().min_by_key(|(_, count)| *count).map(|(zone, _)| zone))
            .await
    }

    async fn add_holder_in(&self, zone: Option<String>) -> Result<ServerId> {
        let id = self.members.lock().reserve.pop_front().context("no machine is left")?;
        if self.members().removed_holders.contains(&id) {
            let readmit = || self.probe.client().administer(AdminCommand::Reinstate(id.0));
            eventually(readmit).await.with_context(|| format!("readmitting holder {id}"))?;
        }
        self.cluster.edit_config(id, |config| {
            config.holder = zone.map(|zone| HolderSettings { zone, disk_bytes: None });
        })?;
        self.members.lock().holders.push(id);
        self.cluster.start(id).map(|()| id)
    }

    /// Has a server that only holds stop for good, with or without closing its connections. That
    /// excuses no error, so the cluster must be whole, and must keep a majority of the copies.
    pub async fn lose_holder(&self, id: ServerId, is_silent: bool) -> Result<()> {
        self.members.lock().holders.retain(|&it| it != id);
        self.members.lock().lost.push(id);
        self.cluster.write_off(id);
        if is_silent { self.cluster.pause(id) } else { self.empty_disk(id).await }
    }

    /// Starts a successor for a server that only holds, and begins `admin remove` of that.
    /// [`Self::become_whole`] ends it.
    pub async fn retire_holder(&self, id: ServerId) -> Result<()> {
        self.status_when(self.add_holder_in(self.zone_of(id)).await?, |status| status.ready)
            .await?;
        self.members.lock().retiring.push(id);
        let retire = || self.probe.client().administer(AdminCommand::Retire(id.0));
        eventually(retire).await.with_context(|| format!("retiring holder {id}"))
    }

    /// Destroys each retiring holder as soon as the cluster allows it.
    pub(super) async fn end_retirements(&self) -> Result<()> {
        for id in self.members().retiring {
            self.move_off(id).await?;
            self.lose_holder(id, false).await?;
        }
        self.members.lock().retiring.clear();
        Ok(())
    }

    /// Removes the lost holders, which have been made up for, so that their ids can serve again.
    pub(crate) async fn restock_reserve(&self) -> Result<()> {
        let lost = std::mem::take(&mut self.members.lock().lost);
        for id in lost {
            self.empty_disk(id).await?;
            self.move_off(id).await?;
            self.members.lock().removed_holders.push(id);
            self.members.lock().reserve.push_back(id);
        }
        Ok(())
    }

    async fn move_off(&self, id: ServerId) -> Result<()> {
        let moved = eventually(|| self.probe.client().retire(id.0, |_| ())).await;
        moved.with_context(|| format!("removing holder {id}"))
    }

    /// What the present process of a server that only holds has told the leader.
    pub(super) async fn holder_status(&self, id: ServerId) -> forkwood_trees::Result<ServerStatus> {
        let overview = self.probe.client().leaders_overview().await?;
        let row = overview.server(id.0).ok_or(Code::Unavailable.because("it has not joined"))?;
        // Some tests run a server in their own process.
        let pid = self.cluster.pid(id).unwrap_or(std::process::id());
        let status = row.status.clone().filter(|status| status.pid == pid);
        status.ok_or_else(|| Code::Unavailable.because(format!("it is not heard: {}", row.error)))
    }

    /// Waits until each holder is heard, and every extent can be read.
    pub(super) async fn holders_answer(&self) -> Result<()> {
        let members = self.members();
        let staying = members.holders.iter().filter(|id| !members.retiring.contains(id));
        try_join_all(staying.map(|&id| self.status_when(id, |status| status.ready))).await?;
        self.extents_cease_to_be("unreadable", |it| Some(counts(it)?.unreadable)).await
    }

    /// Waits until others have all the extents of the `dead`, and none is short or moving.
    pub async fn extents_are_sound_without(&self, dead: &[ServerId]) -> Result<()> {
        for id in dead.iter().filter(|&&id| self.zone_of(id).is_some()) {
            let extents = |it: &ClusterOverview| Some(it.server(id.0)?.holder.as_ref()?.extents);
            let what = format!("on server {id}");
            self.extents_cease_to_be(&what, |it| extents(it).or(Some(0))).await?;
        }
        let unsound = |overview: &ClusterOverview| {
            let mut both =
                overview.servers.iter().filter(|it| it.holder.is_some() && !it.only_holds);
            let is_stale =
                both.any(|it| it.status.as_ref().is_some_and(|it| it.uptime_s < BELIEVED_S));
            counts(overview).filter(|_| !is_stale).map(|it| it.short + it.moving)
        };
        self.extents_cease_to_be("short or moving", unsound).await
    }

    /// Waits for as long as their `count` falls.
    async fn extents_cease_to_be(
        &self,
        what: &str,
        count: impl Fn(&ClusterOverview) -> Option<u64> + Copy,
    ) -> Result<()> {
        let mut least = if self.has_holders() { u64::MAX } else { 0 };
        while least > 0 {
            let fewer = || async move {
                let overview = self.probe.client().leaders_overview().await?;
                let floor = overview.spread.as_ref().and_then(|spread| spread.floor);
                let stuck =
                    Code::Unavailable.because(format!("{:?}, {floor:?}", counts(&overview)));
                count(&overview).filter(|&now| now < least).ok_or(stuck)
            };
            least = eventually(fewer).await.with_context(|| format!("extents stay {what}"))?;
        }
        Ok(())
    }

    /// Waits until these fork servers have let go of the oldest block of their present windows.
    pub async fn layers_are_dropped(&self, ids: &[ServerId]) -> Result<()> {
        let dropped = async |&id| {
            let oldest = self.status_when(id, |status| status.ready).await?.oldest_readable;
            self.status_when(id, |status| status.folded >= oldest).await
        };
        try_join_all(ids.iter().map(dropped)).await.map(drop).context("layers pile up")
    }
}

fn counts(overview: &ClusterOverview) -> Option<ExtentCounts> {
    overview.spread.as_ref()?.extents
}
