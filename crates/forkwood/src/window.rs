//! What the operator is told about the window's length.

use forkwood_client::{ServerStatus, proto::ClusterOverview};
use forkwood_store::WINDOW_KEY_BYTES;
use indicatif::HumanBytes;

/// The window's keys should take at most this fraction of a server's memory.
const MEMORY_PER_KEY_BYTE: u64 = 8;

/// The fork server that is furthest.
fn newest(overview: &ClusterOverview) -> Option<&ServerStatus> {
    let fork_servers = overview.servers.iter().filter(|it| !it.only_holds);
    fork_servers.filter_map(|it| it.status.as_ref()).max_by_key(|it| it.tip)
}

fn counter(status: &ServerStatus, name: &str) -> u64 {
    status.counters.get(name).copied().unwrap_or(0)
}

/// What it means to give the window this length.
pub fn consequence(overview: &ClusterOverview, blocks: u64) -> String {
    let Some(status) = newest(overview).filter(|it| it.history_blocks < blocks) else {
        return format!("All but the last {blocks} block(s) become final and unreadable.");
    };
    let grows = format!("The window grows from {} to {blocks} blocks.", status.history_blocks);
    let when_full = |name| (counter(status, name) * blocks).checked_div(counter(status, "layers"));
    let Some((disk_bytes, keys)) = when_full("layer_bytes").zip(when_full("window_keys")) else {
        return grows;
    };
    format!(
        "{grows} With blocks like the present ones, each fork server then needs {} of disk for \
         them, and at least {} of memory in all.",
        HumanBytes(disk_bytes),
        HumanBytes(keys * WINDOW_KEY_BYTES * MEMORY_PER_KEY_BYTE)
    )
}

/// Each counter of blocks that are left, with what runs out and its cure.
const BUDGETS: [(&str, &str); 2] = [
    (
        "blocks_left_for_keys",
        "the memory for the window's keys, and larger blocks are refused. Add memory, raise \
         `window_budget_bytes`",
    ),
    ("blocks_left_for_disk", "the disk, and blocks are refused. Add disk"),
];

/// What is wrong with the window's length, or soon will be.
pub fn warnings(overview: &ClusterOverview) -> impl Iterator<Item = String> {
    let filling = BUDGETS.into_iter().filter_map(|(name, what)| {
        let statuses = overview.servers.iter().flat_map(|it| &it.status);
        let all = Vec::from_iter(statuses.filter_map(|it| Some((*it.counters.get(name)?, it.id))));
        let (blocks, id) = all.iter().min()?;
        Some(format!(
            "{} server(s) lack room for a window of blocks like the newest. After {blocks} more, \
             server {id} has filled {what}, or shorten the window with `forkwood admin history`",
            all.len()
        ))
    });
    filling.chain(too_short(overview))
}

/// If the window makes blocks final before the chain's own finality does.
fn too_short(overview: &ClusterOverview) -> Option<String> {
    let status = newest(overview)?;
    let (lag, history) = (counter(status, "finality_lag_blocks"), status.history_blocks);
    (lag >= history.max(1)).then(|| {
        format!(
            "the last `finalize` is {lag} blocks behind the tip, but a window of {history} makes \
             blocks final and unreadable sooner; `forkwood admin history` lengthens it"
        )
    })
}
