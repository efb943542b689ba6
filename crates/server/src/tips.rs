//! The `WatchTip` call.

use forkwood_client::{proto, wire::to_status};
use forkwood_replica::Replica;
use forkwood_trees::{Header, Result};
use futures::stream;
use std::{sync::Arc, time::Duration};
use tokio::{sync::watch, time::timeout};
use tonic::codegen::BoxStream;

/// A server that is cut off sees no new tips, and its subscribers must not take that for calm.
const QUIET_CHECK: Duration = Duration::from_secs(2);

pub(crate) async fn watch(replica: Replica) -> Result<BoxStream<proto::Header>> {
    let mut tips = replica.current().await?.watch_tip();
    tips.mark_changed();
    let step = |(replica, mut tips)| async move {
        let tip = next(&replica, &mut tips).await.map_err(to_status)?;
        Ok(Some(((&*tip).into(), (replica, tips))))
    };
    Ok(Box::pin(stream::try_unfold((replica, tips), step)))
}

async fn next(replica: &Replica, tips: &mut watch::Receiver<Arc<Header>>) -> Result<Arc<Header>> {
    loop {
        if let Ok(Ok(())) = timeout(QUIET_CHECK, tips.changed()).await {
            return Ok(tips.borrow_and_update().clone());
        }
        let current = replica.current().await?.watch_tip();
        if !current.same_channel(tips) {
            // The store has been replaced by a copy.
            *tips = current;
            tips.mark_changed();
        }
    }
}
