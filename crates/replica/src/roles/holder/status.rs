//! What a holder tells the operator of itself.

use super::{duties::have, node::HolderNode};
use crate::durable::version;
use crate::peer::{HEARTBEAT_PERIOD, HolderFigures};
use forkwood_control::Have;
use forkwood_proto::proto::ServerStatus;
use forkwood_store::{Condition, ExtentReport, Holder, HolderStats};
use prost::Message;
use std::sync::atomic::Ordering::Relaxed;

/// It is no longer ready when the leader has taken none of this many heartbeats.
const MISSED_BEATS: u32 = 5;

/// What a holder has at one moment.
pub struct Contents {
    pub extents: Vec<ExtentReport>,
    pub stats: HolderStats,
}

impl Contents {
    /// It lists every extent's files, and so blocks.
    pub fn of(store: Option<&Holder>) -> Self {
        let (extents, stats) = store.map(|it| (it.extents(), it.stats())).unwrap_or_default();
        Self { extents, stats }
    }
}

/// It blocks.
pub fn status(node: &HolderNode) -> ServerStatus {
    status_with(node, &Contents::of(node.store().ok().as_ref()))
}

fn status_with(node: &HolderNode, contents: &Contents) -> ServerStatus {
    let Contents { extents, stats } = contents;
    let is_heard =
        node.briefed.lock().is_some_and(|at| at.elapsed() < MISSED_BEATS * HEARTBEAT_PERIOD);
    let obstacle =
        (version::check(&node.config).and(node.store()).err().map(|error| error.message))
            .or_else(|| node.config.store.disk.hang())
            .or_else(|| (!is_heard).then(|| "no leader takes its heartbeats".into()))
            .or_else(|| node.admission.obstacle())
            .or_else(|| {
                let is_in_doubt = extents.iter().any(|it| it.condition == Condition::Unconfirmed);
                is_in_doubt.then(|| "it has yet to check its extents against the chain".into())
            })
            .or_else(|| {
                let uncalled =
                    || format!("no voter has reached it at {} yet", node.own.site.address);
                (!node.is_called.load(Relaxed)).then(uncalled)
            });
    let lack = node.dues.lock().lack(&extents.iter().map(|it| (it.extent, have(it))).collect());
    let is_unread = extents.iter().any(|it| it.is_unread && matches!(have(it), Have::Whole { .. }));
    let lack = lack.or_else(|| is_unread.then(|| "it has yet to read its extents again".into()));
    let draining = node.drains.lock().is_draining;
    let serves = obstacle.is_none() && !draining;
    let disk_bytes = extents.iter().map(|it| it.bytes).sum::<u64>() + stats.index_bytes;
    let served = extents.iter().filter(|it| it.condition == Condition::Serving);
    let counters = [
        ("held_extents", served.clone().count() as u64),
        ("slice_bytes", stats.slice_bytes),
        ("fetched_extent_bytes", stats.piece_bytes),
        ("folded_bytes", stats.folded_bytes),
        ("slices_refused", stats.slices_refused),
        ("repairs", stats.repairs),
        ("scrubs", stats.scrubs),
        ("key_merges", stats.key_merges),
        ("keys_searched", stats.keys_searched),
        ("keys_filtered", stats.keys_filtered),
        ("filter_bytes", stats.filter_bytes),
        ("leaves_suggested", stats.leaves_suggested),
    ];
    ServerStatus {
        id: node.config.id.0,
        role: "holder".into(),
        ready: serves && lack.is_none(),
        catching_up: serves && lack.is_some(),
        waiting_for: obstacle
            .or(lack)
            .or_else(|| extents.iter().find_map(fault))
            .unwrap_or_default(),
        draining,
        cluster_version: node.config.store.version.get().0,
        folded: served.map(|it| it.block.0).min().unwrap_or(0),
        disk_bytes,
        base_bytes: disk_bytes,
        counters: counters.map(|(name, count)| (name.into(), count)).into(),
        ..node.own.process.0()
    }
}

/// It blocks.
pub fn figures(node: &HolderNode, contents: &Contents) -> HolderFigures {
    let served = contents.extents.iter().filter(|it| it.condition == Condition::Serving);
    let all_bytes: u64 = served.clone().map(|it| it.bytes).sum();
    let with_index = 1.0 + contents.stats.index_bytes as f64 / all_bytes.max(1) as f64;
    let sizes = served.map(|it| (it.extent, (it.bytes as f64 * with_index) as u64));
    let status = status_with(node, contents);
    node.last_status.lock().clone_from(&status);
    HolderFigures {
        status: status.encode_to_vec().into(),
        extent_bytes: sizes.collect(),
        awaits_call: !node.is_called.load(Relaxed),
    }
}

fn fault(ExtentReport { extent, condition, damage, .. }: &ExtentReport) -> Option<String> {
    match condition {
        Condition::Foreign => Some(format!("its {extent} is of another chain, and is not used")),
        Condition::Unusable(_) => Some(format!("its {extent} is unusable")),
        _ => damage.as_ref().map(|_| format!("its {extent} is damaged")),
    }
}
