//! What the tests of a spread base read from the status.

use crate::support::{CLUSTER, Shell, eventually};
use serde_json::Value;

impl Shell {
    /// `Null` if the command fails.
    pub fn status(&self) -> Value {
        let status = self.output(&format!("status {CLUSTER} --json"), b"").stdout;
        serde_json::from_slice(&status).unwrap_or_default()
    }

    /// Waits until each extent has just the copies that are asked for, all on these servers.
    #[track_caller]
    pub fn until_spread_over(&self, ids: impl IntoIterator<Item = u64>) {
        let ids = Vec::from_iter(ids.into_iter().map(Value::from));
        eventually(&format!("the base has settled on {ids:?}"), || {
            let status = self.status();
            let servers = status["servers"].as_array().into_iter().flatten();
            let holders = servers.filter(|it| it["extents"].as_u64() > Some(0));
            holders.map(|it| &it["id"]).eq(&ids)
                && status["floor"]["quorum"].as_u64() > Some(0)
                && ["short", "moving"].iter().all(|count| status["extents"][count] == 0)
        });
    }

    /// Returns how many are short, once some are.
    #[track_caller]
    pub fn until_short(&self) -> u64 {
        let mut short = 0;
        eventually("some extents are short", || {
            short = self.status()["extents"]["short"].as_u64().unwrap_or(0);
            short > 0
        });
        short
    }

    /// Waits until the holders have folded this block, so that its layer can go.
    #[track_caller]
    pub fn until_dropped_to(&self, block: u64) {
        eventually("the floor has risen", || {
            self.status()["floor"]["drop_to"].as_u64() >= Some(block)
        });
    }

    /// The extents on the disk of the server in this directory.
    pub fn extents_in(&self, dir: &str) -> usize {
        let names = std::fs::read_dir(self.path(dir).join("data/extents")).into_iter().flatten();
        names.flatten().filter(|it| it.file_name().to_string_lossy().starts_with("extent-")).count()
    }
}
