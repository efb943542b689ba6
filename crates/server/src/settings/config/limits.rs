//! The `[limits]` of a config.

use forkwood_control::{Limit, LimitValues};
use forkwood_trees::BadSetting;
use serde::{Deserialize, Serialize};

/// All sizes follow from `memory_bytes`. The other keys override a part of that, and all but
/// `page_cache_bytes` give way to the cluster's value, if `admin set` has given one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// The memory that this server may count on, which is called M below. Default: that of the
    /// machine or of the server's cgroup.
    pub memory_bytes: Option<u64>,
    /// How long a fork or a proposal lives after its last use. Default: 60 s.
    pub lease_ms: Option<u64>,
    /// How long a fork may keep its base after the base has been pruned. Default: 10 minutes.
    pub pin_deadline_ms: Option<u64>,
    /// How much disk such forks may keep from being freed, all together. Default: 4 GiB.
    pub pin_budget_bytes: Option<u64>,
    /// Memory for one fork's changes and checkpoints. Default: M/2, at most 2 GiB.
    pub fork_budget_bytes: Option<u64>,
    /// A cap on all forks' changes, below what the memory allows. Default: none.
    pub forks_budget_bytes: Option<u64>,
    /// Memory that is set aside for applying a block, which bounds one block. Default: M/8, at most
    /// 2 GiB.
    pub commit_budget_bytes: Option<u64>,
    /// Memory for the index of the window's keys. Past it, very large blocks are refused. Default:
    /// M/8.
    pub window_budget_bytes: Option<u64>,
    /// Memory for the hashes below the lowest stored level. Default: M/16, at most 512 MiB.
    pub hash_cache_bytes: Option<u64>,
    /// Memory in which the key index and the upper levels are locked, so that leaves cannot evict
    /// them. Default: M/8, less if the other sizes leave little room, and 0 below 12 GiB.
    pub resident_bytes: Option<u64>,
    /// The page cache to count on. While that is full and has under two thirds of the folded state,
    /// a busy server reads cold leaves past it. Default: what the machine has left.
    pub page_cache_bytes: Option<u64>,
    /// Disk for pruned layers that wait to be folded together, so that each page is written once.
    /// Default: 0, but for a whole state of 4 GiB or more an eighth of it, within M/8, a quarter of
    /// the page cache and three quarters of `pin_budget_bytes`.
    pub fold_batch_bytes: Option<u64>,
    /// How fast the background scrub reads the disk. It also hashes one leaf for each 4 KiB of
    /// this. A holder under load goes at a quarter. 0 turns both off. Default: 8 MiB.
    pub scrub_bytes_per_s: Option<u64>,
    /// A cap on live forks, with reads at blocks counting as forks while they last. Readers get
    /// seven eighths of this and of the next two. Default: none.
    pub forks: Option<u64>,
    /// A cap on other calls in progress, subscriptions included. Default: none.
    pub calls: Option<u64>,
    /// A cap on clients' connections. Default: half the limit on open files.
    pub connections: Option<u64>,
    /// Memory that is set aside for large messages, which bounds one message. Default: M/16.
    pub message_budget_bytes: Option<u64>,
    /// Memory for recent writes, which clients can then name by digest. Default: M/32, at most 256
    /// MiB.
    pub write_cache_bytes: Option<u64>,
    /// How much of the clients' memory, and of each cap, one identity gets. Default: 75.
    pub client_share_percent: Option<u64>,
}

impl Limits {
    /// These limits, but for those that `values` has.
    pub(crate) fn under(mut self, values: &LimitValues) -> Self {
        for (&limit, &value) in values {
            self.field(limit).into_iter().for_each(|field| *field = Some(value));
        }
        self
    }

    pub(crate) fn values(&self) -> LimitValues {
        let mut own = self.clone();
        Limit::ALL.iter().filter_map(|&limit| Some((limit, (*own.field(limit)?)?))).collect()
    }

    fn field(&mut self, limit: Limit) -> Option<&mut Option<u64>> {
        Some(match limit {
            Limit::LeaseMs => &mut self.lease_ms,
            Limit::PinDeadlineMs => &mut self.pin_deadline_ms,
            Limit::PinBudgetBytes => &mut self.pin_budget_bytes,
            Limit::ClientSharePercent => &mut self.client_share_percent,
            Limit::ForkBudgetBytes => &mut self.fork_budget_bytes,
            Limit::ForksBudgetBytes => &mut self.forks_budget_bytes,
            Limit::CommitBudgetBytes => &mut self.commit_budget_bytes,
            Limit::WindowBudgetBytes => &mut self.window_budget_bytes,
            Limit::MessageBudgetBytes => &mut self.message_budget_bytes,
            Limit::Forks => &mut self.forks,
            Limit::Calls => &mut self.calls,
            Limit::Connections => &mut self.connections,
            Limit::WriteCacheBytes => &mut self.write_cache_bytes,
            Limit::HashCacheBytes => &mut self.hash_cache_bytes,
            Limit::ResidentBytes => &mut self.resident_bytes,
            Limit::FoldBatchBytes => &mut self.fold_batch_bytes,
            Limit::ScrubBytesPerS => &mut self.scrub_bytes_per_s,
            // A config has it outside the table.
            Limit::LogKeepBytes => return None,
        })
    }
}

/// Configs have always had larger numbers than the log takes, to say that there is no bound.
pub(super) fn check_ranges(values: &LimitValues) -> Result<(), BadSetting> {
    values.iter().try_for_each(|(limit, value)| {
        let (holds, why) = match limit {
            // One server may be meant to take no writes.
            Limit::ForkBudgetBytes | Limit::ForksBudgetBytes => return Ok(()),
            Limit::ClientSharePercent => (limit.range().contains(value), "must be 1 to 100"),
            _ => (value >= limit.range().start(), "must be above 0"),
        };
        BadSetting::unless(holds, &limit.to_string(), why)
    })
}

#[test]
fn each_limit_of_the_log_is_the_key_of_the_same_name() {
    for &limit in Limit::ALL.iter().filter(|it| **it != Limit::LogKeepBytes) {
        let written: Limits = toml::from_str(&format!("{limit} = 7")).unwrap();
        assert_eq!(written, Limits::default().under(&[(limit, 7)].into()));
    }
}
