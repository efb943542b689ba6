//! Whether the cluster's version may be raised.
//!
//! A server may still go back to an earlier program after it has been asked. That costs only its
//! service, since it then neither applies the entry nor hears from its peers.

use crate::{raft::Host, roles::control::overview::statuses};
use forkwood_store::ClusterVersion;
use forkwood_trees::{Code, Result};

/// A silent server counts against it, since it may come back with any program.
pub async fn check(node: &Host, version: ClusterVersion) -> Result<()> {
    let position = node.applier.position();
    if version <= position.registry.version {
        return Ok(());
    }
    let mut needed = position.counted_on();
    needed.extend(position.voters.nodes().map(|(id, _)| *id));
    let answers = statuses(node, needed.into_iter().collect()).await;
    let obstacles = answers.into_iter().filter_map(|(id, status)| match status {
        Ok(it) if it.newest_version >= version.0 => None,
        Ok(it) => Some(format!("server {id} runs {}", it.version)),
        Err(_) => Some(format!("server {id} does not answer")),
    });
    let obstacles = Vec::from_iter(obstacles);
    let Some(first) = obstacles.first() else { return Ok(()) };
    let others = match obstacles.len() - 1 {
        0 => String::new(),
        count => format!(", and `forkwood status` names {count} more"),
    };
    Err(Code::InvalidArgument.because(format!(
        "version {version} needs Forkwood {} or later on every server, but {first}{others}",
        version.release()
    )))
}
