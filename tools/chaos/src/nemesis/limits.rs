//! Limits that change under load.

use super::Nemesis;
use anyhow::Result;
use forkwood_trees::ServerId;
use rand::{rngs::StdRng, seq::IndexedRandom};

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
        for &id in &absent {
            testbed.cluster.kill(id).await?;
        }
        let keys = Vec::from_iter(CHOICES.choose_multiple(rng, 3));
        let draw = |(key, values): &(&'static str, [&'static str; 3])| {
            (*key, *values.choose(rng).expect("there are three"))
        };
        let values = Vec::from_iter(keys.into_iter().map(draw));
        (self.log)(&format!("limits: {values:?}"));
        testbed.set_limits(&values).await?;
        absent.iter().try_for_each(|&id| testbed.cluster.start(id))?;
        for id in members.fork_servers().into_iter().filter(|id| absent.contains(id)) {
            testbed.check_limits(&testbed.status_when(id, |status| status.ready).await?);
        }
        Ok(())
    }
}
