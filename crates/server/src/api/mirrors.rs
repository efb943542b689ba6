//! A member's answers to a mirror, and what a mirror says of itself.

use crate::state::node::{Caller, Node};
use forkwood_proto::proto::{ClusterOverview, PullPiece, ServerRow};
use forkwood_trees::Result;
use futures::{StreamExt, stream};
use tonic::codegen::BoxStream;

/// Small enough for the mirror to tell a slow link from a silent one.
const PIECE_BYTES: usize = 64 << 10;

/// The reply counts against the mirror from when it is made, and is `overloaded` if it has no room.
pub(crate) async fn pull(
    node: &Node,
    caller: &Caller,
    body: &[u8],
) -> Result<BoxStream<PullPiece>> {
    if !forkwood_replica::only_swaps_receipts(body) {
        node.check_has_caught_up()?;
    }
    let reply = node.replica.answer_mirror(&caller.identity.name, body).await?;
    let (total_bytes, mut memory) = (reply.len() as u64, caller.connection.for_messages());
    memory.resize(total_bytes)?;
    // It may be a file's mapping, and no account bounds the number of those.
    let reply = Vec::from(reply);
    let version = node.replica.version().0;
    let starts = stream::iter((0..reply.len()).step_by(PIECE_BYTES));
    Ok(Box::pin(starts.map(move |start| {
        let _until_the_last_piece = &memory;
        let data = reply[start..reply.len().min(start + PIECE_BYTES)].into();
        Ok(PullPiece { total_bytes, data, version })
    })))
}

impl Node {
    /// To its clients, a mirror is the whole cluster.
    pub fn overview_of_mirror(&self) -> ClusterOverview {
        let row = |me: forkwood_replica::Member| ServerRow {
            id: me.id.0,
            address: me.address,
            status: Some(self.status()),
            ..ServerRow::default()
        };
        let servers = self.replica.members().into_iter().map(row).collect();
        ClusterOverview { leader: self.status().leader, servers, ..ClusterOverview::default() }
    }
}
