//! What a server tells the others while it copies the state, and so has no store to report for it.
//!
//! It cannot work a block out before it reads the holders, so it needs every layer that follows its
//! copy. The others would fold those within a window of blocks, and it would have to copy again.

use super::Spread;
use super::peer_table::late_after;
use crate::peers::{Link, Report, Request};
use forkwood_trees::ServerId;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// The copy begins without a peer that is silent for this long.
const REPLY_TIMEOUT: Duration = Duration::from_millis(500);

/// Runs `copy` while the peers fold no further than `donor` permits now. Afterwards this server
/// is passed over like any other that falls silent, unless its store opens. It reports no window,
/// so they do not take it for a laggard.
pub(crate) async fn while_layers_are_kept<T>(
    link: &Link,
    spread: &Spread,
    [me, donor]: [ServerId; 2],
    copy: impl Future<Output = T>,
) -> T {
    let (cut, holds) = (spread.cut(), spread.holds.clone());
    let mut own = Report { cut, copy: spread.copy, holds, ..Report::of_no_holder(me, None) };
    let of_donor = link.ask::<Report>(donor, &Request::Report(own.clone())).await;
    own.low_water_mark = of_donor.ok().and_then(|report| report.low_water_mark);

    let request = Request::Report(own);
    let tell_all = || {
        let tell = |peer| timeout(REPLY_TIMEOUT, link.ask::<Report>(peer, &request));
        join_all(link.peers.ids().into_iter().map(tell))
    };
    let peers = tell_all().await.len();
    let remind = async {
        loop {
            sleep(late_after(peers) / 4).await;
            tell_all().await;
        }
    };
    tokio::select! {
        copied = copy => copied,
        never = remind => never,
    }
}
