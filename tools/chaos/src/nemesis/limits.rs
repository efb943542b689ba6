//! Limits that change under load.

use super::Nemesis;
use anyhow::Result;
use forkwood_trees::ServerId;
use rand::{rngs::StdRng, seq::IndexedRandom};
use std::{pin::pin, time::Duration};

/// How long a change may wait while every copy of some extent is dead, before the holders return.
const WITHOUT_COPIES: Duration = Duration::from_secs(3);

/// Values at which the load must notice nothing.
const CHOICES: [(&str, [&str; 3]); 7] = [
    ("hash_cache_bytes", ["0", "65536", "default"]),
    ("write_cache_bytes", ["0", "65536", "default"]),
    ("resident_bytes", ["0", "262144", "16777216"]),
    ("fold_batch_bytes", ["0", "262144", "default"]),
    ("scrub_bytes_per_s", ["16777216", "67108864", "default"]),
    ("log_keep_bytes", ["65536", "1048576", "default"]),
    ("forks", ["100000", "200000", "default"]),
];

impl Nemesis<'_> {
    /// The `absent` servers miss the change, and must have it by the time that they are ready.
    pub(super) async fn change_limits(&self, absent: &[ServerId], rng: &mut StdRng) -> Result<()> {
        let (testbed, members) = (self.testbed, self.testbed.members());
        let mut absent = absent.to_vec();
        absent.retain(|id| members.voters.len() > 2 || !members.voters.contains(id));
        let holds = |id: ServerId| testbed.zone_of(id).is_some();
        let dead_holders = absent.iter().filter(|id| holds(**id)).count();
        let may_lack_leaves = dead_holders > 0 && dead_holders >= testbed.copies().await?;
        for &id in &absent {
            testbed.cluster.kill(id).await?;
        }
        let keys = Vec::from_iter(CHOICES.choose_multiple(rng, 3));
        let draw = |(key, values): &(&'static str, [&'static str; 3])| {
            (*key, *values.choose(rng).expect("there are three"))
        };
        let values = Vec::from_iter(keys.into_iter().map(draw));
        (self.log)(&format!("limits: {values:?}"));
        let mut change = pin!(testbed.set_limits(&values));
        tokio::select! {
            done = &mut change => done?,
            // A block before it in the log may need their leaves, if only a dead server had run it.
            () = tokio::time::sleep(WITHOUT_COPIES), if may_lack_leaves => {
                absent.extract_if(.., |id| holds(*id)).try_for_each(|id| testbed.cluster.start(id))?;
                change.await?;
            }
        }
        absent.iter().try_for_each(|&id| testbed.cluster.start(id))?;
        for id in members.fork_servers().into_iter().filter(|id| absent.contains(id)) {
            testbed.check_limits(&testbed.status_when(id, |status| status.ready).await?);
        }
        Ok(())
    }
}
