//! A mirror's calls. They go to the clients' service, where it has a reader's budget.

use super::proto::{Envelope, Piece};
use crate::schema::codec;
use forkwood_proto::proto::{PullPiece, PullRequest, forkwood_client::ForkwoodClient};
use forkwood_proto::wire::from_status;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use prost::Message;
use std::time::Duration;
use tonic::{Status, transport::Channel};

/// A mirror may be on another continent, so each of its calls may take this much longer.
pub(super) const DISTANCE: Duration = Duration::from_secs(1);

pub(super) type Pieces = BoxStream<'static, Result<Piece, Status>>;

/// Gives what the peers' own `Fetch` would.
pub(super) async fn pull(channel: Channel, envelope: Envelope) -> Result<Pieces, Status> {
    let as_a_peers = |status: Status| match from_status(&status) {
        Some(error) => {
            Status::with_details(status.code(), &error.message, codec::encode(&error).into())
        }
        None => status,
    };
    let request = PullRequest { body: envelope.encode_to_vec() };
    let pieces = ForkwoodClient::new(channel).pull(request).await.map_err(as_a_peers)?;
    let piece = |PullPiece { total_bytes, data, version }| Piece {
        total_bytes,
        data: data.into(),
        version,
    };
    Ok(pieces.into_inner().map_ok(piece).map_err(as_a_peers).boxed())
}
