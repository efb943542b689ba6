//! The limits that a server goes by: the cluster's, or else its config's, or else the defaults.

use crate::{
    ServerConfig,
    admission::Admission,
    settings::config::{Limits, Sizes},
    transport::writes::RecentWrites,
};
use forkwood_control::{Limit, LimitValues, Setting};
use forkwood_proto::proto::{ClusterOverview, ServerLimits};
use forkwood_replica::ReplicaConfig;
use forkwood_store::{Budgets, Options};
use forkwood_trees::{BadSetting, Code, Result};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// Passes each change of the cluster's limits on to all that they bound.
pub(crate) struct Limiter {
    pub admission: Arc<Admission>,
    pub writes: Arc<RecentWrites>,
    /// With its memory filled in, which takes milliseconds to find out.
    config: ServerConfig,
    only_holds: bool,
    store: Options,
    log_keep_bytes: u64,
    /// The cluster's limits as last told, and what came of them.
    taken: Mutex<(LimitValues, ServerLimits)>,
}

impl Limiter {
    /// Has a replica that is started with `replica` tell it the cluster's limits.
    pub fn of(config: &ServerConfig, replica: &mut ReplicaConfig) -> Result<Arc<Self>> {
        let mut config = config.clone();
        config.limits.memory_bytes = Some(config.memory_bytes());
        let sizes = config.sizes();
        let limiter = Arc::new(Self {
            writes: Arc::new(RecentWrites::new(sizes.write_cache_bytes)),
            admission: Admission::new(sizes),
            only_holds: config.only_holds(),
            store: replica.store.clone(),
            log_keep_bytes: replica.log_keep_bytes,
            taken: Mutex::default(),
            config,
        });
        limiter.taken.lock().1 = limiter.enforce(LimitValues::new());
        let told = limiter.clone();
        replica.take_limits = Some(Arc::new(move |limits| told.take(limits)));
        Ok(limiter)
    }

    pub fn budgets(&self) -> Budgets {
        self.store.budgets()
    }

    pub fn report(&self) -> ServerLimits {
        self.taken.lock().1.clone()
    }

    fn take(&self, limits: &LimitValues) {
        let mut taken = self.taken.lock();
        if taken.0 != *limits {
            *taken = (limits.clone(), self.enforce(limits.clone()));
            tracing::info!(limits = ?as_text(limits.clone()), "the cluster's limits");
        }
    }

    fn enforce(&self, mut logged: LimitValues) -> ServerLimits {
        let (own, memory_bytes) = (self.config.limit_values(), self.config.memory_bytes());
        let binds = |limit: Limit| limit.binds_holders() || !self.only_holds;
        logged.retain(|&limit, _| binds(limit));
        let heard = as_text(logged.clone());
        // Without a descriptor, no block can be saved.
        let most_connections = crate::settings::config::open_files() / 4 * 3;
        logged.entry(Limit::Connections).and_modify(|it| *it = most_connections.min(*it));
        // It was down when they were set, or has joined since. To stop would be worse.
        let misfit = check_fit(&own, memory_bytes, &logged, &logged).err().map(|bad| {
            logged.retain(|limit, _| !Sizes::SET_ASIDE.contains(limit));
            format!(
                "it keeps its own sizes of memory, since the cluster's `{}` does not fit",
                bad.key
            )
        });
        misfit.iter().for_each(|why| tracing::warn!("{why}"));
        for (limit, value) in &logged {
            if let Some(own) = own.get(limit).filter(|own| *own != value) {
                tracing::warn!("the cluster's {limit}={value} overrides the config's {own}");
            }
        }
        let limits = self.config.limits.clone().under(&logged);
        let config = ServerConfig { limits, ..self.config.clone() };
        self.store.revise(&config.store_options());
        let sizes = config.sizes();
        self.writes.resize(sizes.write_cache_bytes);
        self.admission.resize(sizes.clone());
        let in_effect = Limit::ALL.iter().filter(|&&limit| binds(limit)).filter_map(|&limit| {
            let given = logged.get(&limit).or(own.get(&limit)).copied();
            Some((limit, given.or_else(|| self.default_of(limit, &sizes))?))
        });
        ServerLimits {
            in_effect: as_text(in_effect),
            configured: as_text(own.into_iter().filter(|&(limit, _)| binds(limit))),
            logged: heard,
            memory_bytes,
            misfit: misfit.unwrap_or_default(),
        }
    }

