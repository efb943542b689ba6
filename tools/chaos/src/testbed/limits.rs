//! The limits that have been set, and whether the servers go by them.

use super::{Testbed, eventually};
use anyhow::{Context, Result};
use forkwood_client::{AdminCommand, ServerStatus, proto::Settings};
use std::collections::BTreeMap;

impl Testbed {
    pub(crate) async fn set_limits(&self, values: &[(&str, &str)]) -> Result<()> {
        let values = BTreeMap::from_iter(values.iter().map(|&(key, it)| (key.into(), it.into())));
        let command = AdminCommand::Set(Settings { values: values.clone() });
        let set = eventually(|| self.probe.client().administer(command.clone())).await;
        set.with_context(|| format!("setting {values:?}"))?;
        let mut limits = self.limits.lock();
        limits.extend(values);
        limits.retain(|_, value| value != "default");
        Ok(())
    }

    /// For a fork server that has all that was acknowledged.
    pub(crate) fn check_limits(&self, status: &ServerStatus) {
        let (set, own) = (self.limits.lock().clone(), status.limits.clone().unwrap_or_default());
        let differs = |(key, value)| own.in_effect.get(key) != Some(value);
        if set.iter().any(differs) {
            self.probe.stuck(format!("server {} has {own:?}, and the cluster {set:?}", status.id));
        }
    }
}
