//! The `WatchTip` call.

use crate::{gauges::lag::MaxLag, state::node::Node};
use forkwood_proto::{proto, wire::to_status};
use forkwood_trees::{Header, Result};
use futures::stream;
use std::{sync::Arc, time::Duration};
use tokio::{sync::watch, time::timeout};
use tonic::codegen::BoxStream;

/// A server that is cut off sees no new tips, and its subscribers must not take that for calm.
const QUIET_CHECK: Duration = Duration::from_secs(2);

pub(crate) async fn watch(node: Arc<Node>, max_lag: MaxLag) -> Result<BoxStream<proto::Header>> {
    let mut tips = node.current(max_lag).await?.watch_tip();
    tips.mark_changed();
    let step = move |(node, mut tips): (Arc<Node>, _)| async move {
        let tip = next(&node, max_lag, &mut tips).await.map_err(to_status)?;
        Ok(Some(((&*tip).into(), (node, tips))))
    };
    Ok(Box::pin(stream::try_unfold((node, tips), step)))
}

async fn next(
    node: &Node,
    max_lag: MaxLag,
    tips: &mut watch::Receiver<Arc<Header>>,
) -> Result<Arc<Header>> {
    loop {
        if let Ok(Ok(())) = timeout(QUIET_CHECK, tips.changed()).await {
            return Ok(tips.borrow_and_update().clone());
        }
        let current = node.current(max_lag).await?.watch_tip();
        if !current.same_channel(tips) {
            // The store has been replaced by a copy.
            *tips = current;
            tips.mark_changed();
        }
    }
}