    /// What a limit without a value comes to just now, if that is a number.
    fn default_of(&self, limit: Limit, sizes: &Sizes) -> Option<u64> {
        let budgets = self.budgets();
        Some(match limit {
            Limit::LeaseMs => budgets.lease.as_millis() as u64,
            Limit::PinDeadlineMs => budgets.pin_deadline.as_millis() as u64,
            Limit::PinBudgetBytes => budgets.pin_budget_bytes,
            Limit::ClientSharePercent => sizes.share_percent,
            Limit::ForkBudgetBytes => budgets.fork_budget_bytes,
            Limit::CommitBudgetBytes => sizes.block_bytes,
            Limit::WindowBudgetBytes => sizes.window_bytes,
            Limit::MessageBudgetBytes => sizes.uploads_bytes,
            Limit::Connections => sizes.count_limits[crate::admission::Use::Connection as usize],
            Limit::WriteCacheBytes => sizes.write_cache_bytes,
            Limit::HashCacheBytes => sizes.hash_cache_bytes,
            Limit::ResidentBytes => sizes.resident_bytes,
            Limit::ScrubBytesPerS => budgets.scrub_bytes_per_s,
            Limit::LogKeepBytes => self.log_keep_bytes,
            Limit::ForksBudgetBytes | Limit::Forks | Limit::Calls | Limit::FoldBatchBytes => {
                return None;
            }
        })
    }
}

/// Refuses settings after which the cluster's sizes would no longer fit a server that answers.
pub(crate) fn check_fit_all(overview: &ClusterOverview, settings: &[Setting]) -> Result<()> {
    let (before, mut changed) = (from_text(&overview.settings), LimitValues::new());
    let mut after = before.clone();
    Setting::apply_to_limits(settings, &mut after);
    for &setting in settings {
        if let Setting::Limit(limit, value) = setting {
            changed.insert(limit, value.unwrap_or(0));
        }
    }
    for row in &overview.servers {
        let Some(own) = row.status.as_ref().and_then(|it| it.limits.as_ref()) else { continue };
        let fit = |limits: &LimitValues| {
            let mut limits = limits.clone();
            limits.retain(|limit, _| limit.binds_holders() || !row.only_holds);
            check_fit(&from_text(&own.configured), own.memory_bytes, &limits, &changed)
        };
        if let (Ok(()), Err(bad)) = (fit(&before), fit(&after)) {
            let (id, bytes) = (row.id, own.memory_bytes);
            let why = format!("on server {id}, which has {bytes} bytes of memory, {bad}");
            return Err(Code::InvalidArgument.because(why));
        }
    }
    Ok(())
}

fn check_fit(
    own: &LimitValues,
    memory_bytes: u64,
    logged: &LimitValues,
    suspects: &LimitValues,
) -> Result<(), BadSetting> {
    let limits = Limits::default().under(own).under(logged);
    Sizes::new(&limits, memory_bytes, u64::MAX).check_fit(suspects)
}

fn as_text(values: impl IntoIterator<Item = (Limit, u64)>) -> BTreeMap<String, String> {
    values.into_iter().map(|(limit, value)| (limit.to_string(), value.to_string())).collect()
}

/// Leaves out the settings that are no limits.
fn from_text(values: &BTreeMap<String, String>) -> LimitValues {
    values.iter().filter_map(|(key, value)| key.parse().ok().zip(value.parse().ok())).collect()
}
